package site

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func (n *testNetwork) importSyntheticSite(caseCount int) {
	network, err := synth.NewNetwork(synth.Options{SiteCount: 1, RegionCount: 1, Seed: 1})
	require.NoError(n.t, err)
	network.Sites[0].CaseCount = caseCount
	file, err := os.Create(filepath.Join(n.t.TempDir(), "cases.csv"))
	require.NoError(n.t, err)
	require.NoError(n.t, network.Sites[0].WriteCSV(file, 0))
	require.NoError(n.t, file.Close())
	_, err = versions.Import(n.t.Context(), n.cfg, testDefinition(), versions.ImportOptions{Path: file.Name()})
	require.NoError(n.t, err)
}

// newReplayLoop returns a function that handles the next of askCount requests of
// synthetic traffic, all of them answered before. Replies go out on real TLS.
func newReplayLoop(t testing.TB, caseCount, askCount int) func() {
	n := newTestNetwork(t)
	n.importSyntheticSite(caseCount)
	traffic := synth.NewTraffic(1)
	payloads := make([][]byte, askCount)
	warm := n.startSite()
	// Asks go out in batches, because each first release waits for the ledger's next group commit.
	const batchSize = 100
	var replies []<-chan []byte
	for index := range payloads {
		key := traffic.DrawQuery().Profile.Key()
		if replies = append(replies, n.startRequest(testRequest{profileKey: key})); len(replies) == batchSize || index == askCount-1 {
			for _, reply := range replies {
				n.awaitReply(reply)
			}
			replies = nil
		}
		payloads[index] = wire.AppendRequest(nil, &wire.Request{ID: uint64(1<<30 + index), Requester: []byte("hospital/clinician"), Parts: []wire.Part{{ProfileKey: []byte(key)}}})
	}
	warm.stop()

	history := ledger.NewHistory()
	_, err := segment.Read(filepath.Join(n.cfg.DataDir, datadir.LedgerDirectoryName), history.AddFrame)
	require.NoError(t, err)
	auditLog, err := audit.OpenLog(t.TempDir())
	require.NoError(t, err)
	r := &responder{getTime: time.Now, ledger: ledger.New(ledger.Options{History: history}), auditLog: auditLog, metrics: newMetrics(prometheus.NewRegistry())}
	t.Cleanup(func() { require.NoError(t, r.auditLog.Close()) })
	versionStore, err := versions.NewStore(n.cfg, testDefinition())
	require.NoError(t, err)
	version, err := versionStore.OpenNewest()
	require.NoError(t, err)
	r.current.Store(&replyCache{version: &versions.Loaded{Version: version}})
	peer := n.network.Regions[0].Coordinators[0]
	conn, err := warm.runtime.Endpoint.Connect(t.Context(), transport.Peer{Name: peer.Name, Address: peer.Address}, nil)
	require.NoError(t, err)
	conn.SetQueueLimit(1 << 30)
	stream := &follower{sender: conn}
	index, batch := 0, &requestBatch{responder: r, stream: stream, writer: stream}
	handleNext := func() {
		if err := batch.addRequest(payloads[index%askCount]); err != nil {
			t.Fatal(err)
		}
		batch.answerRequests()
		// This loop outruns the log's timer, and a full log would refuse the replays.
		if index++; index%100_000 == 0 {
			require.NoError(t, r.auditLog.Flush())
		}
	}
	for range askCount {
		handleNext()
	}
	return handleNext
}

func TestReplayAllocatesNothing(t *testing.T) {
	// The average rounds down, which leaves out the occasional growth of a buffer.
	handleNext := newReplayLoop(t, 2000, 200)
	if count := testing.AllocsPerRun(1000, func() { handleNext(); handleNext(); handleNext() }); count != 0 {
		t.Errorf("3 replays make %v allocations", count)
	}
}

func BenchmarkReplay(b *testing.B) {
	handleNext := newReplayLoop(b, 40_000, 10_000)
	b.ReportAllocs()
	for b.Loop() {
		handleNext()
	}
}

type discardingWriter struct{}

func (discardingWriter) WriteReply(uint64, []byte) {}

// BenchmarkColdBatches answers a cold burst at 48 sites in turn, so that each finds its memory
// evicted from the processor's caches. It leaves out the network and the ledger's disk.
func BenchmarkColdBatches(b *testing.B) {
	const siteCount, batchSize, batchCount = 48, 200, 200
	const requesterCount = 20_011 // a prime, so that the squares take about 10,000 values
	n := newTestNetwork(b)
	n.importSyntheticSite(40_000)
	versionStore, err := versions.NewStore(n.cfg, testDefinition())
	require.NoError(b, err)
	traffic := synth.NewTraffic(1)
	payloads := make([][]byte, batchSize*batchCount)
	for index := range payloads {
		key, requester := traffic.DrawQuery().Profile.Key(), fmt.Appendf(nil, "hospital/clinician-%d", index*index%requesterCount)
		payloads[index] = wire.AppendRequest(nil, &wire.Request{ID: uint64(index), IsUnlimited: true, Requester: requester, Parts: []wire.Part{{ProfileKey: []byte(key)}}})
	}
	var elapsed time.Duration
	for b.Loop() {
		batches := make([]*requestBatch, siteCount)
		for index := range batches {
			version, err := versionStore.OpenNewest()
			require.NoError(b, err)
			auditLog, err := audit.OpenLog(b.TempDir())
			require.NoError(b, err)
			storage := &reliableStorage{}
			r := &responder{
				getTime: time.Now, ledger: ledger.New(ledger.Options{History: ledger.NewHistory(), Journal: storage, Register: storage, Owner: [16]byte{1}, Now: time.Now}),
				auditLog: auditLog, metrics: newMetrics(prometheus.NewRegistry()),
			}
			b.Cleanup(func() { require.NoError(b, r.auditLog.Close()) })
			r.ledger.SetLimits(ledger.Limits{SitePoints: 1 << 30})
			require.NoError(b, r.ledger.Acquire(b.Context()))
			r.current.Store(&replyCache{version: &versions.Loaded{Version: version}})
			batches[index] = &requestBatch{responder: r, stream: &follower{}, writer: discardingWriter{}}
		}
		start := time.Now()
		for chunk := range slices.Chunk(payloads, batchSize) {
			for _, batch := range batches {
				require.NoError(b, batch.responder.ledger.Reserve(b.Context()))
				for _, payload := range chunk {
					if err := batch.addRequest(payload); err != nil {
						b.Fatal(err)
					}
				}
				batch.answerRequests()
				require.NoError(b, batch.responder.commitCharges())
			}
		}
		elapsed += time.Since(start)
	}
	b.ReportMetric(float64(elapsed)/float64(b.N*siteCount*len(payloads)), "ns/request")
}
