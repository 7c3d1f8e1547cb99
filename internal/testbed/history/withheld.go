package history

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// The documented limits of withheld packets.
const (
	reasonWithheld          = "withheld"
	maxWithheldPatientCount = 10
	maxWithheldPercent      = 5
	// An answer with fewer than rarePatientCount patients in its packets has none.
	rarePatientCount = 1000
)

// countFewestPatients returns the smallest patient count among the packets of site's evidence versions, or 0 if one abstains or the site is estimated.
func (t *Truth) countFewestPatients(expected *profileTruth, site string) int {
	versions := t.getVersions(expected, site)
	if t.isEstimated[site] || len(versions) == 0 || slices.Contains(versions, nil) {
		return 0
	}
	return int(slices.MinFunc(versions, func(a, b *expectedPacket) int { return int(a.current.PatientCount - b.current.PatientCount) }).current.PatientCount)
}

// countMostIncluded returns the most patients that the case files allow in the packets of answer.
func (t *Truth) countMostIncluded(answer *Answer) (patientCount int) {
	for _, included := range answer.Included {
		patientCount += t.sumOverFindings(answer, func(expected *profileTruth) int {
			var maxCount int32
			for _, counts := range t.listCandidates(expected, included.Site, included.EvidenceVersion) {
				maxCount = max(maxCount, counts.PatientCount)
			}
			return int(maxCount)
		})
	}
	return patientCount
}

// checkAbstainingHolders requires that each abstaining site with a packet in its case files is one that the answer may withhold.
func (t *Truth) checkAbstainingHolders(answer *Answer, violations *Violations) {
	id := answer.QueryID
	var holders []string
	withheldCount := 0
	for _, site := range answer.Abstained {
		patientCount := t.sumOverFindings(answer, func(expected *profileTruth) int {
			count := t.countFewestPatients(expected, site)
			if count > maxWithheldPatientCount {
				violations.Addf(PromiseCountedOnce, id, "site %s abstained, but its cases match %s with %d patients", site, expected.profile.Key(), count)
				return 0
			}
			return count
		})
		if patientCount > 0 {
			holders = append(holders, site)
			withheldCount += patientCount
		}
	}
	if len(holders) > answer.WithheldSiteCount {
		violations.Addf(PromiseCountedOnce, id, "the sites %v abstained, but their cases match %s, and withheld_site_count is %d", holders, answer.Profile.Key(), answer.WithheldSiteCount)
	}
	// The count of a consultation can be that of its borrowed strata.
	if answer.WithheldSiteCount > 0 && (len(answer.Strata) == 0 || withheldCount > 0) {
		checkWithheldShare(id, withheldCount, t.countMostIncluded(answer), violations)
	}
}

// checkWithheldShare checks an answer with a withheld packet.
func checkWithheldShare(id string, withheldCount, includedCount int, violations *Violations) {
	if includedCount < rarePatientCount {
		violations.Addf(PromiseCoverage, id, "a holder of a rare profile, with %d included patients, withheld its packet", includedCount)
	}
	if 100*withheldCount > maxWithheldPercent*includedCount {
		violations.Addf(PromiseCoverage, id, "the withheld packets count with %d patients, which is over %d%% of the %d included ones", withheldCount, maxWithheldPercent, includedCount)
	}
}

// checkWithheldBounds compares the member "withheld" of document with answer, and with truth unless that is nil.
func checkWithheldBounds(answer *Answer, document *PacketsDocument, truth *Truth, violations *Violations) {
	id := answer.QueryID
	if len(document.Withheld) != answer.WithheldSiteCount {
		violations.Addf(PromiseCoverage, id, "withheld_site_count is %d, but the packets document lists %d", answer.WithheldSiteCount, len(document.Withheld))
	}
	for _, withheld := range document.Withheld {
		if !slices.Contains(answer.Abstained, withheld.Site) {
			violations.Addf(PromiseCoverage, id, "site %s withheld, and is not listed as abstained", withheld.Site)
		}
	}
	checkWithheldPackets(id, answer.Profile, false, document.Withheld, truth, violations)
	if len(document.Withheld) > 0 {
		checkWithheldShare(id, sumWithheldBounds(document.Withheld), sumPatients(document.Packets), violations)
	}
}

// checkWithheldPackets compares the bounds for matched with their limit, and with truth unless that is nil.
func checkWithheldPackets(
	id string, matched profile.Profile, isStratum bool, packets []WithheldPacket, truth *Truth, violations *Violations,
) {
	for _, withheld := range packets {
		if withheld.Bound > maxWithheldPatientCount {
			violations.Addf(PromiseCoverage, id, "site %s withheld with the bound %d, which is too large", withheld.Site, withheld.Bound)
		}
		if truth == nil || truth.isEstimated[withheld.Site] {
			continue
		}
		isBounded := func(packet *expectedPacket) bool {
			return packet != nil && int(packet.current.PatientCount) <= withheld.Bound
		}
		versions := truth.getVersions(truth.getProfileTruth(matched, isStratum), withheld.Site)
		if !slices.ContainsFunc(versions, isBounded) {
			violations.Addf(PromiseCoverage, id, "site %s withheld with the bound %d, but no case file gives such a packet", withheld.Site, withheld.Bound)
		}
	}
}

func sumWithheldBounds(packets []WithheldPacket) (boundSum int) {
	for _, withheld := range packets {
		boundSum += withheld.Bound
	}
	return boundSum
}

func sumPatients(packets []Packet) (patientCount int) {
	for _, packet := range packets {
		patientCount += int(packet.PatientCount)
	}
	return patientCount
}
