package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/protocol"
)

// errDuplicateProcess is part of the protocol: the caller recognizes its text.
var errDuplicateProcess = errors.New("another running process has this node's name, as after a virtual machine is cloned; stop one of them")

// peerLease lets one process of a peer pull the log, for as long as that process responds. A second one then cannot
// recover, so it does not force the first into a recovery. Safety rests on acceptor.Grant, and not on this timeout.
type peerLease struct {
	holder atomic.Pointer[transport.Conn]
}

// tryAcquire reports whether conn holds the lease. A process closes its connection
// before it dials again, so a holder that answers a probe is another process.
func (l *peerLease) tryAcquire(ctx context.Context, conn *transport.Conn) bool {
	holder := l.holder.Load()
	if holder != nil && holder != conn {
		ctx, cancel := withRunTimeout(ctx, probeTimeout)
		defer cancel()
		if _, err := holder.Call(ctx, protocol.KindProbe, nil); err == nil {
			return false
		}
	}
	return l.holder.CompareAndSwap(holder, conn)
}

func answerProbe(call transport.Call, _ []byte) {
	if call.Kind == protocol.KindProbe {
		call.Respond(nil)
	} else {
		call.Fail(fmt.Errorf("unexpected call of kind %d", call.Kind))
	}
}
