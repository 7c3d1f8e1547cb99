package disclosure

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/site/cohort"
)

// A hospital that merges two records moves a patient's courses to another id, which no withdrawal
// names. So a site keeps a signature of each withdrawn patient, and looks for it in later exports.

// excludeWithdrawn returns the courses without the withdrawn patients, and updates their signatures.
// It also returns the result of Version.ListReturnedCourses.
func (m *patientMatcher) excludeWithdrawn(formerRecords map[uint64]FormerRecord) (kept []cohort.Course, returnedIndexes []int) {
	s := m.stored
	if len(s.Withdrawn) == 0 {
		return m.courses, nil
	}
	var returned, absent []uint64
	moved, newlyAbsent := signatureIndex{}, map[uint64]signature{}
	for _, pseudonym := range s.Withdrawn {
		known, isTraced := s.WithdrawnSignatures[pseudonym]
		if !isTraced {
			known, returned = formerRecords[pseudonym].signature, append(returned, formerRecords[pseudonym].Successors...)
		}
		courses := m.listCourses(s.Aliases.Resolve(pseudonym))
		if !known.isSubsetOf(m.signer.computeSuperset(courses)) {
			moved.addSignature(pseudonym, known)
		}
		if len(courses) > 0 {
			known = m.signer.computeSignature(courses)
		} else if absent = append(absent, pseudonym); !containsSorted(s.AbsentWithdrawn, pseudonym) && len(known) > 0 {
			newlyAbsent[pseudonym] = known
		}
		s.WithdrawnSignatures[pseudonym] = known
	}
	s.AbsentWithdrawn = absent
	grown := slices.DeleteFunc(m.listGrownPatients(), s.isWithdrawn)
	returned = slices.Concat(returned, m.findRelatedIDs(grown), m.findMovedRecords(grown, moved), m.findChangedRecords(newlyAbsent))
	if slices.ContainsFunc(grown, func(patient uint64) bool { return m.previousCounts[patient] == 0 }) {
		returned = append(returned, m.findDistinctiveRecords()...)
	}
	for _, pseudonym := range returned {
		if indexes := m.courseIndexes[s.Aliases.Resolve(pseudonym)]; indexes != nil && !s.isWithdrawn(pseudonym) {
			returnedIndexes = append(returnedIndexes, indexes[0])
		}
	}
	slices.Sort(returnedIndexes)
	return m.listKeptCourses(), slices.Compact(returnedIndexes)
}

func (m *patientMatcher) listKeptCourses() []cohort.Course {
	isExcluded, kept := make([]bool, len(m.courses)), make([]cohort.Course, 0, len(m.courses))
	for _, pseudonym := range m.stored.Withdrawn {
		for _, index := range m.courseIndexes[pseudonym] {
			isExcluded[index] = true
		}
	}
	for index := range m.courses {
		if !isExcluded[index] {
			kept = append(kept, m.courses[index])
		}
	}
	return kept
}

// findMovedRecords returns the candidates who have a whole record that is no longer under its withdrawn id.
func (m *patientMatcher) findMovedRecords(candidates []uint64, moved signatureIndex) (found []uint64) {
	if len(moved) == 0 {
		return nil
	}
	for _, candidate := range candidates {
		for _, pseudonym := range moved.listSubsets(m.signer.computeSuperset(m.listCourses(candidate))) {
			// The version is stored only if the operator confirms that this is another
			// patient, and the signature is then too common to recognize anyone.
			m.stored.WithdrawnSignatures[pseudonym], found = nil, append(found, candidate)
		}
	}
	return found
}

// findChangedRecords finds a record that was corrected, or is read differently, in the import that replaces its id.
// It returns each new or grown patient who alone has at least half of one of signatures.
func (m *patientMatcher) findChangedRecords(signatures map[uint64]signature) (found []uint64) {
	if len(signatures) == 0 {
		return nil
	}
	finder := newHolderFinder(signatures)
	for patient := range m.courseIndexes {
		finder.addPatient(patient, m.signer.computeSuperset(m.listCourses(patient)))
	}
	for _, patients := range finder.holders {
		if len(patients) == 1 && len(m.courseIndexes[patients[0]]) > m.previousCounts[patients[0]] {
			found = append(found, patients[0])
		}
	}
	return found
}

// findRelatedIDs returns the new candidates whose id differs from an exported withdrawn one only in punctuation, letter case
// or leading zeros. With that patient's whole record, it may also differ in the position of punctuation, or in a prefix or suffix.
func (m *patientMatcher) findRelatedIDs(candidates []uint64) (found []uint64) {
	listForms := func(patient uint64) (normalized, joined string, stripped []string) {
		normalized = cohort.NormalizeID(m.courses[m.courseIndexes[patient][0]].PatientID)
		return normalized, strings.ReplaceAll(normalized, " ", ""), cohort.ListIDsWithoutAffix(normalized)
	}
	byNormalized, byJoined, byStripped := map[string][]uint64{}, map[string][]uint64{}, map[string][]uint64{}
	for _, patient := range m.stored.Withdrawn {
		if m.courseIndexes[patient] == nil {
			continue
		}
		normalized, joined, stripped := listForms(patient)
		byNormalized[normalized], byJoined[joined] = append(byNormalized[normalized], patient), append(byJoined[joined], patient)
		for _, id := range stripped {
			byStripped[id] = append(byStripped[id], patient)
		}
	}
	for _, candidate := range candidates {
		if m.previousCounts[candidate] > 0 {
			continue
		}
		normalized, joined, stripped := listForms(candidate)
		related := slices.Concat(byJoined[joined], byStripped[normalized])
		for _, id := range stripped {
			related = append(related, byNormalized[id]...)
		}
		hasRecordOf := func(patient uint64) bool {
			known := m.stored.WithdrawnSignatures[patient]
			return len(known) > 0 && known.isSubsetOf(m.signer.computeSignature(m.listCourses(candidate)))
		}
		if byNormalized[normalized] != nil || slices.ContainsFunc(related, hasRecordOf) {
			found = append(found, candidate)
		}
	}
	return found
}

// ListReturnedCourses returns the index in BuildInput.Courses of the first course of each patient who may be a withdrawn one
// under another id. Only the result of Build has any. Such a version must not be stored without the operator's confirmation.
func (v *Version) ListReturnedCourses() []int { return v.stored.returnedIndexes }

// CountExportedWithdrawn returns the number of withdrawn patients whose courses the last export had.
func (v *Version) CountExportedWithdrawn() (count int) {
	for pseudonym, known := range v.stored.WithdrawnSignatures {
		if len(known) > 0 && v.stored.Aliases.Resolve(pseudonym) == pseudonym && !containsSorted(v.stored.AbsentWithdrawn, pseudonym) {
			count++
		}
	}
	return count
}
