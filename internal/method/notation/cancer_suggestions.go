package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"github.com/agnivade/levenshtein"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

var longWordPattern = lazyregexp.New(`\b[A-Za-z]{4,}\b`)

var symbolWordPattern = lazyregexp.New(`\b[A-Z][A-Z\d]{2,}\b`)

// suggestDiagnoses returns replacements for the whole of text, which is no diagnosis. None omits a stage
// or a finding of text. codes are the suggestions for its name.
func suggestDiagnoses(v *vocabulary.Vocabulary, text string, codes []string) []string {
	if len(text) > maxDiagnosisLength {
		return nil
	}
	if corrections := correctMisspeltWord(v, text); corrections != nil {
		return corrections
	}
	name, stage := cutStage(text)
	words, _ := scanWords(v, foldCharacters(name), nil)
	if location := findUnknownSymbol(v, text); location != nil && containsKind(words, resultToken, classToken) {
		return correctSymbol(v, text, location)
	}
	if stage == "" && namedStagePattern.MatchString(text) || tripleNegativePattern.MatchString(text) || containsKind(words, geneToken, pairToken) && len(words) > 1 && findCancerTypes(v, name) == nil {
		return nil
	}
	for index := range codes {
		if stage != "" {
			codes[index] += ", stage " + stage
		}
	}
	return codes
}

// findUnknownSymbol returns the location of the first word of text that has the form of a gene symbol and no meaning, or nil.
func findUnknownSymbol(v *vocabulary.Vocabulary, text string) []int {
	for _, location := range symbolWordPattern.FindAllStringIndex(text, -1) {
		if !isKnownDiagnosisWord(v, text[location[0]:location[1]]) {
			return location
		}
	}
	return nil
}

// correctSymbol returns the diagnoses that differ from text by a transposition in the gene symbol at location.
func correctSymbol(v *vocabulary.Vocabulary, text string, location []int) (corrections []string) {
	for _, symbol := range profile.ListTranspositions(text[location[0]:location[1]]) {
		if corrected := text[:location[0]] + symbol + text[location[1]:]; v.GeneSpellings[symbol] != "" && statesMoreThanType(v, corrected) {
			corrections = append(corrections, corrected)
		}
	}
	return corrections
}

func isKnownDiagnosisWord(v *vocabulary.Vocabulary, word string) bool {
	upper := strings.ToUpper(word)
	return getCancerNames(v).Spellings[strings.ToLower(word)] || loadLexicon()[upper] != nil || v.IsListedGene(strings.ToLower(word)) || v.Lineage(upper) != nil
}

// correctMisspeltWord returns the diagnoses that differ from text by one letter of its first unknown word.
// One that states only a cancer type is given as its code.
func correctMisspeltWord(v *vocabulary.Vocabulary, text string) (corrections []string) {
	known := getCancerNames(v).Spellings
	for _, location := range longWordPattern.FindAllStringIndex(text, -1) {
		before, word, after := text[:location[0]], strings.ToLower(text[location[0]:location[1]]), text[location[1]:]
		if isKnownDiagnosisWord(v, word) {
			continue
		}
		var tissues []string
		for _, candidate := range listNearWords(word, known) {
			corrected := before + candidate + after
			if diagnosis, err := parseDiagnosis(v, corrected); err == nil {
				if !statesMoreThanType(v, corrected) {
					corrected = diagnosis.CancerType
				}
				corrections, tissues = append(corrections, corrected), append(tissues, v.GetTissue(diagnosis.CancerType))
			}
		}
		if len(slices.Compact(tissues)) > 1 {
			return nil
		}
		return slices.Compact(corrections)
	}
	return nil
}

// listNearWords returns, sorted, the long words of known that start like word and differ by one letter or a transposition.
func listNearWords(word string, known map[string]bool) (near []string) {
	const minWordLength = 5
	transpositions := profile.ListTranspositions(word)
	for candidate := range known {
		if candidate[0] == word[0] && len(candidate) >= max(minWordLength, len(word)-1) && len(candidate) <= len(word)+1 &&
			(levenshtein.ComputeDistance(word, candidate) == 1 || slices.Contains(transpositions, candidate)) {
			near = append(near, candidate)
		}
	}
	slices.Sort(near)
	return near
}
