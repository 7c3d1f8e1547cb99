package site

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestNewSiteIsPausedUntilEnabled(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.StartEnabled = false
	n.importCases(formatCases(5))
	s := n.launchSite(n.cfg, nil)
	s.waitForProblem("site enable")
	if status := n.sendCommand(control.Command{}); status.Mode != control.ModePaused || n.readRegistration().EvidenceVersion != 0 {
		t.Fatalf("got %+v and %+v, expected a paused site that published nothing", status, n.readRegistration())
	}
	var catalog strings.Builder
	require.NoError(t, versions.WriteCatalog(&catalog, n.cfg, false))
	if !strings.Contains(strings.Join(strings.Fields(catalog.String()), " "), "LUAD TP53:R100H 8") {
		t.Errorf("unexpected catalog:\n%s", &catalog)
	}

	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 5)

	n.sendCommand(control.Command{Mode: control.ModePaused})
	if reply := n.askProfile(getGroupKey(0)); reply.Reason != evidence.ReasonPaused {
		t.Errorf("got %+v, expected a refusal", reply)
	}
	n.sendCommand(control.Command{Mode: control.ModeLeft})
	require.WaitUntil(t, testTimeout, "the streams are closed", func() bool { return n.getConn("c0") == nil && n.getConn("c1") == nil })
	if !n.readRegistration().HasLeft {
		t.Error("the site is still on the roster")
	}

	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 5)
}

func TestOfficerSettingsSurviveARestoredDisk(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(4, 40))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 4)
	n.sendCommand(control.Command{Floor: new(5)})
	n.expectPatientCount(getGroupKey(0), 0)
	snapshot := n.takeSnapshot()
	n.sendCommand(control.Command{Mode: control.ModePaused, BudgetLimit: new(uint64(200)), RequesterSharePercent: new(uint64(25))})
	s.crash()

	n.restoreSnapshot(snapshot)
	s = n.launchSite(n.cfg, nil)
	s.waitForProblem("paused")
	status := n.sendCommand(control.Command{Mode: control.ModeEnabled})
	var text strings.Builder
	if status.WriteText(&text); !strings.Contains(text.String(), "floor 5") || !strings.Contains(text.String(), "of 200 points spent; one requester may spend 50") {
		t.Errorf("unexpected status:\n%s", &text)
	}
	if status := n.sendCommand(control.Command{ResetBudgetLimit: true}); status.Budget.Limit != 25*44 {
		t.Errorf("got %+v, expected the default limit", status.Budget)
	}
}

func TestInvalidOrUnsavedCommandsChangeNothing(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	if _, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModePaused}); !errors.Is(err, control.ErrNotRunning) {
		t.Errorf("got %v, expected ErrNotRunning", err)
	}
	n.startSite()
	for _, command := range []control.Command{{Mode: "off"}, {Floor: new(2)}, {NoiseVariance: new(int32(101))}, {RequesterSharePercent: new(uint64(0))}} {
		if _, err := control.SendCommand(t.Context(), n.cfg, command); err == nil {
			t.Errorf("%+v was accepted", command)
		}
	}
	if _, err := versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0), "mistyped"}, false); !errors.Is(err, versions.ErrUnknownPatient) {
		t.Errorf("got %v, expected ErrUnknownPatient", err)
	}
	n.store.SetFailure(errors.New("no quorum"))
	if _, err := control.SendCommand(t.Context(), n.cfg, control.Command{Floor: new(6)}); err == nil {
		t.Error("a command was confirmed without the store")
	}
	n.store.SetFailure(nil)
	n.expectPatientCount(getGroupKey(0), 5)
}

func TestWithdrawalSurvivesImportsAndRestores(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	cases := formatCases(3, 12)
	n.importCases(cases)
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 3)
	n.expectPatientCount(getGroupKey(1), 12)
	snapshot := n.takeSnapshot()
	withdrawnIDs := []string{getPatientID(0, 0), " " + getPatientID(1, 0), getPatientID(1, 1), getPatientID(1, 2)}
	_, err := versions.Withdraw(t.Context(), n.cfg, withdrawnIDs, false)
	require.NoError(t, err)
	withdrawnAt := time.Now().Add(time.Millisecond)
	expectExcluded := func() {
		t.Helper()
		n.expectPatientCount(getGroupKey(0), 0)
		n.expectPatientCount(getGroupKey(1), 9)
	}
	expectExcluded()
	if report := n.importCases(cases); report.WithdrawnCount != 4 {
		t.Errorf("got %+v, expected 4 withdrawn patients", report)
	}
	expectExcluded()

	for _, disk := range []string{snapshot, ""} {
		s.crash()
		n.restoreSnapshot(disk)
		s = n.launchSite(n.cfg, nil)
		s.waitForProblem("published evidence version")
		_, err = n.tryImport(cases, versions.ImportOptions{DiscardGuardHistory: true, ConfirmRemovals: true})
		require.NoError(t, err)
		s.waitUntilReady()
		expectExcluded()
		isPacket := func(event audit.Event) bool { return event.Kind != audit.KindGap }
		if disk != "" && slices.ContainsFunc(n.listEvents(archive.AuditFilter{PatientID: getPatientID(1, 0), Since: withdrawnAt}), isPacket) {
			t.Error("the audit log has a packet with a withdrawn patient")
		}
	}
}

