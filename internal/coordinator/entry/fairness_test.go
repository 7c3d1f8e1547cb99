package entry

import (
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/answer"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/gather"
)

// A fake clock never fires a timer late, so the cluster tests cannot cause these cases.
func TestDeadlineIsUnfairAfterAStallOrEarlierCongestion(t *testing.T) {
	for name, test := range map[string]struct{ isStalled, wasCongested, isFair bool }{
		"healthy":                    {isFair: true},
		"stalled process":            {isStalled: true},
		"congestion that just ended": {wasCongested: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := &Entry{router: newRouter(0), startedAt: time.Now()}
			e.admitter = &admitter{readClock: e.readClock}
			q := &query{entry: e, routes: e.router.getRoutes(&roster.Roster{}, 0), inputs: &answer.Inputs{}}
			if test.wasCongested {
				e.admitter.recordCongestion(causeSlowSites)
			}
			const waited = 2*time.Second + time.Millisecond
			time.Sleep(waited)
			err := q.checkFairness(&answer.Decision{Status: answer.StatusInsufficientEvidence}, gather.ClosedByDeadline, waited, test.isStalled)
			if (err == nil) != test.isFair {
				t.Errorf("%s: checkFairness returned %v", name, err)
			}
		})
	}
}
