package definition_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// A coordinator normalizes each canonical profile that a client sends, and finds a consultation's saved parts by their profiles.
func TestNormalizationIsIdempotent(t *testing.T) {
	d, random := definition.DefaultDefinition(), rand.New(rand.NewPCG(1, 2))
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	var afterValues []string
	for _, listed := range drug.ListDrugs() {
		afterValues = append(afterValues, listed.Name)
	}
	classes := []string{"ADT", "aromatase inhibitor", "ARPI", "SERD", "EGFR TKI", "CDK4/6 inhibitor", "endocrine", "platinum", "taxane", "anti-PD-1", "Tagrisso"}
	therapies := append([]string{
		"FOLFOX", "FOLFIRINOX", "THP", "adjuvant FOLFOX", "neoadjuvant TCHP", "adjuvant aromatase inhibitor", "carboplatin + pemetrexed + pembrolizumab", "letrozole + palbociclib",
		"crizotinib then alectinib", "osimertinib", "erlotinib", "docetaxel + ADT", "abiraterone", "denosumab", "dabrafenib + trametinib", "cisplatin + taxane", "paclitaxel",
	}, classes...)
	tumors := [][]string{
		{"LUAD", "EGFR L858R", "TP53 R273H", "PD-L1 TPS 60%"}, {"mCRPC", "BRCA2"}, {"HER2-positive breast cancer", "ER positive", "PIK3CA H1047R"}, {"TNBC", "BRCA1"},
		{"COAD", "BRAF V600E", "MSI-H"}, {"PAAD", "KRAS G12D"}, {"LUSC", "ROS1 fusion"}, {"SKCM", "BRAF V600E"},
	}
	checkedCount := 0
	for index := range 1500 {
		tumor := tumors[random.IntN(len(tumors))]
		stated := profile.Profile{
			CancerType: tumor[0], Stage: choose("", "", "IVB", "IV"), Line: random.IntN(4), TherapyLevel: choose("", "regimen"),
			After: choose("", choose(classes...), choose(classes...), afterValues[index%len(afterValues)]), ECOG: choose("", "", "", "1", "3"),
		}
		for _, finding := range tumor[1 : 1+random.IntN(len(tumor))] {
			stated.Biomarkers = append(stated.Biomarkers, profile.Biomarker{Gene: finding})
		}
		for range random.IntN(4) {
			stated.PriorTherapies = append(stated.PriorTherapies, choose(therapies...))
		}
		canonical, err := d.NormalizeReport(stated, nil)
		if err != nil {
			continue
		}
		checkedCount++
		checkFixedPoint(t, d, stated, canonical)
		checkPlan(t, d, canonical)
		// The further queries of a consultation are derived from the canonical profile.
		parts := []profile.Profile{canonical}
		for _, step := range d.ListRelaxations(canonical) {
			parts = append(parts, step.Profile)
		}
		part := parts[random.IntN(len(parts))]
		part.TherapyLevel = choose("", part.TherapyLevel)
		checkFixedPoint(t, d, part, require.Value(d.NormalizeProfile(part, nil)))
	}
	if checkedCount < 500 {
		t.Errorf("%d profiles were valid, expected at least 500", checkedCount)
	}
}

func formatJSON(p profile.Profile) []byte {
	encoded, _ := json.Marshal(p) // strings always encode
	return encoded
}

func checkFixedPoint(t *testing.T, d *definition.Definition, stated, canonical profile.Profile) {
	if again, err := d.NormalizeProfile(canonical, nil); err != nil || !again.Equal(canonical) {
		t.Fatalf("the profile %s gives %s, and then %s (%v)", formatJSON(stated), formatJSON(canonical), formatJSON(again), err)
	}
}

// checkPlan checks the invariants of Definition.PlanConsultation for the canonical profile p.
func checkPlan(t *testing.T, d *definition.Definition, p profile.Profile) {
	const maxStratumCount = 8
	patient, strata := d.PlanConsultation(p)
	checkFixedPoint(t, d, p, patient)
	again, strataAgain := d.PlanConsultation(patient)
	require.Equal(t, string(formatJSON(again)), string(formatJSON(patient)))
	require.Equal(t, fmt.Sprintf("%#v", strataAgain), fmt.Sprintf("%#v", strata))
	if len(strata) > maxStratumCount || strata[0].Role != profile.RoleOwn {
		t.Fatalf("the profile %s has the strata %v", formatJSON(p), strata)
	}
	keys := map[string]bool{}
	for _, stratum := range strata {
		checkFixedPoint(t, d, p, stratum.Profile)
		if keys[stratum.Profile.Key()] || &d.ListRows(stratum.Profile)[0] != &d.ListRows(patient)[0] {
			t.Fatalf("the stratum %v of %s is repeated, or has other rows", stratum, formatJSON(p))
		}
		keys[stratum.Profile.Key()] = true
	}
	first := strata[0].Profile
	for _, finding := range slices.Concat(patient.Biomarkers, patient.Context) {
		if !slices.Contains(slices.Concat(first.Biomarkers, first.Context), finding) {
			t.Fatalf("the first stratum of %s lacks %s", formatJSON(p), finding)
		}
	}
	require.Equal(t, slices.Equal(first.PriorTherapies, patient.PriorTherapies), true)
	require.Equal(t, first.GetPatientCancerType(), patient.GetPatientCancerType())
}
