package cdshooks

import (
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/method/profile"
)

// maxTumorCount bounds the cards and the queries of one call.
const maxTumorCount = 4

// tumor is one active primary cancer of a chart.
type tumor struct {
	// profile is all that may leave the hospital. It is unset if err is not nil.
	profile profile.Profile
	// unsentBiomarkers holds the findings that no network therapy depends on.
	unsentBiomarkers []profile.Biomarker
	err              error
}

func listTumors(chart *mcode.Chart, terms *mapping.Mapping) []tumor {
	var tumors []tumor
	for _, cancer := range chart.Cancers {
		cancerType, err := terms.ResolveDiagnosis(cancer.Diagnosis)
		if !cancer.IsActive || cancerType == mapping.Ignore {
			continue
		}
		next := tumor{err: err}
		if err == nil {
			next = newTumor(terms.Definition, cancerType, chart.GetStage(cancer, mcode.Latest), chart.ListBiomarkers(cancer, mcode.Latest))
		}
		// A problem list and an encounter diagnosis often record the same cancer.
		if next.err != nil || !slices.ContainsFunc(tumors, func(other tumor) bool { return other.profile.Equal(next.profile) }) {
			tumors = append(tumors, next)
		}
	}
	if len(tumors) > maxTumorCount {
		return []tumor{{err: errors.New("the chart has too many active primary cancers")}}
	}
	return tumors
}

// Uses of a finding, in order of priority for the two matched positions.
const (
	useTarget     = iota // an alteration in a therapy's target gene
	usePredictive        // a met prerequisite, or a marker of immunotherapy response
	useContext           // a normal result that a therapy depends on
	useNone
)

func classifyFinding(therapies []profile.Therapy, finding profile.Biomarker) int {
	use := useNone
	if finding.IsAlteration() && (finding.Gene == "MSI" || finding.Gene == "TMB") {
		use = usePredictive
	}
	for _, therapy := range therapies {
		isTarget := slices.Contains(therapy.TargetGenes, finding.Gene)
		switch {
		case isTarget && finding.IsAlteration():
			return useTarget
		case slices.ContainsFunc(therapy.Prerequisites, finding.Matches):
			use = min(use, usePredictive)
		case isTarget || slices.ContainsFunc(therapy.Prerequisites, func(b profile.Biomarker) bool { return b.Gene == finding.Gene }):
			use = min(use, useContext)
		}
	}
	return use
}

// newTumor keeps only the findings that can change an answer, because a complete
// list of variants identifies a patient.
func newTumor(definition *profile.Definition, cancerType, stage string, findings []profile.Biomarker) tumor {
	var findingsByUse [useNone + 1][]profile.Biomarker
	for _, finding := range findings {
		use := classifyFinding(definition.Therapies, finding)
		findingsByUse[use] = append(findingsByUse[use], finding)
	}
	candidates := slices.Concat(findingsByUse[useTarget], findingsByUse[usePredictive])
	matchedCount := min(len(candidates), profile.MaxBiomarkerCount)
	canonical, err := definition.NormalizeProfile(profile.Profile{
		CancerType: cancerType, Stage: stage,
		Biomarkers: candidates[:matchedCount], Context: slices.Concat(candidates[matchedCount:], findingsByUse[useContext]),
	}, func(string) bool { return true })
	return tumor{canonical, findingsByUse[useNone], err}
}
