package version3

import (
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
)

// twoCourseStep follows the steps that divide a site's patients between two therapies. In it, each patient had both.
const twoCourseStep = opposingStepCount + 1

// couldOpposingSitesChange reports whether the sites of absent would end the suggestion of leader, if they had its failures and a rival's responses.
// It decides again with such packets: where few sites compare two therapies, one more weighs far more than its share of the courses.
func (r *ranking) couldOpposingSitesChange(leader int, absent tally.Group, lastStep int32) bool {
	rivals := r.listOpposingRivals(leader)
	if len(rivals)*bits.OnesCount64(uint64(r.Candidates)) > maxOpposingPairCount {
		return true
	}
	for _, rival := range rivals {
		for step := range lastStep + 1 {
			var packets []*evidence.Packet
			for index := range absent.HolderCount {
				bound := absent.EstimateBound(index)
				leaderCount := bound * step / opposingStepCount
				rivalCount := bound - leaderCount
				if step == twoCourseStep {
					leaderCount, rivalCount = bound, bound
				}
				packets = append(packets, r.newOpposingPacket(leader, rival, bound, leaderCount, rivalCount))
			}
			if newLeader, _ := newRanking(r.Fit.FitWithPackets(packets), r.Standings).FindLeader(); newLeader != leader {
				return true
			}
		}
	}
	return false
}

// listOpposingRivals returns the allowed therapies whose order with leader rests on few comparisons.
// Those without courses differ only by their standing, so it returns the first of each standing.
func (r *ranking) listOpposingRivals(leader int) (rivals []int) {
	hasFewComparisons := !r.hasComparisons(leader, ampleSiteCount, amplePatientCount)
	var unusedStandings []string
	for rival, standing := range r.Standings {
		switch {
		case rival == leader || !r.IsAllowed(standing):
		case !hasFewComparisons && (!r.Ranked.Contains(rival) || r.hasComparisons(rival, threshold.RareSiteCount, 0)):
		case r.Candidates.Contains(rival):
			rivals = append(rivals, rival)
		case !slices.Contains(unusedStandings, standing):
			rivals, unusedStandings = append(rivals, rival), append(unusedStandings, standing)
		}
	}
	return rivals
}

// hasComparisons reports whether at least minSiteCount packets can compare therapy, and have minPatientCount patients together.
func (r *ranking) hasComparisons(therapy int, minSiteCount, minPatientCount int64) bool {
	var siteCount, patientCount int64
	for _, packet := range r.Fit.Packets {
		if canCompare(packet, therapy) {
			siteCount, patientCount = siteCount+1, patientCount+int64(packet.PatientCount)
		}
	}
	return siteCount >= minSiteCount && patientCount >= minPatientCount
}

// newOpposingPacket returns an exact packet of one stratum. Of its leaderCount courses of leader, deviantFailureRate succeed,
// and of its rivalCount courses of rival, that share fails. Both counts are rounded down.
func (r *ranking) newOpposingPacket(leader, rival int, patientCount, leaderCount, rivalCount int32) *evidence.Packet {
	newCounts := func(leaderValue, rivalValue int32) []int32 {
		counts := make([]int32, len(r.Standings))
		counts[leader], counts[rival] = leaderValue, rivalValue
		return counts
	}
	leaderResponders, rivalResponders := int32(deviantFailureRate*float64(leaderCount)), rivalCount-int32(deviantFailureRate*float64(rivalCount))
	courseCount := leaderCount + rivalCount
	overlap := int32(evidence.StratumScale * int64(leaderCount) * int64(rivalCount) / int64(courseCount))
	excess := int32(evidence.StratumScale * (int64(rivalResponders)*int64(leaderCount) - int64(leaderResponders)*int64(rivalCount)) / int64(courseCount))
	return &evidence.Packet{
		PatientCount: patientCount, Responders: newCounts(leaderResponders, rivalResponders), NonResponders: newCounts(leaderCount-leaderResponders, rivalCount-rivalResponders),
		Excess: newCounts(-excess, excess), Overlap: newCounts(overlap, overlap),
	}
}
