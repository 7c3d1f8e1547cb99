package entry

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestWitnessCountsOnlyFromEarlyInTheQuery(t *testing.T) {
	const startedAt, deadline = 10 * time.Second, 12 * time.Second
	for firstReportAt, isExpected := range map[time.Duration]bool{5 * time.Second: true, 10800 * time.Millisecond: true, 11500 * time.Millisecond: false} {
		m, q := NewMachine(Settings{PeerCount: 6}), &Query{scatter: scatter{startedAt: startedAt}}
		for now := firstReportAt; now < deadline; now += 250 * time.Millisecond {
			m.recordWitness("south", now)
		}
		if actual := m.isPathBroken(q, "south", deadline); actual != isExpected || m.isPathBroken(q, "south", deadline+witnessLifetime) {
			t.Errorf("with reports from %v isPathBroken is %t, expected %t until they expire", firstReportAt, actual, isExpected)
		}
	}
}

// The relay responds too late to deliver the sites' replies, so the path was broken for this query.
func TestKnownIssueIntermittentPath(t *testing.T) {
	const startedAt, deadline = 10 * time.Second, 12 * time.Second
	m, q := NewMachine(Settings{PeerCount: 6}), &Query{scatter: scatter{startedAt: startedAt}}
	relay := &RelayConn{Peer: Peer{Region: "south"}, presence: &wire.Presence{}, unansweredSince: startedAt}
	m.relays = append(m.relays, relay)
	for now := startedAt + 750*time.Millisecond; now < deadline; now += 250 * time.Millisecond {
		if m.recordWitness("south", now); !m.isPathBroken(q, "south", now) {
			t.Fatalf("isPathBroken is false at %v, expected true", now)
		}
	}
	relay.unansweredSince = 0
	require.KnownIssue(t, m.isPathBroken(q, "south", deadline), true, false)
}
