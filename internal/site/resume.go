package site

import (
	"cmp"
	"context"
	"time"
)

// checkContinuity runs before a new stream carries anything. A process that resumed from a memory
// snapshot cannot continue a connection that carried data since, and every connection carries
// heartbeats. Unless an older stream still completes a round trip, the budget block is in doubt.
func (s *streams) checkContinuity(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	contactTime := *cmp.Or(s.contactTime.Load(), new(time.Now()))
	s.mutex.Lock()
	isAnswering := s.attachRequest != nil
	s.mutex.Unlock()
	if findResponsiveStream(ctx, s.listOpen()) != nil {
		return
	}
	s.responder.ledger.SuspectResume()
	// A site that does not answer holds no block, so a copy of it has sent no packet without a swap that reveals it.
	if isAnswering {
		s.responder.auditLog.RecordSuspectedResume(contactTime)
	}
}
