package answer

import (
	"strconv"

	"tolvera.example/oncopool/internal/method/pooling"
)

// MethodVersion identifies the operations, the constants and the document layout.
const MethodVersion = 1

// Constants of the decision. docs/method.md explains each.
const (
	RequiredSiteCoverage     = 0.8
	RequiredEvidenceCoverage = 0.9
	MinContributingSites     = 3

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
var methodJSON = func() []byte {
	buffer := appendInt([]byte(`{"version":`), MethodVersion)
	for _, constant := range []struct {
		name  string
		value float64
	}{
		{"prior_strength", pooling.PriorStrength},
		{"prior_rate", pooling.PriorRate},
		{"initial_tau_squared", pooling.InitialTauSquared},
		{"tau_prior_weight", pooling.TauPriorWeight},
		{"min_tau_squared", pooling.MinTauSquared},
		{"max_tau_squared", pooling.MaxTauSquared},
		{"min_working_rate", pooling.MinWorkingRate},
		{"max_working_rate", pooling.MaxWorkingRate},
		{"iteration_count", pooling.IterationCount},
		{"interval_z", pooling.IntervalZ},
		{"score_z", pooling.ScoreZ},
		{"min_beta", pooling.MinBeta},
		{"min_contributing_sites", MinContributingSites},
		{"min_ranked_count", minRankedCount},
		{"min_ranked_sites", minRankedSites},
		{"min_off_target_percent", minOffTargetPercent},
		{"min_rival_count", minRivalCount},
		{"sparse_count", sparseCount},
		{"rare_count", rareCount},
		{"rare_site_count", rareSiteCount},
		{"estimate_z", estimateZ},
		{"estimate_offset", estimateOffset},
		{"tie_z", tieZ},
		{"missing_z", missingZ},
		{"confirming_z", confirmingZ},
		{"disagreement_z", disagreementZ},
		{"min_disagreement_variance", minDisagreementVariance},
		{"max_challenge_deviation", maxChallengeDeviation},
		{"stage_odds_ratio", stageOddsRatio},
		{"line_odds_ratio", lineOddsRatio},
		{"targeted_stage_odds_ratio", targetedStageOddsRatio},
		{"targeted_line_odds_ratio", targetedLineOddsRatio},
		{"offset_z", offsetZ},
		{"max_offset_deviation", maxOffsetDeviation},
		{"max_offset_courses", maxOffsetCourses},
	} {
		buffer = append(appendString(append(buffer, ','), constant.name), ':')
		buffer = strconv.AppendFloat(buffer, constant.value, 'f', -1, 64)
	}
	return append(buffer, '}')
}()
