package raftstore

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/raftstore/protocol"
)

// operation is the type of a command. A log entry is the operation (1 byte), the
// request id (8 bytes) and the operation's payload.
type operation byte

const (
	// operationNone changes nothing. Its commit admits a recovering node.
	operationNone operation = iota
	operationPut
	operationSwap

	commandHeaderBytes = 9
)

type command struct {
	operation operation
	requestID uint64
	payload   []byte
}

func (c command) encode() []byte {
	buffer := append(make([]byte, 0, commandHeaderBytes+len(c.payload)), byte(c.operation))
	return append(binary.BigEndian.AppendUint64(buffer, c.requestID), c.payload...)
}

// parseCommand decodes entry. The empty entry of a new leader is an operationNone.
func parseCommand(entry *raftpb.Entry) (command, error) {
	data := entry.GetData()
	if len(data) == 0 {
		return command{}, nil
	}
	if len(data) < commandHeaderBytes || operation(data[0]) > operationSwap {
		return command{}, fmt.Errorf("log entry %d with operation %d and %d bytes is malformed", entry.GetIndex(), data[0], len(data))
	}
	return command{operation: operation(data[0]), requestID: binary.BigEndian.Uint64(data[1:]), payload: data[commandHeaderBytes:]}, nil
}

// isDirectoryWrite reports whether entry may change a directory register.
func isDirectoryWrite(entry *raftpb.Entry) bool {
	parsed, err := parseCommand(entry)
	if err != nil || parsed.operation != operationSwap {
		return false
	}
	swap, err := protocol.ParseSwap(parsed.payload)
	return err == nil && strings.HasPrefix(swap.Key, kv.DirectoryPrefix)
}

// outcome is the result of an applied command or of a read barrier.
type outcome struct {
	requestID  uint64
	position   position
	isConflict bool
	err        error
}

// waiters holds the requests of this process that wait for an outcome.
type waiters struct {
	mutex sync.Mutex
	// lastID starts at a random value, so that no entry of another node or of an
	// earlier process completes a request.
	lastID uint64
	byID   map[uint64]chan outcome
}

func (w *waiters) add() (uint64, <-chan outcome) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastID++
	result := make(chan outcome, 1)
	w.byID[w.lastID] = result
	return w.lastID, result
}

// complete delivers result to its request, if that still waits.
func (w *waiters) complete(result outcome) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if waiter := w.byID[result.requestID]; waiter != nil {
		waiter <- result
		delete(w.byID, result.requestID)
	}
}
