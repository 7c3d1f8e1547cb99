package disclosure

import (
	"encoding/binary"
)

// recordTable is an immutable, pointer-free map from a uniform 64-bit hash to a
// byte string. The fields are exported for encoding/gob.
type recordTable struct {
	// Hashes is sorted. Offsets is parallel to it and points into Records.
	Hashes  []uint64
	Offsets []uint32
	// Records holds each record after its length as a uvarint.
	Records []byte
}

func (t *recordTable) findRecord(hash uint64) ([]byte, bool) {
	if position, isFound := t.findPosition(hash); isFound {
		return getRecord(t.Records, t.Offsets[position]), true
	}
	return nil, false
}

// listRecords yields the records by ascending hash.
func (t *recordTable) listRecords(yield func(hash uint64, record []byte) bool) {
	for index, hash := range t.Hashes {
		if !yield(hash, getRecord(t.Records, t.Offsets[index])) {
			return
		}
	}
}

// moveToPacked empties t.
func (t *recordTable) moveToPacked() packedTable {
	packed := packRecords(t.listRecords, len(t.Hashes), len(t.Records))
	*t = recordTable{}
	return packed
}

// estimatePosition makes two steps of interpolation search, which end within a few entries of hash. t must not be empty.
func (t *recordTable) estimatePosition(hash uint64) int {
	count := len(t.Hashes)
	position := scaleHash(hash, count)
	return min(max(2*position-scaleHash(t.Hashes[position], count), 0), count-1)
}

func (t *recordTable) findPosition(hash uint64) (position int, isFound bool) {
	count := len(t.Hashes)
	if count == 0 {
		return 0, false
	}
	position = t.estimatePosition(hash)
	for position > 0 && t.Hashes[position] > hash {
		position--
	}
	for position < count-1 && t.Hashes[position] < hash {
		position++
	}
	return position, t.Hashes[position] == hash
}

func getRecord(records []byte, offset uint32) []byte {
	record := records[offset:]
	length := cutUvarint(&record)
	return record[:length]
}

// cutUvarint removes a uvarint from the start of a record that this package wrote.
func cutUvarint(record *[]byte) uint64 {
	value, length := binary.Uvarint(*record)
	*record = (*record)[length:]
	return value
}

// recordBuilder collects the content of a recordTable. Its zero value is empty.
type recordBuilder struct {
	offsetOf hashMap
	records  []byte
}

func (b *recordBuilder) findRecord(hash uint64) ([]byte, bool) {
	if offset, isFound := b.offsetOf.getValue(hash); isFound {
		return getRecord(b.records, offset), true
	}
	return nil, false
}

// addRecord sets the record of hash, and returns its offset. Another hash can share it through offsetOf.
func (b *recordBuilder) addRecord(hash uint64, record []byte) uint32 {
	offset := uint32(len(b.records))
	b.offsetOf.setValue(hash, offset)
	b.records = append(binary.AppendUvarint(b.records, uint64(len(record))), record...)
	return offset
}

// buildTable returns the records that b has so far.
func (b *recordBuilder) buildTable() recordTable {
	count := b.offsetOf.entryCount
	table := recordTable{Hashes: make([]uint64, 0, count), Offsets: make([]uint32, 0, count), Records: b.records}
	for _, slot := range b.offsetOf.slots {
		if slot.valueEnd == 0 {
			continue
		}
		// The slots are nearly sorted, so an insertion sort is linear.
		hash, position := slot.getHash(), len(table.Hashes)
		table.Hashes, table.Offsets = table.Hashes[:position+1], table.Offsets[:position+1]
		for ; position > 0 && table.Hashes[position-1] > hash; position-- {
			table.Hashes[position], table.Offsets[position] = table.Hashes[position-1], table.Offsets[position-1]
		}
		table.Hashes[position], table.Offsets[position] = hash, slot.valueEnd-1
	}
	return table
}
