package posterior

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// Constraints holds what the clinical rules say about the therapies.
type Constraints struct {
	// Allowed holds the therapies that may be suggested.
	Allowed document.TherapySet
	// Rivals holds further therapies, which are never suggested but can be the best.
	Rivals document.TherapySet
	// Followers holds the therapies that may only join a leading set after another.
	Followers document.TherapySet
	// Exempt holds the therapies against which few courses say nothing, such as those that target a finding of the patient.
	// Vetoing holds the allowed therapies for which the caller discards a leading set. Method 4 ignores both.
	Exempt, Vetoing document.TherapySet
	// Partners is nil, or holds for each therapy those that must join a leading set with it.
	// A therapy with a partner that is not allowed counts as not allowed.
	Partners []document.TherapySet
}

// getRegimen returns therapy, its partners, their partners, and so on.
func (c *Constraints) getRegimen(therapy int) document.TherapySet {
	regimen, previous := document.TherapySet(1)<<therapy, document.TherapySet(0)
	for regimen != previous {
		previous = regimen
		for member := range previous.All() {
			if member < len(c.Partners) {
				regimen |= c.Partners[member]
			}
		}
	}
	return regimen
}

// Selection is the leading set of a posterior.
type Selection struct {
	// Therapies holds the suggested therapies, in the order of orderMembers. It is empty in an escalation.
	Therapies []int
	// Probability is that of Therapies holding a therapy within Margin of the best.
	Probability float64
	// IsTentative reports that Probability reaches only TentativeProbability. Therapies then has one element.
	IsTentative bool
}

// selector applies Constraints to a posterior.
type selector struct {
	*Posterior
	constraints *Constraints
	steps       method
	// rivals can be the best therapy, and candidates can be suggested. contestants holds the rivals that are drawn.
	rivals, candidates, contestants document.TherapySet
	// regimens holds the result of getRegimen for each therapy.
	regimens [document.MaxTherapyCount]document.TherapySet
}

// ChooseLeadingSet returns a small set of allowed therapies that probably holds the best one.
func (p *Posterior) ChooseLeadingSet(constraints Constraints) Selection {
	s := &selector{Posterior: p, constraints: &constraints, steps: p.sums.scope.getMethod()}
	for therapy := range p.Estimates {
		s.regimens[therapy] = constraints.getRegimen(therapy)
		s.rivals.AddIf(therapy, s.regimens[therapy]&^constraints.Allowed == 0 || constraints.Rivals.Contains(therapy))
		s.candidates.AddIf(therapy, s.regimens[therapy]&^(constraints.Allowed&p.Shown) == 0)
	}
	if !s.hasSignificantDifference() {
		return Selection{}
	}
	s.contestants = s.rivals & p.Observed
	return s.steps.selectTherapies(s)
}

// growSet adds the therapy that most raises the probability of a set, until it has the required probability and benefit.
func (s *selector) growSet() (selection Selection) {
	additions := s.candidates &^ s.constraints.Followers
	if additions == 0 {
		return selection
	}
	set := s.newGrowingSet(s.contestants)
	reducedSet := *set // It lacks the additions for which isMinorRow holds.
	for set.regimenCount < MaxSetSize && s.candidates&^set.members != 0 {
		next, addedDraws := set.findBestAddition(s.steps.restrictAdditions(s, set.members, additions&^set.members))
		additions = s.candidates
		lacksRunnerUp := set.regimenCount == 1 && float64(addedDraws)/drawCount < minRunnerUpGain
		if selection.IsTentative && (lacksRunnerUp || s.Estimates[next].CourseCount < minAdditionCourses) {
			break
		}
		if !s.isMinorRow(next, reducedSet.members) {
			reducedSet.addRegimen(next, s.regimens[next])
		}
		set.addRegimen(next, s.regimens[next])
		if s.steps.findDisplacedTherapy(s, set.members) >= 0 {
			continue
		}
		probability, requiredProbability := s.computeSetProbability(set), SetProbability
		isOutnumbered := s.isOutnumbered(set.members)
		if set.regimenCount == 1 && !isOutnumbered {
			requiredProbability = SingleProbability
		}
		if probability >= requiredProbability {
			if reducedSet.members != set.members {
				if reducedProbability := s.computeSetProbability(&reducedSet); reducedProbability >= SingleProbability {
					set, probability = &reducedSet, reducedProbability
				}
			}
			return Selection{Therapies: s.orderMembers(set, s.constraints.Followers), Probability: probability}
		}
		if probability >= TentativeProbability && len(set.therapies) == 1 && !isOutnumbered {
			selection = Selection{Therapies: set.therapies, Probability: probability, IsTentative: true}
		}
	}
	return selection
}

// isOutnumbered reports whether each of members has under minAdditionCourses courses, and a candidate outside has that many.
// An unusual therapy is seldom better than a common one, which the prior does not know, so such a set needs SetProbability.
func (s *selector) isOutnumbered(members document.TherapySet) bool {
	var supported document.TherapySet
	for therapy := range s.candidates.All() {
		supported.AddIf(therapy, s.Estimates[therapy].CourseCount >= minAdditionCourses)
	}
	return supported != 0 && supported&members == 0
}

// orderMembers returns the therapies of set, most probable first. If the first has under minMemberCourses courses, its probability
// comes from its wide interval, so the first alternative to it with minAdditionCourses, other than one of followers, precedes it.
func (s *selector) orderMembers(set *growingSet, followers document.TherapySet) []int {
	first := set.therapies[0]
	index := slices.IndexFunc(set.therapies, func(therapy int) bool {
		return s.Estimates[therapy].CourseCount >= minAdditionCourses && !(followers | s.regimens[first]).Contains(therapy)
	})
	if s.Estimates[first].CourseCount >= minMemberCourses || index < 0 {
		return set.therapies
	}
	return slices.Concat(set.therapies[index:index+1], set.therapies[:index], set.therapies[index+1:])
}

