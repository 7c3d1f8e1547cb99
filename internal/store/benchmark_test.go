package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The benchmarks of this file run for a fixed time. Pass -benchtime 1x.

const benchmarkRoundTrip = 80 * time.Millisecond

// startDistantCluster starts 5 nodes on real disks and clientCount clients, all 80 ms from each other.
func startDistantCluster(b *testing.B, clientCount int) (*testCluster, []kv.Client) {
	c := newCluster(b, 5)
	c.roundTrip = benchmarkRoundTrip
	c.useRealDisks()
	c.create()
	clients := make([]kv.Client, clientCount)
	runConcurrently(c, clientCount, func(index int) error {
		clients[index] = c.newClient()
		_, err := clients[index].SyncDirectory(b.Context())
		return err
	})
	return c, clients
}

// runConcurrently calls run for each index at once, and returns the longest duration.
func runConcurrently(c *testCluster, count int, run func(index int) error) time.Duration {
	durations, errs := make([]time.Duration, count), make([]error, count)
	var callers sync.WaitGroup
	for index := range count {
		callers.Go(func() {
			startedAt := time.Now()
			errs[index] = run(index)
			durations[index] = time.Since(startedAt)
		})
	}
	callers.Wait()
	require.NoError(c.test, errors.Join(errs...))
	return slices.Max(durations)
}

func readProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrites reports the CPU of all nodes and clients together.
func BenchmarkWrites(b *testing.B) {
	for _, newPercent := range []int{10, 100} {
		for _, rate := range []int{200, 1000, 2500, 6000, 10000} {
			b.Run(fmt.Sprintf("new=%d/rate=%d", newPercent, rate), func(b *testing.B) {
				_, clients := startDistantCluster(b, 8)
				load := kvtest.Load{WritesPerSecond: rate, Duration: 10 * time.Second, GatherDelay: 100 * time.Millisecond, NewValueShare: float64(newPercent) / 100}
				cpuBefore := readProcessCPU()
				load.Run(b, clients)
				b.ReportMetric((readProcessCPU()-cpuBefore).Seconds()*1000/load.Duration.Seconds()/float64(rate), "cpu-ms/write")
			})
		}
	}
}

// BenchmarkFailover injects one fault after 2 s of load.
func BenchmarkFailover(b *testing.B) {
	for _, action := range []string{"none", "stop", "pause", "restart", "restart-two"} {
		b.Run(action, func(b *testing.B) {
			c, clients := startDistantCluster(b, 8)
			var loading sync.WaitGroup
			defer loading.Wait()
			loading.Go(func() {
				kvtest.Load{WritesPerSecond: 200, Duration: 10 * time.Second, GatherDelay: 100 * time.Millisecond, NewValueShare: 1}.Run(b, clients)
			})
			time.Sleep(2 * time.Second)
			nodes := c.nodes[:1]
			if action == "restart-two" {
				nodes = c.nodes[:2]
			}
			switch action {
			case "pause":
				nodes[0].isPaused.Store(true)
			case "stop":
				c.stop(nodes...)
			case "restart", "restart-two":
				c.stop(nodes...)
				startedAt := time.Now()
				c.start(nodes...)
				c.awaitReady(nodes...)
				recovery := time.Since(startedAt)
				loading.Wait()
				b.ReportMetric(recovery.Seconds(), "recovery-s")
			}
		})
	}
}

