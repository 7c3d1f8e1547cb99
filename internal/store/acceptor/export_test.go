package acceptor

import "tolvera.example/oncopool/internal/store/protocol"

// SkipRecovery makes the node vote at once, as a build without recovery would.
func (a *Acceptor) SkipRecovery(vector protocol.Vector) {
	a.mergeVector(vector)
	a.recovery.isComplete, a.recovery.incarnation = true, a.metadata.Vector[a.selfIndex]
}
