package evaluation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// scenario draws the faults of one query.
type scenario struct {
	name      string
	setFaults func(faults []fault, sites []synth.Site, random *rand.Rand)
}

func setRandomFaults(faults []fault, siteFault fault, probability float64, random *rand.Rand) {
	for index := range faults {
		if random.Float64() < probability {
			faults[index] = siteFault
		}
	}
}

func setLargestSites(siteFault fault) func([]fault, []synth.Site, *rand.Rand) {
	return func(faults []fault, sites []synth.Site, _ *rand.Rand) {
		largest := slices.MaxFunc(sites, func(a, b synth.Site) int { return cmp.Compare(a.CaseCount, b.CaseCount) })
		for index := range sites {
			if 100*sites[index].CaseCount >= 98*largest.CaseCount {
				faults[index] = siteFault
			}
		}
	}
}

func setRegion(siteFault fault) func([]fault, []synth.Site, *rand.Rand) {
	return func(faults []fault, sites []synth.Site, random *rand.Rand) {
		region := sites[random.IntN(len(sites))].Region
		for index := range sites {
			if sites[index].Region == region {
				faults[index] = siteFault
			}
		}
	}
}

// The targets apply to standardScenario.
var standardScenario = scenario{"2% offline, 1% paused", func(faults []fault, _ []synth.Site, random *rand.Rand) {
	setRandomFaults(faults, offline, 0.02, random)
	setRandomFaults(faults, paused, 0.01, random)
}}

var otherScenarios = []scenario{
	{"stalls only", func([]fault, []synth.Site, *rand.Rand) {}},
	{"2% offline", func(faults []fault, _ []synth.Site, random *rand.Rand) {
		setRandomFaults(faults, offline, 0.02, random)
	}},
	{"2% refusing", func(faults []fault, _ []synth.Site, random *rand.Rand) {
		setRandomFaults(faults, refusing, 0.02, random)
	}},
	{"largest sites offline", setLargestSites(offline)},
	{"largest sites paused", setLargestSites(paused)},
	{"largest sites refusing", setLargestSites(refusing)},
	{"one region offline", setRegion(offline)},
	{"one region silent", setRegion(paused)},
}

// closingScore compares closed gathers with the all-sites answers.
type closingScore struct {
	// Shares of all queries.
	waited, escalated, needless average
	// overstated is a share of all queries, and underrated of those with a true evidence coverage of at least 0.95.
	overstated, underrated average
	// Shares of the answers with figures.
	flagged, silentlyChanged average
}

// verdict is the score of one closed gather.
type verdict struct {
	hasWaited, isFlagged bool
	// isLost marks an escalation of a query that all sites would have answered with a suggestion.
	isLost, isNeedless bool
	// isChanged marks another leader than that of the all-sites answer, and isUpgraded a suggestion
	// where that answer is an escalation.
	isChanged, isUpgraded bool
	hasFigures            bool
	// trueCoverage is the heard share of the patients in all sites' packets, and NaN without any.
	statedCoverage, trueCoverage float64
}

func (s *simulation) classifyOutcome(result outcome) verdict {
	leader, expectedLeader := getLeader(result.decision, s.workload.therapies), getLeader(s.query.allSites, s.workload.therapies)
	v := verdict{
		hasWaited: result.closedAt >= gatherDeadline, isFlagged: result.decision.MissingCouldChangeTop,
		isLost:    leader < 0 && expectedLeader >= 0,
		isChanged: leader >= 0 && expectedLeader >= 0 && leader != expectedLeader, isUpgraded: leader >= 0 && expectedLeader < 0,
	}
	var heardPatientCount, patientCount float64
	for index := range s.query.replies {
		heardPatientCount += float64(result.inputs.Sites[index].Packet.PatientCount)
		patientCount += float64(s.query.replies[index].Packet.PatientCount)
	}
	v.hasFigures, v.statedCoverage, v.trueCoverage = result.decision.HasFigures(), result.decision.EvidenceCoverage, heardPatientCount/patientCount
	v.isNeedless = v.isLost && s.isAnswerable(expectedLeader)
	return v
}

