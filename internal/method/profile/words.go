package profile

import (
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
)

// ListPhrases returns the spellings that d defines for the fields cancer_type, findings and prior_therapies.
func (d *Definition) ListPhrases() map[string][]string {
	phrases := map[string][]string{"findings": slices.Concat(slices.Collect(maps.Keys(d.Vocabulary.geneSpellings)), slices.Collect(maps.Keys(d.Vocabulary.ambiguousAliases)))}
	for code, entry := range d.Vocabulary.cancerTypes {
		phrases["cancer_type"] = append(append(phrases["cancer_type"], code, entry.name), entry.retiredCodes...)
	}
	for _, therapy := range d.Therapies {
		phrases["prior_therapies"] = append(phrases["prior_therapies"], therapy.Name)
	}
	return phrases
}

// ListBuiltinPhrases is ListPhrases for the default definition and for the dictionaries that every definition shares.
func ListBuiltinPhrases() map[string][]string {
	phrases := DefaultDefinition().ListPhrases()
	for field, text := range map[string]string{"cancer_type": cancerNamesText, "findings": lexiconText, "prior_therapies": drug.GetDictionaryText()} {
		for line := range strings.Lines(text) {
			if !strings.HasPrefix(line, "#") {
				phrases[field] = append(phrases[field], strings.Split(strings.ReplaceAll(line, " = ", ", "), ", ")...)
			}
		}
	}
	return phrases
}

// ListHGNCSymbols returns the approved and previous symbols of all human genes.
func ListHGNCSymbols() []string { return strings.Fields(strings.ReplaceAll(hgncSymbols, "=", " ")) }
