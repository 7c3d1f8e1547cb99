package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
)

const (
	// drugValueSeparator joins the canonical names in a value of Mapping.Drugs.
	drugValueSeparator = "\n"
	// maxUnknownNameLength is the longest unknown drug name that a course stores, in bytes.
	maxUnknownNameLength = 64
	validDrugValues      = `network therapies or generic names joined by +, "other" or "ignore"`
)

// ResolveDrugs returns the anticancer drugs of a drug or regimen. The mapping file
// precedes the network's therapy names, which precede the dictionary. Supportive and
// ignored drugs are left out. Each unknown name gives an entry of missing, and a
// drug without a class, because it can still end an earlier course.
func (m *Mapping) ResolveDrugs(term Term) (drugs []timeline.Drug, missing []*MissingError) {
	if value, isMapped := Lookup(m.Drugs, term); isMapped {
		return listMappedDrugs(term, value), nil
	}
	term.Names = slices.Clone(term.Names)
	for index, name := range term.Names {
		if restrictsRegimen(name) {
			unclear := newMissingError("drugs", term, validDrugValues)
			unclear.Cause = fmt.Errorf("it is unclear which drugs of %.128q were given", name)
			return []timeline.Drug{{Key: Fold(name), Name: Other}}, []*MissingError{unclear}
		}
		term.Names[index] = removeAbsentItem(rewriteAbbreviations(name))
	}
	isSupportive := false // One name of a product can be that of its diluent.
	for _, name := range term.Names {
		drugs, isKnown := m.resolveDrugName(name)
		if isKnown && len(drugs) > 0 {
			return drugs, nil
		}
		isSupportive = isSupportive || isKnown
	}
	if isSupportive {
		return nil, nil
	}
	for _, name := range term.Names {
		if items := drug.SplitRegimen(name); len(items) > 1 {
			if drugs, isMapped := m.lookupDrugNames(strings.Join(items, "+"), strings.Join(items, "/"), strings.Join(items, ",")); isMapped {
				return drugs, nil
			}
			for _, item := range items {
				itemDrugs, isKnown := m.resolveDrugName(item)
				if !isKnown {
					itemDrugs, missing = newUnknownDrug(NewTerm(item)), append(missing, newMissingError("drugs", NewTerm(item), validDrugValues))
				}
				drugs = append(drugs, slices.DeleteFunc(itemDrugs, func(d timeline.Drug) bool { return slices.Contains(drugs, d) })...)
			}
			return drugs, missing
		}
	}
	_, err := resolveTerm("drugs", m.Drugs, term, m.Definition.NormalizeTherapy, validDrugValues)
	unknown, _ := errors.AsType[*MissingError](err) // The lookups above have failed.
	if unknown.Cause != nil {
		unknown.Cause = fmt.Errorf("%.128q is neither one of the network's therapies nor a known drug", unknown.Key)
	}
	return newUnknownDrug(term), []*MissingError{unknown}
}

// lookupDrugNames returns the drugs of the first of names that is a key of m.Drugs.
func (m *Mapping) lookupDrugNames(names ...string) (drugs []timeline.Drug, isMapped bool) {
	for _, name := range names {
		if value, isMapped := Lookup(m.Drugs, NewTerm(name)); isMapped {
			return listMappedDrugs(NewTerm(name), value), true
		}
	}
	return nil, false
}

// accompanyingWords can follow the name of a regimen without naming another drug.
var accompanyingWords = []string{"the", "based", "therapy", "treatment", "combination", "as", "chemotherapy", "chemo", "immunotherapy"}

// resolveMappedWords resolves an item in which a key of m.Drugs has a schedule or other drugs beside it, as in "weekly EP-bevacizumab".
func (m *Mapping) resolveMappedWords(item string) (drugs []timeline.Drug, isKnown bool) {
	const maxWordCount = 12
	words := drug.ListNameWords(item)
	if drugs, isMapped := m.lookupDrugNames(item, strings.Join(words, " ")); isMapped && len(words) > 0 {
		return drugs, true
	}
	// The words of one drug's name, such as "trastuzumab emtansine", are not drugs of their own. Nor is the drug that a placebo imitates.
	if entries, _ := drug.ParseRegimen(item); len(entries) == 1 || len(words) > maxWordCount || slices.Contains(words, "placebo") {
		return nil, false
	}
	for wordCount := len(words) - 1; wordCount > 0; wordCount-- {
		for first := 0; first+wordCount <= len(words); first++ {
			name := strings.Join(words[first:first+wordCount], " ")
			drugs, isMapped := m.lookupDrugNames(name)
			if !isMapped || len(words) > first+wordCount && isPartOfDrugName(words[first+wordCount-1:][:2]) || first > 0 && isPartOfDrugName(words[first-1:][:2]) {
				continue
			}
			others := slices.DeleteFunc(slices.Concat(words[:first], words[first+wordCount:]), func(word string) bool { return slices.Contains(accompanyingWords, word) })
			if len(others) == 0 {
				return drugs, true
			}
			otherName := strings.Join(others, " ")
			otherDrugs, isKnown := m.resolveDrugName(otherName)
			if len(drugs) == 0 && !isDictionaryName(name) || len(otherDrugs) == 0 && !isDictionaryName(otherName) {
				return nil, false // An ignored word that is no drug, such as "declined", can deny the others.
			}
			return append(drugs, slices.DeleteFunc(otherDrugs, func(d timeline.Drug) bool { return slices.Contains(drugs, d) })...), isKnown
		}
	}
	return nil, false
}

