package definition

import (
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
