package acceptor

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/protocol"
)

// ErrTooFewDisks reports a cold start in which a saved value may be on none of the disks.
var ErrTooFewDisks = errors.New("cannot recover")

// ErrDisksUnconfirmed reports a recovery that waits for a silent node, because nothing shows that the other disks are current.
var ErrDisksUnconfirmed = errors.New("cannot tell whether the disks are current")

// PeerStatus is what a node reports about itself with each page of its log.
type PeerStatus struct {
	SessionID     uint64
	IsRecovered   bool
	IsInterrupted bool
	IsInitialized bool
	IsFounding    bool
	RestoreID     uint64
	// HighWaterMark is the state in which the node stopped voting. It does not change during a recovery.
	HighWaterMark HighWaterMark
	// MayLackMarks is collection.Source.MayLackMarks. A node of network version 3 omits it.
	MayLackMarks bool `cbor:",omitempty"`
}

// getState classifies the node. seen is the highest of its high-water marks that any node has listed.
func (s PeerStatus) getState(seen HighWaterMark) collection.State {
	switch {
	case s.SessionID == 0:
		return collection.StateSilent
	case s.IsRecovered:
		return collection.StateVoting
	case !s.IsInitialized:
		return collection.StateEmpty
	case s.IsFounding || s.RestoreID != 0 || s.HighWaterMark.isBelow(seen):
		return collection.StateOutdated
	case s.IsInterrupted:
		return collection.StateInterrupted
	}
	return collection.StateRestarted
}

// recovery is the progress of one run toward voting. It consists of two collections.
// A collection copies enough peers' logs up to their heads.
// The first finds the node's previous incarnation. The second announces the next one,
// which ends every ballot of the earlier runs, and then copies the votes for those ballots while the vector is unchanged.
type recovery struct {
	// incarnation is 0 until the first collection ends.
	incarnation uint64
	// previousIncarnation is the one that the first collection found.
	previousIncarnation uint64
	isComplete          bool
	partial             partialRecovery
	// isInterrupted is set from Interrupt until the recovery ends or a peer proves a rollback.
	isInterrupted bool
	// maxBasis is raised by EndWait.
	maxBasis collection.Basis
	// refutingClient is the result of findRefutingClient at the latest page that could have ended a collection without a voting quorum.
	refutingClient string
	// reports holds the latest report of each client. seenReports is a copy from when isConfirming was set, so the pages follow its writes.
	reports, seenReports map[string]clientReport
	// peerSessionIDs holds the session of each peer's latest page at the head of its log.
	peerSessionIDs [protocol.MaxNodeCount]uint64
	// pullsOutdated is closed and replaced whenever the pages requested so far stop counting.
	pullsOutdated chan struct{}
	// isConfirming is set while the peers are asked a second time.
	isConfirming bool
	// seenHighWaterMarks is a copy from when isConfirming was set. A later high-water mark may be from a peer
	// that has recovered since it reported its status.
	seenHighWaterMarks []HighWaterMark
	peers              []peerState
	// restoredSessionIDs holds the latest session in which each peer ran on a backup.
	// respondedPeers holds the peers that have sent a page since the list last changed.
	restoredSessionIDs [protocol.MaxNodeCount]uint64
	respondedPeers     protocol.NodeSet
}

type peerState struct {
	// status is zero until the peer's log is copied in this collection.
	status              PeerStatus
	collections         []Collection
	collectedSessionIDs []uint64
	isConfirmed         bool
}

func (r *recovery) invalidatePulls() {
	close(r.pullsOutdated)
	r.pullsOutdated = make(chan struct{})
}

func (r *recovery) restartCollection() {
	r.invalidatePulls()
	r.isConfirming = false
	clear(r.peers)
	if !r.partial.isServing {
		r.partial = partialRecovery{}
	}
}

// startRecovery stops voting, and starts a session and its first collection. The caller holds the mutex.
func (a *Acceptor) startRecovery() {
	a.recovery = recovery{pullsOutdated: a.recovery.pullsOutdated, peers: a.recovery.peers, reports: map[string]clientReport{}}
	if !a.options.AwaitsClients {
		a.recovery.maxBasis = collection.BasisAllDisks
	}
	a.recovery.restartCollection()
	a.freezeHighWaterMark()
	a.sessionID = a.options.NewSessionID()
	// After a resume from a memory snapshot, the entries since the last contact with a quorum may differ from those that peers have read.
	firstLogIndex := slices.Sorted(slices.Values(a.logEndsAtPull))[protocol.GetQuorumSize(len(a.logEndsAtPull))]
	a.metadata.Sessions = appendBounded(a.metadata.Sessions, Session{ID: a.sessionID, FirstLogIndex: firstLogIndex}, a.options.Limits.SessionCount)
	a.saveMetadata()
}

