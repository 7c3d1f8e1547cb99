package disclosure

import (
	"maps"
	"slices"
)

// A site sees that an id has left the export, but not whether the patient continues under another one.
// The guard and a withdrawal both depend on that, so the hospital declares it as soon as another id could be the patient.

// Declarations holds what an export and its mapping state about the ids without courses.
type Declarations struct {
	// DeletedIDs have left the export without another id.
	DeletedIDs []string
	// UncountedIDs are still in the export.
	UncountedIDs []string
	// AreRemovalsConfirmed declares every vanished id as deleted, except those of withdrawn patients.
	AreRemovalsConfirmed bool
}

// IdentityCheck lists what the operator must declare or confirm before a version is stored. The version assumes that no two of these ids are one patient.
type IdentityCheck struct {
	// Undeclared holds the sorted pseudonyms of the vanished patients who may have another id now. UndeclaredWithdrawnCount counts the withdrawn ones instead.
	Undeclared               []uint64
	UndeclaredWithdrawnCount int
	// SimilarIndexes holds the sorted index in BuildInput.Courses of the first course of each patient who resembles a withdrawn or removed one.
	SimilarIndexes []int
	// AbsentCount is the number of patients of the previous version who have left the export without a declaration, and have no other id yet.
	AbsentCount int
}

// listVanished returns the patients without courses who had some since their last declaration.
// A value is set if an earlier import may already have given the patient another id.
func (m *patientMatcher) listVanished() map[uint64]bool {
	s, mayHaveOtherID := m.stored, map[uint64]bool{}
	addPatient := func(pseudonym uint64, value bool) {
		if patient := s.Aliases.Resolve(pseudonym); m.courseIndexes[patient] == nil {
			mayHaveOtherID[patient] = value
		}
	}
	for _, pseudonym := range s.Withdrawn {
		record, isTraced := s.WithdrawnSignatures[pseudonym]
		_, wasImported := m.previousCounts[pseudonym]
		if len(record) > 0 && !containsSorted(s.AbsentWithdrawn, pseudonym) {
			addPatient(pseudonym, false)
		} else if !isTraced && wasImported && s.Aliases.Resolve(pseudonym) == pseudonym {
			addPatient(pseudonym, true)
		}
	}
	for _, pseudonym := range s.Undeclared {
		addPatient(pseudonym, false)
	}
	for pseudonym, courseCount := range m.previousCounts {
		if courseCount > 0 {
			addPatient(pseudonym, false)
		}
	}
	return mayHaveOtherID
}

// checkDeclarations sets m.check, and keeps the patients who need no declaration yet in m.stored.Undeclared.
// It returns the patients whom only declared.AreRemovalsConfirmed covers.
func (m *patientMatcher) checkDeclarations(declared Declarations) (confirmed []uint64) {
	s, vanished := m.stored, m.listVanished()
	s.Undeclared = nil
	if len(vanished) == 0 {
		return nil
	}
	isDeleted, isUncounted, hasCandidate := m.newPatientSet(declared.DeletedIDs), m.newPatientSet(declared.UncountedIDs), len(m.listCandidates()) > 0
	for _, patient := range slices.Sorted(maps.Keys(vanished)) {
		switch mayHaveOtherID := hasCandidate || vanished[patient]; {
		case isDeleted[patient]:
		case declared.AreRemovalsConfirmed && !s.isWithdrawn(patient) && !isUncounted[patient]:
			confirmed = append(confirmed, patient)
		case isUncounted[patient] || !mayHaveOtherID:
			s.Undeclared = append(s.Undeclared, patient)
			if !isUncounted[patient] && m.previousCounts[patient] > 0 {
				m.check.AbsentCount++
			}
		case s.isWithdrawn(patient):
			m.check.UndeclaredWithdrawnCount++
		default:
			m.check.Undeclared = append(m.check.Undeclared, patient)
		}
	}
	return confirmed
}

func (m *patientMatcher) newPatientSet(patientIDs []string) map[uint64]bool {
	isMember := make(map[uint64]bool, len(patientIDs))
	for _, patientID := range patientIDs {
		isMember[m.stored.Aliases.Resolve(m.fingerprinter.hasher.GetPseudonym(patientID))] = true
	}
	return isMember
}
