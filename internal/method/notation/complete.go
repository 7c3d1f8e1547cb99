package notation

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// Term is a canonical term that completes a user's input.
type Term struct {
	Value string `json:"value"`
	// Label is the full name of a cancer type, or the other spelling that matched.
	Label string `json:"label,omitempty"`
}

// CompleteCancerType returns at most limit cancer types whose code or name contains every word of text, best first.
func CompleteCancerType(v *vocabulary.Vocabulary, text string, limit int) []Term {
	// Such a text is complete. A name that merely contains it can state the opposite, as "nmCRPC" does of "mCRPC".
	if diagnosis, err := parseDiagnosis(v, text); err == nil && statesMoreThanType(v, text) {
		return []Term{{Value: strings.TrimSpace(text), Label: v.GetCancerTypeName(diagnosis.CancerType)}}
	}
	spellings := map[string]string{}
	for name, codes := range getCancerNames(v).ByWords {
		if len(codes) == 1 {
			spellings[name] = codes[0]
		}
	}
	for code := range v.CancerTypes {
		spellings[strings.Join(splitName(code), " ")] = code
	}
	terms := FindCompletions(strings.Join(splitName(text), " "), spellings)
	terms = terms[:min(len(terms), limit)]
	for index, term := range terms {
		terms[index].Label = v.GetCancerTypeName(term.Value)
		// A completion replaces the whole text, and the code of "mCRPC" would omit the castration resistance.
		if term.Label != "" && statesMoreThanType(v, term.Label) {
			terms[index].Value = term.Label
		}
	}
	return terms
}

// statesMoreThanType reports whether text is a diagnosis with a stage, a finding or a qualifier.
func statesMoreThanType(v *vocabulary.Vocabulary, text string) bool {
	diagnosis, err := parseDiagnosis(v, text)
	return err == nil && (diagnosis.Stage != "" || diagnosis.Findings != nil || len(listDiagnosisQualifiers(v, text)) > 0)
}

// CompleteGene returns the genes and markers whose symbol or alias contains text, best first.
func CompleteGene(v *vocabulary.Vocabulary, text string) []Term {
	return FindCompletions(strings.ToUpper(text), v.GeneSpellings)
}

// CompleteVariant returns the variant classes of gene that contain text, best first.
func CompleteVariant(v *vocabulary.Vocabulary, gene, text string) []Term {
	symbol := v.GeneSpellings[strings.ToUpper(strings.TrimSpace(gene))]
	classes, isMarker := profile.MarkerVariants[symbol]
	if !isMarker {
		// "positive" is not offered where it is another spelling of a class.
		classes = strings.Fields("fusion amp loss truncating wildtype negative " + getMutationVariant(symbol) + " " + geneSpecificClasses[symbol])
	}
	terms := FindCompletions(profile.SeparatorRemover.Replace(strings.ToLower(text)), variantSpellings)
	return slices.DeleteFunc(terms, func(term Term) bool { return !slices.Contains(classes, term.Value) })
}

var geneSpecificClasses = map[string]string{
	"EGFR": "exon19del exon20ins viii", "ERBB2": "exon20ins low positive", "MET": "exon14skip", "CD274": "high low positive", "AR": "positive v7",
	"FLT3": "itd tkd", "TERT": "promoter", "MGMT": "methylated unmethylated", "KIT": "exon9 exon11", "CLDN18": "positive", "FOLR1": "positive",
}

// variantSpellings maps the words that complete or correct a variant to their classes.
var variantSpellings = func() map[string]string {
	spellings := map[string]string{"amplification": "amp", "rearrangement": "fusion", "deletion": "loss"}
	for class := range strings.FieldsSeq("mutation positive deficient codeleted exon19del exon20ins exon14skip exon9 exon11 v7") {
		spellings[class] = class
	}
	for class := range generalClasses {
		spellings[class] = class
	}
	return spellings
}()

// FindCompletions returns the terms with a spelling that contains every word of text:
// an exact match first, then prefixes, then the others.
func FindCompletions(text string, spellings map[string]string) []Term {
	text = strings.TrimSpace(text)
	words := strings.Fields(text)
	var matches []string
	for spelling := range spellings {
		if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(spelling, word) }) {
			matches = append(matches, spelling)
		}
	}
	rankMatch := func(spelling string) int {
		switch {
		case spelling == text:
			return 0
		case !strings.HasPrefix(spelling, text):
			return 3
		case strings.EqualFold(spelling, spellings[spelling]):
			return 1
		}
		return 2
	}
	slices.SortFunc(matches, func(a, b string) int { return cmp.Or(rankMatch(a)-rankMatch(b), len(a)-len(b), strings.Compare(a, b)) })
	terms, isListed := []Term{}, map[string]bool{}
	for _, spelling := range matches {
		term := Term{Value: spellings[spelling]}
		if !strings.EqualFold(spelling, term.Value) {
			term.Label = spelling
		}
		if !isListed[term.Value] {
			terms, isListed[term.Value] = append(terms, term), true
		}
	}
	return terms
}
