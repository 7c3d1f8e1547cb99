// Package receipts makes the sites the witnesses of a rollback that includes every disk of the store, the coordinators and the authority.
// Such a rollback ends every stream, and each site then returns the last receipt that it got for a coordinator's writes.
package receipts

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/storeclient"
)

const (
	issueInterval = time.Second
	// holderCount is the number of sites that get each receipt. The others hold earlier ones.
	holderCount = 3
)

// Exchange passes receipts between a coordinator's store client and its sites. It is safe for concurrent use.
type Exchange struct {
	// wake holds one element once a receipt has been returned.
	wake chan struct{}

	mutex sync.Mutex
	conns map[*transport.Conn]struct{}
	// returned holds the unverified receipt of each site, by name.
	returned map[string][]byte
}

// Start returns an exchange that works until ctx is done.
func Start(ctx context.Context, store *storeclient.Client, logger *slog.Logger) *Exchange {
	e := &Exchange{wake: make(chan struct{}, 1), conns: map[*transport.Conn]struct{}{}, returned: map[string][]byte{}}
	go func() {
		receipts, err := store.OpenReceipts(ctx)
		if err == nil {
			e.run(ctx, receipts, logger)
		} else if ctx.Err() == nil {
			logger.Warn("the sites cannot report a rollback of the store", "error", err)
		}
	}()
	return e
}

// WrapHandler returns handler, extended by the receipts of the site on conn.
func (e *Exchange) WrapHandler(conn *transport.Conn, handler transport.Handler) transport.Handler {
	e.runLocked(func() { e.conns[conn] = struct{}{} })
	wrapped, hasReturned := handler, false
	wrapped.OnMessage = func(kind transport.Kind, payload []byte) error {
		if kind != wire.KindStoreReceipt {
			return handler.OnMessage(kind, payload)
		}
		if !hasReturned && len(payload) <= wire.MaxStoreReceiptBytes {
			hasReturned = true
			e.addReturned(conn.Peer().Name, bytes.Clone(payload))
		}
		return nil
	}
	wrapped.OnClose = func(cause error) {
		e.runLocked(func() { delete(e.conns, conn) })
		handler.OnClose(cause)
	}
	return wrapped
}

func (e *Exchange) runLocked(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
}

func (e *Exchange) addReturned(siteName string, receipt []byte) {
	e.runLocked(func() { e.returned[siteName] = receipt })
	select {
	case e.wake <- struct{}{}:
	default:
	}
}

// run verifies one receipt at a time, so that the return of all sites adds little to the store's load.
func (e *Exchange) run(ctx context.Context, receipts *storeclient.Receipts, logger *slog.Logger) {
	var latest []byte
	for ticks := time.Tick(issueInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-e.wake:
			var returned map[string][]byte
			e.runLocked(func() { returned, e.returned = e.returned, map[string][]byte{} })
			for siteName, receipt := range returned {
				if isLost, err := receipts.VerifyReceipt(ctx, receipt); isLost {
					logger.Error("the store has lost writes for which a site holds a receipt", "site", siteName, "error", err)
				}
			}
		case <-ticks:
			var conns []*transport.Conn
			e.runLocked(func() { conns = slices.Collect(maps.Keys(e.conns)) })
			if receipt := receipts.IssueReceipt(latest); receipt != nil && len(conns) > 0 {
				latest = receipt
				for _, conn := range conns[:min(len(conns), holderCount)] {
					_ = conn.Send(wire.KindStoreReceipt, receipt) // Other sites get it too.
				}
			}
		}
	}
}
