package posterior

import "tolvera.example/oncopool/internal/method/document"

// A row with few courses is the best in many draws merely because its interval is wide.
// The rules of this file keep that from displacing a larger row, or from preventing its suggestion.

func (s *selector) isSmallBeside(therapy, other int) bool {
	count, otherCount := s.Estimates[therapy].CourseCount, s.Estimates[other].CourseCount
	return otherCount >= minAdditionCourses && (count < minAdditionCourses || smallRowRatio*count < otherCount)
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

// findExcludedRivals returns the small candidates that the caller would veto, and that are not probably better than a larger one.
func (version5) findExcludedRivals(s *selector) (excluded document.TherapySet) {
	var usable document.TherapySet
	for therapy := range s.candidates.All() {
		usable.AddIf(therapy, s.regimens[therapy]&s.constraints.Vetoing == 0)
	}
	for therapy := range (s.candidates &^ usable &^ s.constraints.Exempt).All() {
		larger := s.findBestLargerRow(1<<therapy, usable&^s.constraints.Followers)
		excluded.AddIf(therapy, larger >= 0 && s.ComputeContrast(therapy, larger).ComputeProbabilityAbove(Margin) < minRivalProbability)
	}
	for therapy := range s.candidates.All() {
		excluded.AddIf(therapy, s.regimens[therapy]&excluded != 0)
	}
	return excluded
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
