package importer

import (
	"cmp"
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

const (
	// maxCutoffExcessDayCount allows for the visits between a cutoff and the day on which the export was made.
	maxCutoffExcessDayCount = 31
	adviceDeathsComplete    = "; the site withholds this endpoint until [dates] deaths_complete = true in the mapping file confirms that every death is recorded"
	hintDeathsComplete      = `true if every death is recorded, also after the last contact; otherwise "unknown"`
)

func (r *Result) isImplausible(date, birth timeline.Date) bool {
	return date.IsKnown && !date.IsPlausible(birth, r.dates.GetLatestDay(r.today))
}

// completeCourse sets the landmark outcomes of course. It returns the index of the course in r.followUps,
// for addCourse, and the reason for dropping the course, if any.
func (r *Result) completeCourse(course *cohort.Course, followUp timeline.FollowUp) (index int32, dropReason string) {
	switch {
	case followUp.Death.IsBefore(followUp.Start):
		return noIndex, "the death precedes the start of the course"
	case len(course.Biomarkers) > cohort.MaxBiomarkerCount:
		return noIndex, fmt.Sprintf("biomarker count exceeds the limit of %d", cohort.MaxBiomarkerCount)
	}
	r.hasValidCourse, r.hasRecordedDeath = true, r.hasRecordedDeath || followUp.Death.IsKnown
	if !r.hasDayOffsets {
		followUp.Cutoff = r.dates.GetCutoff()
		r.datedCount++
		if followUp.Cutoff.AddDays(maxCutoffExcessDayCount).IsBefore(timeline.SelectLater(followUp.Start, timeline.SelectLater(followUp.LastContact, followUp.Death))) {
			r.afterCutoffCount++
		}
	}
	if r.hasCalendar() {
		r.followUps.addDays(&followUp)
	}
	survival, treatment := r.getAscertainment().Apply(followUp)
	index = r.followUps.add(course, &followUp, &survival, &treatment)
	if !r.isEndpointUnrecorded[aliveIndex] {
		course.Outcomes[aliveIndex] = survival.DecideAlive().GetOutcome()
	}
	course.Outcomes[noNextTreatmentIndex] = treatment.DecideNoNextTreatment().GetOutcome()
	if course.Outcomes[aliveIndex] != cohort.OutcomeUnknown && !r.isLifeTableWithheld() {
		course.EventTime = treatment.DecideEventTime()
	}
	if followUp.CanDeathChangeNoNextTreatment() {
		r.deathDependentCount++
	}
	switch {
	case course.Outcomes != cohort.Outcomes{}:
		return index, ""
	case followUp.Start.IsKnown:
		return index, reasonNoEndpoint
	}
	return index, reasonNotEvaluable
}

// hasCalendar reports whether the dates of different patients can be compared.
func (r *Result) hasCalendar() bool { return !r.hasDayOffsets && !r.dates.AreShifted }

// getAscertainment returns the declarations of the mapping. Without a cutoff, the last day of the complete deaths
// is known only after the last course, so today stands for it until checkFollowUp applies that day.
func (r *Result) getAscertainment() timeline.Ascertainment {
	ascertainment := timeline.Ascertainment{Contacts: r.dates.Contacts}
	if bool(r.dates.AreDeathsComplete) && r.hasCalendar() {
		ascertainment.DeathsUntil = r.dates.GetCutoff()
		if r.dates.Contacts != "" {
			ascertainment.DeathsUntil = cmp.Or(ascertainment.DeathsUntil, r.today)
		}
	}
	return ascertainment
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
	r.addDeclarationItem("deaths_complete", hintDeathsComplete)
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
	r.withholdLifeTable()
}

func (r *Result) isLifeTableWithheld() bool {
	return r.isLifeTableBiased || r.isEndpointUnrecorded[aliveIndex] || r.isEndpointUnrecorded[noNextTreatmentIndex]
}

func (r *Result) withholdLifeTable() {
	r.isLifeTableBiased = true
	for index := range r.Courses {
		r.Courses[index].EventTime = cohort.EventTimeUnknown
	}
}
