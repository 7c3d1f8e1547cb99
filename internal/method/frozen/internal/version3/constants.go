package version3

import (
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
)

// MethodVersion is the version of this package's answers.
const MethodVersion = 3

// Constants that method version 3 adds.
const (
	// Case mix could explain a lead below extrapolationZ of its deviations from extrapolation, if that
	// deviation reaches minExtrapolationDeviation, and any lead of a therapy below minLeaderSupport.
	extrapolationZ            = 2
	minExtrapolationDeviation = 0.05
	minLeaderSupport          = 0.25
	// A suggestion needs a lead over each rival of confoundingZ deviations from case mix, less confoundingTolerance.
	confoundingZ         = 0.5
	confoundingTolerance = 0.02
	// No therapy is suggested if a candidate is ahead of it by outperformingZ sampling deviations and by threshold.MinClearDifference.
	outperformingZ = 2.5
	// majorityPercent is the share of the patients from which a therapy with StandingMajorityOnly is ranked.
	majorityPercent = 50
	// A clear lead must add supportPenalty times the support that each of the two therapies lacks to evenSupport.
	supportPenalty = 0.2
	evenSupport    = 0.85
	// noiseZ is the number of standard deviations of a course count that noise alone can explain.
	noiseZ = 4
	// Beside packets with noise, a missing site has at least the share of noisyShareFactor sites.
	noisyShareFactor = 2
	// A suggestion needs therapies beyond the noise for minVisiblePercent of the patients.
	minVisiblePercent = 70
	// pooledComparisonWeight is the site weight whose comparisons weigh about as much as the pooled rates do.
	pooledComparisonWeight = 40
	// The deviantSiteCount largest missing sites may give one therapy to all patients, with deviantRate or deviantFailureRate,
	// once the missing sites are minDeviantPercent of those that may hold cases, or may hold that share of the patients.
	// A therapy without a target in the profile needs that share of the packets or of the patients.
	deviantSiteCount   = tally.LargestBoundCount
	deviantRate        = 0.9
	deviantFailureRate = 0.1
	minDeviantPercent  = 5
	// A site specializes in a therapy from minSpecializedCourses courses.
	minSpecializedCourses = 3
	// Unless ampleSiteCount sites with amplePatientCount patients together compare the leader, all missing sites may also divide their patients
	// between it and any rival, in steps of 1/opposingStepCount.
	ampleSiteCount    = 20
	amplePatientCount = 1000
	opposingStepCount = 8
	// maxOpposingPairCount limits the rivals times the candidates, and so the time of those fits. Above it, the result counts as changed.
	maxOpposingPairCount = 256
)

// minAwaitedPercent is the share of the patients or of the weight that pending sites must be able to hold to delay a
// suggestion. It decides when a gather closes and is no input of an answer.
const minAwaitedPercent = 3

// addedConstants holds those that method version 3 adds.
var addedConstants = []document.Constant{
	{Name: "max_site_count", Value: pooling.MaxSiteCount},
	{Name: "odds_ratio_per_support", Value: pooling.OddsRatioPerSupport},
	{Name: "full_support", Value: pooling.FullSupport},
	{Name: "unsupported_deviation", Value: pooling.UnsupportedDeviation},
	{Name: "min_comparable_share", Value: pooling.MinComparableShare},
	{Name: "lost_courses_per_site", Value: pooling.LostCoursesPerSite},
	{Name: "min_support_count", Value: pooling.MinSupportCount},
	{Name: "overlap_tolerance", Value: pooling.OverlapTolerance},
	{Name: "extrapolation_z", Value: extrapolationZ},
	{Name: "min_extrapolation_deviation", Value: minExtrapolationDeviation},
	{Name: "min_leader_support", Value: minLeaderSupport},
	{Name: "support_penalty", Value: supportPenalty},
	{Name: "even_support", Value: evenSupport},
	{Name: "noise_z", Value: noiseZ},
	{Name: "min_visible_percent", Value: minVisiblePercent},
	{Name: "deviant_site_count", Value: deviantSiteCount},
	{Name: "deviant_rate", Value: deviantRate},
	{Name: "deviant_failure_rate", Value: deviantFailureRate},
	{Name: "min_deviant_percent", Value: minDeviantPercent},
	{Name: "noisy_sites_z", Value: pooling.NoisySitesZ},
	{Name: "pooled_comparison_weight", Value: pooledComparisonWeight},
	{Name: "min_specialized_courses", Value: minSpecializedCourses},
	{Name: "noisy_share_factor", Value: noisyShareFactor},
	{Name: "secure_sites_z", Value: pooling.SecureSitesZ},
	{Name: "confounding_z", Value: confoundingZ},
	{Name: "confounding_tolerance", Value: confoundingTolerance},
	{Name: "few_sites_correction", Value: pooling.FewSitesCorrection},
	{Name: "dispersion_step_count", Value: pooling.DispersionStepCount},
	{Name: "outperforming_z", Value: outperformingZ},
	{Name: "majority_percent", Value: majorityPercent},
	{Name: "ample_site_count", Value: ampleSiteCount},
	{Name: "ample_patient_count", Value: amplePatientCount},
	{Name: "opposing_step_count", Value: opposingStepCount},
	{Name: "max_opposing_pair_count", Value: maxOpposingPairCount},
}

// The standings that method version 3 adds.
const (
	// StandingMajorityOnly is off target, unless most matching patients received the therapy.
	StandingMajorityOnly = "majority_only"
	// StandingPresumedTarget targets the usual alteration of the cancer type, which the profile neither matches nor denies.
	StandingPresumedTarget = "presumed_target"
)
