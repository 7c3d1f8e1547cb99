package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file changes and compares the state that an upgrade or a downgrade must keep.

// Only withdrawingSite has patients of sentinelCancerType, so its packet shows how many of them count.
const (
	withdrawingSite        = "r01-s004"
	sentinelCancerType     = "MCC"
	sentinelCount          = 16
	withdrawalsPerStage    = 4
	sentinelPatientPattern = "sentinel-%d"
)

// upgradeProfiles are all that the load asks for, so no query costs points once each has been answered.
var upgradeProfiles = []client.Profile{
	{CancerType: sentinelCancerType},
	{CancerType: "LUAD"},
	{CancerType: "LUNG", Endpoint: "alive_12m"},
	{CancerType: "LUAD", Stage: "IV", Line: 2},
	{CancerType: "LUAD", TherapyLevel: "regimen"},
	{CancerType: "LUAD", TherapyLevel: "regimen", After: "platinum"},
	{CancerType: "COAD", ECOG: "0-1"},
	{CancerType: "PAAD", Biomarkers: []client.Biomarker{{Gene: "KRAS", Variant: "G12D"}}},
	{Biomarkers: []client.Biomarker{{Gene: "TP53"}}},
	{Biomarkers: []client.Biomarker{{Gene: "BRAF", Variant: "V600E"}}},
}

// consultedProfile cannot be broadened, so its consultations always ask for the same packets.
var consultedProfile = client.Profile{CancerType: "LUAD"}

func formatSentinelRows() string {
	var rows strings.Builder
	for index := range sentinelCount {
		course := [...]string{"platinum,PR,,carboplatin", "taxane,PD,,paclitaxel", "platinum,PD,,carboplatin"}[index%3]
		fmt.Fprintf(&rows, sentinelPatientPattern+",%s,IV,1,%s,0,,,%d,0,1\n", index, sentinelCancerType, course, 400+index)
	}
	return rows.String()
}

type packetsDocument struct {
	MethodVersion int `json:"method_version"`
	Packets       []client.Packet
}

// networkState holds what must not change, by a description.
type networkState map[string]string

func (n *upgradeNetwork) newClient(tokenFile string) *client.Client {
	token := strings.TrimSpace(string(require.Value(os.ReadFile(n.GetPath(tokenFile)))))
	connection := require.Value(client.New(client.Options{URLs: n.apiURLs, Token: token}))
	n.T.Cleanup(connection.CloseIdleConnections)
	return connection
}

// changeState withdraws further patients, adds a valid, a revoked and a blocked token whose subjects begin with stage, and returns the new state.
func (n *upgradeNetwork) changeState(stage string) networkState {
	commandLine := "withdraw"
	for range withdrawalsPerStage {
		commandLine += " " + fmt.Sprintf(sentinelPatientPattern, n.withdrawnCount)
		n.withdrawnCount++
	}
	n.runOnNode(withdrawingSite, commandLine)
	for kind, status := range map[string]int{"valid": http.StatusOK, "revoked": http.StatusUnauthorized, "blocked": http.StatusForbidden} {
		n.tokenStatuses[strings.TrimSpace(n.Run(fmt.Sprintf("token issue --dir authority --hospital st-mary --subject %s-%s", stage, kind)))] = status
	}
	n.Run("token block st-mary/" + stage + "-blocked --dir authority")
	for line := range strings.Lines(n.Run("token list --dir authority")) {
		if strings.Contains(line, stage+"-revoked") {
			n.Run("token revoke --dir authority " + strings.Fields(line)[0])
		}
	}
	state, _ := n.readState()
	return state
}

// readPackets returns the packets of a new answer to query that has heard every site.
func (n *upgradeNetwork) readPackets(clinician, auditor *client.Client, query client.Profile) (packets packetsDocument) {
	var result client.Answer
	if !harness.PollUntil(func() bool {
		result = client.Answer{}
		response, err := clinician.Submit(n.T.Context(), client.Query{ID: client.NewQueryID(), Profile: query})
		require.NoError(n.T, err)
		require.NoError(n.T, json.Unmarshal(response.Body, &result))
		return len(result.Missing)+len(result.Refused) == 0
	}) {
		n.T.Fatalf("the answers to %+v lack the sites %+v and %+v", query, result.Missing, result.Refused)
	}
	require.NoError(n.T, json.Unmarshal(require.Value(auditor.GetPackets(n.T.Context(), result.QueryID)).Body, &packets))
	return packets
}

// consult returns each coordinator's answer to a consultation about consultedProfile.
func (n *upgradeNetwork) consult() (answers []*client.Answer) {
	clinician := n.newClient("api.token")
	for index := range n.apiURLs {
		query := client.Query{ID: client.NewQueryID(), Profile: consultedProfile}
		response := require.Value(clinician.StartAt(index).Consult(n.T.Context(), query))
		answers = append(answers, require.Value(response.DecodeConsultation()))
	}
	return answers
}

func (n *upgradeNetwork) readState() (state networkState, methodVersion int) {
	state = networkState{"the tokens": n.Run("token list --dir authority")}
	clinician, auditor := n.newClient("api.token"), n.newClient("auditor.token")
	for _, query := range upgradeProfiles {
		packets := n.readPackets(clinician, auditor, query)
		methodVersion = packets.MethodVersion
		for _, packet := range packets.Packets {
			state[fmt.Sprintf("the packet of %s for %+v", packet.Site, query)] = fmt.Sprint(packet.ReleaseID, packet.PatientCount, packet.Responders, packet.NonResponders)
		}
		if expected := sentinelCount - n.withdrawnCount; query.CancerType == sentinelCancerType && (len(packets.Packets) != 1 || packets.Packets[0].PatientCount != expected) {
			n.T.Fatalf("the packets for %s are %+v, expected one of %d patients", sentinelCancerType, packets.Packets, expected)
		}
	}
	for _, name := range n.sites {
		var status control.Status
		require.NoError(n.T, json.Unmarshal([]byte(n.runOnNode(name, "status --json")), &status))
		state["the policy of "+name] = fmt.Sprint(status.Mode, status.Floor, status.DeniedRequesters, status.PatientCount, status.WithdrawnCount)
		state["the budget of "+name] = fmt.Sprintf("%d of %d points", status.Budget.Spent, status.Budget.Limit)
	}
	return state, methodVersion
}

// requireState requires that new answers have expectedMethodVersion and the packets of expected, and that budgets, policies and tokens are unchanged.
func (n *upgradeNetwork) requireState(stage string, expected networkState, expectedMethodVersion int) {
	n.T.Helper()
	actual, methodVersion := n.readState()
	n.RequireEqual("the method version "+stage, methodVersion, expectedMethodVersion)
	for description, value := range expected {
		if actual[description] != value {
			n.T.Errorf("%s %s: got %q, expected %q", description, stage, actual[description], value)
		}
	}
	n.RequireEqual("the number of packets and other values "+stage, len(actual), len(expected))
	for token, status := range n.tokenStatuses {
		for _, url := range n.apiURLs {
			n.FetchBody(url+"/v1/session", token, status)
		}
	}
}
