package raftstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/transport"
)

// The write is on the leader and one follower. That follower returns without it
// while the leader is down, and could elect the third node, which lacks it too.
func TestLostDiskCannotElectLeaderWithoutTheWrite(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestored=", isRestored), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			restores := map[*testNode]func(){}
			for _, node := range c.nodes {
				restores[node] = c.backUp(node)
			}
			c.start(c.nodes...)
			c.awaitReady(c.nodes...)
			client := c.newClient()
			leader, followers := c.awaitLeader()
			c.isolate(followers[1])
			c.put(client, "key")
			c.stop(leader, followers[0])
			if c.wipe(followers[0]); isRestored {
				restores[followers[0]]()
			}
			// Closing the connections discards the entries that the partition held back.
			followers[1].options.Endpoint.SetPeerCheck(func(*transport.Conn) error { return transport.ErrClosed })
			followers[1].options.Endpoint.SetPeerCheck(nil)
			c.partition(nil)
			c.start(followers[0])
			c.expectUnavailable(client, "key")
			c.start(leader)
			c.expectSaved(client, "key")
			c.awaitReady(c.nodes...)
		})
	}
}

func TestColdStartWaitsForEveryNodeAndAdoptsTheMostCompleteLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	client := c.newClient()
	c.stop(c.nodes[3:]...)
	c.put(client, "key")
	c.stop(c.nodes...)
	c.wipe(c.nodes[1:3]...)
	c.start(c.nodes[1:]...)
	c.expectUnavailable(client, "key")
	c.start(c.nodes[0])
	c.expectSaved(client, "key")
	c.awaitReady(c.nodes...)
	c.stop(c.nodes[0])
	c.expectSaved(client, "key")
}

func TestRecoveryNodeCountStartsWithFewerNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	client := c.newClient()
	c.put(client, "before")
	c.stop(c.nodes...)
	for _, node := range c.nodes[:3] {
		node.options.RecoveryNodeCount = 3
	}
	c.start(c.nodes[:3]...)
	c.expectSaved(client, "before")
	c.put(client, "after")
	c.start(c.nodes[3])
	c.awaitReady(c.nodes[:4]...)
}

func TestLeaderRefillsFollowersThatLostTheirDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	client := c.newClient()
	c.put(client, "key")
	leader, followers := c.awaitLeader()
	for _, pair := range [][]*testNode{followers[:2], followers[2:]} {
		c.stop(pair...)
		c.wipe(pair...)
		c.start(pair...)
		c.awaitReady(pair...)
	}
	c.stop(leader)
	c.expectSaved(client, "key")
}

func TestOnlyInitCreatesCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.wipe(c.nodes...)
	c.start(c.nodes...)
	for _, node := range c.nodes {
		c.waitUntil("the node asks for init", func() bool { return errors.Is(node.CheckReadiness(), ErrNotInitialized) })
	}
	c.stop(c.nodes[1])
	c.check(Init(c.nodes[1].options))
	c.start(c.nodes[1])
	c.awaitReady(c.nodes...)
	client := c.newClient()
	c.put(client, "key")

	c.stop(c.nodes...)
	if err := Init(c.nodes[0].options); !errors.Is(err, ErrAlreadyInitialized) {
		t.Fatalf("second Init returned %v, expected ErrAlreadyInitialized", err)
	}
	c.wipe(c.nodes[0])
	c.check(Init(c.nodes[0].options))
	c.start(c.nodes...)
	c.expectSaved(client, "key")
}

func TestRecoveryFiltersMessages(t *testing.T) {
	floor := position{Term: 4, Index: 10}
	warm := recovery{hasFloor: true, floorTerm: 5, floor: floor}
	cold, complete := warm, warm
	cold.isCold, complete.isComplete = true, true
	for name, test := range map[string]struct {
		state     recovery
		kind      raftpb.MessageType
		term      uint64
		last      position
		isAllowed bool
	}{
		"append without a floor":            {recovery{}, raftpb.MsgApp, 6, floor, false},
		"vote without a floor":              {recovery{}, raftpb.MsgVote, 6, floor, false},
		"append while catching up":          {warm, raftpb.MsgApp, 6, floor, true},
		"vote while catching up":            {warm, raftpb.MsgVote, 6, floor, false},
		"transfer while catching up":        {cold, raftpb.MsgTimeoutNow, 6, floor, false},
		"cold vote for the floor":           {cold, raftpb.MsgVote, 6, floor, true},
		"cold vote for a shorter log":       {cold, raftpb.MsgVote, 6, position{Term: 4, Index: 9}, false},
		"cold pre-vote for an older term":   {cold, raftpb.MsgPreVote, 6, position{Term: 3, Index: 99}, false},
		"second vote in the floor's term":   {complete, raftpb.MsgVote, 5, floor, false},
		"vote after recovery in a new term": {complete, raftpb.MsgVote, 6, floor, true},
	} {
		message := &raftpb.Message{Type: &test.kind, Term: &test.term, LogTerm: &test.last.Term, Index: &test.last.Index}
		if isAllowed := test.state.allows(message); isAllowed != test.isAllowed {
			t.Errorf("%s: allowed is %v, expected %v", name, isAllowed, test.isAllowed)
		}
	}
}

// Each step harms up to two nodes, the leader more often than not, and sometimes
// stops all five.
func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	restores := map[*testNode]func(){}
	for _, node := range c.nodes {
		node.options.RetainedLogBytes = 2 << 10
		restores[node] = c.backUp(node)
	}
	c.start(c.nodes...)
	workload := kvtest.StartWorkload(t, []kv.Client{c.newClient(), c.newClient(), c.newClient()})
	for _, step := range rand.Perm(8) {
		c.awaitReady(c.nodes...)
		workload.AwaitWrites(20)
		leader, followers := c.awaitLeader()
		rand.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		victims := []*testNode{leader, followers[0]}
		if rand.IntN(3) == 0 {
			victims[0] = followers[1]
		}
		t.Logf("step %d harms %s and %s", step, victims[0].name, victims[1].name)
		if step < 2 {
			c.isolate(victims...)
			workload.AwaitWrites(20)
			c.partition(nil)
			continue
		}
		stopped := victims
		if step >= 6 {
			stopped = c.nodes
		}
		c.stop(stopped...)
		for _, victim := range victims {
			switch rand.IntN(3) {
			case 0:
				c.wipe(victim)
			case 1:
				restores[victim]()
			default:
				restores[victim] = c.backUp(victim)
			}
		}
		if step < 4 {
			workload.AwaitWrites(20)
		}
		c.start(stopped...)
	}
	c.awaitReady(c.nodes...)
	workload.StopAndCheck()
}