// isAnswerable reports whether the sites that could reply by the deadline truly meet both coverages
// and alone give expectedLeader. An escalation of such a query is needless; any other is required.
func (s *simulation) isAnswerable(expectedLeader int) bool {
	reachable := &answer.Inputs{Profile: s.query.profile, Therapies: s.workload.therapies}
	var heardPatientCount, patientCount float64
	for _, reply := range s.query.replies {
		patientCount += float64(reply.Packet.PatientCount)
	}
	for _, next := range s.arrivals {
		if site := (evidence.SiteResult{Reply: *next.reply}); next.at <= gatherDeadline && site.IsHeard() {
			reachable.Sites = append(reachable.Sites, site)
			heardPatientCount += float64(site.Packet.PatientCount)
		}
	}
	return float64(len(reachable.Sites))/float64(len(s.faults)) >= answer.RequiredSiteCoverage &&
		heardPatientCount/patientCount >= answer.RequiredEvidenceCoverage &&
		getLeader(answer.Decide(reachable), s.workload.therapies) == expectedLeader
}

func (c *closingScore) add(v verdict) {
	c.waited.addEvent(v.hasWaited)
	c.escalated.addEvent(v.isLost)
	c.needless.addEvent(v.isNeedless)
	if c.overstated.addEvent(v.statedCoverage > v.trueCoverage); v.trueCoverage >= 0.95 {
		c.underrated.addEvent(v.statedCoverage < answer.RequiredEvidenceCoverage)
	}
	if v.hasFigures {
		c.flagged.addEvent(v.isFlagged)
		c.silentlyChanged.addEvent((v.isChanged || v.isUpgraded || v.isLost) && !v.isFlagged)
	}
}

var closingHeader = []string{"waits for the deadline", "escalates, all sites would not", "needlessly", "flagged", "other leader or status, no flag"}

func (c *closingScore) formatRow(name string) []string {
	return []string{
		name, c.waited.formatPercent(2), c.escalated.formatPercent(3), c.needless.formatPercent(3),
		c.flagged.formatPercent(1), c.silentlyChanged.formatPercent(3),
	}
}

// simulateTraffic returns the verdict of each query. Every rule meets the same faults and stalls.
func simulateTraffic(w *workload, sc *scenario, rule *closingRule, seed uint64, queryCount int) []verdict {
	return mapInParallel(queryCount, func(index int) verdict {
		random := newRandom(seed, sc.name, index)
		faults := make([]fault, len(w.sites))
		sc.setFaults(faults, w.sites, random)
		s := newSimulation(w, w.traffic[index%len(w.traffic)], faults, random)
		return s.classifyOutcome(s.run(rule))
	})
}

func scoreVerdicts(verdicts []verdict) *closingScore {
	score := &closingScore{}
	for _, v := range verdicts {
		score.add(v)
	}
	return score
}

