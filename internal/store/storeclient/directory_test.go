package storeclient

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// tokensName is a directory entry that coordinators mirror and may not write.
const tokensName = kv.DirectoryPrefix + "tokens"

// publishTokens stores version of tokensName at nodeIndexes, and denies every write-back of it.
func (c *testCluster) publishTokens(vector protocol.Vector, version uint64, nodeIndexes ...int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deniedName = tokensName
	request := &protocol.Request{Operation: protocol.OperationPublish, Vector: vector, Directory: []protocol.DirectoryEntry{{Name: tokensName, Version: version}}}
	for _, nodeIndex := range nodeIndexes {
		c.nodes[nodeIndex].acceptor.HandleRequest(request, acceptor.AllowEveryWrite)
	}
}

func (c *testCluster) expectTokens(client *Client, timeout time.Duration) {
	c.test.Helper()
	if directory, err := client.SyncDirectory(c.newContext(timeout)); err != nil || directory.Registers[tokensName].Version == 0 {
		c.test.Errorf("SyncDirectory returned %v and error %v, expected %s within %v", directory, err, tokensName, timeout)
	}
}

func TestRefusedWriteBackDoesNotWaitForASilentMinority(t *testing.T) {
	for _, silentIndexes := range [][]int{{4}, {3, 4}} {
		t.Run(fmt.Sprint(silentIndexes), func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, c *testCluster) {
				client := c.newClient()
				c.silenceNodes(silentIndexes...)
				c.publishTokens(client.getVector(), 1, 0, 1)
				time.AfterFunc(2*testRoundTrip+time.Millisecond, func() { c.publishTokens(client.getVector(), 1, 2) })
				c.expectTokens(client, 4*testRoundTrip)
			})
		})
	}
}

func TestStalledRoundsConfirmNothingAndArePaced(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClientAt(slices.Repeat([]time.Duration{time.Millisecond}, len(c.members)))
		c.silenceNodes(4)
		c.publishTokens(client.getVector(), 1, 0, 1)
		if directory, err := client.SyncDirectory(c.newContext(testTimeout)); err == nil {
			t.Errorf("SyncDirectory returned %v while a minority holds %s", directory, tokensName)
		}
		if roundCount, limit := len(c.takeRequests(0, protocol.OperationPublish)), int(testTimeout/unavailableRoundInterval); roundCount > limit {
			t.Errorf("the call took %d rounds, expected at most %d", roundCount, limit)
		}
	})
}

// Each round finds a new version that node 2 lacks, and so needs one of the distant nodes.
func TestStalledRoundCompletesThroughSlowNodes(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		const near, distant = 10 * time.Millisecond, 300 * time.Millisecond
		client := c.newClientAt([]time.Duration{near, near, near, distant, distant})
		for index := range 200 {
			time.AfterFunc(time.Duration(index)*near+time.Millisecond, func() { c.publishTokens(client.getVector(), uint64(index+1), 0, 1, 3, 4) })
		}
		c.expectTokens(client, distant+2*near)
	})
}
