package acceptor

import (
	"slices"

	"tolvera.example/oncopool/internal/store/collection"
)

// A collection that ends without a silent node presumes that enough of the others are current. This file limits that
// presumption: it needs a timeout and a process that has kept its memory, or else the operator's decision. Any client
// can refute it beforehand, and the silent node can refute it when it returns.

// presumedIncarnationStep separates the incarnations of a presumed disk from those that it may have lost with a rollback.
// The silent node's high-water marks of the lost sessions thus stay below the later ones, however often the node restarts.
const presumedIncarnationStep = 1 << 10

// Wait is a session whose collection would end if it stopped waiting for the silent nodes.
type Wait struct {
	SessionID uint64
	Basis     collection.Basis
}

// Presumption is a disk that a recovery without a silent node took for current.
type Presumption struct {
	// SessionID and HighWaterMark are from the status of the disk's node.
	SessionID     uint64
	HighWaterMark HighWaterMark
	// Incarnation is the node's element of the collection's vector. Its later sessions vote under higher ones.
	Incarnation uint64
	// RestoreVersion is that of kv.RestoreKey at the end of the recovery.
	RestoreVersion uint64
	// HasNoSpare is set if the recovery needed every disk that it presumed. Otherwise one of them may be rolled back.
	HasNoSpare bool `cbor:",omitempty"`
	// SpansReport is set if this has replaced a presumption with a lower RestoreVersion, whose merge had thus not ended.
	SpansReport bool `cbor:",omitempty"`
	// GroupID is the sum of the SessionID of all disks that the recovery presumed.
	GroupID uint64 `cbor:",omitempty"`
	// Earliest is nil, or an earlier presumption of the member. The disk of a later one has grown, which would hide its rollback.
	Earliest *Presumption `cbor:",omitempty"`
}

// GetWait returns the argument of EndWait that would advance the recovery, and false if there is none.
func (a *Acceptor) GetWait() (wait Wait, isWaiting bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.recovery.isComplete {
		return Wait{}, false
	}
	basis := collection.FindBasis(a.listSources())
	return Wait{SessionID: a.sessionID, Basis: basis}, a.recovery.maxBasis < basis && basis < collection.BasisNone
}

// EndWait lets the session of wait end its collections on wait.Basis, from the next page on.
func (a *Acceptor) EndWait(wait Wait) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if wait.SessionID == a.sessionID {
		a.recovery.maxBasis = max(a.recovery.maxBasis, wait.Basis)
	}
}

// countSources returns the number of sources in minState or a higher one.
func countSources(sources []collection.Source, minState collection.State) (count int) {
	for _, source := range sources {
		if source.State >= minState {
			count++
		}
	}
	return count
}

// isShownCurrent reports whether a quorum of nodes or a client has kept its memory and agrees with the disks, or the store is new.
// The caller holds the mutex.
func (a *Acceptor) isShownCurrent(sources []collection.Source) bool {
	hasRestoredPeer := slices.ContainsFunc(a.recovery.peers, func(peer peerState) bool { return peer.status.RestoreID != 0 })
	isNew := (a.metadata.IsFounding || !a.hasHistory()) && a.metadata.RestoreID == 0 && !hasRestoredPeer
	return isNew || countSources(sources, collection.StateInterrupted) >= a.getQuorumSize() || a.isConfirmedByClient()
}

// getMaxBasis returns the highest Basis on which the collection of sources may end. The caller holds the mutex.
func (a *Acceptor) getMaxBasis(sources []collection.Source) collection.Basis {
	maxBasis := min(a.recovery.maxBasis, collection.BasisMemory)
	if a.isShownCurrent(sources) {
		maxBasis = max(a.recovery.maxBasis, collection.BasisAllDisks)
	}
	switch {
	case a.coldStartScope.AwaitsNonMembers || len(a.listAwaitedNonMembers(sources)) > 0:
		return collection.BasisVoters
	case a.recovery.refutingClient != "":
		return min(maxBasis, collection.BasisAllDisks)
	case a.refill.foreignPeers != 0:
		// Only the operator knows whether the foreign disk or the restarted ones are from the wrong history.
		return min(maxBasis, collection.BasisMemory)
	}
	return maxBasis
}

// isPresuming reports whether a collection of sources that ends on basis takes restarted disks for current without a silent node.
func isPresuming(sources []collection.Source, basis collection.Basis) bool {
	return basis == collection.BasisSpareDisk || basis == collection.BasisAllDisks && countSources(sources, collection.StateEmpty) < len(sources)
}

