package definition

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newReport returns a stage IV profile by regimen. findings is report text.
func newReport(cancerType, findings string, line int, priorTherapies ...string) profile.Profile {
	p := profile.Profile{
		CancerType: cancerType, Stage: "IV", Line: line, PriorTherapies: priorTherapies, TherapyLevel: profile.LevelRegimen,
	}
	if findings != "" {
		p.Biomarkers = []profile.Biomarker{{Gene: findings}}
	}
	return p
}

func formatStrata(strata []profile.Stratum) string {
	var texts []string
	for _, stratum := range strata {
		key := strings.NewReplacer("|response", "", "|level=regimen", "", "|IV|", "|").Replace(stratum.Profile.Key())
		texts = append(texts, fmt.Sprintf("%s %s", stratum.Role, key))
	}
	return strings.Join(texts, ", ")
}

func TestPlanHasTheFixedStrata(t *testing.T) {
	d := DefaultDefinition()
	withECOG := func(p profile.Profile, ecog string) profile.Profile { p.ECOG = ecog; return p }
	withAfter := func(p profile.Profile, after string) profile.Profile { p.After = after; return p }
	for _, test := range []struct {
		stated   profile.Profile
		expected string
	}{
		{
			newReport("LUAD", "EGFR E746_A750del; TP53 R273H", 2),
			"own NSCLC|EGFR:exon19del|2, adjacent_line NSCLC|EGFR:exon19del|3, any_line NSCLC|EGFR:exon19del|, borrowed NSCLC||2",
		},
		{newReport("LUSC", "", 1), "own LUSC||1, any_line LUSC||"},
		{newReport("PAAD", "TP53 R273H; SMAD4 loss", 1), "own PAAD||1, any_line PAAD||"},
		{newReport("PAAD", "SMAD4 R361H", 1), "own PAAD|SMAD4:R361H|1, any_line PAAD|SMAD4:R361H|, borrowed PAAD||1"},
		{
			newReport("SKCM", "BRAF V600E", 0),
			"own MEL|BRAF:V600E|1, own MEL|BRAF:V600E|2, own MEL|BRAF:V600E|3, any_line MEL|BRAF:V600E|, " +
				"borrowed MEL||1, borrowed MEL||2, borrowed MEL||3",
		},
		{newReport("PRAD", "", 0, "docetaxel"), "own PRAD||2, own PRAD||3, any_line PRAD||"},
		{
			withAfter(newReport("LUAD", "ALK fusion", 0), "alectinib"),
			"own NSCLC|ALK:fusion||after=alectinib, any_line NSCLC|ALK:fusion|, borrowed NSCLC|||after=alectinib",
		},
		{
			withAfter(newReport("PRAD", "", 3), "docetaxel"),
			"own PRAD||3, adjacent_line PRAD||2, any_line PRAD||",
		},
		{newReport("", "NTRK1 fusion", 1), "own |NTRK1:fusion|1, any_line |NTRK1:fusion|"},
		{
			newReport("COAD", "dMMR; MSI-high; BRAF V600E", 1),
			"own COADREAD|MSI:high|1, any_line COADREAD|MSI:high|, borrowed COADREAD||1",
		},
		{
			newReport("COAD", "MSI-high; BRAF V600E", 1, "pembrolizumab"),
			"own COADREAD|BRAF:V600E;MSI:high|1, any_line COADREAD|BRAF:V600E;MSI:high|, borrowed COADREAD||1",
		},
		{
			newReport("LUAD", "EGFR T790M; EGFR E746_A750del", 1, "erlotinib"),
			"own NSCLC|EGFR:exon19del|1, any_line NSCLC|EGFR:exon19del|, borrowed NSCLC||1",
		},
		{
			newReport("LUAD", "EGFR L858R; MET amplification", 1, "osimertinib"),
			"own NSCLC|EGFR:L858R;MET:amp|1, any_line NSCLC|EGFR:L858R;MET:amp|, borrowed NSCLC||1",
		},
		{newReport("PRAD", "CRPC", 1), "own PRAD|CRPC:positive|1, any_line PRAD|CRPC:positive|, borrowed PRAD||1"},
		{
			newReport("PRAD", "TP53 R175H; CRPC negative; BRCA2 loss", 1),
			"own PRAD|BRCA2:loss;CRPC:negative|1, any_line PRAD|BRCA2:loss;CRPC:negative|, borrowed PRAD||1",
		},
		{newReport("mCRPC", "", 1), "own PROSTATE||1, any_line PROSTATE||"},
		{newReport("NUTCL", "", 1), "own NUTCL||1, any_line NUTCL||"},
		{newReport("READ", "NRAS Q61K; TP53 R175H", 1), "own COADREAD|RAS|1, any_line COADREAD|RAS|, borrowed COADREAD||1"},
		{newReport("PAAD", "KRAS G12D", 1), "own PAAD||1, any_line PAAD||"},
		{newReport("PAAD", "KRAS G12C", 1), "own PAAD|KRAS:G12C|1, any_line PAAD|KRAS:G12C|, borrowed PAAD||1"},
		{
			newReport("COAD", "dMMR", 1),
			"own COADREAD|MMR:deficient|1, any_line COADREAD|MSI:high|, borrowed COADREAD||1",
		},
		{newReport("COAD", "MSS; KRAS wildtype", 1), "own COADREAD||1, any_line COADREAD||"},
		{newReport("TNBC", "", 1), "own BREAST|ER:negative;ERBB2:negative|1, any_line BREAST|ER:negative;ERBB2:negative|"},
		{
			newReport("IDC", "ER 90%; PR 40%; HER2 1+; ESR1 D538G", 1),
			"own BRCA|ER:positive;ESR1|1, any_line BRCA|ER:positive;ESR1|, borrowed BRCA|ER:positive;ERBB2:negative|1",
		},
		{withECOG(newReport("PAAD", "", 1), "1"), "own PAAD||1, any_line PAAD||"},
		{withECOG(newReport("PAAD", "KRAS G12D", 1), "2"), "own PAAD||1|ecog=2+, any_line PAAD|||ecog=2+, borrowed PAAD||1"},
		{
			withECOG(newReport("LUAD", "ALK fusion", 1), "2"),
			"own NSCLC|ALK:fusion|1, any_line NSCLC|ALK:fusion|, borrowed NSCLC||1",
		},
	} {
		_, strata := d.PlanConsultation(require.Value(d.NormalizeReport(test.stated, nil)))
		if actual := formatStrata(strata); actual != test.expected {
			t.Errorf("the strata of %+v are\n%s, expected\n%s", test.stated, actual, test.expected)
		}
	}
}

func TestPlanKeepsAStatedLineInPlaceOfAfter(t *testing.T) {
	d := DefaultDefinition()
	stated := newReport("LUAD", "EGFR L858R", 2)
	stated.After = "osimertinib"
	stated.Qualifiers = []string{"ecog 2+"}
	patient, _ := d.PlanConsultation(require.Value(d.NormalizeReport(stated, nil)))

	expected := newReport("LUAD", "EGFR L858R", 2, "osimertinib")
	expected.ECOG = profile.ECOGHigh
	if expected = require.Value(d.NormalizeReport(expected, nil)); !patient.Equal(expected) {
		t.Errorf("the patient is %#v, expected %#v", patient, expected)
	}
}

func BenchmarkPlanConsultation(b *testing.B) {
	d := DefaultDefinition()
	p := require.Value(d.NormalizeReport(newReport("LUAD", "EGFR E746_A750del; TP53 R273H", 2, "osimertinib"), nil))
	for b.Loop() {
		d.PlanConsultation(p)
	}
}
