package status

import (
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
)

const (
	// A site is late once it has missed minLateAnswerCount consecutive answers that span minLateDuration.
	minLateAnswerCount = 5
	minLateDuration    = 15 * time.Second
	// lateExpiry ends the report when no query shows whether the site has recovered.
	lateExpiry = time.Minute
)

// LatenessTracker finds the connected sites whose replies always arrive after the answer.
// Their relays see every reply, so only the answers show it. The zero value is ready for concurrent use.
type LatenessTracker struct {
	mutex    sync.Mutex
	missRuns map[string]missRun // by site name
}

// missRun is the consecutive answers that a site has missed.
type missRun struct {
	answerCount     int
	firstAt, lastAt time.Time
}

// RecordAnswer takes the sites of a new answer.
func (t *LatenessTracker) RecordAnswer(sites []evidence.SiteResult, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.missRuns == nil {
		t.missRuns = map[string]missRun{}
	}
	for index := range sites {
		switch site := &sites[index]; {
		case site.State != evidence.Missing || site.Reason == evidence.ReasonOffline:
			delete(t.missRuns, site.Name)
		case site.Bound != 0: // no answer waits for a site without matching patients
			run := t.missRuns[site.Name]
			if run.answerCount == 0 {
				run.firstAt = now
			}
			t.missRuns[site.Name] = missRun{run.answerCount + 1, run.firstAt, now}
		}
	}
}

// MarkLateSites sets Late in the sites of view that the recent answers lack.
func (t *LatenessTracker) MarkLateSites(view *client.NetworkStatus, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range view.Sites {
		run := t.missRuns[view.Sites[index].Name]
		if run.answerCount >= minLateAnswerCount && run.lastAt.Sub(run.firstAt) >= minLateDuration && now.Sub(run.lastAt) < lateExpiry {
			view.Sites[index].Late = true
		}
	}
}
