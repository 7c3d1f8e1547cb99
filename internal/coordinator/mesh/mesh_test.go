package mesh

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// testEntries are at the ends and in the middle of the 8 regions of newTieredNetwork.
var testEntries = []string{"r0-c1", "r4-c1", "r7-c1"}

func newTieredNetwork() *testNetwork { return newTestNetwork(8, testEntries...) }

func requireResult(t *testing.T, actual testResult, expectedEntry string, maxLatency time.Duration) {
	t.Helper()
	if actual.entryName != expectedEntry || actual.isRetryable || actual.latency > maxLatency {
		t.Fatalf("the result is %+v, expected a response of %s within %v", actual, expectedEntry, maxLatency)
	}
}

func (n *testNetwork) requireEntries(t *testing.T, expected []string) {
	t.Helper()
	if actual := n.listEntries(); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Fatalf("the entries are %q, expected %q", actual, expected)
	}
}

func TestConnectionsAreLinearAbove64Coordinators(t *testing.T) {
	// An entry dials each coordinator twice, and another coordinator the two of its region.
	for regionCount, expectedCount := range map[int]int{30: 60 * 60, 33: 10*2*66 + 56*2, 66: 10*2*132 + 122*2} {
		n := newTestNetwork(regionCount)
		if n.runFor(15 * time.Second); n.countConns() != expectedCount {
			t.Errorf("%d regions have %d connections, expected %d", regionCount, n.countConns(), expectedCount)
		}
	}
}

func TestRequestGoesToTheNearestEntryInGoodHealth(t *testing.T) {
	n := newTieredNetwork()
	requireResult(t, n.forward("r1-c0"), "r0-c1", 4*testStep)
	for _, health := range []Health{{}, {IsReady: true, IsOverloaded: true}, {IsReady: true, IsRecovering: true}, {IsReady: true, WakeUpDelay: 50 * time.Millisecond}} {
		n.findNode("r0-c1").health = health
		n.runFor(time.Second)
		requireResult(t, n.forward("r1-c0"), "r4-c1", 4*testStep)
	}
}

func TestRequestLeavesAFailedEntryButNotASlowOne(t *testing.T) {
	for name, test := range map[string]struct {
		inject        func(*testNode)
		expectedEntry string
		maxLatency    time.Duration
	}{
		"slow":   {func(*testNode) {}, "r0-c1", 2200 * time.Millisecond},
		"killed": {(*testNode).kill, "r4-c1", 700 * time.Millisecond},
		"paused": {func(node *testNode) { node.isPaused = true }, "r4-c1", 1400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTieredNetwork()
			n.findNode("r0-c1").serviceTime = 2 * time.Second
			result := n.startRequest("r1-c0")
			n.runFor(500 * time.Millisecond)
			test.inject(n.findNode("r0-c1"))
			n.runFor(testTimeout)
			requireResult(t, *result, test.expectedEntry, test.maxLatency)
			require.Equal(t, len(n.findNode("r4-c1").servedAges) > 0, name != "slow")
		})
	}
}

func TestFailureIsRetriedOnce(t *testing.T) {
	n := newTieredNetwork()
	n.findNode("r0-c1").isFailing = true
	requireResult(t, n.forward("r1-c0"), "r4-c1", 8*testStep)
	n.findNode("r4-c1").isFailing = true
	if result := n.forward("r1-c0"); !result.isRetryable || result.latency > 8*testStep || len(n.findNode("r7-c1").servedAges) > 0 {
		t.Errorf("the result is %+v, expected the prompt failure of the second entry", result)
	}
}

// After a 503, a 404 promises that the query will not be saved.
func TestNoEntryWorksOnARequestAfterItsFailure(t *testing.T) {
	n := newTieredNetwork()
	paused := n.findNode("r0-c1")
	paused.isPaused, n.findNode("r4-c1").isFailing = true, true
	if result := n.forward("r1-c0"); !result.isRetryable || result.latency < testTimeout {
		t.Errorf("the result is %+v, expected a failure only after the timeout", result)
	}
	paused.isPaused = false
	if n.runFor(testStep); len(paused.servedAges) != 1 || paused.servedAges[0] < testTimeout || paused.canceledCount != 1 {
		t.Errorf("the resumed entry got requests of the ages %v and %d cancellations, expected an expired and canceled one", paused.servedAges, paused.canceledCount)
	}
}

