package entry

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// A fake clock never fires a timer late, so the cluster tests cannot cause these cases.
func TestDeadlineIsUnfairAfterAStallOrEarlierCongestion(t *testing.T) {
	const deadline = 2 * time.Second
	for name, test := range map[string]struct {
		finalRequestAt time.Duration
		cause          congestionCause
		roundTrip      time.Duration
		// unansweredRequests went to relays that never responded.
		unansweredRequests []request
		isFair             bool
	}{
		"healthy":                          {finalRequestAt: 1400 * time.Millisecond, isFair: true},
		"stalled past the deadline":        {},
		"stalled until near the deadline":  {finalRequestAt: 1950 * time.Millisecond},
		"congestion that has just ended":   {finalRequestAt: 1400 * time.Millisecond, cause: causeSlowSites},
		"first round of half the deadline": {finalRequestAt: 1100 * time.Millisecond, roundTrip: time.Second, isFair: true},
		"relays that never responded":      {finalRequestAt: 1400 * time.Millisecond, unansweredRequests: make([]request, 2)},
		"slow save that delays no replies": {finalRequestAt: 1400 * time.Millisecond, cause: causeSlowSave, isFair: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := &Entry{router: newRouter(0), startedAt: time.Now()}
			e.admitter = &admitter{readClock: e.readClock}
			q := &query{
				entry: e, routes: e.router.getRoutes(&roster.Roster{}, 0), inputs: &answer.Inputs{},
				timing: gather.NewTiming(cmp.Or(test.roundTrip, 80*time.Millisecond), 20*time.Millisecond, deadline), finalRequestAt: test.finalRequestAt,
			}
			q.routes.requests = test.unansweredRequests
			q.gather, q.inbox = gather.New(q.inputs, nil), newInbox(q.routes, 0, 0)
			if test.cause != "" {
				e.admitter.recordCongestion(test.cause)
			}
			time.Sleep(deadline + time.Millisecond)
			err := q.checkFairness(&answer.Decision{}, gather.ClosedByDeadline, e.readClock())
			if (err == nil) != test.isFair {
				t.Errorf("%s: checkFairness returned %v", name, err)
			}
		})
	}
}

// A relay responds to the final request at once, while it may still hold replies to the first one.
func TestRelayIsConfirmedOnlyByBothResponses(t *testing.T) {
	received, relay := newInbox(&routes{roster: &roster.Roster{}}, 0, 0), &relayConn{}
	for index, requestID := range []uint64{2 | finalRequestFlag, 2} {
		if err := received.add(relay, &wire.Replies{RequestID: requestID}, 0, nil); err != nil {
			t.Fatal(err)
		}
		if isConfirmed := received.hasConfirmed(relay); isConfirmed != (index == 1) {
			t.Errorf("hasConfirmed is %t after %d responses", isConfirmed, index+1)
		}
	}
}
