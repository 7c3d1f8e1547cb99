package version3

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
)

// couldDeviantSitesChange reports whether the largest sites of absent could replace leader, the suggested therapy or -1,
// if they prescribe unlike the heard sites: they give one therapy to all their patients, with an extreme result.
//
// If absent is a small part of the holders and of the patients, the heard sites show well enough how sites prescribe. The test then applies only
// to the therapies of specialized sites. couldOpposingSitesChange applies whatever that part.
func (r *ranking) couldDeviantSitesChange(leader int, c *tally.Tally, absent tally.Group, lastOpposingStep int32) bool {
	if absent.Bound == 0 {
		return false
	}
	holderCount := c.PacketCount + absent.HolderCount
	isLargePart := 100*absent.HolderCount >= minDeviantPercent*holderCount || 100*absent.Bound >= minDeviantPercent*(c.HeardPatientCount+absent.Bound)
	for therapy, standing := range r.Standings {
		if therapy == r.Best && r.couldBecomeRare(therapy, holderCount, c.HeardPatientCount+absent.Bound) ||
			r.couldStopOutperforming(therapy, c.HeardPatientCount+absent.Bound) ||
			r.IsAllowed(standing) && (isLargePart || r.isSpecialized(therapy, c, absent)) && r.couldTherapyChange(therapy, leader, absent) {
			return true
		}
	}
	return leader >= 0 && r.couldOpposingSitesChange(leader, absent, lastOpposingStep)
}

// couldBecomeRare reports whether the share of therapy would be too small for a rank among holderCount sites with patientCount patients.
func (r *ranking) couldBecomeRare(therapy, holderCount int, patientCount int64) bool {
	pooled := &r.Fit.Estimates[therapy].Pooled
	return r.Standings[therapy] == StandingMajorityOnly && 100*pooled.PatientCount < majorityPercent*patientCount ||
		!r.hasEnoughSites(therapy, float64(pooled.SiteCount), holderCount) && 100*pooled.PatientCount < minDeviantPercent*patientCount
}

// couldStopOutperforming reports whether rival outperforms the best therapy, and would have too small a share for that among patientCount patients.
func (r *ranking) couldStopOutperforming(rival int, patientCount int64) bool {
	return r.Best >= 0 && r.outperforms(rival, r.Best, 0, 0) && !r.hasCoursesToOutperform(rival, float64(r.Fit.Estimates[rival].Pooled.PatientCount), patientCount)
}

// isSpecialized reports whether therapy is ranked and given at few sites, or unranked although it targets the patient's
// alteration, or unranked and given to several patients each at few sites, which either absent could make enough or have far better results.
func (r *ranking) isSpecialized(therapy int, c *tally.Tally, absent tally.Group) bool {
	pooled, holderCount := &r.Fit.Estimates[therapy].Pooled, c.PacketCount+absent.HolderCount
	hasFewSites := pooled.SiteCount < threshold.RareSiteCount || !r.hasEnoughSites(therapy, float64(pooled.SiteCount), holderCount)
	switch {
	case r.Ranked.Contains(therapy):
		return hasFewSites
	case r.isTargeted(therapy):
		return true
	}
	isFarBetter := r.Best >= 0 && pooled.SiteCount > 0 && r.Fit.Estimates[therapy].Rate-r.Fit.Estimates[r.Best].Rate >= threshold.MinClearDifference
	couldBeRanked := r.Standings[therapy] == threshold.StandingEligible && (r.hasEnoughSites(therapy, float64(pooled.SiteCount+absent.HolderCount), holderCount) ||
		pooled.SiteCount > 0 && r.hasPatientShare(float64(pooled.PatientCount+absent.Bound), minDeviantPercent))
	return hasFewSites && pooled.PatientCount >= int64(minSpecializedCourses*pooled.SiteCount) && (isFarBetter || couldBeRanked)
}

// couldTherapyChange is couldDeviantSitesChange for the sites giving therapy.
func (r *ranking) couldTherapyChange(therapy, leader int, absent tally.Group) bool {
	var courseCount, effectiveCount float64
	for _, bound := range absent.LargestBounds {
		courseCount, effectiveCount = courseCount+float64(bound), effectiveCount+min(float64(bound), pooling.MaxSiteCount)
	}
	rate, pooled := r.Fit.Estimates[therapy].Rate, &r.Fit.Estimates[therapy].Pooled
	share := effectiveCount / (pooled.EffectiveCount + pooling.PriorStrength + effectiveCount)
	rise, drop := float64(share*(deviantRate-rate)), float64(share*(rate-deviantFailureRate))
	if therapy == r.Best {
		// Where sites disagree, one more can decide whether the advantage rests on one site.
		hasDisagreement, _ := r.CheckAgreement()
		if leader < 0 {
			return hasDisagreement || r.leadsAlternatives(therapy, 0, rise, 0)
		}
		return hasDisagreement || !r.leadsAlternatives(therapy, threshold.BenefitZ, -drop, 0) || r.isRivalWithinReach(drop, effectiveCount)
	}
	totalCount := float64(pooled.PatientCount) + courseCount
	canBeShown := pooled.EffectiveCount+effectiveCount >= threshold.MinShownCount && pooled.SiteCount+absent.HolderCount >= threshold.MinShownSites
	canBeRanked := canBeShown && r.findCountReason(therapy, totalCount, true, func() bool { return true }) == ""
	if r.Best < 0 || r.Standings[therapy] == StandingPresumedTarget && r.lacksUsualTherapy(0) {
		return canBeRanked
	}
	best := &r.Fit.Estimates[r.Best]
	if canBeRanked && rate+rise+r.computeRequiredLead(r.Best, therapy) >= best.Rate {
		return true
	} else if leader < 0 {
		return best.Rate-(rate-drop) >= threshold.MinDifference || r.outperforms(therapy, r.Best, 0, 0) && !r.outperforms(therapy, r.Best, -drop, 0)
	}
	raised := pooling.Contrast{
		Difference: rate + rise - best.Rate,
		Deviation:  math.Sqrt(float64((rate+rise)*(1-(rate+rise)))/(pooled.EffectiveCount+pooling.PriorStrength+effectiveCount) + best.Pooled.Variance()),
	}
	return canBeShown && r.hasCoursesToOutperform(therapy, totalCount, r.noise.patientCount) && threshold.IsAhead(raised, outperformingZ, threshold.MinClearDifference, 0)
}

// isRivalWithinReach reports whether the best therapy would lack the required lead over a ranked one, or be outperformed, if its rate fell by drop.
// The ranked one also gains effectiveCount courses with deviantRate: a site that compares the two moves both rates.
func (r *ranking) isRivalWithinReach(drop, effectiveCount float64) bool {
	for rival := range r.Standings {
		other := &r.Fit.Estimates[rival]
		rise := float64(effectiveCount / (other.Pooled.EffectiveCount + pooling.PriorStrength + effectiveCount) * max(deviantRate-other.Rate, 0))
		if rival != r.Best && (r.outperforms(rival, r.Best, drop, 0) ||
			r.Ranked.Contains(rival) && other.Rate+rise+r.computeRequiredLead(r.Best, rival) >= r.Fit.Estimates[r.Best].Rate-drop) {
			return true
		}
	}
	return false
}
