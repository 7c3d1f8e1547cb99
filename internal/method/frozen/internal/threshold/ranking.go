package threshold

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
)

// Rules holds the tests in which the two versions differ.
//
// A margin is in sampling standard deviations. At 0 a test is the rule itself. A positive margin asks
// whether more patients could make the test pass, and a negative one whether it would still pass.
type Rules interface {
	// IsAllowed reports whether the clinical rules allow a therapy with standing for the patient.
	IsAllowed(standing string) bool
	// IsShown reports whether therapy has a row.
	IsShown(therapy int, margin float64) bool
	// FindUnrankedReason returns why a shown candidate is not ranked, or "".
	FindUnrankedReason(therapy int, margin float64) string
	// HasBenefit reports whether therapy stands out from the other candidates.
	HasBenefit(therapy int, margin float64) bool
	// AssessLead reports whether leader, the suggested therapy or -1, is far ahead, and whether case mix could explain the order.
	AssessLead(leader int) (isFarAhead, isConfounded bool)
	// CouldChange reports whether the patients of absent could plausibly replace leader by another therapy or by none.
	CouldChange(leader int, sites *tally.Tally, absent tally.Group) bool
}

// Ranking decides, on exact values, which therapies are shown and ranked, and which one is suggested.
type Ranking struct {
	Fit       *pooling.Fit
	Standings []string
	// Candidates holds the therapies with courses that the clinical rules allow for this patient.
	Candidates, Shown, Ranked document.TherapySet
	// NoiseOnly holds the therapies whose counts noise alone can explain. They are no alternative to another one.
	NoiseOnly document.TherapySet
	// MostUsed is the candidate with the most courses, and Best the ranked one with the highest rate, or -1.
	MostUsed, Best int
	// CourseCount is summed over all therapies, and ShownCourseCount over the shown ones.
	CourseCount, ShownCourseCount int64
	// CombinationCounts and ExactCourseCounts are summed over the packets without noise.
	CombinationCounts, ExactCourseCounts [document.MaxTherapyCount]int64

	rules Rules
}

// Classify sets every field but NoiseOnly. rules usually embeds r, and may read the fields as they are set.
func (r *Ranking) Classify(rules Rules, fit *pooling.Fit, standings []string) {
	r.rules, r.Fit, r.Standings, r.MostUsed, r.Best = rules, fit, standings, -1, -1
	r.CombinationCounts, r.ExactCourseCounts = document.CountCombinations(fit.Packets)
	for therapy, standing := range standings {
		pooled := &fit.Estimates[therapy].Pooled
		r.CourseCount += pooled.PatientCount
		r.Shown.AddIf(therapy, rules.IsShown(therapy, 0))
		if r.Shown.Contains(therapy) {
			r.ShownCourseCount += pooled.PatientCount
		}
		r.Candidates.AddIf(therapy, pooled.EffectiveCount > 0 && rules.IsAllowed(standing))
		if r.Candidates.Contains(therapy) && (r.MostUsed < 0 || pooled.PatientCount > fit.Estimates[r.MostUsed].Pooled.PatientCount) {
			r.MostUsed = therapy
		}
	}
	for therapy := range standings {
		r.Ranked.AddIf(therapy, r.IsRanked(therapy, 0))
		if r.Ranked.Contains(therapy) && (r.Best < 0 || fit.Estimates[therapy].Rate > fit.Estimates[r.Best].Rate) {
			r.Best = therapy
		}
	}
}

// IsAllowed implements Rules for the standings that both versions have.
func (r *Ranking) IsAllowed(standing string) bool {
	return standing == StandingEligible || standing == StandingTargeted || standing == StandingOffTarget
}

// HasCountsForRow reports whether therapy, given at siteCount sites, has the courses and sites for a row.
// It ignores a negative margin, because more packets remove no course.
func (r *Ranking) HasCountsForRow(therapy, siteCount int, margin float64) bool {
	return ShiftCount(r.Fit.Estimates[therapy].Pooled.EffectiveCount, max(margin, 0)) >= MinShownCount && (siteCount >= MinShownSites || margin > 0)
}

// IsUnrankableMinority reports whether courseCount courses are too few beside those of the most used therapy. Two of three
// grounds rank a minority, so that a truly better rare therapy can lead and a few favorable outcomes cannot.
// isFarAhead reports whether it is far ahead of the most used one.
func (r *Ranking) IsUnrankableMinority(courseCount float64, isTargeted bool, isFarAhead func() bool) bool {
	if r.MostUsed < 0 || courseCount >= rareCount || minorityRatio*courseCount >= float64(r.Fit.Estimates[r.MostUsed].Pooled.PatientCount) {
		return false
	}
	if hasCourses := courseCount >= MinMinorityCourses; isTargeted == hasCourses {
		return !isTargeted
	}
	return !isFarAhead()
}

