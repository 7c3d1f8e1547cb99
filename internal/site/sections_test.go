package site

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/identity/attestation"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	survivalKey = "|TP53|||alive_12m"
	earlierKey  = "|TP53|||no_next_treatment_6m"
)

// formatSectionCases returns a case file in which, without further patients, the total and the earlier packet of
// survivalKey cost 1 point each, its blocks BOWEL and LUNG cost 3 and 2, and its remainder of two tissues costs 7.
func formatSectionCases(furtherPatients ...string) string {
	patients := furtherPatients
	for cancerType, patientCount := range map[string]int{"LUAD": 12, "COAD": 10, "PAAD": 2, "SKCM": 2} {
		for index := range patientCount {
			patients = append(patients, fmt.Sprintf("%s-%02d,%[1]s,TP53:R273H", cancerType, index))
		}
	}
	slices.Sort(patients)
	const course = ",IV,1,carboplatin+pembrolizumab,0,100,200,200\n"
	return "patient_id,cancer_type,biomarkers,stage,line,regimen,start_day,next_treatment_day,death_day,last_contact_day\n" + strings.Join(patients, course) + course
}

// newSectionTestNetwork returns a network whose sites wait testTimeout for the reservation of a section.
// With the real ledger.OptionalTimeout, a busy machine would omit sections. The ledger measures a
// charge's age on the system clock, so the offset of the requests' timestamps extends that timeout.
func newSectionTestNetwork(t *testing.T) *testNetwork {
	n := newTestNetwork(t)
	n.clockOffset = new(atomic.Int64)
	n.clockOffset.Store(int64(testTimeout))
	return n
}

// describeAuditRows returns the kind, section, patient count and cost of each selected row, sorted.
func (n *testNetwork) describeAuditRows(filter archive.AuditFilter) string {
	var rows []string
	for _, event := range n.listEvents(filter) {
		rows = append(rows, fmt.Sprintf("%s/%s/%d/%d", event.Kind, event.Section, event.PatientCount, event.Cost))
	}
	slices.Sort(rows)
	return strings.Join(rows, ", ")
}

func TestEveryPartOfAPacketIsChargedOnceAndLoggedEachTime(t *testing.T) {
	t.Parallel()
	n := newSectionTestNetwork(t)
	n.importCases(formatSectionCases())
	site := n.startSite()
	for index, test := range []struct{ profileKey, expectedRows string }{
		{"LUNG|TP53|||alive_12m", "release//12/2, release/earlier/12/2"},
		{survivalKey, "release//26/1, release/block BOWEL/10/3, release/earlier/26/1, release/remainder/4/7, replay/block LUNG/12/0"},
		{survivalKey, "replay//26/0, replay/block BOWEL/10/0, replay/block LUNG/12/0, replay/earlier/26/0, replay/remainder/4/0"},
		{"COAD|TP53|||alive_12m", "release/earlier/10/3, replay//10/0"},
	} {
		n.awaitReply(n.startRequest(testRequest{profileKey: test.profileKey, queryID: fmt.Sprint(index)}))
		if actual := n.describeAuditRows(archive.AuditFilter{QueryID: fmt.Sprint(index)}); actual != test.expectedRows {
			t.Errorf("request %d has the audit rows %q, expected %q", index, actual, test.expectedRows)
		}
	}
	if spent := site.getBudget().Spent; spent != 19 {
		t.Errorf("spent is %d, expected 19", spent)
	}
	for patientID, expected := range map[string]string{
		"COAD-00": "replay//26/0, replay/block BOWEL/10/0, replay/earlier/26/0", "SKCM-01": "replay//26/0, replay/earlier/26/0, replay/remainder/4/0",
	} {
		if actual := n.describeAuditRows(archive.AuditFilter{QueryID: "2", PatientID: patientID}); actual != expected {
			t.Errorf("patient %s has the audit rows %q, expected %q", patientID, actual, expected)
		}
	}
	packet := n.expectPatientCount(survivalKey, 26)
	if len(packet.Blocks) != 2 || len(packet.Partners) != 2 || packet.Earlier.ReleaseID != n.expectPatientCount(earlierKey, 26).ReleaseID {
		t.Errorf("the packet is %+v, expected 2 blocks, 2 partners and the packet of %s", packet, earlierKey)
	}
}

