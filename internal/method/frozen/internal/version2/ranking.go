package version2

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
)

// ranking implements threshold.Rules.
type ranking struct{ threshold.Ranking }

func (r *ranking) IsShown(therapy int, margin float64) bool {
	return r.HasCountsForRow(therapy, r.Fit.Estimates[therapy].Pooled.SiteCount, margin)
}

func (r *ranking) FindUnrankedReason(therapy int, margin float64) string {
	standing, courseCount := r.Standings[therapy], threshold.ShiftCount(float64(r.Fit.Estimates[therapy].Pooled.PatientCount), margin)
	switch {
	case standing == threshold.StandingOffTarget && 100*courseCount < float64(threshold.MinOffTargetPercent*r.CourseCount):
		return standing
	case r.IsUnrankableMinority(courseCount, standing == threshold.StandingTargeted, func() bool { return r.IsFarAheadOfMostUsed(therapy, margin) }):
		return threshold.ReasonFewPatients
	}
	return ""
}

func (r *ranking) HasBenefit(therapy int, margin float64) bool {
	contrast, hasOthers := r.CompareWithOtherCandidates(therapy)
	return hasOthers && threshold.IsAhead(contrast, threshold.BenefitZ, threshold.MinDifference, margin)
}

func (r *ranking) AssessLead(leader int) (isFarAhead, isConfounded bool) {
	if leader < 0 {
		return false, false
	}
	isFarAhead, isStratified := r.CheckLead(func(int) float64 { return 0 })
	return isFarAhead, !isStratified
}

// CouldChange assumes sites like the heard ones. Adding a share f of the patients moves a statistic by about √f of its deviation.
func (r *ranking) CouldChange(leader int, sites *tally.Tally, absent tally.Group) bool {
	if absent.Bound == 0 {
		return false
	}
	z, share := float64(threshold.MissingZ), float64(absent.Bound)/float64(sites.HeardPatientCount+absent.Bound)
	if r.IsSparse() {
		z = threshold.SparseMissingZ
	}
	return r.CouldMarginChange(leader, float64(z*math.Sqrt(share)))
}
