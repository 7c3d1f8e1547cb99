package definition

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// sequenceWordPattern matches the word that joins an item to the earlier ones of a list, as in "crizotinib, then alectinib".
var sequenceWordPattern = lazyregexp.New(`(?i)^\s*(?:and )?(?:then|followed by) `)

// The words of a prior therapy that say when it was given. The drug dictionary skips them like a dose.
var (
	neoadjuvantPattern = lazyregexp.New(`(?i)\b(?:neo[- ]?adjuvant|(?:pre|peri)-?operative)\b`)
	adjuvantPattern    = lazyregexp.New(`(?i)\b(?:adjuvant|post-?operative)\b`)
	// laterSettingPattern matches a setting of advanced disease, and has the separator before it as its group.
	laterSettingPattern = lazyregexp.New(`(?i)` + laterSettingExpression)
	// entrySeparatorPattern has a separator between two therapies of a list as one of its groups. The comma in a number is none.
	entrySeparatorPattern = lazyregexp.New(`(?i)([;|\n])|(,)\D|` + laterSettingExpression)
)

const laterSettingExpression = `([+/&,]|\b(?:and|plus)\s)\s*(?:as )?(?:palliative|salvage|rechallenge|(?:first|second|third|fourth|1st|2nd|3rd|4th|front)\p{Pd}? ?line)\b`

// trialDrugName is the canonical name of a prior therapy that a trial has left unnamed. It bars no therapy.
const trialDrugName = "investigational drug"

// trialDrugPattern matches an item of a list that is such a therapy, and has the separators around it as its groups.
var trialDrugPattern = lazyregexp.New(`(?i)(^|[+/,;&]|\s(?:and|plus|with|then)\s)\s*(?:an? )?` +
	`(?:(?:investigational|experimental)(?: (?:drug|agent|therapy))?|` +
	`(?:study|trial) (?:drug|medication)|clinical trial)` +
	`\s*($|[+/,;&]|\s(?:and|plus|with|then)\s)`)

func removeTrialDrugs(text string) string {
	if !trialDrugPattern.MatchString(text) {
		return text
	}
	return trimSeparatorsPattern.ReplaceAllString(trialDrugPattern.ReplaceAllString(text, "$1$2"), "")
}

// trimSeparatorsPattern matches the separators at both ends of a list.
var trimSeparatorsPattern = lazyregexp.New(`(?i)^(?:[+/,;&\s]|(?:and|plus|with|then)\s)+|` +
	`(?:[+/,;&\s]|\s(?:and|plus|with|then)\s)+$`)

// maxSeparatorCount bounds the time for one phase.
const maxSeparatorCount = 16

// phase is the drugs of a prior therapy that were given together.
type phase struct {
	text  string
	drugs []drug.Drug
}

// getPrefix returns the prefix of the canonical names of a phase around an operation, and otherwise "".
func (p phase) getPrefix() string {
	switch {
	case laterSettingPattern.MatchString(p.text): // as in "adjuvant and first-line FOLFOX"
	case neoadjuvantPattern.MatchString(p.text):
		return eligibility.NeoadjuvantPrefix
	case adjuvantPattern.MatchString(p.text):
		return eligibility.AdjuvantPrefix
	}
	return ""
}

// splitHistory is drug.SplitPhases for a prior therapy. A setting describes one entry of a list, so a phase with one is split into its entries.
func splitHistory(text string) (texts []string) {
	for _, phaseText := range drug.SplitPhases(text) {
		if neoadjuvantPattern.MatchString(phaseText) || adjuvantPattern.MatchString(phaseText) {
			texts = append(texts, splitEntries(phaseText)...)
		} else {
			texts = append(texts, phaseText)
		}
	}
	return texts
}

