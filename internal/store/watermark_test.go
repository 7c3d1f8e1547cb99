package store

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/require"
)

// runClient runs use on a client with the watermark at path, and returns the version of kv.RestoreKey in its first directory.
func (c *testCluster) runClient(path string, use func(kv.Client)) (restoreVersion uint64) {
	ctx, cancel := context.WithCancel(c.newContext(testTimeout))
	defer cancel()
	client := storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, "client"), c.peers)
	stop := client.KeepWatermark(path, slog.Default())
	defer stop()
	restoreVersion = require.Value(client.SyncDirectory(ctx)).Registers[kv.RestoreKey].Version
	use(client)
	require.Value(client.SyncDirectory(ctx))
	require.NoError(c.test, client.CheckRollback())
	return restoreVersion
}

func TestRestartedClientReportsRollbackOfEveryDiskOnce(t *testing.T) {
	for name, write := range map[string]func(*testCluster, kv.Client){
		"a value":           func(c *testCluster, client kv.Client) { c.put(client, "answer") },
		"a directory entry": func(c *testCluster, client kv.Client) { c.setRegister(client, kv.DirectoryPrefix+"tokens", "revoked") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, path := startCluster(t, 3), filepath.Join(t.TempDir(), "watermark.json")
			expectRestoreVersion := func(expected uint64) {
				t.Helper()
				if actual := c.runClient(path, func(kv.Client) {}); actual != expected {
					t.Fatalf("%s has version %d, expected %d", kv.RestoreKey, actual, expected)
				}
			}
			rollBack := c.snapshotDisks(c.nodes...)
			c.runClient(path, func(client kv.Client) { write(c, client) })
			require.WaitUntil(t, testTimeout, "the watermark is written", func() bool { return len(require.Value(filepath.Glob(path))) == 1 })
			c.stop(c.nodes...)
			c.start(c.nodes...)
			expectRestoreVersion(0)
			rollBack()
			c.start(c.nodes...)
			expectRestoreVersion(1)
			expectRestoreVersion(1)
		})
	}
}

func TestFaultModelRollbackOfEveryWatermarkIsUndetected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	rollBack := c.snapshotDisks(c.nodes...)
	c.putOnce("answer")
	rollBack()
	c.start(c.nodes...)
	isReported := c.runClient(filepath.Join(t.TempDir(), "watermark.json"), func(kv.Client) {}) > 0
	require.Equal(t, isReported, false)
}

func TestWritesOfAnotherClientHideNoRollback(t *testing.T) {
	t.Parallel()
	const key = kv.DirectoryPrefix + "tokens"
	c, path := startCluster(t, 3), filepath.Join(t.TempDir(), "watermark.json")
	rollBack := c.snapshotDisks(c.nodes...)
	c.runClient(path, func(client kv.Client) { c.setRegister(client, key, "revoked") })
	require.WaitUntil(t, testTimeout, "the watermark is written", func() bool { return len(require.Value(filepath.Glob(path))) == 1 })
	rollBack()
	c.start(c.nodes...)
	c.runClient(filepath.Join(t.TempDir(), "other.json"), func(client kv.Client) {
		c.setRegister(client, key, "first token")
		c.setRegister(client, key, "second token")
	})
	if c.runClient(path, func(kv.Client) {}) == 0 {
		t.Error("the rollback was not reported")
	}
}

