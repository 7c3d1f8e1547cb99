package raftstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	storageQueueLength = 1024
	compactionInterval = 500 * time.Millisecond
	// maxHeldLogBytes bounds the log that a leader keeps for a connected follower
	// that lags or receives a snapshot.
	maxHeldLogBytes = 8 << 30
)

// appendTask is a MsgStorageAppend with the database that holds its snapshot, if any.
type appendTask struct {
	message  *raftpb.Message
	snapshot *stateDatabase
}

// storage is a node's log and current state database.
type storage struct {
	disk        *disk
	log         *logStore
	appendQueue chan appendTask
	applyQueue  chan *raftpb.Message
	// lastGeneration is the highest generation of a state database so far.
	lastGeneration atomic.Uint64
	// directoryIndex is at least the index of every directory write that the node
	// has acknowledged.
	directoryIndex atomic.Uint64
	// heldIndex is the index up to which every connected follower has the log.
	heldIndex atomic.Uint64

	mutex        sync.Mutex
	state        *stateDatabase
	appliedIndex uint64
	// advanced is closed and replaced when appliedIndex grows.
	advanced chan struct{}
}

func openStorage(disk *disk, members []string) (*storage, error) {
	log, err := openLog(disk, members)
	if err != nil {
		return nil, err
	}
	s := &storage{
		disk: disk, log: log, advanced: make(chan struct{}),
		appendQueue: make(chan appendTask, storageQueueLength), applyQueue: make(chan *raftpb.Message, storageQueueLength),
	}
	generation := log.getMetadata().StateGeneration
	if err = removeOtherStates(disk, generation); err == nil {
		s.state, err = openState(disk, generation)
	}
	if err != nil {
		return nil, errors.Join(err, log.database.Close())
	}
	applied, err := readApplied(s.state)
	if term, termErr := log.Term(applied.Index); err == nil && (termErr != nil || term != applied.Term) {
		err = fmt.Errorf("the state in %s is at entry %d of term %d, which its log does not contain; "+
			"move the directory away and start again to copy the data from the other nodes", disk.directory, applied.Index, applied.Term)
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	s.appliedIndex, log.initialCommit = applied.Index, applied.Index
	s.lastGeneration.Store(generation)
	s.directoryIndex.Store(log.getLastPosition().Index)
	return s, nil
}

// close closes the databases after every worker has stopped.
func (s *storage) close() error {
	for _, task := range appendQueued(nil, s.appendQueue) {
		if task.snapshot != nil {
			task.snapshot.discard()
		}
	}
	s.state.release()
	return s.log.database.Close()
}

func (s *storage) createState() (*stateDatabase, error) {
	return openState(s.disk, s.lastGeneration.Add(1))
}

func (s *storage) writeGenesis(ctx context.Context) error {
	state, err := s.createState()
	if err != nil {
		return err
	}
	if err := errors.Join(writeApplied(state, genesis), state.flush(ctx)); err != nil {
		state.discard()
		return err
	}
	return s.installState(state, genesis)
}

// installState replaces the log and the state with state, which is flushed.
func (s *storage) installState(state *stateDatabase, applied position) error {
	if err := s.log.reset(applied, state.generation); err != nil {
		state.release()
		return err
	}
	s.raiseDirectoryIndex(applied.Index)
	s.mutex.Lock()
	previous := s.state
	s.state = state
	s.mutex.Unlock()
	s.advanceAppliedIndex(applied.Index)
	previous.discard()
	return nil
}

// raiseDirectoryIndex is called by the append worker only.
func (s *storage) raiseDirectoryIndex(index uint64) {
	s.directoryIndex.Store(max(index, s.directoryIndex.Load()))
}

// acquireState returns the current state database, which the caller must release.
func (s *storage) acquireState() *stateDatabase {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.referenceCount.Add(1)
	return s.state
}

// getAppliedIndex also returns a channel that is closed when the index grows.
func (s *storage) getAppliedIndex() (uint64, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appliedIndex, s.advanced
}

func (s *storage) advanceAppliedIndex(index uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index > s.appliedIndex {
		close(s.advanced)
		s.appliedIndex, s.advanced = index, make(chan struct{})
	}
}

// saveTasks makes tasks durable. Without snapshots it needs one fsync.
func (s *storage) saveTasks(tasks []appendTask) error {
	var messages []*raftpb.Message
	for _, task := range tasks {
		if task.snapshot != nil {
			metadata := task.message.GetSnapshot().GetMetadata()
			if err := s.log.save(messages); err != nil {
				return err
			}
			if err := s.installState(task.snapshot, position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}); err != nil {
				return err
			}
			messages = nil
		}
		for _, entry := range task.message.GetEntries() {
			if isDirectoryWrite(entry) {
				s.raiseDirectoryIndex(entry.GetIndex())
			}
		}
		messages = append(messages, task.message)
	}
	return s.log.save(messages)
}

// runAppendWorker releases votes and acknowledgements only after the writes that
// they depend on are durable.
func (n *Node) runAppendWorker() error {
	for {
		tasks := receiveBatch(n.ctx, n.storage.appendQueue)
		if tasks == nil {
			return nil
		}
		if err := n.storage.saveTasks(tasks); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		var responses []*raftpb.Message
		for _, task := range tasks {
			responses = append(responses, task.message.GetResponses()...)
		}
		sendUnlessStopped(n.ctx, n.consensus.storageResponses, responses)
	}
}

func (n *Node) runApplyWorker() error {
	for {
		messages := receiveBatch(n.ctx, n.storage.applyQueue)
		if messages == nil {
			return nil
		}
		var entries []*raftpb.Entry
		var responses []*raftpb.Message
		for _, message := range messages {
			entries, responses = append(entries, message.GetEntries()...), append(responses, message.GetResponses()...)
		}
		state := n.storage.acquireState()
		outcomes, err := state.apply(entries)
		state.release()
		if err != nil {
			return err
		}
		n.storage.advanceAppliedIndex(entries[len(entries)-1].GetIndex())
		for _, result := range outcomes {
			n.waiters.complete(result)
		}
		sendUnlessStopped(n.ctx, n.consensus.storageResponses, responses)
	}
}

func (n *Node) runCompactor() error {
	for ticker := time.Tick(compactionInterval); ; {
		select {
		case <-ticker:
		case <-n.ctx.Done():
			return nil
		}
		if err := n.compactLog(); err != nil {
			return fmt.Errorf("compact the log: %w", err)
		}
	}
}

// compactLog shortens the log to RetainedLogBytes once it is twice that size.
func (n *Node) compactLog() error {
	s := n.storage
	compactedIndex := s.log.getMetadata().Compacted.Index
	if s.log.findCompactionIndex(2*n.options.RetainedLogBytes) == compactedIndex {
		return nil
	}
	appliedIndex, _ := s.getAppliedIndex()
	heldIndex := max(s.heldIndex.Load(), s.log.findCompactionIndex(maxHeldLogBytes))
	index := min(appliedIndex, heldIndex, s.log.findCompactionIndex(n.options.RetainedLogBytes))
	if index <= compactedIndex {
		return nil
	}
	state := s.acquireState()
	defer state.release()
	if err := state.flush(n.ctx); err != nil {
		return err
	}
	return s.log.compact(index)
}
