package acceptor

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/store/cache"
	"tolvera.example/oncopool/internal/store/protocol"
)

// Clone returns a copy of the node's memory. storage is a copy of its disk.
func (a *Acceptor) Clone(storage Storage) *Acceptor {
	clone := &Acceptor{
		options: a.options, selfIndex: a.selfIndex, storage: storage, metadata: new(*a.metadata), metadataWriteCount: a.metadataWriteCount,
		originEnd: a.originEnd, nextLogIndex: a.nextLogIndex, sessionID: a.sessionID, logEndsAtPull: slices.Clone(a.logEndsAtPull), promises: maps.Clone(a.promises),
		headerCache: cache.New[protocol.Key, storedHeader](1), chunkCache: cache.New[protocol.Hash, struct{}](16), baseCache: cache.New[protocol.Key, *base](2),
		directory: directoryIndex{slices.Clone(a.directory.records), a.directory.writeCount, a.directory.restoreVersion}, recovery: a.recovery, peersAtHead: a.peersAtHead,
		unmarkedKeys: maps.Clone(a.unmarkedKeys), hasAllMarks: a.hasAllMarks, confirmedWrites: maps.Clone(a.confirmedWrites),
	}
	clone.writeCount.Store(a.writeCount.Load())
	clone.recovery.peers, clone.recovery.pullsOutdated = slices.Clone(a.recovery.peers), make(chan struct{})
	clone.recovery.reports, clone.openedRestoreVersion = maps.Clone(a.recovery.reports), a.openedRestoreVersion
	clone.metadata.Cursors, clone.metadata.SeenHighWaterMarks = slices.Clone(a.metadata.Cursors), slices.Clone(a.metadata.SeenHighWaterMarks)
	return clone
}

// SkipRecovery makes the node vote at once, as a build without recovery would.
func (a *Acceptor) SkipRecovery(vector protocol.Vector) {
	a.mergeVector(vector)
	a.recovery.isComplete, a.recovery.incarnation = true, a.metadata.Vector[a.selfIndex]
}

// ClaimAllMarks makes the node forget that it may lack marks.
func (a *Acceptor) ClaimAllMarks() { a.hasAllMarks = true }

// ClaimInterruption makes a restarted node take its disk for its memory.
func (a *Acceptor) ClaimInterruption() { a.recovery.isInterrupted = !a.recovery.isComplete }

// IsFinal reports whether the node holds the chosen value of key.
func (a *Acceptor) IsFinal(key protocol.Key) bool { return a.loadHeader(key).isFinal(key) }

// DropPresumptions makes the node forget which disks its recoveries took for current.
func (a *Acceptor) DropPresumptions() { a.metadata.Presumptions = nil }

// DropAbandonments makes the node forget which histories the clients have reported as lost.
func (a *Acceptor) DropAbandonments() { a.metadata.Abandonments = nil }

// ListRecords returns the value of each record on storage, with its chunks. That of a fence is nil.
func ListRecords(storage Storage) map[protocol.Key]*protocol.Value {
	reader, records := &Acceptor{storage: storage}, map[protocol.Key]*protocol.Value{}
	storage.Scan([]byte{PrefixHeader}, []byte{PrefixHeader + 1}, func(storageKey, _ []byte) bool {
		key := protocol.Key(storageKey[1:])
		if space := key.Space(); space == protocol.SpaceChunk || space == protocol.SpaceFamily {
			return true
		}
		header, content := reader.loadRecord(key)
		if records[key] = nil; header.hasValue() || key.Space() != protocol.SpaceValue {
			records[key] = reader.decodeContent(key, content)
		}
		return true
	})
	return records
}

// GetRestoreVersion returns the node's version of kv.RestoreKey.
func (a *Acceptor) GetRestoreVersion() uint64 { return a.directory.restoreVersion }

// HasVoted reports whether the node called name has ever recovered on storage.
func HasVoted(storage Storage, name string) bool {
	state, err := loadMetadata(storage, name, nil)
	return err == nil && state.HighWaterMark.Incarnation != 0
}
