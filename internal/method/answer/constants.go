package answer

import (
	"slices"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
)

// A method version identifies the operations, the constants and the document layout. This package implements two.
const (
	// MethodVersion2 is frozen. Saved answers have it, and so do new ones below network version 3.
	MethodVersion2 = 2
	// MethodVersion is the newest one.
	MethodVersion = 3
)

// GetMethodVersion returns the newest method version that every node of a network with networkVersion can read.
func GetMethodVersion(networkVersion int) int {
	if networkVersion < 3 {
		return MethodVersion2
	}
	return MethodVersion
}

func isImplemented(methodVersion int) bool {
	return methodVersion == MethodVersion2 || methodVersion == MethodVersion
}

// Constants of the decision. tools/answer_verifier/method-2.md and method-3.md explain each.
const (
	RequiredSiteCoverage     = document.RequiredSiteCoverage
	RequiredEvidenceCoverage = document.RequiredEvidenceCoverage
	MinContributingSites     = 3

	// A therapy has figures from this effective course count and this many sites.
	minShownCount = 5
	minShownSites = 2
	// minOffTargetPercent is the share of the courses from which an off-target therapy is ranked in version 2. Version 3 never ranks one,
	// and from that share of the patients suggests no therapy that did clearly worse.
	minOffTargetPercent = 20
	// A therapy is a minority below rareCount courses, if the most used one has over minorityRatio times as many.
	minorityRatio = 8
	// minMinorityCourses is one of the three grounds for ranking a minority; see isMinorityRankable.
	minMinorityCourses = 20
	// Evidence is sparse below rareCount effective courses and rareSiteCount sites.
	rareCount     = 100
	rareSiteCount = 10
	// Unrecorded confounding can explain an advantage below minDifference, and make one below minClearDifference unclear.
	minDifference      = 0.04
	minClearDifference = 0.1
	// The advantages, in standard deviations, that give a suggestion, end a tie and are clear.
	benefitZ = 0.75
	tieZ     = 1
	clearZ   = 3
	// missingZ is the shift, in its own standard deviations, that missing patients may cause.
	missingZ = 3
	// sparseMissingZ replaces it in sparse evidence, where one packet can add a large part of a therapy's courses.
	sparseMissingZ = 5
	// Sites disagree beyond disagreementZ standard deviations of chance, and a deviation between them of minDisagreement.
	disagreementZ   = 3
	minDisagreement = 0.1

	// The standard deviation of a shown rate's offset is offsetZ times the rate's own, but at most
	// the effect of maxOffsetCourses outcomes.
	offsetZ          = 0.5
	maxOffsetCourses = 5
)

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
	// No therapy is suggested if a candidate is ahead of it by outperformingZ sampling deviations and by minClearDifference.
	outperformingZ = 2.5
	// majorityPercent is the share of the patients from which a therapy with standingMajorityOnly is ranked.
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
	deviantSiteCount   = 3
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

// methodJSONByVersion holds the "method" member of an answer.
var methodJSONByVersion = map[int][]byte{
	MethodVersion2: document.FormatMethod(MethodVersion2, version2Constants),
	MethodVersion:  document.FormatMethod(MethodVersion, slices.Concat(version2Constants, version3Constants)),
}

// version3Constants holds those that method version 3 adds.
var version3Constants = []document.Constant{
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

var version2Constants = []document.Constant{
	{Name: "min_beta", Value: pooling.MinBeta},
	{Name: "stratum_scale", Value: evidence.StratumScale},
	{Name: "pooled_precision", Value: pooling.PooledPrecision},
	{Name: "interaction_share", Value: pooling.InteractionShare},
	{Name: "adjustment_variance_divisor", Value: pooling.AdjustmentVarianceDivisor},
	{Name: "correction_count", Value: pooling.CorrectionCount},
	{Name: "min_contributing_sites", Value: MinContributingSites},
	{Name: "min_shown_count", Value: minShownCount},
	{Name: "min_shown_sites", Value: minShownSites},
	{Name: "min_off_target_percent", Value: minOffTargetPercent},
	{Name: "minority_ratio", Value: minorityRatio},
	{Name: "min_minority_courses", Value: minMinorityCourses},
	{Name: "rare_count", Value: rareCount},
	{Name: "rare_site_count", Value: rareSiteCount},
	{Name: "min_difference", Value: minDifference},
	{Name: "min_clear_difference", Value: minClearDifference},
	{Name: "benefit_z", Value: benefitZ},
	{Name: "tie_z", Value: tieZ},
	{Name: "clear_z", Value: clearZ},
	{Name: "missing_z", Value: missingZ},
	{Name: "sparse_missing_z", Value: sparseMissingZ},
	{Name: "disagreement_z", Value: disagreementZ},
	{Name: "min_disagreement", Value: minDisagreement},
	{Name: "offset_z", Value: offsetZ},
	{Name: "max_offset_courses", Value: maxOffsetCourses},
}

// Values of a Decision's Status, Reasons and Separation.
const (
	StatusSuggestion           = document.StatusSuggestion
	StatusInsufficientEvidence = document.StatusInsufficientEvidence

	ReasonSiteCoverage        = document.ReasonSiteCoverage
	ReasonEvidenceCoverage    = document.ReasonEvidenceCoverage
	ReasonBudgetExhausted     = document.ReasonBudgetExhausted
	ReasonDecisiveSiteMissing = document.ReasonDecisiveSiteMissing
	ReasonTooFewSites         = document.ReasonTooFewSites
	ReasonTooFewPatients      = document.ReasonTooFewPatients
	ReasonNoClearBenefit      = document.ReasonNoClearBenefit

	SeparationClear = document.SeparationClear
	SeparationClose = document.SeparationClose
	SeparationNone  = document.SeparationNone
)

// EscalationMessage is the message of every answer without a suggestion.
const EscalationMessage = document.EscalationMessage

// Values of Decision.ReversalPossible, in the order in which an answer lists them.
const (
	// ReversalSites reports that sites disagree strongly about the best therapy.
	ReversalSites = "sites"
	// ReversalCaseMix reports a ranked rival that was hardly compared with the leader within strata, or an extrapolated order.
	ReversalCaseMix = "case_mix"
)

// The recorded values of the clinical rules to which the method responds. Any other standing bars a
// therapy from the ranking, and is its Row.Reason.
const (
	standingEligible  = "eligible"
	standingTargeted  = "targeted"
	standingOffTarget = "off_target"
	// standingMajorityOnly is standingOffTarget with profile.Assessment.IsMajoritySufficient, from method version 3 on.
	standingMajorityOnly = "majority_only"
	// standingPresumedTarget stands for profile.Assessment.IsTargetPresumed, from method version 3 on.
	standingPresumedTarget = "presumed_target"
	resistanceCode         = "resistance_variant"
)

// ReasonFewPatients is the Row.Reason of a therapy with too few courses or sites to be ranked.
const ReasonFewPatients = "few_patients"