// isPresumed reports whether a peer's recovery has taken the disk of this session for current. The caller holds the mutex.
func (a *Acceptor) isPresumed() bool {
	return a.selfIndex < len(a.metadata.Presumptions) && a.metadata.Presumptions[a.selfIndex].SessionID == a.sessionID
}

// isSilentSincePresumption reports whether the store serves on presumed disks without the member at index,
// whose highWaterMarks show no contact with those. The caller holds the mutex.
func (a *Acceptor) isSilentSincePresumption(index int, highWaterMarks []HighWaterMark) bool {
	presumptions := a.metadata.Presumptions
	hasContact := slices.ContainsFunc(highWaterMarks, func(listed HighWaterMark) bool {
		return listed.SessionID != 0 && slices.ContainsFunc(presumptions, func(presumed Presumption) bool { return presumed.SessionID == listed.SessionID })
	})
	return index < len(presumptions) && presumptions[index].SessionID == 0 && !hasContact
}

// recordPresumptions notes which disks the ending collection takes for current. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) recordPresumptions(sources []collection.Source) {
	presumptions := make([]Presumption, len(sources))
	var groupID uint64
	for index, source := range sources {
		if source.State == collection.StateRestarted || source.State == collection.StateInterrupted {
			status := a.getPeerState(index).status
			presumptions[index] = Presumption{
				SessionID: status.SessionID, HighWaterMark: status.HighWaterMark,
				Incarnation: a.metadata.Vector[index], RestoreVersion: a.directory.restoreVersion,
				HasNoSpare: countSources(sources, collection.StateRestarted) <= a.getQuorumSize(),
			}
			groupID += status.SessionID
		}
	}
	for index := range presumptions {
		if presumptions[index].SessionID != 0 {
			presumptions[index].GroupID = groupID
		}
	}
	a.mergePresumptions(presumptions)
}

// extendPresumptions raises each Presumption to the incarnation that its session has claimed since. The caller holds the mutex.
func (a *Acceptor) extendPresumptions() {
	extended := slices.Clone(a.metadata.Presumptions)
	for index, grant := range a.metadata.Grants[:min(len(extended), len(a.metadata.Grants))] {
		if grant.SessionID == extended[index].SessionID {
			extended[index].Incarnation = max(extended[index].Incarnation, grant.Incarnation)
		}
	}
	a.metadata.Presumptions = extended
}

// listPresumed returns p, unless it is zero, and its Earliest.
func (p Presumption) listPresumed() (presumed []Presumption) {
	for next := &p; next != nil && next.SessionID != 0; next = next.Earliest {
		presumed = append(presumed, *next)
		presumed[len(presumed)-1].Earliest = nil
	}
	return presumed
}

// merge returns the later of two presumptions about one member, with the lowest disk that either has presumed since the same restore.
func (p Presumption) merge(other Presumption) Presumption {
	merged := p
	if other.Incarnation >= p.Incarnation {
		merged = other
	}
	merged.SpansReport = p.SpansReport || other.SpansReport || p.SessionID != 0 && other.SessionID != 0 && p.RestoreVersion != other.RestoreVersion
	lowest := merged
	for _, presumed := range slices.Concat(p.listPresumed(), other.listPresumed()) {
		isLower := presumed.HighWaterMark.isBelow(lowest.HighWaterMark) || presumed.HighWaterMark == lowest.HighWaterMark && presumed.Incarnation > lowest.Incarnation
		if isLower && presumed.RestoreVersion == merged.RestoreVersion {
			lowest, merged.Earliest = presumed, &presumed
		}
	}
	return merged
}

// mergePresumptions adds others to the node's. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) mergePresumptions(others []Presumption) {
	merged := resize(a.metadata.Presumptions, max(len(a.metadata.Presumptions), len(others)), Presumption{})
	for index, other := range others {
		merged[index] = merged[index].merge(other)
	}
	a.metadata.Presumptions = merged
}

// isRefutedBy reports whether listed is above the presumed disk, and from a session that the presumed one does not lead to.
func (p Presumption) isRefutedBy(listed HighWaterMark) bool {
	if listed.Incarnation <= p.Incarnation {
		return listed.SessionID != p.SessionID && p.HighWaterMark.isBelow(listed)
	}
	// The lost history has taken the same step if it had a presumption too. A later presumption takes a further one.
	hasClaimed := p.Incarnation >= p.HighWaterMark.Incarnation+presumedIncarnationStep
	return hasClaimed && listed.Incarnation < p.Incarnation+presumedIncarnationStep && listed.PresumedSessionID != 0 && listed.PresumedSessionID != p.SessionID
}

