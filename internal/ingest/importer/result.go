package importer

import (
	"errors"
	"fmt"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Reasons for dropping a course, in every format.
const (
	reasonAdjuvant        = "adjuvant course: there is no measurable disease to respond"
	reasonNotEvaluable    = "the outcome is missing or not evaluable"
	reasonNoEndpoint      = "the response is missing or not evaluable, and the dates decide no other endpoint"
	reasonImplausibleDate = "a date is a placeholder, in the future or before the birth; it is read as unknown"
	reasonOtherDrug       = "the mapping places the drug outside the network's therapies"
	reasonIgnoredType     = "the mapping ignores the diagnosis"
)

// Remark is the reason why a part of the export was not imported as written.
type Remark struct {
	// Location is a row of a file, or the "Type/id" of a FHIR resource.
	Location string `json:"location"`
	Reason   string `json:"reason"`
}

// Result is the content of an export.
type Result struct {
	Format string
	// Courses is in file order. Courses can share a Biomarkers slice.
	Courses      []cohort.Course
	PatientCount int
	// Dropped lists every row, course or patient that is not in Courses.
	Dropped []Remark
	// Notes lists the findings that were left out or generalized, and the files that were not read.
	Notes []Remark
	// MissingMappings lists the entries that the mapping file needs.
	MissingMappings []*mapping.MissingError
	// MergedPatientIDs maps each id that the export has merged into another to the id that Courses uses.
	MergedPatientIDs map[string]string

	combinationCounts map[string]int // by therapy
	dates             mapping.Dates
	today             timeline.Date
	// presumedCounts holds the number of successes per endpoint whose follow-up ends before the landmark.
	presumedCounts [profile.EndpointCount]int
	missingKeys    map[[2]string]bool
}

// CheckImportable returns an error unless the result may be published. A missing
// mapping prevents it, because dropping the unmapped rows would bias response rates.
func (r *Result) CheckImportable() error {
	if len(r.MissingMappings) > 0 {
		first := r.MissingMappings[0]
		return fmt.Errorf("the mapping lacks %s, such as [%s] %q", formatCount(len(r.MissingMappings), "key"), first.Table, first.Key)
	}
	// A header without rows states that there are no cases. Another format without courses is more likely a wrong export.
	if len(r.Courses) > 0 || r.Format == FormatCSV && len(r.Dropped) == 0 {
		return nil
	}
	if len(r.Dropped) == 0 {
		return errors.New("the export holds no course")
	}
	return fmt.Errorf("the export holds no usable course: %d dropped, such as %s (%s)", len(r.Dropped), r.Dropped[0].Location, r.Dropped[0].Reason)
}

func (r *Result) addCourse(course cohort.Course, isCombination bool) error {
	if len(r.Courses)+len(r.Dropped) >= cohort.MaxCourseCount {
		return fmt.Errorf("course count exceeds the limit of %d", cohort.MaxCourseCount)
	}
	r.Courses = append(r.Courses, course)
	if isCombination {
		if r.combinationCounts == nil {
			r.combinationCounts = map[string]int{}
		}
		r.combinationCounts[course.Therapy]++
	}
	return nil
}

func (r *Result) addDropped(location, reason string) {
	r.Dropped = append(r.Dropped, Remark{location, reason})
}

func (r *Result) addNote(location, reason string) {
	r.Notes = append(r.Notes, Remark{location, reason})
}

// addMissingMapping records missing once, and returns the reason for dropping a course that needs it.
func (r *Result) addMissingMapping(missing *mapping.MissingError) string {
	if key := [2]string{missing.Table, mapping.Fold(missing.Key)}; !r.missingKeys[key] {
		if r.missingKeys == nil {
			r.missingKeys = map[[2]string]bool{}
		}
		r.missingKeys[key] = true
		r.MissingMappings = append(r.MissingMappings, missing)
	}
	return fmt.Sprintf("the mapping lacks [%s] %q", missing.Table, missing.Key)
}

func (r *Result) countPatients() {
	patientIDs := make(map[string]struct{}, len(r.Courses))
	for index := range r.Courses {
		if id := r.Courses[index].PatientID; index == 0 || id != r.Courses[index-1].PatientID {
			patientIDs[id] = struct{}{}
		}
	}
	r.PatientCount = len(patientIDs)
}
