package site

import (
	"bytes"
	"sync"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// storeReceipts holds each coordinator's latest wire.KindStoreReceipt in memory. The zero value is ready for use.
type storeReceipts struct{ byCoordinator sync.Map }

// wrapHandler returns the held receipt over the new conn, and extends handler to keep the next ones.
func (r *storeReceipts) wrapHandler(conn *transport.Conn, handler transport.Handler) transport.Handler {
	name, wrapped := conn.Peer().Name, handler
	if receipt, isHeld := r.byCoordinator.Load(name); isHeld {
		_ = conn.Send(wire.KindStoreReceipt, receipt.([]byte)) // The next stream repeats it.
	}
	wrapped.OnMessage = func(kind transport.Kind, payload []byte) error {
		if kind != wire.KindStoreReceipt {
			return handler.OnMessage(kind, payload)
		}
		if len(payload) <= wire.MaxStoreReceiptBytes {
			r.byCoordinator.Store(name, bytes.Clone(payload))
		}
		return nil
	}
	return wrapped
}
