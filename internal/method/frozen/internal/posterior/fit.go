package posterior

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// Posterior is a joint normal distribution of the log odds of the rates.
// A rate is that at a random site, with the stages and lines of all matching courses.
type Posterior struct {
	// Estimates and Covariance follow the network's therapy order.
	Estimates  []Estimate
	Covariance [][]float64
	// Observed holds the therapies with MinCourseCount courses, and Shown those of them that may have a row.
	Observed, Shown document.TherapySet
	// Confined holds the therapies that were given only in strata with under minGeneralReach of the patients.
	Confined document.TherapySet
	// The next four are indexed by therapy. They are nil under method 4, and if hardly any course has a stage and a line.
	// Reaches holds the share of the patients whose stage and line receive the therapy, and StratumPeers the therapies with its strata,
	// including itself. Both are 0 for a therapy without courses.
	Reaches      []float64
	StratumPeers []document.TherapySet
	// IsolatedShares holds the share of the courses of a therapy whose strata have no other, and otherwise 0.
	IsolatedShares []float64
	// SingleStratumReaches holds the reach of a therapy that may be given in only one stratum at each site, and 1 for another with courses.
	SingleStratumReaches []float64
	// GivenInOwnType holds the therapies with a course in a block of Scope.CancerType.
	GivenInOwnType document.TherapySet
	// SiteCorrelation is that of two outcomes of one therapy at one site. It grows as the sites disagree.
	SiteCorrelation float64
	// NoiseDeviation is the standard deviation of the noise in a therapy's course count, over all packets.
	NoiseDeviation float64
	// IsForOwnType reports that the rates are those of Scope.CancerType, and not of all matching patients.
	IsForOwnType bool

	sums *Sums
	// precise holds the therapies with minEffectiveCount effective courses over all cancer types.
	precise document.TherapySet
	// priorVariances holds that of each therapy's log odds around the others'.
	priorVariances []float64
	// residualVariance is that of shiftFit.
	residualVariance float64
	// partnerCorrelations is the correlation that shared courses give two therapies.
	partnerCorrelations matrix
}

// HasDisagreement reports whether the rates of a therapy differ strongly between sites.
func (p *Posterior) HasDisagreement() bool { return p.SiteCorrelation > disagreementCorrelation }

// Estimate is the posterior of one therapy.
type Estimate struct {
	Rate, LogOdds float64
	// EquivalentCount is the number of independent courses that would give Rate its posterior variance.
	EquivalentCount float64
	// WeightedCount is the sum of the weights of the courses behind Rate, and EffectiveCount
	// the number of independent courses that they are worth. Neither depends on an outcome.
	WeightedCount, EffectiveCount float64
	// CourseCount and SiteCount cover all cancer types, and leave out what noise alone can explain.
	CourseCount int64
	SiteCount   int
}

// Fit returns the posterior of the rates. It refers to sums, which must not change afterwards. Without a course, every estimate is zero.
func Fit(sums *Sums) *Posterior {
	count := len(sums.therapies)
	p := &Posterior{
		Estimates: make([]Estimate, count), Covariance: newMatrix(count, count), NoiseDeviation: sums.computeNoiseDeviation(),
		sums: sums, priorVariances: make([]float64, count), partnerCorrelations: newMatrix(count, count),
	}
	memory := newFitWorkspace()
	defer memory.release()
	m := newModel(sums, memory)
	if len(m.therapies) == 0 {
		return p
	}
	p.SiteCorrelation = m.estimateCorrelation()
	m.initializeCells(p.SiteCorrelation)
	siteVariance := p.SiteCorrelation / computeOutcomeVariance(computeDot(m.groupShares, m.groupRates))
	effects := fitEffects(m, sums.scope.getMethod().fitShifts(m, sums, siteVariance))

	ownGroup := m.findOwnGroup(sums.scope.CancerType)
	shares := m.computeTargetShares(ownGroup)
	effects.standardizeRates(p, shares)
	reaches := p.allowForConfinement(m, shares)
	if layout := effects.shifts.layout; layout != nil {
		p.setStratumBound(m, reaches, layout)
	}
	// The variance that all therapies share at a site widens the intervals and changes no contrast.
	p.completeCovariance(commonSiteShare * siteVariance / float64(sums.PacketCount))
	p.setCounts()
	p.ClassifyTherapies(0)
	if ownGroup >= 0 {
		p.restrictCounts(m.groups[ownGroup])
	}
	return p
}

// completeCovariance adds commonVariance to every element, and correlates the therapies that share courses.
func (p *Posterior) completeCovariance(commonVariance float64) {
	for therapy, row := range p.Covariance {
		row[therapy] = max(row[therapy], 0) + commonVariance
		// The delta method overstates the variance of a rate, which is at most that of one outcome.
		p.Estimates[therapy].EquivalentCount = 1 + 1/(row[therapy]*computeOutcomeVariance(p.Estimates[therapy].Rate))
		p.partnerCorrelations[therapy][therapy] = 1
		for other := range therapy {
			covariance := row[other] + commonVariance
			if p.sums.CountPartnerCourses(therapy, other) > 0 {
				correlation := maxPartnerCorrelation * math.Sqrt(p.sums.GetPartnerShare(therapy, other)*p.sums.GetPartnerShare(other, therapy))
				covariance += float64(correlation * (math.Sqrt(row[therapy]*p.Covariance[other][other]) - covariance))
				p.partnerCorrelations[therapy][other], p.partnerCorrelations[other][therapy] = correlation, correlation
			}
			row[other], p.Covariance[other][therapy] = covariance, covariance
		}
	}
}

func (p *Posterior) setCounts() {
	for therapy := range p.Estimates {
		estimate := &p.Estimates[therapy]
		for _, group := range p.sums.groups {
			estimate.WeightedCount += group.cells[therapy].getWeightedCount()
			estimate.EffectiveCount += group.cells[therapy].computeSize(priorCorrelation, workingNoiseRatio)
			isOwnGroup := group.cancerType != "" && group.cancerType == p.sums.scope.CancerType
			p.GivenInOwnType.AddIf(therapy, isOwnGroup && group.cells[therapy].courses > 0)
		}
		p.precise.AddIf(therapy, estimate.EffectiveCount >= minEffectiveCount)
	}
}

// ClassifyTherapies sets each CourseCount and SiteCount, Observed and Shown, as if
// the packets with noise had noiseOffset more courses of every therapy. Fit passes 0.
func (p *Posterior) ClassifyTherapies(noiseOffset int64) {
	var multisite document.TherapySet
	for therapy := range p.Estimates {
		estimate := &p.Estimates[therapy]
		estimate.CourseCount, estimate.SiteCount = p.sums.countCourses(therapy, noiseOffset)
		multisite.AddIf(therapy, estimate.SiteCount >= MinSiteCount)
	}
	_, p.Observed = p.sums.findTherapiesInUse(noiseOffset)
	p.Shown = p.Observed & multisite & p.precise
}

// restrictCounts lowers the counts behind each rate to those of ownGroup, where one outcome moves a rate more than in the mixture.
func (p *Posterior) restrictCounts(ownGroup *groupSums) {
	p.IsForOwnType = true
	for therapy := range p.Estimates {
		estimate, c := &p.Estimates[therapy], &ownGroup.cells[therapy]
		estimate.WeightedCount = min(estimate.WeightedCount, c.getWeightedCount()+otherTypeCourseCount)
		estimate.EffectiveCount = min(estimate.EffectiveCount, c.computeSize(priorCorrelation, workingNoiseRatio)+otherTypeCourseCount)
	}
}
