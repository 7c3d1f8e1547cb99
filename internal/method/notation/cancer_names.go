package notation

import (
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"github.com/agnivade/levenshtein"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

func getCancerNames(v *vocabulary.Vocabulary) vocabulary.CancerNames {
	return v.LoadCancerNames(buildCancerNames)
}

// buildCancerNames takes a few milliseconds, so it runs when the first name that is not a code is read.
func buildCancerNames(v *vocabulary.Vocabulary) vocabulary.CancerNames {
	names := vocabulary.CancerNames{ByWords: map[string][]string{}, ByKey: map[string][]string{}, Words: map[string]bool{}, Spellings: profile.NewWordSet("stage triple")}
	for code, entry := range v.CancerTypes {
		words, key := strings.Join(splitName(entry.Name), " "), foldName(entry.Name)
		names.ByWords[words], names.ByKey[key] = append(names.ByWords[words], code), append(names.ByKey[key], code)
	}
	for code, entry := range v.CancerTypes {
		if len(entry.Lineage) == 1 && code != "OTHER" {
			for organ := range strings.SplitSeq(entry.Name, "/") {
				for _, key := range [...]string{foldName(organ), foldName(organ + " cancer"), foldName(organ + " tumor")} {
					if names.ByKey[key] == nil && foldName(organ) != "" {
						names.ByKey[key] = []string{code}
					}
				}
			}
		}
	}
	addName := func(codes []string, name string) {
		if !slices.ContainsFunc(codes, func(code string) bool { return v.Lineage(code) == nil }) {
			names.ByWords[strings.Join(splitName(name), " ")] = codes
			names.ByKey[foldName(name)] = codes
		}
	}
	for code, entry := range v.CancerTypes {
		for _, retiredCode := range entry.RetiredCodes {
			addName([]string{code}, retiredCode)
		}
	}
	for _, kind := range [...]string{"", "?"} {
		for codes, name := range iterateNameEntries(kind) {
			addName(codes, name)
		}
	}
	for _, derive := range [...]func(*vocabulary.Vocabulary, map[string][]string) map[string][]string{deriveSynonyms, deriveSubtypeNames} {
		for key, codes := range derive(v, names.ByKey) {
			slices.Sort(codes)
			if names.ByKey[key] == nil {
				names.ByKey[key] = slices.Compact(codes)
			}
		}
	}
	delete(names.ByWords, "")
	delete(names.ByKey, "")
	for key := range names.ByKey {
		maps.Copy(names.Words, profile.NewWordSet(key))
	}
	for _, text := range append(slices.Collect(maps.Keys(names.ByWords)), cancerNamesText) {
		for _, word := range longWordPattern.FindAllString(text, -1) {
			names.Spellings[word] = true
		}
	}
	return names
}

// deriveSynonyms returns the codes of each of the synonyms in "Solitary Fibrous Tumor/Hemangiopericytoma",
// and of a name without its parenthesis.
func deriveSynonyms(v *vocabulary.Vocabulary, _ map[string][]string) map[string][]string {
	codesByKey := map[string][]string{}
	for code, entry := range v.CancerTypes {
		key := foldName(parenthesisPattern.ReplaceAllString(entry.Name, ""))
		codesByKey[key] = append(codesByKey[key], code)
		// In "Myxoid/Round-Cell Liposarcoma", the slash separates words and not names.
		if names := strings.Split(entry.Name, "/"); !slices.ContainsFunc(names, func(name string) bool { return !tumorNamePattern.MatchString(name) }) {
			for _, name := range names {
				codesByKey[foldName(name)] = append(codesByKey[foldName(name)], code)
			}
		}
	}
	return codesByKey
}

var (
	tumorNamePattern   = lazyregexp.New(`(?:oma| Tumor)$`)
	parenthesisPattern = lazyregexp.New(` \([^()]+\)`)
)

// deriveSubtypeNames adds the words that distinguish a type from an ancestor, such as "malignant" or
// "activated B-cell", to every other name of that ancestor.
func deriveSubtypeNames(v *vocabulary.Vocabulary, known map[string][]string) map[string][]string {
	keysByCode, codesByKey := map[string][]string{}, map[string][]string{}
	for key, codes := range known {
		if len(codes) == 1 {
			keysByCode[codes[0]] = append(keysByCode[codes[0]], key)
		}
	}
	for code, entry := range v.CancerTypes {
		words := spellName(entry.Name)
		for index, ancestor := range entry.Lineage[1:max(len(entry.Lineage)-1, 1)] {
			ancestorWords := spellName(v.GetCancerTypeName(ancestor))
			if len(subtractWords(ancestorWords, words)) > 0 && (index > 0 || !strings.HasSuffix(entry.Name, " Type")) {
				continue
			}
			for _, ancestorKey := range keysByCode[ancestor] {
				key := joinNameKey(append(subtractWords(words, ancestorWords), strings.Fields(ancestorKey)...))
				codesByKey[key] = append(codesByKey[key], code)
			}
		}
	}
	return codesByKey
}

// findCancerTypes returns the codes that text can mean.
func findCancerTypes(v *vocabulary.Vocabulary, text string) []string {
	code := strings.ToUpper(text)
	switch {
	case code == "MBC" && text != code: // OncoTree's MBC is metaplastic, and a clinician's mBC is metastatic
		return []string{"BREAST", "MBC"}
	case text == "pNET": // OncoTree's PNET is a brain tumor
		return []string{"PANET", "PNET"}
	case len(text) > 2 && text[:1] != code[:1] && text[1:] == code[1:] && strings.ContainsAny(text[:1], "ame") && (homonymCodes[code] || v.Lineage(code[1:]) != nil) && v.Lineage(code) != nil:
		return nil // the first letter of "mPC" and "aBC" means metastatic or advanced
	case v.Lineage(code) != nil:
		return v.Lineage(code)[:1]
	case len(text) > maxDiagnosisLength:
		return nil
	}
	if len(text) > 3 && text[0] == 'm' && text[1:] == code[1:] { // mCRC
		text = "metastatic " + text[1:]
	}
	if codes := getCancerNames(v).ByWords[strings.Join(splitName(text), " ")]; codes != nil {
		return codes
	}
	if codes := findModifiedName(v, text); len(codes) > 0 {
		if inSituPattern.MatchString(v.GetCancerTypeName(codes[0])) && invasivePattern.MatchString(strings.Join(splitName(text), " ")) {
			return nil
		}
		return codes
	}
	if name := pluralPattern.ReplaceAllString(spreadPattern.ReplaceAllString(removeGradeDetails(text), ""), "$1"); len(name) < len(text) {
		return findCancerTypes(v, name)
	}
	return findAbbreviatedName(v, text)
}

// removeGradeDetails reduces each grade in text to a modifier, such as "grade 2" or "gleason".
func removeGradeDetails(text string) string {
	return gradePattern.ReplaceAllString(gleasonPattern.ReplaceAllString(text, "gleason"), "${1}grade$2")
}

const metastaticSitePattern = `(?:multiple|bulky|extensive|solitary|distant|synchronous|widespread|and|the|liver|hepatic|lungs?|pulmonary|bones?|osseous|brain|cns|leptomeningeal|peritoneal|peritoneum|pleural?|adrenal|nodal|lymph nodes?)`

var (
	// spreadPattern matches a final phrase about a tumor's spread. It is no modifier, because its organs must not select the code.
	spreadPattern = lazyregexp.New(`(?i),? (?:with (?:(?:` + metastaticSitePattern + `,? )*(?:metastas[ei]s|mets|carcinomatosis)|(?:lymphovascular|vascular|perineural) invasion|(?:lymph node|nodal) involvement)|` +
		`(?:metastatic|with metastas[ei]s) to(?:,? ` + metastaticSitePattern + `)+)$`)
	// gradePattern matches a grade with its system and scale, as in "Nottingham grade II (of III)". The groups are its level and number.
	gradePattern = lazyregexp.New(`(?i)\b((?:low|intermediate|high)[ -])?(?:(?:nottingham|combined|histologic(?:al)?|nuclear|modified|sbr|bloom[ -]richardson|fuhrman|who/isup|isup|figo|fnclcc) )*` +
		`grade( (?:[1-4]|IV|I{1,3})\b)?(?: of (?:3|4|III|IV)\b| \(of (?:3|III)\))?(?: \((?:\d\+\d\+\d ?= ?\d|score \d(?:/9)?)\))?`)
	inSituPattern = lazyregexp.New(`(?i)in situ`)
	// invasivePattern matches the words of splitName with which a text names an invasive or a second tumor beside one in situ.
	invasivePattern = lazyregexp.New(`\b(?:invasive|infiltrating|metastatic|and|with)\b|(?:carcinoma|cancer)\b.*(?:carcinoma|cancer)\b`)
	pluralPattern   = lazyregexp.New(`\b([A-Z]{3,})s\b`) // GISTs
	// gleasonPattern matches the grades of prostate cancer, which select no code.
	gleasonPattern = lazyregexp.New(`(?i)\bgleason(?: score| grade| sum)?(?::| of)? ?(?:[3-5] ?\+ ?[3-5](?: ?= ?\d\d?)?|\d\d?(?: ?\([3-5] ?\+ ?[3-5]\))?)|\b(?:isup )?grade group [1-5]\b`)
)

// findAbbreviatedName reads a name that repeats itself in parentheses, as in "Lung Adenocarcinoma (LUAD)".
func findAbbreviatedName(v *vocabulary.Vocabulary, text string) []string {
	name, rest, hasParenthesis := strings.Cut(text, "(")
	abbreviation, rest, _ := strings.Cut(rest, ")")
	if !hasParenthesis || strings.ContainsAny(abbreviation+rest, "()") {
		return nil
	}
	name += rest
	if len(abbreviation) > 3 && strings.HasPrefix(strings.ToLower(name), "metastatic") && v.Lineage(abbreviation) == nil { // MCRC
		abbreviation = strings.TrimPrefix(abbreviation, "M")
	}
	outer, inner := findCancerTypes(v, strings.TrimSpace(name)), findCancerTypes(v, strings.TrimSpace(abbreviation))
	var initials strings.Builder
	for _, word := range splitName(name) {
		initials.WriteByte(word[0])
	}
	switch {
	case len(abbreviation) > 1 && strings.Contains(initials.String(), strings.ToLower(abbreviation)): // SS is another code in "synovial sarcoma (SS)"
		return outer
	case len(inner) == 0 && canAbbreviateCarcinoma(v, abbreviation, name):
		return outer
	case len(outer) != 1 || len(inner) != 1:
	case slices.Contains(v.Lineage(outer[0]), inner[0]):
		return outer
	case slices.Contains(v.Lineage(inner[0]), outer[0]) && inner[0] != "MBC":
		return inner
	}
	return nil
}

// canAbbreviateCarcinoma reports whether abbreviation ends in the C of "carcinoma", has only letters of name in their order,
// and is no stage or finding, as in "intrahepatic cholangiocarcinoma (ICC)".
func canAbbreviateCarcinoma(v *vocabulary.Vocabulary, abbreviation, name string) bool {
	name = strings.ToUpper(name)
	for _, letter := range abbreviation {
		var hasLetter bool
		_, name, hasLetter = strings.Cut(name, string(letter))
		if !hasLetter {
			return false
		}
	}
	return len(abbreviation) > 2 && strings.HasSuffix(abbreviation, "C") && !stagePattern.MatchString(abbreviation) &&
		!v.IsListedGene(abbreviation) && loadLexicon()[abbreviation] == nil
}

// suggestCancerTypes returns the codes that the unknown text may be a typing error of. Importers prefill the first,
// so none is of another organ: a code may only have two letters swapped or one doubled, and a name one letter changed in one long word.
func suggestCancerTypes(v *vocabulary.Vocabulary, text string) (codes []string) {
	if len(text) > profile.MaxTermLength {
		return nil
	}
	// ICD-10's "malignant neoplasm of colon" gives no histology, so the organ's usual one is suggested and not assumed.
	if organ, isTopography := strings.CutPrefix(strings.ToLower(text), "malignant neoplasm of "); isTopography {
		if usual := findCancerTypes(v, organ+" cancer"); len(usual) == 1 {
			return slices.Clone(usual)
		}
	}
	upper := strings.ToUpper(text)
	for _, code := range append(profile.ListTranspositions(upper), string(slices.Compact([]byte(upper)))) {
		if len(code) >= 4 && code != upper && v.Lineage(code) != nil && strings.EqualFold(code[:1], text[:1]) {
			codes = append(codes, code)
		}
	}
	const minWordLength = 6
	words := strings.Fields(foldName(text))
	for key, candidates := range getCancerNames(v).ByKey {
		if strings.Count(key, " ")+1 != len(words) {
			continue
		}
		expected := strings.Fields(key)
		unknown := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(expected, word) })
		expected = slices.DeleteFunc(expected, func(word string) bool { return slices.Contains(words, word) })
		if len(unknown) == 1 && len(expected) == 1 && len(unknown[0]) >= minWordLength &&
			(levenshtein.ComputeDistance(unknown[0], expected[0]) == 1 || slices.Contains(profile.ListTranspositions(unknown[0]), expected[0])) {
			codes = append(codes, candidates...)
		}
	}
	if codes == nil { // the one organ that the text names
		for _, word := range words {
			if candidates := getCancerNames(v).ByKey[word]; len(candidates) == 1 && len(v.Lineage(candidates[0])) == 1 && !slices.Contains(words, "gall") {
				codes = append(codes, candidates...)
			}
		}
	}
	slices.Sort(codes)
	codes = slices.Compact(codes)
	if slices.ContainsFunc(codes, func(code string) bool { return v.GetTissue(code) != v.GetTissue(codes[0]) }) ||
		slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, "met") || word == "secondary" || word == "node" }) {
		return nil
	}
	return codes
}
