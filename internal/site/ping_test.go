package site

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStoreCallHasItsTimeoutAfterThePing(t *testing.T) {
	t.Parallel()
	const timeout = 6 * time.Second
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	n.interceptCall.Store(new(func(_ string, _ transport.Call, _ []byte, execute func()) { time.AfterFunc(timeout*51/100, execute) }))
	_, err := callStore[wire.SiteRecord](t.Context(), s.streams, timeout, wire.KindReadRegistration, nil)
	n.interceptCall.Store(nil)
	require.NoError(t, err)
}
