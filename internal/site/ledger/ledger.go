// Package ledger spends a site's disclosure budget.
//
// Two records protect the budget. The store holds a Reservation, an upper bound
// of the points that any process of this site has spent; it survives the loss or
// rollback of the site's disk. The local journal lists the packets that were
// charged; it makes replays free and is the audit record of first releases.
//
// A Ledger starts no goroutine and reads no clock of its own. Its owner calls
// Commit and Reserve when CommitSignal and ReserveSignal fire, so a simulation
// can drive the same code through any schedule.
package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/site/audit"
)

const (
	// costNumerator makes a packet of n patients cost costNumerator / n points.
	costNumerator = 30
	// maxPendingCount bounds the charges that wait for a block or an fsync.
	maxPendingCount = 8192
	// maxBlockWait is the age at which a charge that waits for a block is dropped
	// unpaid: its query has ended by then.
	maxBlockWait = 3 * time.Second
)

// ComputeCost returns the points that the first release of a packet costs.
func ComputeCost(patientCount uint64) uint64 { return costNumerator / max(patientCount, 1) }

// Outcome is the result of a Charge.
type Outcome int

const (
	// Unavailable means that the site cannot record a first release now, for lack of
	// its disk or the store. It is missing, not over budget.
	Unavailable Outcome = iota
	// Released means that the charge and its audit record are durable.
	Released
	// Replayed means that another request was charged for the packet. The caller
	// records the replay.
	Replayed
	// OverBudget means that the cost exceeds what remains of the limit.
	OverBudget
	// OverShare means that the cost exceeds what remains of the requester's share.
	OverShare
	// Resumed means that nothing was charged, because a hold has ended or other charges have reached Charge.LimitPercent. The caller selects the packet again.
	Resumed
	// Deferred means that nothing was charged, because too many charges wait or the site is reading its budget from the store again.
	Deferred
)

// Charge asks for permission to send a packet.
type Charge struct {
	audit.Request
	audit.Release
	// IsLimited subjects the requester to Limits.RequesterPoints.
	IsLimited bool
	// LimitPercent is 0, or the share of Limits.SitePoints within which the caller chose to pay.
	LimitPercent uint64
	// Done is called exactly once, with no lock held, and must not block. The ledger
	// does not use the Charge afterwards.
	Done func(Outcome)

	outcome Outcome
	// blockTimeout replaces maxBlockWait unless it is 0.
	blockTimeout time.Duration
}

// Limits are cumulative numbers of points.
type Limits struct {
	SitePoints      uint64
	RequesterPoints uint64
	// IsPaused makes the ledger hold no block, since no charge is expected.
	IsPaused bool
}

// Journal is the part of segment.Writer that a Ledger uses.
type Journal interface {
	Append(payload []byte) error
	Sync() error
}

// Options are the dependencies of a Ledger.
type Options struct {
	History  *History
	Journal  Journal
	Register Register
	// SaveCheckpoint stores the argument of the next process's History.AddCheckpoint. It is nil without a data_dir.
	SaveCheckpoint func(Checkpoint) error
	// Owner is random, and distinguishes this process from a clone.
	Owner [16]byte
	Now   func() time.Time
}

// Errors of GetStatus, Acquire and Reserve.
var (
	ErrNotAcquired = errors.New("the budget has not been recovered from the store")
	ErrFenced      = errors.New("another process has started with this site's identity")
	ErrClosed      = errors.New("the site is stopping")
)

