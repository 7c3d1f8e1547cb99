package raftstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/raftstore/protocol"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

const (
	// maxPendingCallBytes bounds the calls in progress, each of which counts as
	// its payload plus callOverheadBytes.
	maxPendingCallBytes = 128 << 20
	callOverheadBytes   = 16 << 10
	// requestTimeout ends the wait for a request that was lost on its way to the leader.
	requestTimeout     = 2 * time.Second
	clientQueueBytes   = 32 << 20
	knownChunkCapacity = 1 << 17
)

var (
	errOverloaded     = errors.New("the store node is overloaded")
	errRequestTimeout = errors.New("no quorum of the store answered in time")
)

// invalidRequestError marks a call that no retry can cure.
type invalidRequestError struct{ error }

// service answers clients. Every recovered node accepts every call: a follower
// forwards writes and read barriers to the leader.
type service struct {
	node           *Node
	pendingBytes   *semaphore.Weighted
	rejectionCount atomic.Uint64
	// knownChunks caches hashes of applied chunks, which are never deleted.
	knownChunks *lru.Cache[protocol.Hash, struct{}]
}

func newService(n *Node) *service {
	knownChunks, _ := lru.New[protocol.Hash, struct{}](knownChunkCapacity) // It fails only for a capacity below 1.
	return &service{node: n, pendingBytes: semaphore.NewWeighted(maxPendingCallBytes), knownChunks: knownChunks}
}

func (s *service) acceptClient(conn *transport.Conn) transport.Handler {
	conn.SetQueueLimit(clientQueueBytes)
	s.node.tasks.Go(func() { s.announceLeaders(conn) })
	return transport.Handler{OnCall: s.startCall}
}

// announceLeaders tells a client of each new leader, so that it does not wait for
// a timeout at a leader that is paused or cut off.
func (s *service) announceLeaders(conn *transport.Conn) {
	for {
		current := s.node.view.Load()
		leader := protocol.Leader{Term: current.term, Name: s.node.getMemberName(current.leaderID)}
		if err := conn.Send(protocol.KindLeader, wire.Marshal(leader)); err != nil {
			conn.Close(err)
		}
		select {
		case <-current.replaced:
		case <-conn.Done():
			return
		}
	}
}

func encodeResult(status protocol.Status, payload []byte) []byte {
	return append([]byte{byte(status)}, payload...)
}

func (s *service) startCall(call transport.Call, payload []byte) {
	respond := func(result []byte, err error) {
		if invalid, isInvalid := errors.AsType[invalidRequestError](err); isInvalid {
			call.Fail(invalid)
		} else if err != nil {
			call.Respond(encodeResult(protocol.StatusRetry, []byte(err.Error())))
		} else {
			call.Respond(result)
		}
	}
	weight := int64(len(payload) + callOverheadBytes)
	switch recoveryErr := s.node.view.Load().recoveryErr; {
	case recoveryErr != nil:
		respond(nil, recoveryErr)
	case call.Kind == protocol.KindProbeDirectory:
		respond(binary.BigEndian.AppendUint64([]byte{byte(protocol.StatusOK)}, s.node.storage.directoryIndex.Load()), nil)
	case !s.pendingBytes.TryAcquire(weight):
		s.rejectionCount.Add(1)
		respond(nil, errOverloaded)
	default:
		payload = bytes.Clone(payload)
		s.node.tasks.Go(func() {
			defer s.pendingBytes.Release(weight)
			respond(s.execute(call.Kind, payload))
		})
	}
}

func (s *service) execute(kind transport.Kind, payload []byte) ([]byte, error) {
	switch kind {
	case protocol.KindPeek:
		return s.readValue(protocol.StatusOK, string(payload))
	case protocol.KindGet:
		// A value never changes, so only its absence needs a read barrier.
		result, err := s.readValue(protocol.StatusOK, string(payload))
		if err != nil || protocol.Status(result[0]) == protocol.StatusOK {
			return result, err
		}
		if err := s.node.awaitReadBarrier(); err != nil {
			return nil, err
		}
		return s.readValue(protocol.StatusOK, string(payload))
	case protocol.KindPut:
		return s.putValue(payload)
	case protocol.KindReadRegister:
		if err := s.node.awaitReadBarrier(); err != nil {
			return nil, err
		}
		return s.readRegister(protocol.StatusOK, string(payload))
	case protocol.KindSwap:
		return s.swapRegister(payload)
	case protocol.KindReadDirectory:
		return s.readDirectory(payload)
	}
	return nil, invalidRequestError{fmt.Errorf("unexpected call of kind %d", kind)}
}

func (s *service) readValue(status protocol.Status, key string) ([]byte, error) {
	state := s.node.storage.acquireState()
	defer state.release()
	value, err := state.readValue(key)
	if errors.Is(err, kv.ErrNotFound) {
		return encodeResult(protocol.StatusNotFound, nil), nil
	}
	return protocol.AppendValue([]byte{byte(status)}, value), err
}

