// Package tally sums the sites that a gather heard and the bounds of the others, and applies the coverage rules.
// Method versions 2 and later share it, so none of its results may change.
package tally

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// MinContributingSites is the number of packets from which an answer can have figures.
const MinContributingSites = 3

// LargestBoundCount is the number of bounds that a Group keeps individually.
const LargestBoundCount = 3

// unknownPatientCount stands for evidence.UnknownBound in sums. It outweighs all packets of any network.
const unknownPatientCount = 1 << 44

// Group is a set of sites with unsent evidence.
type Group struct {
	// HolderCount counts those that may hold matching patients.
	SiteCount, HolderCount int
	// Bound is the sum of their bounds.
	Bound int64
	// Weight is the sum of their weights in the pooling, if each sent its bound.
	Weight float64
	// LargestBounds is in descending order.
	LargestBounds [LargestBoundCount]int32
}

// addSite adds a site with bound. addsSite is false if its reply would not raise the site coverage.
func (g *Group) addSite(bound int32, weight float64, addsSite bool) {
	if addsSite {
		g.SiteCount++
	}
	g.HolderCount += int(min(bound, 1))
	g.Bound += int64(bound)
	if bound >= evidence.UnknownBound {
		g.Bound += unknownPatientCount
	}
	g.Weight += weight
	for index, largest := range g.LargestBounds {
		g.LargestBounds[index], bound = max(largest, bound), min(largest, bound)
	}
}

// EstimateBound returns the bound of the holder with index, in descending order. Beyond LargestBounds it returns the mean of the remaining bounds, rounded up.
func (g *Group) EstimateBound(index int) int32 {
	if index < LargestBoundCount {
		return g.LargestBounds[index]
	}
	remainingBound, remainingCount := g.Bound, int64(g.HolderCount-LargestBoundCount)
	for _, bound := range g.LargestBounds {
		remainingBound -= int64(bound)
	}
	return int32((remainingBound + remainingCount - 1) / remainingCount)
}

// Tally summarizes who was heard, and what the other sites may hold.
type Tally struct {
	heardSiteCount, PacketCount int
	HeardPatientCount           int64
	heardWeight                 float64
	// unsentBound sums the evidence.Account.UnsentBound of the heard sites.
	unsentBound int64
	// Pending and Shed are disjoint, and hold unheard sites and those that are asked again. awaitable is their union.
	Unheard, Pending, Shed, awaitable Group
	hasBudgetRefusal                  bool
}

// ComputeSiteWeight returns a weight that approaches maxWeight as patientCount grows. With 0, all weights are 0.
func ComputeSiteWeight(patientCount int32, maxWeight float64) float64 {
	return float64(float64(patientCount)*maxWeight) / max(float64(patientCount)+maxWeight, 1)
}

// New sums sites. maxWeight is the most that one site weighs in the pooling, or 0 if the method ignores weights.
func New(methodVersion int, sites []evidence.SiteResult, maxWeight float64) (t Tally) {
	for index := range sites {
		site := &sites[index]
		account := site.GetAccount()
		t.hasBudgetRefusal = t.hasBudgetRefusal || site.IsUnpaid() && !site.IsWithheld()
		if site.State == evidence.Included {
			t.PacketCount++
			t.HeardPatientCount += int64(account.SentCount)
			t.heardWeight += ComputeSiteWeight(account.SentCount, maxWeight)
		}
		if site.IsHeard() {
			t.heardSiteCount++
			t.unsentBound += int64(account.UnsentBound)
			if account.Recovery < evidence.RecoveryByRetry {
				continue
			}
		}
		bound, addsSite := site.GetUnheardBound(methodVersion), !site.IsHeard() && site.Reason != evidence.ReasonDuplicate
		weight := ComputeSiteWeight(bound, maxWeight)
		if !site.IsHeard() {
			t.Unheard.addSite(bound, weight, addsSite)
		}
		switch account.Recovery {
		case evidence.RecoveryByReply:
			t.Pending.addSite(bound, weight, addsSite)
			t.awaitable.addSite(bound, weight, addsSite)
		case evidence.RecoveryByRetry:
			t.Shed.addSite(bound, weight, addsSite)
			t.awaitable.addSite(bound, weight, addsSite)
		}
	}
	return t
}

// ComputeWeightShare returns the part of the pooling's weight that absent would have beside the heard sites.
func (t *Tally) ComputeWeightShare(absent Group) float64 {
	return absent.Weight / max(t.heardWeight+absent.Weight, 1)
}

// computeSiteCoverage returns the site coverage once the sites of arriving have been heard.
func (t *Tally) computeSiteCoverage(arriving Group) float64 {
	return document.ComputeSiteCoverage(t.heardSiteCount+arriving.SiteCount, t.heardSiteCount+t.Unheard.SiteCount)
}

