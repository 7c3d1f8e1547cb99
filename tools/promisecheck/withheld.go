package main

// Constants of the documented promises on withheld packets.
const (
	maxWithheldPercent = 5
	rarePatientCount   = 1000
	rareHolderCount    = 40
	// A site may refuse a profile that is not known to be rare once it has spent reserveStartPercent of its limit.
	reserveStartPercent = 75
)

var withheldBounds = []int{4, 8, 10}

// checkWithheld checks the withheld packets of one answer.
func checkWithheld(found violations, answer *answerSummary, packets *packetsSummary) {
	id, boundSum := answer.QueryID, 0
	if len(packets.WithheldBounds) != answer.WithheldSiteCount {
		found.add("withheld/listed", "%s: withheld_site_count is %d, and the packets list %d", id, answer.WithheldSiteCount, len(packets.WithheldBounds))
	}
	for index, bound := range packets.WithheldBounds {
		boundSum += bound
		if answer.States[index] != stateAbstained {
			found.add("withheld/listed", "%s: site %d withheld, but is %c in the answer", id, index, answer.States[index])
		}
	}
	if 100*boundSum > maxWithheldPercent*packets.PatientCount {
		found.add("withheld/share", "%s: the withheld bounds total %d beside %d patients", id, boundSum, packets.PatientCount)
	}
	includedCount := countStates(answer.States, stateIncluded)
	holderCount, heardCount := includedCount+len(packets.WithheldBounds), includedCount+countStates(answer.States, stateAbstained)
	isRare := packets.PatientCount < rarePatientCount || holderCount < min(rareHolderCount, heardCount/4)
	if boundSum > 0 && isRare {
		found.add("withheld/rare", "%s: a site withheld, with %d patients in the packets and %d holders among %d heard sites", id, packets.PatientCount, holderCount, heardCount)
	}
}

// getSpendableLimit returns the part of limit that a site must spend before it refuses in history.
// A profile without a recorded packets document is taken to be common.
func getSpendableLimit(history *queryHistory, limit int64) int64 {
	if len(history.packets) > 0 && history.packets[0].opensReserves() {
		return limit
	}
	return computeCommonLimit(limit)
}

// opensReserves reports whether the profile is rare whatever the unheard sites hold, and the coverage is within reach.
func (p *packetsSummary) opensReserves() bool {
	return p.PatientCount+p.UnheardBound < rarePatientCount &&
		float64(p.PatientCount) >= requiredEvidenceCoverage*float64(p.PatientCount+p.UnreachableBound) &&
		float64(len(p.States)-p.UnreachableCount) >= requiredSiteCoverage*float64(len(p.States))
}

// computeCommonLimit returns the part of limit that a site spends on every packet that a request needs.
func computeCommonLimit(limit int64) int64 { return limit * reserveStartPercent / 100 }
