package disclosure

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/gob"
	"io"
	"math"
	"slices"
)

// newDecoderAfterFirstValue returns a decoder for the values of a gob stream that follow the first, which must contain no interface value.
// A gob.Decoder would hold that whole value in memory even to discard it, and a storedVersion can have hundreds of megabytes.
func newDecoderAfterFirstValue(input io.Reader) (*gob.Decoder, error) {
	stream := bufio.NewReader(input)
	definitions, valueSize, err := readTypeDefinitions(stream)
	if err == nil {
		_, err = io.CopyN(io.Discard, stream, valueSize)
	}
	return newContinuedDecoder(definitions, stream), err
}

// newContinuedDecoder returns a decoder for the rest of a stream that began with the given type definitions.
func newContinuedDecoder(definitions [][]byte, rest io.Reader) *gob.Decoder {
	return gob.NewDecoder(io.MultiReader(bytes.NewReader(slices.Concat(definitions...)), rest))
}

// readTypeDefinitions returns the messages that precede the next value of stream, and the size of that value's message.
func readTypeDefinitions(stream *bufio.Reader) (messages [][]byte, valueSize int64, _ error) {
	for {
		// A message is its length, a type id and a body. The id's lowest bit is set in the definition of a type.
		header, err := stream.Peek(2 * maxGobUintBytes)
		length, lengthSize := parseGobUint(header)
		typeID, typeIDSize := parseGobUint(header[lengthSize:])
		if typeIDSize == 0 {
			return nil, 0, cmp.Or(err, errInvalidGobUint)
		}
		messageSize := int64(lengthSize) + int64(min(length, math.MaxInt64/2))
		if typeID&1 == 0 {
			return messages, messageSize, nil
		}
		var message bytes.Buffer
		if _, err := io.CopyN(&message, stream, messageSize); err != nil {
			return nil, 0, err
		}
		messages = append(messages, message.Bytes())
	}
}
