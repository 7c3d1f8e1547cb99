// Package notation parses report text, diagnoses, stages and lines into the canonical values of package profile.
package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// NonAlterationReason says why a recognized item of a report is not a finding.
type NonAlterationReason string

// The reasons of a NonAlteration.
const (
	ReasonSynonymous NonAlterationReason = "synonymous" // the protein is unchanged
	ReasonBenign     NonAlterationReason = "benign"     // also likely benign, passenger and polymorphism
	ReasonUncertain  NonAlterationReason = "uncertain"  // uncertain significance, or an equivocal result
	ReasonFailed     NonAlterationReason = "failed"     // the test failed, is pending or was not done
	ReasonAbsent     NonAlterationReason = "absent"     // one alteration was not found, which says nothing about the rest of its gene
)

// NonAlteration is an item that was understood and is neither an alteration nor a normal result.
// As an error, it is what Vocabulary.NormalizeBiomarker returns for such an item.
type NonAlteration struct { //nolint:errname // It is mainly an item of ParsedFindings.
	Text   string              `json:"text"`
	Reason NonAlterationReason `json:"reason" enum:"synonymous,benign,uncertain,failed,absent"`
}

func (n *NonAlteration) Error() string {
	return profile.QuoteTerm(n.Text) + " is not a finding: " + reasonDescriptions[n.Reason]
}

// ParsedFindings accounts for every item of a text: each is in exactly one list.
type ParsedFindings struct {
	Findings       []profile.Biomarker // canonical alterations and explicit normal results, in text order
	NonAlterations []NonAlteration
	Errors         []*profile.FieldError // items that were not understood; Text holds the item
	// mutationDenials are the clauses that deny only the mutations of a gene. Another text can give that gene an amplification.
	mutationDenials []clause
}

var reasonDescriptions = map[NonAlterationReason]string{
	ReasonSynonymous: "the change is synonymous",
	ReasonBenign:     "the variant is benign",
	ReasonUncertain:  "the result is equivocal or of uncertain significance",
	ReasonFailed:     "the test has no result",
	ReasonAbsent:     "it excludes an alteration, and does not say that a gene is normal",
}

// MaxStatementLength is the limit in bytes of the text between two statement separators.
const MaxStatementLength = 1024

// maxErrorCount bounds the time spent on suggestions for one text.
const maxErrorCount = 64

// maxStatementCount is above the findings that a course can have, and bounds the comparisons between statements.
const maxStatementCount = 4096

// ParseFindings reads free text with any number of findings. A symbol that is neither HGNC's nor in the vocabulary
// is a gene if isKnownGene reports it. If that is nil, as in an import, it is one only as "SYMBOL:protein change".
func ParseFindings(v *vocabulary.Vocabulary, text string, isKnownGene func(string) bool) ParsedFindings {
	if findings := parseCanonicalAlterations(v, text); findings != nil {
		return ParsedFindings{Findings: mergeCodeletion(findings)}
	}
	if isKnownGene == nil {
		text = removeEmptyVariants(v, text)
	}
	return parseText(v, text, isKnownGene).collectResults()
}

// mutationListPattern matches a case file's list of GENE:protein change, in which a change can be empty.
var mutationListPattern = lazyregexp.New(`^(?:[A-Z][\w.-]*:(?:[^;\s\d]*\d[^;\s]*)?(?:;|$))+$`)

// removeEmptyVariants rewrites "TP53:" as "TP53" in a list of mutations, which is how a mutation file's row without a protein
// change is exported. In any other text, it is a field that was not filled in.
func removeEmptyVariants(v *vocabulary.Vocabulary, text string) string {
	if !strings.Contains(text+";", ":;") || !strings.Contains(text, ";") || !mutationListPattern.MatchString(text) {
		return text
	}
	items := strings.Split(text, ";")
	for index, item := range items {
		if symbol, isEmpty := strings.CutSuffix(item, ":"); isEmpty && v.FindGene(symbol) == symbol && profile.MarkerVariants[symbol] == nil && slices.ContainsFunc(items, isCompactText) {
			items[index] = symbol
		}
	}
	return strings.Join(items, ";")
}

// parseCanonicalAlterations is the fast path for a list of GENE:variant without a normal result. It returns nil for any other text.
func parseCanonicalAlterations(v *vocabulary.Vocabulary, text string) (findings []profile.Biomarker) {
	for item := range strings.SplitSeq(text, ";") {
		gene, variant, hasColon := strings.Cut(item, ":")
		finding := profile.Biomarker{Gene: v.GeneSpellings[gene], Variant: variant}
		if finding.Gene == "" || hasColon && variant == "" || !isCanonicalVariant(finding.Gene, variant) || !finding.IsAlteration() {
			return nil
		}
		findings = append(findings, finding)
	}
	return findings
}
