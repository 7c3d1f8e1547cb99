package eligibility

import (
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/drug"
)

// This file applies the rules to the rows of a regimen list. Each slot of a row is a component, whose members are interchangeable.

const remainderNote = "It holds every course that matches no listed regimen, so it cannot be suggested."

// regimenRules is shared by the copies of a row. once sets the fields after it.
type regimenRules struct {
	slotTargetGenes                [][]string
	optionalTerms                  [][]drug.Drug
	once                           sync.Once
	components, optionalComponents []component
	drugs                          []drug.Drug
	drugNames                      []string
}

// NewRegimen returns the row whose courses have a drug of each of slots. Each slot must name a drug, and
// slotTargetGenes holds the target genes of each. A course can also have the drugs of optionalTerms.
func NewRegimen(name string, slots [][]drug.Drug, slotTargetGenes [][]string, optionalTerms ...[]drug.Drug) Therapy {
	return Therapy{
		Name: name, Slots: slots, TargetGenes: slices.Compact(slices.Sorted(slices.Values(slices.Concat(slotTargetGenes...)))),
		regimen: &regimenRules{slotTargetGenes: slotTargetGenes, optionalTerms: optionalTerms},
	}
}

// ListDrugNames returns the sorted generic names in t.Slots. The caller must not modify them.
func (t Therapy) ListDrugNames() []string {
	if t.regimen == nil {
		return nil
	}
	return t.loadRegimenRules().drugNames
}

// loadRegimenRules binds the rules on first use, because sites never need them.
func (t Therapy) loadRegimenRules() *regimenRules {
	r := t.regimen
	r.once.Do(func() {
		for index, slot := range t.Slots {
			c := newSlot(slot)
			c.addTargetGenes(Therapy{TargetGenes: r.slotTargetGenes[index]})
			r.components, r.drugs = append(r.components, c), append(r.drugs, c.members...)
		}
		for _, term := range r.optionalTerms {
			r.optionalComponents = append(r.optionalComponents, newSlot(term))
		}
		for _, d := range r.drugs {
			r.drugNames = append(r.drugNames, d.Name)
		}
		slices.Sort(r.drugNames)
	})
	return r
}

func newSlot(drugs []drug.Drug) component {
	c := component{members: slices.DeleteFunc(slices.Clone(drugs), drug.Drug.IsUnspecified), isSlot: true}
	c.bindBuiltinRules()
	return c
}

// setSlotRequirement corrects what setRequirement has decided for a targeted slot.
func (e *evaluation) setSlotRequirement(assessment *Assessment, hasFailedClass bool) {
	isUsualSuccessor := func(order boundRule) bool {
		followsFailure := slices.ContainsFunc(e.patient.failedDrugs, func(d drug.Drug) bool { return namesPrior(order.After, d) })
		return !order.NeedsOwnRow && followsFailure && e.findSuccessors(order) != 0
	}
	switch {
	// The class itself counts as failed, so this drug is one option among those of the other classes.
	case hasFailedClass && !slices.ContainsFunc(e.orders, isUsualSuccessor):
		assessment.Standing, assessment.RequiredFor = StandingEligible, ""
	// A class is divided among several rows, each of which can have too few patients. No other therapy may lead for that reason.
	case !hasFailedClass && e.isFirstChoice:
		assessment.RequiredFor = e.target.String()
		assessment.appendNote("It is given for " + assessment.RequiredFor + ".")
	}
}

// isAddOn reports whether the component has no effect of its own in the patient's cancer type.
func (e *evaluation) isAddOn() bool {
	return slices.ContainsFunc(e.combinations, func(combination boundRule) bool {
		return combination.IsAddOn && combination.covered == e.getAllMembers() && combination.appliesTo(e.patient)
	})
}
