package disclosure

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"tolvera.example/oncopool/internal/platform/varint"
)

const (
	// maxMeanBucketBytes makes a bucket about one cache line.
	maxMeanBucketBytes = 96
	chunkBitCount      = 12
	bucketsPerChunk    = 1 << chunkBitCount
	// A packedBuilder merges its recent records when they are minRecentCount, and one in recentRatio of the others.
	minRecentCount, recentRatio = 1 << 19, 16
)

// packedTable is an immutable map from a uniform 64-bit hash to a short byte string. It takes about 7 bytes beside
// each, where a recordTable takes 12 and a recordBuilder up to 27. Its zero value is empty.
type packedTable struct {
	// recordBytes is the size of the records with their lengths.
	recordCount, recordBytes int
	// The highest bucketBitCount bits of a hash select its bucket. An entry holds the lowest keyBytes bytes, which cover the others.
	bucketBitCount, keyBytes uint
	chunks                   []packedChunk
}

// packedChunk holds bucketsPerChunk buckets, or all of a smaller table.
type packedChunk struct {
	// Bucket b is entries[starts[b]:starts[b+1]].
	starts []uint32
	// entries holds, by ascending hash, each key, length as a uvarint, and record. 8 bytes of padding follow.
	entries []byte
}

// packRecords returns the table of records, which are sorted by hash. recordCount and recordBytes select the number of buckets.
func packRecords(records iter.Seq2[uint64, []byte], recordCount, recordBytes int) (t packedTable) {
	if recordCount == 0 {
		return t
	}
	t.bucketBitCount = uint(bits.Len(uint((7*recordCount + recordBytes) / maxMeanBucketBytes)))
	t.keyBytes = 8 - t.bucketBitCount/8
	bucketCount := uint64(1) << t.bucketBitCount
	var starts []uint32
	var entries []byte
	nextBucket := uint64(0)
	startBuckets := func(last uint64) {
		for ; nextBucket <= last; nextBucket++ {
			if starts = append(starts, uint32(len(entries))); nextBucket > 0 && nextBucket%min(bucketCount, bucketsPerChunk) == 0 {
				t.chunks = append(t.chunks, packedChunk{append([]uint32(nil), starts...), append(make([]byte, 0, len(entries)+8), entries...)[:len(entries)+8]})
				starts, entries = append(starts[:0], 0), entries[:0]
			}
		}
	}
	for hash, record := range records {
		startBuckets(t.getBucket(hash))
		keyEnd := len(entries) + int(t.keyBytes)
		entries = varint.AppendBytes(binary.LittleEndian.AppendUint64(entries, hash)[:keyEnd], record)
		t.recordCount, t.recordBytes = t.recordCount+1, t.recordBytes+len(entries)-keyEnd
	}
	startBuckets(bucketCount)
	return t
}

func (t *packedTable) getBucket(hash uint64) uint64 { return hash >> (64 - t.bucketBitCount) }

func (t *packedTable) getKeyMask() uint64 { return 1<<(8*t.keyBytes) - 1 }

// readEntry returns the entry at offset, with key followed by other bytes, and the offset of the next one.
func (c *packedChunk) readEntry(offset, keyBytes uint) (key uint64, recordStart, end uint) {
	key, length, lengthBytes := binary.LittleEndian.Uint64(c.entries[offset:]), uint64(c.entries[offset+keyBytes]), 1
	if length >= 0x80 {
		length, lengthBytes = binary.Uvarint(c.entries[offset+keyBytes:])
	}
	recordStart = offset + keyBytes + uint(lengthBytes)
	return key, recordStart, recordStart + uint(length)
}

func (t *packedTable) findRecord(hash uint64) ([]byte, bool) {
	if t.recordCount == 0 {
		return nil, false
	}
	bucket, keyMask := t.getBucket(hash), t.getKeyMask()
	chunk := &t.chunks[bucket/bucketsPerChunk]
	for offset, bucketEnd := uint(chunk.starts[bucket%bucketsPerChunk]), uint(chunk.starts[bucket%bucketsPerChunk+1]); offset < bucketEnd; {
		key, recordStart, end := chunk.readEntry(offset, t.keyBytes)
		if key&keyMask >= hash&keyMask {
			if key&keyMask != hash&keyMask {
				break
			}
			return chunk.entries[recordStart:end], true
		}
		offset = end
	}
	return nil, false
}

