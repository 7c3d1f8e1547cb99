package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// The limits past which a node refuses requests until its disk has caught up.
const (
	maxHeldReplyCount = 1 << 15
	maxHeldReplyBytes = 64 << 20
)

// An fsync costs far more CPU than a vote, so the next one starts no earlier than syncIntervalPerReply for
// each reply of the previous one. That reaches maxSyncInterval above 2,000 replies per second.
const (
	syncIntervalPerReply = 500 * time.Microsecond
	maxSyncInterval      = 10 * time.Millisecond
)

// syncer holds replies back until the writes that they depend on are durable.
// One fsync releases every reply that was held when it began.
type syncer struct {
	getWriteCount func() uint64
	sync          func()
	observeSync   func(seconds float64)
	wake          chan struct{}
	durableCount  atomic.Uint64
	// isBusy is set while the fsyncs follow each other at maxSyncInterval and take less than that.
	isBusy atomic.Bool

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
		interval, elapsed := min(time.Duration(len(batch))*syncIntervalPerReply, maxSyncInterval), time.Since(startedAt)
		s.isBusy.Store(interval == maxSyncInterval && elapsed < interval)
		time.Sleep(interval - elapsed)
	}
}
