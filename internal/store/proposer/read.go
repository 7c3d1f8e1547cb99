package proposer

import (
	"tolvera.example/oncopool/internal/store/protocol"
)

// resolveRead continues the read of a write-once value whose highest ballot may or may not be chosen.
func (p *Proposal) resolveRead(counts tally) Step {
	p.unresolvedReadCount++
	switch {
	case p.canRepeatAccept(counts):
		return p.accept(counts.highest, counts.value)
	case counts.highest.Epoch != p.vector.Epoch():
		return p.prepare()
	}
	p.selectSource(counts.highest)
	return p.Start()
}

// selectSource moves to the next node that reported ballot, or else to the next node.
func (p *Proposal) selectSource(ballot protocol.Ballot) {
	for offset := 1; offset <= len(p.replies); offset++ {
		index := (p.sourceIndex + offset) % len(p.replies)
		if p.HasReport(index) && p.replies[index].Header.Ballot == ballot {
			p.sourceIndex = index
			return
		}
	}
	p.sourceIndex = (p.sourceIndex + 1) % len(p.replies)
}
