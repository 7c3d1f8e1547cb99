package acceptor_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// acceptChunks sends a value of chunks to voters.
func (s *script) acceptChunks(t *testing.T, name string, chunks [][]byte, voters ...int) {
	t.Helper()
	value := protocol.Value{Chunks: chunks}
	for _, chunk := range chunks {
		value.Hashes = append(value.Hashes, protocol.HashChunk(chunk))
	}
	for _, voter := range voters {
		vector := s.getVector(voter)
		reply, _ := s.nodes[voter].HandleRequest(&protocol.Request{
			Operation: protocol.OperationAccept, Vector: vector, Key: protocol.NewKey(protocol.SpaceValue, name),
			Ballot: protocol.Ballot{Epoch: vector.Epoch(), Round: 1, ProposerID: 1}, Value: value,
		}, acceptor.AllowEveryWrite)

		if reply.Status != protocol.StatusOK {
			t.Fatalf("node %d returned status %d for %s", voter, reply.Status, name)
		}
	}
}

func (s *script) requireChunks(t *testing.T, index int, name string, expected [][]byte) {
	t.Helper()
	reply, _ := s.nodes[index].HandleRequest(&protocol.Request{
		Operation: protocol.OperationRead, Vector: s.getVector(index), Key: protocol.NewKey(protocol.SpaceValue, name), IsValueRequested: true,
	}, acceptor.AllowEveryWrite)

	if reply.Value == nil || !slices.EqualFunc(reply.Value.Chunks, expected, bytes.Equal) {
		t.Fatalf("node %d returned status %d and other chunks for %s", index, reply.Status, name)
	}
}

func (s *script) countWrittenBytes(index int) (byteCount int) {
	for _, write := range slices.Concat(s.disks[index].Journal...) {
		byteCount += len(write.Key) + len(write.Value)
	}
	return byteCount
}

// drawSimilarChunks returns chunks of one family, each of which has 40 other bytes than the one before.
func drawSimilarChunks(chunkCount, chunkBytes int) (chunks [][]byte) {
	const changedBytes = 40
	source := rand.NewChaCha8([32]byte{})
	chunk := make([]byte, chunkBytes)
	_, _ = source.Read(chunk)
	for range chunkCount {
		offset := kv.ChunkFamilyBytes + rand.New(source).IntN(chunkBytes-changedBytes-kv.ChunkFamilyBytes)
		_, _ = source.Read(chunk[offset:][:changedBytes])
		chunks = append(chunks, slices.Clone(chunk))
	}
	return chunks
}

func TestSimilarChunksTakeLittleSpace(t *testing.T) {
	const chunkCount, chunkBytes = 200, 4000
	s, chunks := newScript(1000), drawSimilarChunks(chunkCount, chunkBytes)
	for index := range chunks {
		s.acceptChunks(t, fmt.Sprint(index), chunks[index:index+1], 0, 1, 2)
	}
	s.wipe(0)
	s.recoverAll()
	for node := range s.nodes {
		for index := range chunks {
			s.requireChunks(t, node, fmt.Sprint(index), chunks[index:index+1])
		}
		if byteCount := s.countWrittenBytes(node); byteCount > chunkCount*chunkBytes/3 {
			t.Errorf("node %d wrote %d bytes for chunks of %d bytes, expected at most a third", node, byteCount, chunkCount*chunkBytes)
		}
	}
}

// Nodes that receive the chunks of a family in different orders choose different bases, and copy each other's deltas.
func TestChunksSurviveDifferentBases(t *testing.T) {
	// The last size exceeds the limit of an S2 dictionary.
	for _, chunkBytes := range []int{600, 4000, 100_000} {
		s, chunks, random := newScript(7), drawSimilarChunks(30, chunkBytes), rand.New(rand.NewPCG(1, 1))
		values := make([][][]byte, 40)
		for index := range values {
			values[index] = [][]byte{chunks[random.IntN(len(chunks))], chunks[random.IntN(len(chunks))]}
			s.acceptChunks(t, fmt.Sprint(index), values[index], random.Perm(5)[:2]...)
			s.pull(random.IntN(5), random.IntN(5))
		}
		s.recoverAll()
		for node := range s.nodes {
			for index, value := range values {
				s.requireChunks(t, node, fmt.Sprint(index), value)
			}
		}
	}
}

// Nodes 0 and 1 change their bases at different chunks. Node 2 copies each chunk from the one
// that wrote less for it, so the base of each delta that it fetches came to it as a delta too.
func TestCopiedDeltasFormNoChain(t *testing.T) {
	// The header and content of the value, of its chunk, and of the chunk's base.
	const maxGetCount = 6
	s, chunks := newScript(1000), drawSimilarChunks(200, 2000)
	for index := range chunks {
		source, minByteCount := 0, math.MaxInt
		for node := range min(1+index/6, 2) {
			previousByteCount := s.countWrittenBytes(node)
			s.acceptChunks(t, fmt.Sprint(index), chunks[index:index+1], node)
			if byteCount := s.countWrittenBytes(node) - previousByteCount; byteCount < minByteCount {
				source, minByteCount = node, byteCount
			}
		}
		s.pull(2, source)
	}
	var getCounts []int
	for index := range chunks {
		s.disks[2].GetCount = 0
		s.requireChunks(t, 2, fmt.Sprint(index), chunks[index:index+1])
		getCounts = append(getCounts, s.disks[2].GetCount)
	}
	if getCount := slices.Max(getCounts); getCount != maxGetCount {
		t.Errorf("the longest read of a value with one chunk took %d lookups, expected %d", getCount, maxGetCount)
	}
}
