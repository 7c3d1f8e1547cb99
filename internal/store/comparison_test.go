package store

import (
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestComparisonFillsGapBehindTheCursors(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, node := range c.nodes {
		node.options.limits = acceptor.DefaultLimits()
		node.options.limits.PageEntryCount = 10
	}
	c.create()
	c.fill(20, c.nodes...)
	c.putOnce("answer")
	c.fill(30, c.nodes...)
	c.awaitCopies(c.nodes...)
	damaged, headerKey := c.nodes[0], []byte("hvanswer")
	// The pullers' cursors are durable after a restart.
	c.restartEachNode()
	c.stop(damaged)
	require.NoError(t, updateDatabase(damaged.options, damaged.options.getDatabasePath(), func(storage *database) error {
		storage.mutex.Lock()
		defer storage.mutex.Unlock()
		storage.mergeJournal()
		storage.addToBatch(acceptor.Write{Key: headerKey})
		return nil
	}))
	c.start(damaged)
	c.awaitReady(damaged)
	if damaged.database.Get(headerKey) != nil {
		t.Fatal("the node has no gap")
	}
	(&puller{server: damaged.Server, peerName: "store-1", link: damaged.peers.getPeer("store-1").link.Load()}).compareLog(c.newContext(testTimeout), 0)
	if damaged.database.Get(headerKey) == nil {
		t.Error("the node still lacks the record")
	}
}
