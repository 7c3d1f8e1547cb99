package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestConformance(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			kvtest.Run(t, func(t *testing.T) func() kv.Client { return startClusterOnRealDisks(t, nodeCount).newClient })
		})
	}
}

func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	c := startCluster(t, 5)
	nodes := c.nodes
	workload := kvtest.StartWorkload(t, []kv.Client{c.newClient(), c.newClient(), c.newClient()})
	restart := func(nodes ...*testNode) {
		c.start(nodes...)
		c.awaitReady(c.nodes...)
		workload.AwaitWrites(20)
	}
	workload.AwaitWrites(20)
	rollBack := c.snapshotDisk(nodes[1])

	nodes[0].isPaused.Store(true)
	c.stop(nodes[4])
	workload.AwaitWrites(20)
	nodes[0].isPaused.Store(false)
	restart(nodes[4])

	rollBack()
	c.wipe(nodes[2])
	restart(nodes[1], nodes[2])

	rollBack = c.snapshotDisk(nodes[3])
	workload.AwaitWrites(20)
	c.stop(nodes...)
	rollBack()
	c.wipe(nodes[0])
	restart(nodes...)
	workload.StopAndCheck()
}

func TestEmptyNodeDoesNotCompleteQuorum(t *testing.T) {
	c := startCluster(t, 3)
	c.nodes[2].isPaused.Store(true)
	c.put(c.newClient(), "answer")
	// The only intact copy is now on node 0, which is silent.
	c.nodes[0].isPaused.Store(true)
	c.wipe(c.nodes[1])
	c.start(c.nodes[1])
	c.nodes[2].isPaused.Store(false)
	c.expectUnavailable("answer")
	c.nodes[0].isPaused.Store(false)
	c.awaitReady(c.nodes[1])
	c.stop(c.nodes[0])
	c.expectSaved("answer")
}

func TestBareMajorityWaitsUnlessOperatorExcludesTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.put(c.newClient(), "answer")
	c.stop(c.nodes...)
	running := c.nodes[:3]
	c.start(running...)
	require.WaitUntil(c.test, testTimeout, "the node names the missing peers", func() bool {
		return strings.HasSuffix(running[0].CheckReady().Error(), "[store-3 store-4]")
	})
	time.Sleep(silentPeerTimeouts[collection.BasisSpareDisk] + time.Second)
	c.expectUnavailable("answer")
	client := c.newClient()
	require.WaitUntil(c.test, testTimeout, "the client's error names the causes", func() bool {
		_, err := client.Get(c.newContext(100*time.Millisecond), "answer")
		return strings.HasSuffix(err.Error(), "store-2: recovering; store-3: not connected; store-4: not connected")
	})

	c.stop(running...)
	for _, node := range running {
		node.options.AbsentNodes = []string{"store-3", "store-4"}
	}
	c.start(running...)
	c.expectSaved("answer")
}

func TestFourIntactDisksRecoverWithoutTheFifth(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	client := c.newPollingClient("writer")
	c.put(client, "answer")
	c.stop(c.nodes...)
	c.start(c.nodes[:4]...)
	c.expectSaved("answer")
	c.put(client, "later")

	c.start(c.nodes[4])
	c.awaitReady(c.nodes...)
	c.stop(c.nodes[:2]...)
	c.expectSaved("later")
}

func TestClientThatKnowsOfALostWriteKeepsTheStoreWaiting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	watermarkPath := filepath.Join(t.TempDir(), storeclient.WatermarkFileName)
	startClient := func() (client *storeclient.Client, stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		client = storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, "writer"), c.peers)
		stopWatermark := client.KeepWatermark(watermarkPath, slog.Default())
		return client, func() { stopWatermark(); cancel() }
	}
	c.stop(c.nodes[2:4]...)
	rollBackFirst, rollBackSecond := c.snapshotDisk(c.nodes[0]), c.snapshotDisk(c.nodes[1])
	client, stopClient := startClient()
	require.Value(client.SyncDirectory(c.newContext(testTimeout)))
	c.put(client, "answer")
	stopClient()
	c.stop(c.nodes...)
	rollBackFirst()
	rollBackSecond()

	client, stopClient = startClient()
	defer stopClient()
	go func() { _, _ = client.SyncDirectory(t.Context()) }()
	c.start(c.nodes[:4]...)
	require.WaitUntil(t, testTimeout, "the node names the client", func() bool {
		return strings.Contains(fmt.Sprint(c.nodes[0].CheckReady()), "a write that writer saw confirmed")
	})
	time.Sleep(silentPeerTimeouts[collection.BasisSpareDisk] + time.Second)
	c.expectUnavailable("answer")
	c.start(c.nodes[4])
	c.expectSaved("answer")
}

