package answer

import "tolvera.example/oncopool/internal/method/frozen"

// Summary is all that the rest of the program needs of a decision, whatever its method version.
type Summary struct {
	Status string
	// Reasons is empty for a suggestion, and LeadingSet for an escalation.
	Reasons, LeadingSet []string
	// Options is empty before method version 6.
	Options []string
	// RowCount is the number of therapies with figures.
	RowCount              int
	MissingCouldChangeTop bool
	// SiteCoverage is rounded to millionths, and EvidenceCoverage down to the method version's step.
	SiteCoverage, EvidenceCoverage float64
}

// HasFigures reports whether the answer shows any therapy.
func (s *Summary) HasFigures() bool { return s.RowCount > 0 }

// Advice tells a gather what the sites that can still be heard could do. It is in no document and is not stored.
type Advice struct {
	// ShouldWait reports that the sites with CanReply could give figures to an answer that has none,
	// or are likely enough to change its result.
	ShouldWait bool
	// ShedCouldChangeResult reports that the sites with evidence.ReasonShed could give figures or change the result.
	ShedCouldChangeResult bool
	// NeedsWithheld is ShouldWait for the evidence for which sites would pay.
	NeedsWithheld bool
}

func summarizeResult(result *frozen.Result) *Decision {
	return &Decision{Advice: Advice(result.Advice), Frozen: result, Summary: Summary{
		Status: result.Status, Reasons: result.Reasons, LeadingSet: result.ListLeadingSet(),
		RowCount: len(result.Ranking) + len(result.Unranked), MissingCouldChangeTop: result.MissingCouldChangeTop,
		SiteCoverage: result.SiteCoverage, EvidenceCoverage: result.EvidenceCoverage,
	}}
}
