package site

import (
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
)

const (
	// maxRequestSize bounds what one request adds to the cache and the audit log.
	maxRequestSize = 2048
	// maxBatchSize is more requests than a processor can have cache misses in flight.
	maxBatchSize = audit.MaxPrefetchCount
)

// requestBatch collects the requests that a stream has already received, so that their cache
// misses overlap and they share one clock reading. See journal/site-wakeups.md.
type requestBatch struct {
	responder *responder
	writer    ReplyWriter
	requests  []wire.Request
	payloads  []byte // backs the slices in requests
}

// newStreamHandler returns the handler of the messages of one stream, whose replies go to writer.
func (r *responder) newStreamHandler(writer ReplyWriter) transport.Handler {
	batch := &requestBatch{responder: r, writer: writer}
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if kind == wire.KindDefinitionState && r.onDefinitionState != nil {
				r.onDefinitionState(payload)
			}
			if kind != wire.KindRequest {
				return nil
			}
			return batch.addRequest(payload)
		},
		OnDrained: batch.answerRequests,
	}
}

// addRequest returns an error only for a malformed frame. The caller must call
// answerRequests before it waits for more input.
func (b *requestBatch) addRequest(payload []byte) error {
	if len(payload) > maxRequestSize {
		b.responder.metrics.countRequest(outcomeUnanswered)
		_, err := wire.ParseRequest(payload)
		return err
	}
	b.payloads = append(b.payloads, payload...)
	request, err := wire.ParseRequest(b.payloads[len(b.payloads)-len(payload):])
	if err != nil {
		return err
	}
	if b.requests = append(b.requests, request); len(b.requests) == maxBatchSize {
		b.answerRequests()
	}
	return nil
}

func (b *requestBatch) answerRequests() {
	if len(b.requests) == 0 {
		return
	}
	if cache := b.responder.current.Load(); cache != nil {
		cache.prefetch(b.requests)
	}
	var requesters [maxBatchSize][]byte
	for index := range b.requests {
		requesters[index] = b.requests[index].Requester
	}
	b.responder.auditLog.PrefetchRequesters(requesters[:len(b.requests)])
	now := b.responder.getTime()
	for index := range b.requests {
		b.responder.answerRequest(b.writer, &b.requests[index], now)
	}
	b.requests, b.payloads = b.requests[:0], b.payloads[:0]
}
