package storeclient

import (
	"errors"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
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
		c.restart(c.snapshotDisks(4)) // the nodes exchange their stamps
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
