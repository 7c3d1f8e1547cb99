package storeclient

import (
	"sync"

	"tolvera.example/oncopool/internal/store/cache"
	"tolvera.example/oncopool/internal/store/protocol"
)

// chunksPerGeneration bounds a chunkIndex to about 5 MB.
const chunksPerGeneration = 1 << 16

// chunkIndex remembers which nodes have acknowledged the recently used chunks.
// It is a hint: a node that lacks an omitted chunk says so.
type chunkIndex struct {
	mutex   sync.Mutex
	holders *cache.Cache[protocol.Hash, protocol.NodeSet]
}

func newChunkIndex() *chunkIndex {
	return &chunkIndex{holders: cache.New[protocol.Hash, protocol.NodeSet](chunksPerGeneration)}
}

// getHolders returns the nodes that hold each of hashes.
func (c *chunkIndex) getHolders(hashes []protocol.Hash) []protocol.NodeSet {
	if len(hashes) == 0 {
		return nil
	}
	holders := make([]protocol.NodeSet, len(hashes))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, hash := range hashes {
		holders[index], _ = c.holders.Get(hash)
	}
	return holders
}

// addHolder records that a node holds hashes. knownHolders is what getHolders returned for them.
func (c *chunkIndex) addHolder(hashes []protocol.Hash, knownHolders []protocol.NodeSet, nodeIndex int) {
	for index, hash := range hashes {
		if !knownHolders[index].Contains(nodeIndex) {
			c.mutex.Lock()
			holders, _ := c.holders.Get(hash)
			c.holders.Set(hash, holders.With(nodeIndex))
			c.mutex.Unlock()
		}
	}
}

func (c *chunkIndex) setHeldByAll(hash protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.holders.Set(hash, ^protocol.NodeSet(0))
}

// omitHeldChunks returns chunks with nil in place of each that the node holds, or nil if it holds all.
func omitHeldChunks(chunks [][]byte, holders []protocol.NodeSet, nodeIndex int) (remaining [][]byte) {
	for index, chunk := range chunks {
		if holders[index].Contains(nodeIndex) {
			continue
		}
		if remaining == nil {
			remaining = make([][]byte, len(chunks))
		}
		remaining[index] = chunk
	}
	return remaining
}
