package raftstore

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/raftstore/protocol"
)

const benchmarkRoundTrip = 80 * time.Millisecond

// startDistantCluster starts 5 nodes and 8 clients, all 80 ms from each other.
func startDistantCluster(b *testing.B) (*testCluster, []kv.Client) {
	c := newCluster(b, 5)
	c.roundTrip = benchmarkRoundTrip
	c.start(c.nodes...)
	var clients []kv.Client
	for range 8 {
		clients = append(clients, c.newClient())
	}
	c.awaitReady(c.nodes...)
	for _, client := range clients {
		c.put(client, "warm-up")
		_, err := client.SyncDirectory(b.Context())
		c.check(err)
	}
	return c, clients
}

func readProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrites reports the CPU of all nodes and clients. Run it with -benchtime 1x.
func BenchmarkWrites(b *testing.B) {
	for _, newPercent := range []int{10, 100} {
		for _, rate := range []int{200, 1000, 2500, 5000, 10000} {
			b.Run(fmt.Sprintf("new=%d/rate=%d", newPercent, rate), func(b *testing.B) {
				c, clients := startDistantCluster(b)
				load := kvtest.Load{WritesPerSecond: rate, Duration: 10 * time.Second, GatherDelay: 100 * time.Millisecond, NewValueShare: float64(newPercent) / 100}
				cpuBefore, termBefore := readProcessCPU(), c.nodes[0].view.Load().term
				load.Run(b, clients)
				b.ReportMetric(float64(c.nodes[0].view.Load().term-termBefore), "elections")
				b.ReportMetric((readProcessCPU()-cpuBefore).Seconds()*1000/load.Duration.Seconds()/float64(rate), "cpu-ms/write")
			})
		}
	}
}

// BenchmarkFailover harms one node after 2 s of load. Run it with -benchtime 1x.
func BenchmarkFailover(b *testing.B) {
	for _, victim := range []string{"leader", "follower"} {
		for _, action := range []string{"stop", "pause"} {
			b.Run(action+"-"+victim, func(b *testing.B) {
				c, clients := startDistantCluster(b)
				node, followers := c.awaitLeader()
				if victim == "follower" {
					node = followers[0]
				}
				harmed := make(chan error)
				time.AfterFunc(2*time.Second, func() {
					defer close(harmed)
					if action == "stop" {
						harmed <- node.stop()
					} else {
						c.isolate(node)
					}
				})
				kvtest.Load{WritesPerSecond: 200, Duration: 10 * time.Second, GatherDelay: 100 * time.Millisecond, NewValueShare: 1}.Run(b, clients)
				c.check(<-harmed)
			})
		}
	}
}

// BenchmarkReplacement wipes a follower that holds 1 GiB, and runs a load while it
// catches up. Run it with -benchtime 1x.
func BenchmarkReplacement(b *testing.B) {
	c, clients := startDistantCluster(b)
	kvtest.Load{WritesPerSecond: 2500, Duration: 28 * time.Second, NewValueShare: 1}.Run(b, clients)
	_, followers := c.awaitLeader()
	c.stop(followers[0])
	c.wipe(followers[0])
	c.start(followers[0])
	startedAt, catchUp := time.Now(), make(chan time.Duration, 1)
	go func() {
		for followers[0].CheckReadiness() != nil && b.Context().Err() == nil {
			time.Sleep(tickInterval)
		}
		catchUp <- time.Since(startedAt)
	}()
	kvtest.Load{WritesPerSecond: 200, Duration: 25 * time.Second, GatherDelay: 100 * time.Millisecond, NewValueShare: 1}.Run(b, clients)
	c.awaitReady(followers[0])
	b.ReportMetric((<-catchUp).Seconds(), "catch-up-s")
}

// BenchmarkApplyToLargeState times the apply worker's work for one new value in a
// state of 500,000 values.
func BenchmarkApplyToLargeState(b *testing.B) {
	disk := newTestDisk(vfs.Default)
	disk.directory = b.TempDir()
	state, err := openState(disk, 1)
	if err != nil {
		b.Fatal(err)
	}
	defer state.release()
	var index uint64
	applyValues := func(count int) {
		var entries []*raftpb.Entry
		for range count {
			index++
			put := protocol.Put{Key: rand.Text(), Body: make([]byte, 1500)}
			_, _ = rand.Read(put.Body)
			entries = append(entries, &raftpb.Entry{Index: new(index), Data: command{operation: operationPut, payload: put.Append(nil)}.encode()})
		}
		if _, err := state.apply(entries); err != nil {
			b.Fatal(err)
		}
	}
	for range 5000 {
		applyValues(100)
	}
	for b.Loop() {
		applyValues(1)
	}
}
