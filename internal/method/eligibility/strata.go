package eligibility

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file holds what the rules say about the strata of a consultation.

// ListPossibleLines returns the lines in which the patient of the canonical profile p can be.
// Under the first one, the rules count the patient as pretreated exactly if they do under p.
func ListPossibleLines(p profile.Profile) []int {
	if p.Line != 0 {
		return []int{p.Line}
	}
	inFirstLine := patient{Profile: p}
	inFirstLine.Line = 1
	switch {
	case p.After != "" || inFirstLine.isPretreated():
		return []int{2, 3}
	case (&patient{Profile: p}).isPretreated(): // by an adjuvant therapy or a qualifier, which the first line can follow
		return []int{2, 3, 1}
	}
	return []int{1, 2, 3}
}

// DividesCancerType reports whether the canonical finding b is, or contradicts, a finding that defines a subtype of
// cancerType. Tumors with the opposite result are then treated too differently to stand in for this one.
func DividesCancerType(cancerType string, b profile.Biomarker, therapies []Therapy) bool {
	subject := &patient{lineage: findBuiltinLineage(cancerType, therapies)}
	contradicts := func(listed ruleFinding) bool {
		return listed.Variant == "negative" && b.Implies(profile.Biomarker{Gene: listed.Gene, Variant: "positive"})
	}
	return slices.ContainsFunc(loadRules().Subtypes, func(r *rule) bool {
		return r.containsType(subject) && (r.namesFinding(b) || slices.ContainsFunc(r.Findings, contradicts))
	})
}

// GetUsualEquivalent returns the finding that most records have for the result that the canonical finding b states.
// That is b, unless the rules list it as a later one of several equivalent findings.
func GetUsualEquivalent(b profile.Biomarker) profile.Biomarker {
	for _, group := range loadRules().Equivalents {
		if slices.Contains(group.Findings, ruleFinding{b}) {
			return group.Findings[0].Biomarker
		}
	}
	return b
}