// IsFarAheadOfMostUsed is the third ground of IsUnrankableMinority.
func (r *Ranking) IsFarAheadOfMostUsed(therapy int, margin float64) bool {
	return IsAhead(r.CompareTherapies(therapy, r.MostUsed), ClearZ, MinClearDifference, margin)
}

// ShiftCount returns count after the change that margin allows.
func ShiftCount(count, margin float64) float64 {
	return count + float64(float64(2*margin)*math.Sqrt(max(count, MinShownCount)))
}

// IsRanked reports whether therapy is a shown candidate without a reason against its rank.
func (r *Ranking) IsRanked(therapy int, margin float64) bool {
	return r.Candidates.Contains(therapy) && r.rules.IsShown(therapy, margin) && r.rules.FindUnrankedReason(therapy, margin) == ""
}

// CompareTherapies returns the lead of therapy over rival.
func (r *Ranking) CompareTherapies(therapy, rival int) pooling.Contrast {
	return r.Fit.ComputeContrast(therapy, 1<<rival)
}

// IsAhead reports whether contrast is at least z standard deviations, and at least floor.
func IsAhead(contrast pooling.Contrast, z, floor, margin float64) bool {
	return contrast.Difference+float64(margin*contrast.Deviation) >= max(z*contrast.Deviation, floor)
}

// GetOtherCandidates returns the alternatives to therapy.
func (r *Ranking) GetOtherCandidates(therapy int) document.TherapySet {
	return r.Candidates &^ r.NoiseOnly &^ (1 << therapy)
}

// CompareWithOtherCandidates returns false if there is no other candidate.
func (r *Ranking) CompareWithOtherCandidates(therapy int) (pooling.Contrast, bool) {
	others := uint64(r.GetOtherCandidates(therapy))
	return r.Fit.ComputeContrast(therapy, others), others != 0
}

// FindLeader returns the therapy to suggest, or -1, and the first result of CheckAgreement.
func (r *Ranking) FindLeader() (leader int, hasDisagreement bool) {
	if r.Best < 0 {
		return -1, false
	}
	hasDisagreement, isContradicted := r.CheckAgreement()
	if isContradicted || !r.rules.HasBenefit(r.Best, 0) {
		return -1, hasDisagreement
	}
	return r.Best, hasDisagreement
}

// CheckAgreement reports whether sites disagree strongly about the best therapy's advantage,
// and whether that advantage then rests on one site alone, as when a large site miscodes its outcomes.
func (r *Ranking) CheckAgreement() (hasDisagreement, isContradicted bool) {
	contrast, hasOthers := r.CompareWithOtherCandidates(r.Best)
	heterogeneity := r.Fit.ComputeHeterogeneity(r.Best)
	hasDisagreement = hasOthers && heterogeneity.Z > disagreementZ && heterogeneity.Deviation > max(minDisagreement, contrast.Difference/2)
	return hasDisagreement, hasDisagreement && contrast.Difference+heterogeneity.ShiftWithoutLargestSite <= 0
}

// IsSparse reports whether there is so little evidence that one more packet can decide the result.
func (r *Ranking) IsSparse() bool {
	totalCount := 0.0
	for therapy := range r.Fit.Estimates {
		totalCount += r.Fit.Estimates[therapy].Pooled.EffectiveCount
	}
	return len(r.Fit.Packets) < RareSiteCount && totalCount < rareCount
}

// CheckLead reports whether the best therapy has ample evidence and is far ahead of every shown candidate, and whether
// it was compared with every ranked one within strata. getPenalty returns what each of two therapies adds to the required lead.
func (r *Ranking) CheckLead(getPenalty func(therapy int) float64) (isFarAhead, isStratified bool) {
	pooled := &r.Fit.Estimates[r.Best].Pooled
	isFarAhead, isStratified = r.Ranked != 1<<r.Best && pooled.EffectiveCount >= rareCount && pooled.SiteCount >= RareSiteCount, true
	for rival := range r.Standings {
		if rival != r.Best && (r.Shown & r.Candidates).Contains(rival) {
			contrast := r.CompareTherapies(r.Best, rival)
			isFarAhead = isFarAhead && IsAhead(contrast, ClearZ, MinClearDifference+getPenalty(r.Best)+getPenalty(rival), 0)
			isStratified = isStratified && (contrast.IsStratified || !r.Ranked.Contains(rival))
		}
	}
	return isFarAhead, isStratified
}

// CouldMarginChange reports whether a shift of margin in each test could replace leader, the suggested therapy or -1.
func (r *Ranking) CouldMarginChange(leader int, margin float64) bool {
	isBestSecure := r.Best >= 0 && r.IsRanked(r.Best, -margin)
	if leader >= 0 && (!isBestSecure || !r.rules.HasBenefit(leader, -margin)) {
		return true
	}
	for therapy := range r.Standings {
		if therapy != leader && r.IsRanked(therapy, margin) &&
			(!isBestSecure || IsAhead(r.CompareTherapies(therapy, r.Best), 0, 0, margin)) && r.rules.HasBenefit(therapy, margin) {
			return true
		}
	}
	return false
}
