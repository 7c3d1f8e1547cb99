package entry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/gather"
)

// overloadModel is the admission of many entries in front of one shared queue, in steps of a millisecond.
// Its clients make three attempts, whatever Retry-After says.
type overloadModel struct {
	entries []*Machine
	// serviceTime is the inverse of the network's capacity.
	serviceTime, retryDelay time.Duration
	now, idleAt             time.Duration
	eventsByTime            map[time.Duration][]func()
	// latencies holds those of the answers that arrived in time while the load lasted. lateCount counts the answers that came too late.
	latencies []time.Duration
	lateCount int
}

const modelDuration, modelBaseLatency = 10 * time.Second, 280 * time.Millisecond

func (o *overloadModel) runAfter(delay time.Duration, event func()) {
	dueAt := o.now + max(delay.Round(time.Millisecond), time.Millisecond)
	o.eventsByTime[dueAt] = append(o.eventsByTime[dueAt], event)
}

func (o *overloadModel) sendAttempt(m *Machine, firstSentAt time.Duration, attemptNumber int) {
	retry := func() {
		if attemptNumber < 3 && o.now+o.retryDelay < firstSentAt+client.MaxTimeout {
			o.runAfter(o.retryDelay, func() { o.sendAttempt(m, firstSentAt, attemptNumber+1) })
		}
	}
	q := &Query{}
	q.Timeout = client.MaxTimeout
	q.Notify = func() {
		o.runAfter(modelBaseLatency/2, func() { // The relays report that they have no spare credit.
			m.secondPathResumesAt = o.now + time.Second
			m.updateShare(400, o.now)
		})
		o.idleAt = max(o.idleAt, o.now) + o.serviceTime
		o.runAfter(o.idleAt-o.now+modelBaseLatency, func() {
			q.isClosed = true
			m.Finish(q, o.now)
			if o.now-firstSentAt > client.MaxTimeout {
				o.lateCount++
			} else if o.now < modelDuration {
				o.latencies = append(o.latencies, o.now-q.submittedAt)
			}
		})
	}
	if m.Admit(q, o.now) != nil {
		retry()
		return
	}
	o.runAfter(MaxAdmissionWait, func() {
		if !q.IsAdmitted() {
			m.Finish(q, o.now)
			retry()
		}
	})
}

func TestOverloadKeepsGoodputAndLatency(t *testing.T) {
	const entryCount = 60
	for _, capacity := range []int{700, 1500, 6000} {
		for _, retryDelay := range []time.Duration{600 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(capacity, " ", retryDelay), func(t *testing.T) {
				o := &overloadModel{serviceTime: time.Second / time.Duration(capacity), retryDelay: retryDelay, eventsByTime: map[time.Duration][]func(){}}
				for range entryCount {
					o.entries = append(o.entries, NewMachine(Settings{}, make([]Peer, entryCount)))
				}
				random, sentCount := rand.New(rand.NewPCG(1, 0)), 0
				for o.now = time.Millisecond; o.now < modelDuration || len(o.eventsByTime) > 0; o.now += time.Millisecond {
					for _, event := range o.eventsByTime[o.now] {
						event()
					}
					delete(o.eventsByTime, o.now)
					for ; sentCount < int(3*min(o.now, modelDuration)/o.serviceTime); sentCount++ {
						o.sendAttempt(o.entries[random.IntN(entryCount)], o.now, 1)
					}
				}
				slices.Sort(o.latencies)
				share := float64(len(o.latencies)) / (float64(capacity) * (modelDuration - modelBaseLatency).Seconds())
				median, slowest := o.latencies[len(o.latencies)/2], o.latencies[len(o.latencies)-1]
				t.Logf("%.3f of the capacity in time, %d late; an admitted attempt took %v, and at most %v", share, o.lateCount, median, slowest)
				if share < 0.95 || median > 700*time.Millisecond || slowest > gather.MaxDeadline {
					t.Error("expected at least 0.95 of the capacity, at a median of at most 700 ms, and no attempt beyond the deadline of a gather")
				}
			})
		}
	}
}
