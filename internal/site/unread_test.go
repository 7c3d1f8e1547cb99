package site

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) activateDefinition(network *config.Network) *definitions.Loaded {
	t, definition := n.t, require.Value(definitions.ReadFiles(network))
	require.NoError(t, definitionstore.Propose(t.Context(), n.store, definition, time.Nanosecond, 0))
	for range 2 {
		n.sendCommand(control.Command{})
		require.NoError(t, definitionstore.Advance(t.Context(), n.store, require.Value(definitionstore.ReadState(t.Context(), n.store))))
	}
	n.sendCommand(control.Command{})
	return definition
}

func TestSiteIsMissingUntilItImportsUnderAChangedDefinition(t *testing.T) {
	t.Parallel()
	n, cases := newTestNetwork(t), formatCases(20)
	for index := range 10 {
		cases += fmt.Sprintf("listed-%d,LUAD,IV,1,platinum,PR,\"Not detected: KRAS, ZQX1\"\n", index)
	}
	n.importCases(cases)
	s := n.startSite()
	path := filepath.Join(t.TempDir(), "aliases.csv")
	require.NoError(t, os.WriteFile(path, []byte("symbol,aliases\nZQX1,\n"), 0o600))
	request := testRequest{profileKey: "LUAD|KRAS:wildtype||", definition: n.activateDefinition(&config.Network{GeneAliasesFile: path}).ID}
	s.waitForProblem("ZQX1")
	if reply := n.awaitReply(n.startRequest(request)); reply.State != evidence.Missing || n.readRegistration().BoundExcess < 10 {
		t.Errorf("got %+v and the registration %+v, expected a missing site with a bound of at least 10", reply, n.readRegistration())
	}
	require.Value(n.tryImport(cases, versions.ImportOptions{ConfirmChanges: true}))
	s.waitUntilReady()
	if reply := n.awaitReply(n.startRequest(request)); reply.Packet.PatientCount != 10 || n.readRegistration().BoundExcess != 0 {
		t.Errorf("got %+v and the registration %+v, expected 10 patients and no excess", reply, n.readRegistration())
	}
}

func TestSiteRegistersTheRowsThatAnotherDefinitionCouldRead(t *testing.T) {
	t.Parallel()
	n, cases := newTestNetwork(t), formatCases(200)
	n.importCases(cases)
	n.startSite()
	require.Equal(t, n.readRegistration().DroppedExcess, 0)
	for index := range 5 {
		cases += fmt.Sprintf("drug-%d,LUAD,IV,1,zorvatinib,PR,\ntype-%d,ZQXT,IV,1,platinum,PR,\n", index, index)
	}
	require.Value(n.tryImport(cases, versions.ImportOptions{ConfirmChanges: true}))
	n.sendCommand(control.Command{})
	registration := n.readRegistration()
	require.Equal(t, [2]int32{registration.DroppedExcess, registration.BoundExcess}, [2]int32{16, 0})
}

// importWithoutTexts imports as the preceding release did. hasRowCount is false for a FHIR export.
func (n *testNetwork) importWithoutTexts(cases string, hasRowCount bool) {
	require.Value(n.tryImport(cases, versions.ImportOptions{OnExportRead: func(export *importer.Result, _ *definition.Definition) error {
		export.DependentTerms.Readings = cohort.Readings{}
		if !hasRowCount {
			export.ColumnUsage = importer.ColumnUsage{}
		}
		return nil
	}}))
}

func formatDroppedRows(rowCount int, cancerType, therapy string) (rows string) {
	for index := range rowCount {
		rows += fmt.Sprintf("dropped-%d,%s,IV,1,%s,PR,\n", index, cancerType, therapy)
	}
	return rows
}

