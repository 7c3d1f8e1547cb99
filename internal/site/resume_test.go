package site

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

// A process that resumes from a memory snapshot finds its streams broken, and a later write of its own in the store.
func TestResumedSiteReadsItsBudgetBeforeItAnswers(t *testing.T) {
	t.Parallel()
	const limit = 10_000
	n := newTestNetwork(t)
	n.cfg.BudgetLimit = new(int64(limit))
	n.importCases(formatCases(3, 3))
	s := n.startSite()
	require.WaitUntil(t, testTimeout, "a block is reserved", func() bool { return s.getBudget().Reserved > 0 })
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	require.WaitUntil(t, testTimeout, "the streams are closed", func() bool { return s.readMetric("oncopool_site_attached_streams") == 0 })

	aead, name := newRegisterCipher(require.Value(versions.NewStore(n.cfg, testDefinition())).Secret), []byte("budget")
	require.Value(kv.UpdateRegister(t.Context(), n.store, "site/"+testSiteName+"/budget", func(data []byte) ([]byte, error) {
		var sealed sealedValue[ledger.Reservation]
		err := wire.Unmarshal(require.Value(aead.Open(nil, nil, data, name)), &sealed)
		sealed.Value.Reserved = limit
		return aead.Seal(nil, nil, wire.Marshal(sealed), name), err
	}))
	s.setBlocked(false, "c0", "c1", "c2", "c3")
	s.waitUntilReady()
	if reply := n.askProfile(getGroupKey(0)); reply.Reason != evidence.ReasonBudgetExhausted {
		t.Errorf("got a reply in state %v, expected a refusal because the lost history spent the budget", reply.State)
	}
	if gaps := n.listGaps(archive.AuditFilter{}); len(gaps) != 1 {
		t.Errorf("got the audit gaps %+v, expected 1", gaps)
	}
}

func TestBlockIsForfeitedOnlyWhenNoStreamSurvives(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3, 3))
	s := n.startSite()
	reconnectStreams := func(peerNames ...string) {
		closed := n.getConn("c0")
		s.setBlocked(true, peerNames...)
		<-closed.Done()
		s.setBlocked(false, peerNames...)
		require.WaitUntil(t, testTimeout, "c0 has a new stream", func() bool { return n.getConn("c0") != nil })
		s.waitUntilReady()
	}
	reconnectStreams("c0", "c1")
	n.expectPatientCount(getGroupKey(0), 3)
	require.WaitUntil(t, testTimeout, "a block is reserved", func() bool { return s.getBudget().Reserved > 10 })
	before := s.getBudget()
	reconnectStreams("c0", "c1", "c2", "c3")
	n.expectPatientCount(getGroupKey(1), 3)
	if after := s.getBudget(); before.Spent != 10 || after.Spent < before.Reserved+10 {
		t.Errorf("got %+v and then %+v, expected a forfeit only after the loss of every stream", before, after)
	}
	if gaps := n.listGaps(archive.AuditFilter{}); len(gaps) != 1 {
		t.Errorf("got the audit gaps %+v, expected one for the loss of every stream", gaps)
	}
}

func TestStoreOutageDuringAReconnectForfeitsNothing(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3))
	s := n.startSite()
	require.WaitUntil(t, testTimeout, "a block is reserved", func() bool { return s.getBudget().Reserved > 0 })
	hasReconnected := make(chan struct{})
	closeOnce := sync.OnceFunc(func() { close(hasReconnected) })
	closed := n.getConn("c0")
	s.setBlocked(true, "c0")
	<-closed.Done()
	n.interceptCall.Store(new(func(_ string, call transport.Call, _ []byte, execute func()) {
		if call.Kind == wire.KindReadRegister { // a new stream reads the budget after its continuity check
			closeOnce()
		}
		if call.Kind != wire.KindReadRegistration {
			execute()
		}
	}))
	s.setBlocked(false, "c0")
	<-hasReconnected
	n.interceptCall.Store(nil)
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 3)
	if budget := s.getBudget(); budget.Forfeited > 0 {
		t.Errorf("got %+v, expected no forfeit", budget)
	}
}

func TestStoreCallsAvoidSilentCoordinators(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3))
	n.startSite()
	var lostCallCount atomic.Int64
	n.interceptCall.Store(new(func(coordinator string, call transport.Call, _ []byte, execute func()) {
		if coordinator != "c0" && coordinator != "c1" {
			execute()
		} else if call.Kind != wire.KindPing {
			lostCallCount.Add(1)
		}
	}))
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	n.interceptCall.Store(nil)
	// A background call may have passed its ping just before the silence.
	if count := lostCallCount.Load(); count > 1 {
		t.Errorf("the site sent %d store calls to silent coordinators", count)
	}
}

func TestChangedCoordinatorsForfeitNothing(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3))
	s := n.startSite()
	require.WaitUntil(t, testTimeout, "a block is reserved", func() bool { return s.getBudget().Reserved > 0 })
	kept := n.getConn("c0")
	changeCoordinators := func(coordinators ...config.CoordinatorPeer) {
		s.streams.setNetwork(n.cfg, &config.Network{Regions: []config.Region{{Name: "home", Coordinators: coordinators}}})
		require.WaitUntil(t, testTimeout, "the site has only the listed streams", func() bool {
			openCount, attachedCount, _ := s.streams.countStreams()
			return n.getConn(coordinators[len(coordinators)-1].Name) != nil && openCount == len(coordinators) && attachedCount == openCount
		})
	}
	if changeCoordinators(n.network.Regions[0].Coordinators[0], n.startCoordinator("c4")); kept.Err() != nil {
		t.Errorf("the stream to c0, which is still listed, was closed: %v", kept.Err())
	}
	changeCoordinators(n.startCoordinator("c5"))
	n.awaitReply(n.startRequest(testRequest{coordinator: "c5", profileKey: getGroupKey(0)}))
	if budget := s.getBudget(); budget.Forfeited > 0 {
		t.Errorf("got %+v, expected no forfeit", budget)
	}
}

func TestClockJumpWithOpenConnectionsLeavesAGap(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.clockOffset = new(atomic.Int64)
	n.importCases(formatCases(40))
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	hasGap := func() bool {
		n.expectPatientCount(getGroupKey(0), 40)
		return slices.ContainsFunc(n.listEvents(archive.AuditFilter{}), func(event audit.Event) bool { return strings.Contains(event.Action, "its clock jumped") })
	}
	require.Equal(t, hasGap(), false)
	n.clockOffset.Store(int64(time.Minute))
	require.WaitUntil(t, testTimeout, "the export has a gap", hasGap)
}
