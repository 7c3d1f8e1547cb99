package definition

import (
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// sequenceWordPattern matches the word that joins an item to the earlier ones of a list, as in "crizotinib, then alectinib".
var sequenceWordPattern = lazyregexp.New(`(?i)^\s*(?:and )?(?:then|followed by) `)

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

// resolveDrugs returns the drugs of drug.ResolveRegimen.
func resolveDrugs(text string) (drugs []drug.Drug) {
	for _, mention := range drug.ResolveRegimen(text, nil) {
		drugs = append(drugs, mention.Drugs...)
	}
	return drugs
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
