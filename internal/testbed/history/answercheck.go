package history

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// The documented limits, repeated here so that a change in the product fails the check.
const (
	requiredSiteCoverage     = 0.8
	requiredEvidenceCoverage = 0.9
	packetFloor              = 3
	minRankedPatientCount    = 5
	minRankedSiteCount       = 2
	minContributingSiteCount = 3
	minLeadingProbability    = 0.8
)

// checkAnswer checks what the answer document shows by itself. operations are those of its query id.
func (c *checker) checkAnswer(answer *Answer, operations []*Operation) {
	id, truth, violations := answer.QueryID, c.truth, c.violations
	listCounts := make(map[string]int, len(answer.Included)+len(answer.Abstained))
	for _, included := range answer.Included {
		listCounts[included.Site]++
	}
	for _, site := range answer.Abstained {
		listCounts[site]++
	}
	duplicateCount := 0
	for _, absent := range slices.Concat(answer.Refused, answer.Missing) {
		listCounts[absent.Site]++
		switch absent.Reason {
		case reasonDuplicate:
			duplicateCount++
		case "invalid_reply":
			violations.Addf(PromiseCountedOnce, id, "site %s sent an invalid reply", absent.Site)
		}
	}
	for site, count := range listCounts {
		if count > 1 {
			violations.Addf(PromiseCountedOnce, id, "site %s is listed %d times", site, count)
		}
	}
	c.changes.addAnswer(id, listCounts, operations)
	if truth != nil {
		c.checkRoster(answer, listCounts)
		c.checkTrueCoverage(answer)
		c.checkDuplicates(answer)
	}

	if answer.Method.Version >= sectionsMethodVersion && !answer.hasValidLeadingSet() {
		violations.Addf(PromiseCoverage, id, "%s with the malformed leading set %v: probability %v, tentative %t, separation %q",
			answer.Status, answer.LeadingSet, answer.LeadingProbability, answer.IsTentative, answer.Separation)
	}

	siteCoverage := float64(len(answer.Included)+len(answer.Abstained)) / float64(max(len(listCounts)-duplicateCount, 1))
	if math.Abs(siteCoverage-answer.Coverage.Site) > 1e-6 {
		violations.Addf(PromiseCoverage, id, "coverage.site is %v, but the site lists give %v", answer.Coverage.Site, siteCoverage)
	}
	if !answer.IsSuggestion() {
		if answer.Status != statusEscalation || answer.Message != escalationMessage || len(answer.Ranking) > 0 || len(answer.Reasons) == 0 {
			violations.Addf(PromiseCoverage, id, "malformed escalation: status %q, message %q, %d ranked therapies, reasons %v",
				answer.Status, answer.Message, len(answer.Ranking), answer.Reasons)
		}
		if len(answer.Unranked) == 0 {
			return
		}
	}
	if siteCoverage < requiredSiteCoverage || answer.Coverage.Evidence < requiredEvidenceCoverage ||
		len(answer.Included) < minContributingSiteCount || answer.IsSuggestion() && len(answer.Ranking) == 0 {
		violations.Addf(PromiseCoverage, id, "%s with site coverage %v, evidence coverage %v, %d included sites and %d ranked therapies",
			answer.Status, siteCoverage, answer.Coverage.Evidence, len(answer.Included), len(answer.Ranking))
	}
	for _, ranked := range slices.Concat(answer.Ranking, answer.Unranked) {
		if ranked.PatientCount < minRankedPatientCount || ranked.SiteCount < minRankedSiteCount {
			violations.Addf(PromiseDisclosure, id, "%s is shown with %d patients at %d sites", ranked.Therapy, ranked.PatientCount, ranked.SiteCount)
		}
	}
}

// hasValidLeadingSet applies the documented rules of method version 4.
func (a *Answer) hasValidLeadingSet() bool {
	size := len(a.LeadingSet)
	if !a.IsSuggestion() {
		return size == 0 && !a.IsTentative
	}
	beginsRanking := slices.EqualFunc(a.Ranking[:min(size, len(a.Ranking))], a.LeadingSet, func(row Row, name string) bool { return row.Therapy == name })
	isValidSet := size > 1 && !a.IsTentative && a.Separation != "clear"
	isValidProbability := minLeadingProbability <= a.LeadingProbability && a.LeadingProbability <= 1
	return beginsRanking && isValidProbability && (size == 1 || isValidSet)
}

