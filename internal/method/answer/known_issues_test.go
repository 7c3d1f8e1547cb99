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

// Packets by class do not say how many of the platinum courses were FOLFIRINOX, so the suggestion has only a caution.
func TestKnownIssueClassIsSuggestedOnABarredRegimen(t *testing.T) {
	inputs := newInputs(profile.Profile{CancerType: "PAAD", Qualifiers: []string{"ugt1a1 deficiency"}}, newIncluded(12, 16, 4, 6, 14))
	inputs.Therapies = definition.DefaultDefinition().Therapies[:len(inputs.Therapies)]
	require.KnownIssue(t, getLeader(inputs), "", "platinum")
}

// No site signs rules_version, so a forger can name a definition that the auditor does not have.
func TestKnownIssueUnknownDefinitionSkipsTheRules(t *testing.T) {
	network, member := definition.DefaultDefinition(), `"rules_version":"`+eligibility.RulesVersion
	altered := newAssessedRecord(network, "")
	packetsJSON := bytes.Replace(altered.PacketsJSON(), []byte(member), []byte(member+"+0123456789abcdef"), 1)
	require.KnownIssue(t, errors.Is(answer.VerifyAssessments(altered.AnswerJSON(), packetsJSON, network), answer.ErrOtherDefinition), false, true)
}
