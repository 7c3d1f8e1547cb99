package answer

import "tolvera.example/oncopool/internal/method/pooling"

// couldDeviantSitesChange reports whether the largest sites of absent could replace leader, the suggested therapy or -1,
// if they prescribe unlike the heard sites: they give one therapy to all their patients, with an extreme result.
//
// If absent is a small part of the holders, the heard sites show well enough how sites prescribe. The test then applies only
// to the therapies of specialized sites.
func (r *ranking) couldDeviantSitesChange(leader int, c *coverage, absent siteGroup) bool {
	if r.methodVersion == MethodVersion2 || absent.bound == 0 {
		return false
	}
	holderCount := c.packetCount + absent.holderCount
	isLargePart := 100*absent.holderCount >= minDeviantPercent*holderCount
	for therapy, standing := range r.standings {
		if therapy == r.best && !r.hasEnoughSites(therapy, float64(r.fit.Estimates[therapy].Pooled.SiteCount), holderCount) ||
			isAllowed(standing) && (isLargePart || r.isSpecialized(therapy, c, absent)) && r.couldTherapyChange(therapy, leader, absent) {
			return true
		}
	}
	return false
}

// isSpecialized reports whether therapy is ranked and given at few sites, or unranked although it targets the patient's
// alteration, or unranked and given to several patients each at few sites that absent could make enough.
func (r *ranking) isSpecialized(therapy int, c *coverage, absent siteGroup) bool {
	pooled, holderCount := &r.fit.Estimates[therapy].Pooled, c.packetCount+absent.holderCount
	hasFewSites := pooled.SiteCount < rareSiteCount || !r.hasEnoughSites(therapy, float64(pooled.SiteCount), holderCount)
	switch {
	case r.ranked.Contains(therapy):
		return hasFewSites
	case r.standings[therapy] == standingEligible:
		return hasFewSites && pooled.PatientCount >= int64(minSpecializedCourses*pooled.SiteCount) &&
			r.hasEnoughSites(therapy, float64(pooled.SiteCount+absent.holderCount), holderCount)
	}
	return r.standings[therapy] == standingTargeted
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
		contrast, hasOthers := r.compareWithOtherCandidates(therapy)
		if leader < 0 {
			return hasDisagreement || hasOthers && contrast.Difference+rise >= minDifference
		}
		contrast.Difference -= drop
		return hasDisagreement || !isAhead(contrast, benefitZ, minDifference, 0) || r.isRivalWithinReach(drop)
	}
	canBeRanked := pooled.EffectiveCount+effectiveCount >= minShownCount && pooled.SiteCount+absent.holderCount >= minShownSites &&
		r.findCountReason(therapy, float64(pooled.PatientCount)+courseCount, true, func() bool { return true }) == ""
	if r.best < 0 {
		return canBeRanked
	}
	bestRate := r.fit.Estimates[r.best].Rate
	return canBeRanked && rate+rise+computeRequiredLead(r.compareTherapies(r.best, therapy)) >= bestRate || leader < 0 && bestRate-(rate-drop) >= minDifference
}

// isRivalWithinReach reports whether the best therapy would lack the required lead over a ranked one if its rate fell by drop.
func (r *ranking) isRivalWithinReach(drop float64) bool {
	for rival := range r.standings {
		if rival != r.best && r.ranked.Contains(rival) &&
			r.fit.Estimates[rival].Rate+computeRequiredLead(r.compareTherapies(r.best, rival)) >= r.fit.Estimates[r.best].Rate-drop {
			return true
		}
	}
	return false
}
