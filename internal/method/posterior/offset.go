package posterior

import (
	"math"
	"slices"
)

// Offset is noise that was added to the log odds of one therapy.
type Offset struct {
	Shift, Deviation float64
	// VariateIndex is equal for two therapies whose shifts come from one variate.
	VariateIndex int
}

// FindFirstWithSameCourses returns the first therapy that has exactly the courses of therapy, in the packets without noise.
func (p *Posterior) FindFirstWithSameCourses(therapy int) int {
	courseCount := p.sums.therapies[therapy].exactCourses
	for other := range therapy {
		if courseCount > 0 && p.sums.therapies[other].exactCourses == courseCount && p.sums.CountPartnerCourses(therapy, other) == courseCount {
			return other
		}
	}
	return therapy
}

// ChooseOffsetSet is ChooseLeadingSet for log odds with offsets, whose variance the probability allows for. The exact log odds
// decide whether anything is suggested, so it requires no significance and no benefit, and any set can be tentative.
func (p *Posterior) ChooseOffsetSet(constraints Constraints, offsets []Offset) Selection {
	s := p.addOffsets(offsets).newSelector(&constraints, math.Inf(-1))
	if s.leaders == 0 {
		return Selection{}
	}
	selection, last := s.growSet()
	if len(selection.Therapies) == 0 && (ExperimentNoGuard == 1 || last.Probability >= TentativeProbability) {
		return last
	}
	return selection
}

// PreferOffsetSet returns offsetSet if it has the first therapy of s, and otherwise s. No offset can so remove the best estimate.
func (s Selection) PreferOffsetSet(offsetSet Selection) Selection {
	if len(s.Therapies) > 0 && ExperimentNoGuard == 1 && len(offsetSet.Therapies) > 0 {
		return offsetSet
	}
	if len(s.Therapies) > 0 && slices.Contains(offsetSet.Therapies, s.Therapies[0]) {
		return offsetSet
	}
	return s
}

func (p *Posterior) addOffsets(offsets []Offset) *Posterior {
	shifted := *p
	shifted.Estimates, shifted.Covariance = slices.Clone(p.Estimates), newMatrix(len(offsets), len(offsets))
	for therapy, offset := range offsets {
		estimate, row := &shifted.Estimates[therapy], shifted.Covariance[therapy]
		estimate.LogOdds = ComputeLogOdds(min(max(estimate.Rate+offset.Shift/4, 0.01), 0.99))
		estimate.Rate = ComputeRate(estimate.LogOdds)
		copy(row, p.Covariance[therapy])
		for other := range offsets {
			if offsets[other].VariateIndex == offset.VariateIndex {
				row[other] += float64(offset.Deviation * offsets[other].Deviation)
			}
		}
	}
	return &shifted
}

// ChooseFromOffsets is ChooseLeadingSet with the offsets in the status too.
func (p *Posterior) ChooseFromOffsets(constraints Constraints, offsets []Offset) Selection {
	shifted := p.addOffsets(offsets)
	shifted.offsetVariances = make([]float64, len(offsets))
	for therapy, offset := range offsets {
		shifted.offsetVariances[therapy] = offset.Deviation * offset.Deviation
	}
	return shifted.ChooseLeadingSet(constraints)
}
