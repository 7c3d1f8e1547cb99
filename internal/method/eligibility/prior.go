package eligibility

import (
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file reads the canonical prior therapies. Each is a name, which can have one of the affixes below.
// The drug dictionary skips those words, so an earlier release reads such a name as a failure of its drug.

const (
	// AdjuvantPrefix marks a drug that was given after an operation, and need not have failed.
	AdjuvantPrefix = "adjuvant "
	// NeoadjuvantPrefix is AdjuvantPrefix for a drug that was given before the operation.
	NeoadjuvantPrefix = "neoadjuvant "
	// SalvagePrefix marks a drug that has failed without the partner beside which a retreatment rule excuses it.
	SalvagePrefix = "salvage "
	// UnnamedDrugSuffix marks a class that was stated beside one of its drugs, and can mean a further one.
	UnnamedDrugSuffix = " agent"
)

// subclass is a part of a drug class. The drug dictionary reads its name, and the words that Pattern matches, as the whole class.
type subclass struct {
	Name    string   `toml:"name"`
	Pattern string   `toml:"pattern"`
	Drugs   []string `toml:"drugs"`

	class    string
	compiled *regexp.Regexp
}

// FindSubclass returns the canonical name and the class of the part of a drug class that item of a regimen names, as "ADT" does, or empty strings.
func FindSubclass(item string) (name, class string) {
	drugs := drug.ParseNames(item)
	if !slices.ContainsFunc(drugs, drug.Drug.IsUnspecified) {
		return "", ""
	}
	words := strings.Join(drug.ListNameWords(item), " ")
	for _, s := range loadRules().Subclasses {
		if s.Pattern != "" && slices.Contains(drugs, drug.Drug{Name: s.class, Class: s.class}) && s.compiled.MatchString(words) {
			return s.Name, s.class
		}
	}
	return "", ""
}

// HasOrderOfUse reports whether a drug of class can follow another drug, so that it matters which of its drugs have failed.
func HasOrderOfUse(class drug.Drug) bool { return len(getBuiltinComponent(class).orders) > 0 }

// getSubclass returns the subclass with the canonical name, or nil.
func getSubclass(name string) *subclass {
	found, _ := findFirst(loadRules().Subclasses, func(s *subclass) bool { return s.Name == name })
	return found
}

// canBe reports whether the prior drug, subclass or class can have been d.
func canBe(prior, d drug.Drug) bool {
	if s := getSubclass(prior.Name); s != nil {
		return prior == d || slices.Contains(s.Drugs, d.Name)
	}
	return prior == d || prior.IsUnspecified() && prior.Class == d.Class
}

// namesPrior reports whether names has every drug that prior can have been.
func namesPrior(names []string, prior drug.Drug) bool {
	s := getSubclass(prior.Name)
	return namesDrug(names, prior) || s != nil && !slices.ContainsFunc(s.Drugs, func(name string) bool { return !slices.Contains(names, name) })
}

// failure is a drug, subclass or class that the profile states to have been given.
type failure struct {
	drug.Drug
	// doubt is empty, or the objection against a therapy that only this failure bars, because it need not be one.
	// With isAdjuvant, it is the condition under which such a therapy is given.
	doubt string
	// isAdjuvant reports that doubt is about the time since an adjuvant or neoadjuvant course.
	isAdjuvant bool
}

func describeUnnamedDrug(statement string) string {
	return `it can be a drug that has failed, because "` + statement + `" names none; give that drug as a prior therapy`
}

// listFailures returns what the prior therapies, After and the qualifiers of p state, without the courses that a retreatment rule excuses.
func (p *patient) listFailures(therapies []Therapy) (failures []failure) {
	if len(therapies) > 0 && therapies[0].regimen != nil {
		therapies = therapies[0].NetworkTherapies
	}
	var given []drug.Drug
	addDrugs := func(drugs []drug.Drug, doubt string, isExcused func(drug.Drug) bool) {
		for _, d := range drugs {
			if doubt == "" {
				given = append(given, d)
			}
			if !isExcused(d) {
				failures = append(failures, failure{d, doubt, doubt != ""})
			}
		}
	}
	if p.After != "" {
		addDrugs(drug.FindListedDrugs(p.After), "", p.isRetreatedAlone)
	}
	var unnamedClasses []drug.Drug
	for _, text := range p.PriorTherapies {
		setting, name, _ := strings.Cut(text, " ")
		switch class, isUnnamed := strings.CutSuffix(text, UnnamedDrugSuffix); {
		case setting+" " == AdjuvantPrefix, setting+" " == NeoadjuvantPrefix:
			if getSubclass(AdjuvantPrefix+name) != nil {
				name = AdjuvantPrefix + name
			}
			addDrugs(findDrugs(name, nil), "a long enough time between "+text+" and the relapse", p.isRetreated)
		case setting+" " == SalvagePrefix:
			addDrugs(findDrugs(name, nil), "", p.isRetreatedAlone)
		case isUnnamed:
			unnamedClasses = append(unnamedClasses, findDrugs(class, nil)...)
		default:
			addDrugs(findDrugs(text, therapies), "", p.isRetreated)
		}
	}
	// The canonical form lists a drug beside its class, which then stands only for that drug. A subclass can restate a drug.
	isRestated := func(prior drug.Drug) bool {
		return slices.ContainsFunc(given, func(d drug.Drug) bool { return d != prior && canBe(prior, d) })
	}
	failures = slices.DeleteFunc(failures, func(f failure) bool { return f.doubt == "" && f.IsUnspecified() && isRestated(f.Drug) })
	for index, f := range failures {
		if f.doubt == "" && isRestated(f.Drug) {
			failures[index].doubt = describeUnnamedDrug(f.Name)
		}
	}
	for _, class := range slices.DeleteFunc(unnamedClasses, p.isRetreated) {
		failures = append(failures, failure{Drug: class, doubt: describeUnnamedDrug(class.Name + UnnamedDrugSuffix)})
	}
	return append(failures, p.listStatedFailures(given)...)
}

// listStatedFailures returns the failures that the qualifiers of p state, unless one of the given drugs accounts for the statement.
func (p *patient) listStatedFailures(given []drug.Drug) (failures []failure) {
	for _, r := range loadRules().Failures {
		if !r.appliesTo(p) || slices.ContainsFunc(given, func(d drug.Drug) bool { return namesPrior(r.After, d) }) {
			continue
		}
		doubt := ""
		if r.IsPresumed {
			qualifier, _ := findFirst(r.Qualifiers, p.hasQualifier)
			doubt = describeUnnamedDrug(qualifier)
		}
		for _, name := range r.Drugs {
			failures = append(failures, failure{Drug: findDrugs(name, nil)[0], doubt: doubt})
		}
	}
	return failures
}

func (p *patient) isRetreated(d drug.Drug) bool {
	return slices.ContainsFunc(loadRules().Retreatments, func(r *rule) bool { return r.coversDrug(d) && r.appliesTo(p) })
}

// isRetreatedAlone is isRetreated for a course that need not have had a partner.
func (p *patient) isRetreatedAlone(d drug.Drug) bool {
	return slices.ContainsFunc(loadRules().Retreatments, func(r *rule) bool { return len(r.Partners) == 0 && r.coversDrug(d) && r.appliesTo(p) })
}

// ListSalvageNames returns, with SalvagePrefix, the drugs of regimen whose course a retreatment rule
// excuses for the canonical profile p only beside a partner that regimen lacks.
func ListSalvageNames(p profile.Profile, therapies []Therapy, regimen []drug.Drug) (names []string) {
	subject := &patient{Profile: p, lineage: findBuiltinLineage(p.GetPatientCancerType(), therapies)}
	for _, r := range loadRules().Retreatments {
		hasPartner := slices.ContainsFunc(regimen, func(d drug.Drug) bool { return namesDrug(r.Partners, d) })
		for _, d := range regimen {
			if len(r.Partners) > 0 && !hasPartner && r.coversDrug(d) && r.appliesTo(subject) {
				names = append(names, SalvagePrefix+d.Name)
			}
		}
	}
	return names
}

// findDrugs returns the drugs of the canonical name of one of therapies, a subclass, a drug or a class.
func findDrugs(name string, therapies []Therapy) []drug.Drug {
	if therapy, isFound := findFirst(therapies, func(t Therapy) bool { return t.Name == name }); isFound {
		return therapy.listDrugs()
	} else if s := getSubclass(name); s != nil {
		return []drug.Drug{{Name: name, Class: s.class}}
	}
	return drug.FindListedDrugs(name)
}

// excuseDoubtfulFailures returns the patient under the most favorable reading of the prior therapies, or nil if they have only one reading.
func (p *patient) excuseDoubtfulFailures() *patient {
	if !slices.ContainsFunc(p.failures, failure.isAmbiguous) {
		return nil
	}
	lenient := *p
	lenient.isLenient, lenient.failedDrugs = true, nil
	for _, f := range p.failures {
		if f.doubt == "" {
			lenient.failedDrugs = append(lenient.failedDrugs, f.Drug)
		}
	}
	return &lenient
}

func (f failure) isAmbiguous() bool {
	return f.doubt != "" || f.IsUnspecified() || getSubclass(f.Name) != nil
}

// findDoubtfulFailure returns the failure by which t is barred only under the less favorable reading of the prior therapies.
func (p *patient) findDoubtfulFailure(t *Therapy) failure {
	ambiguous := slices.DeleteFunc(slices.Clone(p.failures), func(f failure) bool { return !f.isAmbiguous() })
	index := max(0, slices.IndexFunc(ambiguous, func(f failure) bool {
		return slices.ContainsFunc(t.listDrugs(), func(d drug.Drug) bool { return d.Class == f.Class })
	}))
	return ambiguous[index]
}