func TestImportWithoutTextsIsMissingOnlyUnderAddedTerms(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		droppedRowCount int
		hasRowCount     bool
		expectedExcess  int32
	}{"no dropped row": {0, true, 0}, "dropped rows": {10, true, 16}, "no row count": {10, false, evidence.UnknownBound}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importWithoutTexts(formatCases(200)+formatDroppedRows(test.droppedRowCount, "LUAD", "zorvatinib"), test.hasRowCount)
			n.startSite()
			require.Equal(t, n.readRegistration().DroppedExcess, test.expectedExcess)
			require.NoError(t, n.withdrawThree(0))
			n.activateDefinition(&config.Network{})
			for _, step := range []struct {
				therapies string
				excess    int32
			}{
				{"platinum\ntaxane\npemetrexed\n", 0}, {"platinum\ntaxane\nzorvatinib\n", test.expectedExcess},
				{"platinum\nzorvatinib\n", test.expectedExcess}, {"platinum\ntaxane\npemetrexed\n", 0},
			} {
				active := n.activateTherapies(step.therapies, "")
				reply := n.awaitReplyWithRows(n.startRequest(testRequest{profileKey: getGroupKey(0), definition: active.ID}), len(active.Therapies))
				registration := n.readRegistration()
				// The site also covers the previous definition, which running queries may use.
				if (reply.State == evidence.Missing) != (step.excess > 0) || registration.BoundExcess < step.excess || registration.DroppedExcess != test.expectedExcess {
					t.Errorf("%+v: got the state %v and the excesses %d and %d", step, reply.State, registration.BoundExcess, registration.DroppedExcess)
				}
			}
		})
	}
}

func TestStatusNamesUnreadSymbolsUntilNextImport(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	path := filepath.Join(t.TempDir(), "aliases.csv")
	require.NoError(t, os.WriteFile(path, []byte("symbol,aliases\nMLL4,WBP7\n"), 0o600))
	n.activateDefinition(&config.Network{GeneAliasesFile: path})
	n.importCases(formatCases(20) + "added,LUAD,IV,1,platinum,PR,MLL4:A12V\n")
	n.activateDefinition(&config.Network{})
	s.stop()
	n.startSite()
	warnings := n.sendCommand(control.Command{IsReadOnly: true}).Warnings
	if len(warnings) != 1 || !strings.Contains(warnings[0], "MLL4") || strings.Contains(warnings[0], "A12V") {
		t.Errorf("warnings are %q, expected one that names MLL4 without its variant", warnings)
	}
	n.importCases(formatCases(20) + "added,LUAD,IV,1,platinum,PR,KMT2B:A12V\n")
	if warnings = n.sendCommand(control.Command{IsReadOnly: true}).Warnings; warnings != nil {
		t.Errorf("warnings are %q, expected none", warnings)
	}
}

func TestSiteAppliesATreeThatOnlyAddsAHistory(t *testing.T) {
	t.Parallel()
	n, path := newTestNetwork(t), filepath.Join(t.TempDir(), "tree.json")
	activateTree := func(code, history string) testRequest {
		tree := fmt.Sprintf(`{"TISSUE":{"children":{"LUNG":{"children":{%q:{"name":"Type %s","history":[%s]}}}}}}`, code, code, history)
		require.NoError(t, os.WriteFile(path, []byte(tree), 0o600))
		return testRequest{profileKey: code + "|||", definition: n.activateDefinition(&config.Network{OncoTreeFile: path}).ID}
	}
	n.importCases(formatCases(20))
	s := n.startSite()
	activateTree("LUAD", "")
	require.Value(n.tryImport(formatCases(20)+"added,ZQXT,IV,1,platinum,PR,\n", versions.ImportOptions{ConfirmChanges: true}))
	for _, step := range []struct {
		code, history string
		isMissing     bool
	}{{"LUAD", `"ZQXT"`, true}, {"LUAD", "", false}, {"LADC", "", true}, {"LADC", `"LUAD"`, false}} {
		request := activateTree(step.code, step.history)
		if step.isMissing {
			s.waitForProblem("LUAD")
		} else {
			s.waitUntilReady()
		}
		if reply := n.awaitReply(n.startRequest(request)); (reply.State == evidence.Missing) != step.isMissing || !step.isMissing && reply.Packet.PatientCount < 20 {
			t.Errorf("%+v: got %+v", step, reply)
		}
	}
}
