package entry

import (
	"encoding/binary"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// stragglerCase is a query of 400 sites, whose first stragglerCount sites have only a bound at elapsed.
type stragglerCase struct {
	name           string
	elapsed        time.Duration
	stragglerCount int
	boundKind      wire.ItemKind
	bound          uint64
	// holderCount of the other sites send a packet, and the rest abstain.
	holderCount  int
	expectsClose bool
}

func (c *stragglerCase) encodeItems(siteIndexes []int, therapyCount int) (items []byte) {
	stratum := answergen.NewStrata(1, therapyCount)[0]
	stratum.Responders[0], stratum.NonResponders[0], stratum.Responders[1], stratum.NonResponders[1] = 4, 1, 1, 4
	for position, siteIndex := range siteIndexes {
		kind, data := wire.ItemReply, evidence.AppendReply(nil, &evidence.Reply{State: evidence.Abstained})
		if siteIndex < c.stragglerCount {
			kind, data = c.boundKind, binary.AppendUvarint(nil, c.bound)
		} else if siteIndex < c.stragglerCount+c.holderCount {
			data = evidence.AppendReply(nil, &evidence.Reply{State: evidence.Included, Packet: answergen.NewPacket(stratum)})
		}
		items = wire.AppendItem(items, position, kind, data)
	}
	return items
}

func TestFirstRoundOmitsOnlyStragglersThatCannotMatter(t *testing.T) {
	const elapsed = 105 * time.Millisecond
	for _, test := range []stragglerCase{
		{"two of many holders", elapsed, 2, wire.ItemBound, 12, 398, true},
		{"no patients, and no figures", elapsed, 2, wire.ItemBound, 0, 2, true},
		{"a fast network", 30 * time.Millisecond, 2, wire.ItemBound, 12, 398, false},
		{"six stragglers", elapsed, 6, wire.ItemBound, 12, 394, false},
		{"a coarse bound", elapsed, 2, wire.ItemCoarseBound, 12, 398, false},
		{"7% of the patients", elapsed, 1, wire.ItemBound, 300, 399, false},
		{"a holder of a rare profile", elapsed, 1, wire.ItemBound, 4, 8, false},
		{"a holder, and no figures", elapsed, 1, wire.ItemBound, 4, 1, false},
	} {
		n := newBenchmarkNetwork(t)
		n.query.Profile = profile.Profile{CancerType: "LUAD"}
		q := &Query{Query: n.query, Notify: func() {}}
		for _, relay := range n.relays {
			relay.latency.Initialize(elapsed)
		}
		require.NoError(t, n.Admit(q, n.now))
		n.Start(q, n.sites, n.now)
		n.ConfirmRoster(q, n.sites, n.now)
		now := n.now + test.elapsed
		for index, sent := range q.requests {
			items := test.encodeItems(sent.siteIndexes, len(q.Definition.Therapies))
			response := &wire.Response{QueryID: q.id, RequestIndex: uint64(index), ScatterID: 1, Items: items}
			require.NoError(t, n.Receive(sent.relay, wire.KindResponse, wire.AppendResponse(nil, response), now))
		}
		if progress := n.advanceQuery(q, now); (progress.ClosedBy != "") != test.expectsClose || progress.Err != nil {
			t.Errorf("%s: progress = %+v; expected a close: %t", test.name, progress, test.expectsClose)
		}
	}
}
