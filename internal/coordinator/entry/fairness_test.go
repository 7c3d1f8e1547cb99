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
	const deadline = 2 * time.Second
	for name, test := range map[string]struct {
		finalRequestAt time.Duration
		cause          congestionCause
		isFair         bool
	}{
		"healthy":                          {finalRequestAt: 1400 * time.Millisecond, isFair: true},
		"stalled past the deadline":        {},
		"stalled until near the deadline":  {finalRequestAt: 1950 * time.Millisecond},
		"congestion that has just ended":   {finalRequestAt: 1400 * time.Millisecond, cause: causeSlowSites},
		"slow save that delays no replies": {finalRequestAt: 1400 * time.Millisecond, cause: causeSlowSave, isFair: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := &Entry{router: newRouter(0), startedAt: time.Now()}
			e.admitter = &admitter{readClock: e.readClock}
			q := &query{
				entry: e, routes: e.router.getRoutes(&roster.Roster{}, 0), inputs: &answer.Inputs{},
				timing: gather.NewTiming(80*time.Millisecond, 20*time.Millisecond, deadline), finalRequestAt: test.finalRequestAt,
			}
			q.gather = gather.New(q.inputs, nil)
			if test.cause != "" {
				e.admitter.recordCongestion(test.cause)
			}
			time.Sleep(deadline + time.Millisecond)
			err := q.checkFairness(&answer.Decision{Status: answer.StatusInsufficientEvidence}, gather.ClosedByDeadline, e.readClock())
			if (err == nil) != test.isFair {
				t.Errorf("%s: checkFairness returned %v", name, err)
			}
		})
	}
}
