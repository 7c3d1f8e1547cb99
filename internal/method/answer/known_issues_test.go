package answer_test

import (
	"bytes"
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// No site signs the versions, so a forger can name those of an earlier release, whose rules this one does not have.
func TestKnownIssueEarlierRulesSkipTheStandings(t *testing.T) {
	network := definition.DefaultDefinition()
	altered := newAssessedRecord(network, "")
	packetsJSON := bytes.Replace(altered.PacketsJSON(), []byte(`"rules_version":"`+eligibility.RulesVersion), []byte(`"rules_version":"11`), 1)
	packetsJSON = bytes.Replace(packetsJSON, []byte(`"method_version":5`), []byte(`"method_version":4`), 1)
	require.KnownIssue(t, errors.Is(answer.VerifyAssessments(altered.AnswerJSON(), packetsJSON, network), answer.ErrEarlierRules), false, true)
}

// Every platinum course can be FOLFOX, but packets by class do not tell it from FOLFOXIRI.
func TestKnownIssueUnusedBarredRegimenEscalatesItsClass(t *testing.T) {
	sites := newIncluded(12, 16, 4, 6, 14)
	for index := range sites {
		sites[index].Packet.CombinationCourses = []int32{20, 0, 0, 0}
	}
	inputs := newInputs(profile.Profile{CancerType: "COAD", Line: 2, PriorTherapies: []string{"irinotecan"}}, sites)
	inputs.Therapies, inputs.MethodVersion = definition.DefaultDefinition().Therapies[:len(inputs.Therapies)], answer.MethodVersion
	require.KnownIssue(t, getLeader(inputs), "platinum", "")
}
