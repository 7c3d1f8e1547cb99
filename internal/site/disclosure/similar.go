package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// findSimilarRecords is the check of the declarations. It returns each of candidates who alone has the whole record of a withdrawn
// patient, or exactly one whose sum is in removedSums. Different patients often have equal records, so a record counts only if it is longer
// than every record that two patients of the export have in common. The result stops an import, and never links two ids.
func (m *patientMatcher) findSimilarRecords(candidates []uint64, removedSums map[uint64]bool) (found []uint64) {
	s := m.stored
	if len(candidates) == 0 || len(s.Withdrawn)+len(removedSums) == 0 {
		return nil
	}
	// A record that has left its withdrawn id can have grown since. While the id has it, only an equal record is a copy.
	moved, isWithdrawnSum := fingerprintIndex{}, map[uint64]bool{}
	for pseudonym, record := range s.WithdrawnSignatures {
		if record.isSubsetOf(m.fingerprinter.computeSuperset(m.listCourses(s.Aliases.Resolve(pseudonym)))) {
			isWithdrawnSum[record.computeSum()] = true
		} else {
			moved.addFingerprint(pseudonym, record)
		}
	}
	for _, pseudonym := range s.Withdrawn { // The export can be the first to have the id, or its whole record.
		if courses := m.listCourses(pseudonym); len(courses) > 0 {
			isWithdrawnSum[m.fingerprinter.computeFingerprint(courses).computeSum()] = true
		}
	}
	isCopy := func(courses []cohort.Course) bool {
		sum := m.fingerprinter.computeFingerprint(courses).computeSum()
		return isWithdrawnSum[sum] || removedSums[sum]
	}
	holdersByOwner, sharedLengths, isSeen, maxCommonLength := map[uint64][]uint64{}, map[uint64]int{}, make(map[uint64]bool, len(m.courseIndexes)), 0
	for patient := range m.courseIndexes {
		if s.isWithdrawn(patient) {
			continue
		}
		courses := m.listCourses(patient)
		record := m.fingerprinter.computeFingerprint(courses)
		sum := record.computeSum()
		if isSeen[sum] {
			maxCommonLength = max(maxCommonLength, len(record))
		}
		isSeen[sum] = true
		if m.previousCounts[patient] == 0 && slices.ContainsFunc(m.fingerprinter.listVariants(courses), isCopy) {
			sharedLengths[patient] = len(record)
		}
		if len(moved) == 0 {
			continue
		}
		for _, owner := range moved.listSubsets(m.fingerprinter.computeSuperset(courses)) {
			holdersByOwner[owner] = append(holdersByOwner[owner], patient)
			if len(holdersByOwner[owner]) > 1 { // This keeps the time linear if many owners have a common record.
				delete(moved[s.WithdrawnSignatures[owner][0]], owner)
			}
		}
	}
	for owner, holders := range holdersByOwner {
		if length := len(s.WithdrawnSignatures[owner]); len(holders) == 1 && length > maxCommonLength {
			// The version is stored only if the holder is another patient, and the record then identifies nobody.
			sharedLengths[holders[0]], s.WithdrawnSignatures[owner] = length, nil
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(patient uint64) bool { return sharedLengths[patient] <= maxCommonLength })
}

// listRemovedSums returns the sums of the records that removed, which is sorted, have in previous, and those that earlier releases stored.
func (m *patientMatcher) listRemovedSums(removed []uint64, previous *cohort.Source) map[uint64]bool {
	sums := map[uint64]bool{}
	for sum, patient := range m.stored.RemovedRecords {
		if m.courseIndexes[m.stored.Aliases.Resolve(patient)] == nil {
			sums[sum] = true
		}
	}
	if len(removed) == 0 {
		return sums
	}
	for patient, courses := range previous.ListPatients() {
		if containsSorted(removed, patient) {
			sums[m.fingerprinter.computeFingerprint(courses).computeSum()] = true
		}
	}
	return sums
}
