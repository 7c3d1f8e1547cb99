package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// In every period, the retransmissions may exceed a tenth of the responses by the burst, and no more.
func TestRetryBudgetFollowsItsHistory(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var budget RetryBudget
		var responseCountsAtRetry []int
		var responseCount, refusalCount int
		for step := range 4000 {
			// Phases with few attempts refill the budget.
			if attemptShare := []float64{0.6, 0.01}[step/1000%2]; random.Float64() >= attemptShare {
				responseCount++
				budget.RecordResponse()
				continue
			}
			isExpected := true
			for index, earlierCount := range responseCountsAtRetry {
				isExpected = isExpected && len(responseCountsAtRetry)-index+1 <= maxRetryBurst+(responseCount-earlierCount)/responsesPerRetry
			}
			if budget.TrySpend() != isExpected {
				t.Fatalf("seed %d: TrySpend is %t after %d retransmissions and %d responses", seed, !isExpected, len(responseCountsAtRetry), responseCount)
			}
			if isExpected {
				responseCountsAtRetry = append(responseCountsAtRetry, responseCount)
			} else {
				refusalCount++
			}
		}
		if refusalCount == 0 {
			t.Errorf("seed %d never exhausted the budget", seed)
		}
	}
}

func TestTimeoutResistsTheBacklogOfAPauseAndFollowsALastingChange(t *testing.T) {
	var estimate LatencyEstimate
	var now time.Duration
	recordSamples := func(count int, latency, interval, minTimeout, maxTimeout time.Duration) {
		t.Helper()
		for range count {
			now += interval
			estimate.Record(latency, now)
		}
		if timeout := estimate.GetTimeout(); timeout <= minTimeout || timeout > maxTimeout {
			t.Errorf("the timeout is %v after %d samples of %v, expected %v to %v", timeout, count, latency, minTimeout, maxTimeout)
		}
	}
	recordSamples(100, 20*time.Millisecond, 50*time.Millisecond, 20*time.Millisecond, 30*time.Millisecond)
	now += 5 * time.Second
	recordSamples(1000, 5*time.Second, time.Microsecond, 20*time.Millisecond, 60*time.Millisecond)
	recordSamples(50, 300*time.Millisecond, time.Second, 300*time.Millisecond, 330*time.Millisecond)
}

// queueModel is a constant delay and then one server, behind a Window.
type queueModel struct {
	Window
	delay, serviceTime time.Duration
	now, idleAt        time.Duration
	// running holds each admitted query, in the order of completion.
	running []struct{ startedAt, endsAt time.Duration }
}

// sendLoad returns the rate of the admitted queries and their longest latency.
func (m *queueModel) sendLoad(rate int, duration time.Duration) (admittedRate float64, maxLatency time.Duration) {
	admittedCount := 0
	for end := m.now + duration; m.now < end; m.now += time.Second / time.Duration(rate) {
		for ; len(m.running) > 0 && m.running[0].endsAt <= m.now; m.running = m.running[1:] {
			m.Complete(m.running[0].startedAt, m.running[0].endsAt)
		}
		if m.Acquire(m.now) {
			m.idleAt = max(m.idleAt, m.now+m.delay) + m.serviceTime
			m.running = append(m.running, struct{ startedAt, endsAt time.Duration }{m.now, m.idleAt})
			admittedCount, maxLatency = admittedCount+1, max(maxLatency, m.idleAt-m.now)
		}
	}
	return float64(admittedCount) / duration.Seconds(), maxLatency
}

func TestWindowGrowsWhileNothingQueues(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond} {
		model := queueModel{delay: delay}
		model.sendLoad(2000, 15*delay)
		if admittedRate, _ := model.sendLoad(2000, 5*time.Second); admittedRate != 2000 || model.IsReduced() {
			t.Errorf("with a constant delay of %v, %.0f of 2000 queries a second were admitted", delay, admittedRate)
		}
	}
}

func TestWindowBoundsTheQueueUnderOverloadAndRecovers(t *testing.T) {
	model := queueModel{delay: 100 * time.Millisecond, serviceTime: 2 * time.Millisecond}
	model.sendLoad(5000, 3*time.Second)
	if admittedRate, maxLatency := model.sendLoad(5000, 10*time.Second); admittedRate < 450 || maxLatency > model.delay+2*MaxQueueingDelay {
		t.Errorf("%.0f queries a second took up to %v, expected 90%% of the capacity of 500 and a bounded queue", admittedRate, maxLatency)
	}
	model.sendLoad(200, 2*time.Second)
	if admittedRate, maxLatency := model.sendLoad(200, time.Second); admittedRate != 200 || maxLatency != model.delay+model.serviceTime || model.IsReduced() {
		t.Errorf("after the overload, %.0f of 200 queries a second took up to %v", admittedRate, maxLatency)
	}
}

func TestCollapsedWindowStaysAtItsMinimumAndRecovers(t *testing.T) {
	model := queueModel{delay: 100 * time.Millisecond}
	model.sendLoad(200, time.Second)
	model.serviceTime = 200 * time.Millisecond
	model.sendLoad(200, time.Minute)
	if admittedRate, maxLatency := model.sendLoad(200, 20*time.Second); admittedRate < 4 || maxLatency > minCredit*model.serviceTime || !model.IsReduced() {
		t.Errorf("%.1f queries a second took up to %v, expected about the capacity of 5, and at most minCredit in the queue", admittedRate, maxLatency)
	}
	model.serviceTime = 0
	model.sendLoad(200, model.idleAt-model.now+2*time.Second)
	if admittedRate, _ := model.sendLoad(200, time.Second); admittedRate != 200 {
		t.Errorf("2 s after the queue drained, %.0f of 200 queries a second were admitted", admittedRate)
	}
}

func TestLatencyEstimateFollowsHeartbeatsUntilItsFirstSample(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	var estimate LatencyEstimate
	for _, heartbeat := range []time.Duration{time.Second, roundTrip, 0} {
		estimate.Initialize(heartbeat)
	}
	estimate.Record(roundTrip, time.Minute)
	if estimate.Initialize(time.Second); estimate.GetLatency() != roundTrip {
		t.Errorf("the latency is %v, expected %v", estimate.GetLatency(), roundTrip)
	}
}
