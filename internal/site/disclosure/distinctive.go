package disclosure

// findDistinctiveRecords returns the new patients who have the whole record of a withdrawn one, or, if the export lacks
// that patient, half of it with a term that nobody else has. Different patients often have equal records, so the
// shared part must be longer than every record that two other patients of the export have in common.
func (m *patientMatcher) findDistinctiveRecords() (found []uint64) {
	s := m.stored
	isWithdrawnSum, holdersByHash := map[uint64]bool{}, map[uint64][]uint64{}
	for _, known := range s.WithdrawnSignatures {
		isWithdrawnSum[known.computeSum()] = len(known) > 0
	}
	for _, pseudonym := range s.AbsentWithdrawn {
		for _, hash := range s.WithdrawnSignatures[pseudonym] {
			holdersByHash[hash] = nil
		}
	}
	sharedCounts, isSeen, maxCommonLength := map[uint64]int{}, make(map[uint64]bool, len(m.courseIndexes)), 0
	for patient := range m.courseIndexes {
		if s.isWithdrawn(patient) {
			continue
		}
		record := m.signer.computeSignature(m.listCourses(patient))
		sum := record.computeSum()
		if isSeen[sum] {
			maxCommonLength = max(maxCommonLength, len(record))
		}
		if isSeen[sum] = true; isWithdrawnSum[sum] {
			sharedCounts[patient] = len(record)
		}
		for _, hash := range record {
			if holders, isListed := holdersByHash[hash]; isListed && len(holders) < 2 {
				holdersByHash[hash] = append(holders, patient)
			}
		}
	}
	for _, pseudonym := range s.AbsentWithdrawn {
		known, isCompared := s.WithdrawnSignatures[pseudonym], map[uint64]bool{}
		for _, hash := range known {
			if holders := holdersByHash[hash]; len(holders) == 1 && !isCompared[holders[0]] && m.previousCounts[holders[0]] == 0 {
				patient := holders[0]
				isCompared[patient] = true
				if count := known.countShared(m.signer.computeSignature(m.listCourses(patient))); 2*count >= len(known) {
					sharedCounts[patient] = max(sharedCounts[patient], count)
				}
			}
		}
	}
	for patient, count := range sharedCounts {
		if count > maxCommonLength && m.previousCounts[patient] == 0 {
			found = append(found, patient)
		}
	}
	return found
}
