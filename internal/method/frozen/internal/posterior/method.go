package posterior

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// method holds the steps in which the method versions differ.
type method interface {
	// addComparisons adds the comparisons between arms, which are those of block.
	addComparisons(g *groupSums, block *evidence.Packet, arms []armCounts, w *blockWorkspace)
	// addNoisyPacket adds the counts and comparisons of therapies to the first group.
	addNoisyPacket(sums *Sums, packet *evidence.Packet, therapies []int)
	// fitShifts estimates the shifts from the difference between the comparisons and the pooled rates.
	fitShifts(m *model, sums *Sums, siteVariance float64) *shiftFit
	// selectTherapies decides which rivals compete, and grows the set.
	selectTherapies(s *selector) Selection
	// restrictAdditions returns those of additions that may join members next. It is empty only if additions is.
	restrictAdditions(s *selector, members, additions document.TherapySet) document.TherapySet
	// findDisplacedTherapy returns a candidate without which members may not be suggested, or -1.
	findDisplacedTherapy(s *selector, members document.TherapySet) int
}

type (
	version4 struct{}
	version5 struct{}
)

func (s *Scope) getMethod() method {
	if s.MethodVersion == 4 {
		return version4{}
	}
	return version5{}
}
