package api

import (
	"cmp"
	"context"
	"regexp"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

type findingsRequest struct {
	Text string `json:"text" maxLength:"8192" example:"EGFR exon 19 deletion; ALK, ROS1: negative" doc:"Findings as a report writes them."`
}

// findingsResponse accounts for every item of the text.
type findingsResponse struct {
	Findings       []rankedFinding         `json:"findings" doc:"In canonical form and in the order of the text."`
	NonAlterations []profile.NonAlteration `json:"non_alterations" doc:"Items that were understood and do not belong in a profile."`
	Errors         []findingError          `json:"errors" doc:"Items that were not understood."`
}

type rankedFinding struct {
	profile.Biomarker
	Rank int `json:"rank" doc:"Match the two findings of lowest rank, and send the others as context."`
}

type findingError struct {
	Text        string   `json:"text"`
	Message     string   `json:"message"`
	Suggestions []string `json:"suggestions,omitempty" doc:"Corrected forms of text."`
}

func (s *server) parseFindings(_ context.Context, input *struct{ Body findingsRequest }) (*output[findingsResponse], error) {
	genes := geneLookup{backend: s.Backend}
	parsed := s.GetDefinitions().Active.Vocabulary.ParseFindings(input.Body.Text, genes.isKnownGene)
	response := findingsResponse{[]rankedFinding{}, append([]profile.NonAlteration{}, parsed.NonAlterations...), []findingError{}}
	for _, finding := range parsed.Findings {
		response.Findings = append(response.Findings, rankedFinding{finding, s.GetDefinitions().Active.RankFinding(finding)})
	}
	for _, invalid := range parsed.Errors {
		response.Errors = append(response.Errors, findingError{invalid.Text, invalid.Message, listCorrections(invalid)})
	}
	return &output[findingsResponse]{response}, genes.err
}

// listCorrections returns invalid.Text with its unknown term replaced by each suggestion.
func listCorrections(invalid *profile.FieldError) (corrections []string) {
	pattern := regexp.MustCompile("(?i)" + regexp.QuoteMeta(strings.ToValidUTF8(invalid.Term, "")))
	if location := pattern.FindStringIndex(invalid.Text); location != nil && invalid.Term != "" {
		for _, suggestion := range invalid.Suggestions {
			corrections = append(corrections, invalid.Text[:location[0]]+suggestion+invalid.Text[location[1]:])
		}
	}
	return corrections
}

// geneLookup adapts Backend.IsKnownGene to the profile package, and keeps its first error.
type geneLookup struct {
	backend Backend
	err     error
}

func (l *geneLookup) isKnownGene(gene string) bool {
	isKnown, err := l.backend.IsKnownGene(gene)
	l.err = cmp.Or(l.err, err)
	return isKnown
}
