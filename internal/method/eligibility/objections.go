package eligibility

import (
	"slices"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// setObjections gives each of therapies that can be ranked the cause of the first objection against it.
// An objection to certain drugs also follows one to every therapy, because it would remain if the profile were corrected for that one.
func setObjections(assessments []Assessment, therapies []Therapy, p *patient) {
	var general *rule
	for _, objection := range loadRules().Objections {
		if !objection.objectsFor(p) {
			continue
		}
		for index := range assessments {
			assessment := &assessments[index]
			isExempt := objection.IsUnlisted && !assessment.IsUnlisted || objection.UnlessTargeted && assessment.Standing == StandingTargeted
			isFurther := general != nil && assessment.Objection == general.Cause && len(objection.Drugs) > 0 && !slices.Equal(objection.Qualifiers, general.Qualifiers)
			switch {
			case !assessment.canRank() || isExempt || !objection.objectsTo(&therapies[index]):
			case assessment.Objection == "":
				assessment.Objection = objection.Cause
			case isFurther:
				assessment.Objection += "; and " + objection.Cause
			}
		}
		if general == nil && len(objection.Drugs) == 0 {
			general = objection
		}
	}
}

// objectsFor reports whether p meets the conditions of the objection r, and the counted patients need not.
// Its Findings must be only in the context, and a failed drug of its After must not be matched by a history or a later line.
// With LacksHistory, p must state no line and no earlier drug.
func (r *rule) objectsFor(p *patient) bool {
	isListedFailure := func(prior drug.Drug) bool { return namesPrior(r.After, prior) }
	switch {
	case !r.appliesTo(p):
		return false
	case r.LacksHistory:
		return p.getOwnValue(profile.DimensionLine) == "" && p.After == "" && len(p.PriorTherapies) == 0 && len(p.failures) == 0
	case len(r.Findings) > 0:
		return slices.ContainsFunc(p.findings, r.namesFinding) && !slices.ContainsFunc(p.Biomarkers, r.namesFinding)
	case len(r.After) > 0:
		return slices.ContainsFunc(p.failedDrugs, isListedFailure) && p.After == "" && p.Line <= 1
	}
	return true
}

// objectsTo reports whether the objection r holds against t. Without Drugs, it holds against every therapy.
func (r *rule) objectsTo(t *Therapy) bool {
	isCovered := func(d drug.Drug) bool { return r.coversDrug(d) && (!r.NeedsOwnRow || !d.IsUnspecified()) }
	return len(r.Drugs) == 0 || slices.ContainsFunc(t.listDrugs(), isCovered) && r.holdsInTherapy(t)
}

// isUnlisted reports whether neither a use nor the regimen list of the patient's cancer type declares that the component is given there.
// A list says nothing about a class of unrelated drugs, or about a name that the drug dictionary lacks.
func (e *evaluation) isUnlisted() bool {
	lists, class := e.therapy.RegimenLists, e.members[0].Class
	hasOwnUse := e.isSelected() || e.isImplied || slices.ContainsFunc(e.uses, func(use boundRule) bool { return len(use.CancerTypes) > 0 && len(use.Findings) == 0 })
	if lists == nil || hasOwnUse || !lists.OmitsClass(e.patient.GetPatientCancerType(), class) {
		return false
	}
	return drug.FindListedDrugs(class) != nil && !slices.Contains(loadRules().UnrelatedClasses, class)
}
