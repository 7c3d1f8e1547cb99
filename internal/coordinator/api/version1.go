package api

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/profile"
)

// findVersion1Record returns the version 1 answer that a query repeats, or nil. It is for an input that
// is refused now: the first release accepted terms, such as a synonymous change, that have no canonical form any more.
func (s *server) findVersion1Record(ctx context.Context, query Query, input *profileInput) *answer.Record {
	line, err := profile.NormalizeLine(string(input.Line))
	if err != nil || input.Endpoint != "" {
		return nil
	}
	// With half of the timeout, the refusal still reaches the client while the store is unavailable.
	ctx, cancel := context.WithTimeout(ctx, query.Timeout/2)
	defer cancel()
	record, err := s.Backend.Get(ctx, query.ID)
	if err != nil || record.Inputs.Profile.Endpoint != "" || record.Inputs.Hospital != query.Principal.Hospital ||
		!slices.Equal(s.listTerms(record.Inputs.Profile), s.listTerms(input.toProfile(line))) {
		return nil
	}
	return record
}

// listTerms returns the sorted terms of p in lower case, each in its canonical form if it has one.
func (s *server) listTerms(p profile.Profile) []string {
	vocabulary := s.GetDefinitions().Active.Vocabulary
	if code, err := vocabulary.NormalizeCancerType(p.CancerType); err == nil {
		p.CancerType = code
	}
	if stage, err := profile.NormalizeStage(p.Stage); err == nil {
		p.Stage = stage
	}
	terms := []string{"cancer_type " + p.CancerType, "stage " + p.Stage, "line " + strconv.Itoa(min(p.Line, profile.MaxLine))}
	for _, therapy := range p.PriorTherapies {
		terms = append(terms, "prior_therapies "+therapy)
	}
	for field, findings := range map[string][]profile.Biomarker{"biomarkers ": p.Biomarkers, "context ": p.Context} {
		for _, finding := range findings {
			if canonical, err := vocabulary.NormalizeBiomarker(finding.Gene, finding.Variant); err == nil {
				finding = canonical
			}
			terms = append(terms, field+finding.String())
		}
	}
	for index, term := range terms {
		terms[index] = strings.ToLower(term)
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}
