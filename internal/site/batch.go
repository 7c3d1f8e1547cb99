package site

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// maxRequestSize bounds what each part of a request adds to the cache and the audit log.
	maxRequestSize = 2048
	// maxBatchSize gives a batch enough cache misses to overlap, and keeps its data in the processor's cache.
	// It counts parts.
	maxBatchSize = 256
)

// requestBatch collects the requests that a stream has already received, so that their cache
// misses overlap and they share one clock reading. See journal/site-query-cost.md.
type requestBatch struct {
	responder *responder
	writer    ReplyWriter
	requests  []wire.Request
	payloads  []byte // backs the slices in requests
	partCount int
	results   [maxBatchSize + profile.MaxStratumCount]result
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
	// The element after the last keeps the capacity of its Parts.
	b.requests = slices.Grow(b.requests, 1)
	request := &b.requests[:len(b.requests)+1][len(b.requests)]
	b.payloads = append(b.payloads, payload...)
	if err := request.Parse(b.payloads[len(b.payloads)-len(payload):]); err != nil {
		return err
	}
	isOversized := func(part wire.Part) bool { return len(request.Requester)+len(part.ProfileKey) > maxRequestSize }
	if slices.ContainsFunc(request.Parts, isOversized) {
		b.responder.metrics.countRequest(outcomeUnanswered)
		b.payloads = b.payloads[:len(b.payloads)-len(payload)]
		return nil
	}
	b.requests = b.requests[:len(b.requests)+1]
	b.partCount += len(request.Parts)
	if b.partCount >= maxBatchSize {
		b.answerRequests()
	}
	return nil
}

func (b *requestBatch) answerRequests() {
	for start, end := 0, 1; end <= len(b.requests); end++ {
		if end == len(b.requests) || b.requests[end].Definition != b.requests[start].Definition {
			b.responder.answerRequests(b.writer, b.requests[start:end], b.results[:])
			start = end
		}
	}
	b.partCount = 0
	b.requests, b.payloads = b.requests[:0], b.payloads[:0]
}
