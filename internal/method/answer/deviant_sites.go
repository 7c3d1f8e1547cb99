package answer

import (
	"math"

	"tolvera.example/oncopool/internal/method/pooling"
)

// couldDeviantSitesChange reports whether the largest sites of absent could replace leader, the suggested therapy or -1,
// if they prescribe unlike the heard sites: they give one therapy to all their patients, with an extreme result.
//
// If absent is a small part of the holders and of the patients, the heard sites show well enough how sites prescribe. The test then applies only
// to the therapies of specialized sites. couldOpposingSitesChange applies whatever that part.
func (r *ranking) couldDeviantSitesChange(leader int, c *coverage, absent siteGroup, lastOpposingStep int32) bool {
	if r.methodVersion == MethodVersion2 || absent.bound == 0 {
		return false
	}
	holderCount := c.packetCount + absent.holderCount
	isLargePart := 100*absent.holderCount >= minDeviantPercent*holderCount || 100*absent.bound >= minDeviantPercent*(c.heardPatientCount+absent.bound)
	for therapy, standing := range r.standings {
		if therapy == r.best && r.couldBecomeRare(therapy, holderCount, c.heardPatientCount+absent.bound) ||
			r.couldStopOutperforming(therapy, c.heardPatientCount+absent.bound) ||
			r.isAllowed(standing) && (isLargePart || r.isSpecialized(therapy, c, absent)) && r.couldTherapyChange(therapy, leader, absent) {
			return true
		}
	}
	return leader >= 0 && r.couldOpposingSitesChange(leader, absent, lastOpposingStep)
}

// couldBecomeRare reports whether the share of therapy would be too small for a rank among holderCount sites with patientCount patients.
func (r *ranking) couldBecomeRare(therapy, holderCount int, patientCount int64) bool {
	pooled := &r.fit.Estimates[therapy].Pooled
	return r.standings[therapy] == standingMajorityOnly && 100*pooled.PatientCount < majorityPercent*patientCount ||
		!r.hasEnoughSites(therapy, float64(pooled.SiteCount), holderCount) && 100*pooled.PatientCount < minDeviantPercent*patientCount
}

// couldStopOutperforming reports whether rival outperforms the best therapy, and would have too small a share for that among patientCount patients.
func (r *ranking) couldStopOutperforming(rival int, patientCount int64) bool {
	return r.best >= 0 && r.outperforms(rival, r.best, 0, 0) && !r.hasCoursesToOutperform(rival, float64(r.fit.Estimates[rival].Pooled.PatientCount), patientCount)
}

// isSpecialized reports whether therapy is ranked and given at few sites, or unranked although it targets the patient's
// alteration, or unranked and given to several patients each at few sites, which either absent could make enough or have far better results.
func (r *ranking) isSpecialized(therapy int, c *coverage, absent siteGroup) bool {
	pooled, holderCount := &r.fit.Estimates[therapy].Pooled, c.packetCount+absent.holderCount
	hasFewSites := pooled.SiteCount < rareSiteCount || !r.hasEnoughSites(therapy, float64(pooled.SiteCount), holderCount)
	switch {
	case r.ranked.Contains(therapy):
		return hasFewSites
	case r.isTargeted(therapy):
		return true
	}
	isFarBetter := r.best >= 0 && pooled.SiteCount > 0 && r.fit.Estimates[therapy].Rate-r.fit.Estimates[r.best].Rate >= minClearDifference
	couldBeRanked := r.standings[therapy] == standingEligible && (r.hasEnoughSites(therapy, float64(pooled.SiteCount+absent.holderCount), holderCount) ||
		pooled.SiteCount > 0 && r.hasPatientShare(float64(pooled.PatientCount+absent.bound), minDeviantPercent))
	return hasFewSites && pooled.PatientCount >= int64(minSpecializedCourses*pooled.SiteCount) && (isFarBetter || couldBeRanked)
}

// couldTherapyChange is couldDeviantSitesChange for the sites giving therapy.
func (r *ranking) couldTherapyChange(therapy, leader int, absent siteGroup) bool {
	var courseCount, effectiveCount float64
	for _, bound := range absent.largestBounds {
		courseCount, effectiveCount = courseCount+float64(bound), effectiveCount+min(float64(bound), pooling.MaxSiteCount)
	}
	rate, pooled := r.fit.Estimates[therapy].Rate, &r.fit.Estimates[therapy].Pooled
	share := effectiveCount / (pooled.EffectiveCount + pooling.PriorStrength + effectiveCount)
	rise, drop := float64(share*(deviantRate-rate)), float64(share*(rate-deviantFailureRate))
	if therapy == r.best {
		// Where sites disagree, one more can decide whether the advantage rests on one site.
		hasDisagreement, _ := r.checkAgreement()
		if leader < 0 {
			return hasDisagreement || r.leadsAlternatives(therapy, 0, rise, 0)
		}
		return hasDisagreement || !r.leadsAlternatives(therapy, benefitZ, -drop, 0) || r.isRivalWithinReach(drop, effectiveCount)
	}
	totalCount := float64(pooled.PatientCount) + courseCount
	canBeShown := pooled.EffectiveCount+effectiveCount >= minShownCount && pooled.SiteCount+absent.holderCount >= minShownSites
	canBeRanked := canBeShown && r.findCountReason(therapy, totalCount, true, func() bool { return true }) == ""
	if r.best < 0 || r.standings[therapy] == standingPresumedTarget && r.lacksUsualTherapy(0) {
		return canBeRanked
	}
	best := &r.fit.Estimates[r.best]
	if canBeRanked && rate+rise+r.computeRequiredLead(r.best, therapy) >= best.Rate {
		return true
	} else if leader < 0 {
		return best.Rate-(rate-drop) >= minDifference || r.outperforms(therapy, r.best, 0, 0) && !r.outperforms(therapy, r.best, -drop, 0)
	}
	raised := pooling.Contrast{
		Difference: rate + rise - best.Rate,
		Deviation:  math.Sqrt(float64((rate+rise)*(1-(rate+rise)))/(pooled.EffectiveCount+pooling.PriorStrength+effectiveCount) + best.Pooled.Variance()),
	}
	return canBeShown && r.hasCoursesToOutperform(therapy, totalCount, r.noise.patientCount) && isAhead(raised, outperformingZ, minClearDifference, 0)
}

// isRivalWithinReach reports whether the best therapy would lack the required lead over a ranked one, or be outperformed, if its rate fell by drop.
// The ranked one also gains effectiveCount courses with deviantRate: a site that compares the two moves both rates.
func (r *ranking) isRivalWithinReach(drop, effectiveCount float64) bool {
	for rival := range r.standings {
		other := &r.fit.Estimates[rival]
		rise := float64(effectiveCount / (other.Pooled.EffectiveCount + pooling.PriorStrength + effectiveCount) * max(deviantRate-other.Rate, 0))
		if rival != r.best && (r.outperforms(rival, r.best, drop, 0) ||
			r.ranked.Contains(rival) && other.Rate+rise+r.computeRequiredLead(r.best, rival) >= r.fit.Estimates[r.best].Rate-drop) {
			return true
		}
	}
	return false
}
