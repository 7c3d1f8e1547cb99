// Package varint reads and writes the fields of the compact binary formats:
// unsigned and signed varints and length-prefixed byte strings.
package varint

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that ends inside a field or has bytes after the last one.
var ErrMalformed = errors.New("input is truncated or has trailing bytes")

// AppendCount appends count, which must not be negative, as an unsigned varint.
func AppendCount(buffer []byte, count int) []byte { return binary.AppendUvarint(buffer, uint64(count)) }

// AppendBytes appends the length of data and then data.
func AppendBytes[T ~string | ~[]byte](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// Reader consumes fields from a byte slice. After a failure every method returns
// a zero value, so a caller checks Finish once.
type Reader struct {
	data []byte
	// offset is that of the next field. Advancing data instead would cost a write barrier per field during a garbage collection.
	offset   int
	isFailed bool
}

// NewReader returns a Reader of data. The slices that it returns alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Finish returns ErrMalformed unless the fields read so far were exactly the input.
func (r *Reader) Finish() error {
	if r.isFailed || r.Len() != 0 {
		return ErrMalformed
	}
	return nil
}

// ReadUint reads what binary.AppendUvarint wrote.
func (r *Reader) ReadUint() uint64 {
	if data, offset := r.data, uint(r.offset); offset < uint(len(data)) && data[offset] < 0x80 {
		r.offset++
		return uint64(data[offset])
	}
	value, byteCount := binary.Uvarint(r.data[r.offset:])
	if byteCount <= 0 {
		r.fail()
		return 0
	}
	r.offset += byteCount
	return value
}

// ReadInt reads what binary.AppendVarint wrote.
func (r *Reader) ReadInt() int64 {
	zigzag := r.ReadUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadBytes reads what AppendBytes wrote.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadUint()) }

// ReadFixed reads length bytes.
func (r *Reader) ReadFixed(length uint64) []byte {
	if length > uint64(r.Len()) {
		r.fail()
		return nil
	}
	start := r.offset
	r.offset += int(length)
	return r.data[start:r.offset:r.offset]
}

// ReadRest reads every remaining byte.
func (r *Reader) ReadRest() []byte { return r.ReadFixed(uint64(r.Len())) }

func (r *Reader) fail() { *r = Reader{isFailed: true} }