func TestRegimenPacketsAreChargedAndLogged(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	cases := "patient_id,cancer_type,biomarkers,stage,line,regimen,outcome\n"
	for patient := range 10 {
		cases += fmt.Sprintf("p%d,LUAD,,IV,1,%s,\np%[1]d,LUAD,,IV,2,docetaxel,PR\n", patient, []string{"cisplatin", "pembrolizumab"}[patient%2])
	}
	n.importCases(cases)
	site := n.startSite()
	for _, fields := range []string{"level=regimen", "after=platinum|level=regimen", "after=cisplatin|level=regimen"} {
		request := testRequest{profileKey: "LUAD||||response|" + fields}
		n.awaitReplyWithRows(n.startRequest(request), len(testDefinition().FindRegimenList("LUAD").Rows))
	}
	for patientID, expected := range map[string]string{"p0": "release//10/3, release//5/6, replay//5/0", "p1": "release//10/3"} {
		if actual := n.describeAuditRows(archive.AuditFilter{PatientID: patientID}); actual != expected {
			t.Errorf("patient %s has the audit rows %q, expected %q", patientID, actual, expected)
		}
	}
	if spent := site.getBudget().Spent; spent != 9 {
		t.Errorf("spent is %d, expected 9", spent)
	}
}

func TestSectionsBeyondTheirShareOfTheBudgetAreLeftOut(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		limit, requesterPercent uint64
		hasEarlier, hasBlocks   bool
	}{{1, 100, false, false}, {3, 100, true, false}, {27, 100, true, false}, {2700, 1, true, false}, {2800, 1, true, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			n := newSectionTestNetwork(t)
			n.cfg.BudgetLimit = new(int64(test.limit))
			n.importCases(formatSectionCases())
			n.startSite()
			n.sendCommand(control.Command{RequesterSharePercent: &test.requesterPercent})
			for _, queryID := range []string{"first", "second"} {
				reply := n.awaitReply(n.startRequest(testRequest{profileKey: survivalKey, queryID: queryID, requester: "clinic/a"}))
				packet, expectedRowCount := reply.Packet, 1
				if reply.State != evidence.Included || len(packet.Partners) != 2 || (packet.Earlier != nil) != test.hasEarlier || (packet.Blocks != nil) != test.hasBlocks {
					t.Fatalf("the %s reply is %+v", queryID, reply)
				}
				if test.hasBlocks {
					expectedRowCount = 5
				} else if test.hasEarlier {
					expectedRowCount = 2
				}
				if rows := n.listEvents(archive.AuditFilter{QueryID: queryID}); len(rows) != expectedRowCount {
					t.Errorf("the %s request has the audit rows %+v, expected %d", queryID, rows, expectedRowCount)
				}
			}
		})
	}
}

// The second import has a profile that matches the remainder of survivalKey and one new patient.
func TestImportKeepsItsDistanceOnlyFromASentRemainder(t *testing.T) {
	t.Parallel()
	for isSent, expectedCount := range map[bool]int32{false: 5, true: 4} {
		addFinding := strings.NewReplacer("PAAD,TP53", "PAAD,NRAS:Q61R;TP53", "SKCM,TP53", "SKCM,NRAS:Q61R;TP53").Replace
		n := newSectionTestNetwork(t)
		n.importCases(addFinding(formatSectionCases()))
		n.startSite()
		if isSent && n.expectPatientCount(survivalKey, 26).Blocks == nil {
			t.Fatal("the packet has no blocks")
		}
		n.importCases(addFinding(formatSectionCases("added,IDC,NRAS:Q61R")))
		n.sendCommand(control.Command{})
		n.expectPatientCount("|NRAS|||alive_12m", expectedCount)
	}
}

func TestDemandWithoutSectionsPaysOnlyForTheTotal(t *testing.T) {
	t.Parallel()
	n := newSectionTestNetwork(t)
	n.importCases(formatSectionCases())
	n.startSite()
	for index, test := range []struct {
		omitsSections bool
		rowCount      int
	}{{true, 1}, {false, 5}, {true, 1}} {
		request := testRequest{profileKey: survivalKey, queryID: fmt.Sprint(index)}
		request.demand = withholding.Demand{OmitsSections: test.omitsSections, Sections: evidence.NeededSections}
		packet := n.awaitReply(n.startRequest(request)).Packet
		if (packet.GetSections() == 0) != test.omitsSections || packet.UnpaidSections != 0 || packet.PatientCount != 26 {
			t.Errorf("request %d got %+v, with omitsSections %v", index, packet, test.omitsSections)
		}
		require.Equal(t, len(n.listEvents(archive.AuditFilter{QueryID: request.queryID})), test.rowCount)
		attested := require.Value(n.attestQuery(request.queryID, survivalKey))
		if len(attested) != 1 || !slices.Contains(attested[0].Digests, attestation.ComputeDigest(&packet)) {
			t.Errorf("the site attests %+v for request %d, which lacks its packet", attested, index)
		}
	}
}
