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
	if findResponsiveStream(ctx, s.listOpen()) == nil {
		s.responder.ledger.SuspectResume()
		s.responder.auditLog.RecordSuspectedResume(contactTime)
	}
}
