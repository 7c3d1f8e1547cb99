package entry

import (
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
)

// Query is one query in a Machine. Its owner sets the exported fields and calls, in this order:
//
//  1. Admit, and waits until IsAdmitted;
//  2. Plan and Start, and meanwhile reads the current roster from the store;
//  3. ConfirmRoster;
//  4. Advance, and what its Progress asks for, until that has a result;
//  5. NewRecord, and saves the record;
//  6. Finish, also after leaving out any of steps 2 to 5.
type Query struct {
	backend.Query
	CreatedAt time.Time
	// Strata is empty in a query. Demands has that of the first requests for each part. Plan sets both.
	// Without Demands, the query needs every packet.
	Strata  []profile.Stratum
	Demands []withholding.Demand
	// Notify asks the owner to check IsAdmitted or to call Advance. It must not block or call the machine.
	Notify func()

	submittedAt, admittedAt time.Duration
	hasCredit, isClosed     bool
	// mostlyHeardAt is 0 until Advance has found the replies of two thirds of the sites.
	mostlyHeardAt time.Duration
	// hasRecord is set by NewRecord, whose result then owns the memory of the replies.
	hasRecord bool
	// confirmed is the newest roster passed to ConfirmRoster.
	confirmed *roster.Roster
	decoder   *decoder
	trace     *queryTrace
	phaseTimer
	scatter
}

// scatter is what a query has sent and received under one roster.
type scatter struct {
	id     uint64
	routes *routes
	// repeatedBody is that of the last further request for unpaid evidence.
	body, repeatedBody []byte
	// furtherDemands holds the demands of each such request.
	furtherDemands [][]withholding.Demand
	// requests starts with one for each of routes.plans. extraPaths is nil, or lists each site's positions in the later ones.
	requests   []request
	extraPaths [][]path
	inbox
	decider
	lateResponses []lateResponse
	scatterTrace

	startedAt time.Duration
	// isWaiting is set once the closing rule has found that the query needs a late site.
	isWaiting bool
	// hasSecondRequests is set once a site has been asked again for a packet that it withheld.
	hasSecondRequests bool
	// hasAskedResumedSites is set once askResumedSites has sent a request.
	hasAskedResumedSites bool
	// isOverdue is set if the planned relays should all have responded by the last survey.
	isOverdue bool
	// needsStragglers is set once a decision has failed to end the first round early.
	needsStragglers bool
	// wakeAt is that of the last Progress.
	wakeAt time.Duration
	// expectedReplyCount is the number of sites that were not offline at the last survey.
	expectedReplyCount int
	// surveyedCount of those had not replied, which makes the next survey due at nextSurveyAt.
	surveyedCount int
	nextSurveyAt  time.Duration
	// boundRequestCount requests for bounds have been sent, and another may follow at nextBoundRequestAt.
	boundRequestCount  int
	nextBoundRequestAt time.Duration
}

// request is one wire.Gather.
type request struct {
	*plan
	mode wire.GatherMode
	// sentAt is 0 if the request was not sent, or the relay declined it as a second copy.
	sentAt time.Duration
	// scatterID is 0 until the relay has accepted the request. isDeclined is set if it did not.
	scatterID  uint64
	isDeclined bool
	// reportedCount is the length of a prefix of the plan whose sites all have a status.
	reportedCount int32
	// statuses is nil, or holds the last status of each site of the plan.
	statuses []wire.ItemKind
}

func (r *request) getStatus(position int) wire.ItemKind {
	switch {
	case r.isDeclined:
		return wire.ItemExpired
	case r.statuses == nil:
		return wire.ItemNone
	}
	return r.statuses[position]
}

// isWithheld reports whether the relay has left a site with a backlog to the first path.
func (r *request) isWithheld(position int) bool {
	return r.slot == wire.SlotSecondPath && r.getStatus(position) == wire.ItemExpired
}

// IsAdmitted reports whether the query may start.
func (q *Query) IsAdmitted() bool { return q.admittedAt != 0 }

func (q *Query) getDeadline() time.Duration { return q.submittedAt + gather.GetDeadline(q.Timeout) }

// hasTimeForLateSites reports whether the gather is long enough for a silent site to count as late.
func (q *Query) hasTimeForLateSites() bool {
	return gather.GetDeadline(q.Timeout) >= max(gather.MinSiteTimeout, q.MinGatherTime)
}