func checkAbsentMembers(options Options, members []string) error {
	absentCount := 0
	for _, name := range options.AbsentMembers {
		if slices.Contains(members, name) {
			absentCount++
		}
		if name == options.Name || !slices.Contains(slices.Concat(members, options.ConfiguredNodes), name) {
			return fmt.Errorf("absent node %q is not another of the store nodes %v", name, members)
		}
	}
	if limit := len(members) - protocol.GetQuorumSize(len(members)); absentCount > limit {
		return fmt.Errorf("%d absent nodes leave no quorum: at most %d of %d can be absent", absentCount, limit, len(members))
	}
	return nil
}

func (a *Acceptor) getOwnStatus() PeerStatus {
	return PeerStatus{
		SessionID: a.sessionID, IsRecovered: a.recovery.isComplete, IsInterrupted: a.recovery.isInterrupted,
		IsInitialized: a.metadata.IsInitialized, IsFounding: a.metadata.IsFounding, RestoreID: a.metadata.RestoreID,
		HighWaterMark: a.metadata.HighWaterMark, MayLackMarks: !a.hasAllMarks,
	}
}

// getPeerState returns the collected state of the member at index, which may be the node itself. The caller holds the mutex.
func (a *Acceptor) getPeerState(index int) peerState {
	if index == a.selfIndex {
		return peerState{status: a.getOwnStatus(), collectedSessionIDs: a.metadata.CollectedSessionIDs, isConfirmed: true}
	}
	return a.recovery.peers[index]
}

// listSources returns the current collection. The caller holds the mutex.
func (a *Acceptor) listSources() []collection.Source {
	sources := make([]collection.Source, len(a.metadata.Members))
	for index, name := range a.metadata.Members {
		peer := a.getPeerState(index)
		sources[index] = collection.Source{
			State: peer.status.getState(a.metadata.SeenHighWaterMarks[index]), IsConfirmed: peer.isConfirmed,
			IsExcluded: a.isAbsent(name), MayLackMarks: peer.status.MayLackMarks,
		}
	}
	a.applySeal(sources)
	return sources
}

// collectPeer records that the node holds the peer's whole log. The caller holds the mutex.
func (a *Acceptor) collectPeer(peerIndex int, status PeerStatus, history History) {
	r := &a.recovery
	r.observePeerSession(peerIndex, status.SessionID)
	if r.isConfirming && r.peers[peerIndex].status != status {
		// A peer that restarted or recovered may have had other data between the two pages. A new peer has sent only one.
		r.invalidatePulls()
		r.isConfirming = false
		for index := range r.peers {
			r.peers[index].isConfirmed = false
		}
	}
	r.peers[peerIndex] = peerState{status: status, collections: history.Collections, collectedSessionIDs: history.CollectedSessionIDs, isConfirmed: r.isConfirming}

	sources := a.listSources()
	basis, confirmedBasis := collection.FindBasis(sources), collection.FindConfirmedBasis(sources)
	r.refutingClient = ""
	if !r.isComplete && basis != collection.BasisVoters && basis != collection.BasisNone {
		r.refutingClient = a.findRefutingClient()
	}
	switch maxBasis := a.getMaxBasis(sources); {
	case r.isComplete && collection.HasAllMarks(sources, collection.BasisAllDisks):
		a.hasAllMarks, a.metadata.Presumptions = true, nil
	case !r.isComplete && confirmedBasis <= maxBasis:
		a.finishCollection(sources, confirmedBasis)
	case !r.isConfirming && (r.isComplete || basis <= maxBasis):
		r.invalidatePulls()
		r.isConfirming, r.seenHighWaterMarks, r.seenReports = true, a.listHighWaterMarks(), maps.Clone(r.reports)
	}
}

// claimIncarnation ends the first collection, and starts the second.
func (a *Acceptor) claimIncarnation(step uint64) {
	vector := slices.Clone(a.metadata.Vector)
	vector[a.selfIndex] += step
	a.recovery.previousIncarnation, a.recovery.incarnation = a.metadata.Vector[a.selfIndex], vector[a.selfIndex]
	a.mergeVector(vector)
}

func (a *Acceptor) finishCollection(sources []collection.Source, basis collection.Basis) {
	if a.recovery.incarnation == 0 {
		step := uint64(1)
		if isPresuming(sources, basis) || a.isPresumed() {
			step = presumedIncarnationStep
		}
		a.claimIncarnation(step)
		return
	}
	// An operator who names absent nodes states that the others are current. A new generation would exclude the absent disks.
	if basis == collection.BasisAllDisks && (a.publishPossibleLoss() || !isPresuming(sources, basis) || !a.hasHistory()) {
		a.beginGeneration()
	} else if isPresuming(sources, basis) {
		a.recordPresumptions(sources)
		a.shareEndedSessions()
	}
	a.extendPresumptions()
	a.hasAllMarks = collection.HasAllMarks(sources, basis)
	if a.hasAllMarks {
		a.metadata.Presumptions = nil
	}
	for _, peer := range a.recovery.peers {
		if peer.status.IsRecovered {
			a.addCollections(peer.collections...)
		}
	}
	a.metadata.HighWaterMark = a.newHighWaterMark()
	a.recovery.isComplete, a.recovery.isInterrupted, a.metadata.IsInitialized = true, false, true
	a.metadata.IsFounding, a.metadata.RestoreID = false, 0
	// A cold start may have given up some of these writes.
	clear(a.confirmedWrites)
	a.options.AbsentMembers, a.recovery.partial = nil, partialRecovery{}
	a.saveMetadata()
}

