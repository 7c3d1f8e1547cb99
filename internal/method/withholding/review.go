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
	// OutdatedRetry is the evidence.Reply.Retry of an outdated packet until its site has been asked again.
	// The packet does not state one, so it is the highest that such a site can have.
	OutdatedRetry = evidence.RetryIfDecisive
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
	// unheardBound sums the bounds of the missing and refused sites and of the outdated packets.
	unheardBound int64
	// pending sums the sites that can still reply.
	pending arrivals
}

// arrivals sums what some sites would add to the coverages.
type arrivals struct {
	bound        int64
	unheardCount int
}

func (a *arrivals) addSite(site *evidence.SiteResult) {
	a.bound += int64(getLackingBound(site))
	if !site.IsHeard() {
		a.unheardCount++
	}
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
			t.unheardBound += int64(site.Packet.UnsentBound)
			t.holderCount += int(min(site.Packet.PatientCount+site.WithheldBound, 1))
		} else if t.unheardBound += int64(site.Bound); site.CanReply {
			t.pending.addSite(site)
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

// hasSiteCoverage reports whether the site coverage is met, once arrivingCount further sites have been heard.
func (t *totals) hasSiteCoverage(arrivingCount int) bool {
	return document.ComputeSiteCoverage(t.heardSiteCount+arrivingCount, t.siteCount) >= document.RequiredSiteCoverage
}

// hasEvidenceCoverage reports whether the evidence coverage is met, once sites with arrivingBound have sent that many patients.
func (t *totals) hasEvidenceCoverage(arrivingBound int64) bool {
	return float64(t.patientCount+arrivingBound) >= document.RequiredEvidenceCoverage*float64(t.patientCount+t.withheldBound+t.unheardBound)
}

// reviewer builds a Revision.
type reviewer struct {
	totals
	Revision
	sites []evidence.SiteResult
	// openIndexes lists the sites that are in neither list of the Revision, the most willing to pay first, and among those the largest packets, which cost least.
	openIndexes []int
}

// takeWhile passes the open sites with a retry from minRetry to maxRetry to take, in order and if isNeeded.
func (r *reviewer) takeWhile(minRetry, maxRetry evidence.Retry, take func(index int), isNeeded func(*evidence.SiteResult) bool) {
	r.openIndexes = slices.DeleteFunc(r.openIndexes, func(index int) bool {
		site := &r.sites[index]
		isTaken := minRetry <= site.Retry && site.Retry <= maxRetry && isNeeded(site)
		if isTaken {
			take(index)
		}
		return isTaken
	})
}

// getLackingBound returns the most patients that site has not sent.
func getLackingBound(site *evidence.SiteResult) int32 {
	if site.IsHeard() {
		return site.GetUnsentBound()
	}
	return site.Bound
}

// requestPacket counts the packet of a site as sent, with the fewest patients that it can have.
func (r *reviewer) requestPacket(index int) {
	site := &r.sites[index]
	r.RequestIndexes = append(r.RequestIndexes, index)
	if site.IsWithheld() {
		r.withheldBound -= int64(site.WithheldBound)
		r.patientCount += int64(max((site.WithheldBound-1)/4*4+1, evidence.MinPatientCount))
		return
	}
	r.unheardBound -= int64(getLackingBound(site))
	if !site.IsHeard() {
		r.heardSiteCount, r.patientCount = r.heardSiteCount+1, r.patientCount+evidence.MinPatientCount
	}
}

func (r *reviewer) refusePacket(index int) {
	if site := &r.sites[index]; site.IsWithheld() {
		r.RefusalIndexes = append(r.RefusalIndexes, index)
		r.withheldBound, r.unheardBound = r.withheldBound-int64(site.WithheldBound), r.unheardBound+int64(site.WithheldBound)
		r.heardSiteCount--
	}
}

// requestDecisive asks for the packets without which the answer is likely to change, or lacks a coverage.
func (r *reviewer) requestDecisive(isChangeLikely bool) {
	var payable arrivals
	for _, index := range r.openIndexes {
		if site := &r.sites[index]; site.Retry >= evidence.RetryIfDecisive {
			payable.addSite(site)
		}
	}
	// A second request takes one round trip, whereas a late site can take until the deadline.
	var awaited arrivals
	if !r.hasEvidenceCoverage(payable.bound) || !r.hasSiteCoverage(payable.unheardCount) {
		awaited = r.pending
	}
	isCoverageInReach := r.hasEvidenceCoverage(payable.bound+awaited.bound) && r.hasSiteCoverage(payable.unheardCount+awaited.unheardCount)
	r.takeWhile(evidence.RetryIfDecisive, evidence.RetryAlways, r.requestPacket, func(site *evidence.SiteResult) bool {
		raisesCoverage := !r.hasEvidenceCoverage(awaited.bound) || !site.IsHeard() && !r.hasSiteCoverage(awaited.unheardCount)
		return isChangeLikely || isCoverageInReach && raisesCoverage
	})
}

// Review examines the replies of a gather whose first round is over. isChangeLikely is document.Advice.NeedsWithheld of their decision.
//
// A rare profile needs every current packet, and so does a result that the withheld packets are likely to change. Any other one needs
// as few as give it both coverages and keep the withheld bounds within document.MaxWithheldPercent.
func Review(sites []evidence.SiteResult, isChangeLikely bool) Revision {
	r := reviewer{sites: sites}
	r.totals, r.openIndexes = sumSites(sites)
	if len(r.openIndexes) == 0 {
		return Revision{}
	}
	if r.isRare() {
		isNeeded := func(*evidence.SiteResult) bool { return true }
		r.takeWhile(evidence.RetryIfRare, evidence.RetryAlways, r.requestPacket, isNeeded)
		r.takeWhile(evidence.RetryNever, evidence.RetryNever, r.refusePacket, isNeeded)
		return r.Revision
	}
	r.Demand = Demand{IsCommon: true, IsRepeated: true}
	getPacketBound := func(index int) int32 { return sites[index].Packet.PatientCount + getLackingBound(&sites[index]) }
	slices.SortStableFunc(r.openIndexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(sites[b].Retry, sites[a].Retry), cmp.Compare(getPacketBound(b), getPacketBound(a)))
	})
	r.requestDecisive(isChangeLikely)
	r.openIndexes = slices.DeleteFunc(r.openIndexes, func(index int) bool { return !sites[index].IsWithheld() })
	// A refusal costs neither points nor a round trip, but it lowers the site coverage.
	r.takeWhile(evidence.RetryNever, evidence.RetryIfDecisive, r.refusePacket, func(*evidence.SiteResult) bool {
		return r.exceedsWithheldLimit() && float64(r.heardSiteCount-1) >= minSpareSiteCoverage*float64(r.siteCount)
	})
	exceedsLimit := func(*evidence.SiteResult) bool { return r.exceedsWithheldLimit() }
	r.takeWhile(evidence.RetryIfDecisive, evidence.RetryAlways, r.requestPacket, exceedsLimit)
	r.takeWhile(evidence.RetryNever, evidence.RetryIfRare, r.refusePacket, exceedsLimit)
	return r.Revision
}

// SetRetry sets the Retry with which Review takes a reply to d. It ensures that no site is asked a third time.
func (d Demand) SetRetry(reply *evidence.Reply) {
	if !d.IsCommon || d.IsRepeated {
		reply.Retry = evidence.RetryNever
	} else if reply.IsOutdated() {
		reply.Retry = OutdatedRetry
	}
}
