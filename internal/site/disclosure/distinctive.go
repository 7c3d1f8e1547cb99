package disclosure

import "sync"

// findDistinctiveRecords returns the new patients who have the whole record of a withdrawn one, or, if the export lacks
// that patient, half of it with a term that nobody else has. Different patients often have equal records, so the
// shared part must be longer than every record that two other patients of the export have in common.
// A part of a record must also be longer than every such part that two of them share.
func (m *patientMatcher) findDistinctiveRecords() (found []uint64) {
	s := m.stored
	isWithdrawnSum, holdersByHash := map[uint64]bool{}, map[uint64][]uint64{}
	for _, known := range s.WithdrawnSignatures {
		isWithdrawnSum[known.computeSum()] = len(known) > 0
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
			if holders := holdersByHash[hash]; len(s.AbsentWithdrawn) > 0 && len(holders) < 3 {
				holdersByHash[hash] = append(holders, patient)
			}
		}
	}
	getMaxPartLength := sync.OnceValue(func() int { return m.computeMaxPartLength(holdersByHash) })
	for _, pseudonym := range s.AbsentWithdrawn {
		known, isCompared := s.WithdrawnSignatures[pseudonym], map[uint64]bool{}
		for _, hash := range known {
			if holders := holdersByHash[hash]; len(holders) == 1 && !isCompared[holders[0]] && m.previousCounts[holders[0]] == 0 {
				patient := holders[0]
				isCompared[patient] = true
				count := known.countShared(m.signer.computeSignature(m.listCourses(patient)))
				if count == len(known) || 2*count >= len(known) && count > getMaxPartLength() {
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

// computeMaxPartLength returns the most hashes that two patients share, if these are at least half of the record of one
// of them and include a hash that nobody else has. holdersByHash lists up to three patients for each hash.
func (m *patientMatcher) computeMaxPartLength(holdersByHash map[uint64][]uint64) (maxLength int) {
	records, isCompared := map[uint64]signature{}, map[[2]uint64]bool{}
	for _, holders := range holdersByHash {
		if len(holders) != 2 || isCompared[[2]uint64(holders)] {
			continue
		}
		isCompared[[2]uint64(holders)] = true
		for _, patient := range holders {
			if records[patient] == nil {
				records[patient] = m.signer.computeSignature(m.listCourses(patient))
			}
		}
		shorter, longer := records[holders[0]], records[holders[1]]
		if len(shorter) > len(longer) {
			shorter, longer = longer, shorter
		}
		if count := shorter.countShared(longer); 2*count >= len(shorter) {
			maxLength = max(maxLength, count)
		}
	}
	return maxLength
}
