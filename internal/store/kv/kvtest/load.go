package kvtest

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
)

// The shape of a load value: 15 KB in 30 chunks, and a body.
const (
	loadChunkCount   = 30
	loadChunkBytes   = 500
	loadBodyBytes    = 500
	loadProfileCount = 200
)

// Load describes open-loop writes in the pattern of a query: Begin and
// SyncDirectory, a pause for the gather, and Commit.
type Load struct {
	WritesPerSecond int
	Duration        time.Duration
	GatherDelay     time.Duration
	// NewValueShare is the share of values whose chunks are all new. The others
	// repeat the chunks of one of 200 values.
	NewValueShare float64
}

// Run sends the load and reports to benchmark the error count and the wait of the
// writes: from the scheduled end of the gather until the value is saved.
func (l Load) Run(benchmark *testing.B, clients []kv.Client) {
	commonChunks := make([][][]byte, loadProfileCount)
	for index := range commonChunks {
		commonChunks[index] = createChunks()
	}
	waits := make([]time.Duration, int(l.Duration.Seconds()*float64(l.WritesPerSecond)))
	errs := make([]error, len(waits))
	keyPrefix, startedAt := rand.Text(), time.Now()
	var writers sync.WaitGroup
	for index := range waits {
		scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(l.WritesPerSecond))
		time.Sleep(time.Until(scheduledAt))
		writers.Go(func() {
			value := kv.Value{Body: make([]byte, loadBodyBytes), Chunks: commonChunks[mathrand.IntN(loadProfileCount)]}
			_, _ = rand.Read(value.Body)
			if mathrand.Float64() < l.NewValueShare {
				value.Chunks = createChunks()
			}
			gatheredAt := scheduledAt.Add(l.GatherDelay)
			ctx, cancel := context.WithDeadline(benchmark.Context(), scheduledAt.Add(operationTimeout))
			defer cancel()
			errs[index] = SaveAnswer(ctx, clients[index%len(clients)], fmt.Sprint(keyPrefix, mathrand.Uint64()), value, gatheredAt)
			waits[index] = time.Since(gatheredAt)
		})
	}
	writers.Wait()
	slices.Sort(waits)
	for unit, index := range map[string]int{"p50-ms": len(waits) / 2, "p99-ms": len(waits) * 99 / 100, "max-ms": len(waits) - 1} {
		benchmark.ReportMetric(waits[index].Seconds()*1000, unit)
	}
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	benchmark.ReportMetric(float64(len(errs)), "errors")
	if len(errs) > 0 {
		benchmark.Log("first error:", errs[0])
	}
}

func createChunks() [][]byte {
	data := make([]byte, loadChunkCount*loadChunkBytes)
	_, _ = rand.Read(data)
	return slices.Collect(slices.Chunk(data, loadChunkBytes))
}

// SaveAnswer writes value as a query does: it prepares, confirms the directory, and commits at gatheredAt.
func SaveAnswer(ctx context.Context, client kv.Client, key string, value kv.Value, gatheredAt time.Time) error {
	write, families := client.Begin(ctx, key), make([]uint64, 0, len(value.Chunks))
	for _, chunk := range value.Chunks {
		if len(chunk) >= kv.ChunkFamilyBytes {
			families = append(families, binary.BigEndian.Uint64(chunk))
		}
	}
	write.PrefetchBases(families)
	if _, err := client.SyncDirectory(ctx); err != nil {
		return err
	}
	time.Sleep(time.Until(gatheredAt))
	saved, err := write.Commit(ctx, value)
	if err == nil && !saved.Equal(value) {
		return fmt.Errorf("key %s holds another value", key)
	}
	return err
}
