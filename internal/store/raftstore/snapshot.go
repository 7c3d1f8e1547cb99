package raftstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tolvera.example/oncopool/internal/transport"
)

// A snapshot is a scan of the state database, sent in blocks into a new database
// at the receiver. Neither side holds more than snapshotWindow blocks in memory.
const (
	snapshotBlockBytes  = 1 << 20
	snapshotWindow      = 4
	snapshotCallTimeout = time.Minute
	transferIDBytes     = 8
)

var errTransferAborted = errors.New("the snapshot transfer was aborted")

// startSnapshotTransfer sends the current state in place of the snapshot in message.
func (c *consensus) startSnapshotTransfer(p *peer, message *raftpb.Message) {
	if p == nil {
		c.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
		return
	}
	if p.isSendingSnapshot {
		return // The running transfer reports its status.
	}
	p.isSendingSnapshot = true
	n := c.node
	n.tasks.Go(func() {
		status, startedAt := raft.SnapshotFinish, time.Now()
		err := n.sendSnapshot(p.conn, message)
		if err != nil {
			status = raft.SnapshotFailure
		}
		n.logger.Info("snapshot transfer ended", "peer", n.getMemberName(p.id), "duration", time.Since(startedAt), "error", err)
		c.postFromPeer(p, func() {
			p.isSendingSnapshot = false
			c.raft.ReportSnapshot(p.id, status)
		})
	})
}

func (n *Node) sendSnapshot(conn *transport.Conn, message *raftpb.Message) error {
	transferID := rand.Uint64()
	call := func(kind transport.Kind, payload []byte) error {
		ctx, cancel := context.WithTimeout(n.ctx, snapshotCallTimeout)
		defer cancel()
		_, err := conn.Call(ctx, kind, append(binary.BigEndian.AppendUint64(nil, transferID), payload...))
		return err
	}
	if err := call(kindSnapshotBegin, nil); err != nil {
		return err
	}
	state := n.storage.acquireState()
	defer state.release()
	snapshot := state.NewSnapshot()
	defer snapshot.Close()
	applied, err := readApplied(snapshot)
	if err != nil {
		return err
	}
	calls, ctx := errgroup.WithContext(n.ctx)
	calls.SetLimit(snapshotWindow)
	block := new(pebble.Batch)
	sendBlock := func() {
		encoded := block.Repr()
		calls.Go(func() error { return call(kindSnapshotBlock, encoded) })
		block = new(pebble.Batch)
	}
	err = scanRange(snapshot, nil, nil, func(key, value []byte) error {
		if block.Len() >= snapshotBlockBytes {
			sendBlock()
		}
		return errors.Join(ctx.Err(), block.Set(key, value, nil))
	})
	sendBlock()
	if err := errors.Join(calls.Wait(), err); err != nil {
		return err
	}
	message.Snapshot = n.storage.log.describeSnapshot(applied)
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return call(kindSnapshotFinish, encoded)
}

// snapshotReceiver holds the one incoming transfer.
type snapshotReceiver struct {
	mutex      sync.Mutex
	sender     *peer
	transferID uint64
	// state is nil while there is no transfer.
	state *stateDatabase
}

// abort discards the transfer from sender, or any transfer if sender is nil.
func (r *snapshotReceiver) abort(sender *peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sender == nil || sender == r.sender {
		r.discardLocked()
	}
}

func (r *snapshotReceiver) discardLocked() {
	if r.state != nil {
		r.state.discard()
		r.state = nil
	}
}

func (n *Node) receiveSnapshot(sender *peer, kind transport.Kind, payload []byte) (err error) {
	if len(payload) < transferIDBytes {
		return fmt.Errorf("snapshot call has %d bytes", len(payload))
	}
	transferID, payload := binary.BigEndian.Uint64(payload), payload[transferIDBytes:]
	r := &n.receiver
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case kind == kindSnapshotBegin:
		if n.view.Load().leaderID != sender.id {
			return fmt.Errorf("%s is not this node's leader", n.getMemberName(sender.id))
		}
		r.discardLocked()
		r.sender, r.transferID = sender, transferID
		if r.state, err = n.storage.createState(); err != nil {
			n.fail(err)
		}
		return err
	case r.state == nil || r.transferID != transferID:
		return errTransferAborted
	case kind == kindSnapshotBlock:
		batch := r.state.NewBatch()
		defer batch.Close()
		if err := batch.SetRepr(payload); err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	case kind == kindSnapshotFinish:
		message := &raftpb.Message{}
		if err := errors.Join(proto.Unmarshal(payload, message), r.state.flush(n.ctx)); err != nil {
			return err
		}
		return n.consensus.stepSnapshot(message, r)
	}
	return fmt.Errorf("unexpected call of kind %d", kind)
}

// stepSnapshot offers the receiver's complete database to Raft, which ignores it
// if it is outdated. The caller holds the receiver's mutex.
func (c *consensus) stepSnapshot(message *raftpb.Message, r *snapshotReceiver) error {
	unused := make(chan *stateDatabase, 1)
	state := r.state
	c.post(func() {
		c.stagedSnapshot = state
		c.step(message)
		c.processReady()
		unused <- c.stagedSnapshot
		c.stagedSnapshot = nil
	})
	select {
	case r.state = <-unused:
	case <-c.stopped:
		// The event has run completely or will never run.
		if len(unused) > 0 {
			r.state = <-unused
		}
	}
	r.discardLocked()
	return c.node.ctx.Err()
}
