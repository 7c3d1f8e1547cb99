package storeclient

import (
	"bytes"
	"encoding/binary"
	"sync"

	"tolvera.example/oncopool/internal/store/cache"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// basesPerGeneration bounds a baseCache to about 40 MB with 12 therapies.
const basesPerGeneration = 1 << 12

// baseCache holds a stored chunk of each recently used family.
type baseCache struct {
	mutex sync.Mutex
	// byFamily has a zero element for a family that a node was asked for in vain.
	byFamily *cache.Cache[uint64, hashedChunk]
}

type hashedChunk struct {
	chunk []byte
	hash  protocol.Hash
}

func (b *baseCache) getBase(family uint64) hashedChunk {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	base, _ := b.byFamily.Get(family)
	return base
}

// addChunk makes chunk the base of its family, and returns its hash.
func (b *baseCache) addChunk(chunk []byte) protocol.Hash {
	if len(chunk) < kv.ChunkFamilyBytes {
		return protocol.HashChunk(chunk)
	}
	family := binary.BigEndian.Uint64(chunk)
	base := b.getBase(family)
	if !bytes.Equal(base.chunk, chunk) {
		// The copy does not retain the message or value that chunk is part of.
		base = hashedChunk{bytes.Clone(chunk), protocol.HashChunk(chunk)}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.byFamily.Set(family, base)
	}
	return base.hash
}

// reserveUnknown returns the concatenated families that have no element, and gives each a zero one.
func (b *baseCache) reserveUnknown(families []uint64) (unknown []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, family := range families {
		if _, isKnown := b.byFamily.Get(family); !isKnown {
			b.byFamily.Set(family, hashedChunk{})
			unknown = binary.BigEndian.AppendUint64(unknown, family)
		}
	}
	return unknown
}

// PrefetchBases asks the nearest node once. Without its reply, the value is sent with new chunks.
func (w *write) PrefetchBases(families []uint64) {
	c := w.operation.client
	unknown := c.bases.reserveUnknown(families[:min(len(families), protocol.MaxFamilyCount)])
	if unknown == nil {
		return
	}
	nodeIndex := int(c.nearestNode.Load())
	request := &protocol.Request{Operation: protocol.OperationReadBases, Vector: c.getVector(), Value: protocol.Value{Body: unknown}}
	c.call(w.operation.calls, c.ListLinks()[nodeIndex].Conn(), nodeIndex, request, func(reply *protocol.Reply) {
		if reply.Value == nil {
			return
		}
		for _, chunk := range reply.Value.Chunks {
			// Its writer sent it to every node.
			c.heldChunks.setHeldByAll(c.bases.addChunk(chunk))
		}
	})
}

func (w *write) GetBase(family uint64) []byte { return w.operation.client.bases.getBase(family).chunk }