// splitEntries splits text at each separator that is outside parentheses and has drugs on both sides.
func splitEntries(text string) (entries []string) {
	start := 0
	for _, match := range entrySeparatorPattern.Get().FindAllStringSubmatchIndex(text, maxSeparatorCount) {
		end := slices.Max(match[2:]) // the indexes of the other groups are -1
		entry := text[start:match[0]]
		if strings.Count(entry, "(") == strings.Count(entry, ")") && resolveDrugs(entry) != nil && resolveDrugs(text[end:]) != nil {
			entries, start = append(entries, entry), end
		}
	}
	return append(entries, text[start:])
}

// listSubclasses returns the canonical names of the parts of classes that the phase names, by class.
func (p phase) listSubclasses() map[string][]string {
	namesByClass := map[string][]string{}
	for _, item := range drug.SplitRegimen(p.text) {
		if name, class := eligibility.FindSubclass(item); name != "" {
			namesByClass[class] = append(namesByClass[class], name)
		}
	}
	return namesByClass
}

// normalizePriorTherapies returns the sorted canonical names of input.PriorTherapies. canonical holds the other fields of input.
func (d *Definition) normalizePriorTherapies(input, canonical profile.Profile) (names []string, _ error) {
	var failedPhases []phase
	for index, text := range input.PriorTherapies[:min(len(input.PriorTherapies), eligibility.MaxTherapyCount)] {
		textNames, phases, err := d.parsePriorTherapy(text)
		if acronym := d.FindAmbiguousAcronym(text, canonical.CancerType); acronym != "" {
			err = profile.NewFieldError("prior_therapies", nil, "%s has several meanings in this cancer type; give the names of the drugs", strings.ToUpper(acronym))
		}
		if err != nil {
			err.Field = fmt.Sprintf("prior_therapies[%d]", index)
			return nil, err
		}
		names = append(names, textNames...)
		failedPhases = append(failedPhases, slices.DeleteFunc(phases, func(p phase) bool { return p.getPrefix() != "" })...)
	}
	// Sites match "ADT" as its whole class, of which only a part has failed.
	if subclass, _ := eligibility.FindSubclass(input.After); subclass != "" && canonical.After != "" {
		subclassNames, _ := d.ParsePriorTherapy(subclass) // a canonical name is valid
		names = append(names, subclassNames...)
	}
	names = slices.Concat(names, listUnnamedDrugs(failedPhases), d.listSalvageNames(canonical, failedPhases))
	slices.Sort(names)
	return slices.Compact(names), nil
}

// listUnnamedDrugs returns a name for each class that one of phases states beside a drug of that class. The canonical name of the class would be read as that drug.
func listUnnamedDrugs(phases []phase) (names []string) {
	for _, p := range phases {
		for _, class := range p.drugs {
			if !class.IsUnspecified() || p.text == class.Name || !eligibility.HasOrderOfUse(class) || p.listSubclasses()[class.Class] != nil {
				continue
			}
			namesPart := func(other phase) bool {
				isMember := func(d drug.Drug) bool { return d.Class == class.Class && d != class }
				return other.text != p.text && (slices.ContainsFunc(other.drugs, isMember) || other.listSubclasses()[class.Class] != nil)
			}
			if slices.ContainsFunc(phases, namesPart) {
				names = append(names, class.Name+eligibility.UnnamedDrugSuffix)
			}
		}
	}
	return names
}

// listSalvageNames is eligibility.ListSalvageNames for each of phases. A lone name can be an item of a combination, unless another phase has its drug too.
func (d *Definition) listSalvageNames(canonical profile.Profile, phases []phase) (names []string) {
	for index, p := range phases {
		listed := drug.FindListedDrugs(p.text)
		hasSameDrug := func(other phase) bool { return slices.Contains(other.drugs, listed[0]) }
		if len(listed) != 1 || slices.ContainsFunc(phases[:index], hasSameDrug) || slices.ContainsFunc(phases[index+1:], hasSameDrug) {
			names = append(names, eligibility.ListSalvageNames(canonical, d.Therapies, p.drugs)...)
		}
	}
	return names
}

