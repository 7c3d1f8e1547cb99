package site

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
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
	r.answerRequests(writer, []wire.Request{*request}, make([]result, 1))
}

// answerRequests takes at most maxBatchSize requests with one definition. results has their length, and is overwritten.
func (r *responder) answerRequests(writer ReplyWriter, requests []wire.Request, results []result) {
	clear(results)
	cache, now := r.current.Load(), r.getTime()
	// A site that is stopping says nothing, so that a query that needs it waits for its restart.
	if cache == nil {
		r.metrics.countResults(results)
		if isSuspended := r.isSuspended.Load(); isSuspended && r.canDefer(now) {
			sendDeferrals(writer, requests)
		} else if isSuspended { // A rebuild in progress keeps the reconciliation from closing the streams.
			for index := range requests {
				r.writeReply(writer, requests[index].ID, unavailableMessage)
			}
		}
		return
	}
	definitionID := requests[0].Definition
	if len(cache.denied) > 0 {
		requests = r.refuseDeniedRequests(writer, cache.denied, requests)
		results = results[:len(requests)]
	}
	if cache.findDefinition(definitionID) == nil && r.shouldDefer != nil && r.shouldDefer(definitionID, now) {
		r.metrics.countResults(results)
		sendDeferrals(writer, requests)
		return
	}
	cache = cache.selectDefinition(definitionID)
	if cache != nil {
		r.prepareResults(cache, requests, results, now)
	}
	r.metrics.countResults(results)
	for index, result := range results {
		if result.outcome == outcomeUnanswered {
			r.writeReply(r.selectWriter(writer, &requests[index], now), requests[index].ID, unavailableMessage)
		} else if result.outcome != outcomeReleased {
			r.writeReply(r.selectWriter(writer, &requests[index], now), requests[index].ID, result.entry.getMessage())
		}
	}
	// The goroutine that was woken last runs first. On one processor, a fast commit
	// therefore ends before the stream's writer starts, and the round's replies share one write.
	for index, result := range results {
		if result.outcome == outcomeReleased {
			r.chargeAndSend(r.selectWriter(writer, &requests[index], now), &requests[index], now, cache, result.entry)
		}
	}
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

var unavailableMessage = evidence.AppendReply(make([]byte, len(evidence.Token{})), &evidence.Reply{Reason: evidence.ReasonUnavailable})

// sendUnavailable says that the site cannot answer, so that the query does not wait for it.
func (r *responder) sendUnavailable(writer ReplyWriter, requestID uint64) {
	r.sendReply(writer, requestID, unavailableMessage, outcomeUnanswered)
}

func (r *responder) sendReply(writer ReplyWriter, requestID uint64, encoded []byte, outcome requestOutcome) {
	r.metrics.countRequest(outcome)
	r.writeReply(writer, requestID, encoded)
}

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
