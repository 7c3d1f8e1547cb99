package posterior

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Refit returns the posterior with further packets, which have no noise and no sections, and with ownBlockCount further blocks
// of the patient's cancer type that hold no course. The packets join the group of that type, or else the largest group.
// It returns p itself if the result is equal.
func (p *Posterior) Refit(packets []*evidence.Packet, ownBlockCount int64) *Posterior {
	ownGroup := slices.IndexFunc(p.sums.groups, func(group groupSums) bool { return group.cancerType == p.sums.scope.CancerType })
	hasOwnGroup := ownGroup > 0
	canChangeType := hasOwnGroup && !p.IsForOwnType && ownBlockCount > 0
	if len(packets) == 0 && !canChangeType {
		return p
	}
	sums := p.sums.cloneSums()
	group := &sums.groups[sums.findLargestGroup()]
	if hasOwnGroup {
		group = &sums.groups[ownGroup]
		group.blockCount += ownBlockCount
	}
	w := acquireBlockWorkspace(&sums.scope)
	defer blockWorkspaces.Put(w)
	for _, packet := range packets {
		sums.countPacket(packet)
		group.addBlock(packet, packet, w)
	}
	return Fit(sums)
}

// cloneSums shares only partnerCourses with s.
func (s *Sums) cloneSums() *Sums {
	clone := *s
	clone.therapies, clone.groups = slices.Clone(s.therapies), slices.Clone(s.groups)
	for index := range clone.groups {
		group := &clone.groups[index]
		group.cells, group.comparisons = slices.Clone(group.cells), slices.Clone(group.comparisons)
		group.strata.pairs, group.strata.distances = slices.Clone(group.strata.pairs), slices.Clone(group.strata.distances)
	}
	return &clone
}

// findLargestGroup returns the index of the first group with the most patients.
func (s *Sums) findLargestGroup() (largest int) {
	for index := range s.groups {
		if s.groups[index].patientCount > s.groups[largest].patientCount {
			largest = index
		}
	}
	return largest
}
