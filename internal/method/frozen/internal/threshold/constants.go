package threshold

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
)

// The constants of method versions 2 and 3. tools/answer_verifier/method-2.md explains each.
const (
	// A therapy has figures from this effective course count and this many sites.
	MinShownCount = 5
	MinShownSites = 2
	// MinOffTargetPercent is the share of the courses from which an off-target therapy is ranked in version 2. Version 3 never ranks one,
	// and from that share of the patients suggests no therapy that did clearly worse.
	MinOffTargetPercent = 20
	// A therapy is a minority below rareCount courses, if the most used one has over minorityRatio times as many.
	minorityRatio = 8
	// MinMinorityCourses is one of the three grounds for ranking a minority; see isMinorityRankable.
	MinMinorityCourses = 20
	// Evidence is sparse below rareCount effective courses and RareSiteCount sites.
	rareCount     = 100
	RareSiteCount = 10
	// Unrecorded confounding can explain an advantage below MinDifference, and make one below MinClearDifference unclear.
	MinDifference      = 0.04
	MinClearDifference = 0.1
	// The advantages, in standard deviations, that give a suggestion, end a tie and are clear.
	BenefitZ = 0.75
	TieZ     = 1
	ClearZ   = 3
	// MissingZ is the shift, in its own standard deviations, that missing patients may cause.
	MissingZ = 3
	// SparseMissingZ replaces it in sparse evidence, where one packet can add a large part of a therapy's courses.
	SparseMissingZ = 5
	// Sites disagree beyond disagreementZ standard deviations of chance, and a deviation between them of minDisagreement.
	disagreementZ   = 3
	minDisagreement = 0.1

	// The standard deviation of a shown rate's offset is offsetZ times the rate's own, but at most
	// the effect of maxOffsetCourses outcomes.
	offsetZ          = 0.5
	maxOffsetCourses = 5
)

// Constants holds the members of the method object that both versions have.
var Constants = []document.Constant{
	{Name: "min_beta", Value: pooling.MinBeta},
	{Name: "stratum_scale", Value: evidence.StratumScale},
	{Name: "pooled_precision", Value: pooling.PooledPrecision},
	{Name: "interaction_share", Value: pooling.InteractionShare},
	{Name: "adjustment_variance_divisor", Value: pooling.AdjustmentVarianceDivisor},
	{Name: "correction_count", Value: pooling.CorrectionCount},
	{Name: "min_contributing_sites", Value: tally.MinContributingSites},
	{Name: "min_shown_count", Value: MinShownCount},
	{Name: "min_shown_sites", Value: MinShownSites},
	{Name: "min_off_target_percent", Value: MinOffTargetPercent},
	{Name: "minority_ratio", Value: minorityRatio},
	{Name: "min_minority_courses", Value: MinMinorityCourses},
	{Name: "rare_count", Value: rareCount},
	{Name: "rare_site_count", Value: RareSiteCount},
	{Name: "min_difference", Value: MinDifference},
	{Name: "min_clear_difference", Value: MinClearDifference},
	{Name: "benefit_z", Value: BenefitZ},
	{Name: "tie_z", Value: TieZ},
	{Name: "clear_z", Value: ClearZ},
	{Name: "missing_z", Value: MissingZ},
	{Name: "sparse_missing_z", Value: SparseMissingZ},
	{Name: "disagreement_z", Value: disagreementZ},
	{Name: "min_disagreement", Value: minDisagreement},
	{Name: "offset_z", Value: offsetZ},
	{Name: "max_offset_courses", Value: maxOffsetCourses},
}

// The recorded values of the clinical rules to which both versions respond. Any other standing bars a
// therapy from the ranking, and is the reason of its row.
const (
	StandingEligible  = "eligible"
	StandingTargeted  = "targeted"
	StandingOffTarget = "off_target"
)

// ReasonFewPatients is the reason of a row with too few courses or sites to be ranked.
const ReasonFewPatients = "few_patients"
