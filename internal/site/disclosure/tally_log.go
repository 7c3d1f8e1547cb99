package disclosure

import "tolvera.example/oncopool/internal/platform/varint"

const tallyChunkBytes = 256

// tallyLog collects the content of storedVersion.Tallies. No decision reads it, so most of it stays in a scratchFile until the history is freed.
type tallyLog struct {
	entries *pagedList[hashSlot]
	// The records are chunks, followed by pending.
	chunks  *pagedList[[tallyChunkBytes]byte]
	pending []byte
}

func newTallyLog(paging pagingOptions) *tallyLog {
	return &tallyLog{entries: newPagedList[hashSlot](paging), chunks: newPagedList[[tallyChunkBytes]byte](paging)}
}

func (l *tallyLog) countBytes() int { return int(l.chunks.length)*tallyChunkBytes + len(l.pending) }

// addRecord returns an offset for addEntry.
func (l *tallyLog) addRecord(record []byte) (offset uint32) {
	offset, l.pending = uint32(l.countBytes()), varint.AppendBytes(l.pending, record)
	for len(l.pending) >= tallyChunkBytes {
		l.chunks.addElement((*[tallyChunkBytes]byte)(l.pending))
		l.pending = append(l.pending[:0], l.pending[tallyChunkBytes:]...)
	}
	return offset
}

func (l *tallyLog) addEntry(queryHash uint64, offset uint32) {
	l.entries.addElement(&hashSlot{uint32(queryHash), uint32(queryHash >> 32), offset + 1})
}

func (l *tallyLog) buildTable() recordTable {
	builder := recordBuilder{records: make([]byte, 0, l.countBytes())}
	for _, chunk := range l.chunks.listElements() {
		builder.records = append(builder.records, chunk[:]...)
	}
	builder.records = append(builder.records, l.pending...)
	for _, entry := range l.entries.listElements() {
		builder.offsetOf.setValue(entry.getHash(), entry.valueEnd-1)
	}
	return builder.buildTable()
}

func (l *tallyLog) closeFiles() {
	l.entries.closeFile()
	l.chunks.closeFile()
}
