package store

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestIsDispensable(t *testing.T) {
	// Each letter is a member: the node itself (*), voting, voting but stopping, recovering, timed out,
	// voting but not yet connected to member 0 (u), or absent (-).
	statesByLetter := map[rune]stopState{
		'v': {IsRunning: true, IsVoting: true}, 's': {IsRunning: true, IsVoting: true, IsStopping: true},
		'r': {IsRunning: true, IsRecovering: true}, 't': {IsRunning: true}, 'u': {IsRunning: true, IsVoting: true},
	}
	names := []string{"store-0", "store-1", "store-2", "store-3", "store-4"}
	for members, expected := range map[string]bool{
		"*vvvv": true, "*vvv-": true, "*vv--": false, "*vvr-": false, "*vv": true, "*v-": false,
		"*svv-": true, "s*vv-": false, "s*vvv": true, "ss*vv": false,
		"ssss*": true, "ss*--": true, "ss*": true, "*v---": true, "*----": true,
		"v*su-": false, "v*sv-": true, "v*vuv": true, "v*u": false, "ss*t-": false, "*vvt-": false, "*vvvt": true,
	} {
		var states []stopState
		var selfIndex int
		for index, letter := range members {
			state := statesByLetter[letter]
			state.ConnectedPeers = slices.Delete(slices.Clone(names[:len(members)]), index, index+1)
			if letter == 'u' {
				state.ConnectedPeers = state.ConnectedPeers[1:]
			}
			states = append(states, state)
			if letter == '*' {
				selfIndex = index
			}
		}
		if actual := isDispensable(names[:len(members)], selfIndex, states); actual != expected {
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

func TestRollingRestartOfABareMajority(t *testing.T) {
	t.Parallel()
	c := startClusterOnRealDisks(t, 3)
	c.waitUntilConnected(c.nodes[0], 2)
	c.waitUntilConnected(c.nodes[1], 2)
	c.stop(c.nodes[2])
	c.putOnce("answer")
	// This is the state in which the restart of node 0 leaves node 1.
	node := c.nodes[1]
	node.acceptor.Interrupt(node.acceptor.GetVotingSession())
	node.waitUntilDispensable(t.Context())
	c.stop(node)
	c.start(node)
	c.expectSaved("answer")
}

func TestSealNamesTheBestPeersThatCompleteAQuorum(t *testing.T) {
	// Each letter is a member in one poll: voting, recovering, timed out, or the node itself or absent (-).
	statesByLetter := map[rune]stopState{'v': {IsRunning: true, IsVoting: true}, 'r': {IsRunning: true, IsRecovering: true}, 't': {IsRunning: true}}
	for polls, expected := range map[string]string{
		"-vv--": "bc", "-tt--": "bc", "-trv-": "dc", "-tvv- -ttt-": "cd", "-vvt- --tt-": "cd", "-vvv-": "bc", "-v- -t-": "b", "---": "",
	} {
		ranks := peerRanks{}
		var members []string
		for poll := range strings.FieldsSeq(polls) {
			members = strings.Split("abcde"[:len(poll)], "")
			var states []stopState
			for _, letter := range poll {
				states = append(states, statesByLetter[letter])
			}
			ranks.update(members, states)
		}
		if actual := strings.Join(ranks.selectSealPeers(members), ""); actual != expected {
			t.Errorf("after the polls %q the seal names %q, expected %q", polls, actual, expected)
		}
	}
}

func TestCleanRestartBesideASlowPeerOfABareMajority(t *testing.T) {
	for name, slowDown := range map[string]func(peer *testNode){
		"no reply in time": func(peer *testNode) { peer.isPaused.Store(true) },
		"a stalled fsync": func(peer *testNode) {
			peer.syncTimer.mutex.Lock()
			defer peer.syncTimer.mutex.Unlock()
			peer.syncTimer.longest[0], peer.syncTimer.windowStart = maxReadySync, time.Now()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterOnRealDisks(t, 3)
			peer, node := c.nodes[0], c.nodes[1]
			c.waitUntilConnected(node, 2)
			c.stop(c.nodes[2])
			c.putOnce("answer")
			slowDown(peer)
			node.waitUntilDispensable(t.Context())
			peer.isPaused.Store(false)
			c.stop(node)
			c.start(node)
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
