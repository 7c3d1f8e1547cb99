package profile

import (
	"slices"

	"tolvera.example/oncopool/internal/method/drug"
)

// This file finds the therapies that have failed with a prior therapy of another name.

// MatchesPriorTherapies reports whether this release or an earlier one would record texts as savedNames.
// Earlier ones named no drug beside its therapy, and accepted an ambiguous text.
func (d *Definition) MatchesPriorTherapies(texts, savedNames []string) bool {
	var names []string
	for _, text := range texts {
		if name := d.findTherapy(text); name != "" {
			names = append(names, name)
		} else if drugs, unknownNames := drug.ParseRegimen(text); len(unknownNames) == 0 && len(drugs) > 0 {
			names = append(names, d.listTherapiesOfDrugs(drugs)...)
		} else {
			names = append(names, text)
		}
	}
	isSaved := func(names []string) bool {
		return slices.Equal(slices.Compact(slices.Sorted(slices.Values(names))), savedNames)
	}
	return isSaved(names) || isSaved(d.appendDecisiveDrugs(names, texts))
}

// appendDecisiveDrugs adds the drugs of texts to names, their therapies, if that changes which therapies have failed.
// The implied failures are not listed themselves: every release reads a drug as its therapies, so a
// coordinator of an earlier one recognizes the saved list when a request is repeated during an upgrade.
func (d *Definition) appendDecisiveDrugs(names, texts []string) []string {
	withDrugs := slices.Clone(names)
	for _, text := range texts {
		if d.findTherapy(text) != "" {
			continue
		}
		for _, given := range drug.ParseNames(text) {
			if !given.IsUnspecified() && d.findTherapy(given.Name) == "" {
				withDrugs = append(withDrugs, given.Name)
			}
		}
	}
	brief, detailed := newTreatmentHistory(names, d.Therapies), newTreatmentHistory(withDrugs, d.Therapies)
	if slices.ContainsFunc(d.Therapies, func(t Therapy) bool {
		failure := brief.classifyFailure(t)
		return failure != detailed.classifyFailure(t) || failure == failureNone && brief.countFailedAlternativeTargets(t) != detailed.countFailedAlternativeTargets(t)
	}) {
		return withDrugs
	}
	return names
}

// failureKind says how the prior therapies relate to a therapy.
type failureKind int

const (
	failureNone           failureKind = iota
	failureOfTherapy                  // it is named, or a course of all prior drugs would count for it
	failureOfClass                    // it is one drug, and its class is named without a member
	failureOfSecondTarget             // a prior drug of another class acts on its target too
)

// treatmentHistory holds the canonical prior therapies of a profile.
type treatmentHistory struct {
	names []string
	// drugs holds the drugs and classes of names, and withFurtherClasses also the further classes of those drugs.
	drugs, withFurtherClasses []drug.Drug
}

func newTreatmentHistory(priorTherapies []string, therapies []Therapy) treatmentHistory {
	drugs := listNamedDrugs(priorTherapies, therapies)
	history := treatmentHistory{priorTherapies, drugs, slices.Clone(drugs)}
	for _, prior := range drugs {
		for _, class := range prior.ListClasses()[1:] {
			history.withFurtherClasses = append(history.withFurtherClasses, drug.Drug{Name: class, Class: class})
		}
	}
	return history
}

func (h treatmentHistory) classifyFailure(t Therapy) failureKind {
	switch {
	case len(h.names) == 0:
		return failureNone
	case slices.Contains(h.names, t.Name), drug.ContainsTherapy(h.drugs, t.GetOriginalName()):
		return failureOfTherapy
	case t.hasFailedClass(h.drugs):
		return failureOfClass
	case drug.ContainsTherapy(h.withFurtherClasses, t.GetOriginalName()):
		return failureOfSecondTarget
	}
	return failureNone
}

// getSingleDrug returns the drug that the therapy's name spells. It is zero for a class, a regimen or an unknown name.
func (t Therapy) getSingleDrug() drug.Drug {
	if drugs := drug.ListTherapyDrugs(t.GetOriginalName()); len(drugs) == 1 && !drugs[0].IsUnspecified() {
		return drugs[0]
	}
	return drug.Drug{}
}

// listNamedDrugs returns the drugs and classes that the canonical priorTherapies name.
func listNamedDrugs(priorTherapies []string, therapies []Therapy) (drugs []drug.Drug) {
	for _, name := range priorTherapies {
		if index := slices.IndexFunc(therapies, func(t Therapy) bool { return t.Name == name }); index >= 0 {
			drugs = append(drugs, drug.ListTherapyDrugs(therapies[index].GetOriginalName())...)
		} else {
			drugs = append(drugs, drug.FindListedDrugs(name)...)
		}
	}
	return drugs
}

// hasFailedClass reports whether the therapy is one drug, and priorDrugs has its class but no member of it.
func (t Therapy) hasFailedClass(priorDrugs []drug.Drug) bool {
	class := t.getSingleDrug().Class
	return slices.Contains(priorDrugs, drug.Drug{Name: class, Class: class}) &&
		!slices.ContainsFunc(priorDrugs, func(prior drug.Drug) bool {
			return !prior.IsUnspecified() && slices.Contains(prior.ListClasses(), class)
		})
}

// FindAmbiguousAcronym is drug.FindAmbiguousAcronym for cancerType. The name of a network's therapy is not ambiguous.
func (d *Definition) FindAmbiguousAcronym(text, cancerType string) string {
	if acronym := drug.FindAmbiguousAcronym(text, d.Vocabulary.getTissue(cancerType)); acronym != "" && d.findTherapy(acronym) == "" && d.findTherapy(text) == "" {
		return acronym
	}
	return ""
}

// classesByAlternativeTarget holds the drug class whose own target is the gene of another class's alternative target.
var classesByAlternativeTarget = map[string]string{"MET": "met_inhibitor", "ROS1": "trk_ros1_inhibitor"}

// countFailedAlternativeTargets returns the number of alternative targets of t, in any cancer type, on which a prior drug acted.
func (h treatmentHistory) countFailedAlternativeTargets(t Therapy) (count int) {
	targets := t.getIndication().alternativeTargets
	for _, use := range furtherUsesByTherapy[t.GetOriginalName()] {
		targets = slices.Concat(targets, use.findings)
	}
	for _, target := range targets {
		if class, isListed := classesByAlternativeTarget[target.Gene]; isListed && drug.ContainsTherapy(h.withFurtherClasses, class) {
			count++
		}
	}
	return count
}

// hasFailedAlternativeTarget reports whether findings select t, and each that does is an alternative target on which a prior drug acted.
func (h treatmentHistory) hasFailedAlternativeTarget(t Therapy, cancerType string, findings []Biomarker) (hasFailed bool) {
	if len(h.names) == 0 {
		return false
	}
	rules := t.newTargetRules(cancerType)
	for _, finding := range findings {
		if rules.canBeTargeted(finding, findings) {
			return false
		} else if rules.indication.isAlternativeTarget(finding) {
			class, isListed := classesByAlternativeTarget[finding.Gene]
			if hasFailed = isListed && drug.ContainsTherapy(h.withFurtherClasses, class); !hasFailed {
				return false
			}
		}
	}
	return hasFailed
}
