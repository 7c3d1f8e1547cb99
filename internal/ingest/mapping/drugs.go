package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
)

const (
	// drugValueSeparator joins the canonical names in a value of Mapping.Drugs.
	drugValueSeparator = "\n"
	// maxUnknownNameLength is the longest unknown drug name that a course stores, in bytes.
	maxUnknownNameLength = 64
	validDrugValues      = `network therapies or generic names joined by +, "other", "ignore" for a supportive drug, or "none" if no drug was given`
	// noDrug is a value of Mapping.Drugs. Unlike Ignore, it applies only to a whole text, because it can negate the drugs beside it.
	noDrug = "(none)"
)

// ResolveDrugs returns the anticancer drugs of a drug or regimen. The mapping file precedes the network's
// therapy names, which precede the dictionary. Supportive and ignored drugs are left out. A term that is
// not fully parsed gives one item, and one drug without a class, because it still ends an earlier course.
func (m *Mapping) ResolveDrugs(term Term) (drugs []timeline.Drug, items []*review.Item) {
	if value, isMapped := Lookup(m.Drugs, term); isMapped {
		return listMappedDrugs(term, value), nil
	}
	isSupportive := false // One name of a product can be that of its diluent.
	for _, name := range term.Names {
		drugs, isResolved := m.resolveRegimen(name)
		if len(drugs) > 0 {
			return drugs, nil
		}
		isSupportive = isSupportive || isResolved
	}
	if isSupportive {
		return nil, nil
	}
	if len(term.Names) == 1 {
		if drugs, items := m.resolveNameList(term.Names[0]); items != nil {
			return drugs, items
		}
	}
	return m.NewUnresolvedDrug(term)
}

// resolveNameList reads the case file's notation, names joined by "+". There an unknown name is by definition a further drug, so it has
// its own item and the others count. The results are nil if an unknown part has several words, which can qualify the other drugs.
func (m *Mapping) resolveNameList(text string) (drugs []timeline.Drug, items []*review.Item) {
	const maxNameCount = 32
	var knownNames []string
	var unknownDrugs []timeline.Drug
	for _, name := range strings.SplitN(text, "+", maxNameCount) {
		name = strings.TrimSpace(name)
		if drug.ResolveRegimen(name, m.listLocalDrugKeys) != nil {
			knownNames = append(knownNames, name)
			continue
		}
		if !singleNamePattern.MatchString(name) || len([]rune(name)) > maxSingleNameLength {
			return nil, nil
		}
		nameDrugs, nameItems := m.NewUnresolvedDrug(NewTerm(name))
		unknownDrugs, items = append(unknownDrugs, nameDrugs...), append(items, nameItems...)
	}
	drugs, isResolved := m.resolveRegimen(strings.Join(knownNames, "+"))
	if !isResolved {
		return nil, nil
	}
	return append(drugs, unknownDrugs...), items
}

var singleNamePattern = lazyregexp.New(`^[\pL\pN][\pL\pN-]*$`)

// maxSingleNameLength is in characters. As a repetition count, it would make the pattern take 2 MB in every process.
const maxSingleNameLength = 64

// NewUnresolvedDrug returns the result of ResolveDrugs for a term that is not resolved.
func (m *Mapping) NewUnresolvedDrug(term Term) ([]timeline.Drug, []*review.Item) {
	item := newRequiredItem("drugs", term, validDrugValues)
	if len(term.Codes) == 0 && len(term.Names) == 1 {
		_, err := m.Definition.NormalizeTherapy(item.Key)
		name, _ := drug.RemoveSynonyms(item.Key)
		item.Suggestion = cmp.Or(name, findSuggestion(err))
		item.Cause = fmt.Errorf("%.128q is neither one of the network's therapies nor a known drug or regimen", item.Key)
	}
	// The stored name counts once the network has a therapy of that name. It must not be one that the dictionary reads.
	name := strings.ToLower(norm.NFKC.String(cmp.Or(term.Names...)))
	if name == "" || len(name) > maxUnknownNameLength || len(drug.ParseNames(name)) > 0 {
		name = Other
	}
	return []timeline.Drug{{Key: Fold(item.Key), Name: name}}, []*review.Item{item}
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
		case len(drugs) > previousCount || name == Ignore || name == noDrug:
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

// normalizeDrugValue validates a value of [drugs].
func (m *Mapping) normalizeDrugValue(text string) (string, error) {
	normalizeName := acceptKeywords(m.Definition.NormalizeTherapy, Other, Ignore, noDrug)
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
		entries = slices.DeleteFunc(entries, drug.Drug.IsSupportive)
		if len(entries) == 0 || len(unknownNames) > 0 {
			return "", err
		}
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
	return strings.Join(names, drugValueSeparator), nil
}