// Ledger is safe for concurrent use, except that calls of Commit must not overlap.
type Ledger struct {
	// CommitSignal and ReserveSignal receive a value when Commit or Reserve has work.
	CommitSignal, ReserveSignal chan struct{}

	options Options

	// The buffers of the last Commit, which the next one reuses.
	spareRecords []byte
	spareIDs     [][16]byte
	spareCharges []*Charge

	// registerMutex serializes the calls to the store, and guards the register as
	// last seen, which is valid unless isStale. It is taken before mutex.
	registerMutex sync.Mutex
	stored        Reservation
	storedVersion uint64
	isStale       bool
	lastSwap      swapAttempt
	// isSwapDue makes the next Reserve swap.
	isSwapDue bool
	// spentAtSwap is Reservation.Spent of the last confirmed swap.
	spentAtSwap uint64

	// groupMutex is held for reading by SubmitTogether. It is taken before mutex.
	groupMutex sync.RWMutex

	mutex sync.Mutex
	// stateErr is nil only while this process may spend.
	stateErr error
	diskErr  error
	limits   Limits
	epoch    uint64
	// Invariant while stateErr is nil: spent <= reserved <= the store's Reserved.
	spent, reserved uint64
	// forfeited is the part of spent that is not known to have bought a packet.
	forfeited uint64
	recent    recentSpending
	// maxProposed is the highest Reserved of the last confirmed swap and of the attempts since.
	maxProposed uint64
	// isInDoubt says that a copy of this process may have spent up to maxProposed. No
	// point is spent, and maxProposed does not fall, until that is forfeited.
	isInDoubt       bool
	isCommitting    bool
	isCheckpointDue bool
	// proposedRequesters holds the lists of the last confirmed swap and of the attempts since.
	proposedRequesters []requesterList
	// isRequesterSwapDue makes the next Reserve swap, to fit TopRequesters to the totals and the share.
	isRequesterSwapDue                bool
	isHeld, isHoldExpired             bool
	followsClose, lacksStoredSpending bool
	// history.released holds only durable releases; its sums of points also
	// count the uncommitted ones.
	history *History
	// uncommitted holds the releases that are charged but not durable, each with
	// the charges that wait for it. records and recordIDs hold those that no
	// Commit is writing.
	uncommitted    map[[16]byte][]*Charge
	records        []byte
	recordIDs      [][16]byte
	blocked        []*Charge // within the limit, but held or beyond the reservation
	pendingCount   int
	blockWaitCount uint64
}

// New returns a Ledger that spends nothing until Acquire succeeds.
func New(options Options) *Ledger {
	return &Ledger{
		CommitSignal:  make(chan struct{}, 1),
		ReserveSignal: make(chan struct{}, 1),
		options:       options,
		isStale:       true,
		stateErr:      ErrNotAcquired,
		history:       options.History,
		uncommitted:   map[[16]byte][]*Charge{},
	}
}

// SetLimits replaces the limits. It refunds nothing; the next Reserve fits the block to them.
func (l *Ledger) SetLimits(limits Limits) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isRequesterSwapDue = l.isRequesterSwapDue || limits.RequesterPoints < l.limits.RequesterPoints
	l.limits = limits
	sendSignal(l.ReserveSignal)
}

// VisitReleased calls visit, under the ledger's lock, with the index of each of releaseIDs whose first release is durable.
func (l *Ledger) VisitReleased(releaseIDs [][16]byte, visit func(index int)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range releaseIDs {
		if _, isReleased := l.history.released[releaseIDs[index]]; isReleased {
			visit(index)
		}
	}
}

// IsReleased reports whether the first release of a packet is durable.
func (l *Ledger) IsReleased(releaseID [16]byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isReleased := l.history.released[releaseID]
	return isReleased
}

// Submit decides charge, now or after a Commit or Reserve. It reports whether charge waits for the store or for the end of a hold.
func (l *Ledger) Submit(charge *Charge) (isBlocked bool) {
	l.mutex.Lock()
	previousCount := len(l.blocked)
	isDecided := l.admit(charge)
	isBlocked = len(l.blocked) > previousCount
	l.mutex.Unlock()
	if isDecided {
		charge.Done(charge.outcome)
	}
	return isBlocked
}

