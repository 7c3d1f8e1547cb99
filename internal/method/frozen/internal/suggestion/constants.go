package suggestion

import (
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/method/frozen/internal/sensitivity"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
)

// The versions of this package's answers.
const (
	MethodVersion4 = 4
	MethodVersion5 = 5
)

const (
	// The only ranked therapy needs minLoneCourseCount courses, or the only row and minLoneShare of the patients, to be suggested.
	minLoneCourseCount = 20
	minLoneShare       = 0.35
	// minAlteredShare is the share of the heard patients whose sites must report a target as mostly altered. One small site can do so by chance.
	minAlteredShare = 0.25
	// minAlteredAgreement is their share among the sites that report an exclusion. Where half of the patients have the target, the sites divide evenly.
	minAlteredAgreement = 0.75
	// minRivalShare is the share of the patients above which a therapy with an unstated target can veto the leading set.
	minRivalShare = 0.2
	// minCoveredShare is the share of the patients in whose stages and lines some member of a leading set must have been given.
	minCoveredShare = 0.9
	// maxObjectedShare is the largest share of a therapy's courses that can be of barred regimens without an objection. They move its rate by at most as much.
	maxObjectedShare = 0.1
	// Below minFirstReach, most patients are outside the strata of a therapy, so a member for all of them precedes it.
	minFirstReach = 0.5
	// The earlier endpoint contradicts a therapy if another is ahead there by posterior.Margin and contradictionZ deviations.
	contradictionZ = 1.28
	// sharedPatientsRisk bounds the probability that independent sites cause the warning of shared patients.
	sharedPatientsRisk = 0.01

	// offsetZ is the deviation of a rate's offset, in sampling deviations. More sites need no less, because their outages redraw it more often.
	offsetZ = 1.25
	// maxOffsetCourses limits that sampling deviation to the effect of so many outcomes, so that ample evidence loses little precision.
	maxOffsetCourses = 10

	// A clear lead needs ampleCourseCount effective courses at ampleSiteCount sites.
	ampleCourseCount = 100
	ampleSiteCount   = 10
	// maxProbability is the most that an answer states, since no sample gives certainty.
	maxProbability       = 0.95
	probabilityStepCount = 20
)

// methodJSONByVersion holds the "method" member of an answer.
var methodJSONByVersion = map[int][]byte{
	MethodVersion4: document.FormatConstants(MethodVersion4, slices.Concat(posterior.Constants, sensitivity.Constants, constants)),
	MethodVersion5: document.FormatConstants(MethodVersion5, slices.Concat(posterior.Version5Constants, sensitivity.Constants, constants, version5Constants)),
}

var constants = []document.Constant{
	{Name: "min_contributing_sites", Value: tally.MinContributingSites},
	{Name: "min_lone_courses", Value: minLoneCourseCount},
	{Name: "min_lone_share", Value: minLoneShare},
	{Name: "min_altered_share", Value: minAlteredShare},
	{Name: "min_altered_agreement", Value: minAlteredAgreement},
	{Name: "contradiction_z", Value: contradictionZ},
	{Name: "shared_patients_risk", Value: sharedPatientsRisk},
	{Name: "ample_courses", Value: ampleCourseCount},
	{Name: "ample_sites", Value: ampleSiteCount},
	{Name: "interval_z", Value: pooling.IntervalZ},
	{Name: "max_offset_courses", Value: maxOffsetCourses},
	{Name: "offset_z", Value: offsetZ},
}

var version5Constants = []document.Constant{{Name: "min_rival_share", Value: minRivalShare}, {Name: "min_covered_share", Value: minCoveredShare}}

// The standings to which the method responds. Any other one bars a therapy from the ranking, and is the reason of its row.
const (
	standingEligible  = "eligible"
	standingTargeted  = "targeted"
	standingOffTarget = "off_target"
	standingFailed    = "failed"
)

// ReasonPartnerNotRanked is the reason of a row whose results are those of a combination that cannot be suggested.
const ReasonPartnerNotRanked = "partner_not_ranked"

// reasonOtherCancer is also a standing. The method gives it to the rows of rules.foreign.
const reasonOtherCancer = "other_cancer"

// The codes of the warnings that follow from the sites' replies.
const (
	WarningEndpointNotRecorded    = "endpoint_not_recorded"
	WarningEndpointPartlyRecorded = "endpoint_partly_recorded"
	WarningDimensionNotRecorded   = "dimension_not_recorded"
	WarningTherapyNeedsPatients   = "therapy_needs_more_patients"
	WarningFindingNeeded          = "finding_needed"
	WarningSharedPatients         = "shared_patients"
	WarningSingleSiteTherapy      = "single_site_therapy"
)

// The codes of recorded warnings that a headline can repeat, beside document.ResistanceCode.
const (
	warningPrerequisiteUnconfirmed = "prerequisite_unconfirmed"
	warningCaution                 = "caution"
	warningUnlistedStandard        = "unlisted_standard"
)

const survivalEndpoint = "alive_12m"