// isMinorRow reports whether therapy would join members for its wide interval: it has very few courses, and a well-supported member has a higher rate.
func (s *selector) isMinorRow(therapy int, members document.TherapySet) bool {
	estimate := &s.Estimates[therapy]
	for member := range members.All() {
		if estimate.CourseCount < minMemberCourses && s.Estimates[member].CourseCount >= minAdditionCourses && s.Estimates[member].Rate > estimate.Rate {
			return true
		}
	}
	return false
}

func (s *selector) computeSetProbability(set *growingSet) float64 {
	alternatives := s.rivals &^ set.members
	if set.regimenCount == 1 {
		// An add-on is also compared with the courses of its partners without it.
		alternatives = s.rivals
	}
	return min(float64(set.covered.countDraws())/drawCount, s.computeBenefitProbability(set.members, alternatives))
}

// listComparisons compares therapy with the others of alternatives. If it has no observed rival outside its regimen,
// as in many later lines, it is also compared with the barred therapies that have a row.
func (s *selector) listComparisons(therapy int, alternatives document.TherapySet) iter.Seq[comparison] {
	baselines := [...]document.TherapySet{alternatives &^ (1 << therapy), 0}
	if s.rivals&s.Observed&^s.regimens[therapy] == 0 {
		baselines[1] = s.Shown &^ s.rivals
	}
	return func(yield func(comparison) bool) {
		for _, others := range baselines {
			if c, hasCourses := s.compareWithAverage(therapy, others); hasCourses && !yield(c) {
				return
			}
		}
	}
}

// hasSignificantDifference reports whether a candidate differs from the other therapies by more than chance makes equal therapies differ.
// Any of several equal therapies is within Margin of the best, so a high probability alone would not justify a suggestion.
func (s *selector) hasSignificantDifference() bool {
	// This is Bonferroni's correction, in which the classes of one regimen are one test.
	testCount := 0.0
	for therapy := range s.candidates.All() {
		multiplicity := 0.0
		for other := range s.candidates.All() {
			multiplicity += float64(s.partnerCorrelations[therapy][other] * s.partnerCorrelations[therapy][other])
		}
		testCount += 1 / multiplicity
	}
	for therapy := range s.candidates.All() {
		for c := range s.listComparisons(therapy, s.rivals) {
			// A therapy that lags leaves all the others in the set, so it must pass at a third of the level.
			z := c.mean / s.computeChanceDeviation(&c)
			if testCount*min(ComputeNormalCDF(-z), 3*ComputeNormalCDF(z)) <= significanceLevel {
				return true
			}
		}
	}
	return false
}

// computeBenefitProbability returns the highest probability that one of members is within Margin of the average course of alternatives, or above it.
// It counts only members with an expected lead of MinBenefit. Unlike the draws, it covers the therapies with under MinCourseCount courses.
func (s *selector) computeBenefitProbability(members, alternatives document.TherapySet) (probability float64) {
	for therapy := range members.All() {
		for c := range s.listComparisons(therapy, alternatives) {
			benefit := s.newContrast(therapy, c.otherRate, math.Sqrt(c.variance+float64(unrecordedVariance*c.unitVariance)))
			if benefit.Mean >= MinBenefit {
				probability = max(probability, benefit.ComputeProbabilityAbove(-Margin))
			}
		}
	}
	return probability
}

// growingSet is a leading set under construction.
type growingSet struct {
	// order holds the rivals by descending rate, and nearBest the result of findNearBestDraws for them.
	order    []int
	nearBest []drawSet
	// therapies lists members in the order of their addition. covered holds the draws in which one of them is near the best.
	therapies []int
	members   document.TherapySet
	covered   drawSet
	// regimenCount counts the calls of addRegimen.
	regimenCount int
}

func (p *Posterior) newGrowingSet(rivals document.TherapySet) *growingSet {
	therapies := slices.AppendSeq(make([]int, 0, rivals.Count()), rivals.All())
	order := slices.Clone(therapies)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(p.Estimates[b].Rate, p.Estimates[a].Rate) })
	return &growingSet{order: order, nearBest: p.findNearBestDraws(therapies, order[0])}
}

// findBestAddition returns the further one of candidates that covers the most draws, and of equal ones the first in order.
func (s *growingSet) findBestAddition(candidates document.TherapySet) (best, addedDraws int) {
	bestCount := -1
	for _, therapy := range s.order {
		if count := s.covered.computeUnion(s.nearBest[therapy]).countDraws(); count > bestCount && (candidates &^ s.members).Contains(therapy) {
			best, bestCount = therapy, count
		}
	}
	return best, bestCount - s.covered.countDraws()
}

// addRegimen adds therapy, and then the further members of regimen in order.
func (s *growingSet) addRegimen(therapy int, regimen document.TherapySet) {
	s.regimenCount++
	s.addTherapy(therapy)
	for _, partner := range s.order {
		if (regimen &^ s.members).Contains(partner) {
			s.addTherapy(partner)
		}
	}
}

func (s *growingSet) addTherapy(therapy int) {
	s.therapies, s.members, s.covered = append(s.therapies, therapy), s.members|1<<therapy, s.covered.computeUnion(s.nearBest[therapy])
}
