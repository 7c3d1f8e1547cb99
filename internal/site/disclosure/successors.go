package disclosure

import (
	"cmp"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	// pairingCount is the number of pairings of removed patients with successors from which the guard keeps
	// its distance. A packet with that many successors of one patient has minDistance further patients.
	pairingCount = minDistance + 1
	// maxComparisonCount bounds the candidates that are compared with each removed patient, so that the time is linear.
	maxComparisonCount = 100
)

// pairings holds a patient's successor in each pairing, the likeliest first, or the patient where there is none.
type pairings[Patient uint32 | uint64] [pairingCount]Patient

func repeatSuccessor[Patient uint32 | uint64](successor Patient) (p pairings[Patient]) {
	for pairing := range p {
		p[pairing] = successor
	}
	return p
}

// signedRecord holds the results of computeSignature and computeLineSignature.
type signedRecord struct{ signature, lineSignature signature }

func (s *signer) signRecord(courses []cohort.Course) signedRecord {
	return signedRecord{s.computeSignature(courses), s.computeLineSignature(courses)}
}

// matchLevel says how much of a record another one has.
type matchLevel int

const (
	matchNone matchLevel = iota
	matchHalf
	matchWhole
	matchWholeWithLines
)

// recordMatch is a patient who may be the successor of a recordGroup.
type recordMatch struct {
	patient     uint64
	level       matchLevel
	sharedCount int
}

func (r *signedRecord) compareRecord(patient uint64, other signedRecord) recordMatch {
	sharedCount, sharedLineCount := r.signature.countShared(other.signature), r.lineSignature.countShared(other.lineSignature)
	result := recordMatch{patient, matchNone, sharedCount + sharedLineCount}
	switch {
	case sharedLineCount == len(r.lineSignature):
		result.level = matchWholeWithLines
	case sharedCount == len(r.signature):
		result.level = matchWhole
	case 2*sharedCount >= len(r.signature):
		result.level = matchHalf
	}
	return result
}

// recordGroup holds the removed patients with one line signature, who matched the same profiles.
type recordGroup struct {
	signedRecord
	removed []uint64
	// paired holds the likeliest successors, at most one for each of removed. No other group has them.
	paired []uint64
	// matches holds, best first, the candidates with half of the record or more, except those paired by an equal line signature.
	matches []recordMatch
}

// matchReturnedRecords makes each new id with one of RemovedRecords a successor of that patient.
func (m *patientMatcher) matchReturnedRecords() {
	removed := m.stored.RemovedRecords
	maps.DeleteFunc(removed, func(_, patient uint64) bool { return m.courseIndexes[m.stored.Aliases.Resolve(patient)] != nil })
	if len(removed) == 0 {
		return
	}
	holdersBySum := map[uint64][]uint64{}
	for _, patient := range m.listGrownPatients() {
		if _, isKnown := m.previousCounts[patient]; !isKnown {
			sum := m.signer.computeSignature(m.listCourses(patient)).computeSum()
			holdersBySum[sum] = append(holdersBySum[sum], patient)
		}
	}
	for sum, holders := range holdersBySum {
		if patient, isRemoved := removed[sum]; isRemoved {
			successors := repeatSuccessor(holders[0])
			copy(successors[:], holders)
			m.successors[patient] = successors
			delete(removed, sum)
		}
	}
}

// matchRemovedPatients finds the successors of the patients of previous whom the export lacks. It returns the number that became aliases.
func (m *patientMatcher) matchRemovedPatients(previous *cohort.Source) (aliasCount int) {
	isRemoved := func(patient uint64) bool {
		return m.previousCounts[patient] > 0 && m.courseIndexes[m.stored.Aliases.Resolve(patient)] == nil
	}
	// A withdrawn patient has no previous courses, and so seems to grow in every export.
	grown := slices.DeleteFunc(m.listGrownPatients(), func(patient uint64) bool { return len(m.stored.WithdrawnSignatures[patient]) > 0 })
	if !slices.ContainsFunc(previous.Pseudonyms, isRemoved) {
		return 0
	}
	var groups []*recordGroup
	groupOf, holderCounts := map[uint64]*recordGroup{}, map[uint64]int{}
	for _, s := range m.stored.WithdrawnSignatures {
		holderCounts[s.computeSum()]++
	}
	for patient, courses := range previous.ListPatients() {
		s := m.signer.computeSignature(courses)
		if holderCounts[s.computeSum()]++; isRemoved(patient) && len(s) > 0 {
			lineSignature := m.signer.computeLineSignature(courses)
			group := groupOf[lineSignature.computeSum()]
			if group == nil {
				group = &recordGroup{signedRecord: signedRecord{s, lineSignature}}
				groupOf[lineSignature.computeSum()], groups = group, append(groups, group)
			}
			group.removed = append(group.removed, patient)
		}
	}
	var unpaired []uint64
	for _, patient := range grown {
		group := groupOf[m.signer.computeLineSignature(m.listCourses(patient)).computeSum()]
		if group != nil && len(group.paired) < len(group.removed) {
			group.paired = append(group.paired, patient)
		} else {
			unpaired = append(unpaired, patient)
		}
	}
	m.findMatches(groups, slices.DeleteFunc(unpaired, m.stored.isWithdrawn))
	groups = slices.DeleteFunc(groups, func(group *recordGroup) bool {
		if holderCounts[group.signature.computeSum()] > 1 || !m.isUniquePair(group) {
			group.paired = slices.DeleteFunc(group.paired, m.stored.isWithdrawn)
			return false
		}
		m.addAlias(group.paired[0], group.removed[0])
		// The id is new, so excludeWithdrawn must still compare its record with those of the withdrawn patients.
		m.previousCounts[group.removed[0]] = 0
		aliasCount++
		return true
	})
	for _, group := range groups {
		if sum := group.signature.computeSum(); holderCounts[sum] == 1 {
			m.stored.RemovedRecords[sum] = group.removed[0]
		}
	}
	m.pairGroups(groups)
	for alias := range m.stored.Aliases {
		m.stored.Aliases[alias] = m.stored.Aliases.Resolve(alias)
	}
	m.stored.Withdrawn = m.stored.listAllPseudonyms(m.stored.Withdrawn)
	return aliasCount
}

