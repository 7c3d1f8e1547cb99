package answer

import (
	"math"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/pooling"
)

// ranking decides, on exact values, which therapies are shown and ranked, and which one is suggested.
//
// Its tests take a margin in sampling standard deviations. At 0 they are the rules. A positive
// margin asks whether more patients could make a test pass, and a negative one whether it would still pass.
type ranking struct {
	methodVersion int
	fit           *pooling.Fit
	standings     []string
	// candidates holds the therapies with courses that the clinical rules allow for this patient.
	candidates, shown, ranked document.TherapySet
	// noiseOnly holds the therapies whose counts noise alone can explain. They are no alternative to another one.
	noiseOnly document.TherapySet
	noise     noiseSummary
	// mostUsed is the candidate with the most courses, and best the ranked one with the highest rate, or -1.
	mostUsed, best int
	// courseCount is summed over all therapies, and shownCourseCount over the shown ones.
	courseCount, shownCourseCount int64
	// combinationCounts and exactCourseCounts are summed over the packets without noise.
	combinationCounts, exactCourseCounts [document.MaxTherapyCount]int64
}

func newRanking(methodVersion int, fit *pooling.Fit, standings []string) *ranking {
	r := &ranking{methodVersion: methodVersion, fit: fit, standings: standings, mostUsed: -1, best: -1}
	r.combinationCounts, r.exactCourseCounts = countCombinations(fit.Packets)
	if methodVersion != MethodVersion2 {
		r.noise = summarizeNoise(fit.Packets)
	}
	for therapy, standing := range standings {
		pooled := &fit.Estimates[therapy].Pooled
		r.courseCount += pooled.PatientCount
		r.noiseOnly.AddIf(therapy, !r.exceedsNoise(therapy, 1, 0))
		if r.shown.AddIf(therapy, r.isShown(therapy, 0)); r.shown.Contains(therapy) {
			r.shownCourseCount += pooled.PatientCount
		}
		r.candidates.AddIf(therapy, pooled.EffectiveCount > 0 && r.isAllowed(standing))
		if r.candidates.Contains(therapy) && (r.mostUsed < 0 || pooled.PatientCount > fit.Estimates[r.mostUsed].Pooled.PatientCount) {
			r.mostUsed = therapy
		}
	}
	for therapy := range standings {
		r.ranked.AddIf(therapy, r.isRanked(therapy, 0))
		if r.ranked.Contains(therapy) && (r.best < 0 || fit.Estimates[therapy].Rate > fit.Estimates[r.best].Rate) {
			r.best = therapy
		}
	}
	return r
}

// isAllowed reports whether the clinical rules allow a therapy with standing for the patient.
func (r *ranking) isAllowed(standing string) bool {
	return standing == standingEligible || standing == standingTargeted || standing == standingOffTarget ||
		(standing == standingMajorityOnly || standing == standingPresumedTarget) && r.methodVersion != MethodVersion2
}

// isTargeted reports whether therapy targets a matched alteration, or the usual one of the cancer type.
func (r *ranking) isTargeted(therapy int) bool {
	return r.standings[therapy] == standingTargeted || r.standings[therapy] == standingPresumedTarget
}

// shiftCount returns count after the change that margin allows.
func shiftCount(count, margin float64) float64 {
	return count + float64(float64(2*margin)*math.Sqrt(max(count, minShownCount)))
}

// isShown ignores a negative margin, because more packets remove no course.
func (r *ranking) isShown(therapy int, margin float64) bool {
	pooled := &r.fit.Estimates[therapy].Pooled
	return shiftCount(pooled.EffectiveCount, max(margin, 0)) >= minShownCount && (r.getSiteCount(therapy, margin) >= minShownSites || margin > 0) &&
		r.exceedsNoise(therapy, minShownCount, margin)
}

func (r *ranking) isRanked(therapy int, margin float64) bool {
	return r.candidates.Contains(therapy) && r.isShown(therapy, margin) && r.findUnrankedReason(therapy, margin) == ""
}

// findUnrankedReason returns why a shown therapy is not ranked, or "".
func (r *ranking) findUnrankedReason(therapy int, margin float64) string {
	if !r.candidates.Contains(therapy) {
		return r.standings[therapy]
	}
	hasEnoughSites := r.hasEnoughSites(therapy, shiftCount(float64(r.getSiteCount(therapy, margin)), max(margin, 0)), len(r.fit.Packets))
	courseCount := r.shiftCourseCount(therapy, margin)
	return r.findCountReason(therapy, courseCount, hasEnoughSites || r.hasPatientShare(courseCount, minDeviantPercent), func() bool {
		return isAhead(r.compareTherapies(therapy, r.mostUsed), clearZ, minClearDifference, margin)
	})
}

