package decision

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/hazard"
)

// analysis is the verdict on the heard evidence of a consultation that meets its coverages.
type analysis struct {
	inputs *Inputs
	tally  *tally
	pool   *pool
	rules  *rules
	model  *model
	// findingCourses holds each therapy's courses with the findings, and findingWeights those of the rankable ones.
	findingCourses, findingWeights []float64
	// support and usage are 0 unless a therapy is rankable. eligibleSupport sums the support of the eligible ones.
	support, usage  []float64
	eligibleSupport float64
	isSparse        bool
	// heard judges the evidence as it is.
	heard *judge
	// top is the therapy with the highest positive score, or -1.
	top int
	// unmetRequirement and betterRival are the therapies that cause those vetoes, or -1.
	unmetRequirement, betterRival int
	// members is the leading set, and is empty without a suggestion. options begins with it.
	members, options []int
	// isByFindings reports that the leader passed the test of the findings alone.
	isByFindings bool
	terms        [evidence.MaxTherapyCount]hazard.Term
}

func newAnalysis(inputs *Inputs, t *tally, p *pool) *analysis {
	a := &analysis{inputs: inputs, tally: t, pool: p, rules: newRules(inputs, p, &shift{}), top: -1, betterRival: -1}
	a.setWeights()
	a.isSparse = sum(a.findingCourses) < sparseCourses
	a.model = newModel(inputs, p, a.rules.specific, a.isSparse)
	a.heard = a.newJudge(&shift{})
	a.unmetRequirement = a.findUnmetRequirement(a.heard.candidates)
	a.chooseMembers()
	a.chooseOptions()
	return a
}

// getSupportCounts returns the counts that show therapy to be in use: those of the patient's line,
// or of all lines if it is given for the findings.
func (a *analysis) getSupportCounts(therapy int) *therapyCounts {
	if a.rules.specific.contains(therapy) {
		return &a.pool.finding[therapy]
	}
	return &a.pool.line[therapy]
}

func (a *analysis) getSupport(therapy int) float64 {
	return a.getSupportCounts(therapy).countSureCourses()
}

func (a *analysis) setWeights() {
	therapyCount := len(a.inputs.Therapies)
	a.findingCourses = make([]float64, therapyCount)
	a.findingWeights = make([]float64, therapyCount)
	a.support = make([]float64, therapyCount)
	a.usage = make([]float64, therapyCount)
	for therapy := range therapyCount {
		a.findingCourses[therapy] = a.pool.finding[therapy].countSureCourses()
		if a.rules.eligible.contains(therapy) {
			a.eligibleSupport += a.getSupport(therapy)
		}
		if a.rules.rankable.contains(therapy) {
			a.findingWeights[therapy] = a.findingCourses[therapy]
			a.support[therapy] = a.getSupport(therapy)
		}
	}
	totalSupport := max(sum(a.support), 1)
	for therapy := range a.rules.rankable.all() {
		priorCourses := float64(usagePriorCourses*a.support[therapy]) / totalSupport
		a.usage[therapy] = a.pool.own[therapy].countSureCourses() + priorCourses
	}
}

// findUnmetRequirement returns the first therapy that is required for a finding without any of candidates, or -1.
func (a *analysis) findUnmetRequirement(candidates therapySet) int {
	metFindings := []string{""}
	for therapy := range candidates.all() {
		metFindings = append(metFindings, a.inputs.Therapies[therapy].RequiredFor)
	}
	for therapy := range a.inputs.Therapies {
		if !slices.Contains(metFindings, a.inputs.Therapies[therapy].RequiredFor) {
			return therapy
		}
	}
	return -1
}

// findBetterRival returns the first of rivals that beats the top therapy, or -1. The records of the patients who
// received it lack its target's result, so this patient can have that target too.
func (a *analysis) findBetterRival(rivals therapySet, s *shift) int {
	for rival := range rivals.all() {
		if a.pool.finding[rival].hasFigures() && a.beats(rival, a.top, true, s) {
			return rival
		}
	}
	return -1
}

// findTop returns the one of therapies with the highest positive score, and that score, or -1.
func (j *judge) findTop(therapies therapySet) (top int, topScore float64) {
	top = -1
	for therapy := range therapies.all() {
		if score := j.computeScore(therapy); score > topScore {
			top = therapy
			topScore = score
		}
	}
	return top, topScore
}

// chooseMembers sets top and the leading set.
func (a *analysis) chooseMembers() {
	leader, score := a.heard.findTop(a.heard.candidates)
	a.top = leader
	if leader < 0 || a.unmetRequirement >= 0 || a.rules.mostlyAltered != 0 {
		return
	}
	if a.betterRival = a.findBetterRival(a.rules.rivals, &shift{}); a.betterRival >= 0 {
		return
	}
	if a.isRegimenBlocked(leader) {
		if !a.inputs.Therapies[leader].IsAvoidable {
			return
		}
		leader, score = a.heard.findTop(a.heard.candidates &^ a.rules.getBlocked())
		if leader < 0 || a.isRegimenBlocked(leader) || a.beats(a.top, leader, score > findingTestBonus, &shift{}) {
			return
		}
	}
	a.isByFindings = score > findingTestBonus
	companions := a.getShownCompanions(leader)
	common := a.findCommon(a.rules.rankable, &shift{})
	var tied therapySet
	for therapy := range (a.rules.rankable &^ a.rules.getBlocked() &^ companions &^ (1 << leader)).all() {
		isBeaten := a.beats(leader, therapy, a.isByFindings, &shift{})
		tied.addIf(therapy, !isBeaten && (common.contains(therapy) || a.canJoin(therapy, leader)))
	}
	a.members = slices.Concat([]int{leader}, slices.Collect(companions.all()), a.sortTier(tied))
}

