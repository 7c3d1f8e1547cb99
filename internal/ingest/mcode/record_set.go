package mcode

import "github.com/cespare/xxhash/v2"

// recordSet holds records by their keys. Its hash table takes a fifth of the memory of a map, which would be a sixth
// of an import's. The zero value is empty.
type recordSet struct {
	// records is in order of allocation, which is the fastest to scan.
	records []*record
	// slots is an open-addressing table of indexes in records, plus 1. Its length is a power of two, and at most
	// half of it is used.
	slots []uint32
}

// findSlot returns the slot that has key, or else the empty one where it belongs.
func (s *recordSet) findSlot(key string) *uint32 {
	mask := uint64(len(s.slots) - 1)
	index := xxhash.Sum64String(key) & mask
	for s.slots[index] != 0 && s.records[s.slots[index]-1].key != key {
		index = (index + 1) & mask
	}
	return &s.slots[index]
}

// findRecord returns the record with key, or nil.
func (s *recordSet) findRecord(key string) *record {
	if len(s.slots) == 0 {
		return nil
	}
	if number := *s.findSlot(key); number != 0 {
		return s.records[number-1]
	}
	return nil
}

// addRecord requires that s lacks the key of added.
func (s *recordSet) addRecord(added *record) {
	const minSlotCount = 16
	if 2*len(s.records) >= len(s.slots) {
		s.slots = make([]uint32, max(minSlotCount, 2*len(s.slots)))
		for index, item := range s.records {
			*s.findSlot(item.key) = uint32(index + 1)
		}
	}
	s.records = append(s.records, added)
	*s.findSlot(added.key) = uint32(len(s.records))
}
