package frozen

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/method/frozen/internal/suggestion"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/method/frozen/internal/version3"
)

// The arguments and the result of a decision by method 5.
type (
	// Inputs holds everything that the decision depends on.
	Inputs = suggestion.Inputs
	// Guidance is what the clinical rules say about the therapies of Inputs.
	Guidance = suggestion.Guidance
	// Assessment is an element of Guidance.Assessments.
	Assessment = suggestion.Assessment
	// FitCache has the method Decide. It reuses its last fit while the same sites have packets.
	FitCache = suggestion.FitCache
	// SumCache is FitCache.Sums, which the queries of one profile can share.
	SumCache = posterior.SumCache
	// Decision is the result of FitCache.Decide.
	Decision = document.Decision
)

// ListTherapyNames returns the elements of therapies whose bit is set in mask.
func ListTherapyNames(mask uint64, therapies []string) []string {
	return document.TherapySet(mask).ListNames(therapies)
}

// DescribeUnstatedTarget returns the sentence of a headline that escalates because the profile is silent on genes.
func DescribeUnstatedTarget(genes string) string { return suggestion.DescribeUnstatedTarget(genes) }

// DecidePendingCoverage returns nil unless the evidence coverage is not met yet and still can be.
// A decision would then only advise to wait, so the result has just that advice and the coverages.
func DecidePendingCoverage(sites []evidence.SiteResult) *Result {
	sums := tally.New(suggestion.MethodVersion5, sites, 0)
	if !sums.IsEvidenceCoveragePending() {
		return nil
	}
	result := sums.NewEscalation()
	result.ShouldWait = true
	return &result
}

// The studies compare each method with method 3.
type (
	// Version3Guidance is Guidance for method 3.
	Version3Guidance = document.Guidance
	// Version3FitCache is FitCache for method 3.
	Version3FitCache = version3.FitCache
)

// The standings that only Version3Guidance has.
const (
	StandingPresumedTarget = version3.StandingPresumedTarget
	StandingMajorityOnly   = version3.StandingMajorityOnly
)
