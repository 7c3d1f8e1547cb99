package answer_test

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// readEscalation returns the answer for stated if only the first two rows of the default definition have courses, with equal rates.
func readEscalation(t *testing.T, stated profile.Profile) client.Answer {
	t.Helper()
	defaultDefinition := definition.DefaultDefinition()
	inputs := newInputs(require.Value(defaultDefinition.NormalizeProfile(stated, nil)), make([]evidence.SiteResult, 12))
	inputs.Therapies = defaultDefinition.ListAssessedRows(inputs.Profile)
	for index, stratum := range answergen.NewStrata(len(inputs.Sites), len(inputs.Therapies)) {
		for row := range 2 {
			stratum.Responders[row], stratum.NonResponders[row] = 8, int32(12+index)
		}
		inputs.Sites[index].Reply = evidence.Reply{State: evidence.Included, Packet: answergen.NewPacket(stratum)}
	}
	escalation := readVersion4Answer(t, inputs)
	require.Equal(t, len(escalation.LeadingSet), 0)
	return escalation
}

// Clients show the sentences after the first as cautions, apart from the sentence that names the therapy.
func TestContraindicationNamesItsTherapy(t *testing.T) {
	stated := profile.Profile{CancerType: "IDC", Biomarkers: profile.SplitBiomarkers("ERBB2:amp"), Qualifiers: []string{"reduced lvef"}}
	_, cautions, _ := strings.Cut(readEscalation(t, stated).Headline, ". ")
	require.Equal(t, strings.HasPrefix(cautions, "her2_therapy is not for patients with an ejection fraction under 50%"), true)
}

func TestEscalationNamesAStandardOfALaterLine(t *testing.T) {
	for drugName, stated := range map[string]profile.Profile{
		"alpelisib":    {CancerType: "IDC", Biomarkers: profile.SplitBiomarkers("ER:positive PIK3CA:H1047R"), PriorTherapies: []string{"letrozole", "palbociclib"}},
		"mirvetuximab": {CancerType: "HGSOC", Biomarkers: profile.SplitBiomarkers("FOLR1:high"), Qualifiers: []string{"platinum resistant"}},
	} {
		t.Run(drugName, func(t *testing.T) {
			stated.TherapyLevel = profile.LevelRegimen
			escalation := readEscalation(t, stated)
			require.Equal(t, strings.Contains(fmt.Sprint(escalation.Headline, escalation.Warnings), drugName), true)
		})
	}
}
