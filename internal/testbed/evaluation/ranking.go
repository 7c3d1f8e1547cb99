package evaluation

import (
	"fmt"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
)

// wrongMargin is how far below the best true rate a therapy must be to count as wrong.
const wrongMargin = 0.02

func (t *trial) isRight(name string) bool {
	therapy := findTherapy(therapies, name)
	return therapy < len(t.trueRates) && !t.unavailable.Contains(therapy) && t.trueRates[therapy] >= t.bestRate-wrongMargin
}

// rankingScore scores the answers of one method version. A leading set is right if any of its therapies is.
type rankingScore struct {
	// These are shares of all queries.
	right, wrong, escalated, single, tentative, wrongFirst, separated average
	// These are over the suggestions.
	setSize, statedProbability, rightIfSuggested, rightIfClear average
	// figures scores every row, and bestFigures that of the truly best therapy.
	figures, bestFigures accuracy
}

func (s *rankingScore) addDecision(t *trial, decision *answer.Decision) {
	for _, row := range slices.Concat(decision.Frozen.Ranking, decision.Frozen.Unranked) {
		// Noise can give a row to a therapy that is not in use.
		therapy, shown := findTherapy(therapies, row.Therapy), interval{row.ResponseRate, row.Lower, row.Upper}
		if therapy >= len(t.trueRates) {
			continue
		}
		s.figures.add(shown, t.trueRates[therapy])
		if t.trueRates[therapy] == slices.Max(t.trueRates) {
			s.bestFigures.add(shown, t.trueRates[therapy])
		}
	}
	set := decision.LeadingSet
	isRight, isClear := slices.ContainsFunc(set, t.isRight), decision.Frozen.Separation == answer.SeparationClear
	s.right.addEvent(isRight)
	s.wrong.addEvent(len(set) > 0 && !isRight)
	s.wrongFirst.addEvent(len(set) > 0 && !t.isRight(set[0]))
	s.escalated.addEvent(len(set) == 0)
	s.single.addEvent(len(set) == 1)
	s.tentative.addEvent(decision.Frozen.IsTentative)
	s.separated.addEvent(isClear)
	if len(set) > 0 {
		s.setSize.add(float64(len(set)))
		s.statedProbability.add(decision.Frozen.LeadingProbability)
		s.rightIfSuggested.addEvent(isRight)
	}
	if isClear {
		s.rightIfClear.addEvent(isRight)
	}
}

// regimeScore holds the scores of an earlier method version and of the newest one, on the same trials.
type regimeScore struct {
	*regime
	previous, current rankingScore
}

// scoreRegime passes each trial to visit, unless that is nil.
func scoreRegime(m *model, r *regime, previousVersion int, options *Options, visit func(*trial)) *regimeScore {
	// Small regimes are cheap, and their shares are the closest to their targets.
	const smallCaseCount, smallTrialFactor = 100, 10
	trialCount := options.TrialCount
	if r.countCases() <= smallCaseCount {
		trialCount *= smallTrialFactor
	}
	score, random := &regimeScore{regime: r}, newRandom(options.Seed, m.name, r.name)
	for range trialCount {
		t := m.drawTrial(r, random)
		score.previous.addDecision(t, t.decide(previousVersion))
		score.current.addDecision(t, t.decide(answer.MethodVersion))
		if visit != nil {
			visit(t)
		}
	}
	return score
}

func (s *regimeScore) formatChange(get func(*rankingScore) average) string {
	return get(&s.previous).formatPercent(1) + " → " + get(&s.current).formatPercent(1)
}

// rankingTarget limits one figure in each regime to which it applies.
type rankingTarget struct {
	name      string
	appliesTo func(*regimeScore) bool
	measure   func(*regimeScore) float64
	limit     float64
	isMinimum bool
	// isForOwnLine selects the regimes with isOwnLineScored, to which no other target applies: their rates describe other patients than their sets.
	isForOwnLine bool
}

func getCoverage(s *regimeScore) float64 { return s.current.figures.coverage.computePercent() }

func getBias(s *regimeScore) float64 { return math.Abs(s.current.figures.bias.computePercent()) }

// A regime's stated probability is checked if minSuggestedPercent of its queries get a
// suggestion, and its `clear` leaders from minClearCount of them. Fewer are too small a sample.
const minSuggestedPercent, minClearCount = 10, 100

