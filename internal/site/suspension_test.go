package site

import (
	"errors"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// withdrawWithoutPublishing saves a withdrawal, and passes each later read of the registration to handleRead.
func (n *testNetwork) withdrawWithoutPublishing(handleRead func(transport.Call)) {
	var isSaved atomic.Bool
	n.interceptCall.Store(new(func(_ string, call transport.Call, _ []byte, execute func()) {
		if call.Kind == wire.KindSwapRegister {
			isSaved.Store(true)
		}
		if call.Kind == wire.KindReadRegistration && isSaved.Load() {
			handleRead(call)
		} else {
			execute()
		}
	}))
	go func() { _, _ = versions.Withdraw(n.t.Context(), n.cfg, []string{getPatientID(0, 0)}, false) }()
}

func TestSiteKeepsItsStreamsWhileTheStoreDelaysAWithdrawal(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	conn := n.getConn("c0")
	n.withdrawWithoutPublishing(func(transport.Call) {})
	require.WaitUntil(t, testTimeout, "the site stops answering", func() bool { return s.checkReadiness() != nil })
	replies := n.startRequest(testRequest{profileKey: getGroupKey(0)})
	require.WaitUntil(t, testTimeout, "the site defers the request", func() bool { return n.deferralCount.Load() > 0 })

	n.interceptCall.Store(nil)
	n.sendCommand(control.Command{})
	if packet := n.askProfile(getGroupKey(0)).Packet; packet.EvidenceVersion != 2 {
		t.Errorf("the packet has evidence version %d, expected 2", packet.EvidenceVersion)
	}
	if conn.Err() != nil || len(replies) > 0 {
		t.Errorf("the stream's error is %v and the deferred request has %d replies, expected none of either", conn.Err(), len(replies))
	}
}

func TestSiteClosesItsStreamsIfTheNetworkRefusesAWithdrawal(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	n.withdrawWithoutPublishing(func(call transport.Call) { call.Fail(errors.New("refused")) })
	require.WaitUntil(t, testTimeout, "the stream is closed", func() bool { return n.getConn("c0") == nil })
}
