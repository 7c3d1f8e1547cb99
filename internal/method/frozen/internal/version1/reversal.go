package version1

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// Values of Decision.ReversalPossible, in the order in which an answer lists them.
const (
	reversalSites = "sites"
	reversalStage = "stage"
	reversalLine  = "line"
)

// withinSiteCheck compares the therapy with the best score with each other ranked one, within sites.
type withinSiteCheck struct {
	// A rival's strength, in standard deviations, is positive if it did better within sites and
	// the pooled difference disagrees with that by more than chance explains. challenger has the
	// greatest, which is strength. Both values are -Inf without enough rivals.
	challenger             int
	strength, nextStrength float64
	// isConfirmed reports that the comparisons support the advantage over every rival that is not tied.
	isConfirmed bool
}

func (r *ranking) checkWithinSites() withinSiteCheck {
	best := r.order[0]
	check := withinSiteCheck{strength: math.Inf(-1), nextStrength: math.Inf(-1), isConfirmed: true}
	for _, rival := range r.order[1:] {
		contrast := compareWithinSites(&r.pooled, r.counts, best, rival)
		z := contrast.Difference / contrast.Deviation
		// A tie is reported as a tie; it needs no confounder to reverse.
		if z < confirmingZ && !r.isTied(best, rival) {
			check.isConfirmed = false
		}
		if contrast.Deviation > maxChallengeDeviation || r.isOffTargetMinority(rival) {
			continue
		}
		pooledZ := (r.pooled.Estimates[best].Mean() - r.pooled.Estimates[rival].Mean()) / contrast.Deviation
		// Hausman's test: the two estimates share their data, so their variances subtract.
		ratio := r.computeCombinedDeviation(best, rival) / contrast.Deviation
		spread := math.Sqrt(max(1-float64(ratio*ratio), minDisagreementVariance))
		if strength := min(-z, pooledZ-z-float64(disagreementZ*spread)); strength > check.strength {
			check.challenger, check.strength, check.nextStrength = rival, strength, check.strength
		} else {
			check.nextStrength = max(check.nextStrength, strength)
		}
	}
	return check
}

// isReversed reports whether the challenger takes the lead.
func (c *withinSiteCheck) isReversed() bool { return c.strength > 0 }

// appendCaseMixReversals appends stage and line, where p leaves them open, if an imbalance in them
// could explain the advantage of order[0] over another ranked therapy (Simpson's paradox). Packets
// are not stratified, so this is a sensitivity bound and not a test.
func appendCaseMixReversals(confounders []string, p *document.Profile, isLeaderTargeted bool, pooled *pooling.Result, order []int) []string {
	stageBias, lineBias := float64(stageOddsRatio), float64(lineOddsRatio)
	if isLeaderTargeted {
		stageBias, lineBias = targetedStageOddsRatio, targetedLineOddsRatio
	}
	bias, withOpenFactors := 1.0, confounders
	if p.Stage == "" {
		bias, withOpenFactors = stageBias, append(withOpenFactors, reversalStage)
	}
	if p.Line == 0 {
		bias, withOpenFactors = float64(bias*lineBias), append(withOpenFactors, reversalLine)
	}
	// The leader's score stands for its rate, which allows for sampling error.
	leaderRate := pooled.Estimates[order[0]].ComputeLowerQuantile(scoreZ)
	for _, rival := range order[1:] {
		rivalRate := pooled.Estimates[rival].Mean()
		if float64(leaderRate*(1-rivalRate)) < float64(bias*float64(rivalRate*(1-leaderRate))) {
			return withOpenFactors
		}
	}
	return confounders
}
