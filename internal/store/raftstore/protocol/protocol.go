// Package protocol defines the messages between the Raft store and its clients.
//
// A result starts with a Status byte. A call that can never succeed, such as a
// malformed one, fails with a *transport.RemoteError instead.
package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/varint"
)

const (
	// KindLeader is a message from a node to its clients: a CBOR Leader.
	KindLeader transport.Kind = iota
	// KindPeek takes a key and returns the value that the node has applied.
	// Its StatusNotFound may be outdated.
	KindPeek
	// KindGet is the linearizable form of KindPeek.
	KindGet
	// KindPut takes a Put. With StatusConflict it returns the earlier value.
	KindPut
	// KindReadRegister takes a key and returns a CBOR kv.Register.
	KindReadRegister
	// KindSwap takes a Swap. With StatusConflict it returns a CBOR kv.Register.
	KindSwap
	// KindProbeDirectory returns a big-endian log index. No directory write that
	// the node has acknowledged has a higher index.
	KindProbeDirectory
	// KindReadDirectory takes a CBOR log index and returns a CBOR DirectoryPage
	// of the registers that were written after it.
	KindReadDirectory
)

// Status is the outcome of a call.
type Status byte

const (
	// StatusOK means that the call succeeded.
	StatusOK Status = iota
	// StatusNotFound means that the key has no value.
	StatusNotFound
	// StatusConflict means that another write came first.
	StatusConflict
	// StatusUnknownChunk means that a Put omitted a chunk that the node lacks.
	StatusUnknownChunk
	// StatusRetry means that the outcome is unknown. The cause follows as text.
	StatusRetry
)

// Size limits of a write.
const (
	MaxKeyBytes   = 1024
	MaxValueBytes = 8 << 20
	MaxChunkCount = 1 << 16
)

// CheckSize returns an error if a key or its data exceeds a limit.
func CheckSize(key string, byteCount int) error {
	if len(key) > MaxKeyBytes {
		return fmt.Errorf("key has %d bytes; the limit is %d", len(key), MaxKeyBytes)
	}
	if byteCount > MaxValueBytes {
		return fmt.Errorf("value of key %q has %d bytes; the limit is %d", key, byteCount, MaxValueBytes)
	}
	return nil
}

// Leader is a node's view of the current term. Name is empty if it knows no leader.
type Leader struct {
	Term uint64
	Name string
}

// DirectoryPage holds changed directory registers. Once it is merged, a mirror
// has every write up to Index.
type DirectoryPage struct {
	Registers map[string]kv.Register
	Index     uint64
	HasMore   bool
}

// Hash is the SHA-256 of a chunk.
type Hash = [sha256.Size]byte

// Chunk is one chunk of a Put. IsOmitted replaces Data when the store is known
// to hold the chunk already; the store never deletes one.
type Chunk struct {
	Hash      Hash
	IsOmitted bool
	Data      []byte
}

// Put writes a value unless its key has one.
type Put struct {
	Key    string
	Body   []byte
	Chunks []Chunk
}

// CheckSize returns an error if p exceeds a limit.
func (p *Put) CheckSize() error {
	if len(p.Chunks) > MaxChunkCount {
		return fmt.Errorf("value of key %q has %d chunks; the limit is %d", p.Key, len(p.Chunks), MaxChunkCount)
	}
	byteCount := len(p.Body)
	for _, chunk := range p.Chunks {
		byteCount += len(chunk.Data)
	}
	return CheckSize(p.Key, byteCount)
}

// Append appends the encoding of p to buffer.
func (p *Put) Append(buffer []byte) []byte {
	buffer = varint.AppendBytes(varint.AppendBytes(buffer, p.Key), p.Body)
	for _, chunk := range p.Chunks {
		buffer = append(buffer, chunk.Hash[:]...)
		if chunk.IsOmitted {
			buffer = append(buffer, 0)
		} else {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(chunk.Data))+1), chunk.Data...)
		}
	}
	return buffer
}

// ParsePut decodes a Put, whose slices alias data.
func ParsePut(data []byte) (Put, error) {
	reader := varint.NewReader(data)
	put := Put{Key: string(reader.ReadBytes()), Body: reader.ReadBytes()}
	put.Chunks = make([]Chunk, 0, min(reader.Len()/(sha256.Size+1), 32))
	for reader.Len() > 0 {
		var chunk Chunk
		copy(chunk.Hash[:], reader.ReadFixed(sha256.Size))
		if length := reader.ReadUint(); length == 0 {
			chunk.IsOmitted = true
		} else {
			chunk.Data = reader.ReadFixed(length - 1)
		}
		put.Chunks = append(put.Chunks, chunk)
	}
	return put, reader.Finish()
}

// AppendValue appends the encoding of value to buffer.
func AppendValue(buffer []byte, value kv.Value) []byte {
	buffer = varint.AppendBytes(buffer, value.Body)
	for _, chunk := range value.Chunks {
		buffer = varint.AppendBytes(buffer, chunk)
	}
	return buffer
}

// ParseValue decodes a value, whose slices alias data.
func ParseValue(data []byte) (kv.Value, error) {
	reader := varint.NewReader(data)
	value := kv.Value{Body: reader.ReadBytes()}
	for reader.Len() > 0 {
		value.Chunks = append(value.Chunks, reader.ReadBytes())
	}
	return value, reader.Finish()
}

// Swap writes a register if it has ExpectedVersion.
type Swap struct {
	// ID is random and is the same in every retry, which makes retries idempotent.
	ID              [16]byte
	Key             string
	ExpectedVersion uint64
	Data            []byte
}

// Append appends the encoding of s to buffer.
func (s *Swap) Append(buffer []byte) []byte {
	buffer = varint.AppendBytes(append(buffer, s.ID[:]...), s.Key)
	return append(binary.AppendUvarint(buffer, s.ExpectedVersion), s.Data...)
}

// ParseSwap decodes a Swap, whose Data aliases data.
func ParseSwap(data []byte) (Swap, error) {
	var swap Swap
	reader := varint.NewReader(data)
	copy(swap.ID[:], reader.ReadFixed(uint64(len(swap.ID))))
	swap.Key, swap.ExpectedVersion, swap.Data = string(reader.ReadBytes()), reader.ReadUint(), reader.ReadRest()
	return swap, reader.Finish()
}
