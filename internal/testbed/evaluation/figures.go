package evaluation

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/posterior"
	"tolvera.example/oncopool/internal/method/version4"
)

// answerView is one therapy's row in an answer, with the estimate that it was derived from.
type answerView struct {
	isShown  bool
	shown    document.Figures
	estimate posterior.Estimate
	offset   version4.Offset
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
	rows, sums := slices.Concat(decision.Ranking, decision.Unranked), summarizeInputs(inputs)
	fit := posterior.Fit(sums)
	offsets := version4.ListOffsets(fit, inputs.Sites, inputs.PatientBlock)
	selection := newSelectionView(inputs, decision, sums, fit, offsets)
	for therapy := range views {
		views[therapy] = answerView{estimate: fit.Estimates[therapy], offset: offsets[therapy], selection: selection}
	}
	for index, row := range rows {
		view := &views[slices.IndexFunc(inputs.Therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == row.Therapy })]
		view.isShown, view.shown = true, row.Figures
		for otherIndex, other := range decision.Ranking {
			if row.Reason == "" && other.ResponseRate == row.ResponseRate && other.PatientCount >= row.PatientCount {
				view.mayBeLowered, view.mayBeRaised = view.mayBeLowered || otherIndex < index, view.mayBeRaised || otherIndex > index
			}
		}
	}
	return views
}

func summarizeInputs(inputs *answer.Inputs) *posterior.Sums {
	scope := posterior.Scope{TherapyCount: len(inputs.Therapies), IsSingleStratum: inputs.IsSingleStratum, CancerType: inputs.PatientBlock}
	return posterior.Summarize(evidence.ListPackets(inputs.Sites), scope)
}

func poolTherapies(inputs *answer.Inputs) []posterior.Estimate {
	return posterior.Fit(summarizeInputs(inputs)).Estimates
}

func setOffline(site *evidence.SiteResult) {
	site.Bound = computeBound(&site.Packet)
	site.Reply = evidence.Reply{State: evidence.Missing, Reason: evidence.ReasonOffline}
}

// observation is what a shown rate implies about a candidate for the exact one: the candidate's
// difference from the true rate, plus a normal error of the given deviation, lies between lower and upper.
// variateSlope is what a unit of the variate of the target's site adds to that difference, while the site is missing.
type observation struct{ lower, upper, deviation, variateSlope float64 }

// computeProbability returns the probability of o if the exact rate were higher by difference.
func (o observation) computeProbability(difference float64) float64 {
	return max(distuv.UnitNormal.CDF((o.upper-difference)/o.deviation)-distuv.UnitNormal.CDF((o.lower-difference)/o.deviation), minProbability)
}

// computeRadius returns the largest difference that o makes plausible.
func (o observation) computeRadius() float64 { return min(o.upper-o.lower, 0.1) + 4*o.deviation }

// figureRule is a way to show an estimate, as an observer who knows the rule inverts it.
type figureRule struct {
	name    string
	observe func(view *answerView) observation
	// readsSelection reports that the observer also inverts the status, the leading set and its probability.
	readsSelection bool
	joint          bool
	mode           int
}

var (
	// controlRule has a small deviation for the error of the observer's linear model.
	controlRule = figureRule{"rounded to 0.01, without an offset", func(view *answerView) observation {
		center := math.Round(100*view.estimate.Rate)/100 - view.estimate.Rate
		return observation{center - 0.005, center + 0.005, 0.0005, 0}
	}, false, false, 0}
	ratesRule   = figureRule{"rates alone", observeShownRate, false, false, 0}
	defaultRule = figureRule{"whole answer", observeShownRate, true, false, 0}
)

func observeShownRate(view *answerView) observation {
	center, halfStep := view.shown.ResponseRate-view.estimate.Rate-view.offset.Outage.Shift, 0.5/view.offset.GetStepCount()
	o := observation{center - halfStep, center + halfStep, view.offset.ComputeDeviation(), view.offset.Outage.SiteDeviation}
	if view.mayBeLowered || view.shown.ResponseRate == 1 {
		o.upper = math.Inf(1)
	}
	if view.mayBeRaised || view.shown.ResponseRate == 0 {
		o.lower = math.Inf(-1)
	}
	return o
}