// prefetchBucket loads what findRecord reads for hash. The caller must use the result.
func (t *packedTable) prefetchBucket(hash uint64) uint64 {
	if t.recordCount == 0 {
		return 0
	}
	bucket := t.getBucket(hash)
	chunk := &t.chunks[bucket/bucketsPerChunk]
	return uint64(chunk.entries[chunk.starts[bucket%bucketsPerChunk]] + chunk.entries[chunk.starts[bucket%bucketsPerChunk+1]])
}

// listRecords yields the records by ascending hash.
func (t *packedTable) listRecords(yield func(hash uint64, record []byte) bool) {
	for index := range t.chunks {
		if !t.visitChunk(index, yield) {
			return
		}
	}
}

func (t *packedTable) visitChunk(index int, yield func(hash uint64, record []byte) bool) (isComplete bool) {
	chunk, keyMask, offset := &t.chunks[index], t.getKeyMask(), uint(0)
	for bucket, bucketEnd := range chunk.starts[1:] {
		for highBits := uint64(index*bucketsPerChunk+bucket) << (64 - t.bucketBitCount); offset < uint(bucketEnd); {
			key, recordStart, end := chunk.readEntry(offset, t.keyBytes)
			if offset = end; !yield(highBits|key&keyMask, chunk.entries[recordStart:end]) {
				return false
			}
		}
	}
	return true
}

// drainRecords is listRecords, and frees each chunk that it has yielded. t is unusable afterwards.
func (t *packedTable) drainRecords(yield func(hash uint64, record []byte) bool) {
	for index := 0; index < len(t.chunks) && t.visitChunk(index, yield); index++ {
		t.chunks[index] = packedChunk{}
	}
}

// mergeRecords returns the records of earlier, which it drains, and those of later, which replace them.
func mergeRecords(earlier packedTable, later iter.Seq2[uint64, []byte], laterCount, laterBytes int) packedTable {
	readLater, stop := iter.Pull2(later)
	defer stop()
	return packRecords(func(yield func(uint64, []byte) bool) { // packRecords reads to the end.
		laterHash, laterRecord, hasLater := readLater()
		yieldLater := func(lastHash uint64) (hasLastHash bool) {
			for ; hasLater && laterHash <= lastHash; laterHash, laterRecord, hasLater = readLater() {
				hasLastHash = laterHash == lastHash
				yield(laterHash, laterRecord)
			}
			return hasLastHash
		}
		earlier.drainRecords(func(hash uint64, record []byte) bool { return yieldLater(hash) || yield(hash, record) })
		yieldLater(math.MaxUint64)
	}, earlier.recordCount+laterCount, earlier.recordBytes+laterBytes)
}

// packedBuilder collects the content of a packedTable. Its zero value is empty.
type packedBuilder struct {
	// built is the last result of buildTable. merged and then recent hold the later records.
	built, merged packedTable
	recent        recordBuilder
}

func (b *packedBuilder) findRecord(hash uint64) ([]byte, bool) {
	if record, isFound := b.recent.findRecord(hash); isFound {
		return record, true
	} else if record, isFound = b.merged.findRecord(hash); isFound {
		return record, true
	}
	return b.built.findRecord(hash)
}

// prefetchRecord loads what findRecord reads for hash. The caller must use the result.
func (b *packedBuilder) prefetchRecord(hash uint64) uint64 {
	return b.recent.offsetOf.prefetchSlot(hash) + b.merged.prefetchBucket(hash) + b.built.prefetchBucket(hash)
}

func (b *packedBuilder) addRecord(hash uint64, record []byte) {
	b.recent.addRecord(hash, record)
	if b.recent.offsetOf.entryCount >= max(minRecentCount, b.merged.recordCount/recentRatio) {
		b.mergeRecent()
	}
}

func (b *packedBuilder) mergeRecent() {
	recent := b.recent.buildTable()
	b.recent = recordBuilder{}
	b.merged = mergeRecords(b.merged, recent.listRecords, len(recent.Hashes), len(recent.Records))
}

// buildTable returns the records that b has so far. The result is valid until the next call.
func (b *packedBuilder) buildTable() packedTable {
	if b.mergeRecent(); b.built.recordCount > 0 {
		b.merged = mergeRecords(b.built, b.merged.drainRecords, b.merged.recordCount, b.merged.recordBytes)
	}
	b.built, b.merged = b.merged, packedTable{}
	return b.built
}
