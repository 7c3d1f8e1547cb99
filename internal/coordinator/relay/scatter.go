package relay

import (
	"time"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// scatter is the state of one wire.Gather.
type scatter struct {
	id                    uint64
	entry                 *EntryConn
	queryID, requestIndex uint64
	mode                  wire.GatherMode
	// isSecondPath is set if another relay asks the same sites. A site with a backlog then gets no request.
	isSecondPath bool
	// isSufficient is wire.Response.IsSufficient.
	isSufficient bool
	body         []byte
	partCount    int
	// slot holds the template of body. encoded is the request for a batch, once for all sites:
	// referenceLength bytes for a stream that has the slot, and then the form that defines it.
	slot            *slot
	encoded         []byte
	referenceLength int
	targets         []target
	// states follows targets. awaitedCount counts those with ItemNone, lateCount those that are late or suspected,
	// and pendingCount those without a final status.
	states                                []targetState
	awaitedCount, lateCount, pendingCount int

	tokens wire.Tokens
	// boundTargets is nil after the first response.
	boundTargets []target
	// lookups is nil until a bound is needed, and then has one for each part.
	lookups []*coverage.Lookup
	// items are those of the next response.
	items []byte
	// The last response was sent in reportedStage at respondedAt. isResponseDeferred is set while the scatter is in Machine.deferredIDs.
	reportedStage      stage
	respondedAt        time.Duration
	isResponseDeferred bool

	startedAt, deadline time.Duration
	// sentAt is the time of the first requests, or 0 before them.
	sentAt time.Duration
	// isActive is set while the scatter is in Machine.active. It then needs a round at sendAt, and a Tick at checkAt.
	isActive        bool
	sendAt, checkAt time.Duration
}

type targetState struct {
	// status is the site's, and reportedStatus the last one that the entry was sent.
	status, reportedStatus wire.ItemKind
	// reportedBound is the kind of the last bound that the entry was sent. It is ItemBound too if the site needs none.
	reportedBound wire.ItemKind
	// stream has had requestCount requests, the first with firstRequestID at firstSentAt. Only its reply counts.
	stream                  *Stream
	requestCount            int
	firstRequestID          uint64
	firstSentAt, lastSentAt time.Duration
	wasRetransmitted        bool
	// isDeferred is set once the site has said that its reply waits for the store.
	isDeferred bool
	// isSkipped is set from a wire.CodeSkipped until the next request.
	isSkipped bool
}

func isFinal(status wire.ItemKind) bool {
	return status == wire.ItemReply || status == wire.ItemTimeout || status == wire.ItemShed || status == wire.ItemExpired
}

func isLate(status wire.ItemKind) bool {
	return status == wire.ItemLate || status == wire.ItemSuspected
}

// setStatus changes a status that is not final to one other than ItemNone.
func (s *scatter) setStatus(state *targetState, status wire.ItemKind) {
	if state.status == wire.ItemNone {
		s.awaitedCount--
	} else if isLate(state.status) {
		s.lateCount--
	}
	state.status = status
	if isFinal(status) {
		s.pendingCount--
	} else if isLate(status) {
		s.lateCount++
	}
}

func (m *Machine) startScatter(source *EntryConn, gather *wire.Gather, request *wire.Request, now time.Duration) {
	m.closeExpired(now)
	hasSpareCredit := gather.Slot == wire.SlotSingleUse || m.spendSpareCredit(now)
	m.load.recordGather(source.rosterSizes[gather.Slot], now)
	m.recordNetworkDelay(gather.NetworkQueueingDelay, now)
	m.updateRoundInterval()
	targets := source.plans[gather.Slot]
	if hasSpareCredit && gather.Slot != wire.SlotSingleUse && areMostRepliesLate(targets, now) {
		m.spareCredit, hasSpareCredit = 0, false
	}
	if gather.Slot == wire.SlotSecondPath && (!hasSpareCredit || m.load.isExcessive()) || m.scatters[(m.lastID+1)%maxScatterCount] != nil {
		m.sendResponse(&scatter{entry: source, queryID: gather.QueryID, requestIndex: gather.RequestIndex, startedAt: now}, now)
		return
	}
	var s *scatter
	if last := len(m.free) - 1; last >= 0 {
		s, m.free = m.free[last], m.free[:last]
	} else {
		s = new(scatter)
	}
	m.lastID++
	*s = scatter{
		id: m.lastID, entry: source, queryID: gather.QueryID, requestIndex: gather.RequestIndex, mode: gather.Mode, tokens: gather.Tokens,
		partCount: len(request.Parts), encoded: s.encoded[:0],
		body: append(s.body[:0], gather.Body...), items: s.items[:0], startedAt: now, deadline: now + gather.Remaining,
		targets: targets, states: append(s.states[:0], make([]targetState, len(targets))...), awaitedCount: len(targets), pendingCount: len(targets),
		boundTargets: source.boundPlans[gather.Slot], isSecondPath: gather.Slot == wire.SlotSecondPath,
		isSufficient: m.load.requestsPerSecond >= minOnePathLoad && !hasLossyStream(targets, now),
	}
	m.scatters[s.id%maxScatterCount] = s
	if s.mode == wire.ModeBounds || len(targets) == 0 {
		m.appendStatuses(s)
		m.sendResponse(s, now)
		m.closeScatter(s)
		return
	}
	s.slot = m.slots.findOrAdd(request)
	batched := wire.BatchRequest{Slot: s.slot.index, QueryHash: request.QueryHash, Requester: request.Requester}
	s.encoded = wire.AppendBatchRequest(s.encoded, &batched)
	s.referenceLength = len(s.encoded)
	batched.Template = s.slot.template
	s.encoded = wire.AppendBatchRequest(s.encoded, &batched)
	m.activate(s, now+gather.Slack)
}

// areMostRepliesLate reports whether over half of targets reply, but after the first round. Redundant
// requests cannot make those replies timely, and would overload sites that are near their capacity.
func areMostRepliesLate(targets []target, now time.Duration) bool {
	lateCount := 0
	for position := range targets {
		if stream := targets[position].findStream(); stream != nil && stream.lastLatency > gather.MaxAwaitedLatency && now-stream.acknowledgedAt < gather.MinSiteTimeout {
			lateCount++
		}
	}
	return 2*lateCount > len(targets)
}

func hasLossyStream(targets []target, now time.Duration) bool {
	for position := range targets {
		if stream := targets[position].findStream(); stream != nil && now < stream.lossEndsAt {
			return true
		}
	}
	return false
}

// closeExpired closes the scatters that were kept only to forward late replies.
func (m *Machine) closeExpired(now time.Duration) {
	for ; m.oldestID <= m.lastID; m.oldestID++ {
		if s := m.findScatter(m.oldestID); s != nil {
			if s.isActive || now < s.deadline {
				return
			}
			if s.isResponseDeferred {
				m.respond(s, now)
			}
			m.closeScatter(s)
		}
	}
}

// closeScatter leaves an active scatter in m.active, from which the next Tick frees it.
func (m *Machine) closeScatter(s *scatter) {
	m.scatters[s.id%maxScatterCount], s.pendingCount = nil, 0
	s.slot = nil
	if !s.isActive {
		m.free = append(m.free, s)
	}
}

// addDeferral also acknowledges the request. The wait for the reply would otherwise count as the site's latency,
// and the relay would withhold later requests and report them as timeouts.
func (m *Machine) addDeferral(source *Stream, payload []byte, now time.Duration) error {
	var requestID uint64
	if err := wire.Unmarshal(payload, &requestID); err != nil || requestID == 0 || requestID > source.lastRequestID || source.lastRequestID-requestID >= requestHistoryCount {
		return err
	}
	source.recordReplies(requestID, 1, now)
	if s, position := m.findRequest(source, requestID); s != nil {
		s.states[position].isDeferred = true
	}
	return nil
}

func (m *Machine) addReply(source *Stream, requestID uint64, message []byte, now time.Duration) {
	s, position := m.findRequest(source, requestID)
	if s == nil {
		return
	}
	if m.Trace != nil {
		m.traceReply(s, source, requestID, now)
	}
	state := &s.states[position]
	reply := &m.reply
	reply.Parse(message, s.partCount)
	if len(reply.Tokens) > 0 && !s.tokens.IsComplete() {
		s.tokens.Add(position, reply.Tokens)
		s.items = wire.AppendItem(s.items, position, wire.ItemToken, reply.Tokens)
	}
	s.items = wire.AppendItem(s.items, position, wire.ItemReply, reply.Item)
	s.setStatus(state, wire.ItemReply)
	state.reportedStatus = wire.ItemReply
	if !reply.NeedsBound {
		state.reportedBound = wire.ItemBound
	}
	if s.awaitedCount == 0 || s.reportedStage >= stageStragglers {
		m.respondOrDefer(s, now)
	}
	if s.pendingCount == 0 {
		m.closeScatter(s)
	}
}
