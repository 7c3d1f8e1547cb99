package synth

import (
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// The results that a tumor board reads beside the sequencing report. See Options.HasTestResults.

// testResultTable gives, per cancer type, the tests and the share of each result.
// The remainder is untested.
var testResultTable = []struct {
	cancerTypes []string
	marker      string
	results     []resultShare
}{
	{[]string{"LUAD", "LUSC", "HNSC"}, "CD274", []resultShare{{"high", .27}, {"positive", .30}, {"negative", .33}}},
	{[]string{"COAD", "READ", "STAD"}, "MSI", []resultShare{{"high", .08}, {"stable", .82}}},
	{[]string{"UEC"}, "MSI", []resultShare{{"high", .28}, {"stable", .62}}},
	{[]string{"LUAD", "LUSC", "SKCM", "BLCA"}, "TMB", []resultShare{{"high", .25}, {"low", .45}}},
	{[]string{"IDC"}, "ER", []resultShare{{"positive", .72}, {"negative", .26}}},
	{[]string{"ILC"}, "ER", []resultShare{{"positive", .94}, {"negative", .04}}},
}

type resultShare struct {
	result string
	share  float64
}

// testResultEffects multiply a therapy's choice weight and response odds.
var testResultEffects = map[profile.Biomarker]struct {
	therapy                int
	weightRatio, oddsRatio float64
}{
	{Gene: "CD274", Variant: "high"}:     {antiPD1, 2, 1.9},
	{Gene: "CD274", Variant: "negative"}: {antiPD1, 0.6, 0.5},
	{Gene: "TMB", Variant: "high"}:       {antiPD1, 1.2, 1.4},
	{Gene: "ER", Variant: "negative"}:    {endocrine, 0, 1},
	{Gene: "ER", Variant: "positive"}:    {endocrine, 1.3, 1.6},
}

var (
	msiHigh = profile.Biomarker{Gene: "MSI", Variant: "high"}
	// msiHighUse is the use of anti_pd1 in an MSI-high tumor, whatever its type.
	msiHighUse = therapyUse{100, .52}
)

// fusionPartners gives the most frequent fusion of a gene and its share of the gene's fusions.
var fusionPartners = map[string]resultShare{
	"ALK": {"EML4::ALK", .85}, "ROS1": {"CD74::ROS1", .45}, "RET": {"CCDC6::RET", .40}, "FGFR2": {"FGFR2::BICC1", .30},
}

// addTestResults appends test results to patient, names its fusion partners and updates uses.
func addTestResults(patient *Patient, uses *[therapyCount]therapyUse, random *rand.Rand) {
	for index, biomarker := range patient.Biomarkers {
		if partner := fusionPartners[biomarker.Gene]; biomarker.Variant == "fusion" && random.Float64() < partner.share {
			patient.Biomarkers[index].Variant = partner.result
		}
	}
	for _, test := range testResultTable {
		if !slices.Contains(test.cancerTypes, patient.CancerType) {
			continue
		}
		draw := random.Float64()
		for _, candidate := range test.results {
			draw -= candidate.share
			if draw < 0 {
				addTestResult(patient, uses, profile.Biomarker{Gene: test.marker, Variant: candidate.result})
				break
			}
		}
	}
}

func addTestResult(patient *Patient, uses *[therapyCount]therapyUse, result profile.Biomarker) {
	patient.Biomarkers = append(patient.Biomarkers, result)
	if effect, hasEffect := testResultEffects[result]; hasEffect {
		use := &uses[effect.therapy]
		*use = therapyUse{use.weight * effect.weightRatio, scaleOdds(use.responseRate, effect.oddsRatio)}
	}
	switch {
	case result == msiHigh:
		uses[antiPD1] = msiHighUse
	case result.Gene == "ER":
		// PR follows ER, and every breast tumor is tested for HER2.
		patient.Biomarkers = append(patient.Biomarkers, profile.Biomarker{Gene: "PR", Variant: result.Variant})
		if !slices.ContainsFunc(patient.Biomarkers, func(b profile.Biomarker) bool { return b.Gene == "ERBB2" }) {
			patient.Biomarkers = append(patient.Biomarkers, profile.Biomarker{Gene: "ERBB2", Variant: "negative"})
		}
	}
}
