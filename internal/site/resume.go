package site

import (
	"context"
	"errors"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// checkContinuity runs before a new stream carries anything. A process that resumed from a memory
// snapshot cannot continue a connection that carried data since, and every connection carries
// heartbeats. Unless an older stream still completes a round trip, the budget block is in doubt.
func (s *streams) checkContinuity(ctx context.Context) {
	s.mutex.Lock()
	olderStreams := slices.Clone(s.open)
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	hasResponded := make(chan bool, len(olderStreams))
	for _, older := range olderStreams {
		go func() {
			_, err := wire.Call[wire.Registration](ctx, older.conn, wire.KindReadRegistration, nil)
			_, isRemoteError := errors.AsType[*transport.RemoteError](err)
			hasResponded <- err == nil || isRemoteError
		}()
	}
	for range olderStreams {
		if <-hasResponded {
			return
		}
	}
	s.responder.ledger.SuspectResume()
	s.responder.auditLog.RecordSuspectedResume(time.Now())
}