func isDictionaryName(name string) bool {
	_, unknownNames := drug.ParseRegimen(name)
	return len(unknownNames) == 0
}

func isPartOfDrugName(words []string) bool {
	entries, _ := drug.ParseRegimen(strings.Join(words, " "))
	return len(entries) == 1
}

// noTreatmentPattern matches a statement that no drug was given.
var noTreatmentPattern = regexp.MustCompile(`(?i)^\s*(none|no (further )?(treatment|therapy|chemo(therapy)?)|untreated|observation|(active )?surveillance|watch(ful waiting| and wait)|` +
	`follow[- ]?up|bsc|(best )?supportive care|hospice)( only)?\.?\s*$`)

// resolveDrugName resolves a name that is not a list.
func (m *Mapping) resolveDrugName(name string) (drugs []timeline.Drug, isKnown bool) {
	if drugs, isMapped := m.lookupDrugNames(name); isMapped {
		return drugs, true
	}
	if noTreatmentPattern.MatchString(name) || statesOtherPurpose(name) {
		return nil, true
	}
	if therapy, err := m.Definition.NormalizeTherapy(name); err == nil {
		return []timeline.Drug{newNamedDrug(therapy)}, true
	}
	items := drug.SplitRegimen(name)
	if len(items) != 1 {
		return nil, false
	}
	if len(m.Drugs) > 0 {
		if drugs, isKnown := m.resolveMappedWords(items[0]); isKnown {
			return drugs, true
		}
	}
	entries, unknownNames := drug.ParseRegimen(name)
	if len(unknownNames) > 0 {
		return nil, false
	}
	for _, entry := range entries {
		// An entry for the generic name covers its brands and forms.
		if value, isMapped := Lookup(m.Drugs, NewTerm(entry.Name)); isMapped {
			drugs = append(drugs, listMappedDrugs(NewTerm(entry.Name), value)...)
		} else if !entry.IsSupportive() {
			drugs = append(drugs, newNamedDrug(entry.Name))
		}
	}
	return drugs, true
}

// newNamedDrug returns the drug for a generic name, a class or a network therapy.
func newNamedDrug(name string) timeline.Drug {
	if entries, unknownNames := drug.ParseRegimen(name); len(entries) == 1 && len(unknownNames) == 0 {
		return timeline.Drug{Key: entries[0].Name, Name: name, Class: entries[0].Class}
	}
	return timeline.Drug{Key: name, Name: name, Class: name}
}

// listMappedDrugs returns the drugs of term, whose entry in Mapping.Drugs is value.
func listMappedDrugs(term Term, value string) (drugs []timeline.Drug) {
	var entries []drug.Drug
	for index := 0; index < len(term.Names) && entries == nil; index++ {
		entries, _ = drug.ParseRegimen(term.Names[index])
	}
	sourceKey := Fold(cmp.Or(slices.Concat(term.Codes, term.Names)...))
	if len(entries) == 1 {
		sourceKey = entries[0].Name
	}
	for name := range strings.SplitSeq(value, drugValueSeparator) {
		// Where the dictionary agrees, the generic name is kept: it outlasts a change of the network's therapies.
		previousCount := len(drugs)
		for _, entry := range entries {
			if entry.BelongsTo(name) {
				drugs = append(drugs, newNamedDrug(entry.Name))
			}
		}
		switch {
		case len(drugs) > previousCount || name == Ignore:
		case name == Other:
			drugs = append(drugs, timeline.Drug{Key: sourceKey, Name: Other})
		default:
			mapped := newNamedDrug(name)
			if mapped.Key == mapped.Class { // Two drugs that map to one class are still two drugs.
				mapped.Key += drugValueSeparator + sourceKey
			}
			drugs = append(drugs, mapped)
		}
	}
	return drugs
}

func newUnknownDrug(term Term) []timeline.Drug {
	name := strings.ToLower(norm.NFKC.String(cmp.Or(term.Names...)))
	if name == "" || len(name) > maxUnknownNameLength {
		name = Other
	}
	return []timeline.Drug{{Key: Fold(cmp.Or(slices.Concat(term.Codes, term.Names)...)), Name: name}}
}

// normalizeDrugValue validates a value of [drugs].
func (m *Mapping) normalizeDrugValue(text string) (string, error) {
	normalizeName := acceptKeywords(m.Definition.NormalizeTherapy, Other, Ignore)
	if name, err := normalizeName(text); err == nil {
		return name, nil // The name of a therapy can contain "+".
	}
	var names []string
	for item := range strings.SplitSeq(text, "+") {
		name, err := normalizeName(item)
		if err == nil {
			names = append(names, name)
			continue
		}
		entries, unknownNames := drug.ParseRegimen(item)
		if entries = slices.DeleteFunc(entries, drug.Drug.IsSupportive); len(entries) == 0 || len(unknownNames) > 0 {
			return "", err
		}
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
	return strings.Join(names, drugValueSeparator), nil
}
