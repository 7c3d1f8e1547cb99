package evaluation

import (
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/pooling"
)

func setTiedLeaders(rates []float64) {
	order := sortDescending(rates)
	rates[order[1]] = rates[order[0]]
}

func setIneffectiveRates(rates []float64) {
	for therapy := range rates {
		rates[therapy] = 0.1
	}
}

var calibrationRegimes = []regime{
	{name: "common: 5,000 cases", siteCount: 400, caseCount: 5000, tau: 0.3, isCalibrationRequired: true},
	{name: "very common: 100,000 cases", siteCount: 400, caseCount: 100_000, tau: 0.3, isCalibrationRequired: true},
	{name: "100,000 cases, sites differ much", siteCount: 400, caseCount: 100_000, tau: 0.7, isCalibrationRequired: true},
	{name: "one site holds 60%", siteCount: 400, caseCount: 5000, tau: 0.3, dominantShare: 0.6, isCalibrationRequired: true},
	{name: "outlying site holds 10%, always high", siteCount: 400, caseCount: 5000, tau: 0.3, dominantShare: 0.1, outlierShift: 1.5, isCalibrationRequired: true},
	{name: "outlying site holds 10%, always low", siteCount: 400, caseCount: 5000, tau: 0.3, dominantShare: 0.1, outlierShift: -1.5, isCalibrationRequired: true},
	{name: "30 sites, 2,000 cases", siteCount: 30, caseCount: 2000, tau: 0.3, isCalibrationRequired: true},
	{name: "sparse: 150 sites with 1 to 4 cases", siteCount: 150, maxSiteCaseCount: 4, tau: 0.3, isCalibrationRequired: true},
	{name: "tied leaders", siteCount: 400, caseCount: 5000, tau: 0.3, adjustRates: setTiedLeaders, isCalibrationRequired: true},
	{name: "no effective therapy", siteCount: 400, caseCount: 5000, tau: 0.3, adjustRates: setIneffectiveRates, isCalibrationRequired: true},
	{name: "noise of variance 1, 20,000 cases", siteCount: 400, caseCount: 20_000, tau: 0.3, noiseVariance: 1, isCalibrationRequired: true},
	{name: "that noise at half of the sites", siteCount: 400, caseCount: 20_000, tau: 0.3, noiseVariance: 1, exactSiteCount: 200, isCalibrationRequired: true},
	{name: "three sites, 30 cases", siteCount: 3, caseCount: 30, tau: 0.3, therapyCount: 3},
	{name: "empty: 1 or 2 cases per site", siteCount: 20, maxSiteCaseCount: 2, tau: 0.3},
}

// accuracy scores one estimator against the ground truth.
type accuracy struct{ bias, coverage average }

func (a *accuracy) add(estimate interval, trueRate float64) {
	a.bias.add(estimate.rate - trueRate)
	a.coverage.addEvent(estimate.lower <= trueRate && trueRate <= estimate.upper)
}

func (a *accuracy) String() string {
	if a.bias.count == 0 {
		return "n/a"
	}
	return fmt.Sprintf("%+.1f / %s", a.bias.computePercent(), a.coverage.formatPercent(1))
}

// visitRows calls visit for each row of decision whose therapy is in use. Noise can give an unused one a row.
func (t *trial) visitRows(decision *answer.Decision, visit func(shown interval, trueRate float64)) {
	for _, row := range slices.Concat(decision.Ranking, decision.Unranked) {
		if therapy := findTherapy(therapies, row.Therapy); therapy < len(t.trueRates) {
			visit(interval{row.ResponseRate, row.Lower, row.Upper}, t.trueRates[therapy])
		}
	}
}

type calibration struct {
	method, inverseVariance, summedCounts, hierarchical accuracy
	// bestTherapy scores the method on the truly best therapy alone, and leader on the suggested one.
	bestTherapy, leader            accuracy
	suggested, separated           average
	correctIfClear, correctIfClose average
}

