package acceptor

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// A collection that ends without a silent node presumes that enough of the others are current. This file limits that
// presumption: it needs a timeout, any client can refute it beforehand, and the silent node can refute it when it returns.

// Wait is a session whose collection would end if it stopped waiting for the silent nodes.
type Wait struct {
	SessionID uint64
	Basis     collection.Basis
}

// Presumption is a disk that a recovery on collection.BasisSpareDisk took for current.
type Presumption struct {
	// SessionID and HighWaterMark are from the status of the disk's node.
	SessionID     uint64
	HighWaterMark HighWaterMark
	// Incarnation is the node's element of the collection's vector. Its later sessions vote under higher ones.
	Incarnation uint64
	// RestoreVersion is that of kv.RestoreKey at the end of the recovery.
	RestoreVersion uint64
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

// SetConfirmedWrite records the latest write that the client called clientName has seen confirmed.
// Until the node holds that write, its recovery waits for the silent nodes.
func (a *Acceptor) SetConfirmedWrite(clientName string, write protocol.Entry) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.confirmedWrites[clientName] = write
}

// findRefutingClient returns the first client whose confirmed write the node lacks, or "". The caller holds the mutex.
func (a *Acceptor) findRefutingClient() (clientName string) {
	for _, clientName := range slices.Sorted(maps.Keys(a.confirmedWrites)) {
		if write := a.confirmedWrites[clientName]; a.loadHeader(write.Key).isReplacedBy(write.Key, write.Ballot) {
			return clientName
		}
	}
	return ""
}

// getMaxBasis returns the highest Basis on which the current collection may end. The caller holds the mutex.
func (a *Acceptor) getMaxBasis() collection.Basis {
	switch {
	case a.coldStartScope.AwaitsNonMembers:
		return collection.BasisVoters
	case a.recovery.refutingClient != "":
		return collection.BasisAllDisks
	case a.refill.foreignPeers != 0:
		// Only the operator knows whether the foreign disk or the restarted ones are from the wrong history.
		return min(a.recovery.maxBasis, collection.BasisMemory)
	}
	return a.recovery.maxBasis
}

// recordPresumptions notes which disks the ending collection takes for current. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) recordPresumptions(sources []collection.Source) {
	presumptions := make([]Presumption, len(sources))
	for index, source := range sources {
		if source.State == collection.StateRestarted || source.State == collection.StateInterrupted {
			status := a.getPeerState(index).status
			presumptions[index] = Presumption{
				SessionID: status.SessionID, HighWaterMark: status.HighWaterMark,
				Incarnation: a.metadata.Vector[index], RestoreVersion: a.directory.restoreVersion,
			}
		}
	}
	a.mergePresumptions(presumptions)
}

// mergePresumptions keeps the later Presumption of each member. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) mergePresumptions(others []Presumption) {
	merged := resize(a.metadata.Presumptions, max(len(a.metadata.Presumptions), len(others)), Presumption{})
	for index, other := range others {
		if other.Incarnation >= merged[index].Incarnation {
			merged[index] = other
		}
	}
	a.metadata.Presumptions = merged
}

// checkPresumptions raises kv.RestoreKey if the highWaterMarks of the peer at peerIndex show that more than one of the
// presumed disks was rolled back. The store may then have served without a confirmed write. The caller holds the mutex.
func (a *Acceptor) checkPresumptions(peerIndex int, highWaterMarks []HighWaterMark) {
	presumptions, rolledBackCount := a.metadata.Presumptions, 0
	for index, presumption := range presumptions[:min(len(presumptions), len(highWaterMarks))] {
		listed := highWaterMarks[index]
		isUnreported := presumption.SessionID != 0 && presumption.RestoreVersion == a.directory.restoreVersion
		isFromEarlierSession := listed.Incarnation <= presumption.Incarnation && listed.SessionID != presumption.SessionID
		// A peer's own high-water mark in a request can include writes that were never durable.
		if isUnreported && isFromEarlierSession && index != peerIndex && presumption.HighWaterMark.isBelow(listed) {
			rolledBackCount++
		}
	}
	if rolledBackCount > 1 {
		a.publish(protocol.DirectoryEntry{Name: kv.RestoreKey, Version: a.directory.restoreVersion + 1})
	}
}
