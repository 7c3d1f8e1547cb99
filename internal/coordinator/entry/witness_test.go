package entry

import (
	"strconv"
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
			m.recordWitness("south", 10*time.Millisecond, now)
		}
		if actual := m.isPathBroken(q, "south", deadline); actual != isExpected || m.isPathBroken(q, "south", deadline+witnessLifetime) {
			t.Errorf("with reports from %v isPathBroken is %t, expected %t until they expire", firstReportAt, actual, isExpected)
		}
	}
}

func TestResponseToAnEarlierQueryDoesNotHideASilentRelay(t *testing.T) {
	const sentAt, respondedAt = 10 * time.Second, 10050 * time.Millisecond
	for scatterID, isExpected := range map[uint64]bool{0: false, 7: true} {
		relay := &RelayConn{presence: &wire.Presence{}, respondedAt: respondedAt}
		q := &Query{scatter: scatter{requests: []request{{plan: &plan{relay: relay}, sentAt: sentAt, scatterID: scatterID}}}}
		q.markUnansweredRequests()
		if actual := relay.isHeard(respondedAt + minInterruptionTime); actual != isExpected {
			t.Errorf("with scatterID %d isHeard is %t, expected %t", scatterID, actual, isExpected)
		}
	}
}

func TestEveryHeardCoordinatorIsAWitnessUpToTheLimit(t *testing.T) {
	for _, regionCount := range []int{8, 50} {
		routes, regions := &router{}, map[string]bool{}
		for index := range 2 * regionCount {
			routes.relays = append(routes.relays, &RelayConn{presence: &wire.Presence{}})
			routes.relays[index].Name, routes.relays[index].Region = strconv.Itoa(index), strconv.Itoa(index/2)
		}
		witnesses := routes.listWitnesses("0", time.Second)
		for _, witness := range witnesses {
			regions[witness.Region] = true
		}
		if expected := min(2*regionCount-1, 64); len(witnesses) != expected || len(regions) != regionCount {
			t.Errorf("%d witnesses are in %d regions, expected %d in %d", len(witnesses), len(regions), expected, regionCount)
		}
	}
}

func TestKnownIssueUnaskedWitness(t *testing.T) {
	const coordinatorCount = 100
	routes := &router{}
	for range coordinatorCount {
		routes.relays = append(routes.relays, &RelayConn{presence: &wire.Presence{}})
	}
	require.KnownIssue(t, len(routes.listWitnesses("", time.Second)), coordinatorCount-1, maxWitnessCount)
}
