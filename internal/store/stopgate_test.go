package store

import (
	"fmt"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestIsDispensable(t *testing.T) {
	// Each letter is a member: the node itself (*), voting, voting but stopping, recovering, or absent (-).
	statesByLetter := map[rune]stopState{'v': {IsVoting: true}, 's': {IsVoting: true, IsStopping: true}, 'r': {IsRecovering: true}}
	for members, expected := range map[string]bool{
		"*vvvv": true, "*vvv-": true, "*vv--": false, "*vvr-": false, "*vv": true, "*v-": false,
		"*svv-": true, "s*vv-": false, "s*vvv": true, "ss*vv": false,
		"ssss*": true, "ss*--": true, "ss*": true, "*v---": true, "*----": true,
	} {
		var states []stopState
		var selfIndex int
		for index, letter := range members {
			states = append(states, statesByLetter[letter])
			if letter == '*' {
				selfIndex = index
			}
		}
		if actual := isDispensable(selfIndex, states); actual != expected {
			t.Errorf("isDispensable(%s) is %t, expected %t", members, actual, expected)
		}
	}
}

func TestSimultaneousRestartsBesideADeadNodeKeepTheQuorum(t *testing.T) {
	c := startCluster(t, 5)
	c.stop(c.nodes[4])
	for _, node := range c.nodes[:4] {
		c.waitUntilConnected(node, 3)
	}
	bystander := c.nodes[3].acceptor
	sessionID := bystander.GetVotingSession()
	var restarts sync.WaitGroup
	for _, node := range c.nodes[:3] {
		restarts.Go(func() {
			node.waitUntilDispensable(t.Context())
			c.stop(node)
			c.start(node)
		})
	}
	restarts.Wait()
	c.awaitReady(c.nodes[:4]...)
	// A node that loses the connections to a majority recovers in a new session.
	require.Equal(t, bystander.GetVotingSession(), sessionID)
}

func TestCleanRestartOfOneNodeOfABareMajority(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startClusterOnRealDisks(t, nodeCount)
			node := c.nodes[0]
			c.waitUntilConnected(node, nodeCount-1)
			c.stop(c.nodes[nodeCount/2+1:]...)
			c.put(c.newClient(), "answer")
			node.waitUntilDispensable(t.Context())
			c.stop(node)
			c.start(node)
			c.put(c.newClient(), "later")
			c.expectSaved("answer")
		})
	}
}

// waitUntilConnected waits until node has dialed peerCount running peers.
func (c *testCluster) waitUntilConnected(node *testNode, peerCount int) {
	require.WaitUntil(c.test, testTimeout, "the node is connected to its peers", func() bool {
		connectedCount := 0
		for _, peer := range c.peers {
			if conn := node.peers.getPeer(peer.Name).admittedConn.Load(); conn != nil && conn.Err() == nil {
				connectedCount++
			}
		}
		return connectedCount == peerCount
	})
}
