package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyALossOfTimeIsReported(t *testing.T) {
	const start = 1_800_000_000_000
	for name, test := range map[string]struct {
		peerElapsed, sentAt, receivedAt time.Duration
		expected                        bool
	}{
		"a partition":              {time.Hour, time.Hour, time.Hour, false},
		"a drift":                  {time.Hour + 3*time.Second, time.Hour, time.Hour, false},
		"a pause before the reply": {time.Second, time.Second, time.Minute, false},
		"a slow request":           {time.Minute, time.Second, time.Minute, false},
		"a peer that lost time":    {time.Second, time.Hour, time.Hour, false},
		"a resume":                 {15 * time.Second, 12 * time.Second, 12 * time.Second, true},
	} {
		var clock peerClock
		if clock.addSample(start, 0, 0) || clock.addSample(0, 0, 0) || clock.addSample(start+test.peerElapsed.Milliseconds(), test.sentAt, test.receivedAt) != test.expected {
			t.Errorf("%s: expected a report only of the last sample, and %t there", name, test.expected)
		}
	}
}

func TestNodeWhoseClockLostTimeDoesNotCompleteABareMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	var lostTime atomic.Int64
	c.prepareServer = func(s *Server) {
		if getUptime := s.getUptime; s.options.Name == "store-0" {
			s.getUptime = func() time.Duration { return getUptime() - time.Duration(lostTime.Load()) }
		}
	}
	c.create()
	c.put(c.newClient(), "answer")
	c.stop(c.nodes[3:]...)
	pauseNodes(true, c.nodes[1:3]...)
	c.breakConnections(c.nodes[0])
	lostTime.Store(int64(time.Hour))
	pauseNodes(false, c.nodes[1:3]...)
	require.WaitUntil(t, testTimeout, "the node waits for a further peer", func() bool {
		err := c.nodes[0].CheckReady()
		return err != nil && strings.Contains(err.Error(), "needs 3 nodes that vote or have not restarted (has [store-1 store-2])")
	})
	c.start(c.nodes[3:]...)
	c.awaitReady(c.nodes...)
	c.expectSaved("answer")
}