// findCountReason returns why an allowed therapy with courseCount courses is not ranked, or "".
// isFarAhead reports whether it is far ahead of the most used one.
func (r *ranking) findCountReason(therapy int, courseCount float64, hasEnoughSites bool, isFarAhead func() bool) string {
	switch standing := r.standings[therapy]; {
	// The patients of an off-target therapy were probably chosen for an alteration that their records lack.
	case standing == standingOffTarget && (r.methodVersion != MethodVersion2 || 100*courseCount < float64(minOffTargetPercent*r.courseCount)):
		return standing
	case standing == standingMajorityOnly && !r.hasPatientShare(courseCount, majorityPercent):
		return standingOffTarget
	case !hasEnoughSites:
		return ReasonFewPatients
	case r.mostUsed >= 0 && courseCount < rareCount && minorityRatio*courseCount < float64(r.fit.Estimates[r.mostUsed].Pooled.PatientCount) &&
		!r.isMinorityRankable(therapy, courseCount, isFarAhead):
		return ReasonFewPatients
	}
	return ""
}

// hasEnoughSites reports whether siteCount of packetCount sites suffice to rank therapy with few of the patients. Without a target in the profile, the results
// of a few specialized sites do not describe the network. Missing sites below minDeviantPercent therefore cannot bring a leader by themselves.
func (r *ranking) hasEnoughSites(therapy int, siteCount float64, packetCount int) bool {
	return r.methodVersion == MethodVersion2 || r.isTargeted(therapy) || 100*siteCount >= float64(minDeviantPercent*packetCount)
}

// isMinorityRankable requires two of three grounds, so that a truly better rare therapy can lead and a lucky handful cannot.
func (r *ranking) isMinorityRankable(therapy int, courseCount float64, isFarAhead func() bool) bool {
	isTargeted, hasCourses := r.isTargeted(therapy), courseCount >= minMinorityCourses
	if isTargeted == hasCourses {
		return isTargeted
	}
	return isFarAhead()
}

func (r *ranking) compareTherapies(therapy, rival int) pooling.Contrast {
	return r.fit.ComputeContrast(therapy, 1<<rival)
}

// isAhead reports whether contrast is at least z standard deviations, and at least floor.
func isAhead(contrast pooling.Contrast, z, floor, margin float64) bool {
	return contrast.Difference+float64(margin*contrast.Deviation) >= max(z*contrast.Deviation, floor)
}

func (r *ranking) getOtherCandidates(therapy int) document.TherapySet {
	return r.candidates &^ r.noiseOnly &^ (1 << therapy)
}

// compareWithOtherCandidates returns false if there is no other candidate.
func (r *ranking) compareWithOtherCandidates(therapy int) (pooling.Contrast, bool) {
	others := uint64(r.getOtherCandidates(therapy))
	return r.fit.ComputeContrast(therapy, others), others != 0
}

// hasBenefit reports whether therapy stands out from the other candidates.
func (r *ranking) hasBenefit(therapy int, margin float64) bool {
	return r.leadsAlternatives(therapy, benefitZ, 0, margin) && !r.hidesManyPatients(margin) && !r.isOrderContested(therapy, margin) &&
		!r.isLeadConfounded(therapy, margin) && !r.isOutperformed(therapy, margin) && !r.lacksUsualTherapy(margin) && !r.hasSingleSiteTherapy(margin)
}

// hasSingleSiteTherapy reports whether so many patients received a rankable therapy of only one site that it may well be the best one.
// It reads no outcome, since a decision that did would disclose that site's result. Any further site can end it, so it does not hold with a positive margin.
func (r *ranking) hasSingleSiteTherapy(margin float64) bool {
	for therapy := range r.standings {
		pooled := &r.fit.Estimates[therapy].Pooled
		if r.methodVersion != MethodVersion2 && margin <= 0 && (r.candidates &^ r.noiseOnly).Contains(therapy) && !r.lacksTarget(therapy) &&
			pooled.SiteCount < minShownSites && pooled.PatientCount >= minMinorityCourses && r.hasPatientShare(float64(pooled.PatientCount), 100-minVisiblePercent) {
			return true
		}
	}
	return false
}

