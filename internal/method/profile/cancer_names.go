package profile

import (
	_ "embed"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/agnivade/levenshtein"
	"golang.org/x/text/unicode/norm"
)

//go:embed cancer_names.txt
var cancerNamesText string

// iterateNameEntries yields the words before "=" and each name after it, for the entries of cancer_names.txt of one kind: "~", "?", "@" or "".
func iterateNameEntries(kind string) iter.Seq2[[]string, string] {
	return func(yield func([]string, string) bool) {
		for line := range strings.Lines(cancerNamesText) {
			head, names, isEntry := strings.Cut(strings.TrimSpace(line), " = ")
			if words := strings.TrimLeft(head, "~?@#"); isEntry && head == kind+words {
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
		spellings[spelling] = words
	}
	return spellings
})

var nameReplacer = strings.NewReplacer("'s", "", "’s", "", "not otherwise specified", "nos", "gastro-", "gastro",
	"small bowel", "smallbowel", "small intestine", "smallbowel", "small intestinal", "smallbowel", "large bowel", "largebowel",
	"gastric type", "gastrictype", "gastric-type", "gastrictype", "colonic type", "colonictype", "non-", "non", "non ", "non")

// splitName returns the words of a name, in lower case and without diacritics. A sign stays with its word: BCR-ABL1+ is not BCR-ABL1-.
func splitName(name string) []string {
	name = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(foldCharacters(strings.ReplaceAll(name, "’", "'"))))
	return strings.FieldsFunc(nameReplacer.Replace(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '+' && r != '?' })
}

// foldName returns a key that is equal for names that differ only in word order and spelling.
func foldName(name string) string {
	var words []string
	for _, word := range splitName(name) {
		if replacement, found := loadWordSpellings()[word]; found {
			words = append(words, replacement...)
		} else {
			words = append(words, word)
		}
	}
	slices.Sort(words)
	key := strings.Join(slices.Compact(words), " ")
	if key == "cancer kidney" && slices.ContainsFunc(splitName(name), func(word string) bool { return word == "cell" || word == "rcc" || word == "carcinoma" }) {
		return "cancer cell kidney" // only here does "cell" or "carcinoma" distinguish a type from its organ
	}
	return key
}

// cancerNames maps names to their candidate codes. A name is known if it has exactly one.
type cancerNames struct {
	byWords map[string][]string // by the words of splitName, which prevails
	byKey   map[string][]string // by foldName
	// tissuesBySubsite has the parts of an organ, by foldName. They are no cancer types by themselves.
	tissuesBySubsite map[string][]string
}

func (n cancerNames) findCodes(words string) []string {
	if codes := n.byWords[words]; codes != nil {
		return codes
	}
	return n.byKey[foldName(words)]
}

// buildCancerNames takes a few milliseconds, so it runs when the first name that is not a code is read.
func (v *Vocabulary) buildCancerNames() cancerNames {
	names := cancerNames{map[string][]string{}, map[string][]string{}, map[string][]string{}}
	for tissue, subsite := range iterateNameEntries("@") {
		names.tissuesBySubsite[foldName(subsite)] = tissue
	}
	for code, entry := range v.cancerTypes {
		words, key := strings.Join(splitName(entry.name), " "), foldName(entry.name)
		names.byWords[words], names.byKey[key] = append(names.byWords[words], code), append(names.byKey[key], code)
	}
	for code, entry := range v.cancerTypes {
		if len(entry.lineage) == 1 && code != "OTHER" {
			for organ := range strings.SplitSeq(entry.name, "/") {
				for _, key := range [...]string{foldName(organ), foldName(organ + " cancer"), foldName(organ + " tumor")} {
					if names.byKey[key] == nil && foldName(organ) != "" {
						names.byKey[key] = []string{code}
					}
				}
			}
		}
	}
	for key, codes := range v.deriveCancerNames() {
		if slices.Sort(codes); names.byKey[key] == nil {
			names.byKey[key] = slices.Compact(codes)
		}
	}
	addName := func(codes []string, name string) {
		if !slices.ContainsFunc(codes, func(code string) bool { return v.Lineage(code) == nil }) {
			names.byWords[strings.Join(splitName(name), " ")] = codes
			names.byKey[foldName(name)] = codes
		}
	}
	for code, entry := range v.cancerTypes {
		for _, retiredCode := range entry.retiredCodes {
			addName([]string{code}, retiredCode)
		}
	}
	for _, kind := range [...]string{"", "?"} {
		for codes, name := range iterateNameEntries(kind) {
			addName(codes, name)
		}
	}
	delete(names.byWords, "")
	delete(names.byKey, "")
	return names
}

