package site

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// commonDemand makes no site minor.
var commonDemand = withholding.Demand{IsCommon: true, Floor: 11}

func (n *testNetwork) askGroup(group int, demand withholding.Demand) evidence.Reply {
	n.t.Helper()
	return n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(group), demand: demand}))
}

func TestMinorSiteWithholdsOnlyUnpaidSmallPackets(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3, 9, 11, 5))
	site := n.startSite()
	minorSite := withholding.Demand{IsCommon: true, Floor: 11, MaxTotalBound: 28}
	for _, test := range []struct {
		name                string
		group               int
		demand              withholding.Demand
		bound, patientCount int32
	}{
		{name: "3 patients", group: 0, demand: minorSite, bound: 4},
		{name: "9 patients", group: 1, demand: minorSite, bound: 10},
		{name: "minor holder", group: 3, demand: withholding.Demand{IsCommon: true, Floor: 9, MaxCoarseBound: 8}, bound: 8},
		{name: "11 patients", group: 2, demand: minorSite, patientCount: 11},
		{name: "major site", group: 3, demand: withholding.Demand{IsCommon: true, Floor: 11, MaxTotalBound: 27, MaxCoarseBound: 7}, patientCount: 5},
		{name: "paid packet", group: 3, demand: minorSite, patientCount: 5},
	} {
		reply := n.askGroup(test.group, test.demand)
		if reply.WithheldBound != test.bound || reply.IsWithheld() != (test.bound > 0) || reply.Packet.PatientCount != test.patientCount {
			t.Errorf("%s: got %+v, expected the bound %d and %d patients", test.name, reply, test.bound, test.patientCount)
		}
	}
	rows := slices.DeleteFunc(n.listEvents(archive.AuditFilter{}), func(event audit.Event) bool { return event.PatientCount == 0 })
	if spent := site.getBudget().Spent; spent != 8 || len(rows) != 3 {
		t.Errorf("spent is %d with the audit rows %+v, expected 8 with two releases and a replay", spent, rows)
	}
}

func TestSiteKeepsAReserveForRareProfiles(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.BudgetLimit = new(int64(200))
	n.importCases(formatCases(append(slices.Repeat([]int{3}, 21), 11)...))
	site := n.startSite()
	group := 0
	for _, test := range []struct {
		demand        withholding.Demand
		expectedSpent uint64
		// expectedRetry is that of the next packet, which the site withholds from a common profile.
		expectedRetry evidence.Retry
	}{
		{commonDemand, 150, evidence.RetryIfDecisive},
		{withholding.Demand{IsCommon: true, IsRepeated: true}, 190, evidence.RetryIfRare},
		{withholding.Demand{}, 200, evidence.RetryNever},
	} {
		for n.askGroup(group, test.demand).State == evidence.Included {
			group++
		}
		if reply, spent := n.askGroup(group, commonDemand), site.getBudget().Spent; spent != test.expectedSpent || !reply.IsWithheld() || reply.Retry != test.expectedRetry {
			t.Errorf("%+v: spent is %d with the next reply %+v, expected %d and retry %d", test.demand, spent, reply, test.expectedSpent, test.expectedRetry)
		}
		if group == 19 && n.askGroup(21, commonDemand).Reason != evidence.ReasonBudgetExhausted {
			t.Error("a common packet of 11 patients was not refused at the reserve")
		}
	}
}

