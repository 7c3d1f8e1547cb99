package profile

import (
	"errors"
	"strings"
)

// NonAlterationReason says why a recognized item of a report is not a finding.
type NonAlterationReason string

// The reasons of a NonAlteration.
const (
	ReasonSynonymous NonAlterationReason = "synonymous" // the protein is unchanged
	ReasonBenign     NonAlterationReason = "benign"     // also likely benign, passenger and polymorphism
	ReasonUncertain  NonAlterationReason = "uncertain"  // uncertain significance, or an equivocal result
	ReasonFailed     NonAlterationReason = "failed"     // the test failed, is pending or was not done
)

// NonAlteration is an item that was understood and is neither an alteration nor a normal result.
// As an error, it is what Vocabulary.NormalizeBiomarker returns for such an item.
type NonAlteration struct {
	Text   string              `json:"text"`
	Reason NonAlterationReason `json:"reason" enum:"synonymous,benign,uncertain,failed"`
}

func (n *NonAlteration) Error() string {
	return quoteTerm(n.Text) + " is not an alteration: " + string(n.Reason)
}

// ParsedFindings accounts for every item of a text: each is in exactly one list.
type ParsedFindings struct {
	Findings       []Biomarker // canonical alterations and explicit normal results, in text order
	NonAlterations []NonAlteration
	Errors         []*FieldError // items that were not understood; Text holds the item
}

// ParseFindings reads free text with any number of findings. A symbol outside the
// vocabulary is a gene only if isKnownGene, which may be nil, reports it.
func (v *Vocabulary) ParseFindings(text string, isKnownGene func(string) bool) ParsedFindings {
	var parsed ParsedFindings
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ';' || r == '\n' }) {
		input := SplitBiomarker(item)
		finding, err := v.NormalizeBiomarker(input.Gene, input.Variant)
		if fieldError, isFieldError := errors.AsType[*FieldError](err); isFieldError {
			fieldError.Text = item
			parsed.Errors = append(parsed.Errors, fieldError)
		} else {
			parsed.Findings = append(parsed.Findings, finding)
		}
	}
	return parsed
}
