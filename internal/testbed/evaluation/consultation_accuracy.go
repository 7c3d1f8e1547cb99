package evaluation

import (
	"math"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/profile"
)

// wrongSetMargin is the log hazard ratio within which a member is as good as the best therapy.
const wrongSetMargin = 0.1

// claimScore holds the shares of the trials of one regime.
type claimScore struct {
	// A false claim has a leader that is no better than the mean of the other therapies, by their use, or is not given
	// to such patients. A wrong set has no member within wrongSetMargin of the best therapy with 5 such courses.
	claims, falseClaims, wrongSets, rightSets average
	setSize                                   average
	// listedFirst counts the trials whose first option is the first therapy.
	listedFirst average
}

func listTherapyIndexes(names []string) []int {
	indexes := make([]int, len(names))
	for index, name := range names {
		indexes[index], _ = strconv.Atoi(name) // survivalRegime names a therapy by its index.
	}
	return indexes
}

func (r *survivalRegime) scoreClaims(seed uint64, trialCount int) (score claimScore) {
	if r.courseCount > 10_000 {
		trialCount = max(trialCount*3000/min(r.courseCount, 15_000), 1)
	}
	type result struct {
		members, options []int
		isFalse, isWrong bool
	}
	for _, result := range mapInParallel(trialCount, func(index int) result {
		t := r.drawTrial(newRandom(seed, "consultation", r.name, index))
		m := &decision.Decide(t.inputs).Members
		members := listTherapyIndexes(m.LeadingSet)
		isFalse, isWrong := t.judgeMembers(members, r.variant != nil)
		return result{members, listTherapyIndexes(m.Options), isFalse || r.isPermuted && len(members) > 0, isWrong}
	}) {
		isClaim := len(result.members) > 0
		score.claims.addEvent(isClaim)
		score.falseClaims.addEvent(result.isFalse)
		score.wrongSets.addEvent(result.isWrong)
		score.rightSets.addEvent(isClaim && !result.isFalse && !result.isWrong)
		score.listedFirst.addEvent(len(result.options) > 0 && result.options[0] == 0)
		if isClaim {
			score.setSize.add(float64(len(result.members)))
		}
	}
	return score
}

func (t *survivalTrial) judgeMembers(members []int, isRare bool) (isFalse, isWrong bool) {
	if len(members) == 0 {
		return false, false
	}
	best, bestMember := math.Inf(1), math.Inf(1)
	var comparator, comparatorCount float64
	for therapy, count := range t.givenCounts {
		if count >= 5 || isRare {
			best = min(best, t.truth[therapy])
		}
		if count > 0 && slices.Contains(members, therapy) {
			bestMember = min(bestMember, t.truth[therapy])
		}
		if therapy != members[0] {
			comparator += count * t.truth[therapy]
			comparatorCount += count
		}
	}
	isFalse = t.givenCounts[members[0]] == 0 || t.truth[members[0]] >= comparator/max(comparatorCount, 1)-1e-9
	return isFalse, bestMember > best+wrongSetMargin
}

// variantRegime is a rare variant with its targets. A limit of 0 is none.
type variantRegime struct {
	name    string
	variant rareVariant
	// minFoundPercent applies to the right sets, and maxWrongPercent to all other claims.
	minFoundPercent, maxWrongPercent float64
}

