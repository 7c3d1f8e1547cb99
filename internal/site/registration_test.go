package site

import (
	"errors"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestLateRegistrationUndoesNoCommand(t *testing.T) {
	t.Parallel()
	for name, modes := range map[string][2]control.Mode{
		"leave, enable": {control.ModeLeft, control.ModeEnabled}, "pause, leave": {control.ModePaused, control.ModeLeft},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(5))
			s := n.startSite()
			var mutex sync.Mutex
			var lateRequests []wire.RegisterRequest
			n.interceptCall.Store(new(func(_ string, call transport.Call, payload []byte, execute func()) {
				var request wire.RegisterRequest
				if call.Kind != wire.KindRegister || wire.Unmarshal(payload, &request) != nil || request.HasLeft != (modes[0] == control.ModeLeft) {
					execute()
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				lateRequests = append(lateRequests, request)
				call.Fail(errors.New("timeout"))
			}))
			_, _ = control.SendCommand(t.Context(), n.cfg, control.Command{Mode: modes[0]}) // its registration fails
			n.sendCommand(control.Command{Mode: modes[1]})
			mutex.Lock()
			defer mutex.Unlock()
			for _, request := range lateRequests {
				require.Value(roster.Register(t.Context(), n.store, s.runtime.Credentials.Identity(), &request))
			}
			if registered := n.readRegistration(); len(lateRequests) == 0 || registered.HasLeft != (modes[1] == control.ModeLeft) {
				t.Errorf("after %d late requests the registration is %+v, expected that of mode %s", len(lateRequests), registered, modes[1])
			}
		})
	}
}

func TestRemovedSiteStaysRemovedAfterARestart(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	s.stop()
	require.NoError(t, roster.Remove(t.Context(), n.store, testSiteName, nil))
	for range 3 {
		s = n.launchSiteWithCredentials(n.cfg, nil, s.credentialsDir)
		require.WaitUntil(t, testTimeout, "the site reports its removal", func() bool { return errors.Is(s.checkReadiness(), errRemoved) })
		s.stop()
	}
	if registered := n.readRegistration(); !registered.HasLeft {
		t.Fatalf("got %+v, expected a site that has left", registered)
	}
	n.startSite() // with a new enrolment
}

func TestPausedSiteRefusesAndBoundsItsNewestVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 5))
	n.startSite()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	published := n.readRegistration()
	expectRegistration := func(expectedExcess int32) {
		t.Helper()
		if registered := n.readRegistration(); registered.CatalogDescription != published.CatalogDescription || registered.BoundExcess != expectedExcess {
			t.Fatalf("got %+v, expected the published catalog and a bound excess of %d", registered, expectedExcess)
		}
		if reply := n.askProfile(getGroupKey(0)); reply.Reason != evidence.ReasonPaused {
			t.Fatalf("got %+v, expected the refusal of a paused site", reply)
		}
	}
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false))
	expectRegistration(0)
	if report := n.importCases(formatCases(40, 5, 30)); report.PendingReason == "" {
		t.Errorf("got %+v, expected that the version is not served yet", report)
	}
	expectRegistration(32)
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	if registered := n.readRegistration(); registered.BoundExcess != 0 || registered.EvidenceVersion != 3 {
		t.Errorf("got %+v, expected version 3 without a bound excess", registered)
	}
}

func TestEnableServesNoReplacedVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	n.importCases(formatCases(36))
	uploads := make(chan func(), 1)
	n.interceptCall.Store(new(func(_ string, call transport.Call, _ []byte, execute func()) {
		if call.Kind == wire.KindUploadCatalog {
			n.interceptCall.Store(nil)
			uploads <- execute
		} else {
			execute()
		}
	}))
	result := make(chan error, 1)
	go func() {
		_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled})
		result <- err
	}()
	executeUpload := <-uploads
	if reply := n.askProfile(getGroupKey(0)); reply.Reason != evidence.ReasonPaused {
		t.Errorf("before the new version is registered the reply is %+v, expected the refusal of a paused site", reply)
	}
	executeUpload()
	require.NoError(t, <-result)
	n.expectPatientCount(getGroupKey(0), 36)
}

func TestRemovalCoversAnEnrolmentThatTheSiteHasNotRegistered(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	s.stop()
	enrolledDir := n.issuer.WriteCredentials(s.runtime.Credentials.Identity())
	require.NoError(t, roster.Remove(t.Context(), n.store, testSiteName, pki.GetEnrolmentID(require.Value(pki.LoadCredentials(enrolledDir)).KeyPair().Leaf)))
	s = n.launchSiteWithCredentials(n.cfg, nil, enrolledDir)
	require.WaitUntil(t, testTimeout, "the site reports its removal", func() bool { return errors.Is(s.checkReadiness(), errRemoved) })
}

func TestNewStreamRepeatsARegistrationThatAnEarlierCoordinatorHasStored(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	n.importCases(formatCases(5, 8))
	stored := n.readRegistration()
	stored.BoundExcess, stored.EnrolmentID, stored.Sequence = 0, "", 0
	require.Value(kv.UpdateRegister(t.Context(), n.store, kv.DirectoryPrefix+"site/"+testSiteName, func([]byte) ([]byte, error) { return wire.Marshal(stored), nil }))
	s.setBlocked(false, "c0") // closes its stream, as the upgrade of that coordinator does
	require.WaitUntil(t, reconcileInterval/3, "the bound excess is registered", func() bool { return n.readRegistration().BoundExcess == 8 })
}

func TestRestoredStoreConfirmsNoBoundsFromBeforeAPausedImport(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	backup := wire.Marshal(n.readRegistration())
	n.sendCommand(control.Command{Mode: control.ModePaused})
	n.importCases(formatCases(5, 8))
	mayRegister := make(chan struct{})
	intercept := func(_ string, call transport.Call, _ []byte, execute func()) {
		go func() {
			if call.Kind == wire.KindRegister {
				<-mayRegister
			}
			execute()
		}()
	}
	n.interceptCall.Store(&intercept)
	require.Value(kv.UpdateRegister(t.Context(), n.store, kv.DirectoryPrefix+"site/"+testSiteName, func([]byte) ([]byte, error) { return backup, nil }))
	require.Value(kv.UpdateRegister(t.Context(), n.store, kv.RestoreKey, func([]byte) ([]byte, error) { return []byte{1}, nil }))
	s.setBlocked(false, "c0") // closes its stream, as the restart of that coordinator does
	require.WaitUntil(t, testTimeout, "the site confirms its registration", func() bool { return n.readRegistration().RestoreID > 0 })
	if excess := n.readRegistration().BoundExcess; excess != 8 {
		t.Errorf("the confirmed bound excess is %d, expected 8", excess)
	}
	close(mayRegister)
	require.WaitUntil(t, reconcileInterval/3, "the pause is registered", func() bool { return n.readRegistration().IsPaused })
}

func TestRegistrationSaysWhichFieldsTheEvidenceRecords(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	n.startSite()
	expected := wire.RecordedFields{
		Regimens: wire.NotRecorded, Endpoints: [...]wire.Recording{wire.Recorded, wire.NotRecorded, wire.NotRecorded},
	}
	require.Equal(t, n.readRegistration().Recorded, expected)
}
