package evaluation

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
)

// answerView is one therapy's row in an answer, with the estimate that it was derived from.
type answerView struct {
	isShown  bool
	shown    inspect.Figures
	estimate inspect.Estimate
	offset   inspect.Offset
	// mayBeLowered and mayBeRaised report a rate that equals that of a larger row of an earlier or a later rank, so that it can stand for one beyond.
	mayBeLowered, mayBeRaised bool
	// selection is shared by the views of one answer.
	selection *selectionView
}

// listAnswerViews returns the view of each therapy in the answer to inputs.
func listAnswerViews(inputs *answer.Inputs) []answerView {
	decision, views := answer.Decide(inputs), make([]answerView, len(inputs.Therapies))
	if !decision.HasFigures() {
		return views
	}
	rows, sums := slices.Concat(decision.Frozen.Ranking, decision.Frozen.Unranked), summarizeInputs(inputs)
	fit := inspect.Fit(sums)
	offsets := inspect.ListOffsets(fit, evidence.ListPackets(inputs.Sites), inputs.PatientBlock)
	selection := newSelectionView(inputs, decision, sums, fit)
	for therapy := range views {
		views[therapy] = answerView{estimate: fit.Estimates[therapy], offset: offsets[therapy], selection: selection}
	}
	for index, row := range rows {
		view := &views[slices.IndexFunc(inputs.Therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == row.Therapy })]
		view.isShown, view.shown = true, row.Figures
		for otherIndex, other := range decision.Frozen.Ranking {
			if row.Reason == "" && other.ResponseRate == row.ResponseRate && other.PatientCount >= row.PatientCount {
				view.mayBeLowered, view.mayBeRaised = view.mayBeLowered || otherIndex < index, view.mayBeRaised || otherIndex > index
			}
		}
	}
	return views
}

func summarizeInputs(inputs *answer.Inputs) *inspect.Sums {
	scope := inspect.Scope{MethodVersion: inputs.MethodVersion, TherapyCount: len(inputs.Therapies), IsSingleStratum: inputs.IsSingleStratum, CancerType: inputs.PatientBlock}
	return inspect.Summarize(evidence.ListPackets(inputs.Sites), scope)
}

func poolTherapies(inputs *answer.Inputs) []inspect.Estimate {
	return inspect.Fit(summarizeInputs(inputs)).Estimates
}

func setOffline(site *evidence.SiteResult) {
	site.Bound = computeBound(&site.Packet)
	site.Reply = evidence.Reply{State: evidence.Missing, Reason: evidence.ReasonOffline}
}

// observation is what a shown rate implies about a candidate for the exact one: the candidate's
// difference from the true rate, plus a normal error of the given deviation, lies between lower and upper.
type observation struct{ lower, upper, deviation float64 }

// computeRadius returns the largest difference that o makes plausible.
func (o observation) computeRadius() float64 { return min(o.upper-o.lower, 0.1) + 4*o.deviation }

// figureRule is a way to show an estimate, as an observer who knows the rule inverts it.
type figureRule struct {
	name    string
	observe func(view *answerView) observation
	// readsSelection reports that the observer also inverts the status, the leading set and its probability.
	readsSelection bool
}

var (
	// controlRule has a small deviation for the error of the observer's linear model.
	controlRule = figureRule{"rounded to 0.01, without an offset", func(view *answerView) observation {
		center := math.Round(100*view.estimate.Rate)/100 - view.estimate.Rate
		return observation{center - 0.005, center + 0.005, 0.0005}
	}, false}
	ratesRule   = figureRule{"rates alone", observeShownRate, false}
	defaultRule = figureRule{"whole answer", observeShownRate, true}
)

func observeShownRate(view *answerView) observation {
	center, halfStep := view.shown.ResponseRate-view.estimate.Rate, 0.5/view.offset.GetStepCount()
	o := observation{center - halfStep, center + halfStep, view.offset.ComputeDeviation()}
	if view.mayBeLowered || view.shown.ResponseRate == 1 {
		o.upper = math.Inf(1)
	}
	if view.mayBeRaised || view.shown.ResponseRate == 0 {
		o.lower = math.Inf(-1)
	}
	return o
}

// computeProbability returns that of observations if every exact rate were higher by difference.
func computeProbability(observations []observation, difference float64) float64 {
	const minProbability = 1e-4 // allows for the error of the observer's linear model
	product := 1.0
	for _, o := range observations {
		product *= max(distuv.UnitNormal.CDF((o.upper-difference)/o.deviation)-distuv.UnitNormal.CDF((o.lower-difference)/o.deviation), minProbability)
	}
	return product
}

// newShiftLikelihood returns the log likelihood, up to a constant, that the rates behind with are higher
// than they truly are by a shift, relative to those behind without. It integrates over their common level, within radius.
func newShiftLikelihood(with, without []observation, radius float64) func(shift float64) float64 {
	const pointCount = 128
	step := 2 * radius / (pointCount - 1)
	var withProbabilities, withoutProbabilities [pointCount]float64
	for index := range pointCount {
		difference := float64(index)*step - radius
		withProbabilities[index], withoutProbabilities[index] = computeProbability(with, difference), computeProbability(without, difference)
	}
	floats.Scale(1/floats.Max(withProbabilities[:]), withProbabilities[:])
	return func(shift float64) float64 {
		sum := math.SmallestNonzeroFloat64
		for index, probability := range withoutProbabilities {
			// Interpolated logarithms would lose probability at every shift but the true one, which is 0, and so reveal it.
			whole, fraction := math.Modf(min(max(float64(index)+shift/step, 0), pointCount-2))
			sum += probability * ((1-fraction)*withProbabilities[int(whole)] + fraction*withProbabilities[int(whole)+1])
		}
		return math.Log(sum)
	}
}
