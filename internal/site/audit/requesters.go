package audit

import (
	"encoding/binary"
	"hash/maphash"
)

const (
	minRequesterSlotCount = 256
	// An entry is the requester's index and length, each a uint32, and then the requester.
	requesterHeaderBytes = 8
)

var requesterSeed = maphash.MakeSeed()

// requesterDictionary numbers the requesters of a segment. Unlike a map it has no pointers
// for the garbage collector to follow, and a batch can prefetch it. See journal/query-cpu.md.
type requesterDictionary struct {
	// slots is an open-addressed table that is at most half full. Its length is a power of two.
	slots   []requesterSlot
	entries []byte
	count   uint32
	// positions is a buffer of prefetch, and prefetchSum keeps the compiler from removing its loads.
	positions   []uint32
	prefetchSum byte
}

// requesterSlot has an offset into entries, which is 0 in an empty slot.
type requesterSlot struct{ hash, offset uint32 }

func newRequesterDictionary() requesterDictionary {
	return requesterDictionary{slots: make([]requesterSlot, minRequesterSlotCount), entries: make([]byte, 1)}
}

func hashRequester(requester []byte) uint32 { return uint32(maphash.Bytes(requesterSeed, requester)) }

func (d *requesterDictionary) getSlot(index uint32) *requesterSlot {
	return &d.slots[index&uint32(len(d.slots)-1)]
}

// findOrAdd gives a new requester the next index.
func (d *requesterDictionary) findOrAdd(requester []byte) (index uint32, isNew bool) {
	hash := hashRequester(requester)
	for slotIndex := hash; d.getSlot(slotIndex).offset != 0; slotIndex++ {
		if slot := d.getSlot(slotIndex); slot.hash == hash {
			entry := d.entries[slot.offset:]
			if string(entry[requesterHeaderBytes:][:binary.LittleEndian.Uint32(entry[4:])]) == string(requester) {
				return binary.LittleEndian.Uint32(entry), false
			}
		}
	}
	d.insertSlot(requesterSlot{hash, uint32(len(d.entries))})
	d.entries = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(d.entries, d.count), uint32(len(requester)))
	d.entries = append(d.entries, requester...)
	d.count++
	if 2*int(d.count) > len(d.slots) {
		previous := d.slots
		d.slots = make([]requesterSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.offset != 0 {
				d.insertSlot(slot)
			}
		}
	}
	return d.count - 1, true
}

func (d *requesterDictionary) insertSlot(slot requesterSlot) {
	index := slot.hash
	for d.getSlot(index).offset != 0 {
		index++
	}
	*d.getSlot(index) = slot
}

// prefetch loads what findOrAdd will read for replays. The loads of
// one loop are independent, so the processor waits for all of them at once.
func (d *requesterDictionary) prefetch(replays []Replay) {
	d.positions = d.positions[:0]
	for index := range replays {
		d.positions = append(d.positions, hashRequester(replays[index].Requester))
	}
	for index, hash := range d.positions {
		d.positions[index] = d.getSlot(hash).offset
	}
	for index, offset := range d.positions {
		d.prefetchSum += d.entries[offset] + d.entries[min(int(offset)+requesterHeaderBytes+len(replays[index].Requester), len(d.entries)-1)]
	}
}
