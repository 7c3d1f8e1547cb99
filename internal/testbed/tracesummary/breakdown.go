package tracesummary

import (
	"cmp"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/querytrace"
)

// phaseNames divides the latency of a call. docs/performance.md explains the names.
var phaseNames = []string{
	"to_entry", "admission", "to_50%", "50_to_90%", "90%_to_last", "store_excess", "margin", "second_request", "late_wait", "render", "save", "return_retries",
}

// stepNames divides the time from the start of a gather to one site's reply. The first wireStepCount are fixed by the distances.
var stepNames = []string{
	"relay_wire", "site_wire", "reroute", "relay_queue", "round_wait", "retransmit", "site_queue", "compute", "commit_wait", "sync", "batching",
}

const wireStepCount = 2

// answer is an answered call with the attempt that gave its answer.
type answer struct {
	call
	query *querytrace.Query
}

// reply is one site's first reply to a sampled query.
type reply struct {
	link
	// steps follows stepNames. It is nil if the relay's or the site's record is missing.
	steps []time.Duration
}

// listAnswers returns the answered calls that an entry has recorded, fastest first.
func (t *Trace) listAnswers() (answers []answer) {
	for _, traced := range t.calls {
		// The files cannot say which of two hedged attempts won. The first has the longer time, unless it outlasted the call.
		var winner *querytrace.Query
		for _, attempt := range t.attempts[traced.key] {
			if !attempt.HasFailed && attempt.SavedAt <= traced.Latency-traced.Lag && (winner == nil || attempt.SavedAt > winner.SavedAt) {
				winner = attempt
			}
		}
		if winner != nil && !traced.HasFailed {
			answers = append(answers, answer{traced, winner})
		}
	}
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.Latency, b.Latency) })
	return answers
}

// splitPhases returns the durations of phaseNames, which add up to the latency.
func (a answer) splitPhases() []time.Duration {
	q := a.query
	firstRoundEnd := min(cmp.Or(q.SecondRequestAt, q.WaitingAt), q.WaitingAt)
	limitToFirstRound := func(event time.Duration) time.Duration { return min(cmp.Or(event, firstRoundEnd), firstRoundEnd) }
	endTimes := []time.Duration{
		q.ParsedAt, q.AdmittedAt, limitToFirstRound(q.HalfHeardAt), limitToFirstRound(q.MostHeardAt), limitToFirstRound(q.LastHeardAt), q.PreparedAt,
		firstRoundEnd, q.WaitingAt, q.ClosedAt, q.RenderedAt, q.SavedAt, a.Latency - a.Lag,
	}
	phases, start := make([]time.Duration, len(endTimes)), -a.Lag
	for index, end := range endTimes {
		phases[index] = max(end-start, 0)
		start += phases[index]
	}
	return phases
}

// listReplies returns the replies of a in the order of their arrival, or none unless its query is sampled.
func (t *Trace) listReplies(a answer) (replies []reply) {
	for _, response := range a.query.Responses {
		for _, site := range response.Sites {
			key := replyKey{link{response.Relay, site}, a.key, response.ScatterID}
			replies = append(replies, reply{key.link, t.splitSteps(key, &response, a.query.StartedAt)})
		}
	}
	return replies
}

// splitSteps returns the durations of stepNames, which add up to the time from startedAt to the arrival of response, or nil.
func (t *Trace) splitSteps(key replyKey, response *querytrace.Response, startedAt time.Duration) []time.Duration {
	atRelay := t.relayReplies[key]
	if atRelay == nil {
		return nil
	}
	atSite := t.findSiteReply(key, atRelay)
	if atSite == nil {
		return nil
	}
	repliedAfter := atRelay.RoundWait + atRelay.Retransmission + atRelay.Latency
	relayTime := max(response.RelayTime, repliedAfter) // RelayTime is rounded down.
	relayTransit := response.ArrivedAt - response.SentAt - relayTime
	relayWire, siteWire := min(response.RoundTrip, relayTransit), t.roundTrips[key.link]
	return []time.Duration{
		relayWire, siteWire, response.SentAt - startedAt, relayTransit - relayWire, atRelay.RoundWait, atRelay.Retransmission,
		computeTransit(atRelay, atSite) - siteWire, atSite.Compute, atSite.CommitWait, atSite.Sync, relayTime - repliedAfter,
	}
}
