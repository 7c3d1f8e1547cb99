// Package definition combines a network's therapies and vocabulary. It normalizes and broadens whole profiles.
package definition

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/regimen"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// Definition is the configuration that every node of a network must share.
type Definition struct {
	Therapies  []eligibility.Therapy
	Vocabulary *vocabulary.Vocabulary
	// OwnRegimens is nil unless the network has a regimens file. The built-in lists never change, so Digest omits them.
	OwnRegimens *regimen.Lists
	// DefaultEndpoint applies to a profile without one. A client leaves it empty, so that the coordinator decides.
	// It does not change how cases match, so it is not part of Digest.
	DefaultEndpoint profile.Endpoint
	// Files is the argument of Parse, from which a client builds the same definition.
	Files Files

	// cache is nil in a definition that is no result of this package.
	cache *resultCache
}

// NewDefinition returns a definition whose therapies apply their rules to the cancer types of vocabulary.
func NewDefinition(therapies []eligibility.Therapy, vocabulary *vocabulary.Vocabulary, defaultEndpoint profile.Endpoint) *Definition {
	therapies = slices.Clone(therapies)
	for index := range therapies {
		therapies[index].Vocabulary = vocabulary
		therapies[index].CacheRules()
	}
	return (&Definition{Therapies: therapies, Vocabulary: vocabulary, DefaultEndpoint: defaultEndpoint}).bindRegimenLists()
}

// DefaultDefinition returns the default therapies and the built-in vocabulary.
func DefaultDefinition() *Definition {
	return (&Definition{Therapies: eligibility.DefaultTherapies(), Vocabulary: vocabulary.BuiltinVocabulary()}).bindRegimenLists()
}

// Digest returns a hex SHA-256 that is equal for two definitions only if they
// match cases alike. It takes about a millisecond.
func (d *Definition) Digest() string {
	text := fmt.Appendln(nil, "version", vocabulary.NormalizationVersion, "drugs", drug.ComputeDigest())
	for _, therapy := range d.Therapies {
		text = fmt.Appendln(text, "therapy", therapy.Name, therapy.TargetGenes, therapy.Prerequisites)
		if therapy.FormerName != "" {
			text = fmt.Appendln(text, "formerly", therapy.FormerName)
		}
	}
	for _, code := range slices.Sorted(maps.Keys(d.Vocabulary.CancerTypes)) {
		text = fmt.Appendln(text, "type", d.Vocabulary.Lineage(code))
	}
	for _, spelling := range slices.Sorted(maps.Keys(d.Vocabulary.GeneSpellings)) {
		if symbol := d.Vocabulary.GeneSpellings[spelling]; symbol != spelling {
			text = fmt.Appendln(text, "alias", spelling, symbol)
		}
	}
	if d.OwnRegimens != nil && d.OwnRegimens.Digest != regimen.LoadBuiltin().Digest {
		text = fmt.Appendln(text, "regimens", d.OwnRegimens.Digest)
	}
	digest := sha256.Sum256(text)
	return hex.EncodeToString(digest[:])
}

// NormalizeTherapy returns the name of the network therapy that text spells,
// ignoring letter case and separators, or a *FieldError.
func (d *Definition) NormalizeTherapy(text string) (string, error) {
	if name := d.findTherapy(text); name != "" {
		return name, nil
	}
	suggestions, _ := d.ParsePriorTherapy(text)
	suggestions = slices.DeleteFunc(suggestions, func(name string) bool { return d.findTherapy(name) == "" })
	if len(suggestions) == 0 {
		suggestions = d.suggestTherapies(text)
	}
	return "", profile.NewFieldError("therapy", suggestions, "%s is not one of the network's therapies", profile.QuoteTerm(text))
}

// GetOriginalName returns the first name of the therapy that is now called name, and any other name unchanged.
func (d *Definition) GetOriginalName(name string) string {
	for index := range d.Therapies {
		if therapy := &d.Therapies[index]; therapy.FormerName != "" && therapy.Name == name {
			return therapy.FormerName
		}
	}
	return name
}

func (d *Definition) findTherapy(text string) string {
	index := slices.IndexFunc(d.Therapies, func(t eligibility.Therapy) bool { return t.Name == text })
	if index < 0 {
		index = slices.IndexFunc(d.Therapies, func(t eligibility.Therapy) bool { return t.HasName(text) })
		if index < 0 {
			return ""
		}
	}
	return d.Therapies[index].Name
}

// suggestTherapies returns the therapies whose names are near text.
func (d *Definition) suggestTherapies(text string) []string {
	spellings := map[string]string{}
	for _, therapy := range d.Therapies {
		spellings[profile.FoldTherapyName(therapy.Name)] = therapy.Name
	}
	return profile.FindSuggestions(profile.FoldTherapyName(text), spellings)
}

// CompleteTherapy returns the network's therapies whose name contains text, and the drugs and regimens that start with it, best first.
func (d *Definition) CompleteTherapy(text string) []notation.Term {
	spellings := map[string]string{}
	for _, therapy := range d.Therapies {
		spellings[strings.ToLower(therapy.Name)] = therapy.Name
	}
	const minDrugPrefixLength = 2
	text = strings.ToLower(strings.TrimSpace(text))
	addNames := func(drugNames []string) {
		for _, name := range drugNames {
			if folded := strings.ToLower(name); len(text) >= minDrugPrefixLength && strings.HasPrefix(folded, text) {
				spellings[folded] = name
				// A drug stays a drug, because the order of use depends on it.
				if drugs := drug.FindListedDrugs(name); len(drugs) == 1 && !drugs[0].IsUnspecified() {
					spellings[folded] = drugs[0].Name
				}
			}
		}
	}
	for _, entry := range drug.ListDrugs() {
		if !strings.ContainsAny(entry.Name, notation.Digits) {
			addNames([]string{entry.Name})
		}
	}
	if len(spellings) == len(d.Therapies) {
		addNames(drug.ListSpellings()) // brands, development codes and regimens, but also misspellings of generic names
	}
	return notation.FindCompletions(text, spellings)
}
