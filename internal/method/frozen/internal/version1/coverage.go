package version1

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// coverage summarizes who was heard, and what the other sites may hold.
type coverage struct {
	enrolledSiteCount, heardSiteCount           int
	heardPatientCount, heardBound, unheardBound int64
	hasBudgetRefusal                            bool
}

func tallySites(sites []evidence.SiteResult) coverage {
	c := coverage{enrolledSiteCount: len(sites)}
	for index := range sites {
		if site := &sites[index]; site.IsHeard() {
			c.heardSiteCount++
			c.heardBound += int64(site.Bound)
			c.heardPatientCount += int64(site.Packet.PatientCount)
		} else {
			c.hasBudgetRefusal = c.hasBudgetRefusal || site.Reason == evidence.ReasonBudgetExhausted
			c.unheardBound += int64(site.Bound)
		}
	}
	return c
}

// estimatePatients returns the number of matching patients that the unheard sites are estimated to hold: their
// catalog bound times an upper estimate of the share of the bound that matched at the sites heard.
func (c *coverage) estimatePatients() float64 {
	if c.heardBound == 0 {
		return float64(c.unheardBound)
	}
	heard := float64(c.heardPatientCount)
	return float64(float64(c.unheardBound) * min(1, (heard+float64(estimateZ*math.Sqrt(heard))+estimateOffset)/float64(c.heardBound)))
}

func (c *coverage) computeEvidenceCoverage() float64 {
	if c.unheardBound == 0 {
		return 1
	}
	heard := float64(c.heardPatientCount)
	return document.RoundToMillionths(heard / (heard + c.estimatePatients()))
}
