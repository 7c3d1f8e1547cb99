package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/reconfigure"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (c *testCluster) readRestoreVersion() uint64 {
	return require.Value(c.newClient().SyncDirectory(c.newContext(testTimeout))).Registers[kv.RestoreKey].Version
}

func (c *testCluster) expectLossReport(isExpected bool) {
	c.test.Helper()
	if version := c.readRestoreVersion(); version > 0 != isExpected {
		c.test.Errorf("%s has version %d, expected a report of a loss: %t", kv.RestoreKey, version, isExpected)
	}
}

// putOnce saves key through a client that then ends, and so cannot report a rollback.
func (c *testCluster) putOnce(key string) {
	ctx, cancel := context.WithCancel(c.test.Context())
	defer cancel()
	c.put(storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, "client"), c.peers), key)
}

// snapshotDisks returns a function that stops nodes and rolls their disks back to the present.
func (c *testCluster) snapshotDisks(nodes ...*testNode) (rollBack func()) {
	var rollBacks []func()
	for _, node := range nodes {
		rollBacks = append(rollBacks, c.snapshotDisk(node))
	}
	return func() {
		c.stop(nodes...)
		for _, rollBackNode := range rollBacks {
			rollBackNode()
		}
	}
}

func (c *testCluster) markRestored(nodes ...*testNode) {
	for _, node := range nodes {
		members := require.Value(node.options.normalize())
		require.NoError(c.test, updateDatabase(node.options, node.options.getDatabasePath(), func(storage *database) error {
			return acceptor.MarkRestored(storage, node.options.Name, members, newRestoreID(time.Now()))
		}))
	}
}

// startChangedCluster founds a store of the first three of nodeCount nodes, changes its members to
// memberIndexes, and saves "later". It stops all nodes, and puts the disks from before the change into rolledBackCount nodes.
func startChangedCluster(t *testing.T, nodeCount, rolledBackCount int, memberIndexes ...int) *testCluster {
	c := newCluster(t, nodeCount)
	for _, node := range c.nodes[:3] {
		options := node.options
		options.Nodes = c.peers[:3]
		require.NoError(t, Initialize(options))
	}
	c.start(c.nodes...)
	c.awaitReady(c.nodes[:3]...)
	c.putOnce("earlier")
	rollBack := c.snapshotDisks(c.nodes[:rolledBackCount]...)
	require.NoError(t, c.setMembers(testTimeout, memberIndexes...))
	c.putOnce("later")
	last := c.nodes[slices.Max(memberIndexes)]
	require.WaitUntil(t, testTimeout, "the last node holds the value", func() bool { return last.database.Get([]byte("hvlater")) != nil })
	last.database.sync()
	c.stop(c.nodes...)
	rollBack()
	return c
}

// unlistNode takes a replaced node out of the other nodes' configuration.
func (c *testCluster) unlistNode(index int) {
	for _, node := range c.nodes {
		node.options.Nodes = slices.Delete(slices.Clone(c.peers), index, index+1)
	}
}

func TestRollbackToBeforeGrowthMergesTheAddedNodes(t *testing.T) {
	t.Parallel()
	c := startChangedCluster(t, 5, 3, 0, 1, 2, 3, 4)
	c.start(c.nodes[3:]...)
	c.start(c.nodes[:3]...)
	c.awaitReady(c.nodes...)
	c.expectLossReport(true)
	c.expectSaved("later")
}

func TestRestoreFromBeforeReplacementMergesTheNewNode(t *testing.T) {
	t.Parallel()
	c := startChangedCluster(t, 4, 2, 0, 1, 3)
	c.markRestored(c.nodes[:2]...)
	c.unlistNode(2)
	members := []*testNode{c.nodes[3], c.nodes[0], c.nodes[1]}
	c.start(members...)
	c.awaitReady(members...)
	c.expectLossReport(true)
	c.expectSaved("later")
}

