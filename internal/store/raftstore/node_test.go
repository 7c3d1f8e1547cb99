package raftstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/raftstore/protocol"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

func TestConformance(t *testing.T) {
	t.Parallel()
	kvtest.Run(t, func(t *testing.T) func() kv.Client { return startCluster(t, 3).newClient })
}

func TestSilentLeaderIsReplacedAndServesNoStaleRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	client := c.newClient()
	c.put(client, "before")
	leader, _ := c.awaitLeader()
	direct := c.connect(transport.RoleOperator, leader)
	c.partition(func(a, b string) bool { return a == leader.name && b != "direct" })
	c.put(client, "after")
	result, err := direct.Call(c.newContext(testTimeout), protocol.KindGet, []byte("after"))
	if err != nil || protocol.Status(result[0]) != protocol.StatusRetry {
		t.Fatalf("the deposed leader returned %q with error %v, expected StatusRetry", result, err)
	}
}

func TestClientCutOffFromLeaderUsesFollower(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	client := c.newClient()
	c.put(client, "before")
	leader, _ := c.awaitLeader()
	c.partition(func(a, b string) bool { return a == "client" && b == leader.name })
	c.put(client, "after")
	if _, err := client.Get(c.newContext(testTimeout), "absent"); !errors.Is(err, kv.ErrNotFound) {
		t.Fatalf("Get returned %v, expected ErrNotFound", err)
	}
}

func TestMinorityConfirmsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	client := c.newClient()
	c.put(client, "before")
	_, followers := c.awaitLeader()
	c.stop(followers[1:]...)
	_, putErr := kvtest.Put(c.newContext(time.Second), client, "key", kvtest.NewValue("key"))
	_, getErr := client.Get(c.newContext(time.Second), "absent")
	_, syncErr := client.SyncDirectory(c.newContext(time.Second))
	for _, err := range []error{putErr, getErr, syncErr} {
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got error %v, expected a timeout", err)
		}
	}
}

func TestSnapshotCatchesUpFollowerAfterCompaction(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, node := range c.nodes {
		node.options.RetainedLogBytes = 1 << 20
	}
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
	client := c.newClient()
	_, followers := c.awaitLeader()
	late := followers[0]
	c.stop(late)
	values := map[string]kv.Value{}
	for index := range 3 * snapshotWindow {
		key, chunk := fmt.Sprint("key-", index), bytes.Repeat([]byte{byte(index)}, snapshotBlockBytes)
		values[key] = kv.Value{Chunks: [][]byte{chunk}}
		_, err := kvtest.Put(c.newContext(testTimeout), client, key, values[key])
		c.check(err)
	}
	lateIndex := late.storage.log.getLastPosition().Index
	for _, node := range c.nodes {
		c.waitUntil("the log is compacted", func() bool { return node == late || node.storage.log.getMetadata().Compacted.Index > lateIndex })
	}
	c.start(late)
	c.awaitReady(late)
	c.stop(c.nodes...)
	c.start(late)
	state := late.storage.acquireState()
	defer state.release()
	for key, expected := range values {
		if actual, err := state.readValue(key); err != nil || !kvtest.IsEqual(actual, expected) {
			t.Errorf("%s differs after the snapshot; error %v", key, err)
		}
	}
}

func TestPowerLossKeepsConfirmedWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, node := range c.nodes {
		node.options.FileSystem, node.options.RetainedLogBytes = vfs.NewCrashableMem(), 1<<10
		c.check(Init(node.options))
	}
	c.start(c.nodes...)
	client := c.newClient()
	keyCount := 0
	for range 3 {
		compactedIndex := c.nodes[0].storage.log.getMetadata().Compacted.Index
		c.waitUntil("the log is compacted", func() bool {
			c.put(client, fmt.Sprint(keyCount))
			keyCount++
			return c.nodes[0].storage.log.getMetadata().Compacted.Index > compactedIndex
		})
		for _, node := range c.nodes {
			node.options.FileSystem = node.options.FileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		}
		c.stop(c.nodes...)
		c.start(c.nodes...)
		for index := range keyCount {
			c.expectSaved(client, fmt.Sprint(index))
		}
	}
}

// injectDiskFault calls inject before each write of a file whose name ends in suffix.
func injectDiskFault(node *testNode, suffix string, inject func() error) {
	node.options.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, suffix) {
			return inject()
		}
		return nil
	}))
}

func TestFullDiskStopsNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	failing := c.nodes[0]
	failing.options.RetainedLogBytes = 1
	var isFull atomic.Bool
	injectDiskFault(failing, ".sst", func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
	isFull.Store(true)
	client := c.newClient()
	c.waitUntil("the node stops", func() bool {
		c.put(client, fmt.Sprint(rand.Uint64()))
		return failing.ctx.Err() != nil
	})
	if err := failing.stop(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Run returned %v, expected ENOSPC", err)
	}
	c.put(client, "after")
}

func TestLeaderWithStalledDiskTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var stalled atomic.Pointer[testNode]
	defer stalled.Store(nil)
	for _, node := range c.nodes {
		injectDiskFault(node, ".log", func() error {
			for stalled.Load() == node {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
	}
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
	leader, _ := c.awaitLeader()
	stalled.Store(leader)
	c.put(c.newClient(), "key")
	c.waitUntil("the node with the stalled disk is not the leader", func() bool { return !leader.IsLeader() })
}

// connect opens a raw connection to node under the name "direct".
func (c *testCluster) connect(role transport.Role, node *testNode) *transport.Conn {
	conn, err := c.newEndpoint(role, "direct").Connect(c.test.Context(), transport.Peer{Name: node.name}, func(*transport.Conn) (transport.Handler, error) {
		return transport.Handler{OnMessage: func(transport.Kind, []byte) error { return nil }}, nil
	})
	c.check(err)
	return conn
}

func TestCalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, _ := c.awaitLeader()
	ctx := c.newContext(testTimeout)
	conn := c.connect(transport.RoleOperator, leader)
	expectStatus := func(t *testing.T, expected protocol.Status, kind transport.Kind, payload []byte) {
		t.Helper()
		var result []byte
		c.waitUntil("the call has a definite result", func() bool {
			var err error
			result, err = conn.Call(ctx, kind, payload)
			return err != nil || protocol.Status(result[0]) != protocol.StatusRetry
		})
		if len(result) == 0 || protocol.Status(result[0]) != expected {
			t.Fatalf("got result %q, expected status %d", result, expected)
		}
	}

	t.Run("SitesAndForeignStoresAreRejected", func(t *testing.T) {
		for role, cause := range map[transport.Role]string{transport.RoleSite: "may not call", transport.RoleStore: "not another member"} {
			if _, err := c.connect(role, leader).Call(ctx, protocol.KindGet, nil); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("role %s got error %v, expected %q", role, err, cause)
			}
		}
	})
	t.Run("InvalidCallsFail", func(t *testing.T) {
		for cause, call := range map[string]struct {
			kind    transport.Kind
			payload []byte
		}{
			"truncated":         {protocol.KindSwap, []byte("short")},
			"match its hash":    {protocol.KindPut, (&protocol.Put{Chunks: []protocol.Chunk{{Data: []byte("x")}}}).Append(nil)},
			"the limit is 1024": {protocol.KindPut, (&protocol.Put{Key: strings.Repeat("k", 1025)}).Append(nil)},
			"decode":            {protocol.KindReadDirectory, wire.Marshal("text")},
			"unexpected call":   {kindSnapshotBegin, make([]byte, transferIDBytes)},
		} {
			if _, err := conn.Call(ctx, call.kind, call.payload); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("got error %v, expected %q", err, cause)
			}
		}
	})
	t.Run("OmittedChunkMustBeStored", func(t *testing.T) {
		put := protocol.Put{Key: "omitted", Chunks: []protocol.Chunk{{IsOmitted: true}}}
		expectStatus(t, protocol.StatusUnknownChunk, protocol.KindPut, put.Append(nil))
	})
	t.Run("RetriedSwapSucceedsAfterLaterSwap", func(t *testing.T) {
		first, second := protocol.Swap{ID: [16]byte{1}, Key: "key"}, protocol.Swap{ID: [16]byte{2}, Key: "key", ExpectedVersion: 1}
		for _, swap := range []protocol.Swap{first, second, first} {
			expectStatus(t, protocol.StatusOK, protocol.KindSwap, swap.Append(nil))
		}
		first.ID[0] = 3
		expectStatus(t, protocol.StatusConflict, protocol.KindSwap, first.Append(nil))
	})
	t.Run("StoredChunksAreNotReplicatedAgain", func(t *testing.T) {
		data := bytes.Repeat([]byte("c"), 10_000)
		for _, key := range []string{"first", "second"} {
			put := protocol.Put{Key: key, Chunks: []protocol.Chunk{{Hash: sha256.Sum256(data), Data: data}}}
			expectStatus(t, protocol.StatusOK, protocol.KindPut, put.Append(nil))
		}
		lastIndex := leader.storage.log.getLastPosition().Index
		entries, err := leader.storage.log.Entries(lastIndex, lastIndex+1, 0)
		if err != nil || len(entries[0].GetData()) > 100 {
			t.Fatalf("the second entry has %d bytes; error %v", len(entries[0].GetData()), err)
		}
	})
	t.Run("OverloadIsRefused", func(t *testing.T) {
		c.check(leader.service.pendingBytes.Acquire(ctx, maxPendingCallBytes))
		defer leader.service.pendingBytes.Release(maxPendingCallBytes)
		if result, err := conn.Call(ctx, protocol.KindGet, nil); err != nil || !bytes.Equal(result, encodeResult(protocol.StatusRetry, []byte(errOverloaded.Error()))) {
			t.Fatalf("got result %q with error %v", result, err)
		}
	})
}
