package site

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// proposeTherapies returns the default definition, which it makes active, and the proposed one.
func (n *testNetwork) proposeTherapies(text string) (active, proposed *definitions.Loaded) {
	path := filepath.Join(n.t.TempDir(), "therapies.txt")
	require.NoError(n.t, os.WriteFile(path, []byte(text), 0o600))
	active, proposed = require.Value(definitions.ReadFiles(&config.Network{})), require.Value(definitions.ReadFiles(&config.Network{TherapiesFile: path}))
	for _, definition := range []*definitions.Loaded{active, proposed} {
		require.NoError(n.t, definitionstore.Propose(n.t.Context(), n.store, definition, time.Nanosecond, 0))
	}
	n.sendCommand(control.Command{})
	return active, proposed
}

func (n *testNetwork) requestPacket(definition *definitions.Loaded, group int, expectedCount int32) evidence.Packet {
	n.t.Helper()
	_, encoded := wire.SplitToken(<-n.startRequest(testRequest{profileKey: getGroupKey(group), definition: definition.ID}))
	reply := require.Value(evidence.ParseReply(encoded, len(definition.Therapies)))
	if reply.Packet.PatientCount != expectedCount {
		n.t.Fatalf("group %d under %d therapies: got %+v, expected %d patients", group, len(definition.Therapies), reply, expectedCount)
	}
	return reply.Packet
}

func TestSiteServesTwoDefinitionsUnderOneGuardAndBudget(t *testing.T) {
	t.Parallel()
	// The added therapy gives group 0 no patient, group 1 one, which the guard must hide, and group 2 five.
	cases := formatCases(20, 20, 20)
	for index, group := range []int{1, 2, 2, 2, 2, 2} {
		cases += fmt.Sprintf("added-%d,LUAD,IV,1,met_inhibitor,PR,TP53:R%dH\n", index, 100+group)
	}
	n := newTestNetwork(t)
	n.importCases(cases)
	s := n.startSite()
	active, proposed := n.proposeTherapies("met_inhibitor MET\nplatinum_agent formerly=platinum\n")
	checkPackets := func(firstGroupSize int32) {
		t.Helper()
		for group, patientCount := range []int32{firstGroupSize, 20} {
			earlier, spent := n.requestPacket(active, group, patientCount), s.getBudget().Spent
			later := n.requestPacket(proposed, group, patientCount)
			if later.ReleaseID != earlier.ReleaseID || later.Responders[1] != earlier.Responders[0] || s.getBudget().Spent != spent {
				t.Errorf("group %d: %+v is not a free replay of %+v", group, later, earlier)
			}
		}
		n.requestPacket(active, 2, 20)
		n.requestPacket(proposed, 2, 25)
	}
	checkPackets(20)
	spent := s.getBudget().Spent

	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0), getPatientID(0, 1), getPatientID(0, 2)}, false))
	checkPackets(17)
	n.importCases(cases)
	checkPackets(17)
	s.stop()
	versionNumber := n.readRegistration().EvidenceVersion
	s = n.startSite()
	checkPackets(17)
	// The withdrawal changes group 0. Each of the two rebuilt pairs also renews the packet
	// with courses that only one definition counts, which docs/upgrades.md states as a limit.
	if actual := s.getBudget().Spent; actual != spent+3 || n.readRegistration().EvidenceVersion != versionNumber {
		t.Errorf("spent %d at version %d, expected %d at version %d", actual, n.readRegistration().EvidenceVersion, spent+3, versionNumber)
	}

	for range 2 {
		require.NoError(t, definitionstore.Advance(t.Context(), n.store, require.Value(definitionstore.ReadState(t.Context(), n.store))))
	}
	n.sendCommand(control.Command{})
	n.requestPacket(active, 2, 0)
	n.requestPacket(proposed, 2, 25)
	if registered := n.readRegistration(); registered.Definition != proposed.ID || len(registered.ListCatalogs()) != 1 {
		t.Errorf("the registered catalogs are %+v, expected one of definition %x", registered.ListCatalogs(), proposed.ID)
	}
}

func TestWithdrawalDuringARetirementHidesNoCourseUnderTheActiveDefinition(t *testing.T) {
	t.Parallel()
	// The first-line profile has priority, and differs from the whole group only in this course.
	cases := formatCases(20, 20) + fmt.Sprintf("%s,LUAD,IV,3,anti_vegf,PR,TP53:R100H\n", getPatientID(0, 0))
	n := newTestNetwork(t)
	n.importCases(cases)
	n.startSite()
	active, proposed := n.proposeTherapies("platinum\n")
	n.requestPacket(active, 0, 17)
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(1, 0)}, false))
	n.requestPacket(proposed, 0, 20)
	n.requestPacket(active, 0, 17)
}

