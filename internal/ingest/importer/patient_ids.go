package importer

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// deletedKeyword replaces the new id in a declaration, if the patient has no other id.
const deletedKeyword = "deleted"

// declarePatient records what became of patientID: target is its new id, or deletedKeyword.
func (r *Result) declarePatient(patientID, target string) error {
	patientID, target = strings.Clone(norm.NFC.String(strings.TrimSpace(patientID))), strings.Clone(norm.NFC.String(strings.TrimSpace(target)))
	earlier, isMerged := r.MergedPatientIDs[patientID]
	switch {
	case isPlaceholderID(patientID) || isPlaceholderID(target) || patientID == target:
	case strings.EqualFold(target, deletedKeyword):
		r.DeletedPatientIDs = append(r.DeletedPatientIDs, patientID)
	case roundedNumberPattern.MatchString(target):
		return errRoundedID
	case isMerged && earlier != target:
		return errors.New("the id is merged into two different ids")
	case r.MergedPatientIDs == nil:
		r.MergedPatientIDs = map[string]string{patientID: target}
	default:
		r.MergedPatientIDs[patientID] = target
	}
	return nil
}

// declarePatients records the entries of [patients].
func (r *Result) declarePatients(targets map[string]string) {
	for _, patientID := range slices.Sorted(maps.Keys(targets)) {
		if err := r.declarePatient(patientID, targets[patientID]); err != nil {
			r.addError("[patients]", err.Error())
		}
	}
}

// maxMergeDepth bounds a chain of merges. countPatients reports a longer one, and a cycle.
const maxMergeDepth = 100

// resolvePatientID returns the id at the end of the chain of merges from patientID.
func (r *Result) resolvePatientID(patientID string) string {
	for depth := 0; depth < maxMergeDepth && r.MergedPatientIDs[patientID] != ""; depth++ {
		patientID = r.MergedPatientIDs[patientID]
	}
	return patientID
}

// countPatients sets PatientCount, and reduces UncountedPatientIDs to the distinct ids without a course.
func (r *Result) countPatients() {
	hasCourse := make(map[string]bool, len(r.Courses)*2/3)
	for index := range r.Courses {
		if id := r.Courses[index].PatientID; index == 0 || id != r.Courses[index-1].PatientID {
			hasCourse[id] = true
		}
	}
	r.PatientCount = len(hasCourse)
	r.UncountedPatientIDs = slices.DeleteFunc(r.UncountedPatientIDs, func(id string) bool { return id == "" || hasCourse[id] })
	slices.Sort(r.UncountedPatientIDs)
	r.UncountedPatientIDs = slices.Compact(r.UncountedPatientIDs)
	for id := range hasCourse {
		if integer, isDecimal := strings.CutSuffix(id, ".0"); isDecimal && hasCourse[integer] {
			r.addError("export", "some ids occur both with and without .0 at the end, as after a conversion to decimal numbers; export patient_id as text")
			break
		}
	}
	for id := range r.MergedPatientIDs {
		if hasCourse[id] {
			r.addError("export", "an id is declared as merged but still has its own courses; check [patients] and merged_into for a cycle, or link the two FHIR Patients")
			return
		}
	}
}
