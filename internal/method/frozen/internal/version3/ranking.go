package version3

import (
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
)

// ranking implements threshold.Rules.
type ranking struct {
	threshold.Ranking
	noise noiseSummary
}

func newRanking(fit *pooling.Fit, standings []string) *ranking {
	r := &ranking{noise: summarizeNoise(fit.Packets)}
	r.Classify(r, fit, standings)
	for therapy := range standings {
		r.NoiseOnly.AddIf(therapy, !r.exceedsNoise(therapy, 1, 0))
	}
	return r
}

func (r *ranking) IsShown(therapy int, margin float64) bool {
	return r.HasCountsForRow(therapy, r.getSiteCount(therapy, margin), margin) && r.exceedsNoise(therapy, threshold.MinShownCount, margin)
}

// IsAllowed reports whether the clinical rules allow a therapy with standing for the patient.
func (r *ranking) IsAllowed(standing string) bool {
	return r.Ranking.IsAllowed(standing) || standing == StandingMajorityOnly || standing == StandingPresumedTarget
}

// isTargeted reports whether therapy targets a matched alteration, or the usual one of the cancer type.
func (r *ranking) isTargeted(therapy int) bool {
	return r.Standings[therapy] == threshold.StandingTargeted || r.Standings[therapy] == StandingPresumedTarget
}

// FindUnrankedReason returns why a shown candidate is not ranked, or "".
func (r *ranking) FindUnrankedReason(therapy int, margin float64) string {
	hasEnoughSites := r.hasEnoughSites(therapy, threshold.ShiftCount(float64(r.getSiteCount(therapy, margin)), max(margin, 0)), len(r.Fit.Packets))
	courseCount := r.shiftCourseCount(therapy, margin)
	return r.findCountReason(therapy, courseCount, hasEnoughSites || r.hasPatientShare(courseCount, minDeviantPercent), func() bool {
		return r.IsFarAheadOfMostUsed(therapy, margin)
	})
}

// findCountReason returns why an allowed therapy with courseCount courses is not ranked, or "".
// isFarAhead reports whether it is far ahead of the most used one.
func (r *ranking) findCountReason(therapy int, courseCount float64, hasEnoughSites bool, isFarAhead func() bool) string {
	switch standing := r.Standings[therapy]; {
	// The patients of an off-target therapy were probably chosen for an alteration that their records lack.
	case standing == threshold.StandingOffTarget:
		return standing
	case standing == StandingMajorityOnly && !r.hasPatientShare(courseCount, majorityPercent):
		return threshold.StandingOffTarget
	case !hasEnoughSites:
		return threshold.ReasonFewPatients
	case r.IsUnrankableMinority(courseCount, r.isTargeted(therapy), isFarAhead):
		return threshold.ReasonFewPatients
	}
	return ""
}

// hasEnoughSites reports whether siteCount of packetCount sites suffice to rank therapy with few of the patients. Without a target in the profile, the results
// of a few specialized sites do not describe the network. Missing sites below minDeviantPercent therefore cannot bring a leader by themselves.
func (r *ranking) hasEnoughSites(therapy int, siteCount float64, packetCount int) bool {
	return r.isTargeted(therapy) || 100*siteCount >= float64(minDeviantPercent*packetCount)
}

// HasBenefit reports whether therapy stands out from the other candidates.
func (r *ranking) HasBenefit(therapy int, margin float64) bool {
	return r.leadsAlternatives(therapy, threshold.BenefitZ, 0, margin) && !r.hidesManyPatients(margin) && !r.isOrderContested(therapy, margin) &&
		!r.isLeadConfounded(therapy, margin) && !r.isOutperformed(therapy, margin) && !r.lacksUsualTherapy(margin) && !r.hasSingleSiteTherapy(margin)
}

// hasSingleSiteTherapy reports whether so many patients received a rankable therapy of only one site that it may well be the best one.
// It reads no outcome, since a decision that did would disclose that site's result. Any further site can end it, so it does not hold with a positive margin.
func (r *ranking) hasSingleSiteTherapy(margin float64) bool {
	for therapy := range r.Standings {
		pooled := &r.Fit.Estimates[therapy].Pooled
		if margin <= 0 && (r.Candidates &^ r.NoiseOnly).Contains(therapy) && !r.lacksTarget(therapy) &&
			pooled.SiteCount < threshold.MinShownSites && pooled.PatientCount >= threshold.MinMinorityCourses && r.hasPatientShare(float64(pooled.PatientCount), 100-minVisiblePercent) {
			return true
		}
	}
	return false
}

// leadsAlternatives reports whether therapy, with shift added to its rate, is z deviations and threshold.MinDifference ahead of the other
// candidates, or of those outside its regimen. The other classes of a dominant regimen have its own results, and would hide any lead.
func (r *ranking) leadsAlternatives(therapy int, z, shift, margin float64) bool {
	isAheadOf := func(alternatives document.TherapySet) bool {
		contrast := r.Fit.ComputeContrast(therapy, uint64(alternatives))
		contrast.Difference += shift
		return threshold.IsAhead(contrast, z, threshold.MinDifference, margin)
	}
	others := r.GetOtherCandidates(therapy)
	if others != 0 && isAheadOf(others) {
		return true
	}
	outside := others &^ r.findRegimenPartners(therapy)
	return outside != others && outside&r.Shown != 0 && isAheadOf(outside)
}

// lacksTarget reports whether therapy needs a target that the profile does not match.
func (r *ranking) lacksTarget(therapy int) bool {
	return r.Standings[therapy] == threshold.StandingOffTarget || r.Standings[therapy] == StandingMajorityOnly
}

// lacksUsualTherapy reports whether therapies have StandingPresumedTarget, and none of them is ranked.
// Sites omit their courses in patients with a recorded target, so the best therapy is then probably not compared.
func (r *ranking) lacksUsualTherapy(margin float64) (isLacking bool) {
	for therapy, standing := range r.Standings {
		if standing == StandingPresumedTarget {
			if r.IsRanked(therapy, margin) {
				return false
			}
			isLacking = true
		}
	}
	return isLacking
}

// computeSupportPenalty returns what a clear lead must add, because the therapy may act differently in the patients who did not receive it.
func (r *ranking) computeSupportPenalty(therapy int) float64 {
	return float64(supportPenalty * max(evenSupport-r.Fit.Estimates[therapy].Support, 0))
}

func (r *ranking) AssessLead(leader int) (isFarAhead, isConfounded bool) {
	if leader < 0 {
		return false, r.isOrderExtrapolated()
	}
	isFarAhead, isStratified := r.CheckLead(r.computeSupportPenalty)
	return isFarAhead && r.Fit.Estimates[leader].ComparingSiteCount >= threshold.RareSiteCount, !isStratified || r.isOrderExtrapolated()
}

// isOrderExtrapolated reports whether the first rank of the best therapy may rest on patients who did not receive it or a rival.
func (r *ranking) isOrderExtrapolated() bool {
	if r.Best < 0 {
		return false
	}
	for rival := range r.Standings {
		if rival != r.Best && r.Ranked.Contains(rival) {
			contrast := r.CompareTherapies(r.Best, rival)
			if contrast.ExtrapolationDeviation >= minExtrapolationDeviation && contrast.Difference < extrapolationZ*contrast.ExtrapolationDeviation {
				return true
			}
		}
	}
	return r.Fit.Estimates[r.Best].Support < minLeaderSupport || r.isOrderContested(r.Best, 0) || r.isLeadConfounded(r.Best, 0)
}
