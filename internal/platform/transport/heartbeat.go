package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/varint"
)

const (
	// Each interval adds a heartbeat to the next write. Only an interval without any write causes
	// one, so a busy connection spends no packet on heartbeats, and an idle one writes every 2 s.
	heartbeatInterval = time.Second
	// maxSilentIntervals counts intervals instead of elapsed time, so a process
	// that was itself paused does not close its connections when it resumes.
	maxSilentIntervals = 10
)

var errPeerSilent = errors.New("peer sent nothing for 10 s")

// heartbeat measures a connection's round trip and detects a silent peer. A heartbeat frame has the
// sender's clock, the clock in the last one that it received, and how long it has held that one.
type heartbeat struct {
	openedAt time.Time
	// timerOffset is the time from the opening of the endpoint's first connection to openedAt.
	timerOffset time.Duration
	// readCount stops growing while the peer is silent.
	readCount atomic.Uint64
	roundTrip atomic.Int64
	// intervalCount is the number of heartbeat intervals that have ended.
	intervalCount atomic.Uint64
	// answeredPingAt is when the latest answered heartbeat was sent, as a duration since openedAt.
	answeredPingAt atomic.Int64

	// Conn.mutex guards the remaining fields.
	samples     [6]time.Duration
	sampleCount int
	// peerClock arrived at receivedAt, which is zero before the peer's first heartbeat.
	peerClock  time.Duration
	receivedAt time.Time
	// isDue makes the next write carry a heartbeat.
	isDue           bool
	hasWritten      bool
	lastReadCount   uint64
	silentIntervals int

	// expectsResponse is set if a frame was sent since CheckLiveness last saw one arrive.
	expectsResponse bool
	polledReadCount uint64
	silentPollCount int
}

// OpenedAt returns when the connection was established.
func (c *Conn) OpenedAt() time.Time { return c.heartbeat.openedAt }

// RoundTrip returns the shortest recent round trip, or 0 before the first measurement.
func (c *Conn) RoundTrip() time.Duration { return time.Duration(c.heartbeat.roundTrip.Load()) }

// alignDelay returns the time until the endpoint's next multiple of interval, so that its connections' timers share one wakeup.
func (h *heartbeat) alignDelay(interval time.Duration) time.Duration {
	return interval - (time.Since(h.openedAt)+h.timerOffset)%interval
}

// endHeartbeatInterval schedules its next call until the connection closes.
func (c *Conn) endHeartbeatInterval() {
	h := &c.heartbeat
	c.mutex.Lock()
	h.intervalCount.Add(1)
	h.silentIntervals++
	if readCount := h.readCount.Load(); readCount != h.lastReadCount {
		h.lastReadCount, h.silentIntervals = readCount, 0
	}
	h.isDue = true
	if !h.hasWritten {
		h.expectsResponse = true
		c.signalWriter()
	}
	h.hasWritten = false
	isOpen := c.cause == nil && h.silentIntervals < maxSilentIntervals
	c.mutex.Unlock()
	if isOpen {
		time.AfterFunc(h.alignDelay(heartbeatInterval), c.endHeartbeatInterval)
	} else {
		c.Close(errPeerSilent)
	}
}

// sendPing sends a heartbeat that the peer answers at once.
func (c *Conn) sendPing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.heartbeat.expectsResponse = true
	c.queueHeartbeat(kindPing)
}

// queueHeartbeat requires c.mutex.
func (c *Conn) queueHeartbeat(kind Kind) {
	if len(c.queue) < c.queueLimit {
		c.queue = c.heartbeat.appendFrame(c.queue, kind)
		c.signalWriter()
	}
}

// appendDueFrame is called for each write, and adds a heartbeat to batch if one is due.
func (h *heartbeat) appendDueFrame(batch []byte) []byte {
	if h.isDue {
		batch = h.appendFrame(batch, kindHeartbeat)
	}
	h.hasWritten = h.hasWritten || len(batch) > 0
	return batch
}

func (h *heartbeat) appendFrame(batch []byte, kind Kind) []byte {
	holdTime := time.Duration(-1)
	h.isDue = false
	if !h.receivedAt.IsZero() {
		holdTime = time.Since(h.receivedAt)
	}
	payload := make([]byte, 0, 3*binary.MaxVarintLen64)
	for _, field := range [...]time.Duration{time.Since(h.openedAt), h.peerClock, holdTime} {
		payload = binary.AppendVarint(payload, int64(field))
	}
	return append(appendHeader(batch, kind, len(payload)), payload...)
}

func (c *Conn) receiveHeartbeat(kind Kind, payload []byte) error {
	reader := varint.NewReader(payload)
	peerClock, sentAt, holdTime := time.Duration(reader.ReadInt()), time.Duration(reader.ReadInt()), time.Duration(reader.ReadInt())
	reader.ReadRest()
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("malformed heartbeat: %w", err)
	}
	h := &c.heartbeat
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h.peerClock, h.receivedAt = peerClock, time.Now()
	if holdTime >= 0 {
		h.answeredPingAt.Store(int64(sentAt))
		h.samples[h.sampleCount%len(h.samples)] = max(h.receivedAt.Sub(h.openedAt)-sentAt-holdTime, 1)
		h.sampleCount++
		h.roundTrip.Store(int64(slices.Min(h.samples[:min(h.sampleCount, len(h.samples))])))
	}
	if kind == kindPing {
		c.queueHeartbeat(kindHeartbeat)
	}
	return nil
}
