package relay

import (
	"testing"
	"time"
)

func TestBacklogIsAQueueThatKeepsGrowing(t *testing.T) {
	for name, test := range map[string]struct {
		latenciesMillis []int
		expected        bool
	}{
		"steady growth":                  {[]int{80, 90, 100, 110}, true},
		"growth with alternating copies": {[]int{80, 95, 90, 105, 100, 115}, true},
		"constant delay with jitter":     {[]int{300, 301, 302, 303, 301, 303}, false},
		"queue that drains":              {[]int{300, 250, 200, 150, 100}, false},
		"two short queues":               {[]int{80, 90, 100, 20, 80, 90, 100}, false},
	} {
		var stream siteFlow
		now := time.Second
		for _, latencyMillis := range append([]int{20}, test.latenciesMillis...) {
			requestID := stream.recordRequest(1, 0, now)
			stream.recordReply(requestID, now+time.Duration(latencyMillis)*time.Millisecond)
			now += 100 * time.Millisecond
		}
		if hasBacklog := now < stream.backlogEndsAt; hasBacklog != test.expected {
			t.Errorf("%s: hasBacklog is %v, expected %v", name, hasBacklog, test.expected)
		}
	}
}
