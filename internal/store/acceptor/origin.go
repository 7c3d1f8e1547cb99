package acceptor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// An empty node with a very long backlog copies a checkpoint of one peer's files, and restarts on it. AdoptCheckpoint turns that into
// the disk that the node would have after reading the peer's whole log: a lost disk, whose records are copies.
// The log indexes stay the peer's, so the other nodes skip the part of this log that they have read from the peer.

// ErrCheckpointCopied reports a node that has stopped voting, and must start again on the checkpoint that it has copied.
var ErrCheckpointCopied = errors.New("the node restarts on a copy of a peer's files")

// PrefersCheckpoint reports whether the node should copy the files of the peer that sent reply, instead of its log.
func (a *Acceptor) PrefersCheckpoint(reply *PullReply) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	limit := a.options.Limits.CheckpointEntryCount
	return limit > 0 && !a.metadata.IsInitialized && a.metadata.Origin.Next == 0 && reply.Status.IsRecovered && !reply.IsDamaged &&
		reply.Cursor.Head >= reply.Cursor.Next+max(limit, a.nextLogIndex)
}

// AbandonDisk ends the node's votes for good and returns true, unless it has recovered. Only a disk that counts as lost may be discarded.
func (a *Acceptor) AbandonDisk() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.metadata.IsInitialized || a.refill.decision != nil {
		return false
	}
	a.refill.decision = ErrCheckpointCopied
	a.startRecovery()
	return true
}

// AdoptCheckpoint makes storage, a durable state of a voting peer, the disk of the node called name. The caller syncs it.
func AdoptCheckpoint(storage Storage, peerName, name string) error {
	state, err := loadMetadata(storage, peerName, nil)
	if err != nil {
		return err
	}
	peerIndex, logEnd, highWaterMark := slices.Index(state.Members, peerName), findLogEnd(storage), state.HighWaterMark
	if peerIndex < 0 || highWaterMark.Incarnation == 0 || highWaterMark.LogEnd != 0 {
		return fmt.Errorf("node %q did not vote at the time of its checkpoint", peerName)
	}
	highWaterMark.LogEnd = logEnd
	if state.SeenHighWaterMarks[peerIndex].isBelow(highWaterMark) {
		state.SeenHighWaterMarks[peerIndex] = highWaterMark
	}
	origin := newCursorAtHead(state.Sessions, logEnd)
	state.Cursors[peerIndex] = origin
	if selfIndex := slices.Index(state.Members, name); selfIndex >= 0 {
		state.Cursors[selfIndex] = Cursor{}
	}
	storage.Apply((&metadata{
		Format: storageFormat, Name: name, Membership: state.Membership, Vector: state.Vector, Cursors: state.Cursors,
		SeenHighWaterMarks: state.SeenHighWaterMarks, Generations: state.Generations, Abandonments: state.Abandonments,
		EndedSessionIDs: state.EndedSessionIDs, Grants: state.Grants, Origin: origin,
	}).encode())
	return nil
}

func newCursorAtHead(sessions []Session, logEnd uint64) Cursor {
	return Cursor{Sessions: sessions, Next: logEnd, Head: logEnd, Complete: logEnd}
}

// findLogEnd returns the index after the last log entry.
func findLogEnd(storage Storage) uint64 {
	if lastKey := storage.GetLastKey([]byte{prefixLog}, []byte{prefixLog + 1}); lastKey != nil {
		return binary.BigEndian.Uint64(lastKey[1:]) + 1
	}
	return 1
}

// listHeldLogs returns PullRequest.HeldLogs. The caller holds the mutex.
func (a *Acceptor) listHeldLogs() []Cursor {
	return append(slices.Clone(a.metadata.Cursors), newCursorAtHead(a.metadata.Sessions, a.nextLogIndex))
}

// skipOrigin advances c past the entries of origin that its reader holds from one of heldLogs.
func (c Cursor) skipOrigin(origin Cursor, heldLogs []Cursor) Cursor {
	for _, held := range heldLogs {
		c.Next = max(c.Next, min(origin.Next, held.Complete, findCommonEnd(held.Sessions, origin.Sessions)))
	}
	return c
}
