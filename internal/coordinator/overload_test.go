package coordinator

import (
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// sendGathers asks the relay of conn for the reply of siteName, gatherCount times.
func sendGathers(t *testing.T, conn *transport.Conn, siteName string, gatherCount int) {
	t.Helper()
	ask := wire.AppendRequest(nil, &wire.Request{ProfileKey: []byte(commonProfile.Key())})
	gather := wire.AppendTarget(wire.AppendGatherPrefix(nil, queryTimeout, ask), wire.Target{Name: []byte(siteName)})
	for range gatherCount {
		if err := conn.Send(wire.KindGather, gather); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBurstFromIdleIsAnswered(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		var results []<-chan outcome
		for range 300 {
			results = append(results, c.startQuery(1, c.newQuery(rareProfile)))
		}
		for _, result := range results {
			c.requireFullAnswer(<-result, promptLatency)
		}
	})
}

func TestOverloadedSitesCauseNoEscalationAndLatencyRecovers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		// Each site serves 100 asks per second from one queue, and the load is ten times that.
		const serviceTime = 10 * time.Millisecond
		for _, site := range c.sites {
			var idleAt atomic.Int64
			site.setAskHandler(func(ask receivedAsk) {
				now := time.Now().UnixNano()
				for previous := idleAt.Load(); previous < now && !idleAt.CompareAndSwap(previous, now); {
					previous = idleAt.Load()
				}
				ask.sendReplyAfter(time.Duration(idleAt.Add(int64(serviceTime)) - now))
			})
		}
		var results []<-chan outcome
		for index := range 8000 {
			results = append(results, c.startQuery(index%len(c.coordinators), c.newQuery(rareProfile)))
			time.Sleep(serviceTime / 10)
		}
		time.Sleep(5 * time.Second)
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
		countByResult := map[string]int{}
		for _, result := range results {
			if actual := <-result; actual.err != nil {
				c.requireUnavailable(actual)
				countByResult["unavailable"]++
			} else {
				countByResult[actual.record.Decision.Status]++
			}
		}
		t.Log(countByResult)
		if countByResult[escalation] > 0 || countByResult[suggestion] == 0 {
			t.Errorf("results are %v, expected suggestions and no escalation", countByResult)
		}
	})
}

func TestRelaysWithABacklogCauseNoEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		// The relays never fall silent, but soon respond only to queries that have already closed.
		var results []<-chan outcome
		for step := range 60 {
			for _, index := range []int{0, 2, 3, 4, 5} {
				c.coordinators[index].extraDelay.Store(int64(step) * int64(50*time.Millisecond))
			}
			results = append(results, c.startQuery(1, c.newQuery(rareProfile)))
			time.Sleep(100 * time.Millisecond)
		}
		for _, result := range results {
			if actual := <-result; actual.err != nil {
				c.requireUnavailable(actual)
			} else {
				c.requireFullAnswer(actual, queryTimeout)
			}
		}
	})
}

func TestRelayThatRefusesGathersCausesNoEscalation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const relayGatherLimit = 1 << 15
		sendGathers(t, c.coordinators[5].connect(c.coordinators[2]), "unknown", relayGatherLimit)
		time.Sleep(100 * time.Millisecond)
		if actual := c.submit(rareProfile); actual.err != nil {
			c.requireUnavailable(actual)
		} else {
			c.requireFullAnswer(actual, queryTimeout)
		}
		time.Sleep(5 * time.Second)
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
	})
}

func TestSiteThatDoesNotReadBlocksNobody(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[emptySite].pause()
		conn := c.coordinators[5].connect(c.coordinators[2])
		// These asks exceed the buffers of the pipe and the relay's queue limit.
		for range 50 {
			sendGathers(t, conn, c.sites[emptySite].identity.Name, 500)
			time.Sleep(20 * time.Millisecond)
		}
		c.requireFullAnswer(c.submit(commonProfile), 200*time.Millisecond)
	})
}

func TestEntryThatDoesNotReadBlocksNobody(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		stuck := c.newNode(transport.RoleCoordinator, "r9-c0", "r9")
		conn, err := stuck.endpoint.Connect(c.ctx, c.coordinators[2].getPeer(), func(*transport.Conn) (transport.Handler, error) {
			return transport.Handler{OnMessage: func(transport.Kind, []byte) error { <-c.ctx.Done(); return nil }}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		for range 2 * pipeSegmentCount {
			sendGathers(t, conn, c.sites[rareHolder].identity.Name, 10)
			c.requireFullAnswer(c.submit(rareProfile), 200*time.Millisecond)
		}
	})
}