// runClosing scores the closing rule against the baselines, by kind of profile and by scenario.
func runClosing(w *workload, options *Options, report *Report) {
	verdicts := simulateTraffic(w, &standardScenario, &productRule, options.Seed, options.QueryCount)
	score := scoreVerdicts(verdicts)
	rules := report.addTable(fmt.Sprintf("Closing rules, %s (%s workload)", standardScenario.name, w.name), append([]string{"rule"}, closingHeader...)...)
	rules.addRow(score.formatRow(productRule.name)...)
	for _, rule := range baselineRules {
		rules.addRow(scoreVerdicts(simulateTraffic(w, &standardScenario, &rule, options.Seed, options.QueryCount)).formatRow(rule.name)...)
	}
	report.requireAtMost("figures with another leader or status and no flag, %", score.silentlyChanged.computePercent(), 0.01)
	report.requireAtMost("answers whose evidence coverage exceeds the true one", score.overstated.sum, 0)
	report.requireAtMost("queries with a true coverage of 0.95 that escalate for it, %", score.underrated.computePercent(), 0.5)
	report.requireAtMost("queries that escalate needlessly, %", score.needless.computePercent(), 0.1)
	report.requireAtMost("queries that wait for the deadline, %", score.waited.computePercent(), 5)

	kinds := report.addTable(fmt.Sprintf("This method by kind of profile, %s (%s workload)", standardScenario.name, w.name), append([]string{"profile"}, closingHeader...)...)
	for _, kind := range profileKinds {
		var kindScore closingScore
		for index, v := range verdicts {
			if kind.contains(w.traffic[index%len(w.traffic)]) {
				kindScore.add(v)
			}
		}
		kinds.addRow(kindScore.formatRow(fmt.Sprintf("%s (%.0f%% of queries)", kind.name, 100*float64(kindScore.waited.count)/float64(len(verdicts))))...)
	}

	scenarios := report.addTable("This method by scenario ("+w.name+" workload)", append([]string{"scenario"}, closingHeader...)...)
	worstSilentShare := 0.0
	for _, sc := range otherScenarios {
		score := scoreVerdicts(simulateTraffic(w, &sc, &productRule, options.Seed, options.QueryCount))
		scenarios.addRow(score.formatRow(sc.name)...)
		worstSilentShare = max(worstSilentShare, score.silentlyChanged.computePercent())
	}
	report.requireAtMost("figures with another leader or status and no flag in the worst other scenario, %", worstSilentShare, 0.05)
}

func (q *query) countHolders() int {
	holderCount := 0
	for index := range q.replies {
		if q.replies[index].State == evidence.Included {
			holderCount++
		}
	}
	return holderCount
}

var profileKinds = []struct {
	name     string
	contains func(*query) bool
}{
	{"no site releases", func(q *query) bool { return q.countHolders() == 0 }},
	{"1 to 9 sites release", func(q *query) bool { return q.countHolders() > 0 && q.countHolders() < 10 }},
	{"10 to 99 sites release", func(q *query) bool { return q.countHolders() >= 10 && q.countHolders() < 100 }},
	{"100 or more sites release", func(q *query) bool { return q.countHolders() >= 100 }},
	{"with stage or line", func(q *query) bool { return q.profile.Stage != "" || q.profile.Line != 0 }},
	{"with two biomarkers", func(q *query) bool { return len(q.profile.Biomarkers) == 2 }},
}

// runPlanted removes or delays each holder of each planted variant in turn.
func runPlanted(w *workload, options *Options, report *Report) {
	table := report.addTable("Planted rare variants with one holder faulty ("+w.name+" workload)",
		"rule", "gathers", "suggestions that the holder would have changed", "suggestions lost to a holder that is 1 s late")
	for ruleIndex, rule := range append([]closingRule{productRule}, baselineRules...) {
		var changed, lostToDelay average
		for _, results := range mapInParallel(len(w.planted), func(index int) map[fault][]verdict { return simulateHolderFaults(w, index, &rule, options.Seed) }) {
			for holderFault, verdicts := range results {
				for _, v := range verdicts {
					changed.addEvent(v.isChanged || v.isUpgraded)
					lostToDelay.addEvent(holderFault == late && v.isLost)
				}
			}
		}
		table.addRow(rule.name, fmt.Sprint(changed.count), fmt.Sprint(changed.sum), fmt.Sprint(lostToDelay.sum))
		if ruleIndex == 0 {
			report.requireAtMost("planted suggestions that the missing holder would have changed", changed.sum, 0)
			report.requireAtMost("planted suggestions lost to a late holder", lostToDelay.sum, 0)
		}
	}
}

func simulateHolderFaults(w *workload, plantedIndex int, rule *closingRule, seed uint64) map[fault][]verdict {
	q, random := w.planted[plantedIndex], newRandom(seed, "holder", plantedIndex)
	results := map[fault][]verdict{}
	for holder := range q.replies {
		if q.replies[holder].State != evidence.Included {
			continue
		}
		for _, holderFault := range []fault{offline, paused, refusing, late} {
			faults := make([]fault, len(w.sites))
			faults[holder] = holderFault
			s := newSimulation(w, q, faults, random)
			results[holderFault] = append(results[holderFault], s.classifyOutcome(s.run(rule)))
		}
	}
	return results
}
