package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// addWithdrawnSignatures records the fingerprint of each withdrawn patient who still has courses in source, that of input.Previous.
func (s *storedVersion) addWithdrawnSignatures(source *cohort.Source, input *BuildInput) {
	if slices.Equal(s.Withdrawn, input.Previous.stored.Withdrawn) {
		return
	}
	fingerprinter := newFingerprinter(input.Key, input.Definition)
	for pseudonym, courses := range source.ListPatients() {
		if s.isWithdrawn(pseudonym) {
			s.WithdrawnSignatures[pseudonym] = fingerprinter.computeFingerprint(courses)
		}
	}
}

// excludeWithdrawn returns the courses without the withdrawn patients, and updates their fingerprints.
func (m *patientMatcher) excludeWithdrawn() []cohort.Course {
	s := m.stored
	if len(s.Withdrawn) == 0 {
		return m.courses
	}
	s.AbsentWithdrawn = nil
	isExcluded := make([]bool, len(m.courses))
	for _, pseudonym := range s.Withdrawn {
		record := s.WithdrawnSignatures[pseudonym]
		if courses := m.listCourses(s.Aliases.Resolve(pseudonym)); len(courses) > 0 {
			record = m.fingerprinter.computeFingerprint(courses)
		} else {
			s.AbsentWithdrawn = append(s.AbsentWithdrawn, pseudonym)
		}
		s.WithdrawnSignatures[pseudonym] = record
		for _, index := range m.courseIndexes[pseudonym] {
			isExcluded[index] = true
		}
	}
	kept := make([]cohort.Course, 0, len(m.courses))
	for index := range m.courses {
		if !isExcluded[index] {
			kept = append(kept, m.courses[index])
		}
	}
	return kept
}

// ListUntraced returns the patients with one of pseudonyms who had no course at their withdrawal, until an import has checked them.
func (v *Version) ListUntraced(pseudonyms []uint64) []uint64 {
	return slices.DeleteFunc(v.stored.listAllPseudonyms(pseudonyms), func(pseudonym uint64) bool {
		_, isTraced := v.stored.WithdrawnSignatures[pseudonym]
		return isTraced || v.stored.Aliases.Resolve(pseudonym) != pseudonym
	})
}

// CountExportedWithdrawn returns the number of withdrawn patients whose courses the last export had.
func (v *Version) CountExportedWithdrawn() (count int) {
	for pseudonym, known := range v.stored.WithdrawnSignatures {
		if len(known) > 0 && v.stored.Aliases.Resolve(pseudonym) == pseudonym && !containsSorted(v.stored.AbsentWithdrawn, pseudonym) {
			count++
		}
	}
	return count
}
