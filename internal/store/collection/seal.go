package collection

import "tolvera.example/oncopool/internal/store/protocol"

// Seal is the last write of a node that stopped with its memory of a voting session. A sealed disk holds every vote of that session, so it
// is current unless a later session has voted. One of Peers would know of that: a later session has claimed
// its incarnation either from all of them under this seal, or from too many peers to have missed them.
type Seal struct {
	// Incarnation is that of the sealed session.
	Incarnation uint64
	// Peers are those that were most likely to keep running at the stop.
	Peers protocol.NodeSet
}

// Apply raises the restarted node at selfIndex to StateInterrupted if sources prove that its sealed disk is current.
// previousIncarnation is the node's highest one that any source knows, apart from the claim of the collecting session.
func (s Seal) Apply(sources []Source, selfIndex int, previousIncarnation uint64) {
	formsQuorum := s.Peers.Len()+1 >= protocol.GetQuorumSize(len(sources))
	if !formsQuorum || s.Incarnation != previousIncarnation || sources[selfIndex].State != StateRestarted {
		return
	}
	isConfirmed := true
	for index, source := range sources {
		if !s.Peers.Contains(index) {
			continue
		}
		if source.State < StateInterrupted {
			return
		}
		isConfirmed = isConfirmed && source.IsConfirmed
	}
	sources[selfIndex].State, sources[selfIndex].IsConfirmed = StateInterrupted, isConfirmed
}
