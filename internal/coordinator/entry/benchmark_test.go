package entry

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

type discardingSender struct{}

func (discardingSender) Send(transport.Kind, ...[]byte) error { return nil }
func (discardingSender) SetPacing(transport.Pacing)           {}
func (discardingSender) Close(error)                          {}

// benchmarkNetwork is an entry with one relay for each of 30 regions.
type benchmarkNetwork struct {
	*Machine
	sites *roster.Roster
	query backend.Query
	// items holds the response of each relay.
	items [][]byte
	now   time.Duration
}

func newBenchmarkNetwork(b testing.TB) *benchmarkNetwork {
	const siteCount, regionCount = 400, 30
	set := definitions.NewSet(definition.DefaultDefinition())
	definition := set.Find(set.GetRequiredID())
	inputs := answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), answergen.Shape{
		SiteCount: siteCount, TherapyCount: len(definition.Therapies), MaxPatientCount: 300, UnheardPercent: 2, FilterFactor: 1,
	})
	n := &benchmarkNetwork{
		Machine: NewMachine(Settings{}, make([]Peer, regionCount)), sites: &roster.Roster{}, items: make([][]byte, regionCount), now: time.Minute,
		query: backend.Query{ID: "benchmark", Profile: inputs.Profile, Definition: definition, Timeout: 3 * time.Second},
	}
	presences := make([]wire.Presence, regionCount)
	for index, result := range inputs.Sites {
		region, name := index*regionCount/siteCount, fmt.Sprintf("site-%03d", index)
		n.sites.Sites = append(n.sites.Sites, &roster.Site{Name: name, IsCatalogCurrent: true})
		n.sites.EvidenceVersions = append(n.sites.EvidenceVersions, 0)
		n.sites.EmptyResults = append(n.sites.EmptyResults, evidence.SiteResult{Name: name, Region: fmt.Sprint(region)})
		position := len(presences[region].Sites)
		if presences[region].Sites = append(presences[region].Sites, name); result.IsHeard() {
			n.items[region] = wire.AppendItem(n.items[region], position, wire.ItemReply, evidence.AppendReply(nil, &result.Reply))
		} else {
			n.items[region] = wire.AppendItem(wire.AppendItem(n.items[region], position, wire.ItemSuspected, nil), position, wire.ItemBound, binary.AppendUvarint(nil, 4))
		}
	}
	n.sites.SiteTable = answer.NewSiteTable(n.sites.EmptyResults)
	for region, presence := range presences {
		relay := n.AddRelay(Peer{Peer: transport.Peer{Name: fmt.Sprintf("relay-%02d", region)}}, discardingSender{})
		require.NoError(b, n.Receive(relay, wire.KindPresence, wire.Marshal(presence), n.now))
	}
	return n
}

// runQuery delivers one response after each interval, and advances the query whenever its owner would.
func (n *benchmarkNetwork) runQuery(b *testing.B, interval time.Duration) {
	isNotified := false
	q := &Query{Query: n.query, Notify: func() { isNotified = true }}
	for _, relay := range n.relays {
		relay.latency = RelayConn{}.latency
		relay.latency.Initialize(50 * time.Millisecond)
	}
	require.NoError(b, n.Admit(q, n.now))
	n.Start(q, n.sites, n.now)
	n.ConfirmRoster(q, n.sites, n.now)
	progress, message := n.advanceQuery(q, n.now), make([]byte, 0, 4096)
	for index, relay := range n.relays {
		n.now, isNotified = n.now+interval, false
		message = wire.AppendResponse(message[:0], &wire.Response{QueryID: q.id, RequestIndex: uint64(index), ScatterID: 1, Items: n.items[index]})
		if err := n.Receive(relay, wire.KindResponse, message, n.now); err != nil {
			b.Fatal(err)
		}
		if progress.WakeAt != 0 && (isNotified || n.now >= progress.WakeAt) {
			progress = n.advanceQuery(q, n.now)
		}
	}
	for progress.WakeAt != 0 {
		n.now = progress.WakeAt
		progress = n.advanceQuery(q, n.now)
	}
	if n.Finish(q, n.now); progress.ClosedBy == "" {
		b.Fatalf("the query did not close: %+v", progress)
	}
}

// BenchmarkGather measures one query up to its decision. In a backlog, most responses arrive after the query is overdue.
func BenchmarkGather(b *testing.B) {
	for name, interval := range map[string]time.Duration{"prompt": time.Millisecond, "backlog": 20 * time.Millisecond} {
		b.Run(name, func(b *testing.B) {
			network := newBenchmarkNetwork(b)
			b.ReportAllocs()
			for b.Loop() {
				network.runQuery(b, interval)
			}
		})
	}
}

// advanceQuery is Advance with the owner's response to NeedsDecision.
func (m *Machine) advanceQuery(q *Query, now time.Duration) Progress {
	if progress := m.Advance(q, 0, now); !progress.NeedsDecision {
		return progress
	}
	q.PrepareDecision()
	return m.Advance(q, 0, now)
}
