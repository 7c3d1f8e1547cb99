package storeclient

import (
	"sync"
	"time"
)

const (
	lossCheckInterval = time.Second
	// lossMemory is how long after a retransmission a path counts as lossy. At 1% loss, an idle coordinator has one every 20 s.
	lossMemory = 5 * time.Minute
)

// lossMonitor follows the retransmissions on a client's connections. It is safe for concurrent use.
type lossMonitor struct {
	mutex             sync.Mutex
	counts            [len(connSet{})]uint32
	checkedAt, lostAt time.Time
}

// hasRecentLoss reports whether any of conns has retransmitted a segment within lossMemory, or cannot tell.
func (m *lossMonitor) hasRecentLoss(conns *connSet) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); now.Sub(m.checkedAt) >= lossCheckInterval {
		m.checkedAt = now
		for nodeIndex, conn := range conns {
			if conn != nil {
				count, isKnown := conn.GetRetransmissionCount()
				m.addSample(nodeIndex, count, isKnown)
			}
		}
	}
	return time.Since(m.lostAt) < lossMemory
}

// addSample takes the count of one connection. That of a new connection starts at 0. The caller holds the mutex.
func (m *lossMonitor) addSample(nodeIndex int, count uint32, isKnown bool) {
	if !isKnown || count > 0 && count != m.counts[nodeIndex] {
		m.lostAt = time.Now()
	}
	m.counts[nodeIndex] = count
}