func TestInitializedNodeOutlastsTheMembersOfABackup(t *testing.T) {
	t.Parallel()
	c := startChangedCluster(t, 5, 1, 0, 1, 2, 3, 4)
	c.markRestored(c.nodes[0])
	for _, node := range c.nodes[1:4] {
		c.wipe(node)
	}
	require.NoError(t, Initialize(c.nodes[3].options))
	c.start(c.nodes[0], c.nodes[3])
	require.WaitUntil(t, testTimeout, "the node has the members of the backup", func() bool { return errors.Is(c.nodes[3].CheckReady(), acceptor.ErrNotMember) })
	c.start(c.nodes[1], c.nodes[2], c.nodes[4])
	c.awaitReady(c.nodes...)
	c.expectLossReport(true)
	c.expectSaved("later")
}

func TestRestoreDoesNotWaitForRemovedNode(t *testing.T) {
	t.Parallel()
	c := startChangedCluster(t, 4, 2, 0, 1, 3)
	c.markRestored(c.nodes[:2]...)
	c.unlistNode(2)
	c.wipe(c.nodes[3])
	c.start(c.nodes[3], c.nodes[0], c.nodes[1])
	c.awaitReady(c.nodes[:2]...)
	c.expectLossReport(true)
	require.NoError(t, c.setMembers(testTimeout, 0, 1, 3))
	c.stop(c.nodes[0])
	c.expectSaved("earlier")
}

func TestRemovedMembersAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	for _, node := range c.nodes[:5] {
		options := node.options
		options.Nodes = c.peers[:5]
		require.NoError(t, Initialize(options))
	}
	c.start(c.nodes...)
	c.awaitReady(c.nodes[:5]...)
	c.stop(c.nodes[:2]...)
	for _, members := range [][]string{{"store-5", "store-1"}, {"store-5", "store-6"}} {
		change := reconfigure.Change{
			Endpoint: c.newEndpoint(transport.RoleOperator, "operator"), Nodes: c.peers[2:],
			Members: append(members, listNames(c.peers[2:5])...), ReportProgress: func(string) {},
		}
		require.NoError(t, change.Run(c.newContext(testTimeout)))
	}
	c.awaitReady(c.nodes[2:]...)
}

func TestRestoredStoreSkipsAMemberThatWasReplacedSince(t *testing.T) {
	t.Parallel()
	// Nodes 0 to 2 are the members in the backups. Node 3 replaced node 2, and node 4 replaced node 3.
	c := startChangedCluster(t, 5, 2, 0, 1, 3)
	c.markRestored(c.nodes[:2]...)
	listed := []transport.Peer{c.peers[0], c.peers[1], c.peers[4]}
	c.wipe(c.nodes[4])
	for _, node := range c.nodes {
		node.options.Nodes = listed
	}
	c.start(c.nodes[0], c.nodes[1], c.nodes[4])
	c.awaitReady(c.nodes[:2]...)
	change := reconfigure.Change{
		Endpoint: c.newEndpoint(transport.RoleOperator, "operator"), Nodes: listed, Members: []string{"store-0", "store-1", "store-3"}, ReportProgress: func(string) {},
	}
	require.ErrorContains(t, change.Run(c.newContext(testTimeout)), "name the node that has replaced it")
	change.Members = listNames(listed)
	require.NoError(t, change.Run(c.newContext(testTimeout)))
	c.stop(c.nodes[0])
	c.expectSaved("earlier")
}

func TestReturnOfAbandonedMemberReportsTheLossOnce(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestored ", isRestored), func(t *testing.T) {
			t.Parallel()
			c := startChangedCluster(t, 5, 3, 0, 1, 2, 3, 4)
			if isRestored {
				c.markRestored(c.nodes[:3]...)
			}
			c.startWithout(c.nodes[:3], "store-3", "store-4")
			c.awaitReady(c.nodes[:3]...)
			expectedVersion := max(c.readRestoreVersion(), 1)
			for _, abandoned := range c.nodes[3:] {
				c.startWithRefills(abandoned)
				require.WaitUntil(t, testTimeout, "the abandoned node moves its disk aside", func() bool {
					names, _ := abandoned.options.FileSystem.List(abandoned.options.DataDirectory)
					return strings.Contains(fmt.Sprint(names), abandonedInfix)
				})
				if version := c.readRestoreVersion(); version != expectedVersion {
					t.Errorf("%s has version %d, expected %d", kv.RestoreKey, version, expectedVersion)
				}
			}
			require.NoError(t, c.setMembers(testTimeout, 0, 1, 2, 3, 4))
			c.waitUntilReadable("later")
		})
	}
}

