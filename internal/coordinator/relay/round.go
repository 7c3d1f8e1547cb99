package relay

import (
	"cmp"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// maxRetransmissionWait is how much longer the first round of the only path may wait for the reply to a retransmission.
const maxRetransmissionWait = 8 * time.Millisecond

// rounds paces the writes to the sites. A round sends all new requests and retransmissions, so that each site gets one write.
type rounds struct {
	pacer transport.Pacer
	// A scatter needs the next round at sendAt, and the pacing allows it at nextRoundAt.
	sendAt, nextRoundAt time.Duration
	// A long round has passes for retransmissions, the next from earliestPassAt on. passAt is when one is needed, or Never.
	earliestPassAt, passAt time.Duration
	roundSchedule
	wakeAt time.Duration
	// resumedAt is the end of the last stall of this process, during which it read no reply.
	resumedAt time.Duration
	// spareCredit is a token bucket of gathers, last refilled at refilledAt.
	spareCredit float64
	refilledAt  time.Duration
	// The latest period without spare credit began at saturatedSince, and its last gather came at saturatedAt.
	saturatedSince, saturatedAt time.Duration
	load                        networkLoad
}

// spendSpareCredit counts a gather, and reports whether the relay has spare credit.
// A sustained excess keeps the bucket in debt, so that the second path stays off.
func (m *Machine) spendSpareCredit(now time.Duration) bool {
	// The bucket holds one tumor board's burst. In a larger one, the copies would queue on the links.
	limit := m.SecondPathRate / 20
	m.spareCredit = max(min(m.spareCredit+m.SecondPathRate*(now-m.refilledAt).Seconds(), limit)-1, -limit)
	m.refilledAt = now
	if m.spareCredit < 1 {
		if now-m.saturatedAt >= gather.MinSiteTimeout || m.saturatedAt == 0 {
			m.saturatedSince = now
		}
		m.saturatedAt = now
	}
	return m.spareCredit >= 1
}

// hasHadSpareCredit reports whether the relay had spare credit for gather.MinSiteTimeout without a break after since.
// Without it, requests on the other paths are withheld.
func (m *Machine) hasHadSpareCredit(since, now time.Duration) bool {
	return m.saturatedAt < since || max(m.saturatedSince-since, now-m.saturatedAt) >= gather.MinSiteTimeout
}

// GetWakeTime returns when Tick is due, or Never.
func (m *Machine) GetWakeTime() time.Duration { return m.wakeAt }

// activate makes the next round visit s, and starts one at sendAt or as soon afterwards as the pacing allows.
func (m *Machine) activate(s *scatter, sendAt time.Duration) {
	if !s.isActive {
		s.isActive, s.checkAt, m.active = true, s.deadline, append(m.active, s)
	}
	s.sendAt, m.wakeAt = sendAt, min(m.wakeAt, max(sendAt, m.nextRoundAt))
	m.sendAt = min(m.sendAt, sendAt)
}

// Tick runs the timers that are due, and a round if one is allowed.
func (m *Machine) Tick(now time.Duration) {
	if now-m.wakeAt > gather.MinSiteTimeout/4 {
		m.resumedAt = now
	}
	isRound, previousCount := now >= max(m.sendAt, m.nextRoundAt), m.RequestCount
	// A retransmission wakes one site. It must not end the slack of the new requests, which wake all of them.
	sendsNewRequests := isRound && slices.ContainsFunc(m.active, func(s *scatter) bool { return s.sentAt == 0 && now >= s.sendAt })
	isPass := !isRound && now >= m.passAt
	sendAt, checkAt, retransmitAt := Never, Never, Never
	m.active = slices.DeleteFunc(m.active, func(s *scatter) bool {
		maySend := sendsNewRequests || (isRound || isPass) && s.sentAt != 0
		if s.pendingCount > 0 && (now >= s.checkAt || maySend && (now >= s.sendAt || s.sentAt == 0)) {
			m.advanceScatter(s, maySend, now)
		}
		if s.pendingCount == 0 {
			m.free = append(m.free, s)
		}
		s.isActive = s.pendingCount > 0 && (s.awaitedCount > 0 || s.mode == wire.ModeWait)
		if s.isActive {
			sendAt, checkAt = min(sendAt, s.sendAt), min(checkAt, s.checkAt)
			if s.sentAt != 0 {
				retransmitAt = min(retransmitAt, s.sendAt)
			}
		}
		return !s.isActive
	})
	m.sendBatches()
	if isPass {
		m.earliestPassAt = now + m.MinRoundInterval
	} else if m.RequestCount > previousCount {
		m.nextRoundAt, m.earliestPassAt = m.pacer.RecordWrite(wire.NewPacing(m.roundInterval), now), now+m.MinRoundInterval
	}
	if now >= m.flushAt {
		m.flushResponses(now)
	}
	m.passAt = m.planPass(retransmitAt)
	m.sendAt, m.wakeAt = sendAt, min(checkAt, m.passAt, m.flushAt, max(sendAt, m.nextRoundAt))
}

// planPass returns passAt for retransmissions that are due from retransmitAt on.
func (m *Machine) planPass(retransmitAt time.Duration) time.Duration {
	passAt := max(retransmitAt, m.earliestPassAt)
	if passAt > m.nextRoundAt-m.MinRoundInterval || !m.allowsPasses() {
		return Never
	}
	return passAt
}

func (m *Machine) advanceScatter(s *scatter, isRound bool, now time.Duration) {
	if isRound && s.sentAt == 0 {
		s.sentAt = now
	}
	s.sendAt, s.checkAt = Never, s.deadline
	for position := range s.states {
		switch state := &s.states[position]; {
		case isFinal(state.status):
		case now >= s.deadline:
			s.setStatus(state, m.getFinalStatus(s, position, now))
		default:
			m.advanceTarget(s, position, isRound, now)
		}
	}
	// A timer means that a site is overdue, and the other path may have its reply.
	if now > s.sentAt || s.awaitedCount == 0 {
		m.respondOrDefer(s, now)
	}
	// Tick frees a scatter without pending sites, so its slot must be empty by then.
	if now >= s.deadline || s.pendingCount == 0 {
		m.closeScatter(s)
	}
}

// advanceTarget sends a site its request if that is due, updates its status, and lowers the timers of s.
func (m *Machine) advanceTarget(s *scatter, position int, isRound bool, now time.Duration) {
	state, stream := &s.states[position], s.targets[position].findStream()
	if stream == nil {
		s.setStatus(state, wire.ItemOffline)
		return
	}
	if s.isSecondPath && state.requestCount == 0 && now < stream.backlogEndsAt {
		s.setStatus(state, wire.ItemExpired)
		return
	}
	if state.stream != stream {
		state.stream, state.requestCount, state.firstRequestID, state.firstSentAt, state.wasRetransmitted = stream, 0, 0, 0, false
	}
	timeout := stream.latency.GetTimeout()
	if isRound && now >= state.getSendTime(timeout) {
		m.sendRequest(s, position, now)
	}
	if sendAt := state.getSendTime(timeout); sendAt <= now && isRound { // no credit
		s.sendAt = min(s.sendAt, now+m.roundInterval)
	} else {
		s.sendAt = min(s.sendAt, sendAt)
	}

	lateAt := m.getLateTime(s, stream, now)
	if state.wasRetransmitted && state.requestCount == 2 && s.isSufficient {
		lateAt = min(max(lateAt, state.lastSentAt+timeout), lateAt+maxRetransmissionWait)
	}
	switch {
	case state.status == wire.ItemOffline, state.status == wire.ItemNone && stream.suspectedSince != 0 && now == s.sentAt:
		s.setStatus(state, wire.ItemSuspected)
	case state.status != wire.ItemNone:
	case now < lateAt:
		s.checkAt = min(s.checkAt, lateAt)
		// The other sites' replies must not wait for the round that retransmits.
		if overdueAt := state.getSendTime(timeout); state.requestCount == 1 && now < overdueAt {
			s.checkAt = min(s.checkAt, overdueAt)
		}
	default:
		s.setStatus(state, wire.ItemLate)
		if stream.acknowledgedID < state.firstRequestID {
			stream.suspectedSince = cmp.Or(stream.suspectedSince, now)
		}
	}
}

// getLateTime returns when the reply on stream is late for s.
func (m *Machine) getLateTime(s *scatter, stream *Stream, now time.Duration) time.Duration {
	return cmp.Or(s.sentAt, now) + stream.getFirstRound() + m.lateMargin
}

// getSendTime returns when the next request is due. The interval doubles from the third request on.
func (t *targetState) getSendTime(timeout time.Duration) time.Duration {
	if t.requestCount == 0 || t.isSkipped {
		return 0
	}
	return t.lastSentAt + max(timeout, gather.RetransmissionGrace)<<min(max(t.requestCount-2, 0), 3)
}

// sendRequest leaves a request due if the site has no credit. It counts a retransmission
// that the retry budget prevents, or whose original waits behind others, so that the next attempt waits too.
func (m *Machine) sendRequest(s *scatter, position int, now time.Duration) {
	state := &s.states[position]
	stream, isRetransmission := state.stream, state.requestCount > 0
	if !stream.hasCredit(s.deadline, now) {
		stream.recordWithheldRequest(now)
		return
	}
	state.requestCount++
	state.isSkipped = false
	// Half of the budget is reserved for the queries that wait for the site.
	state.lastSentAt = now
	if isRetransmission && (stream.acknowledgedID+1 < state.firstRequestID || stream.hasAdvancingQueue(now) && state.isQueued(stream) ||
		s.mode != wire.ModeWait && stream.retryBudget.IsHalfSpent() || !stream.retryBudget.TrySpend()) {
		return
	}
	requestID := stream.recordRequest(s.id, position, now)
	m.writeRequest(stream, s, requestID)
	m.RequestCount++
	if isRetransmission {
		m.RetransmissionCount++
		state.wasRetransmitted = true
	} else {
		state.firstRequestID, state.firstSentAt = requestID, now
	}
}

// isQueued reports whether the request was not sent on stream, or the site has not reached it.
func (t *targetState) isQueued(stream *Stream) bool {
	return t.stream != stream || t.firstRequestID == 0 || stream.acknowledgedID < t.firstRequestID
}

// getFinalStatus returns ItemTimeout only if neither load nor lack of time explains the missing reply.
func (m *Machine) getFinalStatus(s *scatter, position int, now time.Duration) wire.ItemKind {
	state, stream := &s.states[position], s.targets[position].findStream()
	hasHadTime := func(since time.Duration) bool {
		return since != 0 && now-max(since, m.resumedAt) >= gather.MinSiteTimeout
	}
	switch {
	case stream == nil && state.stream != nil && state.stream.isSilent(s.startedAt):
		return wire.ItemTimeout
	case stream == nil:
		return wire.ItemOffline
	case state.isDeferred:
		return wire.ItemShed
	case stream.getAdvanceTime(now) > m.getLateTime(s, stream, now) && state.isQueued(stream):
		return wire.ItemShed
	case hasHadTime(stream.unansweredSince), stream.hasTimedOut && hasHadTime(s.startedAt):
		return wire.ItemTimeout
	case stream.acknowledgedAt > s.startedAt && (!state.wasRetransmitted || stream.acknowledgedID < state.firstRequestID || !m.hasHadSpareCredit(s.startedAt, now)):
		return wire.ItemShed
	case state.stream != stream || !hasHadTime(state.firstSentAt):
		return wire.ItemExpired
	}
	return wire.ItemTimeout
}
