package acceptor

import (
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// A store's history forks when its nodes go back to earlier disks, and confirm other writes than before.
// Records of two branches, or of two stores, must never be merged: their ballots are unrelated, so either could win.
// Every fork takes a cold start. Each cold start therefore begins a Generation, and two nodes exchange
// nothing unless they are in one generation or the earlier disk holds only what the later generation began with.

// maxGenerationCount is how many cold starts a disk can miss and still be merged.
const maxGenerationCount = 16

// maxEndedSessionCount bounds History.EndedSessionIDs.
const maxEndedSessionCount = 128

// ErrForeignHistory reports a peer whose disk is from another store, or from another branch of this store's history.
var ErrForeignHistory = errors.New("the disks are from different stores, or one holds writes that a restore abandoned")

// Generation lasts from one cold start to the next.
type Generation struct {
	Number uint64
	// SessionIDs holds the sessions whose disks the cold start merged, first the one that merged them. Several nodes
	// can finish it at once. Each has read the other's status, so their lists have a session in common.
	SessionIDs []uint64
	// HighWaterMarks bounds the writes of each node that the merged disks held.
	HighWaterMarks []HighWaterMark
}

// Collection is one pull of a second collection.
type Collection struct {
	ReaderSessionID, SourceSessionID uint64
}

// History says where the records of a disk come from.
type History struct {
	// Generations is consecutive, oldest first. It is empty until the disk holds records. It is never modified in place.
	Generations []Generation
	// CollectedSessionIDs holds the latest sessions of the disk that a peer's recovery has read. Only those can be in a peer's generation.
	CollectedSessionIDs []uint64
	// Collections holds the latest collections that have read the disk, or the voting peers from which it recovered.
	Collections []Collection
	// EndedSessionIDs holds the earlier CollectedSessionIDs of all disks that a recovery in this generation has presumed together.
	// A generation that includes one of those disks thus includes all that have copied from it. It is sorted, and never modified in place.
	EndedSessionIDs []uint64 `cbor:",omitempty"`
	// HighWaterMarks holds the highest high-water mark of each node that the disk knows, its own included.
	// A node stores a peer's marks before that peer's records, so they bound the records.
	HighWaterMarks []HighWaterMark
	// Abandonments holds the latest ones, oldest first. It is never modified in place.
	Abandonments []Abandonment `cbor:",omitempty"`
}

func getGenerationNumber(generations []Generation) uint64 {
	if len(generations) == 0 {
		return 0
	}
	return generations[len(generations)-1].Number
}

func (g Generation) hasSession(sessionID uint64) bool {
	return slices.Contains(g.SessionIDs, sessionID)
}

func (g Generation) isSame(other Generation) bool {
	return other.Number == g.Number && slices.ContainsFunc(other.SessionIDs, g.hasSession)
}

// hasCollection reports whether collection was part of the cold start. The source alone does not show that: its session may predate a fork.
func (g Generation) hasCollection(collection Collection) bool {
	return slices.Index(g.SessionIDs, collection.ReaderSessionID) == 0 && g.hasSession(collection.SourceSessionID)
}

// includes reports whether the generation began with the records of a disk from the generation before it.
// A node that took part in the cold start may have voted and copied since, before it heard of the generation.
// So may a node that recovered from such nodes, since a majority can vote on while only one node knows the generation.
func (g Generation) includes(disk History) bool {
	if slices.ContainsFunc(disk.CollectedSessionIDs, g.hasSession) || slices.ContainsFunc(disk.EndedSessionIDs, g.hasSession) ||
		slices.ContainsFunc(disk.Collections, g.hasCollection) {
		return true
	}
	return slices.EqualFunc(resize(g.HighWaterMarks, len(disk.HighWaterMarks), HighWaterMark{}), disk.HighWaterMarks, func(merged, held HighWaterMark) bool {
		return !merged.isBelow(held) || g.hasSession(held.SessionID)
	})
}

// canMerge reports whether two disks may exchange records.
func canMerge(earlier, later History) bool {
	if earlier.hasAbandoned(later) || later.hasAbandoned(earlier) {
		return false
	}
	if getGenerationNumber(earlier.Generations) > getGenerationNumber(later.Generations) {
		earlier, later = later, earlier
	}
	if len(earlier.Generations) == 0 {
		return true
	}
	last := earlier.Generations[len(earlier.Generations)-1]
	index := slices.IndexFunc(later.Generations, last.isSame)
	return index >= 0 && (index == len(later.Generations)-1 || later.Generations[index+1].includes(earlier))
}

// isSameStore reports whether a disk with generations shares one with the node's. The caller holds the mutex.
func (a *Acceptor) isSameStore(generations []Generation) bool {
	return slices.ContainsFunc(generations, func(other Generation) bool { return slices.ContainsFunc(a.metadata.Generations, other.isSame) })
}

// getHistory returns the history of the node's disk. The caller holds the mutex.
func (a *Acceptor) getHistory() History {
	return History{
		Generations: a.metadata.Generations, CollectedSessionIDs: a.metadata.CollectedSessionIDs, EndedSessionIDs: a.metadata.EndedSessionIDs,
		Collections: a.metadata.Collections, HighWaterMarks: a.listHighWaterMarks(), Abandonments: a.metadata.Abandonments,
	}
}

// mergeHistory extends the node's history to cover a peer's that passed canMerge. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) mergeHistory(peer History) (isChanged bool) {
	isChanged = getGenerationNumber(a.metadata.Generations) < getGenerationNumber(peer.Generations)
	if isChanged {
		a.metadata.Generations, a.metadata.EndedSessionIDs = peer.Generations, nil
	}
	if getGenerationNumber(a.metadata.Generations) == getGenerationNumber(peer.Generations) {
		isChanged = a.addEndedSessions(peer.EndedSessionIDs) || isChanged
	}
	isChanged = a.mergeAbandonments(peer.Abandonments) || isChanged
	return a.mergeHighWaterMarks(peer.HighWaterMarks) || isChanged
}

