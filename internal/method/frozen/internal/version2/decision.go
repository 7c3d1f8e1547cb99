// Package version2 reads and recomputes the saved answers of method version 2, which tools/answer_verifier/method-2.md
// specifies. No new answer uses it, and none of its results or bytes may change.
package version2

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
	"tolvera.example/oncopool/internal/platform/varint"
)

// MethodVersion is the version of this package's answers.
const MethodVersion = 2

var version = &threshold.Version{
	MethodJSON: document.FormatMethod(MethodVersion, threshold.Constants),
	ReasonNotes: map[string]string{
		threshold.ReasonFewPatients: "It has too few patients to be ranked against the most used therapy.",
		threshold.StandingOffTarget: "It is not ranked, because the profile lacks its target and it has under a fifth of the courses.",
	},
}

// Method reads and recomputes the answers of this version.
type Method struct{}

// ReadDecision is a document.DecisionReader.
func (Method) ReadDecision(reader *varint.Reader, q *document.Query) (document.Renderer, error) {
	return version.ReadDecision(reader, q)
}

// Recompute decides on q, with the guidance in its packets document.
func (Method) Recompute(q *document.Query, packetsJSON []byte) (document.Renderer, error) {
	guidance, err := document.ParseGuidance(q, packetsJSON)
	if err != nil {
		return nil, err
	}
	return Decide(q.Sites, q.Therapies, guidance), nil
}

// Decide applies the method. The result has no advice, because no gather uses it.
func Decide(sites []evidence.SiteResult, therapies []string, guidance document.Guidance) *threshold.Decision {
	r, siteTally := &ranking{}, tally.New(MethodVersion, sites, 0)
	r.Classify(r, pooling.FitAdjusted(evidence.ListPackets(sites), len(therapies), guidance.IsSingleStratum), guidance.Standings)
	decision, _ := r.Decide(version, &siteTally, therapies, guidance)
	return decision
}
