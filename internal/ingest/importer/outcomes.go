package importer

import (
	"fmt"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

var (
	responseIndex        = profile.EndpointResponse.Index()
	noNextTreatmentIndex = profile.EndpointNoNextTreatment.Index()
	aliveIndex           = profile.EndpointAlive.Index()
)

const (
	// maxPresumedPercent is the share of the successes that short follow-up can reach without a note.
	maxPresumedPercent = 15
	// minUnverifiedCount is the number of courses with short follow-up from which an export without any visit has alive_12m withheld.
	minUnverifiedCount = 20
	// maxCutoffExcessDayCount allows for the visits between a cutoff and the day on which the export was made.
	maxCutoffExcessDayCount = 31
	adviceDeathsComplete    = "; the site withholds this endpoint until [dates] deaths_complete = true in the mapping file confirms that every death is recorded"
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
		r.datedCount++
		if followUp.Cutoff.AddDays(maxCutoffExcessDayCount).IsBefore(timeline.SelectLater(followUp.Start, timeline.SelectLater(followUp.LastContact, followUp.Death))) {
			r.afterCutoffCount++
		}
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
		if index == aliveIndex && result == timeline.Undecided && followUp.IsLostEarly() {
			r.lostCount++
		}
	}
	if followUp.CanDeathChangeNoNextTreatment() {
		r.deathDependentCount++
	}
	if course.Outcomes != (cohort.Outcomes{}) {
		return ""
	}
	if followUp.Start.IsKnown {
		return reasonNoEndpoint
	}
	return reasonNotEvaluable
}

// CheckCutoff returns an error if the export has grown past the mapping's cutoff, which withholds the landmark outcomes of its later courses.
func (r *Result) CheckCutoff() error {
	const minCount, maxPercent = 3, 1
	if r.afterCutoffCount < minCount || 100*r.afterCutoffCount <= maxPercent*r.datedCount {
		return nil
	}
	return fmt.Errorf("[dates] cutoff in the mapping file is %s, but %d of %d courses have a start, contact or death over %d days later; set it to the export's last day",
		r.dates.Cutoff, r.afterCutoffCount, r.datedCount, maxCutoffExcessDayCount)
}

// checkPresumedSuccesses guards the rule that half the follow-up is a success, which also
// counts an unrecorded death as one. journal/course-derivation.md has the thresholds' reasons.
func (r *Result) checkPresumedSuccesses() {
	const minCount = 100
	r.checkAbsentDeaths()
	for index, presumedCount := range r.presumedCounts {
		if presumedCount == 0 || bool(r.dates.AreDeathsComplete) || r.isEndpointUnrecorded[index] {
			continue
		}
		successCount := r.countSuccesses(index)
		if presumedCount*100 <= successCount*maxPresumedPercent {
			continue
		}
		reason := fmt.Sprintf("%d of %d successes of %s have their last contact before the landmark, so an unrecorded death would count as a success",
			presumedCount, successCount, profile.Endpoints[index])
		if presumedCount >= minCount {
			r.withholdEndpoint(index)
			reason += adviceDeathsComplete
		}
		r.addNote("export", reason)
	}
}

// checkAbsentDeaths withholds each endpoint that an omitted death can change, if the export neither shows a death nor declares that it would.
func (r *Result) checkAbsentDeaths() {
	if r.hasRecordedDeath || bool(r.dates.AreDeathsComplete) {
		return
	}
	if r.countSuccesses(aliveIndex) > 0 {
		r.withholdUntilDeclared(aliveIndex, fmt.Sprintf("the export has no death, so %s would have only successes", profile.EndpointAlive))
	}
	if r.deathDependentCount > 0 && r.countSuccesses(noNextTreatmentIndex) > 0 {
		r.withholdUntilDeclared(noNextTreatmentIndex, fmt.Sprintf(
			"the export has no death, and an omitted death would be a failure of %s in %s with the last contact before the landmark",
			profile.EndpointNoNextTreatment, formatCount(r.deathDependentCount, "course")))
	}
}

func (r *Result) withholdUntilDeclared(endpointIndex int, reason string) {
	r.withholdEndpoint(endpointIndex)
	r.addNote("export", reason+adviceDeathsComplete)
	hint := `true if the export would show every death, and none has occurred; otherwise "unknown"`
	r.Review.Add(&review.Item{Table: "dates", Key: "deaths_complete", Hint: hint}, "export", "")
}

// checkAbsentVisits guards alive_12m in an export that has deaths but lacks visits, so that mostly the dead have an outcome.
// unvisitedCount is the number of courses with too little follow-up whose patient has no Encounter.
func (r *Result) checkAbsentVisits(unvisitedCount int) {
	if !r.hasRecordedDeath || unvisitedCount <= r.countSuccesses(aliveIndex) {
		return
	}
	reason := fmt.Sprintf("the export has no Encounter for the patients of %s, whose follow-up is too short for %s, which leaves mostly deaths; export the Encounters too",
		formatCount(unvisitedCount, "course"), profile.EndpointAlive)
	if unvisitedCount >= minUnverifiedCount {
		r.withholdEndpoint(aliveIndex)
		reason += ". Until then the site withholds this endpoint"
	}
	r.addNote("export", reason)
}

func (r *Result) countSuccesses(endpointIndex int) (successCount int) {
	for index := range r.Courses {
		if r.Courses[index].Outcomes[endpointIndex] == cohort.OutcomeSuccess {
			successCount++
		}
	}
	return successCount
}

func (r *Result) withholdEndpoint(endpointIndex int) {
	r.isEndpointUnrecorded[endpointIndex] = true
	for index := range r.Courses {
		r.Courses[index].Outcomes[endpointIndex] = cohort.OutcomeUnknown
	}
}
