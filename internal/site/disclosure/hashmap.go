package disclosure

import "math/bits"

// hashMap maps a uniform 64-bit hash to a uint32 below the maximum, by linear probing. Unlike a built-in
// map it can be prefetched, and its slots are nearly in the order of their hashes. Its zero value is empty.
type hashMap struct {
	slots      []hashSlot
	entryCount int
}

// hashSlot splits its hash, so that it takes 12 bytes without padding.
type hashSlot struct {
	hashLow, hashHigh uint32
	// valueEnd is the value plus 1, and 0 in an empty slot.
	valueEnd uint32
}

func (s *hashSlot) getHash() uint64 { return uint64(s.hashLow) | uint64(s.hashHigh)<<32 }

// scaleHash maps the hashes, in order, onto 0 up to count.
func scaleHash(hash uint64, count int) int {
	index, _ := bits.Mul64(hash, uint64(count))
	return int(index)
}

// findSlot returns the slot of hash, or the empty one where it belongs.
func (m *hashMap) findSlot(hash uint64) *hashSlot {
	for index := scaleHash(hash, len(m.slots)); ; index++ {
		if index == len(m.slots) {
			index = 0
		}
		if slot := &m.slots[index]; slot.getHash() == hash || slot.valueEnd == 0 {
			return slot
		}
	}
}

func (m *hashMap) getValue(hash uint64) (uint32, bool) {
	if m.entryCount == 0 {
		return 0, false
	}
	valueEnd := m.findSlot(hash).valueEnd
	return valueEnd - 1, valueEnd != 0
}

func (m *hashMap) setValue(hash uint64, value uint32) {
	if 3*m.entryCount >= 2*len(m.slots) {
		previous := m.slots
		m.slots = make([]hashSlot, max(len(previous)*3/2, 16))
		for _, slot := range previous {
			if slot.valueEnd != 0 {
				*m.findSlot(slot.getHash()) = slot
			}
		}
	}
	slot := m.findSlot(hash)
	if slot.valueEnd == 0 {
		m.entryCount++
	}
	*slot = hashSlot{uint32(hash), uint32(hash >> 32), value + 1}
}

// prefetchSlot loads the first slot that a lookup of hash reads. The caller must use the result.
func (m *hashMap) prefetchSlot(hash uint64) uint64 {
	if m.entryCount == 0 {
		return 0
	}
	return m.slots[scaleHash(hash, len(m.slots))].getHash()
}