func (c *testCluster) startWithout(nodes []*testNode, absentNodes ...string) {
	for _, node := range nodes {
		node.options.AbsentNodes = absentNodes
		c.start(node)
		node.options.AbsentNodes = nil
	}
}

func (c *testCluster) waitUntilReadable(key string) {
	client := c.newClient()
	require.WaitUntil(c.test, testTimeout, key+" is readable", func() bool {
		value, err := client.Get(c.newContext(testTimeout), key)
		return err == nil && value.Equal(kvtest.NewValue(key))
	})
}

func TestRestoreWaitsForALaterMember(t *testing.T) {
	t.Parallel()
	c := startChangedCluster(t, 5, 3, 0, 1, 2, 3, 4)
	c.markRestored(c.nodes[:3]...)
	c.start(c.nodes[:3]...)
	require.WaitUntil(t, testTimeout, "the node names the later members", func() bool {
		return strings.Contains(fmt.Sprint(c.nodes[0].CheckReady()), "--recover-without store-3,store-4")
	})
	c.expectUnavailable("later")
	c.start(c.nodes[3:]...)
	c.expectSaved("later")
}

// The running nodes have the same disks and messages as in TestRestoreWaitsForALaterMember, where they must wait.
func TestKnownIssueColdStartWaitsForANodeThatNeverStarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.stop(c.nodes...)
	c.addUnreachableNodes(1)
	c.start(c.nodes[:3]...)
	var isReady bool
	require.WaitUntil(t, testTimeout, "the node is ready or names the listed node", func() bool {
		err := c.nodes[0].CheckReady()
		isReady = err == nil
		return isReady || strings.Contains(fmt.Sprint(err), "--recover-without store-3")
	})
	require.KnownIssue(t, isReady, true, false)
}

func TestAbsentNodeAddsItsAnswersAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.putOnce("earlier")
	rollBack := c.snapshotDisks(c.nodes[:2]...)
	c.putOnce("lost")
	c.putOnce("reused")
	survivor := c.nodes[2]
	c.restart(survivor)
	survivor.database.sync()
	c.stop(c.nodes...)
	rollBack()
	c.markRestored(c.nodes[:2]...)
	c.startWithout(c.nodes[:2], "store-2")
	client, second := c.newClient(), kv.Value{Body: []byte("second")}
	require.Value(kvtest.Put(c.newContext(testTimeout), client, "reused", second))

	c.startWithRefills(survivor)
	c.waitUntilReadable("lost")
	c.expectValue("reused", second)
	require.WaitUntil(t, testTimeout, "the first value is displaced", func() bool {
		return slices.ContainsFunc(require.Value(client.ListIndex(c.newContext(testTimeout), kv.DisplacedPrefix+"reused/", 10)), func(key string) bool {
			value, err := client.Get(c.newContext(testTimeout), key)
			return err == nil && value.Equal(kvtest.NewValue("reused"))
		})
	})
	require.WaitUntil(t, testTimeout, "the abandoned database is quarantined", func() bool {
		names := fmt.Sprint(require.Value(survivor.options.FileSystem.List(survivor.options.DataDirectory)))
		return strings.Contains(names, quarantineInfix) && !strings.Contains(names, abandonedInfix)
	})
}

func TestEmptyNodeDoesNotSpreadAbandonedMembers(t *testing.T) {
	t.Parallel()
	c := startChangedCluster(t, 5, 3, 0, 1, 2, 3, 4)
	c.markRestored(c.nodes[:3]...)
	c.startWithout(c.nodes[:3], "store-3", "store-4")
	c.awaitReady(c.nodes[:3]...)
	c.putOnce("since the restore")
	c.stop(c.nodes...)
	// The empty node hears only from the abandoned nodes at first.
	empty := c.nodes[0]
	c.wipe(empty)
	c.startWithRefills(c.nodes[3])
	c.startWithRefills(c.nodes[4])
	c.start(empty)
	require.WaitUntil(t, testTimeout, "the empty node hears of the growth", func() bool { return empty.acceptor.GetMembership().Version > 0 })
	c.start(c.nodes[1:3]...)
	require.WaitUntil(t, testTimeout, "the empty node follows the restored members", func() bool { return empty.CheckReady() == nil })
	c.expectSaved("since the restore")
}

