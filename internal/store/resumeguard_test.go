package store

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// breakConnections closes the connections between nodes and all others, as their resume from one memory snapshot does.
func (c *testCluster) breakConnections(nodes ...*testNode) {
	for key := range c.streams.Range {
		if stream := key.(*pausableConn); slices.Contains(nodes, stream.sender) != slices.Contains(nodes, stream.receiver) {
			_ = stream.Close()
		}
	}
}

// readOnNewConnection returns the status of a read under the node's own vector.
func (c *testCluster) readOnNewConnection(nodeIndex int) protocol.Status {
	return c.sendRequest(transport.RoleCoordinator, nodeIndex, protocol.Request{Operation: protocol.OperationRead, Vector: c.nodes[nodeIndex].acceptor.NewPullRequest("store-0").Vector, Key: "vanswer"}).Status
}

func pauseNodes(isPaused bool, nodes ...*testNode) {
	for _, node := range nodes {
		node.isPaused.Store(isPaused)
	}
}

func TestResumedNodeAnswersNothingBeforeItHasRecovered(t *testing.T) {
	for name, resumedCount := range map[string]int{"one node": 1, "two nodes of a group snapshot": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			pauseNodes(true, c.nodes[resumedCount:]...)
			c.breakConnections(c.nodes[:resumedCount]...)
			if status := c.readOnNewConnection(0); status != protocol.StatusUnavailable {
				t.Errorf("the resumed node replied with status %d before it had reached a quorum", status)
			}
			pauseNodes(false, c.nodes...)
			c.awaitReady(c.nodes...)
		})
	}
}

func TestMajorityServesAfterLosingEveryConnection(t *testing.T) {
	c := startCluster(t, 5)
	c.put(c.newClient(), "answer")
	c.stop(c.nodes[3:]...)
	for _, node := range c.nodes[:3] {
		c.breakConnections(node)
	}
	c.put(c.newClient(), "later")
	c.expectSaved("answer")
}

func TestNewConnectionBesidePausedMinorityNeedsNoRecovery(t *testing.T) {
	c := startCluster(t, 5)
	node := c.nodes[0]
	require.WaitUntil(t, testTimeout, "the node is connected to its running peers", func() bool {
		return node.peers.getPeer("store-1").admittedConn.Load() != nil && node.peers.getPeer("store-2").admittedConn.Load() != nil
	})
	sessionID := node.acceptor.GetVotingSession()
	pauseNodes(true, c.nodes[3:]...)
	if status := c.readOnNewConnection(0); status == protocol.StatusUnavailable || node.acceptor.GetVotingSession() != sessionID {
		t.Errorf("the node replied with status %d, or recovered again", status)
	}
}

func TestBackupWaitsForSlowPeers(t *testing.T) {
	t.Parallel()
	c := startClusterOnRealDisks(t, 3)
	pauseNodes(true, c.nodes[1:]...)
	time.AfterFunc(probeTimeout+time.Second, func() { pauseNodes(false, c.nodes...) })
	c.createBackup(c.nodes[0])
	require.Equal(t, c.nodes[1].isPaused.Load(), false)
}

func TestNewClientDoesNotStopNodeThatReachesNoPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	node := c.nodes[0]
	request := protocol.AppendRequest(nil, &protocol.Request{Operation: protocol.OperationRead, Vector: c.getVector(), Key: "vanswer"})
	connect := func() (getStatus func() protocol.Status) {
		conn := require.Value(c.newEndpoint(transport.RoleCoordinator, "client").Connect(t.Context(), c.peers[0], nil))
		return func() protocol.Status {
			return require.Value(protocol.ParseReply(require.Value(conn.Call(c.newContext(testTimeout), protocol.KindRequest, request)))).Status
		}
	}
	getEarlierStatus := connect()
	require.WaitUntil(t, testTimeout, "the first connection is served", func() bool { return getEarlierStatus() != protocol.StatusUnavailable })
	sessionID := node.acceptor.GetVotingSession()
	pauseNodes(true, c.nodes[1:]...)
	if nonMember, err := c.newEndpoint(transport.RoleStore, "store-9").Connect(t.Context(), c.peers[0], nil); err == nil {
		_, err = nonMember.Call(c.newContext(testTimeout), protocol.KindMembership, nil)
		require.ErrorContains(t, err, "does not reach a majority")
	}
	getLaterStatus := connect()
	if later, earlier := getLaterStatus(), getEarlierStatus(); later != protocol.StatusUnavailable || earlier == protocol.StatusUnavailable || node.acceptor.GetVotingSession() != sessionID {
		t.Errorf("the new connection has status %d and the earlier one %d, expected only the earlier one to be served, without a recovery", later, earlier)
	}
	pauseNodes(false, c.nodes...)
	require.WaitUntil(t, testTimeout, "the new connection is served", func() bool { return getLaterStatus() != protocol.StatusUnavailable })
}
