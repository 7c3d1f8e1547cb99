package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// ComputePaidReply returns the newest release that isPaid selects among the earlier states of the packet for p, without
// blocks or an earlier endpoint, or false if there is none. It has no more patients than that packet, so the catalog bounds it.
// Unless it is that packet, its UnsentBound is at least 1, and covers every patient with a course that it lacks.
// It never has a withdrawn, removed or corrected patient, because it is recomputed from the current courses.
// Its evidence version is the last one in which it was the profile's packet.
//
// isPaid must select only releases that the site has sent, since only those are sure to be in the guard's history.
// The packet's counts are valid until the next use of scratch, whose ListParts returns the release.
func (v *Version) ComputePaidReply(p profile.Profile, isPaid func(evidence.ReleaseID) bool, scratch *Scratch) (evidence.Reply, bool) {
	scratch.parts = scratch.parts[:0]
	paid := v.findPaidRelease(p, isPaid, scratch)
	if paid.rows == nil {
		return evidence.Reply{}, false
	}
	packet := paid.packet
	scratch.parts = append(scratch.parts, Part{Kind: PartTotal, ID: packet.ReleaseID, PatientCount: packet.PatientCount})
	return evidence.Reply{State: evidence.Included, Packet: packet}, true
}

// paidRelease holds the packet of ComputePaidReply, with its rows and the generation of its id.
// rows is nil if there is none.
type paidRelease struct {
	packet     evidence.Packet
	rows       []cohort.Row
	generation uint16
}

// findPaidRelease returns the release of ComputePaidReply. For each generation it
// tries the rows that the profile matched in it, with and without the patients whom the guard now omits.
func (v *Version) findPaidRelease(
	p profile.Profile, isPaid func(evidence.ReleaseID) bool, scratch *Scratch,
) paidRelease {
	query, maxPatientCount := v.index.Resolve(p)
	if maxPatientCount == 0 {
		return paidRelease{}
	}
	matched := v.index.Match(nil, query)
	current := v.findDecision(matched, nil)
	rows := current.appendReleased(nil, matched)
	currentPacket, hasPacket := v.newPacket(v.newTally(rows, current.generation, scratch), query, scratch)
	if !hasPacket {
		return paidRelease{}
	}
	omissions := [][]uint32{nil}
	if len(current.omitted) > 0 {
		omissions = append(omissions, current.omitted)
	}
	for generation := range slices.Backward(v.stored.Numbers) {
		for _, omitted := range omissions {
			candidate := decision{generation: uint16(generation), omitted: omitted}
			rows = candidate.appendReleased(rows[:0], matched)
			id, _ := v.identifyRelease(hashCourses(rows), candidate.generation, scratch)
			if len(rows) == 0 || !isPaid(id) || !v.isExact(&candidate, matched) {
				continue
			}
			packet, reachesFloor := v.newPacket(v.newTally(rows, candidate.generation, scratch), query, scratch)
			if !reachesFloor || packet.PatientCount > currentPacket.PatientCount {
				continue
			}
			if candidate.generation < v.stored.SectionsGeneration { // The guard has checked the partners of current releases only.
				packet.Partners = nil
			}
			v.addExclusions(&packet, query, v.index.GetCancerTypeIndex(p.CancerType), &scratch.layout)
			if packet.ReleaseID != currentPacket.ReleaseID {
				packet.UnsentBound = max(ComputeAddedBound(&currentPacket, &packet)+evidence.RoundUpToStep(countChangedPatients(matched, &current, &candidate)), 1)
			}
			packet.EvidenceVersion = max(packet.EvidenceVersion, v.stored.Numbers[v.findLastGeneration(matched, candidate.generation)])
			if packet.ReleaseID == currentPacket.ReleaseID {
				return paidRelease{packet, rows, current.generation}
			}
			return paidRelease{packet, rows, candidate.generation}
		}
	}
	return paidRelease{}
}

// ComputeAddedBound returns by how many patients the catalog's bound of current exceeds paid.
func ComputeAddedBound(current, paid *evidence.Packet) int32 {
	return evidence.RoundUpToStep(int(current.PatientCount)) - paid.PatientCount
}

// countChangedPatients returns the patients of the paid decision on matched for whom the current one releases other rows.
func countChangedPatients(matched []cohort.Row, current, paid *decision) (changedCount int) {
	var isInPaid, isChanged bool
	for index := range matched {
		row := &matched[index]
		isInPaid, isChanged = isInPaid || paid.isReleased(row), isChanged || paid.isReleased(row) != current.isReleased(row)
		if index+1 < len(matched) && matched[index+1].Patient == row.Patient {
			continue
		}
		if isInPaid && isChanged {
			changedCount++
		}
		isInPaid, isChanged = false, false
	}
	return changedCount
}
