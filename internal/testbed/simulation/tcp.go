package simulation

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	packetBytes = 1448
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	// The regions are in groupCount groups on a ring.
	groupCount = 5
)

// tcpSender turns packet loss into delay: a lost segment holds back all later ones until its retransmission
// arrives. It has no congestion window, and acknowledgements are never lost.
type tcpSender struct {
	// segments starts with the oldest lost one.
	segments      []segment
	lastArrivalAt time.Duration
	// retransmitAt is 0 while no timer runs. timeoutCount counts the consecutive losses of the oldest segment.
	retransmitAt time.Duration
	timeoutCount int
}

// segment is one write. arrivalAt is 0 while it is lost.
type segment struct {
	frames                     []frame
	byteCount, lostPacketCount int
	arrivalAt                  time.Duration
}

// getDelay returns half of a round trip of 20 ms within a group, 40 ms between neighbours and 80 ms otherwise.
func (h *host) getDelay(other *host) time.Duration {
	distance := (h.regionIndex%groupCount - other.regionIndex%groupCount + groupCount) % groupCount
	return 10*time.Millisecond<<min(distance, groupCount-distance) + h.extraDelay + other.extraDelay
}

// drawLoss reports whether one packet to other is lost.
func (h *host) drawLoss(other *host) bool {
	probability := max(h.lossProbability, other.lossProbability)
	if h.partitionID != other.partitionID || h.isPoweredOff || other.isPoweredOff {
		return true
	}
	if h.cutPaths[[2]int{h.regionIndex, other.regionIndex}] || slices.Contains(h.blockedTargets, other) {
		return true
	}
	if h.isCutOffFromStore && other.Role == transport.RoleStore || other.isCutOffFromStore && h.Role == transport.RoleStore {
		return true
	}
	if h.isLossless || other.isLossless {
		return false
	}
	if h.now >= h.burstEndsAt {
		h.isInBurst = probability > 0 && h.random.Float64() < probability
		if h.lossBurstTime > 0 {
			h.burstEndsAt = h.now.Truncate(h.lossBurstTime) + h.lossBurstTime
		}
	}
	return h.isInBurst
}

// reserveUplink returns when the last of byteCount further bytes has left the host.
func (h *host) reserveUplink(byteCount int) time.Duration {
	if h.uplinkBytesPerSecond == 0 {
		return h.now
	}
	h.uplinkIdleAt = max(h.uplinkIdleAt, h.now) + time.Duration(byteCount)*time.Second/time.Duration(h.uplinkBytesPerSecond)
	return h.uplinkIdleAt
}

func (c *conn) sendReset() {
	if !c.peer.isClosed && !c.drawLoss(c.peer.host) {
		c.schedule(max(c.getDelay(c.peer.host), c.lastArrivalAt-c.now), func() { c.peer.enqueue(func() { c.peer.Close(errClosed) }) })
	}
}

func (c *conn) sendSegment(frames []frame) {
	byteCount := c.headerBytes
	c.byteCount += c.headerBytes
	for index := range frames {
		byteCount += len(frames[index].payload)
	}
	c.segments = append(c.segments, segment{frames: frames, byteCount: byteCount, lostPacketCount: 1 + byteCount/packetBytes})
	c.transmitSegment(len(c.segments) - 1)
	c.deliverSegments()
}

func (c *conn) transmitSegment(index int) (hasArrived bool) {
	sent, delay := &c.segments[index], c.getDelay(c.peer.host)
	for range sent.lostPacketCount {
		if !c.drawLoss(c.peer.host) {
			sent.lostPacketCount--
		}
	}
	if sent.lostPacketCount > 0 {
		c.scheduleRetransmission((minRetransmissionTimeout + 2*delay) << c.timeoutCount)
		return false
	}
	sent.arrivalAt = c.reserveUplink(sent.byteCount) + delay + c.drawDuration(time.Millisecond)
	if c.segments[0].arrivalAt == 0 {
		c.scheduleRetransmission(5 * delay / 2) // The selective acknowledgement reveals the earlier loss.
	}
	c.timeoutCount = 0
	return true
}

func (c *conn) scheduleRetransmission(delay time.Duration) {
	if c.retransmitAt != 0 && c.retransmitAt <= c.now+delay {
		return
	}
	c.retransmitAt = c.now + delay
	c.schedule(delay, func() {
		if c.retransmitAt != c.now {
			return
		}
		c.retransmitAt = 0
		c.timeoutCount += min(len(c.segments), 1)
		for index := range c.segments {
			if c.segments[index].arrivalAt == 0 && !c.transmitSegment(index) && index == 0 {
				break
			}
		}
		c.deliverSegments()
	})
}

func (c *conn) deliverSegments() {
	count := 0
	for ; count < len(c.segments) && c.segments[count].arrivalAt != 0; count++ {
		frames := c.segments[count].frames
		c.lastArrivalAt = max(c.lastArrivalAt, c.segments[count].arrivalAt)
		c.schedule(c.lastArrivalAt-c.now, func() { c.peer.receiveFrames(frames) })
	}
	if count > 0 {
		c.segments = slices.Delete(c.segments, 0, count)
	}
}
