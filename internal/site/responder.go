package site

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/transport"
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
	r.answerRequests(writer, []wire.Request{*request}, nil)
}

// answerRequests takes requests with one definition. It uses the capacity of buffer, and leaves it zeroed.
func (r *responder) answerRequests(writer ReplyWriter, requests []wire.Request, buffer []result) {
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
		return
	}
	if isDeferred {
		r.metrics.countResults(results)
		sendDeferrals(writer, requests)
		return
	}
	cache = cache.selectDefinition(definitionID)
	if cache != nil {
		r.prepareResults(cache, results, now)
	}
	r.metrics.countResults(results)
	// The goroutine that was woken last runs first. On one processor, a fast commit
	// therefore ends before the stream's writer starts, and the round's replies share one write.
	for _, hasCharge := range [...]bool{false, true} {
		remaining := results
		for index := range requests {
			request := &requests[index]
			parts := remaining[:len(request.Parts)]
			remaining = remaining[len(parts):]
			switch {
			case slices.ContainsFunc(parts, needsCharge) != hasCharge:
			case hasCharge:
				r.chargeParts(r.selectWriter(writer, request, now), parts, cache, now)
			default:
				r.writeReply(r.selectWriter(writer, request, now), request.ID, joinResults(parts))
			}
		}
	}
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

// ReplyWriter takes the reply to a request. WriteReply must not block or modify encoded.
type ReplyWriter interface {
	WriteReply(requestID uint64, encoded []byte)
}

// deferralWriter is a ReplyWriter whose receiver understands wire.KindDeferral.
type deferralWriter interface {
	WriteDeferral(requestID uint64)
}

// streamWriter has the size of a pointer, so its conversion to ReplyWriter does not allocate.
type streamWriter struct{ conn *transport.Conn }

// WriteReply drops the reply if the stream is closed or full; the relay retransmits.
func (w streamWriter) WriteReply(requestID uint64, encoded []byte) {
	var prefix [2 * binary.MaxVarintLen64]byte
	_ = w.conn.Send(wire.KindReply, wire.AppendReplyPrefix(prefix[:0], requestID, len(encoded)), encoded)
}

func (w streamWriter) WriteDeferral(requestID uint64) {
	_ = w.conn.Send(wire.KindDeferral, wire.Marshal(requestID))
}
