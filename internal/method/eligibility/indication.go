package eligibility

import (
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file applies indications.toml. An indication only restricts a row that the other rules allow. It never changes
// which findings are matched, so a new one leaves every canonical profile and every saved consultation as it is.

// applyIndications bars each therapy whose indication the patient is outside of, or gives it that entry's condition.
func applyIndications(assessments []Assessment, evaluations [][]evaluation, p *patient) {
	for _, indication := range loadRules().Indications {
		if !indication.excludesPatient(p) {
			continue
		}
		for index := range assessments {
			assessment := &assessments[index]
			isConsidered := assessment.canRank() || assessment.RequiredFor != "" && !assessment.Standing.IsBarred()
			switch {
			case !isConsidered || !indication.coversRow(evaluations[index]):
			case indication.Condition == "":
				*assessment = Assessment{
					Standing:   StandingNegativePredictor,
					Note:       "It is given only for " + indication.Tumors + ".",
					IsBackbone: assessment.IsBackbone,
				}
			case assessment.Standing.IsRankable():
				assessment.UnconfirmedFinding = indication.Condition
			}
		}
	}
}

// excludesPatient reports whether the indication r is about p, who meets none of its alternatives.
// Without a stated line, a profile can be within every line's indication.
func (r *rule) excludesPatient(p *patient) bool {
	if !r.containsType(p) && (!r.IncludesWiderTypes || !r.hasSubtypeOf(p)) || !r.meetsConditions(p) {
		return false
	}
	if r.EarliestLine > 0 {
		line, err := strconv.Atoi(p.getOwnValue(profile.DimensionLine))
		if p.isPretreated() {
			line = max(line, 2)
		}
		if err != nil || line >= r.EarliestLine {
			return false
		}
	}
	return !p.canHaveHad(r.After)
}

// coversRow reports whether r names each drug of one of components, and holds beside the therapy's other drugs.
func (r *rule) coversRow(components []evaluation) bool {
	isCovered := func(e evaluation) bool { return e.findMembers(r.coversDrug) == e.getAllMembers() }
	return slices.ContainsFunc(components, isCovered) && r.holdsInTherapy(components[0].therapy)
}

// canHaveHad reports whether an earlier course of p, also an adjuvant one, can have had a drug or class in names.
func (p *patient) canHaveHad(names []string) bool {
	return slices.ContainsFunc(p.failedDrugs, func(prior drug.Drug) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			return name == prior.Class || canBe(prior, drug.FindListedDrugs(name)[0])
		})
	})
}