// deriveCancerNames returns the codes of the keys that the tree's names imply: each of the synonyms in "Solitary
// Fibrous Tumor/Hemangiopericytoma", and "Activated B-cell Type" together with the name of its parent.
func (v *Vocabulary) deriveCancerNames() map[string][]string {
	codesByKey := map[string][]string{}
	for code, entry := range v.cancerTypes {
		names := strings.Split(entry.name, "/")
		if len(entry.lineage) > 1 && strings.HasSuffix(entry.name, " Type") {
			names = []string{strings.TrimSuffix(v.cancerTypes[entry.lineage[1]].name, ", NOS") + " " + entry.name}
		} else if len(names) == 1 || slices.ContainsFunc(names, func(name string) bool { return !tumorNamePattern.MatchString(name) }) {
			continue // in "Myxoid/Round-Cell Liposarcoma", the slash separates words and not names
		}
		for _, name := range names {
			codesByKey[foldName(name)] = append(codesByKey[foldName(name)], code)
		}
	}
	return codesByKey
}

var tumorNamePattern = regexp.MustCompile(`(?:oma| Tumor)$`)

// qualifierPattern matches the words that describe a cancer's cause, extent, course or position in its organ and not its type.
var qualifierPattern = regexp.MustCompile(`\b(?:(?:non)?metastatic|locally|advanced|recurrent|relapsed|refractory|r r|(?:un)?resectable|(?:early|extensive|limited)(?: stage)?|newly diagnosed|` +
	`(?:castration|castrate|hormone|platinum|radioiodine) (?:resistant|sensitive|refractory)|(?:non)?muscle invasive|nos|malignant|primary|adult|childhood|pa?ediatric|hereditary|familial|sporadic|multifocal|` +
	`unspecified(?: site| part)?|overlapping sites|left|right|bilateral|female|ascending|transverse|descending|(?:head|body|tail) of|(?:upper|middle|lower) (?:lobe|(?:inner|outer) quadrant))\b`)

// findCancerTypes returns the codes that text can mean.
func (v *Vocabulary) findCancerTypes(text string) []string {
	code := strings.ToUpper(text)
	switch {
	case code == "MBC" && text != code: // OncoTree's MBC is metaplastic, and a clinician's mBC is metastatic
		return []string{"BREAST", "MBC"}
	case text == "pNET": // OncoTree's PNET is a brain tumor
		return []string{"PANET", "PNET"}
	case v.Lineage(code) != nil:
		return v.Lineage(code)[:1]
	case len(text) > 2*maxTermLength:
		return nil
	}
	names, words := v.getCancerNames(), strings.Join(splitName(text), " ")
	shortened := strings.Join(strings.Fields(qualifierPattern.ReplaceAllString(words, "")), " ")
	if len(text) > 3 && text[0] == 'm' && text[1:] == code[1:] { // mCRC
		shortened = words[1:]
	}
	for _, name := range [...]string{words, shortened} {
		codes := names.findCodes(name)
		if lineage := v.Lineage(strings.ToUpper(name)); lineage != nil && strings.Contains(text, lineage[0]) && lineage[0] != "MBC" {
			codes = lineage[:1]
		}
		// A "metastatic liver cancer" can be a metastasis in the liver.
		if codes != nil && (name == words || !strings.Contains(words, "metastatic") || !slices.Contains([]string{"LIVER", "BRAIN", "BONE", "PLEURA", "PERITONEUM"}, codes[0])) {
			return codes
		}
	}
	if codes := v.findNameWithOrgan(strings.Fields(shortened)); codes != nil {
		return codes
	}
	// Only a name that is unknown with its grade is read without: poorly differentiated thyroid cancer has its own code.
	if ungraded := strings.Join(strings.Fields(gradePattern.ReplaceAllString(shortened, "")), " "); ungraded != shortened && !gradedTypePattern.MatchString(foldName(ungraded)) {
		if codes := names.findCodes(ungraded); len(codes) == 1 && len(v.Lineage(codes[0])) > 1 {
			return codes
		}
	}
	return v.findAbbreviatedName(text)
}

