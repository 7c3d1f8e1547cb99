package site

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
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

func TestLongRebuildEndsTheDeferralOfRequests(t *testing.T) {
	t.Parallel()
	for name, suspendSite := range map[string]func(n *testNetwork, breakWorkers func()){
		"failed worker": func(n *testNetwork, breakWorkers func()) {
			breakWorkers()
			_, err := versions.Withdraw(n.t.Context(), n.cfg, []string{getPatientID(0, 0)}, false)
			require.ErrorContains(n.t, err, "out of memory")
		},
		"silent store": func(n *testNetwork, breakWorkers func()) {
			breakWorkers() // Only the command below can then rebuild.
			n.withdrawWithoutPublishing(func(transport.Call) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			breakWorkers := n.useWorkers()
			n.clockOffset = new(atomic.Int64)
			n.importCases(formatCases(40))
			s := n.startSite()
			suspendSite(n, breakWorkers)
			require.WaitUntil(t, testTimeout, "the site is suspended", s.site.isSuspended.Load)
			n.interceptCall.Store(nil)

			var isRebuilding atomic.Bool
			rebuildCtx, endRebuild := context.WithCancel(t.Context())
			defer endRebuild()
			go func() {
				_, _ = control.SendCommand(control.OfferRunner(rebuildCtx, func(ctx context.Context, _ []byte) ([]byte, error) {
					isRebuilding.Store(true)
					<-ctx.Done()
					return nil, ctx.Err()
				}), n.cfg, control.Command{})
			}()
			require.WaitUntil(t, testTimeout, "the command rebuilds", isRebuilding.Load)
			n.startRequest(testRequest{profileKey: getGroupKey(0)})
			require.WaitUntil(t, testTimeout, "the site defers the request", func() bool { return n.deferralCount.Load() > 0 })
			n.clockOffset.Store(int64(workerDeferralTimeout))
			require.Equal(t, n.askProfile(getGroupKey(0)).Reason, evidence.ReasonUnavailable)

			endRebuild()
			require.Value(control.SendCommand(versions.OfferProcess(t.Context(), n.cfg), n.cfg, control.Command{}))
			require.WaitUntil(t, testTimeout, "the site is ready", func() bool { return s.checkReadiness() == nil })
			require.Equal(t, n.askProfile(getGroupKey(0)).Packet.EvidenceVersion, 2)
		})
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
