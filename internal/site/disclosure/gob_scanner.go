package disclosure

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
)

// maxGobUintBytes is the size of the largest unsigned integer in a gob stream.
const maxGobUintBytes = 9

// gobScanner reads the integers of one gob message, and keeps the bytes of the current part. After an error, it reads only zeros.
type gobScanner struct {
	input io.Reader
	// unreadCount is the number of the message's bytes that input still has.
	unreadCount int64
	// The current part is buffer[start:offset].
	buffer        []byte
	start, offset int
	err           error
}

func (s *gobScanner) startPart() { s.start = s.offset }

// getPart returns bytes that are valid until the next read.
func (s *gobScanner) getPart() []byte { return s.buffer[s.start:s.offset] }

// fillBuffer reads at least byteCount further bytes, or the rest of the message.
func (s *gobScanner) fillBuffer(byteCount int) {
	if s.unreadCount == 0 || s.err != nil {
		return
	}
	keptCount, readCount := copy(s.buffer, s.buffer[s.start:]), int(min(int64(max(byteCount, gobPartBytes)), s.unreadCount))
	s.buffer, s.start, s.offset = slices.Grow(s.buffer[:keptCount], readCount)[:keptCount+readCount], 0, s.offset-s.start
	s.unreadCount -= int64(readCount)
	_, s.err = io.ReadFull(s.input, s.buffer[keptCount:])
}

func (s *gobScanner) skipBytes(byteCount int) {
	if s.offset+byteCount > len(s.buffer) {
		s.fillBuffer(byteCount)
	}
	if s.err == nil && s.offset+byteCount > len(s.buffer) {
		s.err = io.ErrUnexpectedEOF
	} else if s.err == nil {
		s.offset += byteCount
	}
}

func (s *gobScanner) readUint() uint64 {
	if s.offset+maxGobUintBytes > len(s.buffer) {
		s.fillBuffer(maxGobUintBytes)
	}
	if s.err != nil {
		return 0
	}
	value, size := parseGobUint(s.buffer[s.offset:])
	if s.offset += size; size == 0 {
		s.err = errInvalidGobUint
	}
	return value
}

// readLength reads the length of a string, slice or map, each of whose elements takes a byte or more.
func (s *gobScanner) readLength() int {
	length := s.readUint()
	if remaining := uint64(s.unreadCount) + uint64(len(s.buffer)-s.offset); length > remaining {
		s.err = fmt.Errorf("a gob value has the length %d, and its message only %d further bytes", length, remaining)
		return 0
	}
	return int(length)
}

var errInvalidGobUint = errors.New("a gob integer is truncated, or has over 8 bytes")

// parseGobUint decodes the unsigned integer at the start of data. It is one byte below 128, or else
// its negated byte count followed by the big-endian bytes. size is 0 if data begins with none.
func parseGobUint(data []byte) (value uint64, size int) {
	if len(data) == 0 {
		return 0, 0
	} else if data[0] < 128 {
		return uint64(data[0]), 1
	}
	if size = 1 + int(-data[0]); size > min(len(data), maxGobUintBytes) {
		return 0, 0
	}
	for _, part := range data[1:size] {
		value = value<<8 | uint64(part)
	}
	return value, size
}

// appendGobUint is the inverse of parseGobUint.
func appendGobUint(buffer []byte, value uint64) []byte {
	if value < 128 {
		return append(buffer, byte(value))
	}
	byteCount := getGobUintSize(value) - 1
	end := len(buffer) + 1 + byteCount
	return binary.BigEndian.AppendUint64(append(buffer, byte(-byteCount)), value<<(64-8*byteCount))[:end]
}

func getGobUintSize(value uint64) int {
	if value < 128 {
		return 1
	}
	return 1 + (bits.Len64(value)+7)/8
}
