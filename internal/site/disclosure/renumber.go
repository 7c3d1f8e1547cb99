package disclosure

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
)

// RenumberReply gives the packets of a result of ComputeReply the evidence versions with which the site sends them.
// The version that first held a profile's packet can fall, as after a withdrawal, and the sent one must not.
func (v *Version) RenumberReply(reply *evidence.Reply) {
	if reply.State != evidence.Included {
		return
	}
	reply.Packet.EvidenceVersion = max(reply.Packet.EvidenceVersion, v.GetLastChangeNumber())
	if earlier := reply.Packet.Earlier; earlier != nil {
		earlier.EvidenceVersion = max(earlier.EvidenceVersion, v.GetLastChangeNumber())
	}
}

// findLastGeneration returns the last generation in which the guard kept a sent release of generation for matched,
// because fewer than evidence.MinPatientCount patients had newer rows.
func (v *Version) findLastGeneration(matched []cohort.Row, generation uint16) uint16 {
	firstGenerations := map[uint32]uint16{}
	for _, row := range matched {
		if first, isListed := firstGenerations[row.Patient]; row.Generation > generation && (!isListed || row.Generation < first) {
			firstGenerations[row.Patient] = row.Generation
		}
	}
	if len(firstGenerations) < evidence.MinPatientCount {
		return max(v.stored.ChangedGeneration, generation+1) - 1
	}
	return slices.Sorted(maps.Values(firstGenerations))[evidence.MinPatientCount-1] - 1
}
