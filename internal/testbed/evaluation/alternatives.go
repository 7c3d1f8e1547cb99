package evaluation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/answer"
	"tolvera.example/oncopool/internal/pooling"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// This file holds the rules that journal/pooled-inference.md compares with the default.

// newViewRandom stands for a generator keyed by the release ids: equal estimates give equal draws.
func newViewRandom(view *answerView) *rand.Rand {
	return newRandom(math.Float64bits(view.estimate.Alpha), view.estimate.Beta.Beta)
}

// selectStep returns the largest round step up to limit, and at least the default step.
func selectStep(estimate *pooling.Estimate, limit float64) float64 {
	for _, step := range []float64{0.2, 0.1, 0.05, 0.02, 0.01, 0.005} {
		if step <= limit || step == 0.01 && estimate.EffectiveCount < 1000 || step == 0.005 && estimate.EffectiveCount < 4000 {
			return step
		}
	}
	return 0.002
}

func observeStep(rate, step float64) observation {
	shown := math.Round(rate/step) * step
	return observation{lower: shown - step/2, upper: shown + step/2}
}

func newStepRule(name string, getLimit func(count float64) float64) figureRule {
	return figureRule{name, func(view *answerView) observation {
		return observeStep(view.estimate.Mean(), selectStep(&view.estimate, getLimit(view.estimate.EffectiveCount)))
	}}
}

func newOffsetRule(z, maxDeviation, maxCourses float64, isAlwaysOn bool) figureRule {
	name := fmt.Sprintf("offset of %g sd, at most %g and %g outcomes, in complete answers too: %t", z, maxDeviation, maxCourses, isAlwaysOn)
	return figureRule{name, func(view *answerView) observation {
		if view.offsetEstimate == nil && !isAlwaysOn {
			return roundedRule.observe(view)
		}
		estimate, random, strength := view.estimate, newViewRandom(view), view.estimate.EffectiveCount+pooling.PriorStrength
		deviation := min(z*math.Sqrt(estimate.Variance()), maxDeviation, maxCourses/strength)
		variate := (random.Float64() + random.Float64() + random.Float64() + random.Float64() - 2) * math.Sqrt(3)
		rate := min(max(estimate.Mean()+deviation*variate, 1e-6), 1-1e-6)
		estimate.Beta = pooling.Beta{Alpha: strength * rate, Beta: strength * (1 - rate)}
		result := invertRounding(estimate, answer.DescribeEstimate)
		result.variance = deviation * deviation
		return result
	}}
}

func listAlternativeRules() []figureRule {
	rules := []figureRule{
		newStepRule("bounds derived from the rounded rate", func(float64) float64 { return 0 }),
		{"step of 1 sd, bounds rounded separately", func(view *answerView) observation {
			step := selectStep(&view.estimate, 0.7/math.Sqrt(view.estimate.EffectiveCount+7))
			return invertRounding(view.estimate, func(_ string, estimate *pooling.Estimate) answer.RankedTherapy {
				lower, upper := estimate.Interval()
				return answer.RankedTherapy{ResponseRate: math.Round(estimate.Mean() / step), Lower: math.Round(lower / step), Upper: math.Round(upper / step)}
			})
		}},
		newStepRule("step of 1 sd, derived bounds", func(count float64) float64 { return 0.7 / math.Sqrt(count+7) }),
		newStepRule("step of 2 sd, derived bounds", func(count float64) float64 { return 1.4 / math.Sqrt(count+7) }),
		newStepRule("step of up to 6 outcomes, derived bounds", func(count float64) float64 { return 6 / (count + 6) }),
		newOffsetRule(0.5, 0.02, 5, true), newOffsetRule(0.5, 1, 5, true),
	}
	for _, p := range [][3]float64{{0.3, 1, 1e9}, {0.5, 1, 1e9}, {1, 1, 1e9}, {0.5, 1, 5}, {0.5, 0.03, 5}, {0.5, 0.01, 5}, {0.5, 0.02, 3}, {0.75, 0.02, 5}, {0.75, 0.03, 5}, {0.75, 0.03, 3}, {1, 0.03, 5}, {0.75, 1, 5}, {1e9, 1, 1}, {1e9, 1, 2}} {
		rules = append(rules, newOffsetRule(p[0], p[1], p[2], false))
	}
	return rules
}

// runAlternativeCosts measures how far each rule moves the rates of the traffic's answers, with 2% of the sites offline.
func runAlternativeCosts(n *policyNetwork, options *Options, report *Report) {
	var views []answerView
	var isLeader []bool
	var inverted, invertedAndClear, invertedWithoutOffset average
	traffic, random := synth.NewTraffic(options.Seed), newRandom(options.Seed, "costs")
	for range options.QueryCount / queriesPerDraw {
		inputs := n.askSites(traffic.DrawQuery().Profile)
		for index := range inputs.Sites {
			if random.Float64() < offlineProbability {
				setOffline(&inputs.Sites[index])
			}
		}
		decision := answer.Decide(inputs)
		leader, first := getLeader(decision, inputs.Therapies), len(views)
		for therapy := range inputs.Therapies {
			if view, isRanked := newAnswerView(inputs, therapy); isRanked {
				views, isLeader = append(views, view), append(isLeader, therapy == leader)
			}
		}
		if leader >= 0 {
			getRoundedRate := func(view answerView) float64 { return answer.DescribeEstimate("", &view.estimate).ResponseRate }
			leading := views[first+slices.Index(isLeader[first:], true)]
			isInverted := slices.ContainsFunc(views[first:], func(view answerView) bool { return view.shown.ResponseRate > leading.shown.ResponseRate })
			inverted.addEvent(isInverted)
			invertedAndClear.addEvent(isInverted && decision.Separation == answer.SeparationClear)
			invertedWithoutOffset.addEvent(slices.ContainsFunc(views[first:], func(view answerView) bool { return getRoundedRate(view) > getRoundedRate(leading) }))
		}
	}
	report.addTable("Suggestions in which a rival shows a higher rate than the leader", "without the offset", "default", "default and `clear`").
		addRow(invertedWithoutOffset.formatPercent(2), inverted.formatPercent(2), invertedAndClear.formatPercent(2))
	table := report.addTable("Distance in points of the exact rate from the best reading of the figures", "rule", "leaders", "all", "below 100 courses", "largest")
	for _, rule := range append([]figureRule{roundedRule, defaultRule}, listAlternativeRules()...) {
		var leaders, all, sparse average
		var largest float64
		for index, seen := range mapInParallel(len(views), func(index int) observation { return rule.observe(&views[index]) }) {
			distance := math.Abs((seen.lower+seen.upper)/2 - views[index].estimate.Mean())
			all.add(distance)
			if largest = max(largest, distance); isLeader[index] {
				leaders.add(distance)
			}
			if views[index].estimate.EffectiveCount < sparsePatientCount {
				sparse.add(distance)
			}
		}
		table.addRow(rule.name, leaders.formatPercent(2), all.formatPercent(2), sparse.formatPercent(2), fmt.Sprintf("%.1f", 100*largest))
	}
}
