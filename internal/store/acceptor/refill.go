package acceptor

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/protocol"
)

// ErrRefillRequired reports a node that has stopped voting, and must start again on an empty disk.
var ErrRefillRequired = errors.New("the disk must be refilled from the peers")

// refillState decides when a node gives up a damaged or foreign disk. It does so only while a quorum
// of peers votes without it. Until then a damaged disk may hold the only copy of its readable records.
// It also gives up a damaged disk if every peer has a current one, because an unreadable record can block their recovery.
type refillState struct {
	// damage is the first corruption that was found, or nil.
	damage error
	// sources holds the peers that could refill the node. All four sets are as of each peer's latest page.
	sources, votingPeers, undamagedPeers, foreignPeers protocol.NodeSet
	// damageReportCounts counts the pulls in which each peer has reported damage.
	damageReportCounts [protocol.MaxNodeCount]uint64
	// decision is ErrCheckpointCopied, or wraps ErrRefillRequired. It is permanent.
	decision error
}

// MarkDamaged records that some of the node's storage is corrupt.
func (a *Acceptor) MarkDamaged(cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.refill.damage = cause
}

// DropRefillSource records that the log of the peer called peerName cannot be read at present.
func (a *Acceptor) DropRefillSource(peerName string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if peerIndex := slices.Index(a.metadata.Members, peerName); peerIndex >= 0 {
		a.refill.sources.Set(peerIndex, false)
	}
}

// recordDamageReport takes the pull of a damaged peer. One with a lower index may give up its disk
// on the strength of the reply, so its earlier pages stop counting. The caller holds the mutex.
func (a *Acceptor) recordDamageReport(peerIndex int) {
	if r := &a.refill; peerIndex < a.selfIndex {
		r.damageReportCounts[peerIndex]++
		if !r.foreignPeers.Contains(peerIndex) {
			r.sources.Set(peerIndex, false)
		}
	}
}

// isFoundingUnused reports whether the disk has no record, and is from a first generation in which no quorum is known to have voted.
// The caller holds the mutex.
func (a *Acceptor) isFoundingUnused() bool {
	voters := slices.DeleteFunc(a.listHighWaterMarks(), func(listed HighWaterMark) bool { return listed.Incarnation == 0 })
	return getGenerationNumber(a.metadata.Generations) == 1 && a.nextLogIndex == 1 && len(voters) < a.getQuorumSize()
}

// evaluateRefill takes the status in a page, and returns the decision. The caller holds the mutex.
func (a *Acceptor) evaluateRefill(request *PullRequest, reply *PullReply, isForeign bool) error {
	r, peerIndex := &a.refill, request.peerIndex
	// Of two damaged nodes the lower index goes first. Its pull has told the other one, which then waits.
	isPeerFirst := peerIndex < a.selfIndex && (reply.IsDamaged || r.damageReportCounts[peerIndex] != request.damageReportCount)
	r.foreignPeers.Set(peerIndex, isForeign)
	isIntact := reply.Status.getState(a.metadata.SeenHighWaterMarks[peerIndex]) >= collection.StateRestarted
	// An abandoned disk holds no write of the current history, and that of an unused founding none at all. The peers then need not vote first.
	replacesFounding := isForeign && reply.Status.IsInitialized && reply.Status.RestoreID == 0 && a.isFoundingUnused()
	votesWithoutNode := reply.Status.IsRecovered || reply.History.hasAbandoned(a.getHistory()) || replacesFounding
	isCurrent := votesWithoutNode || !isForeign && !reply.IsDamaged && isIntact
	r.sources.Set(peerIndex, isCurrent && (isForeign || request.IsDamaged && !isPeerFirst))
	r.votingPeers.Set(peerIndex, votesWithoutNode)
	r.undamagedPeers.Set(peerIndex, !reply.IsDamaged)
	nodeCount := len(a.metadata.Members)
	hasSources := (r.sources&r.votingPeers).Len() >= protocol.GetQuorumSize(nodeCount) || r.sources.Len() == nodeCount-1
	// A cold start does not wait for a candidate, which may therefore hold copies of writes that it abandoned.
	isForeignCandidate := a.selfIndex < 0 && r.foreignPeers.Len() >= a.getQuorumSize()
	if r.decision == nil && (hasSources && r.sources&r.undamagedPeers != 0 || isForeignCandidate) {
		cause := r.damage
		if cause == nil || r.foreignPeers.Len() >= a.getQuorumSize() {
			cause = ErrForeignHistory
		}
		r.decision = fmt.Errorf("%w: %w", ErrRefillRequired, cause)
		a.startRecovery()
	}
	return r.decision
}
