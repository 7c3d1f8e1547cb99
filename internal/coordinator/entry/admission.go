package entry

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/gather"
)

const (
	// maxRequestCount bounds the queries that an entry holds, and separately its reads, and so its memory.
	maxRequestCount = 2048
	// MaxAdmissionWait is how long a burst may wait for the credit to grow.
	MaxAdmissionWait = 600 * time.Millisecond
	// backgroundQueryLimit is the number of open queries from which a background query is refused: half of the initial credit.
	backgroundQueryLimit = 32
)

var (
	errRequestLimit = fmt.Errorf("this coordinator is at its limit of %d open requests", maxRequestCount)
	errNoCredit     = errors.New("earlier queries are queueing at the relays, the sites or the store (a fault, or load)")

	errNoSpareCapacity = errors.New("live queries need this coordinator's capacity")
)

// admission holds the queries that have no credit yet. They wait briefly if nothing queues, and are refused at once otherwise.
type admission struct {
	window     flow.Window
	queryCount int
	queue      []*Query
	// overloadEndsAt is one deadline after the last query that got no credit.
	overloadEndsAt time.Duration
}

// CheckCapacity returns the error with which Admit would refuse a query, or nil.
func (a *admission) CheckCapacity(now time.Duration) error {
	switch {
	case a.queryCount >= maxRequestCount:
		return errRequestLimit
	case !a.window.HasCredit(now) && !a.window.CanQueue(len(a.queue)):
		a.overloadEndsAt = now + gather.MaxDeadline
		return errNoCredit
	}
	return nil
}

func (a *admission) isOverloaded(now time.Duration) bool {
	return len(a.queue) > 0 || now < a.overloadEndsAt
}

func (a *admission) hasSpareCapacity(now time.Duration) bool {
	return a.queryCount < backgroundQueryLimit && !a.isOverloaded(now) && a.window.HasCredit(now)
}

// Admit gives q credit now or later. Unless it returns an error, the caller must call Finish.
func (a *admission) Admit(q *Query, now time.Duration) error {
	if q.IsBackground && !a.hasSpareCapacity(now) {
		return errNoSpareCapacity
	}
	if err := a.CheckCapacity(now); err != nil {
		return err
	}
	a.queryCount++
	q.submittedAt, a.queue = now, append(a.queue, q)
	a.grantCredit(now)
	return nil
}

func (a *admission) grantCredit(now time.Duration) {
	for len(a.queue) > 0 && a.window.Acquire(now) {
		q := a.queue[0]
		a.queue = slices.Delete(a.queue, 0, 1)
		q.admittedAt, q.hasCredit = now, true
		q.Notify()
	}
}

// returnCredit has no effect if q has none. isComplete says whether its latency reflects the load.
func (a *admission) returnCredit(q *Query, isComplete bool, now time.Duration) {
	if !q.hasCredit {
		return
	}
	if q.hasCredit = false; isComplete {
		a.window.Complete(q.admittedAt, now)
	} else {
		a.window.Release()
	}
	a.grantCredit(now)
}

// Finish ends q in any state: after its save, after a failure, or when its client has gone.
func (m *Machine) Finish(q *Query, now time.Duration) {
	m.queryCount--
	delete(m.queries, q.id)
	m.window.IsShared = now < m.secondPathResumesAt && int(m.loadedEntryCount)*m.queryCount > maxRequestCount
	if !q.IsAdmitted() {
		m.overloadEndsAt = now + gather.MaxDeadline
		m.queue = slices.DeleteFunc(m.queue, func(other *Query) bool { return other == q })
	}
	m.returnCredit(q, q.isClosed, now)
}