// listMembers returns the names of the members whose index passes isListed. The caller holds the mutex.
func (a *Acceptor) listMembers(isListed func(index int) bool) (names []string) {
	for index, name := range a.metadata.Members {
		if isListed(index) {
			names = append(names, name)
		}
	}
	return names
}

// CheckRecovered returns nil once the node votes on every key, and until then an error that says what it waits for.
func (a *Acceptor) CheckRecovered() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.recovery.isComplete {
		return nil
	}
	if err := a.checkMember(); err != nil {
		return err
	}
	return a.describeWait()
}

// describeWait returns the error of CheckRecovered for a recovering member. The caller holds the mutex.
func (a *Acceptor) describeWait() error {
	sources, quorumSize := a.listSources(), a.getQuorumSize()
	basis := collection.FindBasis(sources)
	isSilent := func(index int) bool { return sources[index].State == collection.StateSilent }
	awaitedPeers := a.listMembers(func(index int) bool { return isSilent(index) && !sources[index].IsExcluded })
	awaitedNonMembers := a.listAwaitedNonMembers(sources)
	foreignPeers := a.listMembers(a.refill.foreignPeers.Contains)
	awaitsOnlyForeignPeers := !slices.ContainsFunc(awaitedPeers, func(name string) bool { return !slices.Contains(foreignPeers, name) })
	switch {
	case len(awaitedPeers) == 0 && a.coldStartScope.AwaitsNonMembers:
		return errors.New("recovering: asks the configured nodes that are not members whether the members have changed")
	case len(awaitedPeers) == 0 && basis == collection.BasisAllDisks && len(awaitedNonMembers) > 0:
		return fmt.Errorf("%w: the disks may be from before nodes %v became members; start those, also with an empty data_dir, or %s",
			ErrDisksUnconfirmed, awaitedNonMembers, describeOverride(awaitedNonMembers))
	case len(awaitedPeers) == 0 && basis == collection.BasisAllDisks:
		return errors.New("recovering: compares the disks with the latest writes that the coordinators and the authority know")
	case len(awaitedPeers) == 0 && basis == collection.BasisNone:
		emptyNodes := a.listMembers(func(index int) bool { return sources[index].State == collection.StateEmpty })
		return fmt.Errorf("%w: nodes %v are empty and %v are absent, but %d nodes must hold data: start every node that still has its disk; "+
			"only if those are too few, follow \"Restore the whole store\" in docs/recovery.md, which can lose answers",
			ErrTooFewDisks, emptyNodes, a.listMembers(isSilent), quorumSize)
	case len(foreignPeers) > 0 && awaitsOnlyForeignPeers:
		return fmt.Errorf("cannot recover with nodes %v: %w; stop the nodes that got a wrong backup or that a restore left out, "+
			"rename their data_dir/registers to registers.abandoned-0, and start them; delete nothing, because a disk can hold the only copy of answers",
			foreignPeers, ErrForeignHistory)
	case a.recovery.partial.isServing:
		return fmt.Errorf("recovering: votes on new and copied keys, and still counts as a lost disk; waits for the logs of %v", awaitedPeers)
	case a.recovery.refutingClient != "":
		return fmt.Errorf("recovering: the reachable disks lack a write that %s saw confirmed, so some of them are rolled back; waits for %v",
			a.recovery.refutingClient, awaitedPeers)
	case basis == collection.BasisSpareDisk && a.recovery.maxBasis >= basis && !a.isShownCurrent(sources):
		return fmt.Errorf("%w: no coordinator and no authority that has run since before the outage confirms them; start %v, also with an empty data_dir, or %s",
			ErrDisksUnconfirmed, awaitedPeers, describeOverride(awaitedPeers))
	}
	intactNodes := a.listMembers(func(index int) bool { return sources[index].State >= collection.StateRestarted })
	runningNodes := a.listMembers(func(index int) bool { return sources[index].State >= collection.StateInterrupted })
	return fmt.Errorf("recovering: needs %d nodes that vote or have not restarted (has %v), %d intact disks (has %v) and a running client, or all nodes; waits for %v",
		quorumSize, runningNodes, quorumSize+1, intactNodes, awaitedPeers)
}

func describeOverride(absentNodes []string) string {
	return "give the others `store run --recover-without " + strings.Join(absentNodes, ",") + "` if none of their disks is an old copy"
}

// IsRecovering reports whether the node is a member that has yet to recover.
func (a *Acceptor) IsRecovering() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.selfIndex >= 0 && !a.recovery.isComplete
}

// IsRecovered reports whether the node votes on every key.
func (a *Acceptor) IsRecovered() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.recovery.isComplete
}
