package site

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) importAtStoppedSite(s *testSite, cases string) *versions.ImportReport {
	return require.Value(n.tryImportWithBounds(s, cases))
}

func (n *testNetwork) tryImportWithBounds(s *testSite, cases string) (*versions.ImportReport, error) {
	return n.tryImport(cases, versions.ImportOptions{
		RegisterBounds:     func(ctx context.Context) error { return RegisterStoredBounds(ctx, n.cfg, s.runtime) },
		ReadStoredSettings: func(ctx context.Context) (control.Settings, error) { return ReadStoredSettings(ctx, n.cfg, s.runtime) },
	})
}

func TestImportAtAStoppedSiteRaisesItsBounds(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	s.stop()
	expected := n.readRegistration()
	if n.importAtStoppedSite(s, formatCases(5)); n.readRegistration() != expected {
		t.Errorf("an unchanged export gave the registration %+v, expected %+v", n.readRegistration(), expected)
	}
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	if _, err := n.tryImportWithBounds(s, formatCases(5, 30)); !errors.Is(err, errNoCoordinator) {
		t.Errorf("the import returned %v, expected that no coordinator is reachable", err)
	}
	s.setBlocked(false, "c3")
	n.importAtStoppedSite(s, formatCases(5, 30))
	if expected.BoundExcess = 32; n.readRegistration() != expected {
		t.Errorf("the registration is %+v, expected %+v", n.readRegistration(), expected)
	}
	n.startSite()
	if registered := n.readRegistration(); registered.BoundExcess != 0 || registered.PatientBound < 35 {
		t.Errorf("after the start the registration is %+v, expected the new catalog without an excess", registered)
	}
}

func TestImportAtAStoppedSiteKeepsItOffTheRoster(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	n.sendCommand(control.Command{Mode: control.ModeLeft})
	s.stop()
	expected := n.readRegistration()
	if n.importAtStoppedSite(s, formatCases(5, 30)); n.readRegistration() != expected {
		t.Errorf("the registration is %+v, expected %+v", n.readRegistration(), expected)
	}
}

func TestImportIsConfirmedOnlyIfItsBoundsAreRegistered(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"a stopped site without coordinators": true, "a running site without the store": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(5))
			s := n.startSite()
			if isStopped {
				s.stop()
				s.setBlocked(true, "c0", "c1", "c2", "c3")
				n.importAtStoppedSite(s, formatCases(5)) // The registered bounds hold for an unchanged export.
			} else {
				n.store.SetFailure(errors.New("no quorum"))
			}
			if report, err := n.tryImportWithBounds(s, formatCases(5, 30)); !errors.Is(err, versions.ErrUnregistered) || !report.IsStored {
				t.Fatalf("the import returned %+v and %v, expected a stored version and ErrUnregistered", report, err)
			}
			if n.store.SetFailure(nil); isStopped {
				n.startSite()
			}
			require.WaitUntil(t, testTimeout, "the import takes effect", func() bool { return n.readRegistration().PatientBound >= 35 })
		})
	}
}

func TestImportIsNotConfirmedAfterAFailedRegistration(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	n.sendCommand(control.Command{})
	n.interceptCall.Store(new(func(_ string, call transport.Call, _ []byte, execute func()) {
		if call.Kind == wire.KindRegister {
			call.Fail(errors.New("the link failed"))
		} else {
			execute()
		}
	}))
	for range 2 { // The second import changes nothing.
		if _, err := n.tryImportWithBounds(s, formatCases(37)); !errors.Is(err, versions.ErrUnregistered) {
			t.Fatalf("the import returned %v, expected ErrUnregistered", err)
		}
	}
	n.interceptCall.Store(nil)
	n.importAtStoppedSite(s, formatCases(37))
	n.expectPatientCount(getGroupKey(0), 37)
}

