package entry

import (
	"slices"
	"sort"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/wire"
)

// phaseTimer belongs to the goroutine that submits a query. The machine does not use it.
type phaseTimer struct {
	currentPhase timing.Phase
	// phaseStart is the time from Query.CreatedAt to the start of currentPhase.
	phaseStart time.Duration
}

// startPhase ends the current phase, which is at first timing.PhaseAdmission.
func (q *Query) startPhase(next timing.Phase) {
	if q.Phases == nil {
		q.Phases = &timing.Phases{}
	}
	elapsed := time.Since(q.CreatedAt)
	q.Phases[max(q.currentPhase, timing.PhaseAdmission)] += elapsed - q.phaseStart
	q.phaseTimer = phaseTimer{next, elapsed}
}

// sumPhases returns the duration of the phases from first to last, inclusive.
func (q *Query) sumPhases(first, last timing.Phase) (sum time.Duration) {
	for _, duration := range q.Phases[first : last+1] {
		sum += duration
	}
	return sum
}

// lateResponse is a response that arrived timing.LateResponse or more after the scatter began. A fast query has none.
type lateResponse struct {
	requestIndex int
	// firstReplyIndex is the length of inbox.replies before the response.
	firstReplyIndex    int
	isFirst            bool
	arrivedAt, elapsed time.Duration
}

// recordArrival must precede the items of the response.
func (q *Query) recordArrival(arrived *arrival) {
	if arrived.arrivedAt-q.startedAt >= timing.LateResponse && arrived.ScatterID != 0 {
		q.lateResponses = append(q.lateResponses, lateResponse{int(arrived.RequestIndex), len(q.replies), arrived.isFirst, arrived.arrivedAt, arrived.Elapsed})
	}
}

// finishQuery ends q, and has its timings saved if it was slow, failed or lacked coverage. record is nil after a failure.
func (e *Entry) finishQuery(q *Query, record *answer.Record, isCanceled bool) {
	isNetworkBusy := callMachine(e, func(now time.Duration) bool {
		e.machine.Finish(q, now)
		return now < e.machine.secondPathResumesAt
	})
	if !q.hasRecord {
		q.releaseMemory()
	}
	q.startPhase(timing.PhaseCount)
	if q.trace != nil {
		e.Trace.Write(q.buildTraceRecord(record == nil))
	}
	result := timing.ResultAnswered
	if record == nil {
		result = timing.ResultFailed
	} else if backend.LacksCoverage(record) {
		result = timing.ResultEscalated
	}
	// A client cancels the slower of two hedged attempts, which is no failure.
	if q.sumPhases(0, timing.PhaseSave) >= timing.SlowQuery || result != timing.ResultAnswered && !isCanceled {
		e.Timings.Record(isNetworkBusy, func() *client.Timing { return q.buildTiming(result) })
	}
}

// buildTiming runs after Finish, when the machine no longer changes q.
func (q *Query) buildTiming(result string) *client.Timing {
	// Differences of rounded sums add up to the total.
	getMillis := func(first, last timing.Phase) int64 {
		return q.sumPhases(0, last).Milliseconds() - q.sumPhases(0, first-1).Milliseconds()
	}
	built := &client.Timing{
		QueryID: q.ID, ReceivedAt: q.CreatedAt.Add(-q.sumPhases(0, timing.PhaseQuota)), Result: result, TotalMS: getMillis(0, timing.PhaseSave),
		RequestMS: getMillis(0, timing.PhaseQuota), AdmissionMS: getMillis(timing.PhaseAdmission, timing.PhaseAdmission),
		StoreReadMS: getMillis(timing.PhaseStoreRead, timing.PhaseStoreRead), GatherMS: getMillis(timing.PhaseGather, timing.PhaseWait),
		ComputeMS: getMillis(timing.PhaseCompute, timing.PhaseCompute), SaveMS: getMillis(timing.PhaseSave, timing.PhaseSave),
	}
	closedAt := q.submittedAt + q.sumPhases(timing.PhaseAdmission, timing.PhaseWait)
	for index := range q.sites {
		if site, isLate := q.buildSiteTiming(index, closedAt); isLate {
			site.Site = q.routes.roster.Sites[index].Name
			built.LateSites = append(built.LateSites, site)
		}
	}
	addRelay := func(sent *request, endedAt time.Duration) {
		if wait := endedAt - sent.sentAt; wait >= timing.LateResponse &&
			!slices.ContainsFunc(built.LateRelays, func(other client.RelayTiming) bool { return other.Relay == sent.relay.Name }) {
			built.LateRelays = append(built.LateRelays, client.RelayTiming{Relay: sent.relay.Name, Responded: sent.scatterID != 0, WaitMS: wait.Milliseconds()})
		}
	}
	for _, response := range q.lateResponses {
		if response.isFirst {
			addRelay(&q.requests[response.requestIndex], response.arrivedAt)
		}
	}
	for index := range q.requests {
		if sent := &q.requests[index]; sent.sentAt != 0 && sent.scatterID == 0 && !sent.isDeclined {
			addRelay(sent, closedAt)
		}
	}
	return built
}

// buildSiteTiming uses only whether and when the site's reply arrived, and never its content or the site's bound.
func (q *Query) buildSiteTiming(siteIndex int, closedAt time.Duration) (site client.SiteTiming, isLate bool) {
	if replyNumber := int(q.sites[siteIndex].replyNumber); replyNumber != 0 {
		count := sort.Search(len(q.lateResponses), func(index int) bool { return q.lateResponses[index].firstReplyIndex >= replyNumber })
		if count == 0 {
			return site, false
		}
		response := q.lateResponses[count-1]
		sent, wait := &q.requests[response.requestIndex], response.arrivedAt-q.startedAt
		site = client.SiteTiming{Relay: sent.relay.Name, Replied: true, WaitMS: wait.Milliseconds(), TransitMS: (response.arrivedAt - sent.sentAt - response.elapsed).Milliseconds()}
		// If the entry turned to this relay because another was silent, the time until then is the other's.
		for earlier := range q.listRequests(siteIndex) {
			if delay := sent.sentAt - earlier.sentAt; earlier.scatterID == 0 && 2*delay > wait {
				site.Relay, site.TransitMS = earlier.relay.Name, delay.Milliseconds()
				break
			}
		}
		return site, true
	}
	site.Hop = timing.HopOffline
	waitMS, isReportedOffline := max(closedAt-q.startedAt, 0).Milliseconds(), false
	for sent, status := range q.listRequests(siteIndex) {
		switch {
		case status == wire.ItemOffline:
			site, isReportedOffline = client.SiteTiming{Hop: timing.HopOffline}, true
		case sent.scatterID != 0:
			return client.SiteTiming{Relay: sent.relay.Name, WaitMS: waitMS}, true
		case !isReportedOffline:
			site = client.SiteTiming{Relay: sent.relay.Name, WaitMS: waitMS, TransitMS: waitMS}
		}
	}
	return site, true
}
