package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// fill makes nodes vote for valueCount values, without a client. Each has 2 new chunks and 15 earlier ones.
func (c *testCluster) fill(valueCount int, nodes ...*testNode) {
	const chunkBytes, newChunkCount, oldChunkCount = 800, 2, 15
	random := rand.NewChaCha8([32]byte{})
	vector := protocol.NewVector(len(c.nodes))
	for _, node := range nodes {
		vector = vector.Merge(node.acceptor.NewPullRequest("store-0").Vector)
	}
	var hashes []protocol.Hash
	for index := range valueCount {
		value := protocol.Value{Body: make([]byte, 500)}
		for range newChunkCount {
			chunk := make([]byte, chunkBytes)
			_, _ = random.Read(chunk)
			hashes = append(hashes, protocol.HashChunk(chunk))
			value.Hashes, value.Chunks = append(value.Hashes, hashes[len(hashes)-1]), append(value.Chunks, chunk)
		}
		for range oldChunkCount {
			value.Hashes, value.Chunks = append(value.Hashes, hashes[random.Uint64()%uint64(min(len(hashes), 100_000))]), append(value.Chunks, nil)
		}
		for _, node := range nodes {
			reply, _ := node.acceptor.HandleRequest(&protocol.Request{
				Operation: protocol.OperationAccept, Vector: vector, Key: protocol.NewKey(protocol.SpaceValue, fmt.Sprintf("%x", value.Hashes[0])),
				Ballot: protocol.Ballot{Epoch: vector.Epoch(), ProposerID: 1}, Value: value,
			}, acceptor.AllowEveryWrite)

			if reply.Status != protocol.StatusOK {
				c.test.Fatalf("value %d got status %d from %s", index, reply.Status, node.options.Name)
			}
		}
	}
}

// awaitCopies waits until each of nodes has read the whole log of each other one.
func (c *testCluster) awaitCopies(nodes ...*testNode) {
	for _, reader := range nodes {
		for _, peer := range c.nodes {
			if peer != reader && peer.address.Load() != nil {
				require.WaitUntil(c.test, testTimeout, reader.options.Name+" has read the log of "+peer.options.Name, func() bool {
					reply, _, err := peer.acceptor.HandlePull(reader.acceptor.NewPullRequest(peer.options.Name))
					return err == nil && len(reply.Entries) == 0
				})
			}
		}
	}
}

// The source keeps sending heartbeats, so before peerCallTimeout only the expiry of its catchUpLease lets the node recover.
func TestStalledSourceDoesNotHoldUpRecovery(t *testing.T) {
	c := startCluster(t, 5)
	empty, source, others := c.nodes[0], c.nodes[1], c.nodes[2:]
	c.wipe(empty)
	c.fill(2000, c.nodes[1:]...)
	c.awaitCopies(c.nodes[1:]...)
	var isSourceStalled atomic.Bool
	source.beforeFetch.Store(new(sync.OnceFunc(func() {
		for range peerWorkerCount {
			source.peerCalls <- func() { <-t.Context().Done() }
		}
		isSourceStalled.Store(true)
	})))
	for _, node := range others {
		node.isPaused.Store(true)
	}
	c.start(empty)
	require.WaitUntil(t, testTimeout, "the node fetches from the source", isSourceStalled.Load)
	for _, node := range others {
		node.isPaused.Store(false)
	}
	require.WaitUntil(t, peerCallTimeout-5*time.Second, "the node recovers from the other peers", func() bool { return empty.CheckReady() == nil })
}