// computeEvidenceCoverage returns the evidence coverage once the sites of arriving have sent their full bounds.
// Rounding down to 0.05 hides the bounds from clinicians. The required coverage is a multiple of that
// step, so a comparison with it has the result that it has for the exact share.
func (t *Tally) computeEvidenceCoverage(arriving Group) float64 {
	const stepCount = 20
	lackingBound := t.Unheard.Bound + t.unsentBound
	if lackingBound == 0 {
		return 1
	}
	return float64(stepCount*(t.HeardPatientCount+arriving.Bound)/(t.HeardPatientCount+lackingBound)) / stepCount
}

func (t *Tally) isSiteCoverageLow() bool {
	return t.computeSiteCoverage(Group{}) < document.RequiredSiteCoverage
}

// couldGiveFigures reports whether the sites of arriving could give figures to an answer that has none. Meeting a coverage
// that is not met suffices: below it an answer cannot tell that too few patients exist, and a consultation does not broaden.
func (t *Tally) couldGiveFigures(arriving Group) bool {
	if t.isSiteCoverageLow() {
		return t.computeSiteCoverage(arriving) >= document.RequiredSiteCoverage
	}
	return arriving.HolderCount > 0 && t.computeEvidenceCoverage(arriving) >= document.RequiredEvidenceCoverage &&
		(t.PacketCount+arriving.HolderCount >= MinContributingSites || t.isEvidenceCoverageLow())
}

// IsSiteCoveragePending reports whether the site coverage is not met yet and still can be. It needs no bounds.
func (t *Tally) IsSiteCoveragePending() bool {
	return t.isSiteCoverageLow() && t.couldGiveFigures(t.Pending)
}

// IsEvidenceCoveragePending reports whether the evidence coverage is not met yet and still can be.
func (t *Tally) IsEvidenceCoveragePending() bool {
	return t.isEvidenceCoverageLow() && t.couldGiveFigures(t.Pending)
}

func (t *Tally) isEvidenceCoverageLow() bool {
	return t.computeEvidenceCoverage(Group{}) < document.RequiredEvidenceCoverage
}

// NewEscalation returns a result with the coverages, and without a suggestion or reasons.
func (t *Tally) NewEscalation() document.Result {
	return document.Result{Outcome: document.Outcome{
		Status: document.StatusInsufficientEvidence, Separation: document.SeparationNone,
		SiteCoverage: t.computeSiteCoverage(Group{}), EvidenceCoverage: t.computeEvidenceCoverage(Group{}),
	}}
}

// CouldUnsentGiveFigures reports whether failures has both coverages, and lacks only packets or a row that the unsent evidence of sites could give.
func (t *Tally) CouldUnsentGiveFigures(failures document.Failures, sites []evidence.SiteResult) bool {
	if failures.AllowFigures() || failures.IsSiteCoverageLow || failures.IsEvidenceCoverageLow {
		return false
	}
	packetCount := t.PacketCount
	for index := range sites {
		if site := &sites[index]; site.State != evidence.Included && site.Reason != evidence.ReasonDuplicate && site.GetAccount().UnsentBound > 0 {
			packetCount++
		}
	}
	return packetCount >= MinContributingSites && t.Unheard.Bound+t.unsentBound > 0
}

// FindFailures returns the conditions of an escalation that depend on no therapy's counts.
func (t *Tally) FindFailures() document.Failures {
	return document.Failures{
		IsSiteCoverageLow: t.isSiteCoverageLow(), IsEvidenceCoverageLow: t.isEvidenceCoverageLow(),
		HasBudgetRefusal: t.hasBudgetRefusal, HasTooFewSites: t.PacketCount < MinContributingSites,
	}
}

// couldEndOtherFailure reports whether the sites of arriving could remove a further reason of an escalation for the site coverage.
func (t *Tally) couldEndOtherFailure(arriving Group) bool {
	completesEvidence := t.isEvidenceCoverageLow() && t.computeEvidenceCoverage(arriving) >= document.RequiredEvidenceCoverage
	completesPackets := t.PacketCount < MinContributingSites && t.PacketCount+arriving.HolderCount >= MinContributingSites
	return t.isSiteCoverageLow() && (completesEvidence || completesPackets)
}

// AdviseWithoutFigures returns the advice for an answer without figures: whether the pending or the shed sites could give it some.
func (t *Tally) AdviseWithoutFigures() document.Advice {
	canShedSitesHelp := t.Shed.HolderCount > 0 || t.Shed.SiteCount > 0 && t.isSiteCoverageLow()
	return document.Advice{
		ShouldWait:            t.couldGiveFigures(t.Pending) || t.couldEndOtherFailure(t.Pending),
		ShedCouldChangeResult: canShedSitesHelp && t.couldGiveFigures(t.awaitable),
	}
}
