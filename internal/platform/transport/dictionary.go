package transport

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/platform/varint"
)

// A connection sends each part of a message but the first as a reference, if the peer still holds its bytes.
// The payload of a kindReferences frame is the message's kind, and then for each part a varint with one of these tags.
const (
	// tagReference has a slot above it.
	tagReference = iota
	// tagDefinition has a length above it. That many bytes follow, and the receiver stores them in the slot of their hash.
	tagDefinition
	// tagLiteral is a tagDefinition whose bytes are not stored.
	tagLiteral
	tagBitCount = 2
)

const (
	dictionarySlotCount = 4096
	// Only parts of these lengths are stored, which bounds a dictionary's memory.
	minStoredBytes, maxStoredBytes = 8, 512
	// maxDictionaryQueueBytes is the size of a batch beyond which messages are sent whole. Batches are
	// that large only near capacity, where the dictionary's cache misses cost more than the bytes.
	maxDictionaryQueueBytes = 1 << 10
)

// dictionary holds the state of both directions. A sender needs only the hashes of what its peer has stored.
type dictionary struct {
	// Conn.mutex guards sentHashes.
	sentHashes []uint64
	// The reading goroutine owns received and expanded.
	received [][]byte
	expanded []byte
}

// appendFrame appends the kindReferences frame of a message.
func (d *dictionary) appendFrame(queue []byte, kind Kind, parts [][]byte) []byte {
	if d.sentHashes == nil {
		d.sentHashes = make([]uint64, dictionarySlotCount)
	}
	start := len(queue)
	queue = append(appendHeader(queue, kindReferences, 0), byte(kind))
	for index, part := range parts {
		field := uint64(len(part))<<tagBitCount | tagLiteral
		if index > 0 && len(part) >= minStoredBytes && len(part) <= maxStoredBytes {
			hash := xxhash.Sum64(part)
			if slot := hash % dictionarySlotCount; d.sentHashes[slot] == hash {
				field, part = slot<<tagBitCount+tagReference, nil
			} else {
				field, d.sentHashes[slot] = uint64(len(part))<<tagBitCount|tagDefinition, hash
			}
		}
		queue = append(binary.AppendUvarint(queue, field), part...)
	}
	appendHeader(queue[:start], kindReferences, len(queue)-start-headerBytes)
	return queue
}

// expand returns the message of a kindReferences frame. Its payload is valid until the next call.
func (d *dictionary) expand(frame []byte) (Kind, []byte, error) {
	if len(frame) == 0 || Kind(frame[0]) >= kindReferences {
		return 0, nil, errors.New("a frame with references holds no message")
	}
	if d.received == nil {
		d.received = make([][]byte, dictionarySlotCount)
	}
	reader := varint.NewReader(frame[1:])
	for d.expanded = d.expanded[:0]; reader.Len() > 0 && len(d.expanded) <= MaxPayloadBytes; {
		var part []byte
		field := reader.ReadUint()
		switch tag, value := field%(1<<tagBitCount), field>>tagBitCount; {
		case tag == tagReference && value < dictionarySlotCount && d.received[value] != nil:
			part = d.received[value]
		case tag == tagDefinition && value <= maxStoredBytes:
			part = reader.ReadFixed(value)
			stored := &d.received[xxhash.Sum64(part)%dictionarySlotCount]
			*stored = append((*stored)[:0], part...)
		case tag == tagLiteral:
			part = reader.ReadFixed(value)
		default:
			return 0, nil, errors.New("a frame refers to bytes that were not sent")
		}
		d.expanded = append(d.expanded, part...)
	}
	return Kind(frame[0]), d.expanded, reader.Finish()
}
