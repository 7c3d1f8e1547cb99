package synth

import (
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/site/cohort"
)

// ListCourses returns the site's export of the given month as an import reads it from the case file.
func (site *Site) ListCourses(month int) []cohort.Course {
	var courses []cohort.Course
	for patient := range site.generatePatients(month) {
		patientID, biomarkers := "P"+strconv.Itoa(patient.Number), slices.Clone(patient.Biomarkers)
		for _, course := range patient.Courses {
			courses = append(courses, cohort.Course{
				PatientID: patientID, CancerType: patient.CancerType, Stage: patient.Stage, Line: course.Line,
				Therapy: course.Therapy, Outcomes: cohort.Outcomes{cohort.NewOutcome(course.Outcome == "CR" || course.Outcome == "PR")}, Biomarkers: biomarkers,
			})
		}
	}
	return courses
}
