package profile

import (
	"cmp"
	"slices"
	"strings"
)

// Term is a canonical term that completes a user's input.
type Term struct {
	Value string `json:"value"`
	// Label is the full name of a cancer type, or the other spelling that matched.
	Label string `json:"label,omitempty"`
}

// CompleteCancerType returns the cancer types whose code or name contains every word of text, best first.
func (v *Vocabulary) CompleteCancerType(text string) []Term {
	terms := findCompletions(strings.ToUpper(text), v.cancerTypeSpellings)
	for index := range terms {
		terms[index].Label = v.GetCancerTypeName(terms[index].Value)
	}
	return terms
}

// CompleteGene returns the genes and markers whose symbol or alias contains text, best first.
func (v *Vocabulary) CompleteGene(text string) []Term {
	return findCompletions(strings.ToUpper(text), v.geneSpellings)
}

// CompleteVariant returns the variant classes of gene that contain text, best first.
func (v *Vocabulary) CompleteVariant(gene, text string) []Term {
	symbol := v.geneSpellings[strings.ToUpper(strings.TrimSpace(gene))]
	classes, isMarker := markerVariants[symbol]
	if !isMarker {
		classes = strings.Fields("fusion amp loss truncating wildtype positive negative " + geneSpecificClasses[symbol])
	}
	terms := findCompletions(separatorRemover.Replace(strings.ToLower(text)), classSpellings)
	return slices.DeleteFunc(terms, func(term Term) bool { return !slices.Contains(classes, term.Value) })
}

var geneSpecificClasses = map[string]string{
	"EGFR": "exon19del exon20ins viii", "ERBB2": "exon20ins low", "MET": "exon14skip", "CD274": "high low",
	"FLT3": "itd", "TERT": "promoter", "MGMT": "methylated unmethylated",
}

// CompleteTherapy returns the network's therapies whose name contains text, best first.
func (d *Definition) CompleteTherapy(text string) []Term {
	spellings := map[string]string{}
	for _, therapy := range d.Therapies {
		for drug, class := range drugClasses {
			if class == therapy.Name && drug != class {
				spellings[drug] = class
			}
		}
	}
	for _, therapy := range d.Therapies {
		spellings[strings.ToLower(therapy.Name)] = therapy.Name
	}
	return findCompletions(strings.ToLower(text), spellings)
}

// findCompletions returns the terms with a spelling that contains every word of text:
// an exact match first, then prefixes, then the others.
func findCompletions(text string, spellings map[string]string) []Term {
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
