package synth

import (
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// ListCourses returns the site's export of the given month as an import reads it from the case file.
func (site *Site) ListCourses(month int) []cohort.Course {
	var courses []cohort.Course
	for patient := range site.generatePatients(month) {
		patientID, biomarkers := "P"+strconv.Itoa(patient.Number), slices.Clone(patient.Biomarkers)
		var earlierDrugs []string
		for index, course := range patient.Courses {
			drugs, followUp := strings.Split(course.Regimen, "+"), patient.getFollowUp(index)
			ecog := ""
			if course.ECOG != UnknownECOG {
				ecog = profile.GetECOGValue(course.ECOG)
			}
			courses = append(courses, cohort.Course{
				Regimen: slices.Sorted(slices.Values(drugs)), EarlierDrugs: earlierDrugs, ECOG: ecog,
				PatientID: patientID, CancerType: patient.CancerType, Stage: patient.Stage, Line: course.Line,
				Therapy: course.Therapy, Drugs: drugs, IsCombination: len(drugs) > 1, Biomarkers: biomarkers,
				Outcomes: cohort.Outcomes{cohort.NewOutcome(course.isResponse()), followUp.DecideNoNextTreatment().GetOutcome(), followUp.DecideAlive().GetOutcome()},
			})
			if followUp.DecideAlive() != timeline.Undecided {
				courses[len(courses)-1].EventTime = followUp.DecideEventTime()
			}
			earlierDrugs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlierDrugs, drugs))))
		}
	}
	return courses
}

// KeepClassLevel removes from courses what only the profiles with a named dimension need. A site's first
// evidence version then gives the same replies for all other profiles, and builds in a third of the time.
func KeepClassLevel(courses []cohort.Course) []cohort.Course {
	for index := range courses {
		course := &courses[index]
		course.Regimen, course.EarlierDrugs = nil, nil
		if course.ECOG == profile.ECOGLow { // profile.ECOGHigh defines strata.
			course.ECOG = ""
		}
	}
	return courses
}