var (
	gradePattern = regexp.MustCompile(`\b(?:(?:well|moderately|poorly) differentiated|invasive)\b`)
	// gradedTypePattern matches the key of a tumor whose grade decides its code.
	gradedTypePattern = regexp.MustCompile(`neuroendocrine|carcinoid|liposarcoma|thyroid|mole\b`)
)

// findNameWithOrgan reads an organ or a subsite before or after the name of one of its own types, as in "bone chordoma".
func (v *Vocabulary) findNameWithOrgan(words []string) []string {
	names := v.getCancerNames()
	for index := 1; index < len(words); index++ {
		head, tail := strings.Join(words[:index], " "), strings.Join(words[index:], " ")
		for _, parts := range [...][2]string{{head, tail}, {tail, head}} {
			organ := names.findCodes(parts[0])
			if tissue := names.tissuesBySubsite[foldName(parts[0])]; tissue != nil {
				organ = tissue
			}
			if len(organ) == 1 {
				codes := slices.DeleteFunc(slices.Clone(names.findCodes(parts[1])), func(code string) bool { return v.getTissue(code) != organ[0] })
				if len(codes) > 0 {
					return codes
				}
			}
		}
	}
	return nil
}

// findAbbreviatedName reads a name that repeats itself in parentheses, as in "Lung Adenocarcinoma (LUAD)".
func (v *Vocabulary) findAbbreviatedName(text string) []string {
	name, abbreviation, hasParenthesis := strings.Cut(strings.TrimSuffix(text, ")"), "(")
	if !hasParenthesis || strings.ContainsAny(abbreviation, "()") {
		return nil
	}
	outer, inner := v.findCancerTypes(strings.TrimSpace(name)), v.findCancerTypes(strings.TrimSpace(abbreviation))
	switch {
	case len(outer) != 1 || len(inner) != 1:
	case slices.Contains(v.Lineage(outer[0]), inner[0]):
		return outer
	case slices.Contains(v.Lineage(inner[0]), outer[0]) && inner[0] != "MBC":
		return inner
	}
	return nil
}

// suggestCancerTypes returns the codes that the unknown text may be a typing error of. Importers prefill the first,
// so none is of another organ: a code may only have two letters swapped or one doubled, and a name one letter changed in one long word.
func (v *Vocabulary) suggestCancerTypes(text string) (codes []string) {
	if len(text) > maxTermLength {
		return nil
	}
	// ICD-10's "malignant neoplasm of colon" gives no histology, so the organ's usual one is suggested and not assumed.
	if organ, isTopography := strings.CutPrefix(strings.ToLower(text), "malignant neoplasm of "); isTopography {
		if usual := v.findCancerTypes(organ + " cancer"); len(usual) == 1 {
			return slices.Clone(usual)
		}
	}
	upper := strings.ToUpper(text)
	for _, code := range append(listTranspositions(upper), string(slices.Compact([]byte(upper)))) {
		if len(code) >= 4 && v.Lineage(code) != nil && strings.EqualFold(code[:1], text[:1]) {
			codes = append(codes, code)
		}
	}
	const minWordLength = 6
	words := strings.Fields(foldName(text))
	for key, candidates := range v.getCancerNames().byKey {
		if strings.Count(key, " ")+1 != len(words) {
			continue
		}
		expected := strings.Fields(key)
		unknown := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(expected, word) })
		expected = slices.DeleteFunc(expected, func(word string) bool { return slices.Contains(words, word) })
		if len(unknown) == 1 && len(expected) == 1 && len(unknown[0]) >= minWordLength &&
			(levenshtein.ComputeDistance(unknown[0], expected[0]) == 1 || slices.Contains(listTranspositions(unknown[0]), expected[0])) {
			codes = append(codes, candidates...)
		}
	}
	if codes == nil { // the one organ that the text names
		for _, word := range words {
			if candidates := v.getCancerNames().byKey[word]; len(candidates) == 1 && len(v.Lineage(candidates[0])) == 1 && !slices.Contains(words, "gall") {
				codes = append(codes, candidates...)
			}
		}
	}
	slices.Sort(codes)
	if codes = slices.Compact(codes); slices.ContainsFunc(codes, func(code string) bool { return v.getTissue(code) != v.getTissue(codes[0]) }) ||
		slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, "met") || word == "secondary" || word == "node" }) {
		return nil
	}
	return codes
}
