package endtoend

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/fault"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	historyAnswerCount = flag.Int("history-answers", 1_000_000, "answers that BenchmarkStoreHistory saves")
	historySiteCount   = flag.Int("history-sites", 400, "sites in each answer of BenchmarkStoreHistory")
	historyCacheMiB    = flag.Uint("history-cache-mib", 0, "cache_mib of the nodes of BenchmarkStoreHistory")
)

const (
	storeRoundTrip = 80 * time.Millisecond
	// probeInterval gives 200 operations per second.
	probeInterval   = 5 * time.Millisecond
	probeDuration   = 15 * time.Second
	fillWriterCount = 128
)

// BenchmarkStoreHistory fills five store processes with answers, and logs their memory. It then measures their size,
// re-reads from restarted nodes, and new writes while one node is replaced. Pass -benchtime 1x.
func BenchmarkStoreHistory(b *testing.B) {
	source := newAnswerSource(b, *historySiteCount)
	options := harness.NewSmallOptions()
	options.RegionCount, options.StoreCount, options.MaxRegionRTT = 5, 5, storeRoundTrip
	cluster, err := localcluster.Start(b.Context(), options, localcluster.StartOptions{Directory: b.TempDir(), Executable: *harness.Executable, Progress: b.Output()})
	require.NoError(b, err)
	b.Cleanup(cluster.Stop)
	stores := cluster.Manifest.ListNodes(manifest.RoleStore)

	// restart returns how long the node took to vote again.
	restart := func(store manifest.Node, isReplaced bool) time.Duration {
		require.NoError(b, cluster.SignalNode(b.Context(), store.Name, syscall.SIGKILL))
		if isReplaced {
			require.NoError(b, os.RemoveAll(store.DataDir))
		}
		startedAt := time.Now()
		require.NoError(b, cluster.StartNode(store.Name))
		for node.ProbeReadiness(b.Context(), http.DefaultClient, store.AdminURL) != nil {
			time.Sleep(20 * time.Millisecond)
		}
		return time.Since(startedAt)
	}
	for _, store := range stores {
		settings := require.Value(config.LoadStore(store.ConfigFile))
		settings.CacheMiB = uint32(*historyCacheMiB)
		require.NoError(b, config.WriteFile(store.ConfigFile, settings))
		restart(store, false)
	}
	process := require.Value(procfs.NewProc(node.FindLockHolder(stores[0].DataDir, node.LockFileName)))
	fillStore(b, connectToStore(b, cluster.Manifest, 0), source, func(answerCount int64) {
		if status, err := process.NewStatus(); err == nil {
			fmt.Fprintf(b.Output(), "peak memory after %d answers: %d MiB\n", answerCount, status.VmHWM>>20)
		}
	})
	for _, store := range stores {
		b.Logf("restart of %s: %v", store.Name, restart(store, false))
	}
	client := connectToStore(b, cluster.Manifest, storeRoundTrip)
	probeStore(b, "re-read", func() { time.Sleep(probeDuration) }, func(ctx context.Context) (time.Time, error) {
		queryID, startedAt := formatQueryID(rand.IntN(*historyAnswerCount)), time.Now()
		value, err := client.Get(ctx, answerKeyPrefix+queryID)
		if err != nil {
			return startedAt, err
		}
		record, err := answer.DecodeRecord(value.Body, value.Chunks)
		if err == nil && record.Inputs.QueryID != queryID {
			err = fmt.Errorf("query %s has the answer of %s", queryID, record.Inputs.QueryID)
		}
		return startedAt, err
	})
	b.ReportMetric(float64(measureDirectory(b, stores[0].DataDir))/float64(source.answerCount), "disk-bytes/answer")

	saveAnswer := func(ctx context.Context) (time.Time, error) {
		queryID, value := source.createAnswer()
		write := client.Begin(ctx, answerKeyPrefix+queryID)
		time.Sleep(storeRoundTrip * 5 / 4)
		gatheredAt := time.Now()
		_, err := write.Commit(ctx, value)
		return gatheredAt, err
	}
	probeStore(b, "write", func() { time.Sleep(probeDuration) }, saveAnswer)
	probeStore(b, "write-in-catch-up", func() { b.ReportMetric(restart(stores[0], true).Seconds(), "catch-up-s") }, saveAnswer)
}

