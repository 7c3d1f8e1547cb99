package answer_test

import (
	"bytes"
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newAssessedRecord returns the record of a patient after platinum, with the assessments of a patient after assessedPriors.
func newAssessedRecord(network *definition.Definition, level string, assessedPriors ...string) *answer.Record {
	p := profile.Profile{CancerType: "LUAD", Endpoint: profile.EndpointResponse, PriorTherapies: []string{"platinum"}, TherapyLevel: level}
	inputs := newInputs(p, make([]evidence.SiteResult, 12))
	inputs.Therapies, inputs.MethodVersion = network.ListAssessedRows(p), answer.MethodVersion
	for index, stratum := range answergen.NewStrata(len(inputs.Sites), len(inputs.Therapies)) {
		stratum.Responders[0], stratum.NonResponders[0], stratum.Responders[1], stratum.NonResponders[1] = 16, 4, 8, int32(12+index)
		inputs.Sites[index].Reply = evidence.Reply{State: evidence.Included, Packet: answergen.NewPacket(stratum)}
	}
	p.PriorTherapies = assessedPriors
	return answer.NewRecord(inputs, answer.DecideWithAssessments(inputs, eligibility.AssessTherapies(p, inputs.Therapies)), "complete")
}

func TestAlteredAssessmentsFailOnlyUnderTheRules(t *testing.T) {
	own := require.Value(definition.Parse(definition.Files{[]byte("platinum\ntaxane\n")}, definition.Paths{}, ""))
	for _, network := range []*definition.Definition{definition.DefaultDefinition(), own} {
		for _, level := range []string{"", profile.LevelRegimen} {
			honest, altered := newAssessedRecord(network, level, "platinum"), newAssessedRecord(network, level)
			require.NoError(t, answer.VerifyAssessments(honest.AnswerJSON(), honest.PacketsJSON(), network))
			require.NoError(t, answer.Verify(altered.AnswerJSON(), altered.PacketsJSON()))
			require.Equal(t, errors.Is(answer.VerifyAssessments(altered.AnswerJSON(), altered.PacketsJSON(), network), answer.ErrMismatch), true)
		}
	}
	record := newAssessedRecord(own, "", "platinum")
	require.Equal(t, answer.VerifyAssessments(record.AnswerJSON(), record.PacketsJSON(), definition.DefaultDefinition()), answer.ErrOtherDefinition)
}

func TestImpossibleRulesVersionIsNoReasonToSkipTheRules(t *testing.T) {
	record, member := newAssessedRecord(definition.DefaultDefinition(), ""), func(version string) []byte { return []byte(`"rules_version":"` + version + `"`) }
	for _, version := range []string{"11", "9999", "", eligibility.RulesVersion + "+x"} {
		packetsJSON := bytes.Replace(record.PacketsJSON(), member(eligibility.RulesVersion), member(version), 1)
		err := answer.VerifyAssessments(record.AnswerJSON(), packetsJSON, definition.DefaultDefinition())
		if err == nil || errors.Is(err, answer.ErrEarlierRules) || errors.Is(err, answer.ErrOtherDefinition) {
			t.Errorf("rules_version %q gives %v", version, err)
		}
	}
}
