package acceptor

import (
	"slices"

	"tolvera.example/oncopool/internal/store/collection"
)

// Seal ends the run of a voting or interrupted node, and lets its next run recover from the members called peerNames alone.
// The caller syncs the storage. It returns false for an interrupted node that has claimed an incarnation, because that claim voids
// the seal of the previous one. The caller can repeat it after the recovery.
func (a *Acceptor) Seal(peerNames []string) (isDone bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.recovery.isComplete && (!a.recovery.isInterrupted || a.recovery.incarnation != 0) {
		return !a.recovery.isInterrupted
	}
	a.isSealed, a.metadata.Seal = true, collection.Seal{Incarnation: a.metadata.HighWaterMark.Incarnation}
	for index, name := range a.metadata.Members {
		a.metadata.Seal.Peers.Set(index, index != a.selfIndex && slices.Contains(peerNames, name))
	}
	a.startRecovery()
	return true
}

// applySeal uses the seal only where no other basis suffices, so that a peer in it that has failed since delays nothing.
// The caller holds the mutex.
func (a *Acceptor) applySeal(sources []collection.Source) {
	if a.selfIndex < 0 || collection.FindBasis(sources) != collection.BasisNone {
		return
	}
	previousIncarnation := a.metadata.Vector[a.selfIndex]
	if a.recovery.incarnation != 0 {
		previousIncarnation = a.recovery.previousIncarnation
	}
	a.metadata.Seal.Apply(sources, a.selfIndex, previousIncarnation)
}
