package disclosure

import (
	"iter"
	"math/bits"
)

// A bucket is one cache line. The index is rebuilt when the mean bucket has maxEntriesPerBucket.
const slotsPerBucket, maxEntriesPerBucket = 16, 13

// An index grows by half, and from this many further entries on by less, down to a fifth.
const maxFastGrowthCount = 8 << 20

// hashIndex maps a uniform 64-bit key to any number of small values, in 5 to 7.4 bytes each. It stores only a few bits
// of a key, so a lookup also returns values of other keys, and growth needs all entries again. Its zero value is empty.
type hashIndex struct {
	// A slot is 0, or a value under valueMask and the key's tag above it. A bucket fills from its start.
	// Growth reuses the blocks, so it leaves no garbage.
	buckets    blockList[[slotsPerBucket]uint32]
	valueMask  uint32
	entryCount int
	// prefetchSum keeps the compiler from removing the loads of prefetchKeys.
	prefetchSum uint32
}

func (x *hashIndex) getBucket(probe uint64) *[slotsPerBucket]uint32 {
	return x.buckets.getElement(uint32(scaleHash(probe, int(x.buckets.length))))
}

// getTag is never 0.
func (x *hashIndex) getTag(key uint64) uint32 { return max(uint32(key)&^x.valueMask, x.valueMask+1) }

// getNextProbe gives each key its own sequence of buckets, so that a key with many values delays no other.
func getNextProbe(probe uint64) uint64 { return probe*6364136223846793005 + 1442695040888963407 }

// addEntries adds value under each of keys. value must be the largest so far. If the index has to grow, it reads allEntries, which includes the new ones.
func (x *hashIndex) addEntries(keys []uint64, value uint32, allEntries iter.Seq2[uint64, uint32]) {
	if x.entryCount += len(keys); x.entryCount > maxEntriesPerBucket*int(x.buckets.length) || value > x.valueMask {
		x.rebuildBuckets(value, allEntries)
		return
	}
	for _, key := range keys {
		x.insertEntry(key, value)
	}
}

func (x *hashIndex) rebuildBuckets(maxValue uint32, entries iter.Seq2[uint64, uint32]) {
	const batchSize = 64
	growthCount := min(x.entryCount/2, max(x.entryCount/5, maxFastGrowthCount))
	for _, block := range x.buckets.blocks {
		clear(block[:])
	}
	for int(x.buckets.length)*maxEntriesPerBucket <= x.entryCount+growthCount || x.buckets.length%elementsPerBlock != 0 {
		x.buckets.addElement()
	}
	x.valueMask = 1<<bits.Len32(maxValue+maxValue/2+batchSize) - 1
	keys, values := make([]uint64, 0, batchSize), make([]uint32, 0, batchSize)
	insertBatch := func() {
		x.prefetchKeys(keys)
		for index, key := range keys {
			x.insertEntry(key, values[index])
		}
		keys, values = keys[:0], values[:0]
	}
	for key, value := range entries {
		if keys, values = append(keys, key), append(values, value); len(keys) == batchSize {
			insertBatch()
		}
	}
	insertBatch()
}

func (x *hashIndex) insertEntry(key uint64, value uint32) {
	for probe := key; ; probe = getNextProbe(probe) {
		if bucket := x.getBucket(probe); bucket[slotsPerBucket-1] == 0 {
			usedCount := uint32(0)
			for step := uint32(slotsPerBucket / 2); step > 0; step /= 2 { // a binary search without branches
				usedCount += step * min(bucket[(usedCount+step-1)%slotsPerBucket], 1)
			}
			bucket[usedCount%slotsPerBucket] = x.getTag(key) | value
			return
		}
	}
}

// appendValues appends the values of key and some others, possibly with repeats.
func (x *hashIndex) appendValues(values []uint32, key uint64) []uint32 {
	if x.entryCount == 0 {
		return values
	}
	tag, valueMask := x.getTag(key), x.valueMask
	for probe := key; ; probe = getNextProbe(probe) {
		bucket := x.getBucket(probe)
		for _, slot := range bucket {
			if slot^tag <= valueMask {
				values = append(values, slot^tag)
			}
		}
		if bucket[slotsPerBucket-1] == 0 {
			return values
		}
	}
}

// prefetchKeys overlaps the cache misses of the lookups of keys.
func (x *hashIndex) prefetchKeys(keys []uint64) {
	if x.entryCount == 0 {
		return
	}
	sum := uint32(0)
	for _, key := range keys {
		sum += x.getBucket(key)[0]
	}
	x.prefetchSum += sum
}
