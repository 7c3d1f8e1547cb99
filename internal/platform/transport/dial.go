package transport

import (
	"context"
	"net"

	"tolvera.example/oncopool/internal/platform/dialer"
)

// DialFunc opens the byte stream under a connection.
type DialFunc func(ctx context.Context, peer Peer) (net.Conn, error)

// DialTCP is the DialFunc of a node that uses no proxy.
func DialTCP(ctx context.Context, peer Peer) (net.Conn, error) {
	conn, err := dialer.DialTCP(ctx, peer.Address)
	return wrapSocket(conn), err
}