// ParsePriorTherapy returns the network therapies of a therapy, drug or regimen, and the generic name of each of its
// anticancer drugs, because the order of use depends on the drug. The result can have repetitions.
func (d *Definition) ParsePriorTherapy(text string) ([]string, *profile.FieldError) {
	names, _, err := d.parsePriorTherapy(text)
	return names, err
}

func (d *Definition) parsePriorTherapy(text string) (names []string, phases []phase, _ *profile.FieldError) {
	text = sequenceWordPattern.ReplaceAllString(text, "")
	if rest := removeTrialDrugs(text); rest != text {
		var err *profile.FieldError
		if len(drug.ListNameWords(rest)) > 0 {
			names, phases, err = d.parsePriorTherapy(rest)
		}
		return append(names, trialDrugName), phases, err
	}
	if name := d.findTherapy(text); name != "" && (name == text || !drug.HasDividedName(text)) {
		return []string{name}, []phase{{text, drug.FindListedDrugs(text)}}, nil
	}
	drugs := resolveDrugs(text)
	if texts := splitHistory(text); drugs != nil && len(texts) > 1 {
		for _, phaseText := range texts {
			phases = append(phases, phase{strings.TrimSpace(phaseText), resolveDrugs(phaseText)})
		}
	} else {
		if drugs == nil {
			drugs = findAffixedClass(text)
		}
		if drugs == nil {
			drugs = d.completeAbbreviation(text)
		}
		if drugs == nil {
			return nil, nil, d.newPriorTherapyError(text)
		}
		phases = []phase{{text, drugs}}
	}
	for _, p := range phases {
		names = append(names, d.listPhaseNames(p, len(drugs) == 1)...)
	}
	return names, phases, nil
}

// findAffixedClass reads a canonical name such as "adjuvant alkylating_agent", of which the drug dictionary would also skip the last word.
func findAffixedClass(text string) []drug.Drug {
	name := strings.TrimPrefix(strings.TrimPrefix(text, eligibility.AdjuvantPrefix), eligibility.NeoadjuvantPrefix)
	name = strings.TrimSuffix(name, eligibility.UnnamedDrugSuffix)
	if drugs := drug.FindListedDrugs(name); len(drugs) == 1 && drugs[0].Class == name {
		return drugs
	}
	return nil
}

// listPhaseNames omits a supportive drug unless isOnlyDrug is set. A drug with a prefix has not failed, so its therapy is not listed.
func (d *Definition) listPhaseNames(p phase, isOnlyDrug bool) (names []string) {
	prefix, subclassesByClass := p.getPrefix(), p.listSubclasses()
	for _, given := range p.drugs {
		var ownNames, therapyNames []string
		if given.IsUnspecified() {
			ownNames = subclassesByClass[given.Class]
		}
		for _, therapy := range d.Therapies {
			if prefix == "" && given.BelongsTo(therapy.GetOriginalName()) {
				therapyNames = append(therapyNames, therapy.Name)
			}
		}
		isNamed := therapyNames != nil && (given.IsUnspecified() || d.findTherapy(given.Name) != "") || prefix != "" && ownNames != nil
		if !isNamed && (!given.IsSupportive() || isOnlyDrug) {
			ownNames = append(ownNames, given.Name)
		}
		names = append(names, therapyNames...)
		for _, name := range ownNames {
			names = append(names, prefix+name)
		}
	}
	return names
}

// newPriorTherapyError says why drug.ResolveRegimen refuses text.
func (d *Definition) newPriorTherapyError(text string) *profile.FieldError {
	if drugs, unknownNames := drug.ParseRegimen(text); len(unknownNames) > 0 || len(drugs) == 0 {
		return profile.NewFieldError("prior_therapies", d.suggestPriorTherapies(text, unknownNames), "%s is not one of the network's therapies, or a known drug or regimen", profile.QuoteTerm(text))
	}
	return profile.NewFieldError("prior_therapies", nil, "it is unclear which drugs of %s were given; list only those, without an abbreviation", profile.QuoteTerm(text))
}

// minAbbreviationLength is that of the usual abbreviations, such as "gem" and "pem".
const minAbbreviationLength = 3

