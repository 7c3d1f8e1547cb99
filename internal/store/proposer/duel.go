package proposer

import "tolvera.example/oncopool/internal/store/protocol"

// A writer in a round above 0 has its value, and sends the accept one round trip after its prepare. A writer that it
// preempts therefore polls for that accept, which is faster than a backoff and preempts nobody. If none appears, it outbids
// at once, but only one time: further conflicts need the random backoff. journal/store-duels.md has the figures.
const maxPollCount = 2

// shouldPoll reports whether the write continues with pollPreemptor. A quorum has reported counts.
func (p *Proposal) shouldPoll(counts tally) bool {
	isPreempted := p.highestSeen.Round > 0 && !p.highestSeen.IsFence() && p.ballot.IsBelow(p.highestSeen) && counts.okCount < p.getQuorumSize()
	return p.ownValue != nil && (p.request.Operation == protocol.OperationRead || isPreempted && p.pollCount < maxPollCount)
}

func (p *Proposal) pollPreemptor(counts tally) Step {
	switch {
	case counts.isChosen && counts.value != nil:
		return p.finish(counts.value)
	case p.request.Operation != protocol.OperationAccept && p.canRepeatAccept(counts):
		return p.accept(counts.highest, counts.value)
	case p.pollCount < maxPollCount:
		p.pollCount++
		return p.send(&protocol.Request{Operation: protocol.OperationRead, Key: p.key})
	}
	p.retryCount++
	return p.prepare()
}
