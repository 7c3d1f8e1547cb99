package acceptor

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// directoryIndex holds the records of protocol.SpaceDirectory in memory, in log order.
type directoryIndex struct {
	records []directoryRecord
	// writeCount must be durable before the node reports that it holds a record.
	writeCount uint64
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
		a.directory.records = append(a.directory.records, directoryRecord{header.logIndex, entry})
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
	d.records = append(d.records, directoryRecord{logIndex, entry})
}

// publish stores the entries that are newer than the node's. The caller holds the mutex.
func (a *Acceptor) publish(entries []protocol.DirectoryEntry) *protocol.Reply {
	for _, entry := range entries {
		key, ballot := protocol.NewKey(protocol.SpaceDirectory, entry.Name), protocol.Ballot{Round: entry.Version}
		if header := a.getHeader(key); header.isReplacedBy(key, ballot) {
			a.storeRecord(key, header, protocol.Header{Ballot: ballot}, &protocol.Value{Body: entry.Data})
		}
	}
	return &protocol.Reply{Status: protocol.StatusOK}
}

// listDirectory returns the entries that a client at position lacks. The caller holds the mutex.
func (a *Acceptor) listDirectory(position protocol.Position) *protocol.Reply {
	if position.SessionID != a.sessionID {
		position = protocol.Position{SessionID: a.sessionID}
	}
	reply := &protocol.Reply{Status: protocol.StatusOK, Position: position}
	firstIndex, _ := a.directory.search(position.Index)
	byteCount := 0
	for _, record := range a.directory.records[firstIndex:] {
		if reply.IsTruncated = byteCount >= a.options.Limits.ReplyBytes; reply.IsTruncated {
			break
		}
		reply.Directory = append(reply.Directory, record.entry)
		reply.Position.Index = record.logIndex + 1
		byteCount += len(record.entry.Name) + len(record.entry.Data)
	}
	return reply
}
