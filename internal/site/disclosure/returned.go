package disclosure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// A hospital that merges two records moves a patient's courses to another id, which no withdrawal
// names. So a site keeps a signature of each withdrawn patient, and looks for it in later exports.

// signature is a sorted set of keyed hashes: one for each outcome of a patient's courses, and one
// for each criterion that they meet. A record that has grown has a superset of its earlier signature.
type signature []uint64

func computeSignature(hasher *cohort.Hasher, courses []cohort.Course) signature {
	var s signature
	for _, course := range courses {
		regimen := cmp.Or(course.Therapy, fmt.Sprint(slices.Sorted(slices.Values(course.Drugs))))
		for endpoint, outcome := range course.Outcomes {
			if outcome != cohort.OutcomeUnknown {
				s = append(s, hasher.HashTerm(fmt.Sprintln(course.CancerType, course.Stage, regimen, endpoint, outcome)))
			}
		}
		for _, finding := range course.Biomarkers {
			for _, criterion := range profile.MatchedCriteria(finding) {
				s = append(s, hasher.HashTerm(criterion.String()))
			}
		}
	}
	slices.Sort(s)
	return slices.Compact(s)
}

func (s signature) isSubsetOf(other signature) bool {
	return !slices.ContainsFunc(s, func(hash uint64) bool {
		_, isFound := slices.BinarySearch(other, hash)
		return !isFound
	})
}

func (s *storedVersion) setSignature(hasher *cohort.Hasher, pseudonym uint64, courses []cohort.Course) {
	if computed := computeSignature(hasher, courses); len(computed) > 0 {
		s.WithdrawnSignatures[pseudonym] = computed
	}
}

// excludeWithdrawn returns courses without the withdrawn patients, and updates their signatures.
// It also returns the result of Version.ListReturnedCourses. previous can be nil.
func (s *storedVersion) excludeWithdrawn(courses []cohort.Course, key []byte, previous *cohort.Table) (kept []cohort.Course, returnedIndexes []int) {
	if len(s.Withdrawn) == 0 {
		return courses, nil
	}
	hasher, indexesByPatient := cohort.NewHasher(key), map[uint64][]int{}
	kept = make([]cohort.Course, 0, len(courses))
	for index := range courses {
		pseudonym := hasher.GetPseudonym(courses[index].PatientID)
		if indexesByPatient[pseudonym] = append(indexesByPatient[pseudonym], index); !s.isWithdrawn(pseudonym) {
			kept = append(kept, courses[index])
		}
	}
	selectCourses := func(indexes []int) (selected []cohort.Course) {
		for _, index := range indexes {
			selected = append(selected, courses[index])
		}
		return selected
	}
	absentByFirstHash := map[uint64][]uint64{} // the withdrawn pseudonyms that the export lacks
	for _, pseudonym := range s.Withdrawn {
		if indexes := indexesByPatient[pseudonym]; indexes != nil {
			s.setSignature(hasher, pseudonym, selectCourses(indexes))
			delete(indexesByPatient, pseudonym)
		} else if known := s.WithdrawnSignatures[pseudonym]; known != nil {
			absentByFirstHash[known[0]] = append(absentByFirstHash[known[0]], pseudonym)
		}
	}
	if len(absentByFirstHash) == 0 {
		return kept, nil
	}
	for patient, pseudonym := range previous.Pseudonyms {
		if len(indexesByPatient[pseudonym]) <= int(previous.CourseCounts[patient]) {
			delete(indexesByPatient, pseudonym)
		}
	}
	signatures := maps.Clone(s.WithdrawnSignatures)
	for _, indexes := range indexesByPatient {
		candidate := computeSignature(hasher, selectCourses(indexes))
		for _, hash := range candidate {
			for _, pseudonym := range absentByFirstHash[hash] {
				if signatures[pseudonym].isSubsetOf(candidate) {
					// The version is stored only if the operator confirms that this is another
					// patient, and the signature is then too common to recognize anyone.
					delete(s.WithdrawnSignatures, pseudonym)
					returnedIndexes = append(returnedIndexes, indexes[0])
				}
			}
		}
	}
	slices.Sort(returnedIndexes)
	return kept, slices.Compact(returnedIndexes)
}

// ListReturnedCourses returns the index in BuildInput.Courses of the first course of each patient who
// is new or has gained courses, and has the whole record of a withdrawn patient whose id the export lacks.
// Only the result of Build has any. Such a version must not be stored without the operator's confirmation.
func (v *Version) ListReturnedCourses() []int { return v.stored.returnedIndexes }

// WithdrawMergedIDs extends each withdrawal to the id into which the export has merged the patient.
func (input *BuildInput) WithdrawMergedIDs(survivingIDs map[string]string) {
	withdrawn, hasher := slices.Clone(input.Withdrawn), cohort.NewHasher(input.Key)
	if input.Previous != nil {
		withdrawn = append(withdrawn, input.Previous.stored.Withdrawn...)
	}
	slices.Sort(withdrawn)
	input.Withdrawn = slices.Clip(input.Withdrawn)
	for mergedID, survivingID := range survivingIDs {
		if _, isWithdrawn := slices.BinarySearch(withdrawn, hasher.GetPseudonym(mergedID)); isWithdrawn {
			input.Withdrawn = append(input.Withdrawn, hasher.GetPseudonym(survivingID))
		}
	}
}
