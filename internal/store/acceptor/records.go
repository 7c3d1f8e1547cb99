package acceptor

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
)

// The first byte of a storage key. Each record has a header, a log entry and content.
// Only the small headers are in random order; the rest is appended, so that
// compactions seldom rewrite it. Replacing a record deletes its old entry and content.
const (
	prefixMetadata = 'a' // -> metadata
	// PrefixHeader starts the only keys that are written in random order, and often looked up in vain.
	PrefixHeader  = 'h' // protocol.Key -> log index, protocol.Header
	prefixLog     = 'l' // log index -> protocol.Entry
	prefixContent = 'v' // log index -> protocol.Value without chunks
	// prefixVolatileContent replaces prefixContent for a small register. The next version deletes
	// it, and a deletion among the answers and catalogs makes a compaction rewrite them.
	prefixVolatileContent = 'm'
	prefixIndexNames      = 'n' // log index -> protocol.Value.IndexNames in CBOR, if there are any
)

const maxVolatileBytes = 32 << 10

const logIndexBytes = 8

// storedHeader is a header and the log index of its record. Index 0 means no record.
type storedHeader struct {
	protocol.Header
	logIndex uint64
	// isVolatile selects prefixVolatileContent. It is stored as a leading zero byte.
	isVolatile bool
}

func (h storedHeader) encodeContentKey() []byte {
	if h.isVolatile {
		return encodeIndexKey(prefixVolatileContent, h.logIndex)
	}
	return encodeIndexKey(prefixContent, h.logIndex)
}

// isBelow reports whether there is no record, or one below ballot.
func (h storedHeader) isBelow(ballot protocol.Ballot) bool {
	return h.logIndex == 0 || h.Ballot.IsBelow(ballot)
}

// isReplacedBy reports whether a record of key at ballot is newer than this one.
func (h storedHeader) isReplacedBy(key protocol.Key, ballot protocol.Ballot) bool {
	return h.isBelow(ballot) && !h.isFinal(key)
}

// hasValue reports whether there is a record, and it is neither a fence nor a mark.
func (h storedHeader) hasValue() bool { return h.logIndex != 0 && !h.Ballot.IsFence() }

// isFinal reports whether the record is the chosen value of a write-once key.
func (h storedHeader) isFinal(key protocol.Key) bool {
	return h.IsChosen && key.Space() == protocol.SpaceValue
}

func encodeIndexKey(prefix byte, logIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 1+logIndexBytes), prefix), logIndex)
}

func encodeHeaderKey(key protocol.Key) []byte {
	return append(append(make([]byte, 0, 1+len(key)), PrefixHeader), key...)
}

func newChunkKey(hash protocol.Hash) protocol.Key {
	return protocol.NewKey(protocol.SpaceChunk, string(hash[:]))
}

// loadHeader reads from storage. It needs no lock.
func (a *Acceptor) loadHeader(key protocol.Key) storedHeader {
	data := a.storage.Get(encodeHeaderKey(key))
	if data == nil {
		return storedHeader{}
	}
	return a.decodeHeader(key, data)
}

func (a *Acceptor) decodeHeader(key protocol.Key, data []byte) storedHeader {
	data, isVolatile := bytes.CutPrefix(data, []byte{0})
	logIndex, length := binary.Uvarint(data)
	header, err := protocol.ParseHeader(data[max(length, 0):])
	if err != nil || length <= 0 {
		a.storage.ReportCorruption(fmt.Errorf("the header of key %q is malformed", key))
	}
	header.IsVote = header.IsVote && logIndex >= a.originEnd
	return storedHeader{Header: header, logIndex: logIndex, isVolatile: isVolatile}
}

// getHeader is loadHeader behind a cache. The caller holds the mutex.
func (a *Acceptor) getHeader(key protocol.Key) storedHeader {
	header, isCached := a.headerCache.Get(key)
	if !isCached {
		header = a.loadHeader(key)
		a.headerCache.Set(key, header)
	}
	return header
}

// loadContent returns the encoded value of the record of key that header describes,
// or nil if that record has been replaced. It needs no lock.
func (a *Acceptor) loadContent(key protocol.Key, header storedHeader) []byte {
	content := a.storage.Get(header.encodeContentKey())
	if content == nil && a.loadHeader(key).logIndex == header.logIndex {
		a.storage.ReportCorruption(fmt.Errorf("key %q has no content at log index %d", key, header.logIndex))
	}
	return content
}

// hasContent reports whether the record of key that header describes holds value. The caller holds the mutex.
func (a *Acceptor) hasContent(key protocol.Key, header storedHeader, value *protocol.Value) bool {
	return bytes.Equal(a.loadContent(key, header), protocol.AppendValue(nil, &protocol.Value{Body: value.Body, Hashes: value.Hashes}))
}

// loadRecord returns the current record of key. It needs no lock.
func (a *Acceptor) loadRecord(key protocol.Key) (header storedHeader, content []byte) {
	for content == nil {
		header = a.loadHeader(key)
		if header.logIndex == 0 {
			break
		}
		content = a.loadContent(key, header)
	}
	return header, content
}