// BenchmarkContention reports the slowest of 100 writers of one key through 60 clients, in 20 trials.
// The writers begin within the spread, and each gathers for 100 to 200 ms.
func BenchmarkContention(b *testing.B) {
	for _, spread := range []time.Duration{time.Millisecond, 300 * time.Millisecond, time.Second} {
		b.Run(fmt.Sprint("spread=", spread), func(b *testing.B) {
			c, clients := startDistantCluster(b, 60)
			var slowest []time.Duration
			for trial := range 20 {
				waits, bodies := make([]time.Duration, 100), make([]string, 100)
				runConcurrently(c, len(waits), func(index int) error {
					time.Sleep(rand.N(spread))
					write := clients[index%len(clients)].Begin(b.Context(), fmt.Sprint(trial))
					time.Sleep(100*time.Millisecond + rand.N(100*time.Millisecond))
					gatheredAt := time.Now()
					saved, err := write.Commit(b.Context(), kvtest.NewValue(fmt.Sprint(index)))
					waits[index], bodies[index] = time.Since(gatheredAt), string(saved.Body)
					return err
				})
				if len(slices.Compact(bodies)) != 1 {
					b.Fatalf("the writers returned different values: %q", bodies)
				}
				slowest = append(slowest, slices.Max(waits))
			}
			slices.Sort(slowest)
			b.ReportMetric(slowest[len(slowest)/2].Seconds()*1000, "median-slowest-ms")
			b.ReportMetric(slowest[len(slowest)-1].Seconds()*1000, "max-ms")
		})
	}
}

// BenchmarkRegistration registers every site at once, with a catalog of 20 to 200 KB, and then
// lets every coordinator fetch the directory and all catalogs.
func BenchmarkRegistration(b *testing.B) {
	const siteCount, coordinatorCount = 400, 60
	c, clients := startDistantCluster(b, coordinatorCount)
	registration := runConcurrently(c, siteCount, func(index int) error {
		client, name, catalog := clients[index%len(clients)], fmt.Sprint(kv.DirectoryPrefix, index), make([]byte, 20_000+rand.N(180_000))
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(catalog)
		_, putErr := kvtest.Put(b.Context(), client, name, kv.Value{Body: catalog})
		_, _, swapErr := client.CompareAndSwap(b.Context(), name, 0, make([]byte, 150))
		_, syncErr := client.SyncDirectory(b.Context())
		return errors.Join(putErr, swapErr, syncErr)
	})
	download := runConcurrently(c, siteCount*coordinatorCount, func(index int) error {
		_, err := clients[index/siteCount].Get(b.Context(), fmt.Sprint(kv.DirectoryPrefix, index%siteCount))
		return err
	})
	b.ReportMetric(registration.Seconds(), "registration-s")
	b.ReportMetric(download.Seconds(), "download-s")
}

// BenchmarkCatchUp times the recovery of an empty node beside four that hold 140,000 values, each with
// two new chunks. The peers run in the same process.
func BenchmarkCatchUp(b *testing.B) {
	c := newCluster(b, 5)
	c.roundTrip = benchmarkRoundTrip
	c.useRealDisks()
	c.create()
	c.wipe(c.nodes[0])
	c.fill(140_000, c.nodes[1:]...)
	c.awaitCopies(c.nodes[1:]...)
	b.ResetTimer()
	cpuBefore := readProcessCPU()
	c.start(c.nodes[0])
	c.awaitReady(c.nodes[0])
	b.StopTimer()
	b.ReportMetric((readProcessCPU() - cpuBefore).Seconds(), "cpu-s")
}

// BenchmarkColdStart times the recovery of all nodes from the start of the last one, which the others have awaited for 2 to 3 s.
// It also times the first save after that, by a client that kept running.
func BenchmarkColdStart(b *testing.B) {
	c, clients := startDistantCluster(b, 1)
	c.put(clients[0], "first")
	var durations, saveDurations []time.Duration
	for trial := range 9 {
		c.stop(c.nodes...)
		c.start(c.nodes[1:]...)
		time.Sleep(2*time.Second + rand.N(time.Second))
		startedAt := time.Now()
		c.start(c.nodes[0])
		c.awaitReady(c.nodes...)
		durations = append(durations, time.Since(startedAt))
		c.put(clients[0], fmt.Sprint(trial))
		saveDurations = append(saveDurations, time.Since(startedAt))
	}
	slices.Sort(saveDurations)
	b.ReportMetric(saveDurations[len(saveDurations)/2].Seconds(), "median-saved-s")
	b.ReportMetric(slices.Max(saveDurations).Seconds(), "max-saved-s")
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds(), "median-s")
	b.ReportMetric(slices.Max(durations).Seconds(), "max-s")
}
