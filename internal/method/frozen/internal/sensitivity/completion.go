package sensitivity

import (
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// Completion is one hypothesis about the packets of the unheard sites. A nil Completion adds nothing to the heard evidence.
type Completion struct {
	*absence
	// opposesSuggestion reports that the heard evidence gives a suggestion. Otherwise the completion opposes an escalation.
	opposesSuggestion bool
	// raised and lowered hold the therapies with better and with worse outcomes than predicted.
	raised, lowered document.TherapySet
	// hasUnusualPatients gives each unusual patient a success with every raised therapy, and a failure with every lowered one.
	hasUnusualPatients bool
	// isRefit adds only those patients, but as packets, and fits the model again.
	isRefit bool
	// limitRate is a rate that no therapy crosses, or 0.
	limitRate float64
	// countDirection is 1 if the sites raise the counts and shares that depend on no outcome, -1 if they lower them, and otherwise 0.
	countDirection int64
}

// ComputeShare returns count/total with the unheard sites, or 0 unless both are positive. Both count courses or patients of the
// heard sites, whatever their outcomes. A site's items may be all inside count or all outside it.
func (c *Completion) ComputeShare(count, total int64) float64 {
	if count <= 0 || total <= 0 {
		return 0
	}
	share := float64(count) / float64(total)
	if c == nil || c.countDirection == 0 {
		return share
	}
	z := float64(c.countDirection) * c.z * math.Sqrt(max(float64(total)*c.siteRatio, 1))
	inside, outside := splitCount(float64(total)*c.patientRatio, min(share, 1), z, 0, c.patientCount)
	return (float64(count) + inside) / (float64(total) + inside + outside)
}

// Apply returns fit with the courses of the unheard sites. It does not modify fit.
func (c *Completion) Apply(fit *posterior.Posterior) *posterior.Posterior {
	switch {
	case c == nil || fit.Observed == 0:
		return fit
	case c.isRefit:
		return c.refitPosterior(fit)
	case c.countDirection > 0:
		return c.updatePosterior(fit.Refit(nil, int64(len(c.bounds))))
	}
	return c.updatePosterior(fit)
}

// updatePosterior updates each therapy by itself, and keeps the fitted variance components.
func (c *Completion) updatePosterior(fit *posterior.Posterior) *posterior.Posterior {
	updated := *fit
	updated.Estimates = slices.Clone(fit.Estimates)
	updated.ClassifyTherapies(c.countDirection * int64(math.Ceil(c.z*fit.NoiseDeviation*c.noiseRatio)))
	var scales [document.MaxTherapyCount]float64
	for therapy := range updated.Estimates {
		estimate := &updated.Estimates[therapy]
		addedCount := c.addOutcomes(estimate, therapy)
		scales[therapy] = math.Sqrt(estimate.EquivalentCount / (estimate.EquivalentCount + addedCount))
		if c.raised.Contains(therapy) && c.countDirection >= 0 {
			c.addCourses(&updated, therapy)
		} else if c.lowered.Contains(therapy) && c.hasUnusualPatients {
			// Its failures can be the first alternative to a lone therapy.
			estimate.CourseCount = max(estimate.CourseCount, 1)
		}
	}
	// A narrower posterior favors a suggestion.
	if !c.opposesSuggestion {
		updated.Covariance = scaleCovariance(fit.Covariance, func(therapy, other int) float64 { return scales[therapy] * scales[other] })
	}
	return &updated
}

func scaleCovariance(covariance [][]float64, getFactor func(therapy, other int) float64) [][]float64 {
	count := len(covariance)
	scaled, elements := make([][]float64, count), make([]float64, count*count)
	for therapy, row := range covariance {
		scaled[therapy] = elements[therapy*count:][:count]
		for other, element := range row {
			scaled[therapy][other] = getFactor(therapy, other) * element
		}
	}
	return scaled
}

// computeHeardCount returns the weight of estimate against further weighted courses with dispersion. It is the mean of two limits.
// The upper one holds if the fitted prior stays. The lower one lets the prior yield, and gives the courses their whole precision.
func computeHeardCount(estimate *posterior.Estimate, dispersion float64) float64 {
	lowerLimit := min(float64(estimate.EquivalentCount*min(dispersion, 1)), estimate.WeightedCount)
	return float64((estimate.EquivalentCount + lowerLimit) / 2)
}

// addOutcomes updates the rate of estimate like the mean of a Beta distribution. It returns the weight of the added courses.
func (c *Completion) addOutcomes(estimate *posterior.Estimate, therapy int) (addedCount float64) {
	exposure := &c.exposures[therapy]
	heardCount := computeHeardCount(estimate, exposure.dispersion)
	var z, extraCount float64
	if (c.raised | c.lowered).Contains(therapy) {
		z = c.z * math.Sqrt(exposure.dispersion+exposure.weightedCount/heardCount)
		if c.hasUnusualPatients {
			extraCount = c.unusualCount
		}
	}
	if c.lowered.Contains(therapy) {
		z = -z
	}
	successCount, failureCount := splitCount(exposure.weightedCount, estimate.Rate, z, extraCount, c.weightedCount)
	addedCount = successCount + failureCount
	rate := (float64(heardCount*estimate.Rate) + successCount) / (heardCount + addedCount)
	if (rate > c.limitRate) != (estimate.Rate > c.limitRate) {
		rate = c.limitRate
	}
	estimate.Rate, estimate.LogOdds = rate, posterior.ComputeLogOdds(rate)
	estimate.EffectiveCount += addedCount
	return addedCount
}

// addCourses updates the counts of therapy, which can make it a rival or give it a row.
func (c *Completion) addCourses(fit *posterior.Posterior, therapy int) {
	estimate, courseCount := &fit.Estimates[therapy], shiftCount(c.exposures[therapy].courseCount, c.z)
	if c.hasUnusualPatients {
		courseCount += c.unusualCount
		fit.GivenInOwnType.AddIf(therapy, c.allowsFirstUse && c.bounds[0] >= evidence.MinBlockPatientCount)
	}
	estimate.CourseCount += int64(min(courseCount, c.patientCount) + 0.5)
	if estimate.CourseCount < posterior.MinCourseCount {
		return
	}
	// A rival without a row cannot join the leading set, so the fewest sites oppose a suggestion best.
	if !c.opposesSuggestion {
		estimate.SiteCount += len(c.bounds)
	} else if !fit.Observed.Contains(therapy) {
		estimate.SiteCount++
	}
	fit.Observed.AddIf(therapy, true)
	fit.Shown.AddIf(therapy, estimate.SiteCount >= posterior.MinSiteCount)
}
