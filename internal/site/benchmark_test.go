package site

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

func (n *testNetwork) importSyntheticSite(caseCount int) {
	network, err := synth.NewNetwork(synth.Options{SiteCount: 1, RegionCount: 1, Seed: 1})
	require.NoError(n.t, err)
	network.Sites[0].CaseCount = caseCount
	file, err := os.Create(filepath.Join(n.t.TempDir(), "cases.csv"))
	require.NoError(n.t, err)
	require.NoError(n.t, network.Sites[0].WriteCSV(file, 0))
	require.NoError(n.t, file.Close())
	_, err = Import(n.t.Context(), n.cfg, testDefinition(), ImportOptions{Path: file.Name()})
	require.NoError(n.t, err)
}

// newReplayLoop returns a function that handles the next of askCount asks of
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
		if replies = append(replies, n.startAsk(testAsk{profileKey: key})); len(replies) == batchSize || index == askCount-1 {
			for _, reply := range replies {
				n.awaitReply(reply)
			}
			replies = nil
		}
		payloads[index] = wire.AppendAsk(nil, &wire.Ask{ID: uint64(1<<30 + index), Requester: []byte("hospital/clinician"), ProfileKey: []byte(key)})
	}
	warm.stop()

	history := ledger.NewHistory()
	_, err := segment.Read(filepath.Join(n.cfg.DataDir, ledgerDirectoryName), history.AddFrame)
	require.NoError(t, err)
	writer, err := segment.Create(t.TempDir())
	require.NoError(t, err)
	r := &responder{ledger: ledger.New(ledger.Options{History: history}), auditLog: audit.NewLog(writer), metrics: newMetrics(prometheus.NewRegistry())}
	t.Cleanup(func() { require.NoError(t, r.auditLog.Close()) })
	versions, err := newVersionStore(n.cfg, testDefinition())
	require.NoError(t, err)
	version, err := versions.openNewest()
	require.NoError(t, err)
	r.current.Store(&replyCache{version: &openVersion{Version: version}})
	peer := n.network.Regions[0].Coordinators[0]
	conn, err := warm.runtime.Endpoint.Connect(t.Context(), transport.Peer{Name: peer.Name, Address: peer.Address}, nil)
	require.NoError(t, err)
	conn.SetQueueLimit(1 << 30)
	index := 0
	handleNext := func() {
		if err := r.handleAsk(conn, payloads[index%askCount]); err != nil {
			t.Fatal(err)
		}
		index++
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
