// Package tally sums the sites that a gather heard and the bounds of the others, and applies the coverage rules.
// Method versions 2 and later share it, so none of its results may change.
package tally

import (
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
)

// MinContributingSites is the number of packets from which an answer can have figures.
const MinContributingSites = 3

// LargestBoundCount is the number of bounds that a Group keeps individually.
const LargestBoundCount = 3

// unknownPatientCount stands for evidence.UnknownBound in sums. It outweighs all packets of any network.
const unknownPatientCount = 1 << 44

// Group is a set of sites that were not heard.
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

// addSite adds a site with bound. A duplicate has no part in the site coverage.
func (g *Group) addSite(bound int32, weight float64, isDuplicate bool) {
	if !isDuplicate {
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
	// unsentBound sums the bounds of the withheld and the outdated packets. Their sites are heard.
	unsentBound int64
	// Pending and Shed are disjoint parts of Unheard. awaitable is their union.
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
		switch site := &sites[index]; site.State {
		case evidence.Included:
			t.heardSiteCount++
			t.PacketCount++
			t.HeardPatientCount += int64(site.Packet.PatientCount)
			t.heardWeight += ComputeSiteWeight(site.Packet.PatientCount, maxWeight)
			t.unsentBound += int64(site.Packet.UnsentBound)
			t.hasBudgetRefusal = t.hasBudgetRefusal || site.IsOutdated()
		case evidence.Abstained:
			t.heardSiteCount++
			t.unsentBound += int64(site.WithheldBound)
		default:
			bound, isDuplicate := site.GetUnheardBound(methodVersion), site.Reason == evidence.ReasonDuplicate
			weight := ComputeSiteWeight(bound, maxWeight)
			t.hasBudgetRefusal = t.hasBudgetRefusal || site.Reason == evidence.ReasonBudgetExhausted
			t.Unheard.addSite(bound, weight, isDuplicate)
			if site.CanReply {
				t.Pending.addSite(bound, weight, isDuplicate)
				t.awaitable.addSite(bound, weight, isDuplicate)
			} else if site.Reason == evidence.ReasonShed {
				t.Shed.addSite(bound, weight, isDuplicate)
				t.awaitable.addSite(bound, weight, isDuplicate)
			}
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

// FindFailures returns the conditions of an escalation that depend on no therapy's counts.
func (t *Tally) FindFailures() document.Failures {
	return document.Failures{
		IsSiteCoverageLow: t.isSiteCoverageLow(), IsEvidenceCoverageLow: t.isEvidenceCoverageLow(),
		HasBudgetRefusal: t.hasBudgetRefusal, HasTooFewSites: t.PacketCount < MinContributingSites,
	}
}

// AdviseWithoutFigures returns the advice for an answer without figures: whether the pending or the shed sites could give it some.
func (t *Tally) AdviseWithoutFigures() document.Advice {
	canShedSitesHelp := t.Shed.HolderCount > 0 || t.Shed.SiteCount > 0 && t.isSiteCoverageLow()
	return document.Advice{ShouldWait: t.couldGiveFigures(t.Pending), ShedCouldChangeResult: canShedSitesHelp && t.couldGiveFigures(t.awaitable)}
}
