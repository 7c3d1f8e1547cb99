package version3

import (
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
	"tolvera.example/oncopool/internal/platform/varint"
)

var version = &threshold.Version{
	MethodJSON: document.FormatMethod(MethodVersion, slices.Concat(threshold.Constants, addedConstants)),
	ReasonNotes: map[string]string{
		threshold.ReasonFewPatients: "It has too few patients or sites to be ranked against the most used therapy.",
		threshold.StandingOffTarget: "It is not ranked, because the matched biomarkers lack its target.",
	},
}

// decision is a document.Decision.
type decision struct {
	*threshold.Decision
	// hasSingleSiteTherapy is ranking.hasSingleSiteTherapy in an answer with figures.
	hasSingleSiteTherapy bool
}

func newDecision(d *threshold.Decision, therapies []string, hasSingleSiteTherapy bool) *decision {
	switch {
	case lacksUsualTherapy(d, therapies):
		d.Explanation = "No therapy is suggested. The matched biomarkers lack the usual target of this cancer type."
	case hasSingleSiteTherapy:
		d.Explanation = "No therapy is suggested. Many of the patients received a therapy that only one site gave, whose results cannot be shown."
	}
	return &decision{d, hasSingleSiteTherapy}
}

// lacksUsualTherapy is ranking.lacksUsualTherapy for a decision with figures and without a suggestion.
func lacksUsualTherapy(d *threshold.Decision, therapies []string) bool {
	return slices.Contains(d.Guidance.Standings, StandingPresumedTarget) && !slices.ContainsFunc(d.Unranked, func(row document.Row) bool {
		return row.Reason == document.ReasonNoClearBenefit && d.Guidance.Standings[slices.Index(therapies, row.Therapy)] == StandingPresumedTarget
	})
}

func (d *decision) AppendStored(buffer []byte, q *document.Query) []byte {
	return document.AppendFlag(d.Decision.AppendStored(buffer, q), d.hasSingleSiteTherapy)
}

// Method reads and recomputes the answers of this version.
type Method struct{}

// ReadDecision is a document.DecisionReader.
func (Method) ReadDecision(reader *varint.Reader, q *document.Query) (document.Renderer, error) {
	d, err := version.ReadDecision(reader, q)
	if err != nil {
		return nil, err
	}
	return newDecision(d, q.Therapies, reader.ReadUint() != 0), nil
}

// Recompute decides on q, with the guidance in its packets document.
func (Method) Recompute(q *document.Query, packetsJSON []byte) (document.Renderer, error) {
	guidance, err := document.ParseGuidance(q, packetsJSON)
	if err != nil {
		return nil, err
	}
	return new(FitCache).Decide(q.Sites, q.Therapies, guidance), nil
}
