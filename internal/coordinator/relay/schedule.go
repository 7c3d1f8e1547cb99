package relay

import (
	"cmp"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// See journal/common-rounds.md for these values.
const (
	// intervalPerOwnDelay applies to a relay that queues more than the others. Every query waits for its round,
	// which therefore grows only enough to bound the queue.
	intervalPerOwnDelay = 2
	// maxQueriesPerRoundWithPass keeps the passes from waking most sites a second time in each round.
	maxQueriesPerRoundWithPass = 30
)

// roundSchedule is the length of the rounds, which is the same at all relays but the slowest. A query ends with its
// last relay, so a longer round delays every query, and a shorter one costs writes and ends none sooner.
type roundSchedule struct {
	roundInterval time.Duration
	// lateMargin is what the queues and the wait for a retransmission add to the time after which a site is late.
	lateMargin time.Duration
	// queueingDelay follows the median over the sites, so that a few slow ones do not move it.
	queueingDelay time.Duration
	// networkDelay is 0, or the last known wire.Gather.NetworkQueueingDelay, which arrived at networkDelayAt.
	networkDelay, networkDelayAt time.Duration
}

func (m *Machine) recordQueueingDelay(delay time.Duration) {
	m.queueingDelay += time.Duration(cmp.Compare(delay, m.queueingDelay)) * max(m.queueingDelay/32, 50*time.Microsecond)
	m.queueingDelay = min(m.queueingDelay, m.load.getMaxRoundInterval()/intervalPerOwnDelay)
	m.updateRoundInterval()
}

// recordNetworkDelay takes that of each gather. An entry that has been idle, or has an earlier release, sends 0.
func (r *roundSchedule) recordNetworkDelay(delay, now time.Duration) {
	if delay != 0 || now-r.networkDelayAt >= idleTime {
		r.networkDelay, r.networkDelayAt = delay, now
	}
}

// updateRoundInterval also follows the load, because the queueing delay alone
// reacts late, and settles at an interval that keeps the processor nearly saturated.
func (m *Machine) updateRoundInterval() {
	ownInterval := m.getIntervalForDelay(m.queueingDelay)
	m.roundInterval = max(
		m.getIntervalForDelay(cmp.Or(m.networkDelay, m.queueingDelay)), min((intervalPerOwnDelay*m.queueingDelay).Round(time.Millisecond), ownInterval),
		m.load.getRoundInterval(), m.MinRoundInterval,
	)
	// The replies of a slow relay vary with its own queues, however short its rounds are.
	m.lateMargin = max(m.roundInterval, ownInterval) - m.MinRoundInterval
	if m.allowsPasses() {
		m.lateMargin /= 2
	}
}

// getIntervalForDelay returns the round interval of a network whose replies queue for delay.
func (m *Machine) getIntervalForDelay(delay time.Duration) time.Duration {
	interval := (wire.IntervalPerQueueingDelay * delay).Round(time.Millisecond)
	// With spare credit a small delay is the links' jitter, and only a congested link needs fewer writes.
	// A round costs more in a larger network, where the same delay is therefore more likely a queue.
	if m.spareCredit >= 1 {
		interval = min(time.Duration(float64(interval)*m.load.getSizeFactor()/3), interval)
	}
	return min(interval, m.load.getMaxRoundInterval())
}

func (m *Machine) allowsPasses() bool {
	return m.load.countQueries(m.roundInterval) <= maxQueriesPerRoundWithPass
}
