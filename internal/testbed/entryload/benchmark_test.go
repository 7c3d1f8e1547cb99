package entryload

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/store/liveness"
	"tolvera.example/oncopool/internal/testbed/require"
)

const storeRoundTrip = 40 * time.Millisecond

// modelStore has a directory, discards the answers after storeRoundTrip, and finds every coordinator alive.
type modelStore struct{ *kvmemory.Store }

type discardingWrite struct{ kv.Write }

func (s modelStore) Begin(ctx context.Context, key string) kv.Write {
	return discardingWrite{s.Store.Begin(ctx, key)}
}

func (discardingWrite) Commit(_ context.Context, value kv.Value) (kv.Value, error) {
	time.Sleep(storeRoundTrip)
	return value, nil
}

func (modelStore) AskWitnesses(_ []string, onReport func(liveness.Report)) {
	go onReport(liveness.Report{NodeCount: 1})
}

// startEntry returns an entry with one relay for each region. Of the sites, 2% are offline and 1% are paused.
func startEntry(b *testing.B, siteCount, regionCount int) *entry.Entry {
	ctx, logger, registry, store := b.Context(), slog.New(slog.DiscardHandler), prometheus.NewRegistry(), modelStore{kvmemory.New()}
	peers, presences, sitesByName := make([]entry.Peer, regionCount), make([]wire.Presence, regionCount), map[string]siteModel{}
	for index := range siteCount {
		regionIndex, name := index*regionCount/siteCount, fmt.Sprintf("site-%04d", index)
		region, site := fmt.Sprintf("r%03d", regionIndex), siteModel{cohortIndex: index % cohortCount, status: wire.ItemReply}
		peers[regionIndex] = entry.Peer{Peer: transport.Peer{Name: region + "-c0"}, Region: region, HeldRegions: []string{region}}
		switch index % 100 {
		case 17, 67:
			site.status = wire.ItemOffline
		case 42:
			site.status = wire.ItemSuspected
		}
		if sitesByName[name] = site; site.status != wire.ItemOffline {
			presences[regionIndex].Sites = append(presences[regionIndex].Sites, name)
		}
		registration := wire.Registration{Format: 2, Region: region, EvidenceVersion: 1}
		registration.CatalogDigest, registration.CatalogPartCount, registration.PatientBound = name, 1, getTraffic().totalBounds[site.cohortIndex]
		_, _, err := store.CompareAndSwap(ctx, kv.DirectoryPrefix+"site/"+name, 0, wire.Marshal(registration))
		require.NoError(b, err)
	}
	mirror, startedAt := roster.NewMirror(store, definition.DefaultDefinition(), logger), time.Now()
	go mirror.Run(ctx, func(*roster.Roster) {})
	require.Value(mirror.SyncRoster(ctx))
	node := mesh.NewNode(mesh.Options{GetTime: func() time.Duration { return time.Since(startedAt) }})
	node.SetTopology(&mesh.Topology{})
	started := entry.Start(ctx, entry.Options{
		Store: store, Witnesses: store, Mirror: mirror, Definition: definition.DefaultDefinition(), Catalogs: coverage.NewHolder(store, logger), Mesh: node,
		GetStoreConnectTime: func() time.Time { return startedAt }, Peers: peers, Timings: timing.NewRecorder(store, nil, 1, logger, registry), Logger: logger, Metrics: registry,
	})
	for index, peer := range peers {
		relay := &modelRelay{roundTrip: time.Duration(index+1) * 80 * time.Millisecond / time.Duration(regionCount), sitesByName: sitesByName}
		relay.handler = started.AcceptRelay(peer.Name, relay)
		require.NoError(b, relay.handler.OnMessage(wire.KindPresence, wire.Marshal(presences[index])))
		go relay.runReader(ctx)
	}
	return started
}

// loadResult describes the queries of sendQueries.
type loadResult struct {
	// latencies is sorted, and has those of the answers.
	latencies []time.Duration
	// lateSiteCount sums the sites that the answers list as late.
	lateSiteCount int
}

var lastQueryNumber atomic.Int64

// sendQueries submits count queries in a Poisson stream of rate a second.
func sendQueries(ctx context.Context, target *entry.Entry, count int, rate float64) (result loadResult) {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	random, dueAt := rand.New(rand.NewPCG(1, 1)), time.Now()
	for range count {
		dueAt = dueAt.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(dueAt))
		number, scheduledAt := lastQueryNumber.Add(1), dueAt
		queries.Go(func() {
			record, err := target.Submit(ctx, backend.Query{
				ID: fmt.Sprint("query-", number), Profile: getTraffic().profiles[number%queryCount], Definition: target.Mirror.GetDefinitions().Active, Timeout: 3 * time.Second,
			})
			if err != nil {
				return
			}
			defer record.Release()
			mutex.Lock()
			defer mutex.Unlock()
			result.latencies = append(result.latencies, time.Since(scheduledAt))
			for index := range record.Inputs.Sites {
				if record.Inputs.Sites[index].Reason == evidence.ReasonLate {
					result.lateSiteCount++
				}
			}
		})
	}
	queries.Wait()
	slices.Sort(result.latencies)
	return result
}

// readUsage returns the process's CPU time and its goroutines' wait for mutexes, in ms.
func readUsage() (cpuMillis, mutexMillis float64) {
	var usage syscall.Rusage
	require.Value(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	samples := []metrics.Sample{{Name: "/sync/mutex/wait/total:seconds"}}
	metrics.Read(samples)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6, 1000 * samples[0].Value.Float64()
}

// BenchmarkEntry measures an entry without its sockets, HTTP and store client, in real time. The CPU includes the modelled relays.
// The waits for mutexes are those of all goroutines. Run it with GOGC=250, -cpu 2 and -benchtime 1500x.
func BenchmarkEntry(b *testing.B) {
	config.RaiseNetworkVersion(transport.NewestVersion)
	for _, load := range []struct{ siteCount, regionCount, rate int }{{400, 30, 100}, {2000, 100, 20}, {2000, 100, 100}, {2000, 100, 500}} {
		b.Run(fmt.Sprintf("sites=%d/rate=%d", load.siteCount, load.rate), func(b *testing.B) {
			if b.N == 1 { // It only precedes the timed run.
				return
			}
			const warmUpSeconds = 4 // The sites without a stream are then offline.
			target := startEntry(b, load.siteCount, load.regionCount)
			sendQueries(b.Context(), target, warmUpSeconds*load.rate/2, float64(load.rate)/2)
			b.ReportAllocs()
			b.ResetTimer()
			firstCPUMillis, firstMutexMillis := readUsage()
			result := sendQueries(b.Context(), target, b.N, float64(load.rate))
			lastCPUMillis, lastMutexMillis := readUsage()
			answerCount := len(result.latencies)
			if answerCount == 0 {
				b.Fatal("no query was answered")
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((lastCPUMillis-firstCPUMillis)/float64(answerCount), "cpu-ms/answer")
			b.ReportMetric((lastMutexMillis-firstMutexMillis)/float64(answerCount), "mutex-ms/answer")
			b.ReportMetric(float64(result.lateSiteCount)/float64(answerCount), "late-sites/answer")
			b.ReportMetric(float64(result.latencies[answerCount/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(result.latencies[answerCount*9/10].Milliseconds()), "p90-ms")
			b.ReportMetric(float64(b.N-answerCount), "failures")
		})
	}
}
