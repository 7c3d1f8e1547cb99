package acceptor

import (
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/store/collection"
)

// A non-member is a configured store node that a node's membership does not list. If the node's disk is from
// before a change of the members, a non-member may be a later member, and hold the only record of the later writes.

// ErrMayNotCopy refuses the log to a node that is neither a member nor a candidate.
var ErrMayNotCopy = errors.New("a node that is neither a member nor a candidate may not call the store; `oncopool store set-members` adds it")

// ColdStartScope adjusts which nodes a cold start waits for.
type ColdStartScope struct {
	// AwaitsNonMembers holds a cold start back, so that a non-member can tell the node of later members.
	AwaitsNonMembers bool
	// SilentNonMembers did not reply to the latest call.
	SilentNonMembers []string
	// UnlistedMembers are no longer configured. A node from a backup does not wait for them, since they were replaced after it.
	UnlistedMembers []string
}

// SetColdStartScope applies scope from the next page on.
func (a *Acceptor) SetColdStartScope(scope ColdStartScope) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.coldStartScope = scope
}

// isAbsent reports whether a cold start may end without the member called name. The caller holds the mutex.
func (a *Acceptor) isAbsent(name string) bool {
	return slices.Contains(a.options.AbsentMembers, name) || a.metadata.RestoreID != 0 && slices.Contains(a.coldStartScope.UnlistedMembers, name)
}

// listAwaitedNonMembers returns the silent non-members that may hold the only copy of later writes. The caller holds the mutex.
func (a *Acceptor) listAwaitedNonMembers(sources []collection.Source) []string {
	if a.isShownCurrent(sources) {
		return nil
	}
	excluded := slices.Concat(a.metadata.Members, a.metadata.Retired, a.options.AbsentMembers)
	return slices.DeleteFunc(slices.Clone(a.coldStartScope.SilentNonMembers), func(name string) bool { return slices.Contains(excluded, name) })
}

// DescribeMembership returns the argument of another node's MergeNonMemberReply, and the write count that must be durable first.
func (a *Acceptor) DescribeMembership() (reply *PullReply, writeCount uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.newMembershipReply(), a.writeCount.Load()
}

// MergeNonMemberReply adopts the membership of a non-member that has a later state of the recovering node's history.
func (a *Acceptor) MergeNonMemberReply(reply *PullReply) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.recovery.isComplete || a.hasMembership(reply.Membership) || !canMerge(a.getHistory(), reply.History) ||
		len(reply.History.HighWaterMarks) != len(reply.Membership.Members) {
		return
	}
	// The members come with their history, so that the peers refuse both if a restore has abandoned it.
	a.mergeRepliedMembership(reply)
	if a.hasHistory() && a.hasMembership(reply.Membership) {
		a.startRecovery()
		a.mergeHistory(reply.History)
		a.saveMetadata()
	}
}

// HandleNonMemberPull answers the pull of the node called senderName, which may not copy the log.
// The reply tells it the membership, or that its disk is from an abandoned history.
func (a *Acceptor) HandleNonMemberPull(senderName string, request *PullRequest) (reply *PullReply, writeCount uint64, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case !canMerge(request.History, a.getHistory()):
		a.reportAbandonedMember(senderName, request)
		return a.newForeignReply(), a.writeCount.Load(), nil
	case a.hasMembership(request.Membership):
		return nil, 0, ErrMayNotCopy
	}
	return a.newMembershipReply(), a.writeCount.Load(), nil
}

// reportAbandonedMember raises kv.RestoreKey if the sender of request has voted in a history of this store that the
// members do not continue. A version above the sender's has reported that loss already. The caller holds the mutex.
func (a *Acceptor) reportAbandonedMember(senderName string, request *PullRequest) {
	if a.recovery.isComplete && a.isSameStore(request.History.Generations) && !request.IsBackup && request.HasVoted && request.SenderIndex >= 0 &&
		!slices.Contains(a.metadata.Retired, senderName) && !a.isLossReported() && a.directory.restoreVersion <= request.RestoreVersion {
		a.publishLoss(request.RestoreVersion+1, request.History.HighWaterMarks)
	}
}
