package answer

import (
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
)

// unknownPatientCount stands for evidence.UnknownBound in sums. It outweighs all packets of any network.
const unknownPatientCount = 1 << 44

// siteGroup is a set of sites that were not heard.
type siteGroup struct {
	// holderCount counts those that may hold matching patients.
	siteCount, holderCount int
	// bound is the sum of their bounds.
	bound int64
	// weight is the sum of their weights in the pooling, if each sent its bound.
	weight float64
	// largestBounds is in descending order.
	largestBounds [deviantSiteCount]int32
}

// addSite adds a site with bound. A duplicate has no part in the site coverage.
func (g *siteGroup) addSite(bound int32, weight float64, isDuplicate bool) {
	if !isDuplicate {
		g.siteCount++
	}
	g.holderCount += int(min(bound, 1))
	if g.bound += int64(bound); bound >= evidence.UnknownBound {
		g.bound += unknownPatientCount
	}
	g.weight += weight
	for index, largest := range g.largestBounds {
		g.largestBounds[index], bound = max(largest, bound), min(largest, bound)
	}
}

// estimateBound returns the bound of the holder with index, in descending order. Beyond largestBounds it returns the mean of the remaining bounds, rounded up.
func (g *siteGroup) estimateBound(index int) int32 {
	if index < deviantSiteCount {
		return g.largestBounds[index]
	}
	remainingBound, remainingCount := g.bound, int64(g.holderCount-deviantSiteCount)
	for _, bound := range g.largestBounds {
		remainingBound -= int64(bound)
	}
	return int32((remainingBound + remainingCount - 1) / remainingCount)
}

// coverage summarizes who was heard, and what the other sites may hold.
type coverage struct {
	heardSiteCount, packetCount int
	heardPatientCount           int64
	heardWeight                 float64
	// pending and shed are disjoint parts of unheard. awaitable is their union.
	unheard, pending, shed, awaitable siteGroup
	hasBudgetRefusal                  bool
}

// computeSiteWeight returns a weight that approaches maxWeight as patientCount grows. With 0, all weights are 0.
func computeSiteWeight(patientCount int32, maxWeight float64) float64 {
	return float64(float64(patientCount)*maxWeight) / max(float64(patientCount)+maxWeight, 1)
}

func tallySites(methodVersion int, sites []evidence.SiteResult, maxWeight float64) (c coverage) {
	for index := range sites {
		switch site := &sites[index]; site.State {
		case evidence.Included:
			c.heardSiteCount++
			c.packetCount++
			c.heardPatientCount += int64(site.Packet.PatientCount)
			c.heardWeight += computeSiteWeight(site.Packet.PatientCount, maxWeight)
		case evidence.Abstained:
			c.heardSiteCount++
		default:
			bound, isDuplicate := site.GetUnheardBound(methodVersion), site.Reason == evidence.ReasonDuplicate
			weight := computeSiteWeight(bound, maxWeight)
			c.hasBudgetRefusal = c.hasBudgetRefusal || site.Reason == evidence.ReasonBudgetExhausted
			c.unheard.addSite(bound, weight, isDuplicate)
			if site.CanReply {
				c.pending.addSite(bound, weight, isDuplicate)
				c.awaitable.addSite(bound, weight, isDuplicate)
			} else if site.Reason == evidence.ReasonShed {
				c.shed.addSite(bound, weight, isDuplicate)
				c.awaitable.addSite(bound, weight, isDuplicate)
			}
		}
	}
	return c
}

// computeWeightShare returns the part of the pooling's weight that absent would have beside the heard sites.
func (c *coverage) computeWeightShare(absent siteGroup) float64 {
	return absent.weight / max(c.heardWeight+absent.weight, 1)
}

// computeSiteCoverage returns the site coverage once the sites of arriving have been heard.
func (c *coverage) computeSiteCoverage(arriving siteGroup) float64 {
	return document.ComputeSiteCoverage(c.heardSiteCount+arriving.siteCount, c.heardSiteCount+c.unheard.siteCount)
}

// computeEvidenceCoverage returns the evidence coverage once the sites of arriving have sent their full bounds.
// Rounding down to 0.05 hides the bounds from clinicians. The required coverage is a multiple of that
// step, so a comparison with it has the result that it has for the exact share.
func (c *coverage) computeEvidenceCoverage(arriving siteGroup) float64 {
	const stepCount = 20
	if c.unheard.bound == 0 {
		return 1
	}
	return float64(stepCount*(c.heardPatientCount+arriving.bound)/(c.heardPatientCount+c.unheard.bound)) / stepCount
}

// IsSiteCoveragePending reports whether the site coverage is not met yet and still can be. It needs no bounds.
func IsSiteCoveragePending(inputs *Inputs) bool {
	c := tallySites(inputs.getMethodVersion(), inputs.Sites, 0)
	return c.isSiteCoverageLow() && c.couldGiveFigures(c.pending)
}

// DecidePendingCoverage returns nil unless the evidence coverage is not met yet and still can be.
// Decide would then only advise to wait, so the result has just that advice and the site coverage, which need no fit.
func DecidePendingCoverage(inputs *Inputs) *Decision {
	c := tallySites(inputs.getMethodVersion(), inputs.Sites, 0)
	if c.computeEvidenceCoverage(siteGroup{}) >= RequiredEvidenceCoverage || !c.couldGiveFigures(c.pending) {
		return nil
	}
	return &Decision{Outcome: document.Outcome{SiteCoverage: c.computeSiteCoverage(siteGroup{})}, ShouldWait: true}
}

func (c *coverage) isSiteCoverageLow() bool {
	return c.computeSiteCoverage(siteGroup{}) < RequiredSiteCoverage
}

// couldGiveFigures reports whether the sites of arriving could give figures to an answer that has none. Meeting a coverage
// that is not met suffices: below it an answer cannot tell that too few patients exist, and a consultation does not broaden.
func (c *coverage) couldGiveFigures(arriving siteGroup) bool {
	if c.isSiteCoverageLow() {
		return c.computeSiteCoverage(arriving) >= RequiredSiteCoverage
	}
	return arriving.holderCount > 0 && c.computeEvidenceCoverage(arriving) >= RequiredEvidenceCoverage &&
		(c.packetCount+arriving.holderCount >= MinContributingSites || c.computeEvidenceCoverage(siteGroup{}) < RequiredEvidenceCoverage)
}
