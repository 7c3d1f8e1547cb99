package evaluation

import (
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
)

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

// baselineScore scores the usual ways of pooling one rate.
type baselineScore struct {
	inverseVariance, summedCounts, hierarchical accuracy
	trialCount                                  int
}

func (s *baselineScore) addTrial(t *trial) {
	counts := t.listCounts()
	pooled := inspect.Pool(counts, len(therapies))
	rankable := slices.DeleteFunc(listRankable(&pooled), func(therapy int) bool { return therapy >= len(t.trueRates) })
	for index, therapy := range rankable {
		samples, trueRate := listSamples(counts, therapy), t.trueRates[therapy]
		s.inverseVariance.add(poolInverseVariance(samples), trueRate)
		s.summedCounts.add(poolSummedCounts(samples), trueRate)
		// The exact fit is slow, so it gets one therapy per trial.
		if index == s.trialCount%len(rankable) {
			s.hierarchical.add(poolHierarchical(samples), trueRate)
		}
	}
	s.trialCount++
}

// runCalibration scores the answers without a confounder, with every site present.
func runCalibration(m *model, options *Options, report *Report) {
	baselines := make([]baselineScore, len(calibrationRegimes))
	scores := mapInParallel(len(calibrationRegimes), func(index int) *regimeScore {
		return scoreRegime(m, &calibrationRegimes[index], answer.MethodVersion4, options, baselines[index].addTrial)
	})
	reportRankings("Answers without a confounder, method version 4 → 5; 400 sites and 5,000 cases unless stated ("+m.name+" model)", scores, report)
	table := report.addTable("Other estimators: bias in points / coverage of the 95% interval ("+m.name+" model)",
		"regime", "this method", "inverse variance", "summed counts", "exact hierarchical")
	for index, score := range scores {
		baseline := &baselines[index]
		table.addRow(score.name, score.current.figures.String(), baseline.inverseVariance.String(), baseline.summedCounts.String(), baseline.hierarchical.String())
	}
}
