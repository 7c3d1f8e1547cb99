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
	r.hasValidCourse, r.hasRecordedDeath = true, r.hasRecordedDeath || followUp.Death.IsKnown
	if isCalendar {
		followUp.Cutoff = r.dates.GetCutoff()
	}
	var results [profile.EndpointCount]timeline.LandmarkResult
	results[noNextTreatmentIndex], results[aliveIndex] = followUp.DecideNoNextTreatment(), followUp.DecideAlive()
	for index, result := range results {
		if index == responseIndex || r.isEndpointUnrecorded[index] {
			continue
		}
		course.Outcomes[index] = result.GetOutcome()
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

// checkPresumedSuccesses guards the rule that half the follow-up is a success, which also
// counts an unrecorded death as one. journal/course-derivation.md has the thresholds' reasons.
func (r *Result) checkPresumedSuccesses() {
	const maxPercent, minCount, minCountWithoutDeaths = 15, 100, 20
	for index, presumedCount := range r.presumedCounts {
		if presumedCount == 0 || r.dates.AreDeathsComplete {
			continue
		}
		successCount := 0
		for courseIndex := range r.Courses {
			if r.Courses[courseIndex].Outcomes[index] == cohort.OutcomeSuccess {
				successCount++
			}
		}
		if presumedCount*100 <= successCount*maxPercent {
			continue
		}
		reason := fmt.Sprintf("%d of %d successes of %s have their last contact before the landmark, so an unrecorded death would count as a success",
			presumedCount, successCount, profile.Endpoints[index])
		if presumedCount >= minCount || presumedCount >= minCountWithoutDeaths && !r.hasRecordedDeath {
			reason += "; the site withholds this endpoint until [dates] deaths_complete = true in the mapping file confirms that every death is recorded"
			r.isEndpointUnrecorded[index] = true
			for courseIndex := range r.Courses {
				r.Courses[courseIndex].Outcomes[index] = cohort.OutcomeUnknown
			}
		}
		r.addNote("export", reason)
	}
}
