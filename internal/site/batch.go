package site

import (
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// maxAskSize bounds what one ask adds to the cache and the audit log.
	maxAskSize = 2048
	// maxBatchSize is more asks than a processor can have cache misses in flight.
	maxBatchSize = 32
)

// askBatch collects the asks that a stream has already received, so that their cache
// misses overlap and they share one clock reading. See journal/site-wakeups.md.
type askBatch struct {
	responder *responder
	writer    ReplyWriter
	asks      []wire.Ask
	payloads  []byte // backs the slices in asks
}

// addAsk returns an error only for a malformed frame. The caller must call
// answerAsks before it waits for more input.
func (b *askBatch) addAsk(payload []byte) error {
	if len(payload) > maxAskSize {
		b.responder.metrics.countAsk(outcomeUnanswered)
		_, err := wire.ParseAsk(payload)
		return err
	}
	b.payloads = append(b.payloads, payload...)
	ask, err := wire.ParseAsk(b.payloads[len(b.payloads)-len(payload):])
	if err != nil {
		return err
	}
	if b.asks = append(b.asks, ask); len(b.asks) == maxBatchSize {
		b.answerAsks()
	}
	return nil
}

func (b *askBatch) answerAsks() {
	if len(b.asks) == 0 {
		return
	}
	if cache := b.responder.current.Load(); cache != nil {
		cache.prefetch(b.asks)
	}
	now := time.Now()
	for index := range b.asks {
		b.responder.answerAsk(b.writer, &b.asks[index], now)
	}
	b.asks, b.payloads = b.asks[:0], b.payloads[:0]
}
