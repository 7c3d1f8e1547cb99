package site

import (
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStatusNamesWhatAHospitalRepeatsAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	expectWarnings := func(expectsImport, expectsWithdrawals bool) {
		t.Helper()
		text := strings.Join(n.sendCommand(control.Command{IsReadOnly: true}).Warnings, "\n")
		if strings.Contains(text, "import the latest export again") != expectsImport || strings.Contains(text, "Repeat all withdrawals") != expectsWithdrawals {
			t.Fatalf("got the warnings %q, expected one about the import: %t, and about withdrawals: %t", text, expectsImport, expectsWithdrawals)
		}
	}
	n.importCases(formatCases(20))

	// The files as the second release wrote them.
	store := require.Value(versions.NewStore(n.cfg, nil))
	head := require.Value(store.ReadHead())
	head.Imports[0].NetworkVersion = 0
	require.NoError(t, datadir.WriteStateFile(filepath.Join(n.cfg.DataDir, datadir.HeadFileName), head))
	settings := control.Settings{Revision: 1, Withdrawn: []uint64{disclosure.GetPseudonym(store.Secret, getPatientID(0, 0))}}
	require.NoError(t, datadir.WriteStateFile(filepath.Join(n.cfg.DataDir, datadir.SettingsFileName), settings))

	s := n.startSite()
	expectWarnings(true, true)
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 1)}, false))
	expectWarnings(true, true)
	n.sendCommand(control.Command{Mode: control.ModeLeft})
	expectWarnings(true, true)
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	n.importCases(formatCases(20))
	expectWarnings(false, true)
	n.sendCommand(control.Command{ConfirmWithdrawals: true})
	s.crash()
	n.startSite()
	expectWarnings(false, false)
}

func TestNewSiteHasNothingToRepeat(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	n.startSite()
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false))
	if warnings := n.sendCommand(control.Command{IsReadOnly: true}).Warnings; warnings != nil {
		t.Errorf("got the warnings %q, expected none", warnings)
	}
}

func TestImportBeforeRaiseVersionIsRepeated(t *testing.T) {
	t.Parallel()
	for networkVersions, expectedCount := range map[[2]int]int{
		{2, 2}: 0, {2, 3}: 1, {3, 3}: 0, {3, 4}: 0, {5, 5}: 0, {5, 6}: 1, {6, 6}: 0,
	} {
		head := versions.Head{Lineage: []control.VersionName{{Number: 1}}, Imports: []versions.ImportRecord{{NetworkVersion: networkVersions[0], HasBackgrounds: true}}}
		if warnings := listUpgradeWarnings(&head, nil, networkVersions[1]); len(warnings) != expectedCount {
			t.Errorf("the network versions %v gave the warnings %q, expected %d", networkVersions, warnings, expectedCount)
		}
	}
}

func TestImportWithoutRegimensIsRepeated(t *testing.T) {
	head := &versions.Head{Imports: []versions.ImportRecord{{NetworkVersion: 3}}}
	if warnings := listUpgradeWarnings(head, nil, 4); len(warnings) != 1 || !strings.Contains(warnings[0], "no regimens") {
		t.Errorf("got the warnings %q, expected one about the regimens", warnings)
	}
}
