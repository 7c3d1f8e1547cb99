package eligibility

import (
	"slices"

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
	// failedDrugs has a class only if the profile names no drug of it.
	failedDrugs []drug.Drug
}

func newPatient(p profile.Profile, therapies []Therapy) *patient {
	result := &patient{Profile: p, lineage: findBuiltinLineage(p.GetPatientCancerType(), therapies), findings: ListDecisiveFindings(p)}
	result.implied, _ = findFirst(loadRules().ImpliedFindings, func(r *rule) bool { return r.containsType(result) && r.meetsConditions(result) })
	result.failedDrugs = slices.DeleteFunc(listPriorDrugs(p, therapies), func(prior drug.Drug) bool {
		return slices.ContainsFunc(loadRules().Retreatments, func(r *rule) bool { return r.coversDrug(prior) && r.appliesTo(result) })
	})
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

func (p *patient) isPretreated() bool {
	line := p.getOwnValue(profile.DimensionLine)
	return line != "" && line != "1" || p.After != "" || len(p.PriorTherapies) > 0
}

// statesAnyGene reports whether p has a finding, normal or not, in one of genes.
func (p *patient) statesAnyGene(genes []string) bool {
	return slices.ContainsFunc(p.findings, func(b profile.Biomarker) bool { return overlapsAnyGene(b, genes) })
}

// listPriorDrugs returns the drugs and classes that the prior therapies, After and the qualifiers of p name.
// The canonical prior therapies can list a drug beside its class, which then stands only for that drug.
func listPriorDrugs(p profile.Profile, therapies []Therapy) []drug.Drug {
	if len(therapies) > 0 && therapies[0].regimen != nil {
		therapies = therapies[0].NetworkTherapies
	}
	var named []drug.Drug
	if p.After != "" {
		named = append(named, drug.FindListedDrugs(p.After)...)
	}
	for _, name := range p.PriorTherapies {
		named = append(named, findDrugs(name, therapies)...)
	}
	drugs := slices.DeleteFunc(slices.Clone(named), func(class drug.Drug) bool {
		return class.IsUnspecified() && slices.ContainsFunc(named, func(d drug.Drug) bool { return d.Class == class.Class && d != class })
	})
	for _, qualifier := range p.Qualifiers {
		if name, isFailure := loadRules().FailureQualifiers[qualifier]; isFailure {
			drugs = append(drugs, findDrugs(name, nil)...)
		}
	}
	return drugs
}

// findDrugs returns the drugs of the canonical name of one of therapies, a subclass, a drug or a class.
func findDrugs(name string, therapies []Therapy) []drug.Drug {
	if therapy, isFound := findFirst(therapies, func(t Therapy) bool { return t.Name == name }); isFound {
		return therapy.listDrugs()
	}
	drugs := drug.FindListedDrugs(name)
	if _, isSubclass := loadRules().Subclasses[name]; isSubclass {
		return []drug.Drug{{Name: name, Class: drugs[0].Class}}
	}
	return drugs
}

// FindSubclass returns the canonical name of the part of a drug class that name spells, as "ADT" does, or "".
func FindSubclass(name string) string {
	folded := profile.FoldTherapyName(name)
	isSpelling := func(spelling string) bool { return profile.FoldTherapyName(spelling) == folded }
	for subclass, spellings := range loadRules().Subclasses {
		if isSpelling(subclass) || slices.ContainsFunc(spellings, isSpelling) {
			return subclass
		}
	}
	return ""
}
