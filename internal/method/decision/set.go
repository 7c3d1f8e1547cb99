package decision

import (
	"iter"
	"math/bits"
	"slices"
)

// therapySet is a bit mask of therapy indexes.
type therapySet uint64

func (s therapySet) contains(therapy int) bool { return s&(1<<therapy) != 0 }

func (s *therapySet) addIf(therapy int, isMember bool) {
	if isMember {
		*s |= 1 << therapy
	}
}

func (s therapySet) count() int { return bits.OnesCount64(uint64(s)) }

// all iterates over the members in ascending order.
func (s therapySet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

func newTherapySet(therapies []int) (s therapySet) {
	for _, therapy := range therapies {
		s.addIf(therapy, true)
	}
	return s
}

// findTherapies returns the set of the therapies that names lists.
func (inputs *Inputs) findTherapies(names []string) (s therapySet) {
	for therapy := 0; len(names) > 0 && therapy < len(inputs.Therapies); therapy++ {
		s.addIf(therapy, slices.Contains(names, inputs.Therapies[therapy].Name))
	}
	return s
}

// listNames returns the names of therapies, and never nil.
func (inputs *Inputs) listNames(therapies []int) []string {
	names := make([]string, len(therapies))
	for index, therapy := range therapies {
		names[index] = inputs.Therapies[therapy].Name
	}
	return names
}