// admit sets charge.outcome and returns true, or queues charge and returns false.
func (l *Ledger) admit(charge *Charge) (isDecided bool) {
	cost := ComputeCost(charge.PatientCount)
	_, isReleased := l.history.released[charge.ID]
	waiters, isPaid := l.uncommitted[charge.ID]
	// The requester's total after the charge, and its reservation. Both stay 0 if the share does not apply.
	var requesterTotal, requesterReserved, listingTotal uint64
	if !isReleased && !isPaid && cost > 0 && charge.IsLimited {
		hash := l.history.resolveRequester(charge.Requester)
		requesterTotal = l.history.requesterPoints[hash] + cost
		requesterReserved, listingTotal = l.getRequesterReservation(hash)
	}
	switch {
	case errors.Is(l.stateErr, ErrNotAcquired):
		charge.outcome = Deferred
	case l.stateErr != nil:
		charge.outcome = Unavailable
	case isReleased:
		charge.outcome = Replayed
	case !isPaid && cost > 0 && l.spent+cost > l.limits.SitePoints:
		charge.outcome = OverBudget
	case !isPaid && cost > 0 && charge.LimitPercent > 0 && l.spent+cost > ComputeShare(l.limits.SitePoints, charge.LimitPercent):
		charge.outcome = Resumed
	case requesterTotal > l.limits.RequesterPoints:
		charge.outcome = OverShare
	case l.diskErr != nil:
		charge.outcome = Unavailable
	case l.pendingCount >= maxPendingCount:
		charge.outcome = Deferred
	case isPaid:
		charge.outcome = Replayed
		l.uncommitted[charge.ID] = append(waiters, charge)
		l.pendingCount++
		return false
	case l.isHoldExpired:
		charge.outcome = Unavailable
	case l.isHeld:
		l.blocked = append(l.blocked, charge)
		l.pendingCount++
		return false
	case l.spent+cost > l.reserved || requesterTotal > requesterReserved || cost > 0 && l.isInDoubt:
		l.isRequesterSwapDue = l.isRequesterSwapDue || requesterTotal > requesterReserved
		l.blocked = append(l.blocked, charge)
		l.blockWaitCount++
		l.pendingCount++
		sendSignal(l.ReserveSignal)
		return false
	default:
		l.applyCharge(charge, cost)
		if requesterTotal > 0 && l.isRequesterReservationLow(requesterTotal, requesterReserved, listingTotal) {
			l.isRequesterSwapDue = true
			sendSignal(l.ReserveSignal)
		}
		return false
	}
	return true
}

func (l *Ledger) applyCharge(charge *Charge, cost uint64) {
	event := audit.Event{Request: charge.Request, Release: charge.Release, Cost: cost}
	l.spent += cost
	l.history.addCost(&event)
	l.records = audit.AppendFirstRelease(binary.AppendUvarint(l.records, l.spent), &event)
	l.recordIDs = append(l.recordIDs, charge.ID)
	charge.outcome = Released
	l.uncommitted[charge.ID] = []*Charge{charge}
	l.pendingCount++
	sendSignal(l.CommitSignal)
	if cost > 0 {
		l.recent.addCost(charge.Time, cost)
		if l.isReservationLow(l.recent.points) {
			sendSignal(l.ReserveSignal)
		}
	}
}

// RetryBlocked decides again the charges that wait for a block or are held, and drops the old ones.
func (l *Ledger) RetryBlocked() {
	now := l.options.Now()
	l.mutex.Lock()
	blocked := l.blocked
	l.blocked = nil
	l.pendingCount -= len(blocked)
	var decided []*Charge
	for _, charge := range blocked {
		charge.outcome = Unavailable
		if now.Sub(charge.Time) > cmp.Or(charge.blockTimeout, maxBlockWait) || l.admit(charge) {
			decided = append(decided, charge)
		}
	}
	l.mutex.Unlock()
	for _, charge := range decided {
		charge.Done(charge.outcome)
	}
}

// Status is a snapshot of a Ledger.
type Status struct {
	Limits
	// Spent includes Forfeited, and never decreases across processes.
	Spent, Forfeited, Reserved uint64
	// Epoch counts the processes that have acquired the budget.
	Epoch uint64
	// BlockWaitCount counts the charges that had to wait for a block.
	BlockWaitCount uint64
	DiskErr        error
}

// GetStatus returns an error while this process cannot establish Spent.
func (l *Ledger) GetStatus() (Status, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Status{
		Limits: l.limits, Spent: l.spent, Forfeited: l.forfeited, Reserved: l.reserved, Epoch: l.epoch,
		BlockWaitCount: l.blockWaitCount, DiskErr: l.diskErr,
	}, l.stateErr
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
