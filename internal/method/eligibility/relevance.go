package eligibility

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// Relevance says what a finding means for the choice among a network's therapies.
type Relevance struct {
	// IsSelecting reports that a therapy is given for the finding, and IsPreferred that this is a standard of care.
	IsSelecting, IsPreferred bool
	// IsFirstChoice reports that no other therapy may lead unless that one is ranked.
	IsFirstChoice       bool
	IsNegativePredictor bool
	// IsRequiredResult reports that a therapy is given only after such a result.
	IsRequiredResult bool
	// IsSubtype reports that the other tumors of the cancer type are treated too differently to stand in for this one.
	IsSubtype bool
}

// RateFindings returns the relevance of each of the canonical findings, taken alone, in cancerType.
func RateFindings(cancerType string, findings []profile.Biomarker, therapies []Therapy) []Relevance {
	subject, relevances := newPatient(profile.Profile{CancerType: cancerType}, therapies), make([]Relevance, len(findings))
	for _, therapy := range therapies {
		for _, c := range therapy.listComponents() {
			for index, finding := range findings {
				relevance := &relevances[index]
				subject.findings = findings[index : index+1]
				for _, use := range c.uses {
					if use.canNameFinding(finding, nil) && c.isRowFor(use) && subject.canHaveUse(use) {
						relevance.IsSelecting, relevance.IsPreferred = true, relevance.IsPreferred || use.IsPreferred
						relevance.IsFirstChoice = relevance.IsFirstChoice || use.IsFirstChoice && use.namesFinding(finding)
					}
				}
				namesFinding := func(r boundRule) bool { return r.namesFinding(finding) && r.appliesTo(subject) }
				relevance.IsNegativePredictor = relevance.IsNegativePredictor ||
					slices.ContainsFunc(c.negativePredictors, func(r boundRule) bool { return !r.IsAboutPatient && namesFinding(r) })
				relevance.IsRequiredResult = relevance.IsRequiredResult || slices.ContainsFunc(c.requiredResults, namesFinding)
			}
		}
	}
	for index, finding := range findings {
		subtype, isFound := findFirst(loadRules().Subtypes, func(r *rule) bool { return r.containsType(subject) && r.namesFinding(finding) })
		if isFound {
			relevances[index].IsSubtype, relevances[index].IsPreferred = true, relevances[index].IsPreferred || subtype.IsPreferred
		}
	}
	return relevances
}

// IsNamedInCancerType reports whether a rule that lists cancerType names the canonical finding b:
// a negative predictor, a required result, an implied finding, or a use of one of therapies.
func IsNamedInCancerType(cancerType string, b profile.Biomarker, therapies []Therapy) bool {
	file, subject := loadRules(), &patient{lineage: findBuiltinLineage(cancerType, therapies)}
	namesFinding := func(r *rule) bool { return len(r.CancerTypes) > 0 && r.containsType(subject) && r.namesFinding(b) }
	hasUse := func(c component) bool {
		return slices.ContainsFunc(c.uses, func(use boundRule) bool { return namesFinding(use.rule) })
	}
	return slices.ContainsFunc(slices.Concat(file.NegativePredictors, file.RequiredResults, file.ImpliedFindings), namesFinding) ||
		slices.ContainsFunc(therapies, func(t Therapy) bool { return slices.ContainsFunc(t.listComponents(), hasUse) })
}

// IsUnnamedChange reports whether the canonical finding b is a substitution that is no hotspot, and that the rules know only by its gene.
func IsUnnamedChange(b profile.Biomarker) bool {
	if change, isChange := profile.ParseProteinChange(b.Variant); !isChange || change.Kind != profile.Substitution {
		return false
	}
	namesVariant := func(f ruleFinding) bool {
		return f.Gene == b.Gene && f.Variant != "" && f.Variant != "mutation" && b.Implies(f.Biomarker)
	}
	return !slices.ContainsFunc(loadRules().Hotspots, namesVariant) &&
		!slices.ContainsFunc(loadRules().listDrugRules(), func(r *rule) bool { return slices.ContainsFunc(r.Findings, namesVariant) })
}

// IsDistinctSubtype reports whether cancerType is treated too differently for its parent type to stand in for it.
func IsDistinctSubtype(cancerType string) bool {
	return slices.ContainsFunc(loadRules().Subtypes, func(r *rule) bool { return len(r.Findings) == 0 && slices.Contains(r.CancerTypes, cancerType) })
}

// IsPrecursor reports whether cancerType is a lesion that is no cancer, although OncoTree makes it the parent of one.
func IsPrecursor(cancerType string) bool { return slices.Contains(loadRules().Precursors, cancerType) }

// FindEquivalent returns the finding of another test that is treated like the canonical finding b, and that records may have in its place.
func FindEquivalent(b profile.Biomarker) (equivalent profile.Biomarker, isFound bool) {
	group, isFound := findFirst(loadRules().Equivalents, func(r *rule) bool { return slices.Contains(r.Findings, ruleFinding{b}) })
	if !isFound {
		return equivalent, false
	}
	other, _ := findFirst(group.Findings, func(f ruleFinding) bool { return f.Biomarker != b })
	return other.Biomarker, true
}

// AreEquivalent reports whether the canonical findings a and b state one result by different tests.
func AreEquivalent(a, b profile.Biomarker) bool {
	return slices.ContainsFunc(loadRules().Equivalents, func(r *rule) bool {
		return slices.Contains(r.Findings, ruleFinding{a}) && slices.Contains(r.Findings, ruleFinding{b})
	})
}
