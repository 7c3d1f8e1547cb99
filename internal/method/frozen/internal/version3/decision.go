// Package version3 implements method version 3, which tools/answer_verifier/method-3.md specifies. New answers
// use it only while the network version is 3, and none of its results or bytes may change.
package version3

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
)

// FitCache lets Decide reuse its last fit while the same sites have packets. The owner must reset it to zero when it replaces a packet.
type FitCache struct{ fit *pooling.Fit }

// Decide applies the method.
func (c *FitCache) Decide(sites []evidence.SiteResult, therapies []string, guidance document.Guidance) document.Decision {
	packets := evidence.ListPackets(sites)
	if c.fit == nil || !slices.Equal(c.fit.Packets, packets) {
		c.fit = pooling.FitWithLimits(packets, len(therapies), guidance.IsSingleStratum)
	}
	r := newRanking(c.fit, guidance.Standings)
	siteTally := tally.New(MethodVersion, sites, r.computeMaxSiteWeight())
	d, leader := r.Decide(version, &siteTally, therapies, guidance)
	switch {
	case !d.HasFigures():
		d.Advice = siteTally.AdviseWithoutFigures()
	case d.MissingCouldChangeTop:
		d.Advice = document.Advice{ShouldWait: r.shouldWait(leader, &siteTally), ShedCouldChangeResult: r.CouldChange(leader, &siteTally, siteTally.Shed)}
	}
	return newDecision(d, therapies, d.HasFigures() && r.hasSingleSiteTherapy(0))
}

// shouldWait reports whether the pending sites could turn an escalation into a suggestion, or could change
// a suggestion by minAwaitedPercent of the patients or of the weight, or as deviant sites.
func (r *ranking) shouldWait(leader int, sites *tally.Tally) bool {
	isPendingShareLarge := 100*sites.Pending.Bound >= minAwaitedPercent*(sites.HeardPatientCount+sites.Unheard.Bound) ||
		100*max(sites.ComputeWeightShare(sites.Pending), r.computeComparisonShare(sites.Pending)) >= minAwaitedPercent
	if leader < 0 || isPendingShareLarge {
		return r.CouldChange(leader, sites, sites.Pending)
	}
	return r.couldDeviantSitesChange(leader, sites, sites.Pending, opposingStepCount)
}
