package answer

import (
	"strconv"

	"tolvera.example/oncopool/internal/pooling"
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
	// minRivalCount is the effective course count from which a therapy could overtake the leader.
	minRivalCount = 3
	// Evidence is sparse below this total effective course count.
	sparseCount = 30
	// maxAddedCourses caps the search for courses that displace the leader of sparse evidence.
	maxAddedCourses = 60
	// tieZ is the advantage, in combined standard deviations, that separates the leader from a rival.
	tieZ = 1
	// missingZ is the shift, in its own standard deviations, that missing patients may cause.
	missingZ = 3
	// withinSiteZ is the advantage that the within-site comparison must show.
	withinSiteZ = 0.5

	// The odds ratios that an imbalance in stage or line is assumed able to produce.
	stageOddsRatio         = 3
	lineOddsRatio          = 4
	targetedStageOddsRatio = 1.4
	targetedLineOddsRatio  = 1.6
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
		{"interaction_share", pooling.InteractionShare},
		{"min_contributing_sites", MinContributingSites},
		{"min_ranked_count", minRankedCount},
		{"min_ranked_sites", minRankedSites},
		{"min_rival_count", minRivalCount},
		{"sparse_count", sparseCount},
		{"max_added_courses", maxAddedCourses},
		{"tie_z", tieZ},
		{"missing_z", missingZ},
		{"within_site_z", withinSiteZ},
		{"stage_odds_ratio", stageOddsRatio},
		{"line_odds_ratio", lineOddsRatio},
		{"targeted_stage_odds_ratio", targetedStageOddsRatio},
		{"targeted_line_odds_ratio", targetedLineOddsRatio},
	} {
		buffer = append(appendString(append(buffer, ','), constant.name), ':')
		buffer = strconv.AppendFloat(buffer, constant.value, 'f', -1, 64)
	}
	return append(buffer, '}')
}()
