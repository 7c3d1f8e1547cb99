package site

import (
	"slices"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/ledger"
)

// responder answers requests on the goroutines that read the streams. A replay takes
// one cache lookup and one buffered audit record, and allocates nothing.
type responder struct {
	ledger     *ledger.Ledger
	auditLog   *audit.Log
	metrics    *metrics
	getTime    func() time.Time
	replyDelay func() time.Duration // nil without injected faults
	// onDefinitionState takes the payload of a wire.KindDefinitionState message. It may be nil.
	onDefinitionState func(payload []byte)
	// shouldDefer reports whether to defer the requests under a definition that current lacks. It may be nil.
	shouldDefer func(id wire.DefinitionID, now time.Time) bool
	// catalogKey is nil until the site has the key.
	catalogKey atomic.Pointer[[]byte]
	// current is nil while the site does not answer.
	current atomic.Pointer[replyCache]
	// isSuspended is set while current is nil only because the next version is not built or registered yet.
	isSuspended atomic.Bool
	// deferralDeadline is when a suspended site stops deferring requests. It is nil while the site serves, or only waits for the store.
	deferralDeadline atomic.Pointer[time.Time]
	packets          packetBatch
	commitPacer      commitPacer
	// trace is nil while the trace of queries is off. totalSyncTime sums the nanoseconds of the ledger's writes and syncs for it.
	trace         *querytrace.Writer
	totalSyncTime atomic.Int64
}

func (r *responder) answerRequest(writer ReplyWriter, request *wire.Request) {
	submitCharges(r.answerRequests(writer, []wire.Request{*request}, nil, nil))
}

// answerRequests takes requests with one definition. It writes the replies that need no charge, and appends the
// others to charged, for submitCharges. It uses the capacity of buffer, and leaves it zeroed.
func (r *responder) answerRequests(
	writer ReplyWriter, requests []wire.Request, buffer []result, charged []*pendingReply,
) []*pendingReply {
	cache, now := r.current.Load(), r.getTime()
	definitionID := requests[0].Definition
	if cache != nil && len(cache.denied) > 0 {
		requests = r.refuseDeniedRequests(writer, cache.denied, requests)
	}
	results := appendResults(buffer[:0], requests)
	defer clear(results) // They would keep a replaced arena from being freed.
	var isDeferred bool
	switch {
	case cache != nil:
		isDeferred = cache.findDefinition(definitionID) == nil && r.shouldDefer != nil && r.shouldDefer(definitionID, now)
	case r.isSuspended.Load(): // A rebuild in progress keeps the reconciliation from closing the streams.
		isDeferred = r.canDefer(now)
	default: // A site that is stopping says nothing, so that a query that needs it waits for its restart.
		r.metrics.countResults(results)
		return charged
	}
	if isDeferred {
		r.metrics.countResults(results)
		sendDeferrals(writer, requests)
		return charged
	}
	cache = cache.selectDefinition(definitionID)
	if cache != nil {
		r.prepareResults(cache, results, now)
	}
	r.metrics.countResults(results)
	remaining := results
	for index := range requests {
		request := &requests[index]
		parts := remaining[:len(request.Parts)]
		remaining = remaining[len(parts):]
		if selected := r.selectWriter(writer, request, now); slices.ContainsFunc(parts, needsCharge) {
			charged = append(charged, r.newPendingReply(selected, parts, cache, now))
		} else {
			r.writeReply(selected, request.ID, joinResults(parts))
		}
	}
	return charged
}

func needsCharge(part result) bool { return part.outcome == outcomeReleased }

// joinResults returns the reply to a request without a charge.
func joinResults(parts []result) []byte {
	var messages [profile.MaxStratumCount][]byte
	for index := range parts {
		messages[index] = parts[index].getMessage()
	}
	return wire.JoinParts(messages[:len(parts)])
}

// startDeferralTimeout sets r.deferralDeadline unless it is set.
func (r *responder) startDeferralTimeout() {
	r.deferralDeadline.CompareAndSwap(nil, new(r.getTime().Add(workerDeferralTimeout)))
}

func (r *responder) canDefer(now time.Time) bool {
	deadline := r.deferralDeadline.Load()
	return deadline == nil || now.Before(*deadline)
}

func sendDeferrals(writer ReplyWriter, requests []wire.Request) {
	for index := range requests {
		sendDeferral(writer, requests[index].ID)
	}
}

// unavailableMessage says that the site cannot answer, so that the query does not wait for it.
var unavailableMessage = evidence.AppendReply(make([]byte, len(evidence.Token{})), &evidence.Reply{Reason: evidence.ReasonUnavailable})

func (r *responder) writeReply(writer ReplyWriter, requestID uint64, encoded []byte) {
	if r.replyDelay != nil {
		if delay := r.replyDelay(); delay > 0 {
			time.AfterFunc(delay, func() { writer.WriteReply(requestID, encoded) })
			return
		}
	}
	writer.WriteReply(requestID, encoded)
}

// ReplyWriter takes the reply to a request. WriteReply must not block or modify encoded, and may retain it.
type ReplyWriter interface {
	WriteReply(requestID uint64, encoded []byte)
}

// deferralWriter is a ReplyWriter whose receiver understands wire.KindDeferral.
type deferralWriter interface {
	WriteDeferral(requestID uint64)
}
