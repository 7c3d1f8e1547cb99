package evaluation

import (
	"math"
	"slices"
	"sort"

	"gonum.org/v1/gonum/stat/distuv"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
)

// answerView is one therapy's entry in an answer, with the estimate that it was derived from.
type answerView struct {
	shown    answer.RankedTherapy
	estimate pooling.Estimate
	// offsetEstimate is nil unless the entry shows it, which requires a missing site that may hold cases.
	offsetEstimate *pooling.Estimate
}

// newAnswerView returns false if the answer to inputs does not rank therapy.
func newAnswerView(inputs *answer.Inputs, therapy int) (answerView, bool) {
	ranking := answer.Decide(inputs).Ranking
	rank := slices.IndexFunc(ranking, func(entry answer.RankedTherapy) bool { return entry.Therapy == inputs.Therapies[therapy].Name })
	if rank < 0 {
		return answerView{}, false
	}
	view := answerView{shown: ranking[rank], estimate: poolTherapy(inputs, therapy)}
	isIncomplete := slices.ContainsFunc(inputs.Sites, func(site evidence.SiteResult) bool { return !isHeard(&site) && site.CatalogBound > 0 })
	offset := answer.AddOffset(view.estimate, answer.ComputeOffsetKeys(inputs.Sites)[therapy], therapy)
	if isIncomplete && answer.DescribeEstimate("", &offset).ResponseRate == view.shown.ResponseRate {
		view.offsetEstimate = &offset
	}
	return view, true
}

func poolTherapy(inputs *answer.Inputs, therapy int) pooling.Estimate {
	return pooling.Pool(answer.ListCounts(inputs.Sites), len(inputs.Therapies)).Estimates[therapy]
}

func setOffline(site *evidence.SiteResult) {
	site.Reply = evidence.Reply{State: evidence.Missing, Reason: evidence.ReasonOffline, CatalogBound: site.CatalogBound}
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
		return observation{lower: view.estimate.Mean() - rateResolution, upper: view.estimate.Mean() + rateResolution}
	}}
	roundedRule = figureRule{"rounded, without the offset", func(view *answerView) observation {
		return invertRounding(view.estimate, answer.DescribeEstimate)
	}}
	defaultRule = figureRule{"default", func(view *answerView) observation {
		if view.offsetEstimate == nil {
			return roundedRule.observe(view)
		}
		result := invertRounding(*view.offsetEstimate, answer.DescribeEstimate)
		deviation := answer.ComputeOffsetDeviation(&view.estimate)
		result.variance = deviation * deviation
		return result
	}}
)

const rateResolution = 1e-5

// invertRounding returns the range of rates for which describe gives the same rate and interval as for estimate.
func invertRounding(estimate pooling.Estimate, describe func(string, *pooling.Estimate) answer.RankedTherapy) observation {
	shown, rate, strength := describe("", &estimate), estimate.Mean(), estimate.Alpha+estimate.Beta.Beta
	findEnd := func(step float64) float64 {
		return rate + step*float64(sort.Search(1/rateResolution, func(stepCount int) bool {
			candidate := rate + step*float64(stepCount)
			estimate.Beta = pooling.Beta{Alpha: strength * candidate, Beta: strength * (1 - candidate)}
			return stepCount > 0 && (candidate <= 0 || candidate >= 1 || describe("", &estimate) != shown)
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