func TestDelayedStatusDoesNotAgeRequests(t *testing.T) {
	n := newTieredNetwork()
	n.findNode("r1-c0").isPaused = true
	n.runFor(2900 * time.Millisecond)
	n.findNode("r1-c0").isPaused = false
	n.runFor(testStep)
	requireResult(t, n.forward("r1-c0"), "r0-c1", 4*testStep)
	if age := n.findNode("r0-c1").servedAges[0]; age > 3*testStep {
		t.Errorf("the request had the age %v, expected its round trip", age)
	}
}

func TestOtherCoordinatorsReplaceLostEntriesUntilTheyReturn(t *testing.T) {
	for lostCount, replacementTime := range map[int]time.Duration{1: 6 * time.Second, 3: 4 * time.Second} {
		n := newTieredNetwork()
		n.runFor(startupDelay)
		connCount := n.countConns()
		for _, name := range testEntries[:lostCount] {
			n.findNode(name).isPaused = true
		}
		n.runFor(replacementTime)
		ranking, _ := n.RankEntries()
		n.requireEntries(t, ranking[lostCount:][:len(testEntries)])
		if result := n.forward("r1-c0"); result.entryName == "" || result.latency > 4*testStep {
			t.Errorf("without %d entries the result is %+v", lostCount, result)
		}
		for _, name := range testEntries {
			n.findNode(name).isPaused = false
		}
		n.runFor(retirementDelay + time.Second)
		n.requireEntries(t, testEntries)
		require.Equal(t, n.countConns(), connCount)
	}
}

func TestSlowEntriesAreNotReplaced(t *testing.T) {
	n := newTieredNetwork()
	for _, name := range testEntries {
		n.findNode(name).isPaused, n.findNode(name).isAliveAtStore = true, true
	}
	n.runFor(time.Minute)
	n.requireEntries(t, nil)
}

func TestCoordinatorThatCallsItselfAnEntryGetsNoRequest(t *testing.T) {
	n := newTieredNetwork()
	impostor := n.findNode("r2-c1")
	claimed := n.Network
	claimed.Entries = []string{impostor.Name, "r7-c1"}
	impostor.SetTopology(NewTopology(&claimed))
	n.runFor(time.Second)
	if result := n.forward("r2-c0"); !impostor.IsEntry() || !slices.Contains(testEntries, result.entryName) {
		t.Errorf("the result is %+v, expected a response of one of %q", result, testEntries)
	}
}

func TestConfiguringEntriesStartsTheTierWithoutAGap(t *testing.T) {
	n := newTieredNetwork()
	n.Entries = nil
	n.setTopology()
	n.runFor(retirementDelay + time.Second)
	require.Equal(t, n.countConns(), len(n.nodes)*len(n.nodes))
	n.Entries = testEntries
	early := n.findNode("r1-c0")
	early.SetTopology(NewTopology(&n.Network))
	if n.runFor(2 * time.Second); early.ShouldForward() || early.IsEntry() {
		t.Error("a coordinator that has the new file before the entries must answer alone, and not become one")
	}
	n.setTopology()
	n.runFor(time.Second)
	require.Equal(t, early.ShouldForward(), true)
	n.runFor(retirementDelay)
	n.requireEntries(t, testEntries)
	require.Equal(t, n.countConns(), 3*2*16+13*2)
}

func TestEntriesCountAsOverloadedOnceHalfHaveManySlowQueries(t *testing.T) {
	n := newTieredNetwork()
	for slowCount, name := range testEntries {
		require.Equal(t, n.findNode("r1-c0").AreEntriesOverloaded(), slowCount >= 2)
		n.findNode(name).health.HasManySlowQueries = true
		n.runFor(time.Second)
	}
	// Another entry would be as slow, so the requests stay at the nearest.
	requireResult(t, n.forward("r1-c0"), "r0-c1", 4*testStep)
}
