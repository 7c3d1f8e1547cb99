package acceptor

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/protocol"
)

// A node learns a membership from the published register or from a peer, and two nodes exchange
// log pages only under the same one. A node that is not a member has the index -1, and never ends its recovery.

// ErrNotMember reports a node that the membership does not list.
var ErrNotMember = errors.New("the node is not a member of the store")

// ErrMembersDiffer reports two memberships of which neither replaces the other.
var ErrMembersDiffer = errors.New("the nodes have different members")

var membershipKey = protocol.NewKey(protocol.SpaceDirectory, protocol.MembershipKey)

// GetMembership returns the newest membership that the node knows.
func (a *Acceptor) GetMembership() protocol.Membership {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.metadata.Membership
}

// MembershipChanges receives after each change of GetMembership. It is for one reader.
func (a *Acceptor) MembershipChanges() <-chan struct{} { return a.membershipChanges }

// GetNodeState returns what an operator checks before a change of the membership.
func (a *Acceptor) GetNodeState() protocol.NodeState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return protocol.NodeState{
		Membership: a.metadata.Membership, IsRecovered: a.recovery.isComplete && a.refill.damage == nil,
		IsCaughtUp: a.peersAtHead.Len() >= a.getQuorumSize(),
	}
}

func (a *Acceptor) getQuorumSize() int { return protocol.GetQuorumSize(len(a.metadata.Members)) }

func (a *Acceptor) hasMembership(other protocol.Membership) bool {
	return other.Equal(a.metadata.Membership)
}

// checkMember returns an error that wraps ErrNotMember, or nil. The caller holds the mutex.
func (a *Acceptor) checkMember() error {
	switch {
	case a.selfIndex >= 0:
		return nil
	case slices.Contains(a.metadata.Retired, a.options.Name):
		return fmt.Errorf("%w: it was replaced, and the members are %v; stop it", ErrNotMember, a.metadata.Members)
	}
	return fmt.Errorf("%w: the members are %v; `oncopool store set-members` adds it", ErrNotMember, a.metadata.Members)
}

// mergeMembership adopts other, which is from the node's own history, if it is newer. The caller holds the mutex.
func (a *Acceptor) mergeMembership(other protocol.Membership) {
	if protocol.CheckMembers(other.Members) == nil && other.CanFollow(a.metadata.Membership) {
		a.setMembership(other)
	}
}

// hasHistory reports whether the disk holds records. One that does not has only assumed or overheard its
// members, possibly from a history that a restore abandoned. So no peer adopts them. The caller holds the mutex.
func (a *Acceptor) hasHistory() bool { return len(a.metadata.Generations) > 0 }

// mergeRepliedMembership takes the membership in the reply of a peer whose history can be merged. A node without a history
// follows each such reply, and so ends with members that all agree. The caller holds the mutex.
func (a *Acceptor) mergeRepliedMembership(reply *PullReply) {
	switch {
	case len(reply.History.Generations) == 0:
	case a.hasHistory():
		a.mergeMembership(reply.Membership)
	case !a.hasMembership(reply.Membership) && protocol.CheckMembers(reply.Membership.Members) == nil:
		a.setMembership(reply.Membership)
	}
}

func (a *Acceptor) setMembership(membership protocol.Membership) {
	state, nodeCount := a.metadata, len(membership.Members)
	if nodeCount > len(state.Members) {
		a.discardPromises()
	}
	for index, name := range state.Members {
		if index >= nodeCount || membership.Members[index] != name {
			state.Cursors[index] = Cursor{}
			a.peersAtHead.Set(index, false)
		}
	}
	switch {
	case nodeCount > len(state.Members):
		// No shorter vector covers this one, so the node takes part in no further quorum of the smaller store.
		state.Vector = state.Vector.Merge(protocol.NewVector(nodeCount).Increment(nodeCount))
	case nodeCount < len(state.Members):
		state.Vector = protocol.NewVector(nodeCount)
	}
	state.Membership, state.Seal = membership, collection.Seal{}
	state.Cursors, state.Grants = resize(state.Cursors, nodeCount, Cursor{}), resize(state.Grants, nodeCount, Grant{})
	state.SeenHighWaterMarks = resize(state.SeenHighWaterMarks, nodeCount, HighWaterMark{})
	a.logEndsAtPull = resize(a.logEndsAtPull, nodeCount, slices.Min(a.logEndsAtPull))
	a.refill = refillState{damage: a.refill.damage, damageReportCounts: a.refill.damageReportCounts, decision: a.refill.decision}
	a.recovery.peers, a.recovery.respondedPeers = make([]peerState, nodeCount), 0
	a.recovery.restartCollection()
	selfIndex := slices.Index(membership.Members, a.options.Name)
	if selfIndex < 0 && a.hasHistory() { // Otherwise the members may be those of a backup, which a later reply replaces.
		a.clearInitialization()
	}
	if selfIndex != a.selfIndex {
		a.selfIndex = selfIndex
		a.startRecovery()
	}
	a.saveMetadata()
	select {
	case a.membershipChanges <- struct{}{}:
	default:
	}
}

// clearInitialization is for a non-member: Initialize on a node that joins an existing store must not make its disk count as intact.
// The caller holds the mutex, and saves the metadata.
func (a *Acceptor) clearInitialization() {
	a.metadata.IsInitialized, a.metadata.IsFounding, a.metadata.RestoreID = false, false, 0
}

// resize returns a copy of list that is cut to length, or extended with padding.
func resize[Element any](list []Element, length int, padding Element) []Element {
	resized := slices.Repeat([]Element{padding}, length)
	copy(resized, list)
	return resized
}