// NewRecord renders the answer of a closed query. It does not use the machine, so it may run beside its calls.
func (q *Query) NewRecord(closedBy string) *answer.Record {
	record := q.gather.NewRecord(closedBy)
	record.OnRelease, q.hasRecord = q.releaseMemory, true
	return record
}

// releaseMemory passes the replies' memory on to later queries. Neither the machine nor a record may use it any more.
func (q *Query) releaseMemory() {
	q.items.Release()
	if q.gather != nil {
		q.gather.Release()
	}
}

// Start sends q to every site of sites, which may be outdated.
func (m *Machine) Start(q *Query, sites *roster.Roster, now time.Duration) {
	delete(m.queries, q.id)
	m.lastQueryID++
	if q.Demands == nil {
		q.Demands = make([]withholding.Demand, q.getPartCount())
	}
	m.compareRelays(now)
	planned := m.getRoutes(sites, now)
	q.scatter = scatter{
		id: m.lastQueryID, routes: planned, startedAt: now, requests: make([]request, len(planned.plans)),
		inbox: newInbox(len(sites.Sites), q.getPartCount()),
		body:  q.encodeBody(planned.adjustDemands(q.Demands, now)),
	}
	m.queries[q.id], q.decoder = q, &m.decoder
	m.relayDelays.recordStart(q)
	for index, plan := range planned.plans {
		q.requests[index].plan = plan
		if m.shouldSendPlan(planned, plan, now) {
			m.sendRequest(q, index, now)
			q.plannedCount++
		}
	}
}

// ConfirmRoster takes a roster that the store has confirmed since the query was submitted, or since Advance asked
// for one. If the first is not the one that q started with, it starts again, so that no site is judged by an old catalog.
func (m *Machine) ConfirmRoster(q *Query, current *roster.Roster, now time.Duration) {
	if q.confirmed == nil && !q.routes.areValidUnder(current) {
		m.Start(q, current, now)
	}
	q.confirmed = current
	if len(q.unconfirmed) > 0 { // A newer evidence version can copy another site.
		q.gather.DuplicatesBySite = q.routes.roster.AddDuplicates(q.gather.DuplicatesBySite, current)
	}
	for _, held := range q.unconfirmed {
		q.mergeReply(held, true)
	}
	q.unconfirmed = nil
}

func (m *Machine) sendRequest(q *Query, requestIndex int, now time.Duration) {
	sent := &q.requests[requestIndex]
	sent.relay.expectRounds(len(q.sites), now)
	sent.sentAt = now
	// The final statuses arrive just before the query's deadline.
	remaining := q.getDeadline() - now - sent.relay.getRoundTrip() - gather.RetransmissionGrace
	if sent.slot == wire.SlotSingleUse { // The need for a further request can show at the deadline, and its reply then arrives in the status grace.
		remaining = max(remaining, min(sent.relay.getTimeout(), remaining+q.Timeout/statusGraceDivisor), MinFirstRound)
	}
	m.sendGather(sent.plan, &wire.Gather{
		QueryID: q.id, RequestIndex: uint64(requestIndex), Mode: sent.mode, Tokens: q.tokens, Body: q.getBody(sent.plan), Remaining: remaining,
	}, now)
}

// sendGather sets the Slot and Slack of request, and sends it after sent, unless the relay has that plan.
func (m *Machine) sendGather(sent *plan, request *wire.Gather, now time.Duration) {
	relay := sent.relay
	if previous := relay.plans[sent.slot]; previous != sent {
		relay.plans[sent.slot] = sent
		if previous == nil || !previous.hasSameContent(sent) {
			wire.SendOrClose(relay.sender, wire.KindPlan, wire.Marshal(wire.Plan{
				Slot: sent.slot, Targets: sent.targets, BoundTargets: sent.boundTargets, RosterSize: sent.rosterSize,
			}))
		}
	}
	if relay.unansweredSince == 0 {
		relay.unansweredSince = now
	}
	request.Slot, request.Slack, request.NetworkQueueingDelay = sent.slot, m.assignSlack(sent), m.relayDelays.medianQueueingDelay
	m.message.SendOrClose(relay.sender, wire.KindGather, wire.AppendGather(m.message.Reset(), request))
}
