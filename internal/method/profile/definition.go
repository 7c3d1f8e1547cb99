package profile

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/method/drug"
)

// normalizationVersion changes whenever a release changes a canonical spelling
// or a class membership, because indexes built before it would then be wrong.
const normalizationVersion = 1

// Definition is the configuration that every node of a network must share.
type Definition struct {
	Therapies  []Therapy
	Vocabulary *Vocabulary
	// DefaultEndpoint applies to a profile without one. A client leaves it empty, so that the coordinator decides.
	// It does not change how cases match, so it is not part of Digest.
	DefaultEndpoint Endpoint
}

// DefaultDefinition returns the default therapies and the built-in vocabulary.
func DefaultDefinition() *Definition {
	return &Definition{Therapies: DefaultTherapies(), Vocabulary: BuiltinVocabulary()}
}

// Digest returns a hex SHA-256 that is equal for two definitions only if they
// match cases alike. It takes about a millisecond.
func (d *Definition) Digest() string {
	text := fmt.Appendln(nil, "version", normalizationVersion, "drugs", drug.ComputeDigest())
	for _, therapy := range d.Therapies {
		text = fmt.Appendln(text, "therapy", therapy.Name, therapy.TargetGenes, therapy.Prerequisites)
	}
	for _, code := range slices.Sorted(maps.Keys(d.Vocabulary.cancerTypes)) {
		text = fmt.Appendln(text, "type", d.Vocabulary.Lineage(code))
	}
	for _, spelling := range slices.Sorted(maps.Keys(d.Vocabulary.geneSpellings)) {
		if symbol := d.Vocabulary.geneSpellings[spelling]; symbol != spelling {
			text = fmt.Appendln(text, "alias", spelling, symbol)
		}
	}
	digest := sha256.Sum256(text)
	return hex.EncodeToString(digest[:])
}

// NormalizeTherapy returns the name of the network therapy that text spells,
// ignoring letter case and separators, or a *FieldError.
func (d *Definition) NormalizeTherapy(text string) (string, error) {
	name, err := d.normalizeTherapy("therapy", text)
	if err != nil {
		return "", err
	}
	return name, nil
}

func (d *Definition) normalizeTherapy(field, text string) (string, *FieldError) {
	var names []string
	for _, therapy := range d.Therapies {
		if therapy.Name == text {
			return therapy.Name, nil
		}
	}
	folded, spellings := foldTherapyName(text), map[string]string{}
	for _, therapy := range d.Therapies {
		spellings[foldTherapyName(therapy.Name)] = therapy.Name
		names = append(names, therapy.Name)
	}
	if name, found := spellings[folded]; found {
		return name, nil
	}
	suggestions := findSuggestions(folded, spellings)
	if class := drugClasses[folded]; slices.Contains(names, class) {
		suggestions = []string{class}
	} else if len(suggestions) == 0 {
		suggestions = names
	}
	return "", newFieldError(field, suggestions, "%s is not one of the network's therapies", quoteTerm(text))
}

// NormalizeProfile is Vocabulary.NormalizeProfile, and also applies DefaultEndpoint and normalizes PriorTherapies.
func (d *Definition) NormalizeProfile(input Profile, isKnownGene func(string) bool) (Profile, error) {
	canonical, err := d.Vocabulary.NormalizeProfile(input, isKnownGene)
	if err != nil {
		return Profile{}, err
	}
	canonical.Endpoint = cmp.Or(canonical.Endpoint, d.DefaultEndpoint)
	if len(input.PriorTherapies) > MaxTherapyCount {
		return Profile{}, newFieldError("prior_therapies", nil, "%d therapies given; the limit is %d", len(input.PriorTherapies), MaxTherapyCount)
	}
	var names []string
	for index, text := range input.PriorTherapies {
		name, err := d.normalizeTherapy(fmt.Sprintf("prior_therapies[%d]", index), text)
		if err != nil {
			return Profile{}, err
		}
		names = append(names, name)
	}
	slices.Sort(names)
	canonical.PriorTherapies = slices.Compact(names)
	return canonical, nil
}
