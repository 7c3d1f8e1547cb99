package posterior

import "tolvera.example/oncopool/internal/method/frozen/internal/document"

// A row with few courses is the best in many draws merely because its interval is wide.
// The rules of this file keep that from displacing a larger row, or from preventing its suggestion.

func (s *selector) isSmallBeside(therapy, other int) bool {
	count, otherCount := s.Estimates[therapy].CourseCount, s.Estimates[other].CourseCount
	return otherCount >= minAdditionCourses && (count < minAdditionCourses || count < maxSmallCourses && smallRowRatio*count < otherCount)
}

// findBestLargerRow returns the one of others with the highest rate, among those beside which all of therapies are small, or -1.
func (s *selector) findBestLargerRow(therapies, others document.TherapySet) int {
	for therapy := range therapies.All() {
		var larger document.TherapySet
		for other := range others.All() {
			larger.AddIf(other, s.isSmallBeside(therapy, other))
		}
		others = larger
	}
	best := -1
	for other := range others.All() {
		if best < 0 || s.Estimates[other].Rate > s.Estimates[best].Rate {
			best = other
		}
	}
	return best
}

// selectTherapies leaves out the small rows that the caller would veto, unless they are probably better than a larger one.
// If no set then qualifies, it tries without the rare rows that are probably no better than a far larger one, and states the lowest probability.
// A rival that is no candidate cannot join a set, so it needs to be ahead to prevent one.
func (version5) selectTherapies(s *selector) Selection {
	var usable, vetoing, lagging document.TherapySet
	for therapy := range s.candidates.All() {
		usable.AddIf(therapy, s.regimens[therapy]&s.constraints.Vetoing == 0)
	}
	for therapy := range (s.contestants &^ s.constraints.Exempt).All() {
		larger := s.findBestLargerRow(1<<therapy, usable&^s.constraints.Followers)
		// Noise can hide most courses of a rival.
		if larger < 0 || s.Estimates[therapy].CourseCount < MinCourseCount {
			continue
		}
		probability := s.ComputeContrast(therapy, larger).ComputeProbabilityAbove(Margin)
		vetoing.AddIf(therapy, (s.candidates&^usable).Contains(therapy) && probability < minVetoProbability)
		isLagging := probability < maxLaggingProbability || !s.candidates.Contains(therapy) && probability < 0.5
		lagging.AddIf(therapy, isLagging && smallRowRatio*s.Estimates[therapy].CourseCount < s.Estimates[larger].CourseCount)
	}
	s.excludeTherapies(vetoing)
	selection := s.growSet()
	if len(selection.Therapies) > 0 || lagging&s.contestants == 0 {
		return selection
	}
	s.excludeTherapies(lagging)
	selection = s.growSet()
	selection.Probability, selection.IsTentative = min(selection.Probability, TentativeProbability), len(selection.Therapies) == 1
	return selection
}

// excludeTherapies keeps therapies out of the draws, and every regimen with one of them out of the set.
func (s *selector) excludeTherapies(therapies document.TherapySet) {
	s.contestants &^= therapies
	for therapy := range s.candidates.All() {
		if s.regimens[therapy]&therapies != 0 {
			s.candidates &^= 1 << therapy
		}
	}
}

// restrictAdditions returns a displaced therapy alone. Otherwise it omits
// each one below minAdditionCourses that has both fewer courses and no higher rate than another.
func (v version5) restrictAdditions(s *selector, members, additions document.TherapySet) (allowed document.TherapySet) {
	if displaced := v.findDisplacedTherapy(s, members); displaced >= 0 {
		return 1 << displaced
	}
	for therapy := range additions.All() {
		estimate, isDominated := &s.Estimates[therapy], false
		for other := range additions.All() {
			isDominated = isDominated || s.Estimates[other].CourseCount > estimate.CourseCount && s.Estimates[other].Rate >= estimate.Rate
		}
		allowed.AddIf(therapy, !isDominated || estimate.CourseCount >= minAdditionCourses)
	}
	return allowed
}

// findDisplacedTherapy returns the best candidate beside which all members are small, unless a member is exempt or beats it.
// The best of many small rows looks good by chance, so the test has Bonferroni's correction for their number.
func (version5) findDisplacedTherapy(s *selector, members document.TherapySet) int {
	if members == 0 || members&s.constraints.Exempt != 0 {
		return -1
	}
	larger := s.findBestLargerRow(members, s.candidates&^s.constraints.Followers)
	if larger < 0 {
		return -1
	}
	var small document.TherapySet
	for therapy := range s.candidates.All() {
		small.AddIf(therapy, s.isSmallBeside(therapy, larger))
	}
	for member := range members.All() {
		if s.ComputeContrast(larger, member).ComputeProbabilityAbove(0)*float64(small.Count()) <= displacementRisk {
			return -1
		}
	}
	return larger
}
