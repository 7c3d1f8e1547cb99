package simulation

import "time"

// schedulingQuantum is how long a process keeps a core for which others wait.
const schedulingQuantum = 3 * time.Millisecond

// machine is a virtual machine whose cores several hosts share, in the order of their wake-ups.
type machine struct {
	*simulator
	idleCoreCount int
	runQueue      []*process
	// stolenShare is the share of the time in which a core does not run, in periods of meanStealTime.
	stolenShare   float64
	meanStealTime time.Duration
}

// requestCore runs the queue of p as soon as it has a core.
func (m *machine) requestCore(p *process) {
	if m.idleCoreCount == 0 {
		m.runQueue = append(m.runQueue, p)
		return
	}
	m.idleCoreCount--
	m.assignCore(p, m.drawStealTime(m.stolenShare))
}

// releaseCore passes a core to the process that has waited longest.
func (m *machine) releaseCore() {
	if len(m.runQueue) == 0 {
		m.idleCoreCount++
		return
	}
	next := m.runQueue[0]
	m.runQueue = m.runQueue[1:]
	m.assignCore(next, 0)
}

func (m *machine) assignCore(p *process, delay time.Duration) {
	p.busyUntil, p.quantumEndsAt = m.now+delay, m.now+delay+schedulingQuantum
	p.spendTime(p.wakeUpCost)
	m.schedule(p.busyUntil-m.now, p.runQueue)
}

// drawInterruption returns the time that is stolen during work of the given cost.
func (m *machine) drawInterruption(cost time.Duration) time.Duration {
	if m.stolenShare == 0 {
		return 0
	}
	return m.drawStealTime(float64(cost) / float64(m.meanStealTime) * m.stolenShare / (1 - m.stolenShare))
}

// drawStealTime returns the length of one period with the given probability, and 0 otherwise.
func (m *machine) drawStealTime(probability float64) time.Duration {
	if m.random.Float64() >= probability {
		return 0
	}
	return time.Duration(m.random.ExpFloat64() * max(probability, 1) * float64(m.meanStealTime))
}
