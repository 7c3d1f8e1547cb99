package endtoend

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

var storeSaveRate = flag.Int("store-rate", 5000, "answers that BenchmarkStoreCPU saves per second")

const (
	storeLoadAnswerCount = 50_000
	// savesPerClient is the rate of each of 60 coordinators at 5,000 queries per second.
	savesPerClient = 83
	gatherDuration = 200 * time.Millisecond
)

// BenchmarkStoreCPU saves 400-site answers in five empty store processes with the calls of a
// coordinator, and reports the CPU time of the five together. Pass -benchtime 1x.
func BenchmarkStoreCPU(b *testing.B) {
	values := createDistinctValues(b)
	options := harness.NewSmallOptions()
	options.RegionCount, options.StoreCount, options.MaxRegionRTT = 5, 5, 0
	cluster, err := localcluster.Start(b.Context(), options, localcluster.StartOptions{Directory: b.TempDir(), Executable: *harness.Executable, Progress: b.Output()})
	require.NoError(b, err)
	b.Cleanup(cluster.Stop)
	clients := make([]kv.Client, max(1, *storeSaveRate/savesPerClient))
	for index := range clients {
		clients[index] = connectToStore(b, cluster.Manifest, 0)
	}
	stores := cluster.Manifest.ListNodes(manifest.RoleStore)
	readStoreCPU := func() (total time.Duration) {
		for _, store := range stores {
			total += readProcessCPU(b, store.PID)
		}
		return total
	}

	storeBefore, clientBefore, startedAt := readStoreCPU(), readProcessCPU(b, os.Getpid()), time.Now()
	waits := make([]time.Duration, len(values))
	var saves errgroup.Group
	for index, value := range values {
		scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(*storeSaveRate))
		time.Sleep(time.Until(scheduledAt))
		saves.Go(func() error {
			gatheredAt := scheduledAt.Add(gatherDuration)
			defer func() { waits[index] = time.Since(gatheredAt) }()
			return kvtest.SaveAnswer(b.Context(), clients[index*7919%len(clients)], answerKeyPrefix+formatQueryID(index), value, gatheredAt)
		})
	}
	require.NoError(b, saves.Wait())
	slices.Sort(waits)
	b.ReportMetric((readStoreCPU()-storeBefore).Seconds()*1000/storeLoadAnswerCount, "store-ms/answer")
	b.ReportMetric((readProcessCPU(b, os.Getpid())-clientBefore).Seconds()*1000/storeLoadAnswerCount, "client-ms/answer")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}

// createDistinctValues returns the first answers of a new network. Equal chunks share memory.
func createDistinctValues(b *testing.B) []kv.Value {
	source, values := newAnswerSource(b, cohortCount), make([]kv.Value, storeLoadAnswerCount)
	chunks, byteCounts, totalByteCount := map[protocol.Hash][]byte{}, make([]int, len(values)), 0
	for index := range values {
		_, values[index] = source.createAnswer()
		for chunkIndex, chunk := range values[index].Chunks {
			hash := protocol.HashChunk(chunk)
			if chunks[hash] == nil {
				chunks[hash] = slices.Clone(chunk)
				byteCounts[index] += len(chunk)
			}
			values[index].Chunks[chunkIndex] = chunks[hash]
		}
		values[index].Body = slices.Clone(values[index].Body)
		byteCounts[index] += len(values[index].Body)
		totalByteCount += byteCounts[index]
	}
	slices.Sort(byteCounts)
	b.Logf("bytes of the body and new chunks: mean %d, p50 %d, p99 %d", totalByteCount/len(values), byteCounts[len(values)/2], byteCounts[len(values)*99/100])
	b.Logf("%.2f new chunks per answer", float64(len(chunks))/storeLoadAnswerCount)
	return values
}

// readProcessCPU returns the user and system time of the process with pid.
func readProcessCPU(b *testing.B, pid int) time.Duration {
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	stat, err := process.Stat()
	require.NoError(b, err)
	return time.Duration(stat.CPUTime() * float64(time.Second))
}
