package suggestion

import "tolvera.example/oncopool/internal/method/frozen/internal/document"

// applyCombinations sets companions, rankable and partners. A combination counts in full for each of
// its therapies, so one that was mostly combined has the results of the regimen, and none of its own.
func (r *rules) applyCombinations() {
	var backbones document.TherapySet
	r.companions, r.partners = make([]document.TherapySet, len(r.Therapies)), make([]document.TherapySet, len(r.Therapies))
	for therapy := range r.Therapies {
		backbones.AddIf(therapy, r.Assessments[therapy].IsBackbone)
		r.companions[therapy] = r.findCompanions(therapy)
	}
	// Barring one therapy can bar those that were given with it.
	r.rankable = r.eligible
	for previous := ^r.rankable; r.rankable != previous; {
		previous, r.rankable = r.rankable, 0
		for therapy := range previous.All() {
			r.rankable.AddIf(therapy, r.hasUsableRegimen(therapy, previous|backbones))
		}
	}
	for therapy, companions := range r.companions {
		r.partners[therapy] = companions & r.rankable
	}
}

// findCompanions returns the therapies that over half of the courses of therapy included.
// For an add-on without any, it returns the most frequent partner.
func (r *rules) findCompanions(therapy int) (companions document.TherapySet) {
	var mostFrequent document.TherapySet
	var largestCount int64
	for partner, count := range r.sums.ListPartnerCourses(therapy) {
		companions.AddIf(partner, count > 0 && r.isMajority(count, r.exactCourseCounts[therapy]))
		if count > largestCount {
			mostFrequent, largestCount = 1<<partner, count
		}
	}
	if companions == 0 && r.Assessments[therapy].IsAddOn {
		return mostFrequent
	}
	return companions
}

// hasUsableRegimen reports whether the results of therapy are of regimens that consist of usable therapies and its continued partners.
func (r *rules) hasUsableRegimen(therapy int, usable document.TherapySet) bool {
	if continued := r.Assessments[therapy].ContinuedPartners; len(continued) > 0 {
		usable |= document.NewTherapySet(r.Therapies, continued)
	}
	isLoneAddOn := r.Assessments[therapy].IsAddOn && r.companions[therapy] == 0
	if isLoneAddOn || r.companions[therapy]&^usable != 0 {
		return false
	}
	// Several barred partners can be in most courses together. A course with two of them counts twice here.
	var barredCount int64
	for partner, count := range r.sums.ListPartnerCourses(therapy) {
		if !usable.Contains(partner) {
			barredCount += count
		}
	}
	return !r.isMajority(min(barredCount, r.combinationCounts[therapy]), r.exactCourseCounts[therapy])
}