// isUniquePair reports whether a new id has exactly the record of a group of one patient, and no other candidate has all of it.
func (m *patientMatcher) isUniquePair(group *recordGroup) bool {
	if len(group.paired) != 1 || len(group.matches) > 0 && group.matches[0].level >= matchWhole {
		return false
	}
	_, isKnown := m.previousCounts[group.paired[0]]
	return !isKnown && m.stored.Aliases.Resolve(group.removed[0]) == group.removed[0]
}

// findMatches sets the matches of each group. It compares the holders of the group's rarest hashes first.
func (m *patientMatcher) findMatches(groups []*recordGroup, candidates []uint64) {
	records, holdersByHash := make([]signedRecord, len(candidates)), map[uint64][]int{}
	for index, candidate := range candidates {
		records[index] = m.signer.signRecord(m.listCourses(candidate))
		for _, hash := range slices.Concat(records[index].signature, records[index].lineSignature) {
			holdersByHash[hash] = append(holdersByHash[hash], index)
		}
	}
	lastGroupOf := make([]*recordGroup, len(candidates))
	for _, group := range groups {
		var holderLists [][]int
		for _, hash := range slices.Concat(group.lineSignature, group.signature) {
			if holders := holdersByHash[hash]; holders != nil {
				holderLists = append(holderLists, holders)
			}
		}
		slices.SortStableFunc(holderLists, func(a, b []int) int { return len(a) - len(b) })
		remainingCount := maxComparisonCount * len(group.removed)
		for _, holders := range holderLists {
			for _, index := range holders {
				if remainingCount == 0 {
					break
				} else if lastGroupOf[index] == group {
					continue
				}
				lastGroupOf[index], remainingCount = group, remainingCount-1
				if result := group.compareRecord(candidates[index], records[index]); result.level != matchNone {
					group.matches = append(group.matches, result)
				}
			}
		}
		slices.SortStableFunc(group.matches, func(a, b recordMatch) int { return cmp.Or(cmp.Compare(b.level, a.level), b.sharedCount-a.sharedCount) })
	}
}

// pairGroups sets m.successors. The first pairing gives the best matches to the groups that lack
// successors. The others rotate a group's patients over its further matches, since any of them may be right.
func (m *patientMatcher) pairGroups(groups []*recordGroup) {
	pairedGroupOf := map[uint64]*recordGroup{}
	for level := matchWholeWithLines; level > matchNone; level-- {
		for _, group := range groups {
			for _, match := range group.matches {
				if match.level == level && len(group.paired) < len(group.removed) && pairedGroupOf[match.patient] == nil {
					group.paired, pairedGroupOf[match.patient] = append(group.paired, match.patient), group
				}
			}
		}
	}
	for _, group := range groups {
		candidates := slices.Clone(group.paired)
		for _, match := range group.matches {
			if pairedGroupOf[match.patient] != group && len(candidates) < len(group.paired)+pairingCount-1 {
				candidates = append(candidates, match.patient)
			}
		}
		for index, patient := range group.removed {
			successors := repeatSuccessor(patient)
			for pairing := range successors {
				if position := (index + pairing) % max(len(candidates), len(group.removed)); position < len(group.paired) || pairing > 0 && position < len(candidates) {
					successors[pairing] = candidates[position]
				}
			}
			if successors != repeatSuccessor(patient) {
				m.successors[patient] = successors
			}
		}
	}
}
