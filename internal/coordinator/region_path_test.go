package coordinator

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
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

// addBackupPath reconnects the nodes of r0 and of its backup region r1, and returns the state that pauses the connections between the two.
func (c *cluster) addBackupPath() *pauseState {
	path := &pauseState{}
	synctest.Wait()
	for regionIndex, otherPrefix := range []string{"r1-", "r0-"} {
		for _, n := range c.listRegionNodes(regionIndex) {
			dial := n.endpoint.Dial
			n.endpoint.Dial = func(ctx context.Context, peer transport.Peer) (net.Conn, error) {
				conn, err := dial(ctx, peer)
				if err != nil || !strings.HasPrefix(peer.Name, otherPrefix) {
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

// isEscalatedAtPathFailure reports whether a query that starts at r1-c0 as the path to r0 fails is saved as an escalation.
func (c *cluster) isEscalatedAtPathFailure() bool {
	c.makeFirstSiteDecisive()
	path := c.addBackupPath()
	c.requireFullAnswer(<-c.startQuery(2, c.newQuery(rareProfile)), gatherDeadline)
	path.pause()
	defer path.resume()
	result := <-c.startQuery(2, c.newQuery(rareProfile))
	return result.record != nil && result.record.Decision.Status == escalation
}

func TestNearWitnessPreventsEscalationAtPathFailure(t *testing.T) {
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(t *testing.T, c *cluster) {
		if c.isEscalatedAtPathFailure() {
			t.Error("the query was saved as an escalation, expected ErrUnavailable")
		}
	})
}

func TestKnownIssueDistantWitness(t *testing.T) {
	var isEscalated bool
	t.Cleanup(func() { require.KnownIssue(t, isEscalated, false, true) })
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion, coordinatorDelay: 70 * time.Millisecond}, func(_ *testing.T, c *cluster) {
		isEscalated = c.isEscalatedAtPathFailure()
	})
}
