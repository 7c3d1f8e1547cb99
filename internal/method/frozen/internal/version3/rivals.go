package version3

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
)

// This file holds the tests of method version 3 that compare a therapy with one rival at a time.

// isOutperformed reports whether another candidate did clearly better than therapy. A candidate is unranked only
// for a reason that need not hold for the patient, so a worse therapy must not be suggested in its place.
func (r *ranking) isOutperformed(therapy int, margin float64) bool {
	for rival := range r.Standings {
		if rival != therapy && r.outperforms(rival, therapy, 0, -margin) {
			return true
		}
	}
	return false
}

// outperforms reports whether rival is a candidate that is clearly better than therapy, after shift is added to their difference.
// It allows only for the sampling error: uncertainty about case mix is no reason to suggest the therapy that did worse.
func (r *ranking) outperforms(rival, therapy int, shift, margin float64) bool {
	if !r.Candidates.Contains(rival) {
		return false
	}
	if !r.IsShown(rival, margin) || !r.hasCoursesToOutperform(rival, r.shiftCourseCount(rival, margin), r.noise.patientCount) {
		return false
	}
	own, other := &r.Fit.Estimates[therapy], &r.Fit.Estimates[rival]
	contrast := pooling.Contrast{Difference: other.Rate - own.Rate + shift, Deviation: math.Sqrt(other.Pooled.Variance() + own.Pooled.Variance())}
	return threshold.IsAhead(contrast, outperformingZ, threshold.MinClearDifference, margin)
}

// hasCoursesToOutperform reports whether courseCount courses of rival, among patientCount patients, are too many to be a lucky handful.
// A therapy without its target also needs threshold.MinOffTargetPercent: a small share is that of patients with another finding that selects it.
func (r *ranking) hasCoursesToOutperform(rival int, courseCount float64, patientCount int64) bool {
	return courseCount >= threshold.MinMinorityCourses && (!r.lacksTarget(rival) || 100*courseCount >= float64(threshold.MinOffTargetPercent*patientCount))
}

// hasPatientShare reports whether courseCount courses of one therapy are those of at least percent of the heard patients.
func (r *ranking) hasPatientShare(courseCount float64, percent int64) bool {
	return 100*courseCount >= float64(percent*r.noise.patientCount)
}

// computeRequiredLead returns the lead of therapy below which case mix could well hide that rival is better by confoundingTolerance.
// It is 0 for the possible parts of one regimen: they have the same patients, and so the same case mix.
func (r *ranking) computeRequiredLead(therapy, rival int) float64 {
	if r.canShareRegimen(therapy, rival) {
		return 0
	}
	return max(float64(confoundingZ*r.CompareTherapies(therapy, rival).ConfoundingDeviation)-confoundingTolerance, 0)
}

// canShareRegimen reports whether most courses of the less used one of therapy and other can be combinations of both.
func (r *ranking) canShareRegimen(therapy, other int) bool {
	smallerCount := min(r.Fit.Estimates[therapy].Pooled.PatientCount, r.Fit.Estimates[other].Pooled.PatientCount)
	return 2*min(r.boundCombinationCount(therapy), r.boundCombinationCount(other)) > smallerCount
}

// findRegimenPartners returns the therapies that can share a regimen with therapy, and must share patients, since their courses outnumber those.
// It leaves out the patients who received a barred therapy alone, such as one that has failed.
func (r *ranking) findRegimenPartners(therapy int) (partners document.TherapySet) {
	var barredCount int64
	for other, standing := range r.Standings {
		if !r.IsAllowed(standing) {
			barredCount = max(barredCount, r.Fit.Estimates[other].Pooled.PatientCount-r.boundCombinationCount(other))
		}
	}
	for other := range r.Standings {
		courseCount := r.Fit.Estimates[therapy].Pooled.PatientCount + r.Fit.Estimates[other].Pooled.PatientCount
		partners.AddIf(other, courseCount > r.noise.patientCount-barredCount && r.canShareRegimen(therapy, other))
	}
	return partners
}

// boundCombinationCount returns the most courses of therapy that can be in combinations.
// Packets with noise do not count those, but each makes the courses outnumber the patients.
func (r *ranking) boundCombinationCount(therapy int) int64 {
	noisyCount := r.Fit.Estimates[therapy].Pooled.PatientCount - r.ExactCourseCounts[therapy]
	return r.CombinationCounts[therapy] + max(min(noisyCount, r.ShownCourseCount-r.noise.patientCount), 0)
}

// isLeadConfounded reports whether therapy lacks the required lead over a ranked rival.
func (r *ranking) isLeadConfounded(therapy int, margin float64) bool {
	for rival := range r.Standings {
		if rival != therapy && r.IsRanked(rival, -margin) {
			if requiredLead := r.computeRequiredLead(therapy, rival); requiredLead > 0 && !threshold.IsAhead(r.CompareTherapies(therapy, rival), 0, requiredLead, margin) {
				return true
			}
		}
	}
	return false
}

// isOrderContested reports whether a ranked rival is behind therapy in the shown rates, but ahead on a reading of the packets that is as credible:
// without the limit on extrapolation, which real confounding can exceed, or in the pooled rates if only a few sites compare the two.
// Any further site can end the latter, so it does not hold with a positive margin.
func (r *ranking) isOrderContested(therapy int, margin float64) bool {
	own := &r.Fit.Estimates[therapy]
	for rival := range r.Standings {
		other := &r.Fit.Estimates[rival]
		if rival == therapy || !r.Ranked.Contains(rival) || other.Rate > own.Rate {
			continue
		}
		unlimited := pooling.Contrast{Difference: other.UnlimitedRate - own.UnlimitedRate, Deviation: r.CompareTherapies(rival, therapy).Deviation}
		pooled := pooling.Contrast{Difference: other.Pooled.Mean() - own.Pooled.Mean(), Deviation: math.Sqrt(other.Pooled.Variance() + own.Pooled.Variance())}
		if threshold.IsAhead(unlimited, threshold.TieZ, threshold.MinDifference, -margin) ||
			margin <= 0 && min(own.ComparingSiteCount, other.ComparingSiteCount) < tally.MinContributingSites && threshold.IsAhead(pooled, threshold.ClearZ, threshold.MinDifference, -margin) {
			return true
		}
	}
	return false
}
