package decision

import (
	"math"

	"tolvera.example/oncopool/internal/method/hazard"
)

// findingTestBonus puts a therapy that passes the test of the findings alone ahead of all that pass only the other.
const findingTestBonus = 1000

// judge applies the tests of a leader under one shift. The answer and the analysis of unsent evidence share it,
// so no limit of a test can be crossed without that analysis seeing it.
type judge struct {
	*analysis
	shift *shift
	// candidates holds the therapies that are common enough to lead.
	candidates therapySet
	// targetedZ, findingZ and usualZ are the critical values of a targeted therapy, of the test of the findings alone,
	// and of any other test.
	targetedZ, findingZ, usualZ float64
}

func (a *analysis) newJudge(s *shift) *judge {
	j := &judge{analysis: a, shift: s, candidates: a.findCandidates(s)}
	// More candidates make each test stricter.
	opposite := s.negate()
	rivals := a.findCandidates(opposite)
	var tested therapySet
	for therapy := range rivals.all() {
		tested.addIf(therapy, opposite.raise(a.findingCourses[therapy], &s.finding) >= minRowCourses)
	}
	errorRate := alpha
	if a.isSparse {
		errorRate = sparseAlpha
	}
	j.targetedZ = hazard.ComputeCriticalZ(errorRate / float64(max((rivals&a.rules.specific).count(), 1)))
	j.findingZ = hazard.ComputeCriticalZ(errorRate / float64(max(tested.count(), 1)))
	j.usualZ = hazard.ComputeCriticalZ(alpha)
	return j
}

// findCandidates returns the therapies with figures that are specific, common, or common among the targeted ones.
func (a *analysis) findCandidates(s *shift) therapySet {
	candidates := a.findCommon(a.rules.rankable, s) | a.findCommon(a.rules.rankable&a.rules.targeted, s)
	for therapy := range (a.rules.rankable & a.rules.specific).all() {
		candidates.addIf(therapy, a.isSupported(therapy, s))
	}
	return candidates
}

// isSupported reports whether therapy has the courses and sites for figures.
func (a *analysis) isSupported(therapy int, s *shift) bool {
	counts := a.getSupportCounts(therapy)
	l := s.getWiderLack()
	return s.raise(counts.countSureCourses(), l) >= minRowCourses && s.raiseSites(counts.siteCount, l) >= minRowSites
}

// findCommon returns those of therapies with figures that have minUsageShare of their usage, or else the most used one.
func (a *analysis) findCommon(therapies therapySet, s *shift) (common therapySet) {
	var totalUsage, highestUsage float64
	for therapy := range therapies.all() {
		totalUsage += a.usage[therapy]
		if a.getSupportCounts(therapy).hasFigures() {
			highestUsage = max(highestUsage, a.usage[therapy])
		}
	}
	minUsage := min(float64(minUsageShare*totalUsage), highestUsage)
	for therapy := range therapies.all() {
		usage := a.usage[therapy] + float64(s.z*s.getWiderLack().computeDeviation(a.usage[therapy]))
		common.addIf(therapy, usage >= minUsage && a.isSupported(therapy, s))
	}
	return common
}

// computeScore returns a positive value if therapy qualifies as the leader. The highest one leads.
func (j *judge) computeScore(therapy int) float64 {
	hasSites := j.shift.raiseSites(j.tally.finding.siteCount, &j.shift.finding) >= minContributingSites
	switch {
	case !hasSites || !j.candidates.contains(therapy):
		return math.Inf(-1)
	case j.rules.specific.contains(therapy):
		return j.testPooled(therapy, j.targetedZ, maxHazardRatio)
	case j.rules.targeted != 0 && !j.rules.targeted.contains(therapy):
		return math.Inf(-1)
	case !j.inputs.HasCancerType || !j.pool.reachesPatient(therapy, j.shift):
		return math.Inf(-1)
	}
	if margin := j.testFindings(therapy); margin > 0 {
		return margin + findingTestBonus
	}
	// Patients without the findings can confirm what those with them show, and never overrule it.
	if j.shift.raise(j.findingCourses[therapy], &j.shift.finding) < minFindingCourses {
		return math.Inf(-1)
	}
	if terms := j.listTerms(therapy, j.findingWeights); j.pool.hasBorrowed && terms != nil {
		if difference, _ := j.compare(terms, true); difference > 0 {
			return math.Inf(-1)
		}
	}
	return j.testPooled(therapy, j.usualZ, maxHazardRatio)
}

