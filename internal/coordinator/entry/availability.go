package entry

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
)

// Both delays count from the oldest unanswered read of the store, and the next liveness poll must confirm them.
const (
	// cutOffDelay applies if most coordinators are silent too. The fault is then this entry's, and another one can answer.
	cutOffDelay = 500 * time.Millisecond
	// storeOutageDelay applies otherwise. Every entry may be waiting, so a shorter stall is best waited out.
	storeOutageDelay = 1500 * time.Millisecond
)

// storeRecoveryPeriod covers the 1.5 s for which a bare majority of the store waits for its peers after a partition.
// In that time after a reconnection, a query is best held: it is answered within its deadline, and no other entry can do so sooner.
const storeRecoveryPeriod = 2 * time.Second

var (
	errStarting    = errors.New("this coordinator is starting: no store quorum has returned the roster yet")
	errCutOff      = errors.New("this coordinator is cut off: neither a quorum of store nodes nor most coordinators respond to it")
	errStoreOutage = fmt.Errorf("no reply from a quorum of store nodes for over %v", storeOutageDelay)
)

// availability ends the requests of an entry that cannot serve them, while their clients still have time for a retry.
// It is safe for concurrent use.
type availability struct {
	mutex sync.Mutex
	// cause is nil while the entry is available.
	cause error
	// period is the context of the requests that started after the last poll with a cause.
	period    context.Context
	endPeriod context.CancelCauseFunc
	// endEarlierPeriod ends the requests that started before that poll, and is nil unless it was the last one.
	// One poll proves nothing, because this process may have been paused.
	endEarlierPeriod context.CancelCauseFunc
}

func newAvailability() *availability {
	a := &availability{}
	a.period, a.endPeriod = context.WithCancelCause(context.Background())
	return a
}

// findOutageCause returns why an entry cannot serve, or nil.
func (e *Entry) findOutageCause(areMostRelaysSilent bool) error {
	storeDelay := e.Mirror.GetStoreDelay()
	switch {
	case storeDelay >= cutOffDelay && areMostRelaysSilent:
		return errCutOff
	case storeDelay >= storeOutageDelay && time.Since(e.GetStoreConnectTime()) >= storeRecoveryPeriod:
		return errStoreOutage
	}
	return nil
}

// recordPoll takes a result of findOutageCause.
func (a *availability) recordPoll(cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cause = nil
	if cause != nil && a.endEarlierPeriod != nil {
		a.cause = cause
		a.endEarlierPeriod(cause)
	}
	a.endEarlierPeriod = nil
	if cause != nil {
		a.endEarlierPeriod = a.endPeriod
		a.period, a.endPeriod = context.WithCancelCause(context.Background())
	}
}

// getPeriod returns a context that is done once two later polls find the entry unavailable.
func (a *availability) getPeriod() context.Context {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.period
}

func (a *availability) getCause() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.cause
}

func (m *Machine) areMostRelaysSilent(now time.Duration) bool {
	respondingCount := 0
	for _, relay := range m.relays {
		if relay.isReachable() && !relay.isOverdue(cutOffDelay, now) {
			respondingCount++
		}
	}
	return 2*respondingCount <= m.peerCount
}

// WatchAvailability returns a context that is canceled with the cause once the entry can answer no query.
func (e *Entry) WatchAvailability() context.Context { return e.availability.getPeriod() }

// startRequest returns a context that ends after timeout, or when the entry becomes unavailable.
// The caller must pass the request's error to finish, which returns it with the cause of that outage.
func (e *Entry) startRequest(ctx context.Context, timeout time.Duration) (_ context.Context, finish func(error) error) {
	period := e.WatchAvailability()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	stopWatching := context.AfterFunc(period, cancel)
	return ctx, func(err error) error {
		defer cancel()
		if !stopWatching() && errors.Is(err, backend.ErrUnavailable) {
			return fmt.Errorf("%w; %w", err, context.Cause(period))
		}
		return err
	}
}

// checkAvailability returns why the entry can answer no query, or nil.
func (e *Entry) checkAvailability() error {
	if !e.Mirror.IsLoaded() {
		return errStarting
	}
	if e.Mirror.GetStoreDelay() < cutOffDelay { // A reply ends an outage before the next poll.
		return nil
	}
	return e.availability.getCause()
}
