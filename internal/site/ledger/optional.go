package ledger

import "time"

// OptionalTimeout is the age at which RetryBlocked drops an optional charge that waits for a block. It allows two round trips to the store.
const OptionalTimeout = 400 * time.Millisecond

// SubmitOptional admits all of charges or none. They are of one request, and add to the packet with packetID, which must be paid.
// They may raise the spending of the site and of the requester to limitPercent of its limit.
// Charge.Done is called only if they are admitted. If they are blocked, the owner calls RetryBlocked after OptionalTimeout.
func (l *Ledger) SubmitOptional(packetID [16]byte, charges []*Charge, limitPercent uint64) (isAdmitted, isBlocked bool) {
	return l.submitSection(packetID, charges, OptionalTimeout, func() bool {
		return l.canRecordNow(charges) && l.canAfford(charges, limitPercent, limitPercent)
	})
}

// SubmitNeeded is SubmitOptional for a section that the query needs like the packet itself. Its charges
// may use the requester's whole share, and wait for the store as those of Submit do.
func (l *Ledger) SubmitNeeded(packetID [16]byte, charges []*Charge, limitPercent uint64) (isAdmitted, isBlocked bool) {
	return l.submitSection(packetID, charges, maxBlockWait, func() bool { return l.canAfford(charges, limitPercent, 100) })
}

// submitSection calls canAdmit under the mutex.
func (l *Ledger) submitSection(packetID [16]byte, charges []*Charge, blockTimeout time.Duration, canAdmit func() bool) (isAdmitted, isBlocked bool) {
	var decided []*Charge
	l.mutex.Lock()
	isAdmitted = l.isPaid(packetID) && canAdmit()
	previousCount := len(l.blocked)
	for _, charge := range charges {
		charge.blockTimeout = blockTimeout
		if isAdmitted && l.admit(charge) {
			decided = append(decided, charge)
		}
	}
	isBlocked = len(l.blocked) > previousCount
	l.mutex.Unlock()
	for _, charge := range decided {
		charge.Done(charge.outcome)
	}
	return isAdmitted, isBlocked
}

func (l *Ledger) isPaid(releaseID [16]byte) bool {
	_, isReleased := l.history.released[releaseID]
	_, isUncommitted := l.uncommitted[releaseID]
	return isReleased || isUncommitted
}

// canRecordNow leaves half of maxPendingCount to the charges of Submit.
func (l *Ledger) canRecordNow(charges []*Charge) bool {
	isHealthy := l.stateErr == nil && l.diskErr == nil
	wouldWait := l.isHeld || l.isInDoubt && l.sumUnpaidCosts(charges) > 0
	return isHealthy && !wouldWait && l.pendingCount+len(charges) <= maxPendingCount/2
}

// canAfford counts the blocked charges as spent, also against the requester.
func (l *Ledger) canAfford(charges []*Charge, sitePercent, requesterPercent uint64) bool {
	cost := l.sumUnpaidCosts(charges)
	if cost == 0 {
		return true
	}
	cost += l.sumUnpaidCosts(l.blocked)
	if l.spent+cost > ComputeShare(l.limits.SitePoints, sitePercent) {
		return false
	}
	if !charges[0].IsLimited {
		return true
	}
	return l.history.requesterPoints[l.history.resolveRequester(charges[0].Requester)]+cost <= ComputeShare(l.limits.RequesterPoints, requesterPercent)
}

func (l *Ledger) sumUnpaidCosts(charges []*Charge) (cost uint64) {
	for _, charge := range charges {
		if !l.isPaid(charge.ID) {
			cost += ComputeCost(charge.PatientCount)
		}
	}
	return cost
}

// ComputeShare returns percent of points, rounded down. It does not overflow for a percent up to 100.
func ComputeShare(points, percent uint64) uint64 { return points/100*percent + points%100*percent/100 }