// canJoin reports whether an uncommon therapy belongs to the set of leader unless that beats it.
// The evidence can seldom beat such a one, so it must itself look better than the usual alternatives.
func (a *analysis) canJoin(therapy, leader int) bool {
	isUsed := a.support[therapy] >= minMemberCourses && !a.rules.specific.contains(leader)
	terms := a.listTerms(therapy, a.usage)
	if !isUsed && !a.rules.specific.contains(therapy) || terms == nil || !a.getSupportCounts(therapy).hasFigures() {
		return false
	}
	difference, _ := a.heard.compare(terms, false)
	return difference <= 0
}

// isRegimenBlocked reports whether therapy, or one that it is given with, cannot be suggested.
func (a *analysis) isRegimenBlocked(therapy int) bool {
	return a.rules.getBlocked()&(a.rules.companions[therapy]|1<<therapy) != 0
}

// getShownCompanions returns the companions of therapy that are suggested together with it.
func (a *analysis) getShownCompanions(therapy int) (companions therapySet) {
	for companion := range (a.rules.companions[therapy] & a.rules.rankable).all() {
		companions.addIf(companion, a.getSupportCounts(companion).hasFigures())
	}
	return companions
}

// sortTier returns therapies by their posterior means if each has ampleCourses, and otherwise by their usage.
// Among fewer courses, an order by outcomes would be mostly chance, and one patient could change it.
func (a *analysis) sortTier(therapies therapySet) []int {
	isAmple := true
	for therapy := range therapies.all() {
		isAmple = isAmple && a.support[therapy] >= ampleCourses
	}
	return slices.SortedStableFunc(therapies.all(), func(first, second int) int {
		if isAmple {
			return cmp.Compare(a.model.pooledFit.GetMean(first), a.model.pooledFit.GetMean(second))
		}
		return cmp.Compare(a.usage[second], a.usage[first])
	})
}

// chooseOptions lists the leading set, the targeted candidates, the uncommon therapies that stand out, and the other
// candidates. Among those, the patients with the findings overrule the others wherever they show a difference.
func (a *analysis) chooseOptions() {
	available := a.rules.rankable &^ a.rules.objected &^ newTherapySet(a.members)
	// Where a finding calls for its own therapy, patients without it show no alternative.
	for therapy := range available.all() {
		if a.unmetRequirement >= 0 && !a.pool.finding[therapy].hasFigures() {
			available &^= 1 << therapy
		}
	}
	// A therapy that this patient cannot have does not make the others uncommon.
	candidates := (a.heard.candidates | a.findCommon(a.rules.rankable&^a.rules.objected, &shift{})) & available
	var outstanding, ahead, behind therapySet
	for therapy := range (available &^ a.rules.targeted &^ candidates).all() {
		if a.support[therapy] >= ampleCourses && a.getSupportCounts(therapy).hasFigures() {
			outstanding.addIf(therapy, a.heard.testPooled(therapy, a.heard.usualZ, clearHazardRatio) > 0)
		}
	}
	usual := candidates &^ a.rules.targeted
	for therapy := range usual.all() {
		if terms := a.listTerms(therapy, a.findingWeights); terms != nil && a.findingCourses[therapy] >= minRowCourses {
			difference, deviation := a.heard.compare(terms, true)
			ahead.addIf(therapy, -difference >= float64(orderZ*deviation) || a.heard.testFindings(therapy) > 0)
			behind.addIf(therapy, difference >= float64(orderZ*deviation))
		}
	}
	a.options = slices.Clone(a.members)
	for _, tier := range [...]therapySet{
		candidates & a.rules.specific, candidates &^ usual &^ a.rules.specific,
		outstanding, ahead, usual &^ ahead &^ behind, behind,
	} {
		a.options = append(a.options, a.sortTier(tier)...)
	}
}

// compareLeader returns the leader's log hazard ratio against its comparator, and its z.
func (a *analysis) compareLeader() (difference, z float64) {
	weights := a.usage
	if a.isByFindings {
		weights = a.findingWeights
	}
	difference, deviation := a.heard.compare(a.listTerms(a.members[0], weights), a.isByFindings)
	return difference, -difference / deviation
}

// qualify sets the members that say how sure a suggestion is.
func (a *analysis) qualify(m *Members) {
	leader := a.members[0]
	difference, z := a.compareLeader()
	m.IsTentative = z <= a.heard.usualZ
	m.LeadingProbability = 1 - alpha
	if m.IsTentative {
		m.LeadingProbability = 0.9
	}
	m.Separation = SeparationClose
	counts := &a.pool.finding[leader]
	isAmple := counts.countSureCourses() >= ampleCourses && counts.siteCount >= ampleSites
	if len(a.members) == 1 && leader == a.top && isAmple && difference <= hazard.ComputeLog(clearHazardRatio) {
		m.Separation = SeparationClear
	}
}
