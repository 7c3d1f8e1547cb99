package eligibility

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// patient is what the rules know of a canonical profile. It does not depend on which findings and which cancer type are matched.
type patient struct {
	profile.Profile
	// lineage is that of the patient's own cancer type in the built-in vocabulary, in whose terms the rules are written.
	lineage []string
	// findings holds the matched ones and the context, without those that a more specific one implies.
	findings []profile.Biomarker
	// implied is nil, or the rule for the one finding that nearly every tumor of the cancer type has.
	implied *rule
	// failures holds what the profile states about earlier treatment. It has a class only if that can mean another drug than a named one.
	failures []failure
	// failedDrugs holds the drugs of failures. If isLenient is set, it lacks the doubtful ones, and a class can have been any of its drugs.
	failedDrugs []drug.Drug
	isLenient   bool

	therapies []Therapy
	// cohort is nil until getCohort sets it.
	cohort *patient
}

func newPatient(p profile.Profile, therapies []Therapy) *patient {
	result := &patient{Profile: p, lineage: findBuiltinLineage(p.GetPatientCancerType(), therapies), findings: ListDecisiveFindings(p), therapies: therapies}
	result.addDiseaseStates()
	result.implied, _ = findFirst(loadRules().ImpliedFindings, func(r *rule) bool { return r.containsType(result) && r.meetsConditions(result) })
	result.failures = result.listFailures(therapies)
	for _, f := range result.failures {
		result.failedDrugs = append(result.failedDrugs, f.Drug)
	}
	return result
}

// findBuiltinLineage returns the built-in lineage of cancerType, of its former code or of its nearest ancestor, or nil.
func findBuiltinLineage(cancerType string, therapies []Therapy) []string {
	builtin := vocabulary.BuiltinVocabulary()
	if lineage := builtin.Lineage(cancerType); lineage != nil || len(therapies) == 0 || therapies[0].Vocabulary == nil {
		return lineage
	}
	own := therapies[0].Vocabulary
	for _, ancestor := range own.Lineage(cancerType) {
		for _, code := range append([]string{ancestor}, own.CancerTypes[ancestor].RetiredCodes...) {
			if lineage := builtin.Lineage(code); lineage != nil {
				return lineage
			}
		}
	}
	return nil
}

// ListDecisiveFindings returns the findings of p without those that a more specific one implies.
func ListDecisiveFindings(p profile.Profile) []profile.Biomarker {
	findings := profile.RemoveImpliedFindings(slices.Concat(p.Biomarkers, p.Context))
	if len(findings) < 2 {
		return findings
	}
	return slices.DeleteFunc(slices.Clone(findings), func(finding profile.Biomarker) bool {
		return slices.ContainsFunc(findings, func(other profile.Biomarker) bool { return other != finding && other.IsWithinRegion(finding) })
	})
}

// getOwnValue returns the matched value of dimension, or else the one that broadening has left in a qualifier, or "".
func (p *patient) getOwnValue(dimension profile.Dimension) string {
	if value := p.GetValue(dimension); value != "" || len(p.Qualifiers) == 0 {
		return value
	}
	value, _ := findFirst(profile.Dimensions[dimension].Values, func(value string) bool { return slices.Contains(p.Qualifiers, dimension.FormatQualifier(value)) })
	return value
}

func (p *patient) hasQualifier(qualifier string) bool {
	return slices.Contains(p.Qualifiers, qualifier)
}

// isPretreated reports whether p is past the first line. That line can follow an adjuvant therapy, or a treatment that a qualifier states.
func (p *patient) isPretreated() bool {
	switch p.getOwnValue(profile.DimensionLine) {
	case "1":
		return slices.ContainsFunc(p.PriorTherapies, func(name string) bool {
			return !strings.HasPrefix(name, AdjuvantPrefix) && !strings.HasPrefix(name, NeoadjuvantPrefix)
		})
	case "":
		return p.After != "" || len(p.PriorTherapies) > 0 || len(p.Qualifiers) > 0 && slices.ContainsFunc(loadRules().pretreatedTerms, p.hasQualifier)
	}
	return true
}

// statesAnyGene reports whether p has a finding, normal or not, in one of genes.
func (p *patient) statesAnyGene(genes []string) bool {
	return slices.ContainsFunc(p.findings, func(b profile.Biomarker) bool { return overlapsAnyGene(b, genes) })
}
