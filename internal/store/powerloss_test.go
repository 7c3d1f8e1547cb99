package store

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// syncBlocker keeps the end of a node's recovery from becoming durable.
type syncBlocker struct {
	node *testNode
	// syncedDisk is the disk after the latest fsync that the node knows to be complete.
	syncedDisk atomic.Pointer[crashableDisk]
	isBlocked  atomic.Bool
	endSyncs   func()
}

// startWithBlockedSync starts node. No fsync returns once it has recovered.
func (c *testCluster) startWithBlockedSync(node *testNode) *syncBlocker {
	ended, disk := make(chan struct{}), node.options.FileSystem.(*crashableDisk)
	blocker := &syncBlocker{node: node, endSyncs: sync.OnceFunc(func() { close(ended) })}
	c.prepareServer = func(server *Server) {
		blocker.syncedDisk.Store(disk.cloneSynced())
		server.syncer.sync = func() {
			server.syncDatabase()
			if synced := disk.cloneSynced(); !server.acceptor.IsRecovered() {
				blocker.syncedDisk.Store(synced)
				return
			}
			blocker.isBlocked.Store(true)
			<-ended
			runtime.Goexit() // A return would send the held replies.
		}
	}
	c.start(node)
	c.prepareServer = nil
	c.test.Cleanup(blocker.endSyncs)
	return blocker
}

func (b *syncBlocker) cutPower() {
	b.endSyncs()
	b.node.stop()
	b.node.options.FileSystem = b.syncedDisk.Load()
}

func TestPowerLossBeforeARecoveryIsSynced(t *testing.T) {
	for name, stopNodes := range map[string]func(*testCluster, ...*testNode){"intact disk": (*testCluster).stop, "empty disk": (*testCluster).wipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			stopNodes(c, c.nodes[0])
			c.putOnce("earlier")
			blocker := c.startWithBlockedSync(c.nodes[0])
			require.WaitUntil(t, testTimeout, "the node has recovered", blocker.isBlocked.Load)

			// The node must not complete a majority with a state that it can still lose.
			c.stop(c.nodes[1])
			c.expectUnavailable("never submitted")
			blocker.cutPower()
			c.start(c.nodes[:2]...)
			c.expectIntactStore()
		})
	}
}

func TestPowerLossBeforeAColdStartIsSynced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.putOnce("earlier")
	c.stop(c.nodes...)
	var blockers []*syncBlocker
	for _, node := range c.nodes {
		blockers = append(blockers, c.startWithBlockedSync(node))
	}
	require.WaitUntil(t, testTimeout, "a node has recovered", func() bool {
		return slices.ContainsFunc(blockers, func(blocker *syncBlocker) bool { return blocker.isBlocked.Load() })
	})
	c.expectUnavailable("never submitted")
	for _, blocker := range blockers {
		blocker.cutPower()
	}
	c.start(c.nodes...)
	c.expectIntactStore()
}

func (c *testCluster) expectIntactStore() {
	c.awaitReady(c.nodes...)
	c.expectSaved("earlier")
	c.expectLossReport(false)
	c.stop(c.nodes[2])
	c.putOnce("later")
	c.expectSaved("later")
}
