package acceptor

import (
	"slices"

	"tolvera.example/oncopool/internal/store/collection"
)

// Seal stops a voting node, and lets its next run recover from the members called peerNames alone. The caller syncs the storage.
func (a *Acceptor) Seal(peerNames []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.recovery.isComplete {
		return
	}
	a.metadata.Seal = collection.Seal{Incarnation: a.recovery.incarnation}
	for index, name := range a.metadata.Members {
		a.metadata.Seal.Peers.Set(index, index != a.selfIndex && slices.Contains(peerNames, name))
	}
	a.startRecovery()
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
