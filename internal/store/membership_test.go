package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/reconfigure"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/require"
)

// startClusterWithSpareNodes founds a store of the last three of six nodes, which are configured without the others.
func startClusterWithSpareNodes(t *testing.T) *testCluster {
	c := newCluster(t, 6)
	for _, node := range c.nodes[3:] {
		node.options.Nodes = c.peers[3:]
		require.NoError(t, Initialize(node.options))
	}
	c.start(c.nodes[3:]...)
	c.awaitReady(c.nodes[3:]...)
	return c
}

func (c *testCluster) setMembers(timeout time.Duration, nodeIndexes ...int) error {
	change := reconfigure.Change{Endpoint: c.newEndpoint(transport.RoleOperator, "operator"), Nodes: c.peers, ReportProgress: func(string) {}}
	for _, index := range nodeIndexes {
		change.Members = append(change.Members, fmt.Sprint("store-", index))
	}
	return change.Run(c.newContext(timeout))
}

func TestStoreGrowsAndReplacesNode(t *testing.T) {
	t.Parallel()
	c := startClusterWithSpareNodes(t)
	client := storeclient.New(t.Context(), c.newEndpoint(transport.RoleCoordinator, "client"), c.peers[3:])
	c.put(client, "before")
	// An operator may initialize a joining node by mistake.
	c.nodes[1].options.Nodes = c.peers[1:]
	require.NoError(t, Initialize(c.nodes[1].options))
	c.start(c.nodes[:3]...)
	require.NoError(t, c.setMembers(testTimeout, 1, 2, 3, 4, 5))

	c.wipe(c.nodes[3:5]...)
	c.put(client, "grown")
	c.expectSaved("before")
	c.start(c.nodes[3:5]...)
	require.NoError(t, c.setMembers(testTimeout, 0, 1, 2, 3, 4))
	require.WaitUntil(t, testTimeout, "the replaced node stops voting", func() bool { return errors.Is(c.nodes[5].CheckReady(), acceptor.ErrNotMember) })
	if err := c.setMembers(testTimeout, 1, 2, 3, 4, 5); !strings.Contains(fmt.Sprint(err), "cannot be used again") {
		t.Errorf("the return of a replaced node ended with %v", err)
	}
	c.stop(c.nodes[3:]...)
	c.put(client, "replaced")

	c.stop(c.nodes...)
	c.start(c.nodes[:5]...)
	for _, key := range []string{"before", "grown", "replaced"} {
		c.expectSaved(key)
	}
	require.NoError(t, client.CheckRollback())
}

func TestStoppedNodeIsReplaced(t *testing.T) {
	t.Parallel()
	c := startClusterWithSpareNodes(t)
	c.put(c.newClient(), "before")
	c.stop(c.nodes[4])
	c.start(c.nodes[0])
	require.NoError(t, c.setMembers(testTimeout, 0, 3, 5))
	c.stop(c.nodes[3])
	c.expectSaved("before")
}

func TestInvalidOrUnfinishedChangeKeepsMembers(t *testing.T) {
	t.Parallel()
	c := startClusterWithSpareNodes(t)
	for expectedError, nodeIndexes := range map[string][]int{
		"expected 3 or 5": {2, 3, 4, 5}, "twice": {3, 3, 4}, "lists no store node": {3, 4, 9}, "replaces one node": {0, 1, 5},
	} {
		if err := c.setMembers(testTimeout, nodeIndexes...); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("the change to nodes %v ended with %v, expected %q", nodeIndexes, err, expectedError)
		}
	}
	if c.setMembers(time.Second, 1, 2, 3, 4, 5) == nil {
		t.Error("the store grew by two nodes that do not run")
	}
	c.stop(c.nodes[5])
	c.put(c.newClient(), "two of three")
}
