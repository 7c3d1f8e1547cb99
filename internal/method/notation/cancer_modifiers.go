package notation

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/vocabulary"
)

// A text is read only if each of its words is in a known name, or in a modifier that is listed for that name's code.
// A modifier is omitted only where no known name has it, so a text never resolves to an ancestor of a type that it names.

// nameModifier is a phrase that can accompany a name without changing its code, such as "metastatic" or "frontal lobe".
type nameModifier struct {
	words     []string
	term      string   // as a qualifier of a profile
	isGeneral bool     // it can accompany any name
	scopes    []string // otherwise, the codes whose descendants it can accompany
	// sites are the scopes of which it is a location. It then selects among the codes of an ambiguous name, and implies its organ.
	sites []string
}

// loadNameModifiers maps the joined result of spellName to its modifier.
var loadNameModifiers = sync.OnceValue(func() map[string]nameModifier {
	modifiers := map[string]nameModifier{}
	for _, kind := range [...]string{"*", "+", "@"} {
		for codes, phrase := range iterateNameEntries(kind) {
			words := spellName(phrase)
			modifier := modifiers[strings.Join(words, " ")]
			modifier.words, modifier.isGeneral, modifier.scopes = words, modifier.isGeneral || len(codes) == 0, append(modifier.scopes, codes...)
			modifier.term = cmp.Or(modifier.term, phrase)
			if kind == "@" {
				modifier.sites = append(modifier.sites, codes...)
			}
			modifiers[strings.Join(words, " ")] = modifier
		}
	}
	return modifiers
})

func isGeneralModifier(text string) bool {
	return loadNameModifiers()[strings.Join(spellName(text), " ")].isGeneral
}

// maxOptionalModifierCount bounds the subsets of modifiers that findModifiedName tries.
const maxOptionalModifierCount = 7

// findModifiedName returns the codes that the name in text can mean.
func findModifiedName(v *vocabulary.Vocabulary, text string) (codes []string) {
	var requiredWords []string
	var optional, unused []nameModifier // no known name has the words of an unused modifier
	for phrase, modifier := range iteratePhrases(spellName(text), loadNameModifiers()) {
		switch {
		case modifier.words == nil:
			requiredWords = append(requiredWords, phrase...)
		case slices.ContainsFunc(phrase, func(word string) bool { return !getCancerNames(v).Words[word] }):
			unused = append(unused, modifier)
		default:
			optional = append(optional, modifier)
		}
	}
	if len(optional) > maxOptionalModifierCount {
		return nil
	}
	var matchedMasks []int // each bit omits one of optional
	for mask := range 1 << len(optional) {
		if slices.ContainsFunc(matchedMasks, func(matched int) bool { return matched&mask == matched }) {
			continue
		}
		words, omitted := slices.Clone(requiredWords), slices.Clone(unused)
		for index, modifier := range optional {
			if mask>>index&1 == 0 {
				words = append(words, modifier.words...)
			} else {
				omitted = append(omitted, modifier)
			}
		}
		if candidates := findCodesWithout(v, text, words, omitted); len(candidates) > 0 {
			matchedMasks, codes = append(matchedMasks, mask), mergeReadings(v, codes, candidates)
		}
	}
	return codes
}

// findCodesWithout returns the codes of words, a part of text, that every omitted modifier can accompany.
func findCodesWithout(v *vocabulary.Vocabulary, text string, words []string, omitted []nameModifier) (codes []string) {
	names := getCancerNames(v)
	for _, modifier := range omitted { // a melanoma of the trunk is one of the skin
		for _, site := range modifier.sites {
			if len(words) > 0 && len(v.Lineage(site)) == 1 {
				organ, _, _ := strings.Cut(v.GetCancerTypeName(site), "/")
				codes = mergeReadings(v, codes, filterCodes(v, names.ByKey[joinNameKey(append(spellName(organ), words...))], omitted))
			}
		}
	}
	if len(codes) > 0 {
		return codes
	}
	codes = names.ByKey[joinNameKey(words)]
	if lineage := v.Lineage(strings.ToUpper(strings.Join(words, " "))); lineage != nil && strings.Contains(text, lineage[0]) && lineage[0] != "MBC" {
		codes = lineage[:1]
	}
	return filterCodes(v, codes, omitted)
}

// filterCodes returns the codes that the modifiers can accompany. Only a location can make an ambiguous name unambiguous.
func filterCodes(v *vocabulary.Vocabulary, codes []string, modifiers []nameModifier) []string {
	for _, modifier := range modifiers {
		if located := slices.DeleteFunc(slices.Clone(codes), func(code string) bool { return !isDescendant(v, code, modifier.sites) }); len(located) > 0 {
			codes = located
		}
	}
	for _, modifier := range modifiers {
		if !slices.ContainsFunc(codes, func(code string) bool { return canModify(v, modifier, code) }) {
			return nil
		}
	}
	return codes
}

// changedByMalignancyPattern matches the names of the tumors whose malignant form is another type.
var changedByMalignancyPattern = lazyregexp.New(`(?i)(?:adeno|papillo|myo|lipo|oncocyto|melanocyto|schwanno|meningio|angio|fibro|myxo|poro|neuro)ma$|nevus|benign|borderline|in situ|histiocytic and`)

func canModify(v *vocabulary.Vocabulary, modifier nameModifier, code string) bool {
	switch modifier.words[0] {
	case "metastatic": // a "metastatic liver cancer" can be a metastasis in the liver
		return !slices.Contains([]string{"LIVER", "BRAIN", "BONE", "PLEURA", "PERITONEUM", "ADRENAL_GLAND"}, code)
	case "malignant":
		return !changedByMalignancyPattern.MatchString(v.GetCancerTypeName(code))
	}
	return modifier.isGeneral || isDescendant(v, code, modifier.scopes)
}

func isDescendant(v *vocabulary.Vocabulary, code string, ancestors []string) bool {
	return slices.ContainsFunc(v.Lineage(code), func(ancestor string) bool { return slices.Contains(ancestors, ancestor) })
}

// mergeReadings returns the more specific of two readings of one text. If neither implies the other, the text is ambiguous.
func mergeReadings(v *vocabulary.Vocabulary, first, second []string) []string {
	switch {
	case len(first) == 1 && isDescendant(v, first[0], second):
		return first
	case len(second) == 1 && isDescendant(v, second[0], first):
		return second
	}
	return append(slices.Clone(first), subtractWords(second, first)...)
}
