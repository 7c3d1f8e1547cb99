package acceptor

import (
	"cmp"
	"hash/crc32"
	"slices"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// directoryIndex holds the records of protocol.SpaceDirectory in memory, in log order.
type directoryIndex struct {
	records []directoryRecord
	// writeCount must be durable before the node reports that it holds a record.
	writeCount uint64
	// restoreVersion is the version of kv.RestoreKey.
	restoreVersion uint64
}

type directoryRecord struct {
	logIndex uint64
	entry    protocol.DirectoryEntry
}

func (a *Acceptor) loadDirectory() {
	prefix := byte(protocol.SpaceDirectory)
	a.storage.Scan([]byte{PrefixHeader, prefix}, []byte{PrefixHeader, prefix + 1}, func(storageKey, _ []byte) bool {
		key := protocol.Key(storageKey[1:])
		header, content := a.loadRecord(key)
		entry := protocol.DirectoryEntry{Name: key.Name(), Version: header.Ballot.Round, Data: a.decodeContent(key, content).Body}
		a.directory.add(header.logIndex, entry)
		return true
	})
	slices.SortFunc(a.directory.records, func(left, right directoryRecord) int { return cmp.Compare(left.logIndex, right.logIndex) })
}

func (d *directoryIndex) search(logIndex uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(d.records, logIndex, func(record directoryRecord, target uint64) int { return cmp.Compare(record.logIndex, target) })
}

func (d *directoryIndex) replace(previousLogIndex, logIndex uint64, entry protocol.DirectoryEntry) {
	if index, isFound := d.search(previousLogIndex); isFound {
		d.records = slices.Delete(d.records, index, index+1)
	}
	d.add(logIndex, entry)
}

func (d *directoryIndex) add(logIndex uint64, entry protocol.DirectoryEntry) {
	d.records = append(d.records, directoryRecord{logIndex, entry})
	if entry.Name == kv.RestoreKey {
		d.restoreVersion = entry.Version
	}
}

// getPublishedVersion returns the version of the directory entry called name, or 0. The caller holds the mutex.
func (a *Acceptor) getPublishedVersion(name string) uint64 {
	return a.getHeader(protocol.NewKey(protocol.SpaceDirectory, name)).Ballot.Round
}

// handlePublish succeeds if the node then holds each of entries or a later version. Every mirror writes back
// the entries that it finds on a minority, also those that it may not write. Such an entry has to arrive
// from its writer or through a peer's log, and the mirror retries until then. The caller holds the mutex.
func (a *Acceptor) handlePublish(entries []protocol.DirectoryEntry, mayWrite WritePermission) *protocol.Reply {
	reply := &protocol.Reply{Status: protocol.StatusOK}
	for _, entry := range entries {
		switch heldVersion := a.getPublishedVersion(entry.Name); {
		case entry.Version <= heldVersion:
		case mayWrite(protocol.SpaceRegister, entry.Name) && a.isVersionPlausible(entry, heldVersion):
			if entry.Name == kv.RestoreKey {
				a.recordAbandonment(entry)
			}
			a.publish(entry)
		default:
			reply.Status = protocol.StatusUnavailable
		}
	}
	return reply
}

// publish stores entry, which is newer than the node's. The caller holds the mutex.
func (a *Acceptor) publish(entry protocol.DirectoryEntry) {
	key := protocol.NewKey(protocol.SpaceDirectory, entry.Name)
	// Two histories can hold one version with different data. The checksum orders those, so that the copies of the logs keep the same one everywhere.
	ballot := protocol.Ballot{Round: entry.Version, ProposerID: uint64(crc32.ChecksumIEEE(entry.Data))}
	a.storeRecord(key, a.getHeader(key), protocol.Header{Ballot: ballot}, &protocol.Value{Body: entry.Data})
}

// listDirectory returns the entries that a client at position lacks. The caller holds the mutex.
func (a *Acceptor) listDirectory(position protocol.Position) *protocol.Reply {
	if position.SessionID != a.sessionID {
		position = protocol.Position{SessionID: a.sessionID}
	}
	reply := &protocol.Reply{Status: protocol.StatusOK, Position: position, LatestChosen: a.latestChosen}
	firstIndex, _ := a.directory.search(position.Index)
	byteCount := 0
	for _, record := range a.directory.records[firstIndex:] {
		reply.IsTruncated = byteCount >= a.options.Limits.ReplyBytes
		if reply.IsTruncated {
			break
		}
		reply.Directory = append(reply.Directory, record.entry)
		reply.Position.Index = record.logIndex + 1
		byteCount += len(record.entry.Name) + len(record.entry.Data)
	}
	return reply
}
