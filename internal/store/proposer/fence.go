package proposer

import "tolvera.example/oncopool/internal/store/protocol"

// An abandoned write can be on a minority or still in flight, and a later read would complete it. A fencing read that finds
// no value therefore gets a quorum's votes for a fence above that write. A running writer outbids the fence.

// NewFencingRead returns the read of a write-once value. If it finds none, no write that ended before it started can take effect.
// Every client of the store must know fences, because an earlier one takes a fence for a value.
func NewFencingRead(name string, options Options) *Proposal {
	p := NewRead(protocol.NewKey(protocol.SpaceValue, name), options)
	p.isFencing = true
	return p
}

// needsFence reports whether a read in which a quorum has reported no value may not end yet. It may if a quorum has voted for
// one fence of this epoch and has promised nothing above it: no writer can then have sent an accept that they would grant.
// It also may if they report neither a promise nor a record: no writer has then completed a prepare, so reads alone store nothing.
func (p *Proposal) needsFence(counts tally) bool {
	if p.highestSeen == (protocol.Ballot{}) {
		return false
	}
	voteCount := 0
	for nodeIndex, reply := range p.replies {
		if p.HasReport(nodeIndex) && reply.Header.IsVote && reply.Header.Ballot == counts.highest && !counts.highest.IsBelow(reply.Promised) {
			voteCount++
		}
	}
	return p.isFencing && (!counts.highest.IsFence() || counts.highest.Epoch != p.vector.Epoch() || voteCount < p.getQuorumSize())
}

// hasSeenActiveWriter reports whether the highest ballot is that of a writer that had its value. The read first backs off for
// such a writer, because repeated reads would otherwise preempt each of its attempts.
func (p *Proposal) hasSeenActiveWriter() bool {
	return p.highestSeen.Epoch == p.vector.Epoch() && p.highestSeen.Round > 0 && !p.highestSeen.IsFence()
}

// prepareFence starts the lowest fence that is not below any reported ballot.
func (p *Proposal) prepareFence() Step {
	p.leaveExhaustedEpoch()
	ballot := protocol.Ballot{Epoch: p.vector.Epoch(), Round: 1}
	for _, other := range [...]protocol.Ballot{p.highestSeen, p.ballot} {
		if ballot.IsBelow(other) {
			ballot.Round = other.Round
			if !other.IsFence() {
				ballot.Round++
			}
		}
	}
	p.ballot = ballot
	return p.send(&protocol.Request{Operation: protocol.OperationPrepare, Key: p.key, Ballot: ballot})
}

// proposeFence is proposeOver for a fencing read. A fence's ballot carries no value, and the read's own ballot no fence.
func (p *Proposal) proposeFence(previous *protocol.Value) Step {
	switch {
	case previous == nil && p.ballot.IsFence():
		return p.accept(p.ballot, &protocol.Value{})
	case previous == nil:
		return p.prepareFence()
	case p.ballot.IsFence():
		return p.prepare()
	}
	return p.accept(p.ballot, previous)
}
