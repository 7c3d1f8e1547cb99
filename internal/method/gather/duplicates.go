package gather

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// countDuplicatesOnce returns g.inputs, or a copy in which no two sites that share their records both have a packet.
//
// A site that counts stands for its own duplicates, and not for theirs. Those are refused, and keep as their bound
// the patients that it does not cover, because sites that share most records can differ in all the patients of a rare profile.
func (g *Gather) countDuplicatesOnce() *answer.Inputs {
	inputs, duplicatesBySite := g.inputs, g.DuplicatesBySite
	if len(duplicatesBySite) == 0 {
		return inputs
	}
	var order []int
	for index, duplicates := range duplicatesBySite {
		if len(duplicates) > 0 {
			order = append(order, index)
		}
	}
	slices.SortStableFunc(order, g.compareSites)
	resolved := inputs.CloneSites()
	resolvedStrata := resolved.ListStrata()
	isVisited, isCovered := make([]bool, len(inputs.Sites)), make([]bool, len(inputs.Sites))
	for _, index := range order {
		isVisited[index] = true
		if isCovered[index] {
			continue
		}
		for _, other := range duplicatesBySite[index] {
			isExactCopy := g.AreExactCopies != nil && g.AreExactCopies(index, other)
			for stratumIndex := 0; stratumIndex < len(g.strata) && !isVisited[other]; stratumIndex++ {
				if coverDuplicate(g.strata[stratumIndex].Sites, resolvedStrata[stratumIndex].Sites, index, other, isExactCopy) {
					isCovered[other] = true
				}
			}
		}
	}
	return resolved
}

// coverDuplicate lets the site at countedIndex stand for the one at duplicateIndex in one stratum, and reports whether it can.
// It reads sites and modifies resolved.
func coverDuplicate(sites, resolved []evidence.SiteResult, countedIndex, duplicateIndex int, isExactCopy bool) bool {
	original, site := &sites[duplicateIndex], &resolved[duplicateIndex]
	uncoveredCount, canStandFor := countUncoveredPatients(original, &sites[countedIndex], isExactCopy)
	if canStandFor && (site.Reason != evidence.ReasonDuplicate || uncoveredCount < site.Bound) {
		site.Reply = evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonDuplicate}
		site.IsHeardDuplicate = original.IsHeard()
		site.Bound = uncoveredCount
		site.CanReply = original.CanReply && uncoveredCount > 0
		site.IsRequestShed = original.IsRequestShed && uncoveredCount > 0
		awaitCopy(&resolved[countedIndex], original)
	}
	return canStandFor
}

// compareSites puts the site that counts first: one with a packet, and then by the first stratum in which they differ.
// The order is the same for all strata, so that only one of two duplicates has packets.
func (g *Gather) compareSites(firstIndex, secondIndex int) (order int) {
	if hasFirst := g.hasPacket(firstIndex); hasFirst != g.hasPacket(secondIndex) {
		if hasFirst {
			return -1
		}
		return 1
	}
	for index := 0; index < len(g.strata) && order == 0; index++ {
		sites := g.strata[index].Sites
		order = compareMembers(&sites[firstIndex], &sites[secondIndex])
	}
	return order
}

// awaitCopy lets a site that has replied, and sends the rest of its evidence at most from its reserve, stand for the outstanding request to its duplicate.
func awaitCopy(counted, duplicate *evidence.SiteResult) {
	account := counted.GetAccount()
	if counted.State != evidence.Missing && account.UnsentBound > 0 && account.Recovery < evidence.RecoveryByRetry && counted.Retry < evidence.RetryIfDecisive {
		counted.CanReply, counted.IsRequestShed = duplicate.CanReply, duplicate.GetAccount().Recovery == evidence.RecoveryByRetry
	}
}

// rankMember is lowest for the site that gives the answer most: a packet, a withheld one, possible patients, an abstention.
// Among the unheard sites a payment comes first. A shed site precedes a late one, which would otherwise hide that a retry can hear it.
func rankMember(site *evidence.SiteResult) int {
	mayHoldCases, isShed := site.GetMaxPatientCount() > 0, site.Reason == evidence.ReasonShed
	return slices.Index([]bool{
		site.State == evidence.Included, site.IsWithheld(), site.Retry != evidence.RetryNever, mayHoldCases && isShed, mayHoldCases && site.CanReply, mayHoldCases,
		site.State == evidence.Abstained, isShed, site.CanReply, true,
	}, true)
}

// compareMembers puts the site that counts first. Of two packets that is the one with more patients, then with less unsent evidence, and then with the better chance of sending it.
func compareMembers(first, second *evidence.SiteResult) int {
	byRank, byPatients := cmp.Compare(rankMember(first), rankMember(second)), cmp.Compare(second.Packet.PatientCount, first.Packet.PatientCount)
	byUnsent := cmp.Compare(second.GetAccount().UnsentBound, first.GetAccount().UnsentBound)
	if first.State == evidence.Included {
		byUnsent = -byUnsent
	}
	byRecovery := cmp.Compare(second.GetAccount().Recovery, first.GetAccount().Recovery)
	return cmp.Or(byRank, byPatients, byUnsent, byRecovery, cmp.Compare(second.Retry, first.Retry))
}

// countUncoveredPatients returns the patients of site that its duplicate counted, which ranks before it, does not have.
// An unheard site keeps its own state and reason if that is most of its bound, or if a retry could hear it.
func countUncoveredPatients(site, counted *evidence.SiteResult, isExactCopy bool) (uncoveredCount int32, canStandFor bool) {
	bound := site.GetMaxPatientCount()
	switch {
	case site.State == evidence.Included:
		uncoveredCount = countSurplusCourses(&site.Packet, &counted.Packet)
		if !isExactCopy { // The courses that an outdated packet lacks need not be at the other site.
			uncoveredCount = max(uncoveredCount, bound-counted.GetMaxPatientCount())
		}
		return uncoveredCount, true
	case site.IsHeard() && !site.IsWithheld():
		return 0, counted.IsHeard()
	}
	// The bound of an exact copy exceeds the packet only by its rounding, unless the sites' privacy rules omit different patients.
	if isExactCopy && counted.State == evidence.Included && bound <= evidence.RoundUpToStep(int(counted.Packet.PatientCount)) {
		return 0, true
	}
	uncoveredCount = max(bound-counted.GetMaxPatientCount(), 0)
	return uncoveredCount, uncoveredCount == 0 || 2*uncoveredCount <= bound && site.Reason != evidence.ReasonShed && bound < evidence.UnknownBound
}

// countSurplusCourses returns the courses of packet, by therapy and outcome, that larger lacks beyond their noise.
// larger is zero if the site that counts has no packet in this stratum.
func countSurplusCourses(packet, larger *evidence.Packet) int32 {
	var surplusCount int64
	for therapy := range packet.Responders {
		for _, difference := range [...]int64{
			int64(packet.Responders[therapy] - evidence.GetCount(larger.Responders, therapy)),
			int64(packet.NonResponders[therapy] - evidence.GetCount(larger.NonResponders, therapy)),
		} {
			const noiseZ = 4
			if difference > 0 && difference*difference > noiseZ*noiseZ*int64(packet.NoiseVariance+larger.NoiseVariance) {
				surplusCount += difference
			}
		}
	}
	return int32(min(surplusCount, int64(packet.PatientCount)))
}
