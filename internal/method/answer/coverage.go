package answer

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
)

// holders is a set of sites that gave no packet and may hold matching patients.
type holders struct {
	siteCount int
	// bound is the sum of their catalog bounds.
	bound int64
}

func (h *holders) add(site *evidence.SiteResult) {
	if site.CatalogBound > 0 {
		h.siteCount++
		h.bound += int64(site.CatalogBound)
	}
}

// coverage summarizes who was heard, and what the other sites may hold.
type coverage struct {
	enrolledSiteCount, heardSiteCount, pendingSiteCount int
	heardPatientCount, heardBound                       int64
	// unheard is the union of pending, which can still reply, and lost, which cannot.
	unheard, pending, lost holders
	hasBudgetRefusal       bool
}

func tallySites(sites []evidence.SiteResult) coverage {
	c := coverage{enrolledSiteCount: len(sites)}
	for index := range sites {
		site := &sites[index]
		switch {
		case site.State == evidence.Included || site.State == evidence.Abstained:
			c.heardSiteCount++
			c.heardBound += int64(site.CatalogBound)
			if site.State == evidence.Included {
				c.heardPatientCount += int64(site.Packet.PatientCount)
			}
		case site.State == evidence.Missing && site.CanReply:
			c.pendingSiteCount++
			c.pending.add(site)
			c.unheard.add(site)
		default:
			c.hasBudgetRefusal = c.hasBudgetRefusal || site.Reason == evidence.ReasonBudgetExhausted
			c.lost.add(site)
			c.unheard.add(site)
		}
	}
	return c
}

// ListCounts returns the counts of the included sites, in order.
func ListCounts(sites []evidence.SiteResult) []pooling.Counts {
	counts := make([]pooling.Counts, 0, len(sites))
	for index := range sites {
		if packet := &sites[index].Packet; sites[index].State == evidence.Included {
			counts = append(counts, pooling.Counts{
				Responders: packet.Responders, NonResponders: packet.NonResponders, NoiseVariance: float64(packet.NoiseVariance),
			})
		}
	}
	return counts
}

// computeSiteCoverage returns the site coverage once extraSiteCount more sites have been heard.
func (c *coverage) computeSiteCoverage(extraSiteCount int) float64 {
	if c.enrolledSiteCount == 0 {
		return 0
	}
	return roundToMillionths(float64(c.heardSiteCount+extraSiteCount) / float64(c.enrolledSiteCount))
}

// IsSiteCoveragePending reports whether the site coverage is not met yet and still can be. It needs no catalog bounds.
func IsSiteCoveragePending(sites []evidence.SiteResult) bool {
	c := tallySites(sites)
	return c.isSiteCoveragePending()
}

func (c *coverage) isSiteCoveragePending() bool {
	return c.computeSiteCoverage(0) < RequiredSiteCoverage && c.computeSiteCoverage(c.pendingSiteCount) >= RequiredSiteCoverage
}

// estimatePatients returns the number of matching patients that absent is estimated to hold: its
// catalog bound times an upper estimate of the share of the bound that matched at the sites heard.
func (c *coverage) estimatePatients(absent holders) float64 {
	if c.heardBound == 0 {
		return float64(absent.bound)
	}
	heard := float64(c.heardPatientCount)
	return float64(float64(absent.bound) * min(1, (heard+float64(estimateZ*math.Sqrt(heard))+estimateOffset)/float64(c.heardBound)))
}

// computeEvidenceCoverage returns the evidence coverage without the sites of absent.
func (c *coverage) computeEvidenceCoverage(absent holders) float64 {
	if absent.bound == 0 {
		return 1
	}
	heard := float64(c.heardPatientCount)
	return roundToMillionths(heard / (heard + c.estimatePatients(absent)))
}

// isEvidenceCoverageAttainable reports whether the evidence coverage would be met if every pending
// site sent as many patients as its catalog allows.
func (c *coverage) isEvidenceCoverageAttainable() bool {
	best := *c
	best.heardPatientCount += c.pending.bound
	best.heardBound += c.pending.bound
	return best.computeEvidenceCoverage(c.lost) >= RequiredEvidenceCoverage
}