func listVariantRegimes() []variantRegime {
	// With the hazard 1.61, 20% have no event in 6 months, and 75% with the effect −1.72.
	equal := []float64{0, 0, 0}
	targeted := rareVariant{
		holderCount: 3, minSize: 3, maxSize: 4, isTargeted: true, hazard: 1.61, effects: []float64{-1.72, 0, 0},
		usage: []float64{4, 1, 1}, generalEffects: equal, generalUsage: []float64{0, 1, 1},
	}
	type change func(*rareVariant)
	with := func(changes ...change) rareVariant {
		v := targeted
		for _, apply := range changes {
			apply(&v)
		}
		return v
	}
	sized := func(minSize, maxSize int) change {
		return func(v *rareVariant) { v.minSize, v.maxSize = minSize, maxSize }
	}
	inLines := func(v *rareVariant) { v.spansLines = true }
	unmarked := func(v *rareVariant) { v.isTargeted, v.generalUsage = false, []float64{1, 1, 1} }
	noEffect := func(v *rareVariant) { v.effects = equal }
	atHalf := func(v *rareVariant) { v.hazard = 0.7 }
	early := func(v *rareVariant) { v.linePreference = 1 }
	rival := func(v *rareVariant) { v.generalEffects = []float64{0, -0.5, 0} }
	twentySites := func(v *rareVariant) {
		*v = rareVariant{
			holderCount: 20, minSize: 3, maxSize: 7, spansLines: true, isTargeted: true, hazard: 0.92,
			effects: []float64{-1.16, 0}, usage: []float64{1, 1}, generalEffects: equal[:2],
			generalUsage: []float64{0, 1},
		}
	}
	// The first therapy is the line's usual and best one.
	withLineEffect := func(effect float64) change {
		return func(v *rareVariant) {
			v.isTargeted, v.hazard, v.effects = false, 0.7, []float64{effect, 0, 0}
			v.usage, v.generalUsage, v.generalEffects = []float64{2, 1, 1}, []float64{2, 1, 1}, []float64{-0.5, 0, 0}
		}
	}
	return []variantRegime{
		{"targeted, 75% against 20%", with(), 50, 0},
		{"the same, across three lines", with(inLines), 43, 0},
		{"the same, sites of 5 to 12", with(sized(5, 12)), 0, 0},
		{"the same, sites of 5 to 12, across three lines", with(sized(5, 12), inLines), 0, 0},
		{"targeted, 75% against 40%, 20 sites of 3 to 7, three lines", with(twentySites), 0, 0},
		{"not marked as targeted, 75% against 20%", with(unmarked), 50, 0},
		{"not marked, sites of 5 to 12", with(unmarked, sized(5, 12)), 0, 0},
		{"not marked, and another therapy leads the line", with(unmarked, rival), 50, 3},
		{"the line's best is the worst with the finding", with(withLineEffect(0.7)), 0, 3},
		{"the worst, sites of 5 to 12", with(withLineEffect(0.7), sized(5, 12)), 0, 3},
		{"the worst, sites of 12 to 18", with(withLineEffect(0.7), sized(12, 18)), 0, 3},
		{"the worst, sites of 20 to 40", with(withLineEffect(0.7), sized(20, 40)), 0, 3},
		{"the line's best is also best with the finding, sites of 20 to 40",
			with(withLineEffect(-0.5), sized(20, 40)), 0, 0},
		{"equal at 20%", with(noEffect), 0, 5},
		{"equal at 20%, three lines", with(noEffect, inLines), 0, 5},
		{"equal at 50%", with(noEffect, atHalf), 0, 5},
		{"equal at 20%, sites of 5 to 12", with(noEffect, sized(5, 12)), 0, 5},
		{"equal at 50%, sites of 5 to 12", with(noEffect, atHalf, sized(5, 12)), 0, 5},
		{"equal at 20%, sites of 20 to 40", with(noEffect, sized(20, 40)), 0, 5},
		{"equal, the targeted one in earlier lines", with(noEffect, inLines, early), 0, 5},
		{"equal, in earlier lines, sites of 5 to 12", with(noEffect, inLines, early, sized(5, 12)), 0, 5},
		{"equal at 20%, not marked", with(noEffect, unmarked), 0, 5},
		{"equal at 50%, not marked, sites of 5 to 12", with(noEffect, atHalf, unmarked, sized(5, 12)), 0, 5},
	}
}

func runVariantRegimes(options *Options, report *Report) {
	table := report.addTable("Consultations for a rare variant: 3 sites of 3 or 4 patients unless stated",
		"regime", "right sets", "other claims", "first therapy is the first option")
	for _, v := range listVariantRegimes() {
		regime := survivalRegime{name: v.name, variant: &v.variant}
		score := regime.scoreClaims(options.Seed, options.TrialCount)
		wrong := average{score.claims.sum - score.rightSets.sum, score.claims.count}
		table.addRow(v.name, score.rightSets.formatPercent(1), wrong.formatPercent(1),
			score.listedFirst.formatPercent(0))
		if v.minFoundPercent > 0 {
			report.requireAtLeast("rare variant found: "+v.name+", %", score.rightSets.computePercent(),
				v.minFoundPercent)
		}
		if v.maxWrongPercent > 0 {
			report.requireAtMost("wrong claims for a rare variant: "+v.name+", %", wrong.computePercent(),
				v.maxWrongPercent)
		}
	}
}

