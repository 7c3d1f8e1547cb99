package site

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/attestation"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	sixMonthKey = "LUAD||||no_next_treatment_6m"
	aliveKey    = "LUAD||||alive_12m"
)

// formatLifeTableCases returns patientCount patients with a life table, in turn of each event time,
// and three who have an outcome only at 6 months.
func formatLifeTableCases(patientCount int) string {
	cases := "patient_id,cancer_type,biomarkers,stage,line,regimen," +
		"start_day,next_treatment_day,death_day,last_contact_day\n"
	for patient := range patientCount {
		days := []string{"50,,400", "120,300,300", ",300,300", ",,200", ",,400"}[patient%5]
		cases += fmt.Sprintf("p%d,LUAD,,IV,1,carboplatin,0,%s\n", patient, days)
	}
	for patient := range 3 {
		cases += fmt.Sprintf("short%d,LUAD,,IV,1,carboplatin,0,30,,100\n", patient)
	}
	return cases
}

func (n *testNetwork) askLifeTable(profileKey, queryID string) evidence.Packet {
	n.t.Helper()
	demand := withholding.Demand{NeedsLifeTable: true}
	return n.awaitReply(n.startRequest(testRequest{profileKey: profileKey, queryID: queryID, demand: demand})).Packet
}

// describeOnlyRow returns the counts of the only therapy with courses.
func describeOnlyRow(packet evidence.Packet) string {
	therapy := slices.IndexFunc(packet.NonResponders, func(count int32) bool { return count > 0 })
	if therapy < 0 {
		return "no packet"
	}
	description := fmt.Sprint(packet.Responders[therapy], packet.NonResponders[therapy])
	if len(packet.LifeTable) > 0 {
		description += fmt.Sprint(" ", packet.LifeTable[therapy])
	}
	return description
}

// requireAttested fails unless the site's statement about the query has the digest of packet, and no other.
func (n *testNetwork) requireAttested(profileKey, queryID string, packet evidence.Packet) {
	n.t.Helper()
	n.sendCommand(control.Command{IsReadOnly: true}) // It writes the buffered replays.
	store := require.Value(versions.NewStore(n.cfg, nil))
	source := archive.StatementSource{DataDirectory: n.cfg.DataDir, Versions: store, IsAuditCurrent: true}
	request := wire.AttestationRequest{
		QueryHash:  wire.NewQueryHash(queryID),
		ProfileKey: profileKey,
		CreatedAt:  time.Now().Unix(),
	}
	sent := require.Value(source.BuildStatement(n.t.Context(), request)).Packets
	if len(sent) != 1 || !slices.Equal(sent[0].Digests, []attestation.Digest{attestation.ComputeDigest(&packet)}) {
		n.t.Errorf("query %s: the statement has %+v, expected the digest of %+v", queryID, sent, packet)
	}
}

func TestLifeTableIsChargedOnceLoggedAndAttested(t *testing.T) {
	t.Parallel()
	n := newSectionTestNetwork(t)
	n.importCases(formatLifeTableCases(10))
	site := n.startSite()
	const table = " {[10 8 4] [2 2 2]}"
	for index, test := range []struct{ profileKey, expectedRow, expectedAudit string }{
		{sixMonthKey, "6 4" + table, "release/life_table/10/3"},
		{aliveKey, "6 4" + table, "replay/life_table/10/0"},
	} {
		queryID := fmt.Sprint(index)
		packet := n.askLifeTable(test.profileKey, queryID)
		require.Equal(t, describeOnlyRow(packet), test.expectedRow)
		require.Equal(
			t,
			n.describeAuditRows(archive.AuditFilter{QueryID: queryID, PatientID: "p0"}),
			test.expectedAudit,
		)
		require.Equal(t, n.describeAuditRows(archive.AuditFilter{QueryID: queryID, PatientID: "short0"}), "")
	}
	require.Equal(t, site.getBudget().Spent, 3)
	require.Equal(t, describeOnlyRow(n.expectPatientCount(sixMonthKey, 13)), "6 7")
	require.Equal(t, describeOnlyRow(n.expectPatientCount(aliveKey, 10)), "6 4")
	require.Equal(t, site.getBudget().Spent, 5)
	n.requireAttested(sixMonthKey, "attested", n.askLifeTable(sixMonthKey, "attested"))
}

func TestExhaustedSiteReplaysAPaidPacketForALifeTable(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatLifeTableCases(5))
	n.startSite()
	n.expectPatientCount(sixMonthKey, 8)
	n.sendCommand(control.Command{BudgetLimit: new(uint64(3))})
	packet := n.askLifeTable(sixMonthKey, "binary")
	require.Equal(t, describeOnlyRow(packet), "3 5")
	n.requireAttested(sixMonthKey, "binary", packet)

	n.sendCommand(control.Command{BudgetLimit: new(uint64(9))})
	const paidRow = "3 2 {[5 4 2] [1 1 1]}"
	require.Equal(t, describeOnlyRow(n.askLifeTable(sixMonthKey, "paid")), paidRow)
	n.importCases(formatLifeTableCases(12))
	packet = n.askLifeTable(sixMonthKey, "outdated")
	require.Equal(t, describeOnlyRow(packet), paidRow)
	require.Equal(t, packet.UnsentBound, 7)
	n.requireAttested(sixMonthKey, "outdated", packet)
}

func TestLifeTableLosesAWithdrawnPatientAndRestores(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatLifeTableCases(40))
	site := n.startSite()
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.Value(archive.Backup(t.Context(), n.cfg, backupPath, nil))
	before := n.askLifeTable(sixMonthKey, "before")
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"p0"}, false))
	expected := n.askLifeTable(sixMonthKey, "after")
	if len(expected.LifeTable) == 0 || expected.PatientCount > before.PatientCount-3 {
		t.Fatalf("after the withdrawal the packet is %+v, expected a life table of at most 37 patients", expected)
	}
	require.Equal(t, n.describeAuditRows(archive.AuditFilter{QueryID: "after", PatientID: "p0"}), "")
	site.stop()

	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	n.startSite()
	if actual := n.askLifeTable(sixMonthKey, "restored"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the restored site sends %+v, expected %+v", actual, expected)
	}
}
