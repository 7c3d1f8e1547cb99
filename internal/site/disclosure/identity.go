package disclosure

import (
	"cmp"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// A patient keeps the pseudonym and the index of their first id. A later id becomes an alias only if the hospital declares the merge.

// listAllPseudonyms returns, sorted, every pseudonym of the patients who have one of pseudonyms.
func (s *storedVersion) listAllPseudonyms(pseudonyms []uint64) []uint64 {
	all := make([]uint64, len(pseudonyms))
	for index, pseudonym := range pseudonyms {
		all[index] = s.Aliases.Resolve(pseudonym)
	}
	slices.Sort(all)
	patients := all
	for alias, patient := range s.Aliases {
		if containsSorted(patients, patient) {
			all = append(all, alias)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// ListAllPseudonyms returns, sorted, the pseudonym of every id of the patients who have one of pseudonyms.
func (v *Version) ListAllPseudonyms(pseudonyms ...uint64) []uint64 {
	return v.stored.listAllPseudonyms(pseudonyms)
}

// CountWithdrawnAliases returns by how many ListWithdrawn exceeds the number of withdrawn patients.
func (v *Version) CountWithdrawnAliases() (count int) {
	for alias := range v.stored.Aliases {
		if v.stored.isWithdrawn(alias) {
			count++
		}
	}
	return count
}

// NewKnownPredicate returns a function that reports whether the version, or one that it was built on, has held a patient.
func (v *Version) NewKnownPredicate() func(pseudonym uint64) bool {
	courseCounts := mapCourseCounts(v.stored.Table)
	return func(pseudonym uint64) bool {
		_, isKnown := courseCounts[v.stored.Aliases.Resolve(pseudonym)]
		return isKnown
	}
}

// mapCourseCounts returns Table.CourseCounts by pseudonym. table can be nil.
func mapCourseCounts(table *cohort.Table) map[uint64]int {
	table = cmp.Or(table, &cohort.Table{})
	courseCounts := make(map[uint64]int, len(table.Pseudonyms))
	for patient, pseudonym := range table.Pseudonyms {
		courseCounts[pseudonym] = int(table.CourseCounts[patient])
	}
	return courseCounts
}

// patientMatcher matches the patients of an export with those of the previous version, and records the result in stored.
type patientMatcher struct {
	stored        *storedVersion
	fingerprinter *fingerprinter
	courses       []cohort.Course
	// courseIndexes and previousCounts are keyed by the pseudonym of a patient, never by an alias.
	courseIndexes  map[uint64][]int
	previousCounts map[uint64]int
	// links holds the merges and splits of this import.
	links []pseudonymLink
	check IdentityCheck
}

// newPatientMatcher applies input.MergedIDs. previous can be nil.
func newPatientMatcher(stored *storedVersion, input *BuildInput, previous *cohort.Table) *patientMatcher {
	m := &patientMatcher{
		stored: stored, fingerprinter: newFingerprinter(input.Key, input.Definition), courses: input.Courses,
		previousCounts: mapCourseCounts(previous),
	}
	m.fingerprinter.setCurrentCodes(stored.CurrentCodes)
	m.mergePatients(input.MergedIDs)
	stored.Withdrawn = stored.listAllPseudonyms(stored.Withdrawn)
	m.groupCourses(input.MergedIDs)
	return m
}

// mergePatients keeps, of each two pseudonyms, the one with more earlier courses, so that the fewest releases change.
func (m *patientMatcher) mergePatients(mergedIDs map[string]string) {
	aliases := m.stored.Aliases
	getRank := func(pseudonym uint64) int {
		if courseCount, isKnown := m.previousCounts[pseudonym]; isKnown {
			return courseCount
		}
		return -1
	}
	for _, mergedID := range slices.Sorted(maps.Keys(mergedIDs)) {
		alias, patient := aliases.Resolve(m.fingerprinter.hasher.GetPseudonym(mergedID)), aliases.Resolve(m.fingerprinter.hasher.GetPseudonym(mergedIDs[mergedID]))
		if getRank(alias) > getRank(patient) {
			alias, patient = patient, alias
		}
		if alias != patient {
			aliases[alias], m.links = patient, append(m.links, pseudonymLink{alias, patient})
		}
	}
	for alias := range aliases {
		aliases[alias] = aliases.Resolve(alias)
	}
	for index, link := range m.links {
		m.links[index].successor = aliases[link.predecessor]
	}
}

// checkIdentities sets m.check. previous holds the courses of the previous version.
func (m *patientMatcher) checkIdentities(declared Declarations, previous *cohort.Source) {
	removedSums, candidates := m.listRemovedSums(m.checkDeclarations(declared), previous), m.listCandidates()
	for _, patient := range slices.Concat(m.findRelatedIDs(candidates), m.findSimilarRecords(candidates, removedSums)) {
		m.check.SimilarIndexes = append(m.check.SimilarIndexes, m.courseIndexes[patient][0])
	}
	slices.Sort(m.check.SimilarIndexes)
	m.check.SimilarIndexes = slices.Compact(m.check.SimilarIndexes)
}

// groupCourses sets courseIndexes. Two ids that have courses and no link are two patients, as after a merge was undone.
// Each of mergedIDs then belongs to the one for which the export declares it.
func (m *patientMatcher) groupCourses(mergedIDs map[string]string) {
	m.courseIndexes = make(map[uint64][]int, len(m.previousCounts))
	var pseudonym uint64
	for index := range m.courses {
		if patientID := m.courses[index].PatientID; index == 0 || patientID != m.courses[index-1].PatientID {
			pseudonym = m.fingerprinter.hasher.GetPseudonym(patientID)
		}
		m.courseIndexes[pseudonym] = append(m.courseIndexes[pseudonym], index)
	}
	declared := make(map[uint64]uint64, len(mergedIDs))
	for mergedID, patientID := range mergedIDs {
		declared[m.fingerprinter.hasher.GetPseudonym(mergedID)] = m.fingerprinter.hasher.GetPseudonym(patientID)
	}
	for merged, exported := range declared {
		if patient, isAlias := m.stored.Aliases[exported]; isAlias && patient == merged && m.courseIndexes[merged] == nil && m.courseIndexes[exported] != nil {
			m.addAlias(exported, merged)
		}
	}
	for _, alias := range slices.Sorted(maps.Keys(m.stored.Aliases)) {
		switch patient := m.stored.Aliases[alias]; {
		case m.courseIndexes[alias] == nil:
		case m.courseIndexes[patient] == nil:
			m.addAlias(alias, patient)
		default:
			delete(m.stored.Aliases, alias)
			m.links = append(m.links, pseudonymLink{patient, alias})
		}
	}
	for merged, exported := range declared {
		if _, isAlias := m.stored.Aliases[merged]; isAlias && merged != m.stored.Aliases.Resolve(exported) {
			m.stored.Aliases[merged] = m.stored.Aliases.Resolve(exported)
		}
	}
}

// addAlias gives the exported courses of alias to patient, who has none.
func (m *patientMatcher) addAlias(alias, patient uint64) {
	m.stored.Aliases[alias], m.courseIndexes[patient] = patient, m.courseIndexes[alias]
	delete(m.courseIndexes, alias)
}

func (m *patientMatcher) listCourses(patient uint64) []cohort.Course {
	courses := make([]cohort.Course, len(m.courseIndexes[patient]))
	for position, index := range m.courseIndexes[patient] {
		courses[position] = m.courses[index]
	}
	return courses
}

// listCandidates returns, in any order, the patients who are not withdrawn, and are new or have gained courses.
func (m *patientMatcher) listCandidates() (patients []uint64) {
	for patient, indexes := range m.courseIndexes {
		if len(indexes) > m.previousCounts[patient] && !m.stored.isWithdrawn(patient) {
			patients = append(patients, patient)
		}
	}
	return patients
}