// leadsAlternatives reports whether therapy, with shift added to its rate, is z deviations and minDifference ahead of the other
// candidates, or of those outside its regimen. The other classes of a dominant regimen have its own results, and would hide any lead.
func (r *ranking) leadsAlternatives(therapy int, z, shift, margin float64) bool {
	isAheadOf := func(alternatives document.TherapySet) bool {
		contrast := r.fit.ComputeContrast(therapy, uint64(alternatives))
		contrast.Difference += shift
		return isAhead(contrast, z, minDifference, margin)
	}
	others := r.getOtherCandidates(therapy)
	if others != 0 && isAheadOf(others) {
		return true
	}
	outside := others &^ r.findRegimenPartners(therapy)
	return outside != others && outside&r.shown != 0 && isAheadOf(outside)
}

// lacksTarget reports whether therapy needs a target that the profile does not match.
func (r *ranking) lacksTarget(therapy int) bool {
	return r.standings[therapy] == standingOffTarget || r.standings[therapy] == standingMajorityOnly
}

// lacksUsualTherapy reports whether therapies have standingPresumedTarget, and none of them is ranked.
// Sites omit their courses in patients with a recorded target, so the best therapy is then probably not compared.
func (r *ranking) lacksUsualTherapy(margin float64) (isLacking bool) {
	for therapy, standing := range r.standings {
		if standing == standingPresumedTarget && r.methodVersion != MethodVersion2 {
			if r.isRanked(therapy, margin) {
				return false
			}
			isLacking = true
		}
	}
	return isLacking
}

// findLeader returns the therapy to suggest, or -1, and the first result of checkAgreement.
func (r *ranking) findLeader() (leader int, hasDisagreement bool) {
	if r.best < 0 {
		return -1, false
	}
	hasDisagreement, isContradicted := r.checkAgreement()
	if isContradicted || !r.hasBenefit(r.best, 0) {
		return -1, hasDisagreement
	}
	return r.best, hasDisagreement
}

// checkAgreement reports whether sites disagree strongly about the best therapy's advantage,
// and whether that advantage then rests on one site alone, as when a large site miscodes its outcomes.
func (r *ranking) checkAgreement() (hasDisagreement, isContradicted bool) {
	contrast, hasOthers := r.compareWithOtherCandidates(r.best)
	heterogeneity := r.fit.ComputeHeterogeneity(r.best)
	hasDisagreement = hasOthers && heterogeneity.Z > disagreementZ && heterogeneity.Deviation > max(minDisagreement, contrast.Difference/2)
	return hasDisagreement, hasDisagreement && contrast.Difference+heterogeneity.ShiftWithoutLargestSite <= 0
}

// computeSupportPenalty returns what a clear lead must add, because the therapy may act differently in the patients who did not receive it.
func (r *ranking) computeSupportPenalty(therapy int) float64 {
	return float64(supportPenalty * max(evenSupport-r.fit.Estimates[therapy].Support, 0))
}

// checkLead reports whether the best therapy has ample evidence and is far ahead of every shown
// candidate, and whether it was compared with every ranked one within strata.
func (r *ranking) checkLead() (isFarAhead, isStratified bool) {
	pooled := &r.fit.Estimates[r.best].Pooled
	isFarAhead, isStratified = r.ranked != 1<<r.best && pooled.EffectiveCount >= rareCount && pooled.SiteCount >= rareSiteCount, true
	if r.methodVersion != MethodVersion2 && r.fit.Estimates[r.best].ComparingSiteCount < rareSiteCount {
		isFarAhead = false
	}
	for rival := range r.standings {
		if rival != r.best && (r.shown & r.candidates).Contains(rival) {
			contrast := r.compareTherapies(r.best, rival)
			isFarAhead = isFarAhead && isAhead(contrast, clearZ, minClearDifference+r.computeSupportPenalty(r.best)+r.computeSupportPenalty(rival), 0)
			isStratified = isStratified && (contrast.IsStratified || !r.ranked.Contains(rival))
		}
	}
	return isFarAhead, isStratified
}

// isOrderExtrapolated reports whether the first rank of the best therapy may rest on patients who did not receive it or a rival.
func (r *ranking) isOrderExtrapolated() bool {
	if r.best < 0 || r.methodVersion == MethodVersion2 {
		return false
	}
	for rival := range r.standings {
		if rival != r.best && r.ranked.Contains(rival) {
			contrast := r.compareTherapies(r.best, rival)
			if contrast.ExtrapolationDeviation >= minExtrapolationDeviation && contrast.Difference < extrapolationZ*contrast.ExtrapolationDeviation {
				return true
			}
		}
	}
	return r.fit.Estimates[r.best].Support < minLeaderSupport || r.isOrderContested(r.best, 0) || r.isLeadConfounded(r.best, 0)
}
