package withholding

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
)

const (
	// A profile is also rare with fewer than rareHolderCount holders, if they are under a quarter of the sites.
	rareHolderCount = 40
	// Review turns withheld packets into refusals in preference to a second request only down to this site coverage.
	minSpareSiteCoverage = 0.85
)

// Revision is what an entry must change before it saves an answer. It is empty if nothing.
type Revision struct {
	// RequestIndexes lists the sites to ask again, with Demand.
	RequestIndexes []int
	Demand         Demand
	// RefusalIndexes lists the sites whose withheld packet is needed, but which would not pay for it. They count as refused for their budget.
	RefusalIndexes []int
}

// IsEmpty reports whether the answer may be saved as it is.
func (r *Revision) IsEmpty() bool { return len(r.RequestIndexes)+len(r.RefusalIndexes) == 0 }

// totals sums the sites of a gather.
type totals struct {
	siteCount, heardSiteCount, holderCount int
	patientCount, withheldBound            int64
	// unheardBound sums the bounds of the missing and refused sites, and pendingBound those of them that can still reply.
	unheardBound, pendingBound int64
}

func sumSites(sites []evidence.SiteResult) (t totals, candidateIndexes []int) {
	for index := range sites {
		site := &sites[index]
		if site.IsWithheld() || site.Retry != evidence.RetryNever {
			candidateIndexes = append(candidateIndexes, index)
		}
		if site.Reason != evidence.ReasonDuplicate {
			t.siteCount++
		}
		if site.IsHeard() {
			t.heardSiteCount++
			t.patientCount += int64(site.Packet.PatientCount)
			t.withheldBound += int64(site.WithheldBound)
			t.holderCount += int(min(site.Packet.PatientCount+site.WithheldBound, 1))
		} else if t.unheardBound += int64(site.Bound); site.CanReply {
			t.pendingBound += int64(site.Bound)
		}
	}
	return t, candidateIndexes
}

func (t *totals) isRare() bool {
	return t.patientCount < RarePatientCount || t.holderCount < min(rareHolderCount, t.heardSiteCount/4)
}

func (t *totals) exceedsWithheldLimit() bool {
	return 100*t.withheldBound > document.MaxWithheldPercent*t.patientCount
}

// hasCoverage reports whether the evidence coverage is met, once sites with arrivingBound have sent that many patients.
func (t *totals) hasCoverage(arrivingBound int64) bool {
	return float64(t.patientCount+arrivingBound) >= document.RequiredEvidenceCoverage*float64(t.patientCount+t.withheldBound+t.unheardBound)
}

// addPacket counts a withheld packet as sent, with the fewest patients that its bound allows.
func (t *totals) addPacket(bound int32) {
	t.withheldBound -= int64(bound)
	t.patientCount += int64(max((bound-1)/4*4+1, evidence.MinPatientCount))
}

// Review examines the replies of a gather whose first round is over. isChangeLikely is document.Advice.NeedsWithheld of their decision.
//
// A rare profile needs every packet, and so does a result that the withheld packets are likely to change. Any other one needs
// as few as keep the withheld bounds within document.MaxWithheldPercent and give it the evidence coverage. The largest cost the least.
func Review(sites []evidence.SiteResult, isChangeLikely bool) Revision {
	t, candidateIndexes := sumSites(sites)
	revision := Revision{Demand: Demand{IsCommon: !t.isRare()}}
	slices.SortStableFunc(candidateIndexes, func(a, b int) int { return cmp.Compare(sites[b].WithheldBound, sites[a].WithheldBound) })
	var payableIndexes, unpayableIndexes []int
	for _, index := range candidateIndexes {
		if site := &sites[index]; site.Retry == evidence.RetryAlways || site.Retry == evidence.RetryIfRare && t.isRare() {
			payableIndexes = append(payableIndexes, index)
		} else if site.IsWithheld() {
			unpayableIndexes = append(unpayableIndexes, index)
		}
	}
	if t.isRare() {
		revision.RequestIndexes, revision.RefusalIndexes = payableIndexes, unpayableIndexes
		return revision
	}
	requestWhile := func(isNeeded func() bool) {
		for ; len(payableIndexes) > 0 && isNeeded(); payableIndexes = payableIndexes[1:] {
			revision.RequestIndexes = append(revision.RequestIndexes, payableIndexes[0])
			t.addPacket(sites[payableIndexes[0]].WithheldBound)
		}
	}
	refuseWhile := func(isNeeded func() bool) {
		for ; len(unpayableIndexes) > 0 && isNeeded(); unpayableIndexes = unpayableIndexes[1:] {
			bound := int64(sites[unpayableIndexes[0]].WithheldBound)
			revision.RefusalIndexes = append(revision.RefusalIndexes, unpayableIndexes[0])
			t.withheldBound, t.unheardBound, t.heardSiteCount = t.withheldBound-bound, t.unheardBound+bound, t.heardSiteCount-1
		}
	}
	var payableBound int64
	for _, index := range payableIndexes {
		payableBound += int64(sites[index].WithheldBound)
	}
	// A second request takes one round trip, whereas a late site can take until the deadline.
	switch {
	case isChangeLikely:
		requestWhile(func() bool { return true })
	case t.hasCoverage(payableBound):
		requestWhile(func() bool { return !t.hasCoverage(0) })
	case t.hasCoverage(payableBound + t.pendingBound):
		requestWhile(func() bool { return !t.hasCoverage(t.pendingBound) })
	}
	refuseWhile(func() bool {
		return t.exceedsWithheldLimit() && float64(t.heardSiteCount-1) >= minSpareSiteCoverage*float64(t.siteCount)
	})
	requestWhile(t.exceedsWithheldLimit)
	refuseWhile(t.exceedsWithheldLimit)
	return revision
}
