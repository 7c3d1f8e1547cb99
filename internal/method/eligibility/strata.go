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
	subject := patient{
		Profile: p, lineage: findBuiltinLineage(p.GetPatientCancerType(), nil), findings: ListDecisiveFindings(p),
	}
	subject.addDiseaseStates()
	inFirstLine := subject
	inFirstLine.Line = 1
	switch {
	case p.After != "" || inFirstLine.isPretreated():
		return []int{2, 3}
	case subject.isPretreated(): // by an adjuvant therapy or a qualifier, which the first line can follow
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

// IsTreatedLikeParent reports whether the rules declare that the parent of cancerType can stand in for it.
func IsTreatedLikeParent(cancerType string) bool {
	listsType := func(r *rule) bool { return slices.Contains(r.CancerTypes, cancerType) }
	return slices.ContainsFunc(loadRules().ParentTypes, listsType)
}

// IsDiseaseState reports whether the canonical finding b states the course of a disease, and no property of its genes.
func IsDiseaseState(b profile.Biomarker) bool {
	return slices.ContainsFunc(loadRules().DiseaseStates, func(r *rule) bool { return r.namesFinding(b) })
}

// addDiseaseStates gives p the qualifiers that its findings state, because the rules read only those.
func (p *patient) addDiseaseStates() {
	for _, state := range loadRules().DiseaseStates {
		if state.containsType(p) && slices.ContainsFunc(p.findings, state.namesFinding) {
			p.Qualifiers = slices.Concat(p.Qualifiers, state.Qualifiers)
		}
	}
}

// FindVariantGroup returns the criterion for the variants that are treated like the canonical finding b in cancerType.
// It is empty if nearly every such tumor has one of them.
func FindVariantGroup(cancerType string, b profile.Biomarker, therapies []Therapy) (_ profile.Biomarker, isFound bool) {
	subject := &patient{lineage: findBuiltinLineage(cancerType, therapies)}
	for _, group := range loadRules().VariantGroups {
		if group.containsType(subject) && group.namesFinding(b) {
			return group.MatchedAs.Biomarker, true
		}
	}
	return profile.Biomarker{}, false
}

// markMatchedRows sets NeedsMatch for each therapy that a negative predictor would bar if p matched
// neither its findings nor its performance status, as a borrowed stratum does.
func markMatchedRows(assessments []Assessment, evaluations [][]evaluation, p *patient) {
	unmatched := *p
	unmatched.Biomarkers = nil
	unmatched.ECOG = ""
	if p.ECOG != "" {
		unmatched.Qualifiers = append(slices.Clone(p.Qualifiers), profile.DimensionECOG.FormatQualifier(p.ECOG))
	}
	dependsOnMatch := func(r boundRule) bool { return r.UnlessMatched || p.ECOG != "" && len(r.Qualifiers) > 0 }
	isBarredWithoutMatch := func(e evaluation) bool {
		if !slices.ContainsFunc(e.negativePredictors, dependsOnMatch) {
			return false
		}
		indicated := e.getIndicatedMembers()
		barred, _ := e.findPredictedMembers(indicated)
		e.patient = &unmatched
		barredWithoutMatch, _ := e.findPredictedMembers(indicated)
		return barredWithoutMatch&^barred != 0
	}
	for index := range assessments {
		if assessments[index].canRank() {
			assessments[index].NeedsMatch = slices.ContainsFunc(evaluations[index], isBarredWithoutMatch)
		}
	}
}

// waiveLaterStandards lets a regimen for a matched first choice lead, although another standard's finding
// is not matched. That standard follows the first choice, so its results would not change the suggestion.
func waiveLaterStandards(assessments []Assessment, evaluations [][]evaluation) {
	isFirstChoice := func(index int) bool {
		return slices.ContainsFunc(evaluations[index], func(e evaluation) bool { return e.isFirstChoice })
	}
	hasFirstChoice := false
	for index := range assessments {
		isRequired := assessments[index].Standing == StandingTargeted && assessments[index].RequiredFor != ""
		hasFirstChoice = hasFirstChoice || isRequired && isFirstChoice(index)
	}
	for index := range assessments {
		if hasFirstChoice && assessments[index].Standing != StandingTargeted && !isFirstChoice(index) {
			assessments[index].RequiredFor = ""
		}
	}
}

// IsResistanceVariant reports whether the canonical finding b makes a tumor resistant to some drugs for its own gene.
func IsResistanceVariant(b profile.Biomarker) bool {
	namesFinding := func(r *rule) bool { return r.namesFinding(b) }
	return profile.IsSequenceChange(b) && slices.ContainsFunc(loadRules().Resistances, namesFinding)
}
