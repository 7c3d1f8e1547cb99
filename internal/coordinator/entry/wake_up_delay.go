package entry

import (
	"math"
	"time"
)

const (
	wakeUpTimeConstant = time.Second
	// maxWakeUpSample keeps one pause of the process from counting as a lasting lack of processors.
	maxWakeUpSample = 100 * time.Millisecond
	// priorWakeUpCount samples of 0 are part of the mean, so that an entry which gets no more queries is tried again.
	priorWakeUpCount = 4
)

// wakeUpDelay measures mesh.Health.WakeUpDelay, as the time by which Advance follows the Progress.WakeAt that it has requested.
type wakeUpDelay struct {
	// The sums have decayed until updatedAt.
	delaySum, sampleCount float64
	updatedAt             time.Duration
}

func (w *wakeUpDelay) getDecay(now time.Duration) float64 {
	return math.Exp(-float64(now-w.updatedAt) / float64(wakeUpTimeConstant))
}

// recordWakeUp ignores a call that precedes wakeAt, or has none.
func (w *wakeUpDelay) recordWakeUp(wakeAt, now time.Duration) {
	if wakeAt != 0 && now >= wakeAt {
		decay := w.getDecay(now)
		*w = wakeUpDelay{w.delaySum*decay + float64(min(now-wakeAt, maxWakeUpSample)), w.sampleCount*decay + 1, now}
	}
}

func (w *wakeUpDelay) getMean(now time.Duration) time.Duration {
	decay := w.getDecay(now)
	return time.Duration(w.delaySum * decay / (w.sampleCount*decay + priorWakeUpCount))
}
