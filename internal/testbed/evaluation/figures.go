package evaluation

import (
	"math"
	"slices"
	"sort"

	"gonum.org/v1/gonum/stat/distuv"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
)

// answerView is one therapy's row in an answer, with the estimate that it was derived from.
type answerView struct {
	shown    document.Figures
	estimate pooling.AdjustedEstimate
	// isCapped reports a ranked rival at the leader's rate, which may stand for any higher one.
	isCapped bool
}

// newAnswerView returns false if the answer to inputs does not show therapy.
func newAnswerView(inputs *answer.Inputs, therapy int) (answerView, bool) {
	decision := answer.Decide(inputs)
	rows := slices.Concat(decision.Ranking, decision.Unranked)
	index := slices.IndexFunc(rows, func(row answer.Row) bool { return row.Therapy == inputs.Therapies[therapy].Name })
	if index < 0 {
		return answerView{}, false
	}
	isCapped := index > 0 && index < len(decision.Ranking) && rows[index].ResponseRate == rows[0].ResponseRate
	return answerView{shown: rows[index].Figures, estimate: poolTherapy(inputs, therapy), isCapped: isCapped}, true
}

func poolTherapy(inputs *answer.Inputs, therapy int) pooling.AdjustedEstimate {
	return pooling.FitAdjusted(evidence.ListPackets(inputs.Sites), len(inputs.Therapies)).Estimates[therapy]
}

func setOffline(site *evidence.SiteResult) {
	site.Bound = computeBound(&site.Packet)
	site.Reply = evidence.Reply{State: evidence.Missing, Reason: evidence.ReasonOffline}
}

// observation is what the shown figures imply about the exact rate: plus a normal error of the
// given variance, it lies between lower and upper.
type observation struct{ lower, upper, variance float64 }

// figureRule is a way to show an estimate, as an observer who knows the rule inverts it.
type figureRule struct {
	name    string
	observe func(view *answerView) observation
}

var (
	unroundedRule = figureRule{"unrounded", func(view *answerView) observation {
		return observation{lower: view.estimate.Rate - rateResolution, upper: view.estimate.Rate + rateResolution}
	}}
	roundedRule = figureRule{"rounded to 0.01, without an offset", func(view *answerView) observation {
		pooled := view.estimate.Pooled
		return invertRounding(view.estimate.Rate, func(rate float64) [3]float64 {
			strength := pooled.Alpha + pooled.Beta.Beta
			lower, upper := pooling.Beta{Alpha: strength * rate, Beta: strength * (1 - rate)}.Interval()
			return [3]float64{math.Round(100 * rate), math.Round(100 * lower), math.Round(100 * upper)}
		})
	}}
	defaultRule = figureRule{"default", func(view *answerView) observation {
		result := invertRounding(view.shown.ResponseRate, func(rate float64) [3]float64 {
			estimate := view.estimate
			estimate.Rate = rate
			figures, _ := answer.DescribeEstimate(&estimate, 0, 1)
			return [3]float64{figures.ResponseRate}
		})
		if view.isCapped {
			result.upper = 1 + rateResolution
		}
		deviation := answer.ComputeOffsetDeviation(view.estimate.Rate, view.estimate.Pooled.EffectiveCount)
		result.variance = deviation * deviation
		return result
	}}
)

const rateResolution = 1e-5

// invertRounding returns the range of rates for which describe gives the same figures as for rate.
func invertRounding(rate float64, describe func(rate float64) [3]float64) observation {
	shown := describe(rate)
	findEnd := func(step float64) float64 {
		return rate + step*float64(sort.Search(1/rateResolution, func(stepCount int) bool {
			candidate := rate + step*float64(stepCount)
			return stepCount > 0 && (candidate <= 0 || candidate >= 1 || describe(candidate) != shown)
		}))
	}
	return observation{lower: findEnd(-rateResolution), upper: findEnd(rateResolution)}
}

// computeShiftLikelihood returns the density of two observations whose exact rates differ by shift,
// plus a normal error of shiftVariance. It is the convolution of two uniform densities and a normal one.
func computeShiftLikelihood(before, after observation, shift, shiftVariance float64) float64 {
	deviation := math.Sqrt(before.variance + after.variance + shiftVariance)
	integrateTwice := func(difference float64) float64 {
		z := (difference - shift) / deviation
		return deviation * (z*distuv.UnitNormal.CDF(z) + distuv.UnitNormal.Prob(z))
	}
	mass := integrateTwice(after.upper-before.lower) - integrateTwice(after.upper-before.upper) -
		integrateTwice(after.lower-before.lower) + integrateTwice(after.lower-before.upper)
	return mass / ((after.upper - after.lower) * (before.upper - before.lower))
}
