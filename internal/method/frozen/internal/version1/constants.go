package version1

import (
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// MethodVersion identifies the operations, the constants and the document layout.
const MethodVersion = 1

// Constants of the decision. tools/answer_verifier/method-1.md explains each.
const (
	minContributingSites = 3

	// scoreZ gives the ranking key: the quantile one standard deviation below the median.
	scoreZ = 1
	// A therapy is ranked from this effective course count and this many sites.
	minRankedCount = 5
	minRankedSites = 2
	// minOffTargetPercent is the share of the courses from which an off-target therapy can lead.
	minOffTargetPercent = 20
	// minRivalCount is the effective course count from which a therapy could overtake the leader.
	minRivalCount = 3
	// Evidence is sparse below a total effective course count of sparseCount, or of rareCount when
	// fewer than rareSiteCount sites contribute.
	sparseCount   = 30
	rareCount     = 100
	rareSiteCount = 10
	// The share of a catalog bound that matches is estimated from H + estimateZ·√H + estimateOffset patients.
	estimateZ      = 2
	estimateOffset = 3
	// tieZ is the advantage, in combined standard deviations, that separates the leader from a rival.
	tieZ = 1
	// missingZ is the shift, in its own standard deviations, that missing patients may cause.
	missingZ = 3
	// A within-site comparison supports the leader from confirmingZ. It replaces the leader if it has
	// the other sign and is more than disagreementZ from the pooled difference.
	confirmingZ   = 1
	disagreementZ = 2
	// minDisagreementVariance is the floor of that disagreement's variance, relative to the comparison's.
	minDisagreementVariance = 0.25
	// maxChallengeDeviation keeps a comparison at a handful of sites from replacing the leader.
	maxChallengeDeviation = 0.15

	// The odds ratios that an imbalance in stage or line is assumed able to produce.
	stageOddsRatio         = 4
	lineOddsRatio          = 4
	targetedStageOddsRatio = 1.4
	targetedLineOddsRatio  = 1.6

	// The standard deviation of a shown rate's offset is offsetZ times the rate's own, but at most
	// maxOffsetDeviation and at most the effect of maxOffsetCourses outcomes.
	offsetZ            = 0.5
	maxOffsetDeviation = 0.02
	maxOffsetCourses   = 5
)

// methodJSON is the "method" member of every answer.
var methodJSON = document.FormatMethod(MethodVersion, []document.Constant{
	{Name: "score_z", Value: scoreZ},
	{Name: "min_beta", Value: pooling.MinBeta},
	{Name: "min_contributing_sites", Value: minContributingSites},
	{Name: "min_ranked_count", Value: minRankedCount},
	{Name: "min_ranked_sites", Value: minRankedSites},
	{Name: "min_off_target_percent", Value: minOffTargetPercent},
	{Name: "min_rival_count", Value: minRivalCount},
	{Name: "sparse_count", Value: sparseCount},
	{Name: "rare_count", Value: rareCount},
	{Name: "rare_site_count", Value: rareSiteCount},
	{Name: "estimate_z", Value: estimateZ},
	{Name: "estimate_offset", Value: estimateOffset},
	{Name: "tie_z", Value: tieZ},
	{Name: "missing_z", Value: missingZ},
	{Name: "confirming_z", Value: confirmingZ},
	{Name: "disagreement_z", Value: disagreementZ},
	{Name: "min_disagreement_variance", Value: minDisagreementVariance},
	{Name: "max_challenge_deviation", Value: maxChallengeDeviation},
	{Name: "stage_odds_ratio", Value: stageOddsRatio},
	{Name: "line_odds_ratio", Value: lineOddsRatio},
	{Name: "targeted_stage_odds_ratio", Value: targetedStageOddsRatio},
	{Name: "targeted_line_odds_ratio", Value: targetedLineOddsRatio},
	{Name: "offset_z", Value: offsetZ},
	{Name: "max_offset_deviation", Value: maxOffsetDeviation},
	{Name: "max_offset_courses", Value: maxOffsetCourses},
})