// completeAbbreviation reads a list of drugs of which one is cut short, as in "carbo/pem/pembro". It returns
// nil unless exactly one generic name with that beginning makes the drugs a regimen of the network's lists.
func (d *Definition) completeAbbreviation(text string) (completed []drug.Drug) {
	named, unknownNames := drug.ParseRegimen(text)
	if len(unknownNames) != 1 || len(unknownNames[0]) < minAbbreviationLength || !slices.ContainsFunc(named, func(given drug.Drug) bool { return !given.IsSupportive() }) {
		return nil
	}
	abbreviation := unknownNames[0]
	wordPattern := regexp.MustCompile(`\b` + regexp.QuoteMeta(strings.ToValidUTF8(abbreviation, "")) + `\b`)
	for _, candidate := range drug.ListDrugs() {
		if !strings.HasPrefix(candidate.Name, strings.ToLower(abbreviation)) || candidate.IsSupportive() || slices.Contains(named, candidate) {
			continue
		}
		drugs := resolveDrugs(wordPattern.ReplaceAllLiteralString(text, candidate.Name))
		if drugs == nil || !d.GetRegimenLists().HasRegimen(drugs) {
			continue
		} else if completed != nil {
			return nil
		}
		completed = drugs
	}
	return completed
}

// openTaxanePattern matches the acronyms whose T stands for paclitaxel in some hospitals, and for docetaxel in others.
var openTaxanePattern = lazyregexp.New(`(?i)\b(?:THP|(?:dd)?(?:AC|F?EC)\W?T(?:HP?)?)\b`)

// resolveDrugs returns the drugs of drug.ResolveRegimen, with the class in place of a taxane that the dictionary
// only assumes for an acronym. Beside a named taxane, the class then stands for that drug.
func resolveDrugs(text string) (drugs []drug.Drug) {
	for _, mention := range drug.ResolveRegimen(text, nil) {
		isAssumed := len(mention.Drugs) > 1 && slices.ContainsFunc(mention.Drugs, isTaxane) &&
			assumesTaxane(text, mention)
		for _, given := range mention.Drugs {
			if isAssumed && isTaxane(given) {
				given = drug.Drug{Name: given.Class, Class: given.Class}
			}
			drugs = append(drugs, given)
		}
	}
	return drugs
}

func isTaxane(d drug.Drug) bool { return d.Class == "taxane" }

// assumesTaxane reports whether the item of text with acronym leaves the taxane open, or names one itself.
func assumesTaxane(text string, acronym drug.Mention) bool {
	isAcronym := func(m drug.Mention) bool { return slices.Equal(m.Drugs, acronym.Drugs) }
	namesTaxane := func(m drug.Mention) bool { return len(m.Drugs) == 1 && isTaxane(m.Drugs[0]) }
	return slices.ContainsFunc(drug.SplitRegimen(text), func(item string) bool {
		mentions := drug.ResolveRegimen(item, nil)
		isOpen := openTaxanePattern.MatchString(item) || slices.ContainsFunc(mentions, namesTaxane)
		return isOpen && slices.ContainsFunc(mentions, isAcronym)
	})
}

// FindGivenTherapy returns the network therapy that name spells in a regimen, or "". A name that the drug dictionary reads
// is left to drug.ResolveRegimen, so that its rules also hold for a network with the therapy "paclitaxel" or "tch".
func (d *Definition) FindGivenTherapy(name string) string {
	if therapy := d.findTherapy(name); therapy != "" && len(drug.ParseNames(name)) == 0 {
		return therapy
	}
	return ""
}

// FindAmbiguousAcronym is drug.FindAmbiguousAcronym for cancerType. The name of a network's therapy is not ambiguous.
func (d *Definition) FindAmbiguousAcronym(text, cancerType string) string {
	if acronym := drug.FindAmbiguousAcronym(text, d.Vocabulary.GetTissue(cancerType)); acronym != "" && d.findTherapy(acronym) == "" && d.findTherapy(text) == "" {
		return acronym
	}
	return ""
}
