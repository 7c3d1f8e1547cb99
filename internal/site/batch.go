package site

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// maxRequestSize bounds what each part of a request adds to the cache and the audit log.
	maxRequestSize  = 2048
	maxTemplateSize = profile.MaxStratumCount * maxRequestSize
	// maxBatchSize gives a batch enough cache misses to overlap, and keeps its data in the processor's cache.
	// It counts parts.
	maxBatchSize = 256
)

// requestBatch collects the requests that a stream has already received, so that their cache
// misses overlap and they share one clock reading. See journal/site-query-cost.md.
type requestBatch struct {
	responder *responder
	stream    *follower
	writer    ReplyWriter
	requests  []wire.Request
	payloads  []byte // backs the slices in requests
	partCount int
	results   [maxBatchSize + profile.MaxStratumCount]result
	// charged is a buffer of answerRequests.
	charged []*pendingReply
}

// newStreamHandler returns the handler of the messages of stream. writer passes the replies on to stream.
func (r *responder) newStreamHandler(stream *follower, writer ReplyWriter) transport.Handler {
	batch := &requestBatch{responder: r, stream: stream, writer: writer}
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if kind == wire.KindDefinitionState && r.onDefinitionState != nil {
				r.onDefinitionState(payload)
			}
			switch kind {
			case wire.KindBatch:
				return batch.addBatch(payload)
			case wire.KindRequest:
				return batch.addRequest(payload)
			}
			return nil
		},
		OnDrained: batch.answerRequests,
	}
}

// addBatch takes a wire.KindBatch. It returns an error only for a malformed message.
// The caller must call answerRequests before it waits for more input.
func (b *requestBatch) addBatch(payload []byte) error {
	return wire.VisitBatch(payload, func(requestID uint64, received wire.BatchRequest) error {
		template := b.stream.addRequest(requestID, &received)
		if template == nil {
			b.responder.metrics.countRequest(outcomeUnanswered)
			return nil
		}
		request := b.getSpareRequest()
		if err := request.ParseTemplate(template); err != nil {
			return err
		}
		request.ID = requestID
		request.QueryHash = received.QueryHash
		request.Requester = b.retain(received.Requester)
		b.acceptSpareRequest()
		return nil
	})
}

// retain returns a copy of data that is valid until answerRequests.
func (b *requestBatch) retain(data []byte) []byte {
	b.payloads = append(b.payloads, data...)
	return b.payloads[len(b.payloads)-len(data):]
}

// addRequest is addBatch for a wire.KindRequest, from a relay of network version 5.
func (b *requestBatch) addRequest(payload []byte) error {
	if len(payload) > maxTemplateSize {
		b.responder.metrics.countRequest(outcomeUnanswered)
		return nil
	}
	if err := b.getSpareRequest().Parse(b.retain(payload)); err != nil {
		return err
	}
	b.acceptSpareRequest()
	return nil
}

// getSpareRequest returns the element after the last of b.requests, which keeps the capacity of its Parts.
func (b *requestBatch) getSpareRequest() *wire.Request {
	b.requests = slices.Grow(b.requests, 1)
	return &b.requests[:len(b.requests)+1][len(b.requests)]
}

// acceptSpareRequest adds the result of getSpareRequest to the batch, unless it is too long.
func (b *requestBatch) acceptSpareRequest() {
	request := b.getSpareRequest()
	isOversized := func(part wire.Part) bool { return len(request.Requester)+len(part.ProfileKey) > maxRequestSize }
	if slices.ContainsFunc(request.Parts, isOversized) {
		b.responder.metrics.countRequest(outcomeUnanswered)
		return
	}
	b.requests = b.requests[:len(b.requests)+1]
	b.partCount += len(request.Parts)
	if b.partCount >= maxBatchSize {
		b.answerRequests()
	}
}

// answerRequests answers and removes the collected requests.
func (b *requestBatch) answerRequests() {
	for start, end := 0, 1; end <= len(b.requests); end++ {
		if end == len(b.requests) || b.requests[end].Definition != b.requests[start].Definition {
			b.charged = b.responder.answerRequests(b.writer, b.requests[start:end], b.results[:], b.charged)
			start = end
		}
	}
	for _, reply := range b.charged {
		b.stream.markWaiting(reply.request.ID)
	}
	// On one processor, the goroutine that was woken last runs first, and keeps the processor during a sync.
	// The charges therefore come first, so that the stream's writer does not wait for the ledger.
	submitCharges(b.charged)
	b.stream.closeBatch()
	clear(b.charged)
	b.charged = b.charged[:0]
	b.requests = b.requests[:0]
	b.payloads = b.payloads[:0]
	b.partCount = 0
}