// The withdrawal is in the store and no version was published under it, so the
// old disk is not behind.
func TestWithdrawalWhilePausedAppliesToARestoredDisk(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3, 40))
	s := n.startSite()
	snapshot := n.takeSnapshot()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	_, err := versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false)
	require.NoError(t, err)
	s.crash()
	n.restoreSnapshot(snapshot)
	n.importCases(formatCases(3, 40)) // knows of no withdrawal
	s = n.launchSite(n.cfg, nil)
	s.waitForProblem("paused")
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 0)
}

func TestCorrectedPatientsAreNeverReplayed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(10))
	n.startSite()
	before := n.expectPatientCount(getGroupKey(0), 10)
	n.importCases(strings.Replace(formatCases(10), "PR", "PD", 1))
	if reply := n.askProfile(getGroupKey(0)); reply.Packet.ReleaseID == before.ReleaseID {
		t.Errorf("%+v was replayed after a correction", reply.Packet)
	}
}

func TestAuditExportFilters(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5, 40, 2))
	n.startSite()
	for _, request := range []testRequest{
		{profileKey: getGroupKey(0), requester: "north/ada", queryID: "q1"},
		{profileKey: getGroupKey(0), requester: "north/adam", queryID: "q2"},
		{profileKey: getGroupKey(1), requester: "northwest/eve", queryID: "q3"},
		{profileKey: getGroupKey(2), requester: "north/ada", queryID: "abstained"},
	} {
		n.awaitReply(n.startRequest(request))
	}
	n.sendCommand(control.Command{BudgetLimit: new(uint64(99))})
	events := n.listEvents(archive.AuditFilter{})[1:] // the import is first
	if len(events) != 4 || events[0].Kind != audit.KindRelease || events[0].Cost != 6 || events[3].Action != "budget limit 99" {
		t.Fatalf("unexpected events %+v", events)
	}
	for filter, expectedCount := range map[archive.AuditFilter]int{
		{Requester: "north/ada"}: 1, {Requester: "north"}: 2, {QueryID: "q2"}: 1, {QueryID: "abstained"}: 0,
		{PatientID: getPatientID(0, 4)}: 2, {PatientID: getPatientID(1, 0)}: 1, {PatientID: getPatientID(2, 0)}: 0,
		{Since: events[0].Time}: 4, {Until: events[0].Time}: 1, {Since: time.Now().Add(time.Hour)}: 0,
	} {
		if count := len(n.listEvents(filter)); count != expectedCount {
			t.Errorf("%+v selects %d events, expected %d", filter, count, expectedCount)
		}
	}
	if _, err := archive.ExportAudit(t.Context(), n.cfg, archive.AuditFilter{PatientID: "mistyped"}, nil); !errors.Is(err, versions.ErrUnknownPatient) {
		t.Errorf("got %v, expected ErrUnknownPatient", err)
	}
}

func TestMergeKeepsLaterSettingsAndEveryWithdrawal(t *testing.T) {
	older, newer := control.Settings{Revision: 1, Floor: 3, Withdrawn: []uint64{1, 5}}, control.Settings{Revision: 2, Floor: 7, Withdrawn: []uint64{3, 5}}
	expected := control.Settings{Revision: 2, Floor: 7, Withdrawn: []uint64{1, 3, 5}}
	for _, merged := range []control.Settings{control.MergeSettings(older, newer), control.MergeSettings(newer, older)} {
		if !merged.IsEqual(&expected) {
			t.Errorf("got %+v, expected %+v", merged, expected)
		}
	}
}

func TestPauseIsRegistered(t *testing.T) {
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	n.startSite()
	for _, mode := range []control.Mode{control.ModePaused, control.ModeEnabled} {
		n.sendCommand(control.Command{Mode: mode})
		if registration := n.readRegistration(); registration.IsPaused != (mode == control.ModePaused) {
			t.Errorf("registration = %+v in mode %s", registration, mode)
		}
	}
}
