package entry

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *benchmarkNetwork) startQuery(t *testing.T) *Query {
	q := &Query{Query: n.query, Notify: func() {}}
	require.NoError(t, n.Admit(q, n.now))
	n.Start(q, n.sites, n.now)
	n.ConfirmRoster(q, n.sites, n.now)
	return q
}

// receiveResponse completes response, which is that of one relay to q.
func (n *benchmarkNetwork) receiveResponse(t *testing.T, q *Query, relayIndex int, response wire.Response) {
	response.QueryID, response.RequestIndex, response.ScatterID, response.Items = q.id, uint64(relayIndex), 1, n.items[relayIndex]
	require.NoError(t, n.Receive(n.relays[relayIndex], wire.KindResponse, wire.AppendResponse(nil, &response), n.now))
}

func TestLongTailHoldsNoCreditUnderALightLoad(t *testing.T) {
	for _, test := range []struct {
		promptCount                    int
		hasSpareCredit, expectedCredit bool
	}{{26, true, false}, {26, false, true}, {15, true, true}} {
		n := newBenchmarkNetwork(t)
		q := n.startQuery(t)
		n.now += MinFirstRound
		for index := range test.promptCount {
			n.receiveResponse(t, q, index, wire.Response{HasSpareCredit: test.hasSpareCredit})
		}
		n.startQuery(t)
		for _, relay := range n.relays {
			relay.latency.Initialize(time.Second)
			relay.unansweredSince = 0 // The slow relays respond to earlier queries.
		}
		n.advanceQuery(q, n.now)
		require.Equal(t, q.hasCredit, true)
		if n.advanceQuery(q, n.now+2*MinFirstRound); q.hasCredit != test.expectedCredit {
			t.Errorf("%+v: hasCredit is %t", test, q.hasCredit)
		}
	}
}

func TestOnlyAStandingQueueOfAFewRelaysIsAvoided(t *testing.T) {
	const interval, queueTime = 50 * time.Millisecond, 300 * time.Millisecond
	for name, test := range map[string]struct {
		isDelayed     func(relayIndex, queryIndex int) bool
		queueingDelay time.Duration
		expected      bool
	}{
		"one relay":           {func(relayIndex, _ int) bool { return relayIndex == 0 }, time.Millisecond, true},
		"a saturated network": {func(relayIndex, _ int) bool { return relayIndex == 0 }, 20 * time.Millisecond, false},
		"most relays":         {func(relayIndex, _ int) bool { return relayIndex < 20 }, time.Millisecond, false},
		"lost packets":        {func(relayIndex, queryIndex int) bool { return relayIndex == 0 && queryIndex%2 == 0 }, time.Millisecond, false},
	} {
		n := newBenchmarkNetwork(t)
		for queryIndex := range 8 {
			q := n.startQuery(t)
			n.Finish(q, n.now) // The responses count also after the query's end.
			n.now += queueTime + interval
			for index := range n.relays {
				response := wire.Response{QueueingDelay: test.queueingDelay + time.Duration(index-len(n.relays)/2)*test.queueingDelay/100, Elapsed: interval}
				if !test.isDelayed(index, queryIndex) {
					response.Elapsed += queueTime
				}
				n.receiveResponse(t, q, index, response)
			}
		}
		if n.relays[0].isAvoided != test.expected || n.relayDelays.medianQueueingDelay != test.queueingDelay {
			t.Errorf("%s: isAvoided is %t, and the median queueing delay %v", name, n.relays[0].isAvoided, n.relayDelays.medianQueueingDelay)
		}
		n.now += maxAvoidanceTime
		n.startQuery(t)
		require.Equal(t, n.relays[0].isAvoided, false)
		require.Equal(t, n.relayDelays.medianQueueingDelay, 0)
	}
}

func TestWakeUpDelayFollowsLateTimersAndDecays(t *testing.T) {
	const delay = 10 * time.Millisecond
	n := newBenchmarkNetwork(t)
	for range 100 {
		q := n.startQuery(t)
		n.Advance(q, 0, n.Advance(q, 0, n.now).WakeAt+delay)
		n.Finish(q, n.now)
	}
	n.now += MinFirstRound + delay
	if during, after := n.GetHealth(0, n.now).WakeUpDelay, n.GetHealth(0, n.now+10*time.Second).WakeUpDelay; (during-delay).Abs() > delay/10 || after > delay/10 {
		t.Errorf("the delay is %v, and %v after 10 s, expected about %v and 0", during, after, delay)
	}
}

func TestPromptMinorityOfRelaysGivesNoMedian(t *testing.T) {
	n := newBenchmarkNetwork(t)
	old := n.startQuery(t)
	n.now += maxDelayAge
	recent := n.startQuery(t)
	for index := range n.relays {
		q := old
		if index < len(n.relays)/3 {
			q = recent
		}
		n.receiveResponse(t, q, index, wire.Response{QueueingDelay: time.Millisecond})
	}
	n.now += comparisonInterval
	n.startQuery(t)
	require.Equal(t, n.relayDelays.medianQueueingDelay, 0)
}