func TestWatcherReportsRollbackOfStoreAndCoordinators(t *testing.T) {
	t.Parallel()
	c, path := newCluster(t, 3), filepath.Join(t.TempDir(), "watermark.json")
	c.hasWritePermissions = true
	c.create()
	readWitnessVersion := func(client kv.Client) (version uint64) {
		ctx := c.newContext(testTimeout)
		for _, key := range require.Value(client.ListRegisters(ctx, "quota//witness/")) {
			version = require.Value(client.ReadRegister(ctx, key)).Version
		}
		return version
	}
	// The third write shows that the watcher has confirmed the second, which started after the call.
	watchUntilWritten := func() (restoreVersion uint64) {
		ctx, cancel := context.WithCancel(t.Context())
		var watching sync.WaitGroup
		defer watching.Wait()
		defer cancel()
		// The reader ends before the rollback, so only the watcher can report that.
		reader := storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, "reader"), c.peers)
		firstVersion := readWitnessVersion(reader)
		endpoint := c.newEndpoint(transport.RoleOperator, "operator")
		watching.Go(func() {
			for ctx.Err() == nil {
				clientContext, stopClient := context.WithCancel(ctx)
				storeclient.New(clientContext, endpoint, c.peers).WatchForRollback(clientContext, path, slog.Default())
				stopClient()
			}
		})
		require.WaitUntil(t, testTimeout, "the witness is written", func() bool { return readWitnessVersion(reader) >= firstVersion+3 })
		return require.Value(storeclient.New(ctx, endpoint, c.peers).SyncDirectory(ctx)).Registers[kv.RestoreKey].Version
	}
	watchUntilWritten()
	rollBack := c.snapshotDisks(c.nodes...)
	c.putOnce("answer/lost")
	if version := watchUntilWritten(); version != 0 {
		t.Fatalf("%s has version %d without a rollback", kv.RestoreKey, version)
	}
	rollBack()
	c.start(c.nodes...)
	if version := watchUntilWritten(); version != 1 {
		t.Errorf("%s has version %d, expected 1", kv.RestoreKey, version)
	}
}

func TestReceiptReportsRollbackOfEveryWatermarkOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.hasWritePermissions = true
	c.create()
	withReceipts := func(use func(context.Context, *storeclient.Client, *storeclient.Receipts)) {
		ctx, cancel := context.WithCancel(c.newContext(testTimeout))
		defer cancel()
		client := storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, "client"), c.peers)
		require.Value(client.SyncDirectory(ctx))
		use(ctx, client, require.Value(client.OpenReceipts(ctx)))
	}
	var rollBack func()
	var receipt []byte
	withReceipts(func(ctx context.Context, client *storeclient.Client, receipts *storeclient.Receipts) {
		rollBack = c.snapshotDisks(c.nodes...)
		c.put(client, "answer/lost")
		receipt = receipts.IssueReceipt(nil)
		require.Equal(t, len(receipts.IssueReceipt(receipt)), 0)
		require.Equal(t, require.Value(receipts.VerifyReceipt(ctx, receipt)), false)
	})
	rollBack()
	c.start(c.nodes...)
	withReceipts(func(ctx context.Context, _ *storeclient.Client, receipts *storeclient.Receipts) {
		_, err := receipts.VerifyReceipt(ctx, append([]byte{receipt[0] ^ 1}, receipt[1:]...))
		require.ErrorContains(t, err, "not from this store")
		require.Equal(t, require.Value(receipts.VerifyReceipt(ctx, receipt)), true)
		require.Equal(t, require.Value(receipts.VerifyReceipt(ctx, receipt)), false)
	})
	require.Equal(t, c.readRestoreVersion(), 1)
}

func TestNodeThatReturnsWithARestartReplacesNoLaterToken(t *testing.T) {
	t.Parallel()
	const key = kv.DirectoryPrefix + "tokens"
	c, path := startCluster(t, 3), filepath.Join(t.TempDir(), "watermark.json")
	rollBack, survivor := c.snapshotDisks(c.nodes[:2]...), c.nodes[2]
	c.runClient(path, func(client kv.Client) {
		c.put(client, "answer")
		for range 3 {
			c.setRegister(client, key, "lost")
		}
	})
	require.WaitUntil(t, testTimeout, "the watermark is written", func() bool { return len(require.Value(filepath.Glob(path))) == 1 })
	c.restart(survivor)
	c.stop(c.nodes...)
	rollBack()
	c.startWithout(c.nodes[:2], survivor.options.Name)
	c.awaitReady(c.nodes[:2]...)
	require.Equal(t, c.runClient(path, func(client kv.Client) { c.setRegister(client, key, "later") }), 1)

	c.stop(c.nodes...)
	c.start(c.nodes[:2]...)
	c.startWithRefills(survivor)
	c.waitUntilReadable("answer")
	registers := require.Value(c.newClient().SyncDirectory(c.newContext(testTimeout))).Registers
	require.Equal(t, string(registers[key].Data), "later")
	require.Equal(t, registers[kv.RestoreKey].Version, 1)
}