func (s *service) readRegister(status protocol.Status, key string) ([]byte, error) {
	state := s.node.storage.acquireState()
	defer state.release()
	register, err := readRegister(state, key)
	return encodeResult(status, wire.Marshal(register)), err
}

func (s *service) readDirectory(payload []byte) ([]byte, error) {
	var afterIndex uint64
	if err := wire.Unmarshal(payload, &afterIndex); err != nil {
		return nil, invalidRequestError{err}
	}
	if err := s.node.awaitReadBarrier(); err != nil {
		return nil, err
	}
	state := s.node.storage.acquireState()
	defer state.release()
	page, err := state.readDirectory(afterIndex)
	return encodeResult(protocol.StatusOK, wire.Marshal(page)), err
}

// putValue replicates a value without the chunks that are known to be applied. Every
// node applies those before this entry, because it will follow them in the log.
func (s *service) putValue(payload []byte) ([]byte, error) {
	put, err := protocol.ParsePut(payload)
	if err := errors.Join(err, put.CheckSize()); err != nil {
		return nil, invalidRequestError{err}
	}
	for index := range put.Chunks {
		chunk := &put.Chunks[index]
		isStored, err := s.isChunkStored(chunk)
		switch {
		case err != nil:
			return nil, err
		case isStored:
			chunk.IsOmitted = true
		case chunk.IsOmitted:
			return encodeResult(protocol.StatusUnknownChunk, nil), nil
		case sha256.Sum256(chunk.Data) != chunk.Hash:
			return nil, invalidRequestError{fmt.Errorf("chunk %d of key %q does not match its hash", index, put.Key)}
		}
	}
	result, err := s.node.replicate(operationPut, put.Append(make([]byte, 0, len(payload))))
	if err != nil {
		return nil, err
	}
	if result.isConflict {
		return s.readValue(protocol.StatusConflict, put.Key)
	}
	for _, chunk := range put.Chunks {
		if !chunk.IsOmitted {
			s.knownChunks.Add(chunk.Hash, struct{}{})
		}
	}
	return encodeResult(protocol.StatusOK, nil), nil
}

// isChunkStored reads the database only for an omitted chunk. A chunk that is sent
// is usually new, and writing it again under the same key is harmless.
func (s *service) isChunkStored(chunk *protocol.Chunk) (bool, error) {
	hash := chunk.Hash
	if _, isKnown := s.knownChunks.Get(hash); isKnown || !chunk.IsOmitted {
		return isKnown, nil
	}
	state := s.node.storage.acquireState()
	defer state.release()
	data, err := readKey(state, encodeKey(prefixChunk, hash[:]))
	if data != nil {
		s.knownChunks.Add(hash, struct{}{})
	}
	return data != nil, err
}

func (s *service) swapRegister(payload []byte) ([]byte, error) {
	swap, err := protocol.ParseSwap(payload)
	if err := errors.Join(err, protocol.CheckSize(swap.Key, len(swap.Data))); err != nil {
		return nil, invalidRequestError{err}
	}
	result, err := s.node.replicate(operationSwap, payload)
	if err == nil && result.isConflict {
		return s.readRegister(protocol.StatusConflict, swap.Key)
	}
	return encodeResult(protocol.StatusOK, nil), err
}

// replicate returns after a majority has fsynced the command and this node has
// applied it. After an error the command may still be committed.
func (n *Node) replicate(operation operation, payload []byte) (outcome, error) {
	ctx, cancel := context.WithTimeoutCause(n.ctx, requestTimeout, errRequestTimeout)
	defer cancel()
	return n.awaitOutcome(ctx, func(requestID uint64) {
		sendUnlessStopped(ctx, n.consensus.proposals, command{operation: operation, requestID: requestID, payload: payload})
	})
}

// awaitReadBarrier returns after this node has applied every entry that was
// committed before the call.
func (n *Node) awaitReadBarrier() error {
	ctx, cancel := context.WithTimeoutCause(n.ctx, requestTimeout, errRequestTimeout)
	defer cancel()
	barrier, err := n.awaitOutcome(ctx, func(requestID uint64) {
		sendUnlessStopped(ctx, n.consensus.events, func() { n.consensus.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, requestID)) })
	})
	for err == nil {
		appliedIndex, advanced := n.storage.getAppliedIndex()
		if appliedIndex >= barrier.position.Index {
			break
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

func (n *Node) awaitOutcome(ctx context.Context, submit func(requestID uint64)) (outcome, error) {
	current := n.view.Load()
	if err := current.checkReadiness(); err != nil {
		return outcome{}, err
	}
	requestID, completed := n.waiters.add()
	submit(requestID)
	select {
	case result := <-completed:
		return result, result.err
	case <-current.replaced:
		n.waiters.complete(outcome{requestID: requestID, err: errLeaderChanged})
	case <-ctx.Done():
		n.waiters.complete(outcome{requestID: requestID, err: context.Cause(ctx)})
	}
	result := <-completed
	return result, result.err
}
