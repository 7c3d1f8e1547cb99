package evaluation

import "slices"

// setBetterStandard puts therapy 0 eight points above all others.
func setBetterStandard(rates []float64) { rates[0] = slices.Max(rates[1:]) + 0.08 }

// setEqualRivals gives therapy 0 a rate of 50%, and all others 40%.
func setEqualRivals(rates []float64) {
	copy(rates, slices.Repeat([]float64{0.4}, len(rates)))
	rates[0] = 0.5
}

// setWeakPartner makes therapy 1 look best within its usual line, which it shares with therapy 3, although both therapies of the other line are better.
func setWeakPartner(rates []float64) { copy(rates, []float64{0.6, 0.4, 0.55, 0.1}) }

// setModerateLead gives therapy 0 a lead of 35 points.
func setModerateLead(rates []float64) { copy(rates, []float64{0.75, 0.4}) }

// These replace the lines of a model.
var (
	twoEqualLines   = []factorLevel{{0.5, 0}, {0.5, 0}}
	twoUnequalLines = []factorLevel{{0.6, 0.4}, {0.4, -0.6}}
	threeEqualLines = []factorLevel{{0.34, 0}, {0.33, 0}, {0.33, 0}}
)

// newDisjointRegime returns a regime whose lines have nearly disjoint therapies. lines can be nil for those of the model.
func newDisjointRegime(name string, siteCount, caseCount, therapyCount int, lines []factorLevel, crossoverRatio float64) regime {
	return regime{
		name: "disjoint " + name, siteCount: siteCount, caseCount: caseCount, tau: 0.3, therapyCount: therapyCount,
		confounders: []factor{factorLine}, lines: lines, crossoverRatio: crossoverRatio,
	}
}

// newBoundRegime returns a regime in which the therapies from universalCount on are given in one line only, and the last has a lead of 25 points.
func newBoundRegime(name string, siteCount, caseCount, therapyCount, universalCount int, lines []factorLevel) regime {
	const negligibleCrossover = 1e-6
	return newDisjointRegime("", siteCount, caseCount, therapyCount, lines, negligibleCrossover).applyChange(func(r *regime) {
		r.name, r.universalCount, r.isOwnLineScored = "leader of one "+name, universalCount, true
		r.adjustRates = func(rates []float64) { rates[len(rates)-1] = min(slices.Max(rates[:len(rates)-1])+0.25, 0.95) }
	})
}

func (r regime) applyChange(change func(*regime)) regime {
	change(&r)
	return r
}

// prescribingRegimes have the uneven use of real therapies: a long tail of rare regimens, and lines with therapies of their own.
var prescribingRegimes = []regime{
	{name: "9 rare regimens of 7 courses beside a better standard", siteCount: 20, caseCount: 600, tau: 0.3, rareUsage: 0.035, adjustRates: setBetterStandard},
	{name: "the same across three lines", siteCount: 20, caseCount: 600, tau: 0.3, rareUsage: 0.035, confounders: []factor{factorLine}, adjustRates: setBetterStandard},
	{name: "9 rare regimens of 15 courses, 10 points below the standard", siteCount: 20, caseCount: 1200, tau: 0.3, rareUsage: 0.035, adjustRates: setEqualRivals},
	{name: "9 rare regimens of 15 courses, as good as the common ones", siteCount: 20, caseCount: 1200, tau: 0.3, rareUsage: 0.035},
	newDisjointRegime("lines, 60 and 55% against 40 and 10%: 12 sites, 7,000 cases", 12, 7000, 4, twoEqualLines, 0.05).
		applyChange(func(r *regime) { r.adjustRates = setWeakPartner }),
	newDisjointRegime("lines, 2% crossover: 30 sites, 6,000 cases", 30, 6000, 4, twoEqualLines, 0.02),
	newDisjointRegime("lines of unequal prognosis: 30 sites, 6,000 cases", 30, 6000, 4, twoUnequalLines, 0.05),
	newDisjointRegime("lines, 10% crossover: 100 sites, 10,000 cases", 100, 10_000, 12, twoUnequalLines, 0.1),
	newDisjointRegime("lines, three: 30 sites, 6,000 cases", 30, 6000, 6, nil, 0.03),
	newDisjointRegime("lines, three: 30 sites, 1,000 cases", 30, 1000, 6, nil, 0.03),
	newDisjointRegime("lines beside 2 therapies of every line: 30 sites, 6,000 cases", 30, 6000, 8, twoUnequalLines, 0.03).
		applyChange(func(r *regime) { r.universalCount = 2 }),
	newDisjointRegime("lines and all recorded: 100 sites, 20,000 cases", 100, 20_000, 12, nil, 0.05).
		applyChange(func(r *regime) { r.confounders = recordedFactors }),
	newDisjointRegime("lines, 4 equal therapies: 30 sites, 6,000 cases", 30, 6000, 4, twoUnequalLines, 0.05).
		applyChange(func(r *regime) { r.equalRate = 0.4 }),
	{name: "line unknown in 40%, 2 therapies: 30 sites, 2,000 cases", siteCount: 30, caseCount: 2000, tau: 0.3, therapyCount: 2, confounders: []factor{factorLine}, unknownShare: 0.4},
	{name: "three lines: 3 sites of 3 or 4, 75% against 20%", siteCount: 3, minSiteCaseCount: 3, maxSiteCaseCount: 4, tau: 0.3, therapyCount: 3, bestUsage: 4, confounders: []factor{factorLine}, adjustRates: setStrongTherapy},
	{name: "three lines, 75% against 40%: 20 sites, 102 cases", siteCount: 20, caseCount: 102, tau: 0.3, therapyCount: 2, confounders: []factor{factorLine}, lines: threeEqualLines, adjustRates: setModerateLead},
}

// ownLineRegimes have a leader that only the patients of one line can have.
var ownLineRegimes = []regime{
	newBoundRegime("of two equal lines: 30 sites, 6,000 cases", 30, 6000, 4, 3, twoEqualLines),
	newBoundRegime("line with 70% of the patients: 30 sites, 6,000 cases", 30, 6000, 4, 3, []factorLevel{{0.3, 0}, {0.7, 0}}),
	newBoundRegime("of three lines: 20 sites, 1,000 cases", 20, 1000, 3, 2, nil),
	newBoundRegime("of two lines, with one rival: 12 sites, 2,000 cases", 12, 2000, 2, 1, twoUnequalLines),
	newBoundRegime("of two disjoint lines: 30 sites, 6,000 cases", 30, 6000, 4, 0, twoUnequalLines),
	newBoundRegime("of three disjoint lines: 30 sites, 6,000 cases", 30, 6000, 9, 0, nil),
	newBoundRegime("of three lines: 400 sites, 5,000 cases", 400, 5000, 6, 5, nil),
}
