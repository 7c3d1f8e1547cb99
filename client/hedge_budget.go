package client

import "sync"

const (
	// freeAttemptCount attempts of a call may run at once without a token, so every call can leave a failed coordinator or region.
	freeAttemptCount = 2
	// A token takes successesPerToken successful calls, and a client saves up to maxTokenCount.
	successesPerToken, maxTokenCount = 10, 10
)

// hedgeBudget is a token bucket for the attempts of a call beyond freeAttemptCount. When two coordinators are slow, the cause is
// seldom theirs, and a third attempt adds to it. The bucket starts empty, because most clients make only a few calls, so
// their initial tokens together would be no limit. It is safe for concurrent use.
type hedgeBudget struct {
	mutex        sync.Mutex
	successCount int
}

func (b *hedgeBudget) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.successCount = min(b.successCount+1, successesPerToken*maxTokenCount)
}

// tryAddAttempt reports whether a call with states may start another attempt, and takes the token for it.
// An attempt whose coordinator has been silent for DefaultHedgeDelay does not count.
func (b *hedgeBudget) tryAddAttempt(states map[*coordinator]attemptState) bool {
	runningCount := 0
	for _, state := range states {
		if state.isPending && state.progress.getSilenceWait() > 0 {
			runningCount++
		}
	}
	if runningCount < freeAttemptCount {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasToken := b.successCount >= successesPerToken
	if hasToken {
		b.successCount -= successesPerToken
	}
	return hasToken
}
