// Package collection decides when a recovering store node has copied enough logs to vote.
//
// A confirmed write is on a quorum, so the copies hold it if a quorum of their sources is current: has lost none
// of its votes. The values of Basis differ only in why those sources count as current. model_test.go explores every
// interleaving of crashes, lost disks and collections under this rule.
package collection

import (
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// State is what a collection knows about one node.
type State byte

// The states of a Source.
const (
	// StateSilent is a node whose log has not been copied.
	StateSilent State = iota
	// StateEmpty is a disk that was never initialized and has never recovered.
	StateEmpty
	// StateOutdated is a disk that is newly initialized, from a backup, or known to be rolled back.
	StateOutdated
	// StateRestarted is a disk that is current unless it was rolled back without any source knowing it.
	StateRestarted
	// StateInterrupted is a process that has kept its memory since it voted, unless it resumed from a memory snapshot.
	// A disk whose Seal applies counts as one.
	StateInterrupted
	// StateVoting is a node that has recovered, and so is current.
	StateVoting
	stateCount
)

// Source is one member of the store in a collection. The collecting node is a source too, and is always confirmed.
type Source struct {
	State State
	// IsConfirmed is set if the node reported one status both before and after the confirmation began. The confirmed
	// sources thus held what was copied at one instant, so a lost disk cannot have moved between them ahead of the copies.
	IsConfirmed bool
	// IsExcluded is set if the operator has stated that the other disks are current without this one.
	IsExcluded bool
	// MayLackMarks is set if the node may have lost a promise without getting a mark for it.
	MayLackMarks bool
}

// Basis is the reason for which a quorum of the sources is current. A higher Basis assumes more.
type Basis byte

// The values of Basis. Each assumes that at most a minority of the disks is lost at any instant.
const (
	// BasisVoters is a quorum of voting nodes.
	BasisVoters Basis = iota
	// BasisAllDisks is every node that is not excluded, a quorum of them initialized. This is a cold start.
	BasisAllDisks
	// BasisMemory is a quorum of voting or interrupted nodes. It assumes that none has resumed from a memory snapshot.
	BasisMemory
	// BasisSpareDisk is one node more than a quorum, none of them empty or outdated. It assumes that at most one is rolled back,
	// so its caller also needs a running client that finds the latest writes on those disks.
	BasisSpareDisk
	// BasisNone is too few sources.
	BasisNone
)

// FindBasis returns the lowest Basis of sources, which has one element for each member, confirmed or not.
func FindBasis(sources []Source) Basis {
	return findBasis(sources, func(source Source) State { return source.State })
}

// FindConfirmedBasis returns the Basis on which a collection of sources can end now. Only BasisVoters needs no confirmation.
func FindConfirmedBasis(sources []Source) Basis {
	return findConfirmedBasis(sources, func(source Source) State { return source.State })
}

// HasAllMarks reports whether the copies of sources hold a record of each key for which some node holds a vote, confirmed or not.
// Such a key was promised by a quorum. A promise does not survive a restart, so a restarted source is not current for it.
// The operator's exclusion of a node says nothing about its unconfirmed votes.
func HasAllMarks(sources []Source, maxBasis Basis) bool {
	sources = slices.Clone(sources)
	for index := range sources {
		sources[index].IsExcluded = false
	}
	return maxBasis >= findConfirmedBasis(sources, func(source Source) State {
		if source.State == StateRestarted || source.MayLackMarks {
			return min(source.State, StateOutdated)
		}
		return source.State
	})
}

func findConfirmedBasis(sources []Source, getState func(Source) State) Basis {
	if findBasis(sources, getState) == BasisVoters {
		return BasisVoters
	}
	return findBasis(sources, func(source Source) State {
		if !source.IsConfirmed {
			return StateSilent
		}
		return getState(source)
	})
}

func findBasis(sources []Source, getState func(Source) State) Basis {
	var counts [stateCount]int
	for _, source := range sources {
		if state := getState(source); state != StateSilent || !source.IsExcluded {
			counts[state]++
		}
	}
	quorumSize := protocol.GetQuorumSize(len(sources))
	runningCount := counts[StateVoting] + counts[StateInterrupted]
	intactCount := runningCount + counts[StateRestarted]
	initializedCount := intactCount + counts[StateOutdated]
	switch {
	case counts[StateVoting] >= quorumSize:
		return BasisVoters
	case counts[StateSilent] == 0 && initializedCount >= quorumSize:
		return BasisAllDisks
	case runningCount >= quorumSize:
		return BasisMemory
	case intactCount > quorumSize:
		return BasisSpareDisk
	}
	return BasisNone
}