// Another registration arrives between the import's read and its write, with the bounds of the earlier version.
func TestImportRepeatsARefusedRegistrationOfItsBounds(t *testing.T) {
	t.Parallel()
	for refusalCount, expectedErr := range map[int32]error{1: nil, 100: versions.ErrUnregistered} {
		n := newTestNetwork(t)
		n.importCases(formatCases(5))
		s := n.startSite()
		s.stop()
		var callCount atomic.Int32
		intercept := func(_ string, call transport.Call, _ []byte, execute func()) {
			if call.Kind == wire.KindRegister && callCount.Add(1) <= refusalCount {
				registered := n.readRegistration()
				registered.Sequence++
				require.Value(kv.UpdateRegister(t.Context(), n.store, kv.DirectoryPrefix+"site/"+testSiteName, func([]byte) ([]byte, error) { return wire.Marshal(registered), nil }))
			}
			execute()
		}
		n.interceptCall.Store(&intercept)
		_, err := n.tryImportWithBounds(s, formatCases(5, 30))
		if excess := n.readRegistration().BoundExcess; !errors.Is(err, expectedErr) || err == nil && excess != 32 {
			t.Errorf("after %d refusals the import returned %v with the bound excess %d, expected %v, and 32 without an error", refusalCount, err, excess, expectedErr)
		}
	}
}

// The added patients count in no packet until the network lists their therapy.
func TestBoundExcessCoversPatientsOfAnUnlistedTherapy(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(60))
	s := n.startSite()
	s.stop()
	cases := formatCases(60)
	for index := range 30 {
		cases += fmt.Sprintf("added-%d,PAAD,IV,1,anthracycline,PR,\n", index)
	}
	n.importAtStoppedSite(s, cases)
	require.Equal(t, n.readRegistration().BoundExcess, 32)
}

func TestImportOnADiskFromBeforeTheFirstStartRaisesItsBounds(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	backup := n.writeBackup()
	s := n.startSite()
	s.stop()
	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backup))
	n.importAtStoppedSite(s, formatCases(5, 30))
	require.Equal(t, n.readRegistration().BoundExcess, 32)
}

// The added patients fit the rounded coarse bound, and are in no packet under the active definition.
func TestBoundExcessCoversTheTableOfAProposedDefinition(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.CredentialsDir = t.TempDir()
	require.NoError(t, pki.WriteSharedKey(filepath.Join(n.cfg.CredentialsDir, pki.CatalogKeyFileName), bytes.Repeat([]byte{1}, pki.SharedKeySize)))
	n.importCases(formatCases(130))
	s := n.startSite()
	n.proposeTherapies("platinum\nanthracycline\n")
	s.stop()
	cases := formatCases(130)
	for index := range 10 {
		cases += fmt.Sprintf("added-%d,LUAD,III,1,anthracycline,PR,TP53:R100H\n", index)
	}
	n.importAtStoppedSite(s, cases)
	if excess := n.readRegistration().BoundExcess; excess < 10 {
		t.Errorf("the bound excess is %d, expected at least the 10 added patients", excess)
	}
}

func TestBoundExcessIgnoresAnotherFileWithTheRegisteredNumber(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	s.stop()
	n.restoreSnapshot("")
	n.importCases(formatCases(5, 30))
	n.launchSite(n.cfg, nil).getBudget()
	require.WaitUntil(t, testTimeout, "data_dir has the store's settings", func() bool {
		return require.Value(control.ReadLocalSettings(n.cfg)).Published.Number > 0
	})
	require.Value(n.tryImport(formatCases(5, 30), versions.ImportOptions{DiscardGuardHistory: true}))
	if excess := n.readRegistration().BoundExcess; excess < 30 {
		t.Errorf("the bound excess is %d, expected at least the 30 added patients", excess)
	}
}

func TestImportWithoutSettingsOrStoreIsNotConfirmed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 4))
	s := n.startSite()
	n.sendCommand(control.Command{})
	s.stop()
	require.NoError(t, os.Remove(filepath.Join(n.cfg.DataDir, datadir.SettingsFileName)))
	_, err := n.tryImport(formatCases(40), versions.ImportOptions{RegisterBounds: func(context.Context) error { return errNoCoordinator }})
	require.ErrorContains(t, err, versions.ErrUnregistered.Error())
}
