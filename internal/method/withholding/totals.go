package withholding

import (
	"tolvera.example/oncopool/internal/method/evidence"
)

const (
	// A profile is also rare with fewer than rareHolderCount holders, if they are under a quarter of the sites.
	rareHolderCount = 40
	// maxPayableBound is the catalog's bound of the largest packet that costs a point.
	maxPayableBound = 32
)

// population counts some sites, and the matching patients that they hold.
type population struct {
	siteCount, holderCount int
	patientCount           int64
}

func (p *population) isRare() bool {
	return p.patientCount < RarePatientCount || p.holderCount < min(rareHolderCount, p.siteCount/4)
}

// arrivals sums what some sites would add to the coverages.
type arrivals struct {
	bound        int64
	unheardCount int
}

func (a *arrivals) addSite(site *evidence.SiteResult) {
	a.bound += int64(site.GetAccount().UnsentBound)
	if !site.IsHeard() && site.Reason != evidence.ReasonDuplicate {
		a.unheardCount++
	}
}

// totals sums the accounts of a gather.
type totals struct {
	// heard has the heard sites and the patients in their packets. whole has every site, and the results of estimatePatientCount.
	heard, whole population
	// sentCount and unsentBound sum those of the accounts. withheldBound is a part of the latter.
	sentCount, unsentBound, withheldBound int64
	// awaitable sums the sites that can still reply, or were shed.
	awaitable arrivals
}

// computeMinPatientCount returns the fewest patients of a packet with a bound of at most maxPayableBound.
func computeMinPatientCount(bound int32) int32 { return max((bound-1)/4*4+1, evidence.MinPatientCount) }

// estimatePatientCount returns the fewest patients of a site that has stated an unpaid packet, and the most of any other.
func estimatePatientCount(site *evidence.SiteResult) int32 {
	maxCount := site.GetMaxPatientCount()
	if maxCount > 0 && (site.IsWithheld() || site.IsOutdated() || site.Retry != evidence.RetryNever) {
		return max(site.Packet.PatientCount, computeMinPatientCount(min(maxCount, maxPayableBound)))
	}
	return maxCount
}

func sumSites(sites []evidence.SiteResult) (t totals) {
	for index := range sites {
		site := &sites[index]
		account, patientCount := site.GetAccount(), estimatePatientCount(site)
		t.sentCount, t.unsentBound = t.sentCount+int64(account.SentCount), t.unsentBound+int64(account.UnsentBound)
		t.withheldBound += int64(site.WithheldBound)
		t.whole.patientCount += int64(patientCount)
		if site.Reason != evidence.ReasonDuplicate {
			t.whole.siteCount, t.whole.holderCount = t.whole.siteCount+1, t.whole.holderCount+int(min(patientCount, 1))
		}
		if site.IsHeard() {
			t.heard.siteCount, t.heard.holderCount = t.heard.siteCount+1, t.heard.holderCount+int(min(patientCount, 1))
			t.heard.patientCount += int64(site.Packet.PatientCount)
		}
		if account.Recovery >= evidence.RecoveryByRetry {
			t.awaitable.addSite(site)
		}
	}
	return t
}

func (t *totals) exceedsWithheldLimit() bool {
	return 100*t.withheldBound > evidence.MaxWithheldPercent*t.heard.patientCount
}

// hasSiteCoverage reports whether the site coverage is met once the sites of arriving have been heard.
func (t *totals) hasSiteCoverage(arriving arrivals) bool {
	return !evidence.Coverage{SiteCount: t.whole.siteCount, HeardSiteCount: t.heard.siteCount + arriving.unheardCount}.IsSiteCoverageLow()
}

// hasEvidenceCoverage reports whether the evidence coverage is met once the sites of arriving have sent their full bounds.
func (t *totals) hasEvidenceCoverage(arriving arrivals) bool {
	return float64(t.sentCount+arriving.bound) >= evidence.RequiredEvidenceCoverage*float64(t.sentCount+t.unsentBound)
}

func (t *totals) hasCoverages(arriving arrivals) bool {
	return t.hasSiteCoverage(arriving) && t.hasEvidenceCoverage(arriving)
}
