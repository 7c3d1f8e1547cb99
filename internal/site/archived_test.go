package site

import (
	"errors"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyVersionsSinceThePublishedImportKeepTheHistory(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	store := require.Value(versions.NewStore(n.cfg, nil))
	expectArchived := func(expected ...bool) {
		t.Helper()
		for index, isExpected := range expected {
			previous := require.Value(store.OpenWithAnyDefinition(uint64(index + 1)))
			_, err := disclosure.Rebuild(disclosure.BuildInput{Number: 99, Previous: previous, Definition: testDefinition(), Key: store.Secret})
			if errors.Is(err, disclosure.ErrArchived) != isExpected || err != nil && !isExpected {
				t.Errorf("a rebuild of version %d gave %v, expected ErrArchived: %t", index+1, err, isExpected)
			}
		}
	}
	s := n.startSite()
	first := n.expectPatientCount(getGroupKey(0), 40)
	n.importCases(formatCases(43))
	second := n.expectPatientCount(getGroupKey(0), 43)
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 42)}, false))
	s.stop()
	n.importCases(formatCases(50))
	expectArchived(true, false, false, false)

	s = n.startSite()
	n.importCases(formatCases(50))
	expectArchived(true, true, true, true, false)
	backupPath := n.writeBackup()
	s.stop()
	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	for patientID, expectedIDs := range map[string][][16]byte{getPatientID(0, 0): {first.ReleaseID, second.ReleaseID}, getPatientID(0, 42): {second.ReleaseID}} {
		var ids [][16]byte
		for _, event := range n.listEvents(archive.AuditFilter{PatientID: patientID}) {
			if event.Profile != "" && event.Section == "" {
				ids = append(ids, event.ID)
			}
		}
		if !slices.Equal(ids, expectedIDs) {
			t.Errorf("the audit export of %s lists %x, expected %x", patientID, ids, expectedIDs)
		}
	}
}