var rankingTargets = []rankingTarget{
	{
		name: "wrong sets, %", limit: 5, appliesTo: (*regimeScore).hasAccuracyTargets,
		measure: func(s *regimeScore) float64 { return s.current.wrong.computePercent() },
	}, {
		name: "stated probability minus right sets, points", limit: 3,
		appliesTo: func(s *regimeScore) bool {
			return s.hasAccuracyTargets() && 100-s.current.escalated.computePercent() >= minSuggestedPercent
		},
		measure: func(s *regimeScore) float64 {
			return s.current.statedProbability.computePercent() - s.current.rightIfSuggested.computePercent()
		},
	}, {
		name: "lowest interval coverage, %", limit: 93, isMinimum: true, measure: getCoverage,
		appliesTo: func(s *regimeScore) bool { return s.hasAccuracyTargets() && !s.hasSeparatedTherapies() },
	}, {
		// Equal therapies shrink toward their common true rate, so their intervals can cover more.
		name: "highest interval coverage, %", limit: 98, measure: getCoverage,
		appliesTo: func(s *regimeScore) bool {
			return s.hasAccuracyTargets() && !s.hasSeparatedTherapies() && !s.hasEqualTherapies()
		},
	}, {
		name: "interval coverage of an outstanding therapy, %", limit: 93, isMinimum: true,
		appliesTo: func(s *regimeScore) bool { return s.hasOutstandingTherapy },
		measure:   func(s *regimeScore) float64 { return s.current.bestFigures.coverage.computePercent() },
	}, {
		name: "interval coverage with confined therapies, %", limit: 90, isMinimum: true, measure: getCoverage,
		appliesTo: func(s *regimeScore) bool { return s.confinedShare > 0 },
	}, {
		name: "interval coverage with disjoint lines, %", limit: 88, isMinimum: true, measure: getCoverage,
		appliesTo: func(s *regimeScore) bool { return s.crossoverRatio > 0 },
	}, {
		name: "bias, points", limit: 1, measure: getBias,
		appliesTo: func(s *regimeScore) bool { return s.hasAccuracyTargets() && s.crossoverRatio == 0 },
	}, {
		// A rate is moved to the average prognosis, which differs from its average over very unequal lines.
		name: "bias with disjoint lines, points", limit: 2, measure: getBias,
		appliesTo: func(s *regimeScore) bool { return s.crossoverRatio > 0 },
	}, {
		name: "wrong sets beyond the previous method's, points", limit: 2, appliesTo: func(*regimeScore) bool { return true },
		measure: func(s *regimeScore) float64 {
			return s.current.wrong.computePercent() - s.previous.wrong.computePercent()
		},
	}, {
		name: "coverage below both 95% and the previous method's, points", limit: 3,
		appliesTo: func(s *regimeScore) bool { return s.previous.figures.coverage.count > 0 },
		measure: func(s *regimeScore) float64 {
			return min(95, s.previous.figures.coverage.computePercent()) - getCoverage(s)
		},
	}, {
		name: "right `clear` leaders, %", limit: 95, isMinimum: true,
		appliesTo: func(s *regimeScore) bool { return s.current.rightIfClear.count >= minClearCount },
		measure:   func(s *regimeScore) float64 { return s.current.rightIfClear.computePercent() },
	}, {
		name: "escalations from 400 sites and 20,000 cases, %", limit: 1, appliesTo: (*regimeScore).hasEscalationTarget,
		measure: func(s *regimeScore) float64 { return s.current.escalated.computePercent() },
	}, {
		name: "suggestions among equal therapies, %", limit: 10, appliesTo: func(s *regimeScore) bool { return s.equalRate > 0 },
		measure: func(s *regimeScore) float64 { return 100 - s.current.escalated.computePercent() },
	}, {
		name: "wrong sets for the patient's own line, %", limit: 5, isForOwnLine: true, appliesTo: func(*regimeScore) bool { return true },
		measure: func(s *regimeScore) float64 { return s.current.wrong.computePercent() },
	},
}

// checkWorstRegime adds a check of the worst of scores to which the target applies, if there is one.
func (t *rankingTarget) checkWorstRegime(scores []*regimeScore, report *Report) {
	require, sign := report.requireAtMost, 1.0
	if t.isMinimum {
		require, sign = report.requireAtLeast, -1
	}
	var worst *regimeScore
	for _, score := range scores {
		if score.isOwnLineScored != t.isForOwnLine || !t.appliesTo(score) {
			continue
		}
		if value := t.measure(score); worst == nil || math.IsNaN(value) || sign*value > sign*t.measure(worst) {
			worst = score
		}
	}
	if worst != nil {
		require(fmt.Sprintf("%s (%s)", t.name, worst.name), t.measure(worst), t.limit)
	}
}

// reportRankings adds a table of scores and the checks of their targets.
func reportRankings(title string, scores []*regimeScore, report *Report) {
	table := report.addTable(title, "regime", "escalation", "one therapy", "tentative", "set size", "wrong set", "wrong first therapy",
		"stated / right", "right if `clear`", "bias", "interval coverage", "best therapy's bias / coverage")
	for _, s := range scores {
		table.addRow(s.name,
			s.formatChange(func(s *rankingScore) average { return s.escalated }),
			s.formatChange(func(s *rankingScore) average { return s.single }),
			s.current.tentative.formatPercent(1),
			s.previous.setSize.formatMean()+" → "+s.current.setSize.formatMean(),
			s.formatChange(func(s *rankingScore) average { return s.wrong }),
			s.formatChange(func(s *rankingScore) average { return s.wrongFirst }),
			s.current.statedProbability.formatPercent(1)+" / "+s.current.rightIfSuggested.formatPercent(1),
			s.formatChange(func(s *rankingScore) average { return s.rightIfClear }),
			s.current.figures.bias.formatPercent(1),
			s.formatChange(func(s *rankingScore) average { return s.figures.coverage }),
			s.previous.bestFigures.String()+" → "+s.current.bestFigures.String())
		if s.minRightPercent > 0 {
			report.requireAtLeast("strong therapy found, % ("+s.name+")", s.current.right.computePercent(), s.minRightPercent)
		}
	}
	for _, target := range rankingTargets {
		target.checkWorstRegime(scores, report)
	}
}
