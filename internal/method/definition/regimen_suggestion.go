package definition

import (
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// drugWordPattern matches the words that are long enough to be a misspelled drug.
var drugWordPattern = lazyregexp.New(`\pL{5,}`)

// loadDrugSpellings maps the lowercase form of each one-word name to a name that ParseRegimen reads.
var loadDrugSpellings = sync.OnceValue(func() map[string]string {
	spellings := map[string]string{}
	for _, entry := range drug.ListDrugs() {
		if drugWordPattern.FindString(entry.Name) == entry.Name {
			spellings[strings.ToLower(entry.Name)] = entry.Name
		}
	}
	return spellings
})

// suggestPriorTherapies returns replacements for the whole of text, whose items unknownNames were not understood.
// If text has further drugs or words, each replacement keeps them and corrects one word.
func (d *Definition) suggestPriorTherapies(text string, unknownNames []string) []string {
	if len(text) > notation.MaxStatementLength {
		return nil
	}
	isDrug := func(word string) bool { return len(drug.FindListedDrugs(word)) > 0 }
	words := drug.ListNameWords(text)
	if len(drug.SplitRegimen(text)) <= 1 && len(words) <= 1 {
		return d.suggestDrugs(text)
	}
	for _, word := range drugWordPattern.FindAllString(strings.Join(unknownNames, " "), profile.MaxSuggestionCount) {
		if isDrug(word) {
			continue
		}
		invalid := profile.FieldError{Term: word, Suggestions: profile.FindSuggestions(strings.ToLower(word), loadDrugSpellings())}
		if corrections := invalid.ListCorrections(text); corrections != nil {
			return corrections
		}
	}
	if len(drug.SplitRegimen(text)) > 1 || slices.ContainsFunc(words, isDrug) {
		return nil
	}
	return d.suggestDrugs(text)
}
