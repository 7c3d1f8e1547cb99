package store

import "time"

// A machine that resumes from a memory snapshot usually continues its monotonic clock from the snapshot, and so falls behind
// its peers' clocks. A partition or a stopped process does not have that effect.
const (
	maxClockLoss = time.Second
	// clockDriftDivisor allows for a drift of 0.1%, twice the rate at which NTP slews a clock.
	clockDriftDivisor = 1000
)

// peerClock follows the offset of one peer's clock from the node's monotonic clock. It belongs to that peer's puller.
type peerClock struct {
	// maxOffset is the upper bound from the latest reply, whose request was sent at sentAt.
	maxOffset, sentAt time.Duration
	hasSample         bool
}

// addSample takes the peer's time in a reply, which is 0 if unknown, and the node's own times of that call.
// It reports whether the node's clock has lost time since the previous reply.
func (c *peerClock) addSample(peerUnixMillis int64, sentAt, receivedAt time.Duration) (hasLostTime bool) {
	if peerUnixMillis == 0 {
		return false
	}
	peerTime := time.Duration(peerUnixMillis) * time.Millisecond
	hasLostTime = c.hasSample && peerTime-receivedAt-c.maxOffset > maxClockLoss+(receivedAt-c.sentAt)/clockDriftDivisor
	*c = peerClock{maxOffset: peerTime - sentAt, sentAt: sentAt, hasSample: true}
	return hasLostTime
}