// testFindings returns the margin of therapy among the patients with the findings alone, or −Inf.
func (j *judge) testFindings(therapy int) float64 {
	l := &j.shift.finding
	isFew := j.shift.negate().raise(sum(j.findingCourses), l) <= maxFindingTestCourses
	if !isFew || j.shift.raise(j.findingCourses[therapy], l) < minRowCourses {
		return math.Inf(-1)
	}
	if j.shift.raise(j.sumAlternatives(therapy, j.findingWeights), l) < minComparatorCourses {
		return math.Inf(-1)
	}
	return j.computeMargin(j.listTerms(therapy, j.findingWeights), true, j.findingZ, maxHazardRatio)
}

// testPooled returns the margin of therapy in all strata, or −Inf.
func (j *judge) testPooled(therapy int, criticalZ, hazardRatio float64) float64 {
	if j.shift.raise(j.sumAlternatives(therapy, j.support), j.shift.getWiderLack()) < minComparatorCourses {
		return math.Inf(-1)
	}
	return j.computeMargin(j.listTerms(therapy, j.usage), false, criticalZ, hazardRatio)
}

// computeMargin returns by how much the z of a contrast exceeds criticalZ, or −Inf if its ratio exceeds hazardRatio.
func (j *judge) computeMargin(terms []hazard.Term, isOfFindings bool, criticalZ, hazardRatio float64) float64 {
	if terms == nil {
		return math.Inf(-1)
	}
	difference, deviation := j.compare(terms, isOfFindings)
	if difference > hazard.ComputeLog(hazardRatio) {
		return math.Inf(-1)
	}
	return -difference/deviation - criticalZ
}

func (j *judge) compare(terms []hazard.Term, isOfFindings bool) (difference, deviation float64) {
	return j.model.compare(terms, isOfFindings, j.shift)
}

// compare returns the mean of a contrast, lowered by s, and its standard deviation. The posterior mean is a
// martingale, so the variance of its change by further evidence is the posterior variance that this removes.
func (m *model) compare(terms []hazard.Term, isOfFindings bool, s *shift) (difference, deviation float64) {
	contrast := m.getFit(isOfFindings).ComputeContrast(terms, biasSD*biasSD)
	if s.z == 0 {
		return contrast.Mean, math.Sqrt(contrast.Variance)
	}
	remainingVariance := s.completed.getFit(isOfFindings).ComputeContrast(terms, biasSD*biasSD).Variance
	difference = contrast.Mean - float64(s.z*math.Sqrt(max(contrast.Variance-remainingVariance, 0)))
	if s.z > 0 {
		return difference, math.Sqrt(remainingVariance)
	}
	return difference, math.Sqrt(contrast.Variance)
}

func (m *model) getFit(isOfFindings bool) *hazard.Fit {
	if isOfFindings {
		return m.findingFit
	}
	return m.pooledFit
}

// getAlternatives returns the rankable therapies that are no part of the regimen of therapy.
func (a *analysis) getAlternatives(therapy int) therapySet {
	return a.rules.rankable &^ a.rules.companions[therapy] &^ a.rules.companionOf[therapy] &^ (1 << therapy)
}

func (a *analysis) sumAlternatives(therapy int, weights []float64) (total float64) {
	for other := range a.getAlternatives(therapy).all() {
		total += weights[other]
	}
	return total
}

// listTerms returns the contrast of therapy against the mean of its alternatives under weights, or nil without any.
// The result is valid until the next call.
func (a *analysis) listTerms(therapy int, weights []float64) []hazard.Term {
	total := a.sumAlternatives(therapy, weights)
	if total == 0 {
		return nil
	}
	terms := append(a.terms[:0], hazard.Term{Therapy: therapy, Weight: 1})
	for other := range a.getAlternatives(therapy).all() {
		if weights[other] > 0 {
			terms = append(terms, hazard.Term{Therapy: other, Weight: -weights[other] / total})
		}
	}
	return terms
}

// beats reports whether therapy is ahead of other by tieZ standard deviations, after s has moved it forward.
func (a *analysis) beats(therapy, other int, isOfFindings bool, s *shift) bool {
	terms := [...]hazard.Term{{Therapy: therapy, Weight: 1}, {Therapy: other, Weight: -1}}
	difference, deviation := a.model.compare(terms[:], isOfFindings, s)
	return -difference >= float64(tieZ*deviation)
}