// checkTrueCoverage checks that coverage.evidence does not exceed the heard share of the patients in the case files.
// A site with several possible packets counts with the one that favors the answer.
func (c *checker) checkTrueCoverage(answer *Answer) {
	heardCount, unheardCount := c.truth.countMostIncluded(answer), 0
	for _, absent := range slices.Concat(answer.Refused, answer.Missing) {
		if absent.Reason != reasonDuplicate {
			unheardCount += c.truth.countFewestWithFindings(answer, absent.Site)
		}
	}
	for _, site := range answer.Abstained {
		unheardCount += c.truth.countFewestWithFindings(answer, site)
	}
	if answer.Coverage.Evidence*float64(heardCount+unheardCount) > float64(heardCount)+1e-6 {
		c.violations.Addf(PromiseCoverage, answer.QueryID, "coverage.evidence is %v, but the case files have %d heard and %d unheard patients",
			answer.Coverage.Evidence, heardCount, unheardCount)
	}
}

// checkRoster compares the answer's site lists with the case files.
func (c *checker) checkRoster(answer *Answer, listCounts map[string]int) {
	truth, violations := c.truth, c.violations
	id := answer.QueryID
	for site := range truth.siteIndexes {
		if listCounts[site] == 0 && c.changes.changeBySite[site] == nil {
			violations.Addf(PromiseCoverage, id, "enrolled site %s is in no list", site)
		}
	}
	for site := range listCounts {
		if _, isEnrolled := truth.siteIndexes[site]; !isEnrolled {
			violations.Addf(PromiseCountedOnce, id, "site %s is listed, but it is not enrolled", site)
		}
	}
	truth.checkAbstainingHolders(answer, violations)
	for _, missing := range answer.Missing {
		for _, stratum := range answer.listStrata() {
			key := stratum.Profile.Key()
			versions := truth.getVersions(truth.getProfileTruth(stratum.Profile, len(answer.Strata) > 0), missing.Site)
			isHolder := !truth.isEstimated[missing.Site] && !slices.Contains(versions, nil)
			if !missing.MayHoldCases && isHolder && stratum.Role != roleOtherEndpoint {
				violations.Addf(PromiseCoverage, id, "missing site %s has may_hold_cases false, but its cases match %s", missing.Site, key)
			}
		}
	}
}

// checkPackets compares the packets with the answer and with the case files.
func checkPackets(answer *Answer, document *PacketsDocument, packetsJSON []byte, truth *Truth, violations *Violations) {
	id := answer.QueryID
	if digest := sha256.Sum256(packetsJSON); hex.EncodeToString(digest[:]) != answer.PacketsSHA256 || document.QueryID != id {
		violations.Addf(PromiseSaved, id, "the packets of query %q have digest %x, but the answer has %s", document.QueryID, digest, answer.PacketsSHA256)
	}
	if len(answer.Strata) > 0 {
		checkStrata(answer, document, truth, violations)
		return
	}
	if len(document.Packets) != len(answer.Included) {
		violations.Addf(PromiseCountedOnce, id, "%d packets for %d included sites", len(document.Packets), len(answer.Included))
		return
	}
	checkWithheldBounds(answer, document, truth, violations)
	hasSections := truth != nil && document.MethodVersion >= sectionsMethodVersion
	if hasSections {
		truth.checkAbstentions(answer, document, violations)
	}
	for index, packet := range document.Packets {
		if included := answer.Included[index]; packet.Site != included.Site || packet.EvidenceVersion != included.EvidenceVersion {
			violations.Addf(PromiseCountedOnce, id, "packet %d is from %s version %d, but the answer lists %s version %d",
				index, packet.Site, packet.EvidenceVersion, included.Site, included.EvidenceVersion)
		}
		checkPacket(id, answer.Profile, &packet, hasSections, truth, violations)
	}
}

// checkPacket compares the packet for matched with the case files, unless truth is nil.
func checkPacket(id string, matched profile.Profile, packet *Packet, hasSections bool, truth *Truth, violations *Violations) {
	if packet.PatientCount < packetFloor {
		violations.Addf(PromiseDisclosure, id, "the packet of %s has %d patients", packet.Site, packet.PatientCount)
	}
	if truth == nil || truth.isEstimated[packet.Site] {
		return
	}
	expected := truth.getProfileTruth(matched, packet.getLifeTable() != nil)
	candidates := truth.listCandidates(expected, packet.Site, packet.EvidenceVersion)
	if !slices.ContainsFunc(candidates, packet.hasCounts) {
		violations.Addf(PromiseCountedOnce, id, "the packet of %s version %d for %s has counts %v, but the case files give %v",
			packet.Site, packet.EvidenceVersion, matched.Key(), []any{packet.Counts, packet.getLifeTable()}, candidates)
	} else if err := truth.checkSections(expected, packet, candidates); err != nil && hasSections {
		violations.Addf(PromiseCountedOnce, id, "the packet of %s for %s has %v", packet.Site, matched.Key(), err)
	}
}
