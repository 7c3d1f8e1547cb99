package coordinator

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// pathConn transfers no bytes while path is paused.
type pathConn struct {
	net.Conn
	path   *pauseState
	closed <-chan struct{}
}

func (c pathConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.path.awaitResume(c.closed)
	return count, err
}

func (c pathConn) Write(data []byte) (int, error) {
	c.path.awaitResume(c.closed)
	return c.Conn.Write(data)
}

// addPaths reconnects the nodes, and returns the state that pauses the connections between r0 and the next regionCount regions.
// The first of those is its backup region.
func (c *cluster) addPaths(regionCount int) *pauseState {
	path := &pauseState{}
	synctest.Wait()
	for regionIndex := range regionCount + 1 {
		otherNames := regexp.MustCompile("^r0-")
		if regionIndex == 0 {
			otherNames = regexp.MustCompile(fmt.Sprintf("^r[1-%d]-", regionCount))
		}
		for _, n := range c.listRegionNodes(regionIndex) {
			dial := n.endpoint.Dial
			n.endpoint.Dial = func(ctx context.Context, peer transport.Peer) (net.Conn, error) {
				conn, err := dial(ctx, peer)
				if err != nil || !otherNames.MatchString(peer.Name) {
					return conn, err
				}
				return pathConn{Conn: conn, path: path, closed: conn.(*pipeEnd).closed}, nil
			}
		}
	}
	for _, coordinator := range c.coordinators {
		coordinator.resetConnections()
	}
	time.Sleep(3 * offlineTime)
	return path
}

// startQueryAtPathFailure pauses the paths between r0 and the next regionCount regions, and starts a query at r1-c0 that needs a site of r0.
func (c *cluster) startQueryAtPathFailure(regionCount int) (*pauseState, <-chan outcome) {
	c.makeFirstSiteDecisive()
	path := c.addPaths(regionCount)
	c.requireFullAnswer(<-c.startQuery(2, c.newQuery(rareProfile)), gatherDeadline)
	c.sites[0].addAskDelay(300 * time.Millisecond)
	path.pause()
	return path, c.startQuery(2, c.newQuery(rareProfile))
}

func TestPathFailureSavesNoEscalationAtAnyDistance(t *testing.T) {
	for _, delay := range []time.Duration{0, 40 * time.Millisecond, 70 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion, coordinatorDelay: delay}, func(_ *testing.T, c *cluster) {
				path, results := c.startQueryAtPathFailure(1)
				defer path.resume()
				c.requireUnavailable(<-results)
			})
		})
	}
}

// Only the last regions still reach r0, so the first witnesses behind the entry report nothing.
func TestFailureOfSeveralPathsSavesNoEscalation(t *testing.T) {
	runTopology(t, topology{regionCount: 8, sitesPerRegion: sitesPerRegion}, func(_ *testing.T, c *cluster) {
		path, results := c.startQueryAtPathFailure(4)
		defer path.resume()
		c.requireUnavailable(<-results)
	})
}

// The path returns before the deadline, but the site's reply misses even the wait for a verdict.
func TestBriefPathFailureSavesNoEscalation(t *testing.T) {
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(_ *testing.T, c *cluster) {
		path, results := c.startQueryAtPathFailure(1)
		c.sites[0].addAskDelay(300 * time.Millisecond)
		time.AfterFunc(gatherDeadline-100*time.Millisecond, path.resume)
		c.requireUnavailable(<-results)
	})
}

// The site's reply arrives after the deadline, while the query still awaits a verdict on that site.
func TestReplyAfterABriefPathFailureCompletesTheAnswer(t *testing.T) {
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(_ *testing.T, c *cluster) {
		path, results := c.startQueryAtPathFailure(1)
		time.AfterFunc(gatherDeadline-100*time.Millisecond, path.resume)
		c.requireFullAnswer(<-results, gatherDeadline+400*time.Millisecond)
	})
}

// The relays of r0 respond between two stalls, so the entry asks no witness, and the site's reply waits in the second stall.
func TestLossyPathSavesNoEscalation(t *testing.T) {
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(_ *testing.T, c *cluster) {
		path, results := c.startQueryAtPathFailure(1)
		defer path.resume()
		time.Sleep(400 * time.Millisecond)
		path.resume()
		time.Sleep(50 * time.Millisecond)
		path.pause()
		c.requireUnavailable(<-results)
	})
}

// The sites were down for most of the query, so their return must not turn its escalation into an error at the deadline.
func TestRegionThatReturnsAtTheDeadlineFailsNoQuery(t *testing.T) {
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(t *testing.T, c *cluster) {
		c.makeFirstSiteDecisive()
		c.sites[0].addAskDelay(300 * time.Millisecond)
		for returnTime := 1500 * time.Millisecond; returnTime < gatherDeadline; returnTime += 50 * time.Millisecond {
			for _, n := range c.listRegionNodes(0) {
				n.kill()
			}
			time.Sleep(100 * time.Millisecond)
			results := c.startQuery(4, c.newQuery(rareProfile))
			time.Sleep(returnTime)
			for _, coordinator := range c.coordinators[:2] {
				coordinator.start()
			}
			for _, site := range c.sites[:sitesPerRegion] {
				site.start()
			}
			if result := <-results; result.err != nil {
				t.Errorf("with a return after %v the query failed: %v", returnTime, result.err)
			}
			time.Sleep(3 * offlineTime)
		}
	})
}

// The entry has given up the silent relays of r0, and the backup relay's timeout precedes its next presence.
func TestLongPathFailureSavesNoEscalationWithAShortTimeout(t *testing.T) {
	for timeout := 1400 * time.Millisecond; timeout <= 1700*time.Millisecond; timeout += 100 * time.Millisecond {
		t.Run(timeout.String(), func(t *testing.T) {
			runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(_ *testing.T, c *cluster) {
				c.makeFirstSiteDecisive()
				path := c.addPaths(1)
				path.pause()
				defer path.resume()
				time.Sleep(6 * time.Second)
				query := c.newQuery(rareProfile)
				query.Timeout = timeout
				c.requireUnavailable(<-c.startQuery(2, query))
			})
		})
	}
}
