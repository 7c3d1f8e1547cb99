package entry

import (
	"cmp"
	"time"

	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/wire"
)

// queryTrace collects a querytrace.Query. It is nil while the trace is off.
type queryTrace struct {
	key       querytrace.Key
	isSampled bool
	// receivedAt is the arrival of the client's request, on the machine's clock.
	receivedAt time.Duration
	// sleepTime is how long the closing rule has waited for a response or a timer. The machine does not use it.
	sleepTime time.Duration
}

// scatterTrace is the part of a query's trace that starts again under a new roster. Its times are on the machine's clock.
type scatterTrace struct {
	// heardTimes has the arrival of each site's first reply, in order.
	heardTimes      []time.Duration
	tracedResponses []querytrace.Response
	secondRequestAt time.Duration
}

// startTrace precedes the first startPhase.
func (e *Entry) startTrace(q *Query) {
	if e.Trace == nil {
		return
	}
	key := querytrace.ComputeKey(q.ID)
	q.trace = &queryTrace{key: key, isSampled: e.Trace.IsSampled(key), receivedAt: q.CreatedAt.Sub(e.startedAt)}
	if q.Phases != nil {
		q.trace.receivedAt -= q.sumPhases(0, timing.PhaseQuota)
	}
}

// traceResponse follows the items of response, which added the replies from firstReplyIndex on.
func (q *Query) traceResponse(response *wire.Response, firstReplyIndex int, now time.Duration) {
	var siteNames []string
	for index := firstReplyIndex; index < len(q.replies); index++ {
		siteIndex := q.replies[index].siteIndex
		if site := &q.sites[siteIndex]; int(site.replyNumber) == index+1 && site.firstRequestIndex == 0 {
			q.heardTimes = append(q.heardTimes, now)
			if q.trace.isSampled {
				siteNames = append(siteNames, q.routes.roster.Sites[siteIndex].Name)
			}
		}
	}
	if sent := &q.requests[response.RequestIndex]; len(siteNames) > 0 {
		q.tracedResponses = append(q.tracedResponses, querytrace.Response{
			Relay: sent.relay.Name, ScatterID: response.ScatterID, SentAt: q.trace.convertTime(sent.sentAt), ArrivedAt: q.trace.convertTime(now),
			RelayTime: response.Elapsed, RoundTrip: sent.relay.minRoundTrip, Sites: siteNames,
		})
	}
}

// convertTime returns machineTime as a time since the client's request, and keeps 0.
func (t *queryTrace) convertTime(machineTime time.Duration) time.Duration {
	return max(machineTime-t.receivedAt, 0)
}

// startSleep returns the function that ends a wait of the closing rule.
func (t *queryTrace) startSleep() (endSleep func()) {
	if t == nil {
		return func() {}
	}
	startedAt := time.Now()
	return func() { t.sleepTime += time.Since(startedAt) }
}

// buildTraceRecord runs after Finish, when the machine no longer changes q.
func (q *Query) buildTraceRecord(hasFailed bool) querytrace.Record {
	getHeardTime := func(siteCount int) time.Duration {
		if siteCount == 0 || siteCount > len(q.heardTimes) {
			return 0
		}
		return q.trace.convertTime(q.heardTimes[siteCount-1])
	}
	getEndTime := func(phase timing.Phase) time.Duration { return q.sumPhases(0, phase) }
	expectedCount := cmp.Or(q.expectedReplyCount, len(q.sites))
	return querytrace.Record{Key: q.trace.key, Query: &querytrace.Query{
		ParsedAt: getEndTime(timing.PhaseRequest), AdmittedAt: getEndTime(timing.PhaseAdmission), PreparedAt: getEndTime(timing.PhaseStoreRead),
		WaitingAt: getEndTime(timing.PhaseGather), ClosedAt: getEndTime(timing.PhaseWait), RenderedAt: getEndTime(timing.PhaseCompute),
		SavedAt: getEndTime(timing.PhaseSave), StartedAt: q.trace.convertTime(q.startedAt), SecondRequestAt: q.trace.convertTime(q.secondRequestAt),
		HalfHeardAt: getHeardTime((expectedCount + 1) / 2), MostHeardAt: getHeardTime((9*expectedCount + 9) / 10), LastHeardAt: getHeardTime(len(q.heardTimes)),
		ClosingTime: q.sumPhases(timing.PhaseGather, timing.PhaseWait) - q.trace.sleepTime, HasFailed: hasFailed, Responses: q.tracedResponses,
	}}
}
