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

const (
	// maxClockStep is the most by which the wall clock may gain on the monotonic one between two checks.
	maxClockStep = 2 * time.Second
	// maxStall exceeds the silence after which a running peer closes a connection, which checkContinuity then reports.
	maxStall = 15 * time.Second
)

// watchClock records a suspected resume if time has passed without the process. A snapshot that includes the coordinators
// keeps every connection, but the rows that it loses took time, which the resumed machine's clock skips.
func (s *site) watchClock(ctx context.Context) {
	startedAt := s.getTime()
	for previous, previousTick := startedAt, time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.streams.endpoint.AlignDelay(healthInterval)):
		}
		now, tick := s.getTime(), time.Now()
		switch elapsed := tick.Sub(previousTick); {
		case now.Round(0).Sub(previous.Round(0)) > elapsed+maxClockStep:
			s.auditLog.RecordSuspectedResume(startedAt) // The clock may be corrected long after the resume.
		case elapsed > maxStall:
			s.auditLog.RecordSuspectedResume(previous)
		}
		previous, previousTick = now, tick
	}
}