// Each disk seems intact, and no running process knows of the answer.
func TestFourDisksWaitWithoutARunningClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.stop(c.nodes[2:4]...)
	rollBackFirst, rollBackSecond := c.snapshotDisk(c.nodes[0]), c.snapshotDisk(c.nodes[1])
	c.putOnce("answer")
	c.stop(c.nodes...)
	rollBackFirst()
	rollBackSecond()
	c.start(c.nodes[:4]...)
	client := c.newClient()
	go func() { _, _ = client.SyncDirectory(t.Context()) }()
	require.WaitUntil(t, testTimeout, "the node names the override", func() bool {
		return strings.Contains(fmt.Sprint(c.nodes[0].CheckReady()), "--recover-without store-4")
	})
	c.expectUnavailable("answer")
	c.start(c.nodes[4])
	c.expectSaved("answer")
}

func TestNodeIsNotReadyWhileItsDiskStalls(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	node := c.nodes[0]
	var stall sync.RWMutex
	node.options.FileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			stall.RLock()
			defer stall.RUnlock()
		}
		return nil
	}))
	c.create()
	stall.Lock()
	endStall := sync.OnceFunc(stall.Unlock)
	defer endStall()
	c.put(c.newClient(), "answer")
	require.WaitUntil(t, testTimeout, "the node reports the stall", func() bool { return strings.Contains(fmt.Sprint(node.CheckReady()), "stalled") })
	endStall()
	c.awaitReady(node)
}

func TestEmptyMajorityNeedsInitialize(t *testing.T) {
	c := newCluster(t, 3)
	require.NoError(c.test, Initialize(c.nodes[0].options))
	c.start(c.nodes...)
	require.WaitUntil(c.test, testTimeout, "the node asks for an operator", func() bool { return errors.Is(c.nodes[0].CheckReady(), acceptor.ErrTooFewDisks) })
	c.expectUnavailable("answer")

	c.stop(c.nodes[1])
	require.NoError(c.test, Initialize(c.nodes[1].options))
	c.start(c.nodes[1])
	c.awaitReady(c.nodes...)
	c.stop(c.nodes[2])
	if err := Initialize(c.nodes[2].options); !errors.Is(err, acceptor.ErrAlreadyInitialized) {
		t.Errorf("Initialize of a recovered node returned %v", err)
	}
}

func TestPausedNodeGetsMissedValue(t *testing.T) {
	c := startCluster(t, 3)
	lagging := c.nodes[2]
	lagging.isPaused.Store(true)
	c.put(c.newClient(), "answer")
	// The client's connection to the node was never established, so only a peer can deliver the value.
	lagging.isPaused.Store(false)
	require.WaitUntil(c.test, testTimeout, "the node holds the value", func() bool { return lagging.database.Get([]byte("hvanswer")) != nil })
}

func TestReplacedNodeCopiesSeveralFetches(t *testing.T) {
	c := startClusterOnRealDisks(t, 3)
	value := kv.Value{Body: []byte("body")}
	for index := range 10_000 {
		value.Chunks = append(value.Chunks, fmt.Append(nil, index))
	}
	_, err := kvtest.Put(c.newContext(testTimeout), c.newClient(), "answer", value)
	require.NoError(c.test, err)
	for _, node := range c.nodes {
		c.wipe(node)
		c.start(node)
		c.awaitReady(node)
	}
	if saved, err := c.newClient().Get(c.newContext(testTimeout), "answer"); err != nil || !saved.Equal(value) {
		t.Errorf("after every node was replaced, Get returned %d chunks with error %v", len(saved.Chunks), err)
	}
}

func TestReplacedNodeCopiesFetchesThatAreCutOff(t *testing.T) {
	c := startClusterOnRealDisks(t, 3)
	c.wipe(c.nodes[0])
	value := kv.Value{Body: []byte("body")}
	// The first 4,096 chunks exceed the size of one reply, and further fetches are in flight behind them.
	// They are random, so that none is stored as a delta.
	random := rand.NewChaCha8([32]byte{})
	for range 4200 {
		chunk := make([]byte, 2100)
		_, _ = random.Read(chunk)
		value.Chunks = append(value.Chunks, chunk)
	}
	_, err := kvtest.Put(c.newContext(testTimeout), c.newClient(), "answer", value)
	require.NoError(c.test, err)
	node := c.nodes[0]
	c.start(node)
	c.awaitReady(node)
	reply, _ := node.acceptor.HandleRequest(&protocol.Request{
		Operation: protocol.OperationRead, Vector: node.acceptor.NewPullRequest("store-1").Vector, Key: "vanswer", IsValueRequested: true,
	}, acceptor.AllowEveryWrite)

	if reply.Value == nil || !value.Equal(kv.Value{Body: reply.Value.Body, Chunks: reply.Value.Chunks}) {
		t.Errorf("the replaced node replied with status %d and without the saved value", reply.Status)
	}
}

