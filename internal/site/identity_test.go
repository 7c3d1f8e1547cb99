package site

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// formatResources returns NDJSON of a patient with one course of drug and a response. formerIDs are records that were merged into patientID.
func formatResources(patientID, diagnosisCode, drug string, formerIDs ...string) string {
	text := fmt.Sprintf(`{"resourceType":"Patient","id":"%[1]s"}
{"resourceType":"Condition","id":"%[1]s-c","subject":{"reference":"Patient/%[1]s"},"onsetDateTime":"2020-11-02","code":{"coding":[{"system":"http://hl7.org/fhir/sid/icd-10-cm","code":"%[2]s"}]}}
{"resourceType":"MedicationAdministration","id":"%[1]s-m","subject":{"reference":"Patient/%[1]s"},"status":"completed",`+
		`"medicationCodeableConcept":{"text":"%[3]s"},"effectiveDateTime":"2021-02-01","reasonReference":[{"reference":"Condition/%[1]s-c"}]}
{"resourceType":"Observation","id":"%[1]s-o","subject":{"reference":"Patient/%[1]s"},"status":"final","effectiveDateTime":"2021-04-05",`+
		`"code":{"coding":[{"system":"http://loinc.org","code":"97509-4"}]},"valueCodeableConcept":{"text":"Partial response"}}
`, patientID, diagnosisCode, drug)
	for _, formerID := range formerIDs {
		text += fmt.Sprintf(`{"resourceType":"Patient","id":"%s","link":[{"type":"replaced-by","other":{"reference":"Patient/%s"}}]}`+"\n", formerID, patientID)
	}
	return text
}

func (n *testNetwork) tryImportResources(resources string, options versions.ImportOptions) (*versions.ImportReport, error) {
	options.Path = filepath.Join(n.t.TempDir(), "resources.ndjson")
	require.NoError(n.t, os.WriteFile(options.Path, []byte(resources), 0o600))
	options.Reader.MappingFile = filepath.Join(n.t.TempDir(), "mapping.toml")
	require.NoError(n.t, os.WriteFile(options.Reader.MappingFile, []byte("version = 1\n[diagnoses]\n'C34.90' = 'LUAD'\n'C34.91' = 'LUSC'\n"), 0o600))
	return versions.Import(n.t.Context(), n.cfg, testDefinition(), options)
}

func TestMergedPatientStaysWithdrawnWithoutTheDisk(t *testing.T) {
	t.Parallel()
	const profileKey = "LUAD|||"
	var others string
	for index := range 10 {
		others += formatResources(fmt.Sprint("p", index), "C34.90", "carboplatin")
	}
	for _, isWithdrawnFirst := range []bool{true, false} {
		n := newTestNetwork(t)
		require.Value(n.tryImportResources(others+formatResources("old", "C34.90", "carboplatin"), versions.ImportOptions{}))
		s := n.startSite()
		n.expectPatientCount(profileKey, 11)
		if isWithdrawnFirst {
			require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"old"}, false))
		}
		require.Value(n.tryImportResources(others+formatResources("new", "C34.90", "carboplatin", "old"), versions.ImportOptions{}))
		if status := require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"old"}, false)); status.PatientCount != 10 || status.WithdrawnCount != 1 {
			t.Errorf("got %+v, expected 10 patients and 1 withdrawal", status)
		}
		rowCounts := map[string]int{}
		for _, patientID := range []string{"old", "new"} {
			rowCounts[patientID] = len(n.listEvents(archive.AuditFilter{PatientID: patientID}))
		}
		if !maps.Equal(rowCounts, map[string]int{"old": 1, "new": 1}) {
			t.Errorf("got the audit row counts %v, expected the release under either id", rowCounts)
		}
		s.stop()
		n.restoreSnapshot("")
		n.launchSite(n.cfg, nil).waitForProblem("discard-guard-history")
		report := require.Value(n.tryImportResources(others+formatResources("new", "C34.90", "carboplatin"), versions.ImportOptions{DiscardGuardHistory: true}))
		if report.PatientCount != 10 {
			t.Errorf("got %d patients after the loss of the disk, expected 10", report.PatientCount)
		}
	}
}

// importDeclared imports cases with entries of [patients].
func (n *testNetwork) importDeclared(cases, entries string) (*versions.ImportReport, error) {
	var options versions.ImportOptions
	options.Reader.MappingFile = filepath.Join(n.t.TempDir(), "mapping.toml")
	require.NoError(n.t, os.WriteFile(options.Reader.MappingFile, []byte("version = 1\n[patients]\n"+entries), 0o600))
	return n.tryImport(cases, options)
}

func TestVanishedIDNeedsADeclaration(t *testing.T) {
	t.Parallel()
	n, next := newTestNetwork(t), formatCases(40)+"new,COAD,III,1,taxane,PD,\ndropped,COAD,IV,1,platinum,NE,\nother,BRCA,I,1,taxane,PR,\n"
	n.importCases(formatCases(40) + "old,COAD,IV,1,platinum,PR,RET:M918T\ngone,PAAD,IV,1,taxane,PD,\ndropped,COAD,IV,1,platinum,PR,\n")
	n.startSite()
	report, err := n.importDeclared(next, "old = 'new'")
	if !errors.Is(err, versions.ErrUndeclaredIDs) || report.IsStored || fmt.Sprint(report.Notes) != "[{PAAD with taxane the patient's id has left the export}]" {
		t.Fatalf("got %+v and %v, expected ErrUndeclaredIDs for one patient", report, err)
	}
	require.Value(n.tryImport(next, versions.ImportOptions{ConfirmRemovals: true, IsDryRun: true}))
	require.Value(n.importDeclared(next, "old = 'new'\ngone = 'deleted'"))
	if status := require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"old"}, false)); status.PatientCount != 41 {
		t.Errorf("got %d patients after the withdrawal of the merged id, expected 41", status.PatientCount)
	}
	n.importCases(next + "added,LUAD,IV,1,taxane,PD,\n")
}