// addEndedSessions extends History.EndedSessionIDs by sessionIDs. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) addEndedSessions(sessionIDs []uint64) (isChanged bool) {
	previous := a.metadata.EndedSessionIDs
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous, sessionIDs))))
	a.metadata.EndedSessionIDs = merged[:min(len(merged), maxEndedSessionCount)]
	return !slices.Equal(previous, a.metadata.EndedSessionIDs)
}

// shareEndedSessions follows a presumption. It omits the running sessions, which can still take part in a
// cold start that leaves this history behind. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) shareEndedSessions() {
	for index := range a.metadata.Members {
		peer := a.getPeerState(index)
		a.addEndedSessions(slices.DeleteFunc(slices.Clone(peer.collectedSessionIDs), func(sessionID uint64) bool { return sessionID == peer.status.SessionID }))
	}
}

// shouldDeferPage takes the status in each page, and reports whether the page must not be copied yet. Only a cold start needs
// the log of a peer that `store restore` has filled, and it waits for every node. So the node first hears from all the
// others again. They tell it of a generation that it has missed, and that may exclude the backup. Likewise, an
// empty disk does not take changed members for good from a peer that does not vote: a restore may have
// abandoned them, and the node could then reach no quorum that would refill it. The caller holds the mutex.
func (a *Acceptor) shouldDeferPage(peerIndex int, reply *PullReply) bool {
	r, status := &a.recovery, reply.Status
	if status.RestoreID != 0 && r.restoredSessionIDs[peerIndex] != status.SessionID {
		r.restoredSessionIDs[peerIndex], r.respondedPeers = status.SessionID, 0
	}
	isHistoryInDoubt := !a.hasHistory() && !status.IsRecovered && a.metadata.Version > 0
	r.respondedPeers.Set(peerIndex, true)
	return (status.RestoreID != 0 || isHistoryInDoubt) && a.hasAwaitedPeer(r.respondedPeers) || a.mayMissAbandonment(peerIndex, reply.History.HighWaterMarks)
}

// hasAwaitedPeer reports whether a cold start needs a peer outside respondedPeers. The caller holds the mutex.
func (a *Acceptor) hasAwaitedPeer(respondedPeers protocol.NodeSet) bool {
	for index, name := range a.metadata.Members {
		if index != a.selfIndex && !respondedPeers.Contains(index) && !a.isAbsent(name) {
			return true
		}
	}
	return false
}

// recordCollection notes a pull that belongs to its sender's second collection. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) recordCollection(request *PullRequest) (isChanged bool) {
	collection := Collection{request.Claim.SessionID, a.sessionID}
	if request.Claim.Incarnation == 0 || slices.Contains(a.metadata.Collections, collection) {
		return false
	}
	a.addCollections(collection)
	if !slices.Contains(a.metadata.CollectedSessionIDs, a.sessionID) {
		a.metadata.CollectedSessionIDs = appendBounded(a.metadata.CollectedSessionIDs, a.sessionID, maxGenerationCount)
	}
	return true
}

// addCollections makes collections the latest of the disk. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) addCollections(collections ...Collection) {
	for _, collection := range collections {
		others := slices.DeleteFunc(slices.Clone(a.metadata.Collections), func(other Collection) bool { return other == collection })
		a.metadata.Collections = appendBounded(others, collection, maxGenerationCount)
	}
}

// appendBounded returns a new list of the last maxCount elements of list followed by element.
func appendBounded[Element any](list []Element, element Element, maxCount int) []Element {
	return slices.Concat(list[max(0, len(list)+1-maxCount):], []Element{element})
}

// beginGeneration ends a cold start, unless a peer has ended it with this session. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) beginGeneration() {
	generations := a.metadata.Generations
	if len(generations) > 0 && generations[len(generations)-1].hasSession(a.sessionID) {
		return
	}
	next := Generation{
		Number: getGenerationNumber(generations) + 1, SessionIDs: []uint64{a.sessionID},
		HighWaterMarks: a.listHighWaterMarks(),
	}
	for _, peer := range a.recovery.peers {
		if peer.status.SessionID != 0 {
			next.SessionIDs = append(next.SessionIDs, peer.status.SessionID)
		}
	}
	a.metadata.Generations, a.metadata.EndedSessionIDs = appendBounded(generations, next, maxGenerationCount), nil
}

// inferGeneration returns the generation of a disk in storage format 1. It consists of
// every session that the disk knows, so disks of different stores have none in common.
func (m *metadata) inferGeneration() Generation {
	generation := Generation{Number: 1}
	sessions := m.Sessions
	for _, cursor := range m.Cursors {
		sessions = slices.Concat(sessions, cursor.Sessions)
	}
	for _, session := range sessions {
		generation.SessionIDs = append(generation.SessionIDs, session.ID)
	}
	return generation
}