func TestExhaustedSiteReplaysOnlyUnchangedPatients(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(6, 6))
	site := n.startSite()
	paid := []evidence.Packet{n.expectPatientCount(getGroupKey(0), 6), n.expectPatientCount(getGroupKey(1), 6)}
	n.sendCommand(control.Command{BudgetLimit: new(uint64(10))})
	n.importCases(formatCases(7, 6))
	if renumbered := n.expectPatientCount(getGroupKey(0), 6); renumbered.EvidenceVersion != 2 {
		t.Fatalf("the guard's replay has evidence version %d, expected 2", renumbered.EvidenceVersion)
	}
	n.importCases(formatCases(12, 12))
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(1, 0)}, false))
	reply := n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(0), queryID: "replay", demand: commonDemand}))
	if packet := reply.Packet; packet.ReleaseID != paid[0].ReleaseID || packet.PatientCount != 6 || packet.EvidenceVersion != 2 || packet.UnsentBound != 6 {
		t.Errorf("got %+v, expected the paid packet under evidence version 2, with an unsent bound of 6", reply)
	}
	if rows := n.describeAuditRows(archive.AuditFilter{QueryID: "replay"}); rows != "replay//6/0" || site.getBudget().Spent != 10 {
		t.Errorf("the audit rows are %q, expected one free replay", rows)
	}
	if reply := n.askProfile(getGroupKey(1)); reply.Reason != evidence.ReasonBudgetExhausted {
		t.Errorf("after a withdrawal from the paid packet: got %+v, expected a refusal", reply)
	}
}

func TestConcurrentRequestsKeepTheReserve(t *testing.T) {
	t.Parallel()
	const groupCount = 30
	n := newTestNetwork(t)
	n.cfg.BudgetLimit = new(int64(200))
	n.importCases(formatCases(slices.Repeat([]int{3}, groupCount)...))
	site := n.startSite()
	var replies []<-chan []byte
	for group := range groupCount {
		replies = append(replies, n.startRequest(testRequest{profileKey: getGroupKey(group), demand: commonDemand}))
	}
	for _, channel := range replies {
		if reply := n.awaitReply(channel); reply.State != evidence.Included && !reply.IsWithheld() {
			t.Errorf("got %+v, expected a packet or a bound", reply)
		}
	}
	require.Equal(t, site.getBudget().Spent, 150)
}

// The total and the earlier packet cost 1 point each, and the blocks 12.
func TestNeededSectionsArePaidLikeTheTotalOrMarked(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		limit, requesterPercent uint64
		named, sent, unpaid     evidence.SectionSet
	}{
		{16, 100, evidence.NeededSections, evidence.AllSections, 0},
		{1400, 1, evidence.NeededSections, evidence.AllSections, 0},
		{15, 100, evidence.NeededSections, evidence.SectionEarlier, evidence.SectionBlocks},
		{16, 100, evidence.SectionOptionalBlocks, evidence.SectionEarlier, evidence.SectionOptionalBlocks},
		{1300, 1, evidence.NeededSections, evidence.SectionEarlier, evidence.SectionBlocks},
		{2, 100, evidence.SectionEarlier, 0, evidence.SectionEarlier},
	} {
		n := newSectionTestNetwork(t)
		n.cfg.BudgetLimit = new(int64(test.limit))
		n.importCases(formatSectionCases())
		n.startSite()
		n.sendCommand(control.Command{RequesterSharePercent: &test.requesterPercent})
		demand := withholding.Demand{Sections: test.named, IsCommon: true}
		packet := n.awaitReply(n.startRequest(testRequest{profileKey: survivalKey, requester: "clinic/a", demand: demand})).Packet
		if packet.PatientCount != 26 || packet.GetSections() != test.sent || packet.UnpaidSections != test.unpaid {
			t.Errorf("%+v: the packet has %d patients, the sections %d and the unpaid ones %d", test, packet.PatientCount, packet.GetSections(), packet.UnpaidSections)
		}
	}
}

func TestOutdatedPacketMarksTheNeededSections(t *testing.T) {
	t.Parallel()
	n := newSectionTestNetwork(t)
	n.importCases(formatSectionCases())
	site := n.startSite()
	n.expectPatientCount(survivalKey, 26)
	n.sendCommand(control.Command{BudgetLimit: new(site.getBudget().Spent)})
	n.importCases(formatSectionCases("a,LUAD,TP53:R273H", "b,LUAD,TP53:R273H", "c,LUAD,TP53:R273H"))
	packet := n.awaitReply(n.startRequest(testRequest{profileKey: survivalKey, demand: withholding.Demand{Sections: evidence.SectionEarlier}})).Packet
	if packet.PatientCount != 26 || packet.UnpaidSections != evidence.SectionEarlier {
		t.Errorf("got %+v, expected the paid packet of 26 patients with an unpaid earlier section", packet)
	}
}
