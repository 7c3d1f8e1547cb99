package site

import (
	"context"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
)

// blockingRegister accepts every swap. Once loadStarted is set, Load closes it and waits for its context.
type blockingRegister struct{ loadStarted chan struct{} }

func (r *blockingRegister) Load(ctx context.Context) (ledger.Reservation, uint64, error) {
	if r.loadStarted != nil {
		close(r.loadStarted)
		<-ctx.Done()
	}
	return ledger.Reservation{}, 0, ctx.Err()
}

func (*blockingRegister) CompareAndSwap(context.Context, uint64, ledger.Reservation) (uint64, error) {
	return 1, nil
}

// A revoked site's streams close at once, and their store calls would otherwise queue before that of a shutdown.
func TestClosedStreamEndsItsStoreCall(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	n.startSite()
	register := &blockingRegister{}
	budget := ledger.New(ledger.Options{History: ledger.NewHistory(), Register: register, Owner: [16]byte{1}, Now: time.Now})
	require.NoError(t, budget.Acquire(t.Context()))
	register.loadStarted = make(chan struct{})
	opened, attachEnded := &stream{conn: n.getConn("c0")}, make(chan struct{})
	go func() {
		defer close(attachEnded)
		(&streams{changed: make(chan struct{}), isBudgetAcquired: true, responder: &responder{ledger: budget}}).attach(t.Context(), opened)
	}()
	<-register.loadStarted
	opened.conn.Close(nil)
	select {
	case <-attachEnded:
	case <-time.After(testTimeout):
		t.Error("the store call outlasted its stream")
	}
}
