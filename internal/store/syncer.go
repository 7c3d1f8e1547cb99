package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/protocol"
)

// The limits past which a node refuses requests until its disk has caught up.
const (
	maxHeldReplyCount = 1 << 15
	maxHeldReplyBytes = 64 << 20
)

// syncsPerBatchInterval spaces the fsyncs of a loaded node, because one costs far more CPU than a vote.
const syncsPerBatchInterval = 3

// syncer holds replies back until the writes that they depend on are durable.
// One fsync releases every reply that was held when it began.
type syncer struct {
	getWriteCount func() uint64
	sync          func()
	observeSync   func(seconds float64)
	wake          chan struct{}
	durableCount  atomic.Uint64
	// isBusy is set while the fsyncs are spaced, and take less than their interval.
	isBusy  atomic.Bool
	accepts rateMeter

	mutex     sync.Mutex
	held      []heldReply
	heldBytes int
}

type heldReply struct {
	call    transport.Call
	payload []byte
}

// respond sends payload once the first writeCount writes are durable.
func (s *syncer) respond(call transport.Call, payload []byte, writeCount uint64) {
	if writeCount <= s.durableCount.Load() {
		call.Respond(payload)
		return
	}
	s.hold(call, payload)
}

// respondWithGroup is respond, but a busy node also holds a reply that needs no fsync.
// The replies to one write of a busy client then share one write.
func (s *syncer) respondWithGroup(call transport.Call, payload []byte, writeCount uint64) {
	if s.isBusy.Load() {
		s.hold(call, payload)
	} else {
		s.respond(call, payload, writeCount)
	}
}

func (s *syncer) hold(call transport.Call, payload []byte) {
	s.mutex.Lock()
	s.held = append(s.held, heldReply{call, payload})
	s.heldBytes += len(payload)
	s.mutex.Unlock()
	s.requestSync()
}

func (s *syncer) requestSync() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *syncer) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.held) >= maxHeldReplyCount || s.heldBytes >= maxHeldReplyBytes
}

func (s *syncer) run(ctx context.Context) {
	var batch []heldReply
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		startedAt := time.Now()
		s.mutex.Lock()
		batch, s.held, s.heldBytes = s.held, batch[:0], 0
		s.mutex.Unlock()
		if writeCount := s.getWriteCount(); writeCount > s.durableCount.Load() {
			s.sync()
			s.observeSync(time.Since(startedAt).Seconds())
			s.durableCount.Store(writeCount)
		}
		for _, reply := range batch {
			reply.call.Respond(reply.payload)
		}
		clear(batch)
		interval, elapsed := protocol.GetBatchInterval(s.accepts.addEvents(0))/syncsPerBatchInterval, time.Since(startedAt)
		s.isBusy.Store(elapsed < interval)
		time.Sleep(interval - elapsed)
	}
}