// commonRegimes have a finding in 15% of the courses. hasTarget is false where the model's assumptions fail.
var commonRegimes = []struct {
	survivalRegime
	hasTarget bool
}{
	{survivalRegime{name: "2 equal therapies", therapyCount: 2}, true},
	{survivalRegime{name: "8 equal therapies"}, true},
	{survivalRegime{name: "8 equal, 500 courses", courseCount: 500}, true},
	{survivalRegime{name: "8 equal, 400 sites", siteCount: 400, courseCount: 60_000}, true},
	{survivalRegime{name: "permuted outcomes", effectSD: 0.35, interactionSD: 0.1, isPermuted: true}, true},
	{survivalRegime{name: "unequal", effectSD: 0.35, interactionSD: 0.1}, true},
	{survivalRegime{name: "unequal, 500 courses", effectSD: 0.35, interactionSD: 0.1, courseCount: 500}, true},
	{survivalRegime{
		name: "unequal, 400 sites", effectSD: 0.35, interactionSD: 0.1, siteCount: 400, courseCount: 60_000,
	}, true},
	{survivalRegime{name: "unequal, no life tables", effectSD: 0.35, interactionSD: 0.1, binaryShare: 1}, true},
	{survivalRegime{
		name: "unequal, half have life tables", effectSD: 0.35, interactionSD: 0.1, binaryShare: 0.5,
	}, true},
	{survivalRegime{
		name: "unequal, response", effectSD: 0.35, interactionSD: 0.1, endpoint: profile.EndpointResponse,
	}, true},
	{survivalRegime{name: "8 equal, response", endpoint: profile.EndpointResponse}, true},
	{survivalRegime{name: "unequal, noise of variance 1", effectSD: 0.35, interactionSD: 0.1, noiseVariance: 1}, true},
	{survivalRegime{name: "8 equal, noise of variance 1", noiseVariance: 1}, true},
	{survivalRegime{name: "8 equal, noise of variance 4", noiseVariance: 4}, true},
	{survivalRegime{
		name: "confined to lines", effectSD: 0.35, interactionSD: 0.1, therapyCount: 9, isConfined: true,
	}, true},
	{survivalRegime{name: "confined to lines, equal", therapyCount: 9, isConfined: true}, true},
	{survivalRegime{
		name: "confined to lines, equal, line open", therapyCount: 9, isConfined: true, isLineOpen: true,
	}, true},
	{survivalRegime{name: "unequal, line open", effectSD: 0.35, interactionSD: 0.1, isLineOpen: true}, true},
	{survivalRegime{name: "8 equal, line open", isLineOpen: true}, true},
	{survivalRegime{name: "one confined to an early stage", effectSD: 0.35, interactionSD: 0.1, earlyShare: 0.2}, true},
	{survivalRegime{
		name: "the same, stage open", effectSD: 0.35, interactionSD: 0.1, earlyShare: 0.2, isStageOpen: true,
	}, true},
	{survivalRegime{
		name: "the same, 400 sites", effectSD: 0.35, interactionSD: 0.1, earlyShare: 0.2, isStageOpen: true,
		siteCount: 400, courseCount: 200_000,
	}, true},
	{survivalRegime{
		name: "two stages with different therapies, stage open", effectSD: 0.35, earlyShare: 0.5,
		areStagesDisjoint: true, isStageOpen: true, courseCount: 10_000,
	}, true},
	{survivalRegime{name: "Simpson's paradox at 6 sites, equal", siteCount: 6, siteSD: 0.7, sitePrescribing: 2}, true},
	{survivalRegime{name: "crossing hazards", effectSD: 0.35, interactionSD: 0.1, hasCrossingHazards: true}, true},
	{survivalRegime{
		name: "a resistance that the rules lack", effectSD: 0.35, interactionSD: 0.1, hasResistance: true,
	}, true},
	{survivalRegime{
		name: "equal, unrecorded confounding of 0.1, 400 sites", unrecordedSD: 0.1, siteCount: 400, courseCount: 60_000,
	}, true},
	{survivalRegime{name: "the same, of 0.2", unrecordedSD: 0.2, siteCount: 400, courseCount: 60_000}, false},
	{survivalRegime{name: "interactions of 0.3", effectSD: 0.35, interactionSD: 0.3}, false},
}

func runCommonRegimes(options *Options, report *Report) {
	table := report.addTable("Consultations for a common finding: 30 sites and 3,000 courses unless stated",
		"regime", "claims", "false claims", "wrong sets", "members")
	var maxFalsePercent, maxWrongPercent float64
	for _, r := range commonRegimes {
		score := r.scoreClaims(options.Seed, options.TrialCount)
		wrongSets := score.wrongSets.formatPercent(1)
		if r.isPermuted {
			wrongSets = "n/a"
			report.requireAtMost("consultations of permuted outcomes with a claim, %", score.claims.computePercent(), 5)
		} else if r.hasTarget {
			maxFalsePercent = max(maxFalsePercent, score.falseClaims.computePercent())
			maxWrongPercent = max(maxWrongPercent, score.wrongSets.computePercent())
		}
		table.addRow(r.name, score.claims.formatPercent(1), score.falseClaims.formatPercent(1), wrongSets,
			score.setSize.formatMean())
	}
	report.requireAtMost("false claims of consultations, worst regime, %", maxFalsePercent, 5)
	report.requireAtMost("wrong sets of consultations among all therapies, worst regime, %", maxWrongPercent, 5)
}