func TestRepeatedChunkIsSentAndStoredOnce(t *testing.T) {
	c := startCluster(t, 3)
	client, ctx := c.newClient(), c.newContext(testTimeout)
	value := kv.Value{Body: []byte("body"), Chunks: [][]byte{bytes.Repeat([]byte{7}, 100_000)}}
	const valueCount = 100
	for index := range valueCount {
		_, err := kvtest.Put(ctx, client, fmt.Sprint(index), value)
		require.NoError(c.test, err)
	}
	// A node that is slower than the quorum gets the chunk until it has acknowledged it.
	if sentBytes, limit := c.clientBytes.Load(), int64(valueCount*len(c.nodes)*100_000/2); sentBytes > limit {
		t.Errorf("the client sent %d bytes, expected at most %d", sentBytes, limit)
	}
	storedBytes := 0
	c.nodes[0].database.Scan(nil, nil, func(_, value []byte) bool {
		storedBytes += len(value)
		return true
	})
	if storedBytes > 120_000 {
		t.Errorf("the node stores %d bytes for one chunk of 100000", storedBytes)
	}
}

func TestOnlyStoreRolesMayCall(t *testing.T) {
	c := startCluster(t, 3)
	request := protocol.AppendRequest(nil, &protocol.Request{Operation: protocol.OperationSyncDirectory, Vector: protocol.NewVector(3)})
	for _, test := range []struct {
		role          transport.Role
		name          string
		kind          transport.Kind
		expectedError string
	}{
		{transport.RoleCoordinator, "c0", protocol.KindRequest, "<nil>"},
		{transport.RoleOperator, "operator", protocol.KindRequest, "<nil>"},
		{transport.RoleSite, "site", protocol.KindRequest, "may not call the store"},
		{transport.RoleStore, "store-9", protocol.KindPull, "may not call the store"},
		{transport.RoleStore, "store-1", protocol.KindRequest, "unexpected call"},
		{transport.RoleStore, "store-1", protocol.KindCheckpoint, "unexpected call"},
		{transport.RoleCoordinator, "c0", protocol.KindFetch, "unexpected call"},
	} {
		conn, err := c.newEndpoint(test.role, test.name).Connect(t.Context(), c.peers[0], nil)
		if err == nil {
			_, err = conn.Call(c.newContext(testTimeout), test.kind, request)
		}
		if !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("call of kind %d by %s %s returned %v, expected %q", test.kind, test.role, test.name, err, test.expectedError)
		}
	}
}

func TestOversizedInputIsRefused(t *testing.T) {
	client, ctx := newCluster(t, 3).newClient(), t.Context()
	_, keyErr := client.Get(ctx, strings.Repeat("k", protocol.MaxKeyBytes+1))
	_, valueErr := kvtest.Put(ctx, client, "key", kv.Value{Body: make([]byte, protocol.MaxValueBytes+1)})
	_, _, registerErr := client.CompareAndSwap(ctx, "key", 0, make([]byte, protocol.MaxRegisterBytes+1))
	for _, err := range []error{keyErr, valueErr, registerErr} {
		if !strings.Contains(fmt.Sprint(err), "exceeds the limit") {
			t.Errorf("got error %v, expected one that names the limit", err)
		}
	}
}

func TestFailedSyncStopsProcess(t *testing.T) {
	if os.Getenv("STORE_TEST_FAILING_DISK") != "" {
		failure := &errorfs.Toggle{Injector: errorfs.ErrInjected}
		database, err := openDatabase(Options{FileSystem: errorfs.Wrap(vfs.NewMem(), failure), Logger: slog.Default()}, "/data", createIfMissing)
		if err != nil {
			t.Fatal(err)
		}
		database.Apply([]acceptor.Write{{Key: []byte("key"), Value: []byte("value")}})
		failure.On()
		database.sync()
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), "STORE_TEST_FAILING_DISK=1")
	if output, _ := child.CombinedOutput(); child.ProcessState.ExitCode() != 1 || !bytes.Contains(output, []byte("stopping because the disk failed")) {
		t.Errorf("the process ended with %v and printed %s", child.ProcessState, output)
	}
}