// decodeContent parses stored content and attaches its chunks. It needs no lock.
func (a *Acceptor) decodeContent(key protocol.Key, content []byte) *protocol.Value {
	value, err := protocol.ParseValue(content)
	if err != nil {
		a.storage.ReportCorruption(fmt.Errorf("the content of key %q: %w", key, err))
	}
	for _, hash := range value.Hashes {
		value.Chunks = append(value.Chunks, a.loadChunk(hash))
	}
	return &value
}

// hasChunk reports whether the chunk is stored. The caller holds the mutex.
func (a *Acceptor) hasChunk(hash protocol.Hash) bool {
	if _, isCached := a.chunkCache.Get(hash); isCached {
		return true
	}
	isStored := a.loadHeader(newChunkKey(hash)).logIndex != 0
	if isStored {
		a.chunkCache.Set(hash, struct{}{})
	}
	return isStored
}

// storeRecord replaces the record of key, after the chunks that are new. It returns false
// if a chunk is neither stored nor intact in value. The caller holds the mutex.
func (a *Acceptor) storeRecord(key protocol.Key, previous storedHeader, header protocol.Header, value *protocol.Value) bool {
	for index, hash := range value.Hashes {
		if a.hasChunk(hash) {
			continue
		}
		if value.Chunks == nil || protocol.HashChunk(value.Chunks[index]) != hash {
			return false
		}
		// Each chunk is applied before the next read, which may panic, so that the caches name only stored records.
		a.apply(a.appendRecord(newChunkKey(hash), protocol.Header{}, &protocol.Value{Body: value.Chunks[index]}))
	}
	if key == membershipKey {
		// The metadata is written first, so that no crash leaves the entry without its effect.
		if membership, err := protocol.ParseMembership(value.Body); err == nil {
			a.mergeMembership(membership)
		}
	}
	a.storeIndexEntries(value.IndexNames)
	header.HasIndexNames = len(value.IndexNames) > 0
	writes := a.appendRecord(key, header, &protocol.Value{Body: value.Body, Hashes: value.Hashes})
	if header.HasIndexNames {
		writes = append(writes, Write{encodeIndexKey(prefixIndexNames, a.nextLogIndex-1), wire.Marshal(value.IndexNames)})
	}
	if previous.logIndex != 0 {
		writes = append(writes, Write{Key: encodeIndexKey(prefixLog, previous.logIndex)}, Write{Key: previous.encodeContentKey()})
	}
	a.apply(writes)
	delete(a.unmarkedKeys, key)
	if key.Space() == protocol.SpaceDirectory {
		a.directory.writeCount = a.writeCount.Load()
		a.directory.replace(previous.logIndex, a.nextLogIndex-1, protocol.DirectoryEntry{Name: key.Name(), Version: header.Ballot.Round, Data: bytes.Clone(value.Body)})
	}
	return true
}

// appendRecord returns the writes that put a record at the head of the log. The caller applies them.
func (a *Acceptor) appendRecord(key protocol.Key, header protocol.Header, value *protocol.Value) []Write {
	var writes []Write
	logIndex := a.nextLogIndex
	if key.Space() == protocol.SpaceChunk && len(value.Hashes) == 0 {
		writes, value = a.encodeChunk(value.Body, protocol.Hash([]byte(key.Name())), logIndex)
	}
	a.nextLogIndex++
	isRegister := key.Space() == protocol.SpaceRegister || key.Space() == protocol.SpaceDirectory
	stored := storedHeader{Header: header, logIndex: logIndex, isVolatile: isRegister && len(value.Body) <= maxVolatileBytes}
	const framingBytes = 32
	return append(writes,
		a.setHeader(key, stored),
		Write{encodeIndexKey(prefixLog, logIndex), protocol.AppendEntry(make([]byte, 0, len(key)+framingBytes), protocol.Entry{Key: key, Ballot: header.Ballot})},
		Write{stored.encodeContentKey(), protocol.AppendValue(make([]byte, 0, len(value.Body)+len(value.Hashes)*len(protocol.Hash{})+framingBytes), value)},
	)
}

// setHeader updates the caches and returns the write that the caller must apply.
func (a *Acceptor) setHeader(key protocol.Key, header storedHeader) Write {
	if key.Space() == protocol.SpaceChunk {
		a.chunkCache.Set(protocol.Hash([]byte(key.Name())), struct{}{})
	} else {
		a.headerCache.Set(key, header)
	}
	return encodeHeader(key, header)
}

func encodeHeader(key protocol.Key, header storedHeader) Write {
	buffer := make([]byte, 0, 32)
	if header.isVolatile {
		buffer = append(buffer, 0)
	}
	return Write{encodeHeaderKey(key), protocol.AppendHeader(binary.AppendUvarint(buffer, header.logIndex), header.Header)}
}

// apply writes to storage. The caller holds the mutex.
func (a *Acceptor) apply(writes []Write) {
	if len(writes) > 0 {
		a.storage.Apply(writes)
		a.writeCount.Add(1)
	}
}
