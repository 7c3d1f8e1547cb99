package notation

import (
	_ "embed"
	"iter"
	"slices"
	"strings"
	"sync"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/method/profile"
)

// cancerNamesText is the content of cancer_names.txt.
//
//go:embed cancer_names.txt
var cancerNamesText string

// iterateNameEntries yields the words before "=" and each name after it, for the entries of cancer_names.txt of one kind: "~", "?", "@", "+", "*", "!", ">" or "".
func iterateNameEntries(kind string) iter.Seq2[[]string, string] {
	return func(yield func([]string, string) bool) {
		for line := range strings.Lines(cancerNamesText) {
			head, names, isEntry := strings.Cut(strings.TrimSpace(line), " = ")
			if words := strings.TrimLeft(head, "~?@+*!>#"); isEntry && head == kind+words {
				for name := range strings.SplitSeq(names, ", ") {
					if !yield(strings.Fields(words), name) {
						return
					}
				}
			}
		}
	}
}

var loadWordSpellings = sync.OnceValue(func() map[string][]string {
	spellings := map[string][]string{}
	for words, spelling := range iterateNameEntries("~") {
		spellings[strings.Join(splitName(spelling), " ")] = words
	}
	return spellings
})

var nameReplacer = strings.NewReplacer("'s", "", "gastro-oe", "gastroe", "gastro-", "gastro", "gastroe", "gastroe", "non-", "non", "non ", "non", "aemi", "emi", "haem", "hem", "oesoph", "esoph", "tumour", "tumor")

// minusSignPattern matches a hyphen that joins no words, with the word before it. The groups are that word and what follows the hyphen.
var minusSignPattern = lazyregexp.New(`([\w)]*) ?(?:[(\[] ?- ?[)\]]()|-($|[ ,;/)]))`)

// spellMinusSigns replaces each hyphen that can be a negative result by a word. After an ordinary word, a dash is punctuation.
func spellMinusSigns(name string) string {
	if !strings.Contains(name, "-") {
		return name
	}
	return minusSignPattern.ReplaceAllStringFunc(name, func(match string) string {
		groups := minusSignPattern.FindStringSubmatch(match)
		if (groups[3] == " " || groups[3] == "/") && !endsWithSymbol(groups[1]) {
			return match
		}
		return groups[1] + " minus " + groups[3]
	})
}

// endsWithSymbol reports whether the last word of text can be a gene, a variant or a marker.
func endsWithSymbol(text string) bool {
	word := strings.ToUpper(text[strings.LastIndexAny(text, " ,(-")+1:])
	return strings.ContainsAny(word, Digits) && len(word) > 1 || symbolsWithoutDigit[word] || containsKind(loadLexicon()[word], classToken, pairToken)
}

var symbolsWithoutDigit = profile.NewWordSet("ABL ALK BRAF EBV EGFR ER HPV HR IDH KIT KRAS MET NRAS PR RARA RAS RET")

// splitName returns the words of a name, in lower case and without diacritics. A sign stays with its word: BCR-ABL1+ is not BCR-ABL1-.
func splitName(name string) []string {
	name = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(spellMinusSigns(foldCharacters(strings.ReplaceAll(name, "’", "'")))))
	return strings.FieldsFunc(nameReplacer.Replace(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '+' && r != '?' })
}

// iteratePhrases splits words into the longest keys of table, and single words. It yields each with its value, or the zero value.
func iteratePhrases[T any](words []string, table map[string]T) iter.Seq2[[]string, T] {
	const maxPhraseWordCount = 6
	return func(yield func([]string, T) bool) {
		for rest := words; len(rest) > 0; {
			count := min(len(rest), maxPhraseWordCount)
			value, found := table[strings.Join(rest[:count], " ")]
			for !found && count > 1 {
				count--
				value, found = table[strings.Join(rest[:count], " ")]
			}
			if !yield(rest[:count], value) {
				return
			}
			rest = rest[count:]
		}
	}
}

// spellName returns the words of a name in their order and their standard spelling.
func spellName(name string) (words []string) {
	for phrase, replacement := range iteratePhrases(splitName(name), loadWordSpellings()) {
		if replacement == nil {
			replacement = phrase
		}
		words = append(words, replacement...)
	}
	return words
}

// glandularWords are the histologies whose carcinoma is an adenocarcinoma, so that both words name the same tumor.
var glandularWords = profile.NewWordSet(`serous endometrioid clear mucinous follicular papillary signet acinar acinic ductal lobular chromophobe mesonephric sebaceous
	medullary tubular diffuse intestinaltype hurthle cortical adrenocortical polymorphous`)

// joinNameKey returns a key that is equal for the results of spellName that differ only in word order.
func joinNameKey(words []string) string {
	words = slices.Clone(words)
	// In these organs, a carcinoma has its own code. Elsewhere the word is interchangeable with "cancer".
	hasCarcinomaCode := func(word string) bool {
		return word == "kidney" || word == "thymus" || word == "adrenal" || word == "carcinoma"
	}
	keepsCarcinoma := !slices.ContainsFunc(words, func(word string) bool { return !hasCarcinomaCode(word) })
	isGlandular := slices.ContainsFunc(words, func(word string) bool { return glandularWords[word] })
	for index, word := range words {
		if word == "carcinoma" && !keepsCarcinoma || word == "adenocarcinoma" && isGlandular {
			words[index] = "cancer"
		}
	}
	slices.Sort(words)
	return strings.Join(slices.Compact(words), " ")
}

func foldName(name string) string { return joinNameKey(spellName(name)) }

// subtractWords returns the words that are not in removed.
func subtractWords(words, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(removed, word) })
}
