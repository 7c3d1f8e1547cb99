package main

// Constants of the documented promises on withheld packets.
const (
	maxWithheldPercent = 5
	rarePatientCount   = 1000
	// A site may refuse a profile that is not known to be rare once it has spent reserveStartPercent of its limit.
	reserveStartPercent = 85
)

var withheldBounds = []int{4, 8, 10}

// checkWithheld checks the withheld packets of one answer.
func checkWithheld(found violations, answer *answerSummary, packets *packetsSummary) {
	id, boundSum := answer.QueryID, 0
	if len(packets.WithheldBounds) != answer.WithheldSiteCount {
		found.add("withheld/listed", "%s: withheld_site_count is %d, and the packets list %d", id, answer.WithheldSiteCount, len(packets.WithheldBounds))
	}
	for index, bound := range packets.WithheldBounds {
		if boundSum += bound; answer.States[index] != stateAbstained {
			found.add("withheld/listed", "%s: site %d withheld, but is %c in the answer", id, index, answer.States[index])
		}
	}
	if 100*boundSum > maxWithheldPercent*packets.PatientCount {
		found.add("withheld/share", "%s: the withheld bounds total %d beside %d patients", id, boundSum, packets.PatientCount)
	}
	if boundSum > 0 && packets.PatientCount < rarePatientCount {
		found.add("withheld/rare", "%s: a site withheld, although the packets have only %d patients", id, packets.PatientCount)
	}
}

// getSpendableLimit returns the part of limit that a site must spend before it refuses in history.
// A profile without a recorded packets document is taken to be common.
func getSpendableLimit(history *queryHistory, limit int64) int64 {
	if len(history.packets) > 0 && history.packets[0].PatientCount < rarePatientCount {
		return limit
	}
	return limit * reserveStartPercent / 100
}
