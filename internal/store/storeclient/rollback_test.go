package storeclient

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (c *testCluster) readRestoreVersion() uint64 {
	return require.Value(c.newClient().SyncDirectory(c.ctx)).Registers[kv.RestoreKey].Version
}

// expectRefusals fails unless client neither denies the value of key nor saves another.
func (c *testCluster) expectRefusals(client *Client, key string) {
	c.test.Helper()
	_, getErr := client.Get(c.newContext(testTimeout), key)
	_, existingErr := client.Begin(c.ctx, key).AwaitExisting(c.newContext(testTimeout))
	_, putErr := kvtest.Put(c.newContext(testTimeout), client, key, kvtest.NewValue("second"))
	for _, err := range []error{getErr, existingErr, putErr, client.CheckRollback()} {
		if !errors.Is(err, kv.ErrRolledBack) {
			c.test.Errorf("got error %v, expected %v", err, kv.ErrRolledBack)
		}
	}
}

func TestWriterReportsRollbackOfEveryDisk(t *testing.T) {
	for name, isVectorReused := range map[string]bool{"under a new vector": false, "under the same vector": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				oldDisks := c.snapshotDisks(0, 1, 2, 3, 4)
				if isVectorReused {
					c.restart(c.snapshotDisks(0, 1, 2, 3, 4))
				}
				writer, reader := c.newClient(), c.newClient()
				require.Value(c.put(writer, "answer"))
				c.restart(oldDisks)
				c.expectRefusals(writer, "answer")
				if version := c.readRestoreVersion(); version != 1 {
					t.Errorf("the restore entry has version %d, expected 1", version)
				}
				require.Value(reader.SyncDirectory(c.ctx))
				c.expectRefusals(reader, "answer")
				// Sites write their budgets back through the same clients.
				if _, isSwapped, err := writer.CompareAndSwap(c.ctx, "budget", 0, []byte("reserved")); !isSwapped {
					t.Errorf("the swap failed with error %v", err)
				}
			})
		})
	}
}

func TestReaderLearnsOfReportedRollbackBeforeItsFirstResult(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		oldDisks, reader := c.snapshotDisks(0, 1, 2), c.newClient()
		require.Value(c.put(c.newClient(), "seen"))
		c.restart(c.snapshotDisks(4)) // the nodes exchange their highWaterMarks
		c.restart(oldDisks)
		c.expectRefusals(reader, "answer")
		// A restarted coordinator works, and its authenticator refuses requests until the operator's command.
		restarted := c.newClient()
		expectValue(t, "seen", 3, func() (kv.Value, error) { return restarted.Get(c.ctx, "seen") })
	})
}

func TestRestartsAndMinorityRollbackAreNotReported(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		oldDisks, client := c.snapshotDisks(0, 1), c.newClient()
		require.Value(c.put(client, "answer"))
		c.restart(oldDisks)
		expectValue(t, "answer", 4, func() (kv.Value, error) { return client.Get(c.ctx, "answer") })
		c.restart(c.snapshotDisks(0, 1, 2, 3, 4))
		time.Sleep(2 * time.Second)
		expectValue(t, "answer", 1, func() (kv.Value, error) { return client.Get(c.ctx, "answer") })
		if version := c.readRestoreVersion(); version != 0 {
			t.Errorf("the restore entry has version %d, expected none", version)
		}
	})
}

const testEntryName = kv.DirectoryPrefix + "entry"

