package entry

import (
	"testing"
	"time"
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
