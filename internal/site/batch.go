package site

import (
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// maxRequestSize bounds what one request adds to the cache and the audit log.
	maxRequestSize = 2048
	// maxBatchSize gives a batch enough cache misses to overlap, and keeps its data in the processor's cache.
	maxBatchSize = 256
)

// requestBatch collects the requests that a stream has already received, so that their cache
// misses overlap and they share one clock reading. See journal/site-query-cost.md.
type requestBatch struct {
	responder *responder
	writer    ReplyWriter
	requests  []wire.Request
	payloads  []byte // backs the slices in requests
	results   [maxBatchSize]result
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
	b.requests = append(b.requests, request)
	if len(b.requests) == maxBatchSize {
		b.answerRequests()
	}
	return nil
}

func (b *requestBatch) answerRequests() {
	for start, end := 0, 1; end <= len(b.requests); end++ {
		if end == len(b.requests) || b.requests[end].Definition != b.requests[start].Definition {
			b.responder.answerRequests(b.writer, b.requests[start:end], b.results[start:end])
			start = end
		}
	}
	clear(b.results[:len(b.requests)]) // They would keep a replaced arena from being freed.
	b.requests, b.payloads = b.requests[:0], b.payloads[:0]
}
