package entry

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// maxRequestCount bounds the queries that an entry holds, and separately its reads, and so its memory.
	maxRequestCount = 2048
	// MaxAdmissionWait is how long a burst may wait for the credit to grow.
	MaxAdmissionWait = 600 * time.Millisecond
	// initialNetworkCredit is the number of requests to sites that all entries together may have open when
	// the network becomes busy: 6,000 queries a second to 400 sites, for 400 ms each.
	initialNetworkCredit = 960_000
	// guaranteedNetworkCredit is a number of queries: the peak load of 200 a second, for their whole timeout.
	guaranteedNetworkCredit = 600
	minRepliesPerLateSite   = 7
	// maxBacklogSilence is the longest time between the responses of a relay that is only congested.
	maxBacklogSilence = 500 * time.Millisecond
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
	// admissionTimes holds Query.admittedAt of each query with credit, in ascending order.
	admissionTimes []time.Duration
	// overloadEndsAt is one deadline after the last query that got no credit.
	overloadEndsAt time.Duration
}

// CheckCapacity returns the error with which Admit would refuse a query, or nil.
func (a *admission) CheckCapacity(now time.Duration) error {
	if len(a.admissionTimes) > 0 {
		a.window.LimitToThroughput(a.admissionTimes[0], now)
	}
	switch {
	case a.queryCount >= maxRequestCount:
		return errRequestLimit
	case !a.window.HasCredit(now) && !a.window.CanQueue(len(a.queue), now < a.overloadEndsAt):
		a.overloadEndsAt = now + gather.MaxDeadline
		return errNoCredit
	}
	return nil
}

func (a *admission) isOverloaded(now time.Duration) bool {
	return len(a.queue) > 0 || now < a.overloadEndsAt
}

// getLastRefusalTime returns when a query last got no credit, or a negative time if none did.
func (a *admission) getLastRefusalTime() time.Duration { return a.overloadEndsAt - gather.MaxDeadline }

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
		a.admissionTimes = append(a.admissionTimes, now)
		q.Notify()
	}
}

// returnCredit has no effect if q has none. isComplete says whether its latency reflects the load.
func (a *admission) returnCredit(q *Query, isComplete bool, now time.Duration) {
	if !q.hasCredit {
		return
	}
	index, _ := slices.BinarySearch(a.admissionTimes, q.admittedAt)
	q.hasCredit, a.admissionTimes = false, slices.Delete(a.admissionTimes, index, index+1)
	if isComplete {
		a.window.Complete(q.admittedAt, now)
	} else {
		a.window.Release()
	}
	a.grantCredit(now)
}

// returnCreditOfLongTail stops counting q as load once it has waited for its last sites as long as for all others.
// A few slow machines cause that, and under a light load they would be no faster with fewer queries.
func (m *Machine) returnCreditOfLongTail(q *Query, now time.Duration) {
	if q.mostlyHeardAt == 0 && 3*q.repliedCount >= 2*len(q.sites) {
		q.mostlyHeardAt = now
	}
	if m.relayDelays.isLightlyLoaded && q.mostlyHeardAt != 0 && now-q.admittedAt >= max(2*(q.mostlyHeardAt-q.admittedAt), flow.MaxQueueingDelay) {
		m.returnCredit(q, true, now)
	}
}

// updateShare follows each report of the network's load, for a query to siteCount sites.
func (m *Machine) updateShare(siteCount int, now time.Duration) {
	// A query waits for a round, for that of a retransmission, and for the writes to and from the relay.
	m.window.Share, m.window.ExtraBatchingDelay = flow.Share{}, 3*(wire.GetMaxRoundInterval(siteCount)-wire.MaxRoundInterval)
	// In an overload, the next report that the network is busy can take a whole gather.
	if m.secondPathResumesAt == 0 || now >= m.secondPathResumesAt+gather.MaxDeadline {
		return
	}
	entryCount := max(m.loadedEntryCount, 1)
	initial := 1 + int(initialNetworkCredit/(entryCount*float64(siteCount)))
	m.window.Share = flow.Share{Initial: initial, Guaranteed: min(int(guaranteedNetworkCredit/entryCount), initial)}
}

// isCongested reports that the network is busy, and that this entry runs more queries than the peak load explains.
func (a *admission) isCongested() bool {
	share := a.window.Share
	return share.Initial > 0 && (len(a.admissionTimes) > share.Guaranteed || a.window.IsReduced())
}

// areFewSites reports whether q is no load while it waits for lateCount sites. In a congestion, many late sites are its queue.
func (a *admission) areFewSites(lateCount int, q *Query) bool {
	if a.isCongested() {
		return minRepliesPerLateSite*lateCount <= q.repliedCount
	}
	return lateCount <= q.repliedCount
}

// isBehindBacklog reports that the network is congested, and that the first relay of a site still responds
// to other queries and has not reached q. Its response will have the site's reply or bound.
func (a *admission) isBehindBacklog(q *Query, siteIndex int, now time.Duration) bool {
	paths := q.routes.paths[siteIndex]
	if q.sites[siteIndex].isReported || len(paths) == 0 || now+maxBacklogSilence >= q.getDeadline() || !a.isCongested() {
		return false
	}
	sent := &q.requests[paths[0].planIndex]
	return sent.sentAt != 0 && !sent.isDeclined && now-sent.relay.respondedAt < maxBacklogSilence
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
	// A query that its timeout has ended shows the load too.
	m.returnCredit(q, q.isClosed || now-q.admittedAt >= gather.MaxDeadline, now)
}