func TestWithdrawalOfARemovedIDStopsTheNextImport(t *testing.T) {
	t.Parallel()
	n, next := newTestNetwork(t), formatCases(40)+"new,COAD,III,1,taxane,PD,\n"
	n.importCases(formatCases(40) + "old,COAD,IV,1,platinum,PR,\n")
	n.startSite()
	require.Value(n.tryImport(next, versions.ImportOptions{ConfirmRemovals: true}))
	if _, err := versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0), "old"}, false); !errors.Is(err, versions.ErrMovedPatient) || !strings.Contains(err.Error(), "position 2") {
		t.Fatalf("got %v, expected ErrMovedPatient for the second id", err)
	}
	hasWarning := func() bool {
		return slices.ContainsFunc(n.sendCommand(control.Command{IsReadOnly: true}).Warnings, func(text string) bool { return strings.Contains(text, "may still be counted") })
	}
	if _, err := n.tryImport(next, versions.ImportOptions{}); !errors.Is(err, versions.ErrRekeyedIDs) || !hasWarning() {
		t.Fatalf("got %v, expected ErrRekeyedIDs and a warning in the status", err)
	}
	if report := require.Value(n.importDeclared(next, "old = 'new'")); report.PatientCount != 39 || hasWarning() {
		t.Errorf("got %d patients, expected 39 and no warning in the status", report.PatientCount)
	}
}

func TestWithdrawalSkipsACorruptVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	require.NoError(t, os.Truncate(filepath.Join(n.cfg.DataDir, "evidence", "00000001.evidence"), 400))
	require.Value(n.tryImport(formatCases(40), versions.ImportOptions{DiscardGuardHistory: true}))
	n.startSite()
	if status := require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0), "later"}, true)); status.PatientCount != 39 {
		t.Errorf("got %d patients, expected 39", status.PatientCount)
	}
}

func TestImportAfterALostDiskStopsIfAWithdrawnIDIsGone(t *testing.T) {
	t.Parallel()
	const record = ",COAD,IV,1,platinum,PR,RET:M918T\n"
	n := newTestNetwork(t)
	n.importCases(formatCases(40) + "old" + record)
	s := n.startSite()
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"old", "never"}, true))
	s.stop()
	n.restoreSnapshot("")
	n.launchSite(n.cfg, nil).waitForProblem("discard-guard-history")
	options := versions.ImportOptions{DiscardGuardHistory: true, IsDryRun: true}
	require.Value(n.tryImport(formatCases(40)+"old"+record, options))
	if _, err := n.tryImport(formatCases(40)+"new"+record, options); !errors.Is(err, versions.ErrRekeyedIDs) {
		t.Errorf("got %v, expected ErrRekeyedIDs", err)
	}
	// The command reports that the site has no evidence to publish.
	_, _ = versions.Withdraw(t.Context(), n.cfg, []string{"new"}, true)
	if report := require.Value(n.tryImport(formatCases(40)+"new"+record, options)); report.PatientCount != 40 {
		t.Errorf("got %d patients, expected 40", report.PatientCount)
	}
}

func TestPatientAuditShowsAnUncertainIDChangeAsAGap(t *testing.T) {
	t.Parallel()
	const record = ",LUAD,IV,1,platinum,PR,TP53:R100H\n"
	n := newTestNetwork(t)
	n.importCases(formatCases(40) + "old" + record)
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 41)
	require.Value(n.importDeclared(formatCases(40)+"new"+record, "old = 'new'"))
	// The merge is undone, so either id can have the earlier courses.
	n.importCases(formatCases(40) + "old" + record + "new,LUAD,I,1,taxane,PD,\n" + "added,COAD,III,1,taxane,PD,APC\n")
	for patientID, expected := range map[string]int{"old": 1, "new": 1, "added": 0, getPatientID(0, 0): 0} {
		if gaps := n.listGaps(archive.AuditFilter{PatientID: patientID}); len(gaps) != expected {
			t.Errorf("the export for %s has the gaps %+v, expected %d", patientID, gaps, expected)
		}
	}
}

func TestPatientAuditContinuesAfterALostVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	n.expectPatientCount(getGroupKey(0), 40)
	s.stop()
	require.NoError(t, os.Truncate(filepath.Join(n.cfg.DataDir, "evidence", "00000001.evidence"), 400))
	require.Value(n.tryImport(formatCases(40), versions.ImportOptions{DiscardGuardHistory: true}))
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	var gapCount, laterPacketCount int
	for _, event := range n.listEvents(archive.AuditFilter{PatientID: getPatientID(0, 0)}) {
		if strings.Contains(event.Action, "evidence version 1 is lost") && !event.MissingSince.IsZero() {
			gapCount++
		}
		if event.EvidenceVersion > 1 {
			laterPacketCount++
		}
	}
	if gapCount != 1 || laterPacketCount == 0 {
		t.Errorf("the export has %d gaps for the lost version and %d later packets, expected 1 and at least 1", gapCount, laterPacketCount)
	}
}