func TestInitializeAfterLossOfTheStoreReportsIt(t *testing.T) {
	for _, test := range []struct {
		name            string
		lostCount       int
		configuredCount int
	}{{"one lost disk", 1, 3}, {"all disks", 3, 3}, {"two disks and a listed replacement", 2, 4}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.stop(c.nodes...)
			c.wipe(c.nodes[:test.lostCount]...)
			c.addUnreachableNodes(test.configuredCount - 3)
			for _, node := range c.nodes[:test.lostCount] {
				node.options.IsStoreFounded = true
				require.NoError(t, Initialize(node.options))
			}
			c.startWithout(c.nodes[:3], listNames(c.peers[3:])...)
			c.awaitReady(c.nodes[:3]...)
			c.expectLossReport(test.lostCount > 1)
		})
	}
}

func (c *testCluster) addUnreachableNodes(count int) {
	for range count {
		c.peers, c.nodes = append(c.peers, transport.Peer{Name: fmt.Sprint("store-", len(c.peers))}), append(c.nodes, &testNode{})
	}
	for _, node := range c.nodes {
		node.options.Nodes = c.peers
	}
}

func TestClientReportsRollbackToBeforeRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	rollBack := c.snapshotDisks(c.nodes...)
	c.stop(c.nodes...)
	c.markRestored(c.nodes...)
	c.start(c.nodes...)
	restoreVersion := c.readRestoreVersion()
	rollBack()
	c.start(c.nodes...)
	// The client of the first read reports the rollback.
	require.WaitUntil(t, testTimeout, "the version passes that of the restore", func() bool { return c.readRestoreVersion() == restoreVersion+1 })
}

func TestReaderReportsRollbackOfTheDirectory(t *testing.T) {
	for name, laterWriteCount := range map[string]int{"a lower version": 0, "the same version with other data": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			const key = kv.DirectoryPrefix + "tokens"
			rollBack := c.snapshotDisks(c.nodes...)
			c.setRegister(c.newClient(), key, "lost")
			endpoint := c.newEndpoint(transport.RoleCoordinator, "reader")
			var isCutOff atomic.Bool
			dial := endpoint.Dial
			endpoint.Dial = func(ctx context.Context, peer transport.Peer) (net.Conn, error) {
				if isCutOff.Load() {
					return nil, errors.New("the reader is cut off")
				}
				return dial(ctx, peer)
			}
			reader := storeclient.New(t.Context(), endpoint, c.peers)
			require.Value(reader.SyncDirectory(c.newContext(testTimeout)))
			isCutOff.Store(true)
			rollBack()
			c.start(c.nodes...)
			for range laterWriteCount {
				c.setRegister(c.newClient(), key, "revoked")
			}
			isCutOff.Store(false)
			if _, err := reader.Get(c.newContext(testTimeout), "answer"); !errors.Is(err, kv.ErrRolledBack) {
				t.Errorf("Get returned %v, expected %v", err, kv.ErrRolledBack)
			}
			require.WaitUntil(t, testTimeout, "the reader suspends the other coordinators", func() bool { return c.readRestoreVersion() == 1 })
		})
	}
}

func TestAbsentNodeCountsOnceItHasReturned(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.putOnce("answer")
	c.stop(c.nodes...)
	c.wipe(c.nodes[2])
	c.nodes[0].options.AbsentNodes, c.nodes[2].options.AbsentNodes = []string{"store-1"}, []string{"store-1"}
	c.start(c.nodes[0], c.nodes[2])
	require.WaitUntil(t, testTimeout, "the node lacks a quorum of disks", func() bool { return errors.Is(c.nodes[0].CheckReady(), acceptor.ErrTooFewDisks) })
	c.start(c.nodes[1])
	c.awaitReady(c.nodes...)
	c.expectSaved("answer")
	c.expectLossReport(false)
}
