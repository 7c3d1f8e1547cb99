package document

// Values of Outcome.Status.
const (
	StatusSuggestion           = "suggestion"
	StatusInsufficientEvidence = "insufficient_evidence"
)

// Values of Outcome.Reasons, in the order in which an answer lists them.
const (
	ReasonSiteCoverage        = "site_coverage"
	ReasonEvidenceCoverage    = "evidence_coverage"
	ReasonBudgetExhausted     = "budget_exhausted"
	ReasonDecisiveSiteMissing = "decisive_site_missing"
	ReasonTooFewSites         = "too_few_sites"
	ReasonTooFewPatients      = "too_few_patients"
	ReasonNoClearBenefit      = "no_clear_benefit"
)

// Values of Outcome.Separation. An escalation has SeparationNone.
const (
	SeparationClear = "clear"
	SeparationClose = "close"
	SeparationNone  = "none"
)

// EscalationMessage is the message of every answer without a suggestion.
const EscalationMessage = "insufficient evidence, escalate"

// Outcome is the part of a decision that every method version has.
type Outcome struct {
	Status string
	// Reasons is empty for a suggestion.
	Reasons               []string
	Separation            string
	MissingCouldChangeTop bool
	// SiteCoverage is rounded to millionths, and EvidenceCoverage down to the method version's step.
	SiteCoverage, EvidenceCoverage float64
}

// GetOutcome returns o. It implements a part of Renderer.
func (o *Outcome) GetOutcome() *Outcome { return o }

// ListWarnings implements Renderer for a method that has no warnings of its own.
func (*Outcome) ListWarnings(q *Query) []Warning { return q.Warnings }

// Failures holds the conditions from which the reasons of an escalation follow.
type Failures struct {
	IsSiteCoverageLow, IsEvidenceCoverageLow, HasBudgetRefusal, IsDecisiveSiteMissing bool
	HasTooFewSites, HasTooFewPatients, HasNoBenefit                                   bool
}

// AllowFigures reports whether an answer with these conditions shows therapies.
func (f Failures) AllowFigures() bool {
	isCoverageLow := f.IsSiteCoverageLow || f.IsEvidenceCoverageLow || f.IsDecisiveSiteMissing
	return !isCoverageLow && !f.HasTooFewSites && !f.HasTooFewPatients
}

// ListReasons returns the value of Outcome.Reasons.
func (f Failures) ListReasons() (reasons []string) {
	for _, check := range [...]struct {
		reason    string
		isFailing bool
	}{
		{ReasonSiteCoverage, f.IsSiteCoverageLow},
		{ReasonEvidenceCoverage, f.IsEvidenceCoverageLow},
		{ReasonBudgetExhausted, f.HasBudgetRefusal && (f.IsSiteCoverageLow || f.IsEvidenceCoverageLow || f.IsDecisiveSiteMissing || f.HasTooFewSites)},
		{ReasonDecisiveSiteMissing, f.IsDecisiveSiteMissing},
		{ReasonTooFewSites, f.HasTooFewSites},
		{ReasonTooFewPatients, f.HasTooFewPatients},
		{ReasonNoClearBenefit, f.HasNoBenefit},
	} {
		if check.isFailing {
			reasons = append(reasons, check.reason)
		}
	}
	return reasons
}

// ComputeSiteCoverage returns the value of Outcome.SiteCoverage, which is 0 without sites.
func ComputeSiteCoverage(heardSiteCount, siteCount int) float64 {
	return RoundToMillionths(float64(heardSiteCount) / float64(max(siteCount, 1)))
}
