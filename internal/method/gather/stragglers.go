package gather

import (
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// In a large network nearly every query has a straggler: a site whose reply needs a retransmission.
// See journal/stragglers.md.
const (
	// MinStragglerWait is the time from which a gather may close without its stragglers.
	MinStragglerWait = 100 * time.Millisecond
	// It may lack one for every sitesPerStraggler sites, and must keep minStragglerCoverage of the evidence.
	sitesPerStraggler    = 80
	minStragglerCoverage = 0.95
	// With fewer than minStragglerPacketCount packets, it awaits every straggler that may hold cases.
	minStragglerPacketCount = 40
)

// AreFewStragglers reports whether a gather of siteCount sites may close without stragglerCount of them.
func AreFewStragglers(stragglerCount, siteCount int) bool {
	return sitesPerStraggler*stragglerCount <= siteCount
}

// NeedsStragglers reports that CanOmitStragglers is false whatever the decision, at a small part of a decision's cost.
func (g *Gather) NeedsStragglers() bool {
	return g.countPackets(g.inputs) < minStragglerPacketCount && g.updateBounds()
}

// countPackets counts those of the strata with the findings.
func (g *Gather) countPackets(inputs *answer.Inputs) (packetCount int) {
	strata := inputs.ListStrata()
	for _, index := range g.groups[0] {
		packetCount += evidence.SumCoverage(strata[index].Sites).PacketCount
	}
	return packetCount
}

// CanOmitStragglers reports whether a result of TryClose is safe to save before the first round is over.
func (g *Gather) CanOmitStragglers(decision *answer.Decision, closedBy string) bool {
	if closedBy == "" || decision.ShedCouldChangeResult || decision.MissingCouldChangeTop {
		return false
	}
	if requestCount, refusalCount := g.countRevisions(); requestCount+refusalCount > 0 {
		return false
	}
	isCommon := decision.HasFigures() && g.countPackets(g.decided) >= minStragglerPacketCount
	return decision.EvidenceCoverage >= minStragglerCoverage && (isCommon || closedBy == ClosedByComplete)
}
