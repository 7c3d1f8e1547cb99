package paxosclient

import (
	"sync"

	"tolvera.example/oncopool/internal/store/paxosstore/protocol"
)

// chunksPerGeneration bounds a chunkIndex to about 5 MB.
const chunksPerGeneration = 1 << 16

// nodeSet has bit i set if it contains the node at index i.
type nodeSet uint8

// chunkIndex remembers which nodes have acknowledged the recently used chunks. It is a
// hint: a node that lacks an omitted chunk says so. It keeps two generations of plain maps
// instead of an LRU list, because they hold no pointers for the garbage collector to scan.
type chunkIndex struct {
	mutex             sync.Mutex
	current, previous map[protocol.Hash]nodeSet
}

func newChunkIndex() *chunkIndex { return &chunkIndex{current: map[protocol.Hash]nodeSet{}} }

// getHolders returns the nodes that hold each of hashes.
func (c *chunkIndex) getHolders(hashes []protocol.Hash) []nodeSet {
	if len(hashes) == 0 {
		return nil
	}
	holders := make([]nodeSet, len(hashes))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, hash := range hashes {
		var isCurrent bool
		if holders[index], isCurrent = c.current[hash]; !isCurrent {
			holders[index] = c.previous[hash]
		}
	}
	return holders
}

func (c *chunkIndex) addHolder(hashes []protocol.Hash, nodeIndex int) {
	if len(hashes) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.current) >= chunksPerGeneration {
		c.current, c.previous = map[protocol.Hash]nodeSet{}, c.current
	}
	for _, hash := range hashes {
		c.current[hash] |= 1 << nodeIndex
	}
}

// omitHeldChunks returns chunks with nil in place of each that the node holds, or nil if it holds all.
func omitHeldChunks(chunks [][]byte, holders []nodeSet, nodeIndex int) (remaining [][]byte) {
	for index, chunk := range chunks {
		if holders[index]&(1<<nodeIndex) != 0 {
			continue
		}
		if remaining == nil {
			remaining = make([][]byte, len(chunks))
		}
		remaining[index] = chunk
	}
	return remaining
}
