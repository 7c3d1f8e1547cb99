package main

import (
	"testing"
	"time"

	"golang.org/x/time/rate"
)

func TestSelectCoordinatorPrefersTheLeastTriedHost(t *testing.T) {
	tried, sameHost, otherHost := &coordinator{host: "a"}, &coordinator{host: "a"}, &coordinator{host: "b"}
	r := &recorder{coordinators: []*coordinator{tried, sameHost, otherHost}}
	attempts := map[*coordinator]attemptState{tried: {count: 1, isInFlight: true}}
	for range 100 {
		if selected := r.selectCoordinator(attempts); selected != otherHost {
			t.Fatalf("selected host = %q, expected %q", selected.host, otherHost.host)
		}
	}
	attempts[otherHost] = attemptState{count: 1, retryTime: time.Now().Add(time.Hour)}
	if selected := r.selectCoordinator(attempts); selected != sameHost {
		t.Fatalf("selected = %+v, expected the only coordinator that is neither in flight nor within its Retry-After", selected)
	}
	attempts[sameHost] = attemptState{count: 1, isInFlight: true}
	if selected := r.selectCoordinator(attempts); selected != nil {
		t.Fatalf("selected = %+v, expected nil", selected)
	}
}

func TestRetryBudgetAppliesWhileMostCoordinatorsFail(t *testing.T) {
	r := &recorder{coordinators: []*coordinator{{}, {}}, retryBudget: rate.NewLimiter(retryBudgetRate, retryBudgetBurst)}
	start := time.Now()
	for _, step := range []struct {
		failedIndex, expectedCount int
		elapsed                    time.Duration
	}{{0, 1000, 0}, {1, 500, 0}, {1, 100, time.Second}, {1, 1000, failureWindow}} {
		r.coordinators[step.failedIndex].failureTime.Store(start.UnixMilli())
		allowedCount := 0
		for allowedCount < 1000 && r.allowRetry(start.Add(step.elapsed)) {
			allowedCount++
		}
		if allowedCount != step.expectedCount {
			t.Fatalf("step %+v allowed %d of 1000 retries", step, allowedCount)
		}
	}
}
