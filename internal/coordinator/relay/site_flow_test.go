package relay

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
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
			stream.recordReplies(requestID, 1, now+time.Duration(latencyMillis)*time.Millisecond)
			now += 100 * time.Millisecond
		}
		if hasBacklog := now < stream.backlogEndsAt; hasBacklog != test.expected {
			t.Errorf("%s: hasBacklog is %v, expected %v", name, hasBacklog, test.expected)
		}
	}
}

// A narrow uplink needs 1.2 s for the replies to each round of 8 scatters. Two rounds are 3 s apart, and three more form a queue.
func TestKnownIssueSlowRoundsCountAsTheSitesOwnDelay(t *testing.T) {
	const roundSize, roundTime = 8, 1200 * time.Millisecond
	hasQueueAfter := func(earlierSendTimes ...time.Duration) bool {
		var stream siteFlow
		sendRound := func(sentAt time.Duration) {
			for range roundSize {
				stream.recordRequest(stream.lastRequestID+1, 0, sentAt)
			}
		}
		receiveRound := func(now time.Duration) {
			for range roundSize {
				stream.recordReplies(stream.acknowledgedID+1, 1, now)
			}
		}
		sendRound(time.Second)
		receiveRound(time.Second + 20*time.Millisecond)
		for _, sentAt := range earlierSendTimes {
			sendRound(sentAt)
			receiveRound(sentAt + roundTime)
		}
		for index := range 3 {
			sendRound(8*time.Second + time.Duration(index)*300*time.Millisecond)
		}
		receiveRound(8*time.Second + roundTime)
		return stream.hasAdvancingQueue(10 * time.Second)
	}
	require.Equal(t, hasQueueAfter(), true)
	require.KnownIssue(t, hasQueueAfter(2*time.Second, 5*time.Second), true, false)
}