func calibrate(m *model, r *regime, options *Options) *calibration {
	random := newRandom(options.Seed, m.name, r.name)
	result := &calibration{}
	for range options.TrialCount {
		t := m.drawTrial(r, random)
		counts := t.listCounts()
		pooled := pooling.Pool(counts, len(therapies))
		rankable := slices.DeleteFunc(listRankable(&pooled), func(therapy int) bool { return therapy >= len(t.trueRates) })
		bestRate := floats.Max(t.trueRates)
		for _, therapy := range rankable {
			trueRate := t.trueRates[therapy]
			samples := listSamples(counts, therapy)
			result.inverseVariance.add(poolInverseVariance(samples), trueRate)
			result.summedCounts.add(poolSummedCounts(samples), trueRate)
		}
		if len(rankable) > 0 {
			// The exact fit is slow, so it gets one therapy per trial.
			therapy := rankable[random.IntN(len(rankable))]
			result.hierarchical.add(poolHierarchical(listSamples(counts, therapy)), t.trueRates[therapy])
		}

		decision := t.decide()
		t.visitRows(decision, func(shown interval, trueRate float64) {
			if result.method.add(shown, trueRate); trueRate == bestRate {
				result.bestTherapy.add(shown, trueRate)
			}
		})
		leader := getLeader(decision, therapies)
		result.suggested.addEvent(leader >= 0)
		if leader < 0 {
			continue
		}
		result.leader.add(interval{decision.Ranking[0].ResponseRate, decision.Ranking[0].Lower, decision.Ranking[0].Upper}, t.trueRates[leader])
		result.separated.addEvent(decision.Separation == answer.SeparationClear)
		if decision.Separation == answer.SeparationClear {
			result.correctIfClear.addEvent(t.trueRates[leader] == bestRate)
		} else {
			result.correctIfClose.addEvent(t.trueRates[leader] == bestRate)
		}
	}
	return result
}

// runCalibration scores the estimates and the decisions with every site present.
func runCalibration(m *model, options *Options, report *Report) {
	results := mapInParallel(len(calibrationRegimes), func(index int) *calibration { return calibrate(m, &calibrationRegimes[index], options) })
	estimates := report.addTable("Calibration: bias in points / coverage of the 95% interval ("+m.name+" model)",
		"regime", "this method", "inverse variance", "summed counts", "exact hierarchical")
	decisions := report.addTable("Decisions with every site present ("+m.name+" model)",
		"regime", "suggests", "`clear`", "best if `clear`", "best if `close`", "leader's bias / coverage", "best therapy's bias / coverage")
	lowestCoverage, highestCoverage, largestBias, lowestClearAccuracy := math.Inf(1), 0.0, 0.0, 100.0
	for index, result := range results {
		r := &calibrationRegimes[index]
		estimates.addRow(r.name, result.method.String(), result.inverseVariance.String(), result.summedCounts.String(), result.hierarchical.String())
		decisions.addRow(r.name, result.suggested.formatPercent(0), result.separated.formatPercent(0),
			result.correctIfClear.formatPercent(0), result.correctIfClose.formatPercent(0), result.leader.String(), result.bestTherapy.String())
		if result.correctIfClear.count > 0 {
			lowestClearAccuracy = min(lowestClearAccuracy, result.correctIfClear.computePercent())
		}
		if r.isCalibrationRequired {
			coverage := result.method.coverage.computePercent()
			lowestCoverage, highestCoverage = min(lowestCoverage, coverage), max(highestCoverage, coverage)
			largestBias = max(largestBias, math.Abs(result.method.bias.computePercent()))
		}
	}
	report.requireAtLeast("lowest interval coverage of a regime, %", lowestCoverage, 93)
	report.requireAtMost("highest interval coverage of a regime, %", highestCoverage, 98)
	report.requireAtMost("largest bias of a regime, points", largestBias, 1)
	report.requireAtLeast("`clear` leaders that are the best therapy in the worst calibration regime, %", lowestClearAccuracy, 95)
}