func TestCancelledRetirementChargesNothing(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20, 20) + fmt.Sprintf("%s,LUAD,IV,1,anti_vegf,PR,TP53:R100H\n", getPatientID(0, 0)))
	s := n.startSite()
	active := require.Value(definitions.ReadFiles(&config.Network{}))
	earlier := n.requestPacket(active, 0, 20)
	_, proposed := n.proposeTherapies("platinum\n")
	n.requestPacket(proposed, 1, 20)
	spent := s.getBudget().Spent
	require.NoError(t, definitionstore.Propose(t.Context(), n.store, active, 0, 0))
	n.sendCommand(control.Command{})
	if later := n.requestPacket(active, 0, 20); later.ReleaseID != earlier.ReleaseID || s.getBudget().Spent != spent || n.readRegistration().EvidenceVersion != 3 {
		t.Errorf("%+v is not a free replay of %+v in version 3", later, earlier)
	}
}

func TestRebuildAsksForTheRowsThatTheImportDropped(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20) + "dropped,LUAD,IV,1,alk_inhibitor,PR,ALK perhaps\n")
	version := require.Value(require.Value(versions.NewStore(n.cfg, nil)).OpenNewest())
	untargeted := &definition.Definition{Therapies: []eligibility.Therapy{{Name: "alk_inhibitor"}}, Vocabulary: vocabulary.BuiltinVocabulary()}
	same, _ := describeUnreadFindings(version, testDefinition())
	if other, _ := describeUnreadFindings(version, untargeted); same != "" || !strings.Contains(other, "import again") {
		t.Errorf("the warning is %q under the import's definition, and %q under another", same, other)
	}
}

func TestStartingSiteAnswersBeforeItBuildsTheNextDefinition(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	path := filepath.Join(t.TempDir(), "therapies.txt")
	require.NoError(t, os.WriteFile(path, []byte("platinum\n"), 0o600))
	proposed := require.Value(definitions.ReadFiles(&config.Network{TherapiesFile: path}))
	for _, definition := range []*definitions.Loaded{require.Value(definitions.ReadFiles(&config.Network{})), proposed} {
		require.NoError(t, definitionstore.Propose(t.Context(), n.store, definition, time.Nanosecond, 0))
	}
	lock := require.Value(versions.LockImports(t.Context(), n.cfg)) // blocks every rebuild
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 20)
	require.NoError(t, lock.Close())
	n.sendCommand(control.Command{})
	n.requestPacket(proposed, 0, 20)
}

func TestRevertOverSeveralDefinitionsRestoresThePaidPackets(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(6) + fmt.Sprintf("%s,LUAD,IV,1,taxane,PR,TP53:R100H\n", getPatientID(0, 0)))
	n.startSite()
	expected := n.requestPacket(n.activateTherapies("platinum\ntaxane\n", ""), 0, 6)
	n.activateTherapies("platinum\n", "")
	n.activateTherapies("platinum\nanti_pd1\n", "")
	require.Equal(t, n.requestPacket(n.activateTherapies("platinum\ntaxane\n", ""), 0, 6).ReleaseID, expected.ReleaseID)
}

func TestRetiredTherapyLeavesOtherPacketsPaid(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(6) + fmt.Sprintf("%s,COAD,IV,2,taxane,PR,\n", getPatientID(0, 0)))
	n.startSite()
	expected := n.expectPatientCount(getGroupKey(0), 6)
	require.Equal(t, n.requestPacket(n.activateTherapies("platinum\n", ""), 0, 6).ReleaseID, expected.ReleaseID)
}

// activateLungTypes defines an OncoTree whose only types below NSCLC are children, in JSON.
func (n *testNetwork) activateLungTypes(children string) *definitions.Loaded {
	path := filepath.Join(n.t.TempDir(), "oncotree.json")
	require.NoError(n.t, os.WriteFile(path, []byte(`{"TISSUE":{"children":{"LUNG":{"children":{"NSCLC":{"children":{`+children+`}}}}}}}`), 0o600))
	return n.activateDefinition(&config.Network{OncoTreeFile: path})
}

func TestRenamedCancerCodeLeavesPacketsPaid(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	expected := n.expectPatientCount(getGroupKey(0), 20)
	request := testRequest{profileKey: "NEW|TP53:R100H||", definition: n.activateLungTypes(`"NEW":{"history":["LUAD"]}`).ID}
	for range 2 {
		require.Equal(t, n.importCases(formatCases(20)).Changes.Unchanged, 20)
		require.Equal(t, n.awaitReply(n.startRequest(request)).Packet.ReleaseID, expected.ReleaseID)
	}
	// The site cannot tell whether a code without a history replaces its own.
	request = testRequest{profileKey: "OTHER|||", definition: n.activateLungTypes(`"OTHER":{}`).ID}
	s.waitForProblem("NEW")
	require.Equal(t, n.awaitReply(n.startRequest(request)).State, evidence.Missing)
}

func TestSiteWithoutTheActiveDefinitionIsNotReady(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	require.NoError(t, os.MkdirAll(n.getSecondVersionPath()+"/obstacle", 0o700))
	n.proposeTherapies("platinum\n")
	require.NoError(t, s.checkReadiness())
	n.advanceDefinition()
	_, _ = control.SendCommand(t.Context(), n.cfg, control.Command{}) // The rebuild fails.
	require.ErrorContains(t, s.checkReadiness(), "no evidence version under the network's definition")
}
