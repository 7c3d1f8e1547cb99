package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"

	"tolvera.example/oncopool/internal/platform/varint"
)

// A connection sends the second and third part of a message as references, if the peer still holds their bytes.
// The payload of a frame with referencesFlag has, for each part, a varint with one of these tags.
const (
	// tagReference has an offset into partLog.entries above it.
	tagReference = iota
	// tagDefinition has above it the length of the prefix that the part shares with the newest entry. The
	// length and bytes of the remainder follow. Both sides add the part to their partLog.
	tagDefinition
	// tagLiteral has a length above it. That many bytes follow, and are not stored.
	tagLiteral
	tagBitCount = 2
)

const (
	maxPartCount = 3
	// A slot is a tag from the part's hash above an offset into partLog.entries.
	maxLogBytes  = 1 << 19
	logSlotCount = 1 << 14
	// Only parts of these lengths are stored.
	minStoredBytes, maxStoredBytes = 8, 512
	// maxDictionaryQueueBytes is the size of a batch beyond which messages are sent whole. Batches are
	// that large only near capacity, where the dictionary's cache misses cost more than the bytes.
	maxDictionaryQueueBytes = 1 << 10
	// After a batch of largeBatchBytes, all of the next one is sent whole, because its first kilobyte would save little.
	largeBatchBytes = 4 * maxDictionaryQueueBytes
)

var partSeed = maphash.MakeSeed()

// dictionary is the state of one direction of a connection. Each position in a message has its
// own log, so that parts that rarely repeat, such as new profiles, do not evict the requesters.
type dictionary struct {
	logs [maxPartCount - 1]partLog
	// payload is that of the last frame.
	payload []byte
}

// partLog holds the defined parts, and starts again empty when it is full. Sender and receiver have equal entries.
type partLog struct {
	// entries holds each part after its length as a varint. newest is the last of those parts.
	entries, newest []byte
	// slots is a direct-mapped index of entries, which only the sender has.
	slots []uint32
}

// getPart returns nil unless a length and that many bytes are at offset.
func (l *partLog) getPart(offset uint64) []byte {
	reader := varint.NewReader(l.entries[min(offset, uint64(len(l.entries))):])
	return reader.ReadBytes()
}

func (l *partLog) addPart(part []byte) (offset uint32) {
	if len(l.entries)+binary.MaxVarintLen16+len(part) > maxLogBytes {
		l.entries = l.entries[:0]
		clear(l.slots)
	}
	offset = uint32(len(l.entries))
	if cap(l.entries)-len(l.entries) < binary.MaxVarintLen16+len(part) {
		// The small steps of append would touch five times the memory.
		l.entries = append(make([]byte, 0, min(max(4*cap(l.entries), 4*maxStoredBytes), maxLogBytes)), l.entries...)
	}
	l.entries = varint.AppendBytes(l.entries, part)
	l.newest = l.entries[len(l.entries)-len(part):]
	return offset
}

// appendPart appends a reference to part, or its definition. It compares the bytes, so no hash collision can substitute another part.
func (l *partLog) appendPart(payload, part []byte) []byte {
	if l.slots == nil {
		l.slots = make([]uint32, logSlotCount)
	}
	hash := maphash.Bytes(partSeed, part)
	slot, tag := &l.slots[hash%logSlotCount], uint32(hash>>32)&^(maxLogBytes-1)
	if offset := uint64(*slot ^ tag); offset < maxLogBytes && bytes.Equal(l.getPart(offset), part) {
		return binary.AppendUvarint(payload, offset<<tagBitCount+tagReference)
	}
	prefixLength := 0
	for prefixLength < min(len(part), len(l.newest)) && part[prefixLength] == l.newest[prefixLength] {
		prefixLength++
	}
	*slot = tag | l.addPart(part)
	return varint.AppendBytes(varint.AppendCount(payload, prefixLength<<tagBitCount|tagDefinition), part[prefixLength:])
}

// appendFrame appends the frame of a message with at most maxPartCount parts.
func (d *dictionary) appendFrame(queue []byte, kind Kind, parts [][]byte) []byte {
	payload := d.payload[:0]
	for index, part := range parts {
		if index > 0 && len(part) >= minStoredBytes && len(part) <= maxStoredBytes {
			payload = d.logs[index-1].appendPart(payload, part)
		} else {
			payload = append(varint.AppendCount(payload, len(part)<<tagBitCount|tagLiteral), part...)
		}
	}
	d.payload = payload
	start := len(queue)
	queue = append(appendHeader(queue, kind, len(payload)), payload...)
	queue[start] |= referencesFlag
	return queue
}

// expand returns the message of a frame with referencesFlag. It is valid until the next call.
func (d *dictionary) expand(frame []byte) ([]byte, error) {
	reader, payload := varint.NewReader(frame), d.payload[:0]
	for index := 0; reader.Len() > 0 && index < maxPartCount; index++ {
		field, start := reader.ReadUint(), len(payload)
		switch tag, value := field%(1<<tagBitCount), field>>tagBitCount; {
		case tag == tagLiteral:
			payload = append(payload, reader.ReadFixed(value)...)
		case index > 0 && tag == tagReference && d.logs[index-1].getPart(value) != nil:
			payload = append(payload, d.logs[index-1].getPart(value)...)
		case index > 0 && tag == tagDefinition && value <= uint64(len(d.logs[index-1].newest)):
			payload = append(append(payload, d.logs[index-1].newest[:value]...), reader.ReadBytes()...)
			if len(payload)-start > maxStoredBytes {
				return nil, errors.New("a frame defines a part that is too long to store")
			}
			d.logs[index-1].addPart(payload[start:])
		default:
			return nil, errors.New("a frame refers to bytes that were not sent")
		}
	}
	d.payload = payload
	return payload, reader.Finish()
}