// areRefuted reports whether too many of the disks in presumptions were rolled back. isRefuted decides that for the member at index.
func areRefuted(presumptions []Presumption, isRefuted func(index int, presumed Presumption) bool) bool {
	rolledBackCount, spareCount := 0, 1
	for index, latest := range presumptions {
		for _, presumed := range latest.listPresumed() {
			if isRefuted(index, presumed) {
				rolledBackCount++
				if presumed.HasNoSpare {
					spareCount = 0
				}
				break
			}
		}
	}
	return rolledBackCount > spareCount
}

// listPresumptions returns the Presumption of each member, or zero if its RestoreVersion does not pass isListed. The caller holds the mutex.
func (a *Acceptor) listPresumptions(isListed func(restoreVersion uint64) bool) []Presumption {
	a.extendPresumptions()
	presumptions := slices.Clone(a.metadata.Presumptions)
	for index, presumed := range presumptions {
		if !isListed(presumed.RestoreVersion) {
			presumptions[index] = Presumption{}
		}
	}
	return presumptions
}

// refutesPresumptions reports whether the highWaterMarks of the peer at peerIndex refute the presumptions
// since the latest version of kv.RestoreKey. The caller holds the mutex.
func (a *Acceptor) refutesPresumptions(peerIndex int, highWaterMarks []HighWaterMark) bool {
	presumptions := a.listPresumptions(func(restoreVersion uint64) bool { return restoreVersion == a.directory.restoreVersion })
	return areRefuted(presumptions, func(index int, presumed Presumption) bool {
		// A peer's own high-water mark in a request can include writes that were never durable.
		return index != peerIndex && index < len(highWaterMarks) && presumed.isRefutedBy(highWaterMarks[index]) && a.isUnreported(index, highWaterMarks[index])
	})
}

// checkPresumptions raises kv.RestoreKey if the highWaterMarks of the peer at peerIndex refute the presumptions.
// The store may then have served without a confirmed write. The caller holds the mutex.
func (a *Acceptor) checkPresumptions(peerIndex int, highWaterMarks []HighWaterMark) {
	if a.refutesPresumptions(peerIndex, highWaterMarks) && !a.isLossReported() {
		// Either node can be the one with the lost marks.
		highest := resize(a.listHighWaterMarks(), len(highWaterMarks), HighWaterMark{})
		for index, listed := range highWaterMarks {
			if highest[index].isBelow(listed) {
				highest[index] = listed
			}
		}
		a.publishLoss(a.directory.restoreVersion+1, highest)
	}
}

// checkPeerPresumptions raises kv.RestoreKey if a rollback has also lost the node's version of it. The presumed disks would only
// raise theirs to a version for which the lost history has resumed access. It precedes the merge of others, so that
// each presumption is checked once. The caller holds the mutex.
func (a *Acceptor) checkPeerPresumptions(others []Presumption) {
	highWaterMarks := a.listHighWaterMarks()
	known := resize(a.metadata.Presumptions, len(highWaterMarks), Presumption{})
	others = others[:min(len(others), len(known))]
	isRefuted := func(index int, presumed Presumption) bool {
		isUnchecked := others[index].SessionID != known[index].SessionID && presumed.RestoreVersion < a.directory.restoreVersion
		return isUnchecked && presumed.isRefutedBy(highWaterMarks[index]) && a.isUnreported(index, highWaterMarks[index]) &&
			!a.isGroupReported(others, others[index].GroupID)
	}
	if areRefuted(others, isRefuted) {
		a.publishLoss(a.directory.restoreVersion+1, highWaterMarks)
	}
}

// isGroupReported reports whether kv.RestoreKey lists a mark of one of presumptions with groupID, and so follows their rollback.
// The caller holds the mutex.
func (a *Acceptor) isGroupReported(presumptions []Presumption, groupID uint64) bool {
	return slices.ContainsFunc(a.loadReportedHighWaterMarks(), func(reported HighWaterMark) bool {
		return slices.ContainsFunc(presumptions, func(presumed Presumption) bool {
			return presumed.SessionID != 0 && presumed.GroupID == groupID && (presumed.SessionID == reported.SessionID || presumed.SessionID == reported.PresumedSessionID)
		})
	})
}
