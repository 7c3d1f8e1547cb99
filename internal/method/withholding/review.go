package withholding

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Review turns withheld packets into refusals in preference to a further request only down to this site coverage.
const minSpareSiteCoverage = 0.85

// Revision is what an answer needs before it is saved. It is empty if nothing.
type Revision struct {
	// RequestIndexes lists the sites to ask again, with Demand.
	RequestIndexes []int
	Demand         Demand
	// RefusalIndexes lists the sites whose withheld packet an answer may not have, and which are not asked to pay for it.
	// An answer that is saved without a further reply lists them as refused for their budget.
	RefusalIndexes []int
}

// IsEmpty reports whether the answer may be saved as it is.
func (r *Revision) IsEmpty() bool { return len(r.RequestIndexes)+len(r.RefusalIndexes) == 0 }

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

// requestPacket counts the packet of a site as sent, with the fewest patients that it can have.
func (r *reviewer) requestPacket(index int) {
	site := &r.sites[index]
	r.RequestIndexes = append(r.RequestIndexes, index)
	account, patientCount := site.GetAccount(), max(site.Packet.PatientCount, computeMinPatientCount(site.WithheldBound))
	r.sentCount, r.unsentBound = r.sentCount+int64(patientCount-account.SentCount), r.unsentBound-int64(account.UnsentBound)
	r.heard.patientCount += int64(patientCount - site.Packet.PatientCount)
	r.withheldBound -= int64(site.WithheldBound)
	if !site.IsHeard() {
		r.heard.siteCount++
	}
}

func (r *reviewer) refusePacket(index int) {
	r.RefusalIndexes = append(r.RefusalIndexes, index)
	r.withheldBound -= int64(r.sites[index].WithheldBound)
	r.heard.siteCount--
}

// requestDecisive asks for all packets if needsAll, and otherwise for as few as give both coverages. It asks for none
// if the coverages are out of reach. It reports whether they are within reach without a site that has yet to reply.
func (r *reviewer) requestDecisive(needsAll bool) (isSelfSufficient bool) {
	minRetry := r.Demand.getMinRetry()
	var payable, awaited arrivals
	for _, index := range r.openIndexes {
		if site := &r.sites[index]; site.Retry >= minRetry {
			payable.addSite(site)
		}
	}
	// A further request takes one round trip, whereas a late site can take until the deadline.
	isSelfSufficient = r.hasCoverages(payable)
	if !isSelfSufficient {
		awaited = r.awaitable
	}
	if r.hasCoverages(arrivals{payable.bound + awaited.bound, payable.unheardCount + awaited.unheardCount}) {
		r.takeWhile(minRetry, evidence.RetryAlways, r.requestPacket, func(site *evidence.SiteResult) bool {
			return needsAll || !r.hasEvidenceCoverage(awaited) || !site.IsHeard() && !r.hasSiteCoverage(awaited)
		})
	}
	return isSelfSufficient
}

// limitWithheld leaves only the withheld packets that an answer may have. It asks only the sites with at least minRetry.
func (r *reviewer) limitWithheld(minRetry evidence.Retry) {
	r.openIndexes = slices.DeleteFunc(r.openIndexes, func(index int) bool { return !r.sites[index].IsWithheld() })
	isRare := r.heard.isRare()
	isExcessive := func(*evidence.SiteResult) bool { return isRare || r.exceedsWithheldLimit() }
	// A refusal costs neither points nor a round trip, but it lowers the site coverage.
	r.takeWhile(evidence.RetryNever, evidence.RetryIfDecisive, r.refusePacket, func(site *evidence.SiteResult) bool {
		return !isRare && isExcessive(site) && float64(r.heard.siteCount-1) >= minSpareSiteCoverage*float64(r.whole.siteCount)
	})
	r.takeWhile(minRetry, evidence.RetryAlways, r.requestPacket, isExcessive)
	r.takeWhile(evidence.RetryNever, evidence.RetryAlways, r.refusePacket, isExcessive)
}

func isOpen(site *evidence.SiteResult) bool {
	return site.IsWithheld() || site.Retry != evidence.RetryNever
}

// NeedsReview reports whether the result of Review can be other than empty.
func NeedsReview(sites []evidence.SiteResult) bool {
	for index := range sites {
		if isOpen(&sites[index]) {
			return true
		}
	}
	return false
}

// RaiseTo returns the demand of a further request after d, if Review has found that it needs revised.
func (d Demand) RaiseTo(revised Demand) Demand {
	d.IsCommon = revised.IsCommon
	d.IsRepeated = revised.IsRepeated
	d.Floor = 0
	d.MaxTotalBound = 0
	d.MaxCoarseBound = 0
	return d
}

// Review examines the accounts of a gather whose first round is over. needsAll is answer.Advice.NeedsWithheld of their decision.
//
// A rare profile needs every current packet, and so does a result that the unpaid evidence is likely to change. Any other one needs
// as few as give it both coverages and keep the withheld bounds within evidence.MaxWithheldPercent.
// The reserves open only for a profile that is rare whatever the other sites send.
func Review(sites []evidence.SiteResult, needsAll bool) Revision {
	r := reviewer{sites: sites}
	for index := range sites {
		if isOpen(&sites[index]) {
			r.openIndexes = append(r.openIndexes, index)
		}
	}
	if len(r.openIndexes) == 0 {
		return Revision{}
	}
	slices.SortStableFunc(r.openIndexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(sites[b].Retry, sites[a].Retry), cmp.Compare(sites[b].GetMaxPatientCount(), sites[a].GetMaxPatientCount()))
	})
	r.totals = sumSites(sites)
	isRare := r.whole.isRare()
	if !isRare {
		r.Demand = Demand{IsCommon: true, IsRepeated: true}
	}
	// A site near its limit pays for no answer that may still escalate, or that a late site may leave within the limit.
	minRetry := evidence.RetryAlways
	if r.requestDecisive(needsAll || isRare) {
		minRetry = evidence.RetryIfDecisive
	}
	r.limitWithheld(minRetry)
	return r.Revision
}

// SetRetry sets the Retry with which Review takes a reply to d. A site is asked again only with a higher demand, so it gets at most three.
// A partial packet does not state one, so it has the highest that such a site can have.
func (d Demand) SetRetry(reply *evidence.Reply) {
	maxRetry := d.getMinRetry() - 1
	switch {
	case reply.IsPartial():
		reply.Retry = maxRetry
	case !reply.IsWithheld() || !d.AllowsWithholding():
		reply.Retry = min(reply.Retry, maxRetry)
	}
}
