package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// readBufferBytes holds a whole TLS record after an incomplete frame of the query path.
	readBufferBytes = 20 << 10
	// A frame starts with a varint, which is twice the payload's length plus referencesFlag, and with its kind.
	referencesFlag = 1
)

func appendHeader(buffer []byte, kind Kind, length int) []byte {
	return append(binary.AppendUvarint(buffer, uint64(length)<<1), byte(kind))
}

// readFrames passes each frame to handler without copying it, and returns why it cannot read another.
func (c *Conn) readFrames(handler Handler) error {
	// buffer holds the start of an incomplete frame.
	buffer := make([]byte, 0, readBufferBytes)
	var usage bufferUsage
	for {
		count, readErr := c.stream.Read(buffer[len(buffer):cap(buffer)])
		if count > 0 {
			// Each read counts, so that a long frame on a slow link is not taken for silence.
			c.heartbeat.readCount.Add(1)
		}
		buffer = buffer[:len(buffer)+count]
		rest, frameBytes, err := c.dispatchFrames(handler, buffer)
		shouldRelease := usage.recordUse(buffer, c.heartbeat.intervalCount.Load())
		switch {
		case err != nil:
			return err
		case readErr != nil && len(rest) > 0 && errors.Is(readErr, io.EOF):
			return io.ErrUnexpectedEOF
		case readErr != nil:
			return readErr
		case len(rest) == cap(buffer):
			// The buffer follows the bytes that have arrived, not the length that the header claims.
			buffer = append(make([]byte, 0, min(4*len(rest), frameBytes+readBufferBytes)), rest...)
		case shouldRelease && len(rest) < readBufferBytes:
			buffer = append(make([]byte, 0, readBufferBytes), rest...)
		case len(rest) < len(buffer):
			buffer = append(buffer[:0], rest...)
		}
		if handler.OnDrained != nil {
			handler.OnDrained()
		}
	}
}

// dispatchFrames returns the incomplete frame at the end of data, and that frame's size if its header has the length.
func (c *Conn) dispatchFrames(handler Handler, data []byte) (rest []byte, frameBytes int, err error) {
	for {
		field, fieldBytes := binary.Uvarint(data)
		if fieldBytes < 0 || field>>1 > MaxPayloadBytes {
			return nil, 0, fmt.Errorf("frame of %d bytes exceeds the limit of %d", field>>1, MaxPayloadBytes)
		}
		frameBytes = fieldBytes + 1 + int(field>>1)
		if fieldBytes == 0 || frameBytes > len(data) {
			return data, frameBytes, nil
		}
		kind, payload := Kind(data[fieldBytes]), data[fieldBytes+1:frameBytes:frameBytes]
		if field&referencesFlag != 0 {
			if payload, err = c.receivedParts.expand(payload); err != nil {
				return nil, 0, err
			}
		}
		if err := c.dispatch(&handler, kind, payload); err != nil {
			return nil, 0, err
		}
		data = data[frameBytes:]
	}
}

func (c *Conn) dispatch(handler *Handler, kind Kind, payload []byte) error {
	switch kind {
	case kindHeartbeat, kindPing:
		return c.receiveHeartbeat(kind, payload)
	case kindCall:
		return c.dispatchCall(handler, payload)
	case kindResult, kindFailure:
		return c.calls.complete(kind, payload)
	case kindRejection:
		return fmt.Errorf("%s rejected the connection: %s", c.peer.Name, payload)
	}
	if handler.OnMessage == nil {
		return nil
	}
	return handler.OnMessage(kind, payload)
}
