// Package wire defines the messages between sites and coordinators and between
// coordinators. Messages sent for every query are varint fields; the rest are CBOR.
//
// A later release may add kinds of messages, CBOR fields, and varint fields at the end of a message.
// A receiver skips them. Any other change needs a new protocol version in package transport.
package wire

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"tolvera.example/oncopool/internal/platform/transport"
)

// Marshal encodes value as CBOR. It panics if the type of value cannot be encoded.
func Marshal(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Unmarshal decodes CBOR into value, which does not alias data afterwards.
func Unmarshal(data []byte, value any) error {
	if err := cbor.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}

// Call sends request as CBOR and decodes the result.
func Call[Result any](ctx context.Context, conn *transport.Conn, kind transport.Kind, request any) (Result, error) {
	var result Result
	data, err := conn.Call(ctx, kind, Marshal(request))
	if err == nil {
		err = Unmarshal(data, &result)
	}
	return result, err
}
