package posterior

import (
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// The thresholds of a selection. They state preferences, and none corrects the model.
const (
	// Margin is the difference of rates within which a therapy counts as being as good as the best.
	Margin = 0.02
	// SingleProbability and SetProbability are the lowest probabilities of being within Margin of the best,
	// for one therapy with its partners and for several.
	SingleProbability = 0.9
	SetProbability    = 0.95
	// TentativeProbability is the lowest one of a single therapy, if no set qualifies.
	TentativeProbability = 0.8
	// MaxSetSize counts a therapy and its partners as one.
	MaxSetSize = 6
	// minAdditionCourses is the number of courses from which a therapy may turn a tentative suggestion into a set.
	// With fewer, it would join for its wide interval rather than for its results, and it needs SetProbability to lead alone over a therapy with that many.
	minAdditionCourses = 20
	// Below minMemberCourses, a therapy that is behind a member with minAdditionCourses is left out of a set that reaches SingleProbability without it.
	// Such a therapy is also not listed before that member, whatever their rates are.
	minMemberCourses = 10
	// minRunnerUpGain is the probability that a tentative suggestion's runner-up must add. Below it, the set would be an arbitrary few of many unlikely therapies.
	minRunnerUpGain = 0.04
	// MinBenefit is the lowest expected lead over the average course of the therapies outside the set.
	MinBenefit = 0.04
	// significanceLevel is that of the test that the therapies differ at all.
	significanceLevel = 0.1
	// UnrecordedDeviation is the standard deviation, in log odds, that a selection adds to each rate for confounders that no record holds.
	UnrecordedDeviation = 0.1
)

// The rules of method 5 for small rows. journal/small-rows.md has the measurements behind them.
const (
	// A row is small beside one with minAdditionCourses if it has fewer than that, or under maxSmallCourses and under 1/smallRowRatio of the other's.
	maxSmallCourses, smallRowRatio = 100, 10
	// displacementRisk bounds the probability that any of the small rows, by chance, keeps a larger one with an equal rate out of the set.
	displacementRisk = 0.025
	// A small row of Constraints.Vetoing competes only if it leads the larger one by Margin with minVetoProbability.
	minVetoProbability = 0.8
	// One with under 1/smallRowRatio of the courses causes no escalation if that probability is below maxLaggingProbability.
	maxLaggingProbability = 0.2
)

// Minimums of the evidence. Those of a row and of a cancer type's own rates are privacy rules.
const (
	// A therapy has a row from MinCourseCount courses at MinSiteCount sites.
	MinCourseCount = 5
	MinSiteCount   = 2
	// minEffectiveCount is reached by MinCourseCount exact courses. Courses with noise count for less.
	minEffectiveCount = 4.5
	// minOwnTypeSiteCount is the number of sites with a block of the patient's cancer type from which the rates are those of that type.
	minOwnTypeSiteCount = 3
	// otherTypeCourseCount is the least that the other cancer types are worth there, in courses.
	otherTypeCourseCount = 4
	// noiseZ is the number of standard deviations of a course count that noise alone can explain.
	noiseZ = 4
	// Such a count makes a rival only while the other counts cover less than minVisibleShare of the patients.
	minVisibleShare = 0.7
)

// Constants of the sums.
const (
	// WorkingCorrelation sets the weights: no site counts for more than 12.5 courses of a therapy. It is constant,
	// so that a packet's terms depend on no other packet. The variances use the fitted correlation.
	WorkingCorrelation = 0.08
	// workingNoiseRatio is the number of courses whose outcomes vary as much as one unit of noise variance.
	workingNoiseRatio = 3
	// maxGroupCount includes the group of the remaining cancer types.
	maxGroupCount = 8
)

// The priors of the standard deviations, in log odds.
var (
	// effectGrid is for the differences between therapies.
	effectGrid = []gridPoint{{0.1, 2}, {0.35, 1}, {0.8, 2}, {2, 1}}
	// interactionGrid is for the differences of a therapy's effect between cancer types.
	interactionGrid = []gridPoint{{0.05, 1}, {0.25, 1}, {0.5, 1}, {1, 1}}
	// tailGrid is for what a single effect or interaction adds to those, as that of a targeted drug can.
	tailGrid = []gridPoint{{0, 20}, {tailDeviation, 1}}
)

// Constants of the model. journal/posterior.md has the measurements behind them.
const (
	// levelMean and levelVariance are the prior of a cancer type's log odds.
	levelMean, levelVariance = -0.85, 4
	// tailDeviation is the further standard deviation of an effect or interaction that stands out.
	tailDeviation = 2
	// priorCorrelation is that of two outcomes at one site. It is worth correlationPriorWeight weighted pairs of courses.
	priorCorrelation       = 0.02
	correlationPriorWeight = 200
	minCorrelation         = 0.005
	// The correlation's excess over its prior grows by fewSitesCorrection over its degrees of freedom. This replaces a t quantile.
	fewSitesCorrection = 8
	// disagreementCorrelation corresponds to a standard deviation between sites of about 0.8 log odds.
	disagreementCorrelation = 0.12
	// commonSiteShare is the part of the variance between sites that all therapies share.
	commonSiteShare = 0.5
	// caseMixVariance is the prior variance of a therapy's shift from stage and line. Sites add their own variance.
	caseMixVariance = 0.3
	// Where noise hides all comparisons, the shifts explain at most maxConfoundedShare of the variance between therapies.
	maxConfoundedShare = 0.35
	// Where recorded factors confound, unrecorded ones probably do too. So each shift has a further
	// standard deviation of residualConfoundingRatio times the root mean square of the shifts.
	residualConfoundingRatio = 0.35
	// A large shift carries an effect to patients unlike those who received the therapy, in whom it may differ.
	// So each shift also has a standard deviation of extrapolationRatio times its excess over maxOrdinaryShift.
	extrapolationRatio, maxOrdinaryShift = 2, 1
	// The sums determine the comparisons only approximately, so only sharedErrorShare of
	// the sampling error that a score shares with the pooled rates cancels.
	sharedErrorShare = 0.95
	// maxPartnerCorrelation is the correlation of two therapies with the same courses. Below 1, it keeps the covariance invertible.
	maxPartnerCorrelation = 0.98
)

// Constants of the shifts in method 5. journal/shared-strata.md has the measurements behind them.
const (
	// siteShiftVariance is the prior variance of the shift from a therapy's sites, beside that between sites.
	siteShiftVariance = 0.1
	// In the virtual strata, the shifts from strata have smallShiftVariance or caseMixVariance, with these prior weights. A sharper pattern has the weight 1.
	smallShiftVariance, smallShiftWeight, largeShiftWeight = 0.03, 3.5, 0.5
	// In a sharper pattern, therapies with the same strata share a shift of sharedShiftVariance, and each has its own of ownShiftVariance.
	sharedShiftVariance, ownShiftVariance = 0.5, 0.04
	// A therapy's prior variance grows to caseMixVariance as the share of its comparisons that are within strata falls from minComparedShare to 0.
	minComparedShare = 0.3
	// A therapy below minAdditionCourses is unusual beside one with more courses, and at least minUsualCourses.
	// Its prior variance grows to unusualVarianceRatio times caseMixVariance as its overlap falls from minUsualOverlap to 0, and its rate to fullUnusualLag below the mean.
	minUsualCourses, minUsualOverlap, fullUnusualLag, unusualVarianceRatio = 12, 10, 0.1, 5
	// There are patternCount sharper patterns, if over minSeparateShare of the courses are outside the virtual strata.
	patternCount, minSeparateShare = 4, 0.03
	// In the first, two therapies at the mean distance have the affinity exp(-firstSharpness). Each further one cubes the affinities.
	firstSharpness = 0.5
	// The share of the courses that a pattern needs and that do not exist has surplusDeviation. One therapy adds at most maxSurplusShare of its own.
	surplusDeviation, maxSurplusShare, maxSurplusZ = 0.06, 0.2, 3
	// A pattern that accounts for the whole of large blocks gains explanationBonus in log prior over one that accounts for nothing.
	explanationBonus = 15
	// patternDeviation is the error of a pattern in a residual, as a difference of rates for each overlap that may be with other therapies than it says.
	patternDeviation = 0.15
	// No pattern is exact, so likelihoodExponent keeps one from taking all the weight.
	likelihoodExponent = 0.5
	// cancelledErrorShare is sharedErrorShare for the comparisons within strata.
	cancelledErrorShare = 0.98
)

// Constants of a therapy's reach. journal/confined-therapies.md has the measurements behind them.
const (
	// A block with fewer than minConcentrationCourses courses says nearly nothing about a reach.
	minConcentrationCourses = 10
	// A block is assumed to have priorStratumCount strata where no two other therapies show their number.
	priorStratumCount, stratumPriorWeight = 4, 1.0 / 128
	// concentrationZ is the number of standard deviations of a concentration that chance can explain.
	concentrationZ = 2
	// minGeneralReach is the reach below which a therapy counts as confined.
	minGeneralReach = 0.5
	// Below minOrdinaryReach, a rate gets a further standard deviation, which grows to confinedDeviation log odds.
	minOrdinaryReach, confinedDeviation = 0.33, 1.5
)

// Constants of Posterior.Reaches in method 5. journal/stratum-bound-leaders.md has the measurements behind them.
const (
	// MinTransferableReach lies above the reach of one of two equal strata, and below that of a split of 9 to 1 between them, which is ordinary confounding.
	MinTransferableReach = 0.6
	// No therapy is bound unless the overlaps exceed minStratifiedShare of those without strata. One is isolated below that share of the overlap that others keep.
	minStratifiedShare = 0.15
	// maxChanceLossShare is the share of an overlap beyond which its loss shows courses of unknown stage or line.
	maxChanceLossShare = 0.1
	// Two therapies have the same strata if their affinity in the first pattern exceeds minPeerAffinity.
	minPeerAffinity = 0.8
	// A lossTrend needs minTrendBlockCount blocks with odds up to maxTrendOdds, whose variance exceeds minTrendSpread times their squared mean.
	minTrendBlockCount, maxTrendOdds, minTrendSpread = 6, 4, 0.04
)

// Constants of Posterior.SingleStratumReaches. journal/single-stratum-therapies.md has the measurements behind them.
const (
	// A therapy with minOutsideShare of its courses outside its main stratum is ordinarily confounded.
	minOutsideShare = 0.1
	// If it has only one stratum, a block is assumed to lack a solution half as often, so unsolvedLogRatio is about log(1/2).
	unsolvedLogRatio = -0.7
	// Three blocks without a solution show several strata. Ordinary confounding exceeds singleStratumLogRatio, which is log(100), with a probability of about 1% at most.
	severalStrataLogRatio, singleStratumLogRatio = -1.5, 4.6
	// In a stratum with maxStratumRatio times the therapy's courses, the rounding of a packet admits a solution in nearly every block.
	maxStratumRatio = 6
	// Chance alone can put under minSingleStratumCourses courses into one stratum. minLossVariance allows for the rounding of the overlaps.
	minSingleStratumCourses, minLossVariance = 20, 0.25
)

// Numerical constants.
const (
	// fixedPointScale is the number of integer units in 1.
	fixedPointScale = 1 << 24
	// maxVirtualTerm keeps the sum of a term over 2^19 blocks within int64.
	maxVirtualTerm = 1 << 20
	iterationCount = 3
	drawCount      = 1024
	// scalingStepCount steps restore the overlaps in a pattern, in which minAffinity keeps each therapy connected.
	scalingStepCount, minAffinity = 10, 0.001
	// A hypothesis below minHypothesisWeight of the most probable one is left out.
	minHypothesisWeight = 0.01
	// A therapy that is over contenderZ standard deviations behind another is in no draw the best.
	contenderZ = 3.5
	// ridge is a variance that keeps the covariance of the scores invertible, and allows for the rounding of evidence.Packet.Excess.
	ridge              = 0.01
	minOutcomeVariance = 0.01
	// Below minLogOddsSecantWidth, a tangent replaces the secant.
	minLogOddsSecantWidth = 0.01
	// minVarianceShare is the floor of both factors in computeChanceDeviation.
	minVarianceShare = 0.1
	// epsilon is the floor of a value that rounding or inconsistent counts can leave at or below 0.
	epsilon = 1e-9
	// maxLogOdds bounds the shifts and the log odds of each group.
	maxLogOdds = 8
)

// Constants lists the thresholds and the constants of the model, for the "method" member of an answer.
var Constants = []document.Constant{
	{Name: "margin", Value: Margin},
	{Name: "single_probability", Value: SingleProbability},
	{Name: "set_probability", Value: SetProbability},
	{Name: "tentative_probability", Value: TentativeProbability},
	{Name: "max_set_size", Value: MaxSetSize},
	{Name: "min_addition_courses", Value: minAdditionCourses},
	{Name: "min_member_courses", Value: minMemberCourses},
	{Name: "min_runner_up_gain", Value: minRunnerUpGain},
	{Name: "min_benefit", Value: MinBenefit},
	{Name: "significance_level", Value: significanceLevel},
	{Name: "unrecorded_deviation", Value: UnrecordedDeviation},
	{Name: "min_shown_count", Value: MinCourseCount},
	{Name: "min_shown_sites", Value: MinSiteCount},
	{Name: "min_effective_count", Value: minEffectiveCount},
	{Name: "min_own_type_sites", Value: minOwnTypeSiteCount},
	{Name: "other_type_courses", Value: otherTypeCourseCount},
	{Name: "noise_z", Value: noiseZ},
	{Name: "min_visible_share", Value: minVisibleShare},
	{Name: "working_correlation", Value: WorkingCorrelation},
	{Name: "working_noise_ratio", Value: workingNoiseRatio},
	{Name: "max_group_count", Value: maxGroupCount},
	{Name: "prior_correlation", Value: priorCorrelation},
	{Name: "correlation_prior_weight", Value: correlationPriorWeight},
	{Name: "min_correlation", Value: minCorrelation},
	{Name: "few_sites_correction", Value: fewSitesCorrection},
	{Name: "disagreement_correlation", Value: disagreementCorrelation},
	{Name: "common_site_share", Value: commonSiteShare},
	{Name: "case_mix_variance", Value: caseMixVariance},
	{Name: "max_confounded_share", Value: maxConfoundedShare},
	{Name: "residual_confounding_ratio", Value: residualConfoundingRatio},
	{Name: "extrapolation_ratio", Value: extrapolationRatio},
	{Name: "max_ordinary_shift", Value: maxOrdinaryShift},
	{Name: "shared_error_share", Value: sharedErrorShare},
	{Name: "max_partner_correlation", Value: maxPartnerCorrelation},
	{Name: "min_concentration_courses", Value: minConcentrationCourses},
	{Name: "prior_stratum_count", Value: priorStratumCount},
	{Name: "concentration_z", Value: concentrationZ},
	{Name: "min_general_reach", Value: minGeneralReach},
	{Name: "min_ordinary_reach", Value: minOrdinaryReach},
	{Name: "confined_deviation", Value: confinedDeviation},
	{Name: "draw_count", Value: drawCount},
}

// Version5Constants is Constants for method 5.
var Version5Constants = slices.Concat(Constants, []document.Constant{
	{Name: "max_small_courses", Value: maxSmallCourses},
	{Name: "small_row_ratio", Value: smallRowRatio},
	{Name: "displacement_risk", Value: displacementRisk},
	{Name: "min_veto_probability", Value: minVetoProbability},
	{Name: "max_lagging_probability", Value: maxLaggingProbability},
	{Name: "site_shift_variance", Value: siteShiftVariance},
	{Name: "small_shift_variance", Value: smallShiftVariance},
	{Name: "small_shift_weight", Value: smallShiftWeight},
	{Name: "large_shift_weight", Value: largeShiftWeight},
	{Name: "shared_shift_variance", Value: sharedShiftVariance},
	{Name: "own_shift_variance", Value: ownShiftVariance},
	{Name: "min_compared_share", Value: minComparedShare},
	{Name: "min_usual_courses", Value: minUsualCourses},
	{Name: "min_usual_overlap", Value: minUsualOverlap},
	{Name: "full_unusual_lag", Value: fullUnusualLag},
	{Name: "unusual_variance_ratio", Value: unusualVarianceRatio},
	{Name: "pattern_count", Value: patternCount},
	{Name: "min_separate_share", Value: minSeparateShare},
	{Name: "first_sharpness", Value: firstSharpness},
	{Name: "surplus_deviation", Value: surplusDeviation},
	{Name: "max_surplus_share", Value: maxSurplusShare},
	{Name: "explanation_bonus", Value: explanationBonus},
	{Name: "pattern_deviation", Value: patternDeviation},
	{Name: "likelihood_exponent", Value: likelihoodExponent},
	{Name: "cancelled_error_share", Value: cancelledErrorShare},
	{Name: "min_transferable_reach", Value: MinTransferableReach},
	{Name: "min_stratified_share", Value: minStratifiedShare},
	{Name: "min_peer_affinity", Value: minPeerAffinity},
})