// loseSwap rolls nodes 0 to 2 back past a swap of testEntryName, which only publishers have published.
// Nodes 3 and 4 receive no other request from the swap or from beforeRollback.
func (c *testCluster) loseSwap(publishers []int, beforeRollback func()) {
	writer := c.newClient()
	require.Value(kv.UpdateRegister(c.ctx, writer, testEntryName, func([]byte) ([]byte, error) { return []byte("kept"), nil }))
	time.Sleep(time.Second)
	oldDisks := c.snapshotDisks(0, 1, 2)
	require.Value(c.put(writer, "seen"))
	c.restart(c.snapshotDisks(4)) // the nodes exchange their highWaterMarks
	c.dropRequests(func(nodeIndex int, request *protocol.Request) bool {
		if request.Operation == protocol.OperationPublish {
			return !slices.Contains(publishers, nodeIndex)
		}
		return nodeIndex > 2
	})
	_, _, _ = writer.CompareAndSwap(c.newContext(time.Second), testEntryName, 1, []byte("lost"))
	beforeRollback()
	c.restart(oldDisks)
	c.dropRequests(nil)
}

// expectVisibleUpdate fails unless an update of testEntryName reaches the directory of a new client.
func (c *testCluster) expectVisibleUpdate(repair func(*Client)) {
	c.test.Helper()
	operator := c.newClient()
	require.Value(kv.UpdateRegister(c.ctx, operator, testEntryName, func(data []byte) ([]byte, error) { return fmt.Appendf(nil, "%s, updated", data), nil }))
	repair(operator)
	if entry := require.Value(c.newClient().SyncDirectory(c.ctx)).Registers[testEntryName]; string(entry.Data) != "kept, updated" {
		c.test.Errorf("the directory has %q at version %d, expected the update", entry.Data, entry.Version)
	}
}

func TestMirrorPublishesNoLostVersionAfterRollback(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		reader := c.newClient()
		c.loseSwap([]int{0}, func() {
			if _, err := reader.SyncDirectory(c.newContext(time.Second)); err == nil {
				t.Fatal("the reader confirmed a version that one node has published")
			}
		})
		require.Value(reader.SyncDirectory(c.ctx))
		c.expectVisibleUpdate(func(*Client) {})
	})
}

func TestRepairOvertakesPublishedVersionThatItsRegisterLost(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.loseSwap([]int{0, 1, 2, 3, 4}, func() {})
		c.expectVisibleUpdate(func(operator *Client) { require.NoError(t, kv.RepairDirectory(c.ctx, operator)) })
	})
}

func TestSwapThatIsRetriedAcrossRestoreStartsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		stalledOperation protocol.Operation
		isVectorReused   bool
	}{
		"publish under a new vector":    {protocol.OperationPublish, false},
		"publish under the same vector": {protocol.OperationPublish, true},
		"accept under the same vector":  {protocol.OperationAccept, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				update := func(data string) {
					require.Value(kv.UpdateRegister(c.ctx, c.newClient(), testEntryName, func([]byte) ([]byte, error) { return []byte(data), nil }))
				}
				update("kept")
				oldDisks := c.snapshotDisks(0, 1, 2, 3, 4)
				if test.isVectorReused {
					c.restart(c.snapshotDisks(0, 1, 2, 3, 4))
				}
				update("lost")
				writer := c.newClient()
				c.dropRequests(func(_ int, request *protocol.Request) bool { return request.Operation == test.stalledOperation })
				time.AfterFunc(time.Second/2, func() {
					c.restart(oldDisks)
					c.dropRequests(nil)
				})
				if current, isSwapped, err := writer.CompareAndSwap(c.ctx, testEntryName, 2, []byte("lost, updated")); isSwapped || err != nil || current.Version != 1 {
					t.Errorf("got version %d, isSwapped %t and error %v, expected a conflict with the restored version 1", current.Version, isSwapped, err)
				}
				c.expectVisibleUpdate(func(*Client) {})
			})
		})
	}
}

func TestCheckFromAnOutageDoesNotHoldBackResults(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClient()
		require.Value(c.put(client, "answer"))
		c.dropRequests(func(int, *protocol.Request) bool { return true })
		c.restart(c.snapshotDisks(0))
		// The check that this restart caused now repeats its read every 4 s.
		time.Sleep(4 * time.Second)
		c.dropRequests(nil)
		c.restart(c.snapshotDisks(1))
		expectValue(t, "answer", 4, func() (kv.Value, error) { return client.Get(c.ctx, "answer") })
	})
}
