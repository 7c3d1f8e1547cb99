package answer

import (
	"tolvera.example/oncopool/internal/pooling"
	"tolvera.example/oncopool/internal/profile"
)

// Values of Decision.ReversalPossible, in the order in which an answer lists them.
const (
	ReversalSites = "sites"
	ReversalStage = "stage"
	ReversalLine  = "line"
)

// findPossibleReversals returns the confounders that could explain the leader's advantage over a
// ranked rival (Simpson's paradox).
func findPossibleReversals(p *profile.Profile, targeted therapySet, r *ranking, counts []pooling.Counts) []string {
	leader := r.order[0]
	// Packets are not stratified, so stage and line get a sensitivity bound instead of a test.
	stageBias, lineBias := float64(stageOddsRatio), float64(lineOddsRatio)
	if targeted.contains(leader) {
		stageBias, lineBias = targetedStageOddsRatio, targetedLineOddsRatio
	}
	if p.Stage != "" {
		stageBias = 1
	}
	if p.Line != 0 {
		lineBias = 1
	}
	bias := float64(stageBias * lineBias)

	var isSiteMixPossible, isCaseMixPossible bool
	leaderRate := r.pooled.Estimates[leader].Mean()
	for _, rival := range r.order[1:] {
		rivalRate := r.pooled.Estimates[rival].Mean()
		if float64(leaderRate*(1-rivalRate)) < float64(bias*float64(rivalRate*(1-leaderRate))) {
			isCaseMixPossible = true
		}
		// A tie is reported as a tie; it needs no confounder to reverse.
		if !isSiteMixPossible && !r.isTiedWithLeader(rival) {
			isSiteMixPossible = r.pooled.CompareWithinSites(counts, leader, rival).Z() < withinSiteZ
		}
	}

	var confounders []string
	if isSiteMixPossible {
		confounders = append(confounders, ReversalSites)
	}
	if isCaseMixPossible && p.Stage == "" {
		confounders = append(confounders, ReversalStage)
	}
	if isCaseMixPossible && p.Line == 0 {
		confounders = append(confounders, ReversalLine)
	}
	return confounders
}
