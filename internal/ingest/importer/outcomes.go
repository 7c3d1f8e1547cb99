package importer

import (
	"fmt"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

var (
	responseIndex        = profile.EndpointResponse.Index()
	noNextTreatmentIndex = profile.EndpointNoNextTreatment.Index()
	aliveIndex           = profile.EndpointAlive.Index()
)

// validateDate returns the calendar date, or notes why it is unknown instead. birth can be unknown.
func (r *Result) validateDate(location string, date, birth timeline.Date) timeline.Date {
	if r.isImplausible(date, birth) {
		r.addNote(location, reasonImplausibleDate)
		return timeline.Date{}
	}
	return date
}

func (r *Result) isImplausible(date, birth timeline.Date) bool {
	return date.IsKnown && !date.IsPlausible(birth, r.dates.GetLatestDay(r.today))
}

// completeCourse sets the landmark outcomes of course. It returns the reason for dropping the course, if any.
func (r *Result) completeCourse(course *cohort.Course, followUp timeline.FollowUp, isCalendar bool) (dropReason string) {
	switch {
	case followUp.Death.IsBefore(followUp.Start):
		return "the death precedes the start of the course"
	case len(course.Biomarkers) > cohort.MaxBiomarkerCount:
		return fmt.Sprintf("biomarker count exceeds the limit of %d", cohort.MaxBiomarkerCount)
	}
	if isCalendar && !r.dates.AreShifted {
		followUp.Cutoff = timeline.Date(r.dates.Cutoff)
	}
	var results [profile.EndpointCount]timeline.LandmarkResult
	results[noNextTreatmentIndex], results[aliveIndex] = followUp.DecideNoNextTreatment(), followUp.DecideAlive()
	for index, result := range results {
		if result != timeline.Undecided {
			course.Outcomes[index] = cohort.NewOutcome(result != timeline.Failure)
		}
		if result == timeline.PresumedSuccess {
			r.presumedCounts[index]++
		}
	}
	if course.Outcomes != (cohort.Outcomes{}) {
		return ""
	}
	if followUp.Start.IsKnown {
		return reasonNoEndpoint
	}
	return reasonNotEvaluable
}
