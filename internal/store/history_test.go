package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (c *testCluster) createBackup(node *testNode) string {
	directory := filepath.Join(c.test.TempDir(), "backup")
	require.NoError(c.test, Backup(c.test.Context(), node.options, node.endpoint, directory, testBackupSecret))
	return directory
}

func (c *testCluster) restoreNode(node *testNode, backupDirectory string) {
	c.wipe(node)
	require.NoError(c.test, Restore(c.test.Context(), node.options, backupDirectory, testBackupSecret))
}

// writeHistory saves "answer", and writes two registers versionCount times, all with data.
func (c *testCluster) writeHistory(data string, versionCount int) {
	ctx, stopClient := context.WithCancel(c.newContext(testTimeout))
	defer stopClient()
	client := storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, "client"), c.peers)
	require.Value(kvtest.Put(ctx, client, "answer", kv.Value{Body: []byte(data)}))
	for range versionCount {
		c.setRegister(client, "site/north/budget", data)
		c.setRegister(client, "directory/tokens", data)
	}
	c.awaitCopies(c.nodes...)
}

// expectForeignBackupToChangeNothing restores node 0 from backupDirectory, after writeHistory("confirmed").
func (c *testCluster) expectForeignBackupToChangeNothing(backupDirectory string) {
	c.restoreNode(c.nodes[0], backupDirectory)
	c.awaitRefill(c.nodes[0], c.startWithRefills(c.nodes[0]))
	// Every quorum now includes the restored node.
	c.stop(c.nodes[protocol.GetQuorumSize(len(c.nodes)):]...)
	c.expectValue("answer", kv.Value{Body: []byte("confirmed")})
	client, ctx := c.newClient(), c.newContext(testTimeout)
	budget, tokens := require.Value(client.ReadRegister(ctx, "site/north/budget")), require.Value(client.SyncDirectory(ctx)).Registers["directory/tokens"]
	if string(budget.Data) != "confirmed" || string(tokens.Data) != "confirmed" {
		c.test.Errorf("the budget is %q and the tokens are %q, expected the confirmed ones", budget.Data, tokens.Data)
	}
}

func TestBackupOfAbandonedHistoryChangesNoConfirmedWrite(t *testing.T) {
	for _, restartCount := range []int{0, 6} {
		t.Run(fmt.Sprint(restartCount, " restarts of one node"), func(t *testing.T) {
			t.Parallel()
			c := startClusterOnRealDisks(t, 5)
			var earlierBackups []string
			for _, node := range c.nodes {
				earlierBackups = append(earlierBackups, c.createBackup(node))
			}
			for range restartCount {
				c.restart(c.nodes[0])
			}
			c.writeHistory("abandoned", 3)
			abandonedBackup := c.createBackup(c.nodes[0])
			c.stop(c.nodes...)
			for index, node := range c.nodes {
				c.restoreNode(node, earlierBackups[index])
			}
			c.start(c.nodes...)
			c.awaitReady(c.nodes...)
			c.writeHistory("confirmed", 1)

			// A backup from before the fork is only an old disk.
			c.restoreNode(c.nodes[1], earlierBackups[1])
			c.start(c.nodes[1])
			c.awaitReady(c.nodes[1])
			c.expectForeignBackupToChangeNothing(abandonedBackup)
		})
	}
}

func TestBackupOfAnotherStoreChangesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	staging, production := startClusterOnRealDisks(t, 3), startClusterOnRealDisks(t, 3)
	staging.restartEachNode()
	staging.writeHistory("staging", 3)
	stagingBackup := staging.createBackup(staging.nodes[0])
	production.writeHistory("confirmed", 1)

	// In a cold start no majority votes, so the nodes cannot tell which disks are the right ones.
	production.stop(production.nodes...)
	production.restoreNode(production.nodes[0], stagingBackup)
	production.start(production.nodes...)
	require.WaitUntil(t, testTimeout, "a node names the foreign peer", func() bool {
		err := production.nodes[1].CheckReady()
		return errors.Is(err, node.ErrNeedsOperator) && strings.Contains(err.Error(), "[store-0]")
	})
	production.wipe(production.nodes[0])
	production.start(production.nodes[0])
	production.awaitReady(production.nodes...)
	production.expectForeignBackupToChangeNothing(stagingBackup)
}

func TestSecondProcessWaitsUntilFirstStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	original := c.nodes[0]
	clone := &testNode{options: original.options, endpoint: c.newEndpoint(transport.RoleStore, original.options.Name)}
	clone.options.FileSystem = original.options.FileSystem.(*crashableDisk).cloneSynced()
	sessionID := original.acceptor.GetVotingSession()
	c.start(clone)
	require.WaitUntil(t, testTimeout, "the clone names the cause", func() bool { return errors.Is(clone.CheckReady(), errDuplicateProcess) })
	c.put(c.newClient(), "answer")
	if original.acceptor.GetVotingSession() != sessionID {
		t.Error("the clone forced the original into a recovery")
	}
	c.stop(original)
	c.awaitReady(clone)
	if clone.database.Get([]byte("hvanswer")) == nil {
		t.Error("the clone votes without the saved value")
	}
}

func TestVotingProcessIsUnreadyOnceItsPeersServeAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	original := c.nodes[0]
	// The other process holds a peer's lease, as after a pause of the original.
	other := require.Value(c.newEndpoint(transport.RoleStore, original.options.Name).Connect(t.Context(), c.peers[1], nil))
	c.nodes[1].peers.getPeer(original.options.Name).lease.holder.Store(other)
	require.WaitUntil(t, testTimeout, "the original names the cause", func() bool { return errors.Is(original.CheckReady(), errDuplicateProcess) })
	other.Close(nil)
	c.awaitReady(original)
}
