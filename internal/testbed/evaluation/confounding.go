package evaluation

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
	"tolvera.example/oncopool/internal/method/profile"
)

// setCloseRival puts the second therapy 0.4 log odds below the best.
func setCloseRival(rates []float64) {
	order := sortDescending(rates)
	rates[order[0]] = computeRate(computeLogOdds(rates[order[1]]) + 0.4)
}

var siteConfoundingRegimes = []regime{
	{name: "Simpson: 400 sites, 20,000 cases", siteCount: 400, caseCount: 20_000, tau: 0.8, channeling: 1.5, adjustRates: setCloseRival},
	{name: "Simpson: 30 sites, 3,000 cases", siteCount: 30, caseCount: 3000, tau: 0.8, channeling: 1.5, therapyCount: 4, adjustRates: setCloseRival},
	{name: "Simpson: 6 sites, 1,200 cases", siteCount: 6, caseCount: 1200, tau: 1, channeling: 1.5, therapyCount: 2, adjustRates: setCloseRival},
	{name: "Simpson: 150 sites with 1 to 8 cases", siteCount: 150, maxSiteCaseCount: 8, tau: 0.8, channeling: 1.5, therapyCount: 4, adjustRates: setCloseRival},
	{name: "none: 400 sites, 5,000 cases", siteCount: 400, caseCount: 5000, tau: 0.3},
	{name: "none: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3},
	{name: "none: 150 sites with 1 to 4 cases", siteCount: 150, maxSiteCaseCount: 4, tau: 0.3},
	{name: "none: three sites, 30 cases", siteCount: 3, caseCount: 30, tau: 0.3, therapyCount: 3},
}

type siteConfoundingScore struct {
	plain, withinSite, method average
	// These are shares of the suggestions. A leader is reversed if another therapy is truly better
	// at the included sites; one that is only wrong can be the best at those, by chance.
	warned, wrongAndClear, reversedAndClear average
}

func scoreSiteConfounding(m *model, r *regime, options *Options) (score siteConfoundingScore) {
	random := newRandom(options.Seed, m.name, r.name)
	for range options.TrialCount {
		t := m.drawTrial(r, random)
		decision := t.decide()
		leader, best := getLeader(decision, therapies), floats.MaxIdx(t.trueRates)
		if leader < 0 {
			continue
		}
		counts := t.listCounts()
		pooled := pooling.Pool(counts, len(therapies))
		rankable := listRankable(&pooled)
		score.plain.addEvent(findPlainLeader(&pooled, rankable) == best)
		score.withinSite.addEvent(findWithinSiteLeader(counts, &pooled, rankable) == best)
		score.method.addEvent(leader == best)
		score.warned.addEvent(slices.Contains(decision.ReversalPossible, answer.ReversalSites))
		isClear := decision.Separation == answer.SeparationClear
		score.wrongAndClear.addEvent(isClear && leader != best)
		score.reversedAndClear.addEvent(isClear && leader != floats.MaxIdx(t.siteRateSums))
	}
	return score
}

// runSiteConfounding compares three rankings on how often their leader is the truly best therapy.
func runSiteConfounding(m *model, options *Options, report *Report) {
	scores := mapInParallel(len(siteConfoundingRegimes), func(index int) siteConfoundingScore {
		return scoreSiteConfounding(m, &siteConfoundingRegimes[index], options)
	})
	table := report.addTable("Confounding by site: suggestions whose leader is the best therapy ("+m.name+" model)",
		"confounding", "plain pooling", "within-site only", "this method", "warns of `sites`", "wrong and `clear`", "worse at these sites and `clear`")
	worstShare := 0.0
	for index, score := range scores {
		r := &siteConfoundingRegimes[index]
		table.addRow(r.name, score.plain.formatPercent(1), score.withinSite.formatPercent(1), score.method.formatPercent(1),
			score.warned.formatPercent(1), score.wrongAndClear.formatPercent(1), score.reversedAndClear.formatPercent(1))
		if r.channeling > 0 {
			worstShare = max(worstShare, score.reversedAndClear.computePercent())
		}
	}
	report.requireAtMost("worse at these sites and `clear` in the worst case of confounding by site, %", worstShare, 5)
}

// caseMix is a case of confounding by a stratum that the profile leaves open. The worse therapy goes
// mostly to the stratum with the better prognosis.
type caseMix struct {
	name    string
	profile profile.Profile
	// prognosticOddsRatio compares the strata, and favoredShare is the worse therapy's share of the better one.
	prognosticOddsRatio, favoredShare float64
	isTargeted                        bool
	// isBeyondBound marks confounding that is stronger than the method assumes.
	isBeyondBound bool
}

var (
	egfr      = []profile.Biomarker{{Gene: "EGFR"}}
	caseMixes = []caseMix{
		{name: "stage, odds ratio 3, 80% imbalance", profile: profile.Profile{CancerType: "LUAD", Line: 1}, prognosticOddsRatio: 3, favoredShare: 0.8},
		{name: "stage, odds ratio 4, 90% imbalance", profile: profile.Profile{CancerType: "LUAD", Line: 1}, prognosticOddsRatio: 4, favoredShare: 0.9},
		{name: "line, odds ratio 4, 95% imbalance", profile: profile.Profile{CancerType: "LUAD", Stage: "IV"}, prognosticOddsRatio: 4, favoredShare: 0.95},
		{name: "stage and line, odds ratio 16, 90% imbalance", profile: profile.Profile{CancerType: "LUAD"}, prognosticOddsRatio: 16, favoredShare: 0.9},
		{name: "targeted leader, odds ratio 3, 80% imbalance", profile: profile.Profile{Biomarkers: egfr}, prognosticOddsRatio: 3, favoredShare: 0.8, isTargeted: true},
		{name: "targeted leader, odds ratio 16, 90% imbalance", profile: profile.Profile{Biomarkers: egfr}, prognosticOddsRatio: 16, favoredShare: 0.9, isTargeted: true, isBeyondBound: true},
	}
)

// decide draws 20 sites at which therapy 1 is better than therapy 0 in both strata.
func (c *caseMix) decide(random *rand.Rand) *answer.Decision {
	const siteCount, siteCaseCount = 20, 200
	inputs := &answer.Inputs{Profile: c.profile, Therapies: slices.Clone(therapies), Sites: make([]evidence.SiteResult, siteCount)}
	if c.isTargeted {
		inputs.Therapies[0].TargetGenes = []string{"EGFR"}
	}
	advantage := 0.1 + 0.3*random.Float64()
	for index := range inputs.Sites {
		packet, siteLogOdds := newPacket(siteCaseCount), -1.5+0.3*random.NormFloat64()
		for range siteCaseCount {
			stratum := random.IntN(2) // 0 has the better prognosis.
			therapy := stratum
			if random.Float64() >= c.favoredShare {
				therapy = 1 - stratum
			}
			logOdds := siteLogOdds + float64(1-stratum)*math.Log(c.prognosticOddsRatio) + float64(therapy)*advantage
			addCourse(&packet, therapy, random.Float64() < computeRate(logOdds))
		}
		inputs.Sites[index].Reply = evidence.Reply{State: evidence.Included, Packet: packet}
	}
	return answer.Decide(inputs)
}

func runCaseMix(options *Options, report *Report) {
	table := report.addTable("Confounding by stage and line", "case", "the worse therapy leads", "of those, `clear`", "of those, warned")
	worstShare := 0.0
	for _, c := range caseMixes {
		var reversed, separated, warned average
		for _, decision := range mapInParallel(options.TrialCount, func(index int) *answer.Decision { return c.decide(newRandom(options.Seed, c.name, index)) }) {
			isReversed := getLeader(decision, therapies) == 0
			reversed.addEvent(isReversed)
			if isReversed {
				separated.addEvent(decision.Separation == answer.SeparationClear)
				warned.addEvent(len(decision.ReversalPossible) > 0)
			}
		}
		table.addRow(c.name, reversed.formatPercent(0), separated.formatPercent(1), warned.formatPercent(1))
		if !c.isBeyondBound {
			worstShare = max(worstShare, separated.computePercent())
		}
	}
	report.requireAtMost("reversals by stage or line within the stated bound that are `clear`, %", worstShare, 0)
}

// targetingScore describes the leaders of the all-sites answers of a workload.
type targetingScore struct {
	// offTarget is the share of suggestions led by a therapy whose target genes the profile does not name.
	offTarget average
	// clearIfOnTarget is the share of the on-target leaders that are clear.
	clearIfOnTarget, clearIfUntargeted average
}

func scoreTargeting(w *workload) (score targetingScore) {
	defaults := profile.DefaultTherapies()
	for _, q := range w.traffic {
		leader := getLeader(q.allSites, defaults)
		if leader < 0 {
			continue
		}
		targets := defaults[leader].TargetGenes
		isOnTarget := slices.ContainsFunc(q.profile.Biomarkers, func(b profile.Biomarker) bool { return slices.Contains(targets, b.Gene) })
		score.offTarget.addEvent(len(targets) > 0 && !isOnTarget)
		if isClear := q.allSites.Separation == answer.SeparationClear; isOnTarget {
			score.clearIfOnTarget.addEvent(isClear)
		} else {
			score.clearIfUntargeted.addEvent(isClear)
		}
	}
	return score
}

// runTargetGeneRule compares a network with the same one built without target genes.
func runTargetGeneRule(withRule, withoutRule *workload, report *Report) {
	table := report.addTable("The target-gene rule (patient-level workload)",
		"therapies", "leader targets a gene that the profile lacks", "`clear` if the leader is on target", "`clear` otherwise")
	score, baseline := scoreTargeting(withRule), scoreTargeting(withoutRule)
	table.addRow("with target genes", score.offTarget.formatPercent(2), score.clearIfOnTarget.formatPercent(0), score.clearIfUntargeted.formatPercent(0))
	table.addRow("without", baseline.offTarget.formatPercent(2), baseline.clearIfOnTarget.formatPercent(0), baseline.clearIfUntargeted.formatPercent(0))
	report.requireAtMost("suggestions led by a therapy whose target the profile lacks, %", score.offTarget.computePercent(), 1)
}
