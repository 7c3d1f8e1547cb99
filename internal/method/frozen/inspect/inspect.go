// Package inspect shows the intermediate results of the frozen methods to their studies and tests.
// The linter keeps the product from importing it.
package inspect

import (
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/method/frozen/internal/suggestion"
	"tolvera.example/oncopool/internal/method/frozen/internal/version1"
	"tolvera.example/oncopool/internal/method/frozen/internal/version2"
)

// Each type is documented in the package that declares it.
//
//nolint:revive // see above
type (
	Figures          = document.Figures
	TherapySet       = document.TherapySet
	PooledResult     = pooling.Result
	Constraints      = posterior.Constraints
	Estimate         = posterior.Estimate
	Posterior        = posterior.Posterior
	Scope            = posterior.Scope
	Sums             = posterior.Sums
	Offset           = suggestion.Offset
	Version1Guidance = version1.Guidance
)

// Each constant is documented in the package that declares it.
const (
	ReversalCaseMix               = document.ReversalCaseMix
	IntervalZ                     = pooling.IntervalZ
	Margin                        = posterior.Margin
	MinCourseCount                = posterior.MinCourseCount
	ReasonPartnerNotRanked        = suggestion.ReasonPartnerNotRanked
	WarningDimensionNotRecorded   = suggestion.WarningDimensionNotRecorded
	WarningEndpointNotRecorded    = suggestion.WarningEndpointNotRecorded
	WarningEndpointPartlyRecorded = suggestion.WarningEndpointPartlyRecorded
	WarningFindingNeeded          = suggestion.WarningFindingNeeded
	WarningSharedPatients         = suggestion.WarningSharedPatients
	WarningSingleSiteTherapy      = suggestion.WarningSingleSiteTherapy
	WarningTherapyNeedsPatients   = suggestion.WarningTherapyNeedsPatients
)

// Each function is documented in the package that declares it.
var (
	ComputeOffsetKeys = pooling.ComputeOffsetKeys
	Pool              = pooling.Pool
	ComputeLogOdds    = posterior.ComputeLogOdds
	Fit               = posterior.Fit
	Summarize         = posterior.Summarize
	ListOffsets       = suggestion.ListOffsets
	DecideVersion1    = version1.Decide
	DecideVersion2    = version2.Decide
)
