package answer

import "tolvera.example/oncopool/internal/method/profile"

// guidance is what the vocabulary says about each therapy for one profile. The packets document
// records it, like the warnings, so that verification does not depend on a release's vocabulary.
type guidance struct {
	// excluded holds the therapies whose prerequisites the profile contradicts.
	excluded therapySet
	// targeted holds the therapies with a target gene that a matched biomarker alters.
	targeted therapySet
	// offTarget holds the other therapies that have target genes.
	offTarget therapySet
}

func newGuidance(inputs *Inputs) guidance {
	var g guidance
	for index, therapy := range inputs.Therapies {
		g.excluded.addIf(index, therapy.IsRuledOut(inputs.Profile))
		for _, gene := range therapy.TargetGenes {
			for _, biomarker := range inputs.Profile.Biomarkers {
				g.targeted.addIf(index, biomarker.Gene == gene && biomarker.IsAlteration())
			}
		}
		g.offTarget.addIf(index, len(therapy.TargetGenes) > 0 && !g.targeted.contains(index))
	}
	return g
}

// therapySet is a bit mask of therapy indexes, which are below profile.MaxTherapyCount.
type therapySet uint64

const allTherapies = ^therapySet(0)

func (s therapySet) contains(therapy int) bool { return s&(1<<therapy) != 0 }

func (s *therapySet) addIf(therapy int, isMember bool) {
	if isMember {
		*s |= 1 << therapy
	}
}

func (s therapySet) listNames(therapies []profile.Therapy) []string {
	var names []string
	for index := range therapies {
		if s.contains(index) {
			names = append(names, therapies[index].Name)
		}
	}
	return names
}
