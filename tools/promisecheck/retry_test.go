package main

import (
	"testing"
	"time"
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