// answerKeyPrefix starts the keys under which a coordinator may save answers.
const answerKeyPrefix = "answer/"

func connectToStore(b *testing.B, cluster *manifest.Manifest, roundTrip time.Duration) kv.Client {
	network, err := config.LoadNetwork(cluster.NetworkFile)
	require.NoError(b, err)
	credentials, err := pki.LoadCredentials(require.Value(config.LoadCoordinator(cluster.ListNodes(manifest.RoleCoordinator)[0].ConfigFile)).CredentialsDir)
	require.NoError(b, err)
	roundTrips := map[string]time.Duration{}
	for _, store := range network.Stores {
		roundTrips[store.Name] = roundTrip
	}
	client := storeclient.New(b.Context(), &transport.Endpoint{Credentials: credentials, WrapStream: fault.AddRoundTrips(roundTrips)}, network.ListStorePeers())
	_, err = client.SyncDirectory(b.Context())
	require.NoError(b, err)
	return client
}

// fillStore calls onProgress after each tenth of the answers.
func fillStore(b *testing.B, client kv.Client, source *answerSource, onProgress func(answerCount int64)) {
	var startedCount, bodyBytes, chunkBytes atomic.Int64
	var writers errgroup.Group
	startedAt := time.Now()
	for range fillWriterCount {
		writers.Go(func() error {
			for count := startedCount.Add(1); count <= int64(*historyAnswerCount); count = startedCount.Add(1) {
				if count%int64(max(1, *historyAnswerCount/10)) == 0 {
					onProgress(count)
				}
				queryID, value := source.createAnswer()
				bodyBytes.Add(int64(len(value.Body)))
				for _, chunk := range value.Chunks {
					chunkBytes.Add(int64(len(chunk)))
				}
				if _, err := kvtest.Put(b.Context(), client, answerKeyPrefix+queryID, value); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, writers.Wait())
	answerCount := float64(*historyAnswerCount)
	b.ReportMetric(answerCount/time.Since(startedAt).Seconds(), "fill-answers/s")
	b.ReportMetric(float64(bodyBytes.Load())/answerCount, "body-bytes/answer")
	b.ReportMetric(float64(chunkBytes.Load())/answerCount, "chunk-bytes/answer")
}

// probeStore starts an operation every probeInterval while during runs, and reports
// the time from the instant that each operation returns until its end.
func probeStore(b *testing.B, name string, during func(), operate func(context.Context) (time.Time, error)) {
	var mutex sync.Mutex
	var waits []time.Duration
	var operations errgroup.Group
	ctx, stop := context.WithCancel(b.Context())
	operations.Go(func() error {
		for next := time.Now(); ctx.Err() == nil; next = next.Add(probeInterval) {
			time.Sleep(time.Until(next))
			operations.Go(func() error {
				startedAt, err := operate(b.Context())
				mutex.Lock()
				defer mutex.Unlock()
				waits = append(waits, time.Since(startedAt))
				return err
			})
		}
		return nil
	})
	during()
	stop()
	require.NoError(b, operations.Wait())
	slices.Sort(waits)
	for unit, index := range map[string]int{"p50": len(waits) / 2, "p99": len(waits) * 99 / 100, "max": len(waits) - 1} {
		b.ReportMetric(waits[index].Seconds()*1000, name+"-"+unit+"-ms")
	}
}

func measureDirectory(b *testing.B, directory string) (byteCount int64) {
	require.NoError(b, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		// A compaction can delete a file during the walk.
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
		return nil
	}))
	return byteCount
}
