package disclosure

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"fmt"
	"io"
	"math"
)

// newDecoderAfterFirstValue returns a decoder for the values of a gob stream that follow the first, which must contain no interface value.
// A gob.Decoder would hold that whole value in memory even to discard it, and a storedVersion can have hundreds of megabytes.
func newDecoderAfterFirstValue(input io.Reader) (*gob.Decoder, error) {
	stream := bufio.NewReader(input)
	var typeDefinitions bytes.Buffer
	for {
		// A message is its length, a type id and a body. The id's lowest bit is set in the definition of a type.
		length, lengthSize, err := peekGobUint(stream, 0)
		if err != nil {
			return nil, err
		}
		typeID, _, err := peekGobUint(stream, lengthSize)
		if err != nil {
			return nil, err
		}
		messageSize := int64(lengthSize) + int64(min(length, math.MaxInt64/2))
		if typeID&1 == 0 {
			_, err := io.CopyN(io.Discard, stream, messageSize)
			return gob.NewDecoder(io.MultiReader(&typeDefinitions, stream)), err
		}
		if _, err := io.CopyN(&typeDefinitions, stream, messageSize); err != nil {
			return nil, err
		}
	}
}

// peekGobUint decodes the unsigned integer that is offset bytes ahead in stream. It is one byte
// below 128, or else its negated byte count followed by the big-endian bytes.
func peekGobUint(stream *bufio.Reader, offset int) (value uint64, size int, err error) {
	data, err := stream.Peek(offset + 1)
	if err != nil {
		return 0, 0, err
	} else if data[offset] < 128 {
		return uint64(data[offset]), 1, nil
	}
	byteCount := int(-data[offset])
	if byteCount > 8 {
		return 0, 0, fmt.Errorf("a gob integer has %d bytes, expected at most 8", byteCount)
	}
	if data, err = stream.Peek(offset + 1 + byteCount); err != nil {
		return 0, 0, err
	}
	for _, part := range data[offset+1:] {
		value = value<<8 | uint64(part)
	}
	return value, 1 + byteCount, nil
}
