package synth

import (
	"math/rand/v2"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// Mean durations in days. A response lengthens the treatment, so the endpoints correlate.
const (
	minTreatmentDuration     = 30
	meanResponderDuration    = 420
	meanNonResponderDuration = 150
	meanSurvivalAfterTherapy = 200
	maxFollowUp              = 4000 // after the start of the last course, uniform
	lostToFollowUpShare      = 0.5  // these patients' last contact does not advance with the refreshes
	lateReportShare          = 0.08
	maxFirstStartDay         = 90 // after the diagnosis
	daysPerMonth             = 30
)

// drawFollowUp gives the courses of patient their regimens and days, as exported in month.
// It consumes the same random values for every month.
func drawFollowUp(patient *Patient, month int, random *rand.Rand) {
	day := random.Int32N(maxFirstStartDay)
	for index := range patient.Courses {
		course := &patient.Courses[index]
		course.Regimen, course.StartDay = drawRegimen(patient, index, random), day
		meanDuration := float64(meanNonResponderDuration)
		if course.isResponse() {
			meanDuration = meanResponderDuration
		}
		day += minTreatmentDuration + int32(random.ExpFloat64()*meanDuration)
	}
	deathDay := day + int32(random.ExpFloat64()*meanSurvivalAfterTherapy)
	censoringDay := patient.Courses[len(patient.Courses)-1].StartDay + random.Int32N(maxFollowUp)
	patient.ReportDay = random.Int32N(patient.Courses[0].StartDay + 1)
	if random.Float64() < lateReportShare {
		patient.ReportDay = random.Int32N(min(deathDay, censoringDay) + 1)
	}
	if random.Float64() >= lostToFollowUpShare {
		censoringDay += int32(month) * daysPerMonth
	}
	patient.LastContactDay, patient.HasDied = min(deathDay, censoringDay), deathDay <= censoringDay
}

// getFollowUp returns the days of the course at index, which count from the diagnosis.
func (patient *Patient) getFollowUp(index int) timeline.FollowUp {
	followUp := timeline.FollowUp{
		Start: timeline.NewDay(patient.Courses[index].StartDay), LastContact: timeline.NewDay(patient.LastContactDay), Report: timeline.NewDay(patient.ReportDay),
	}
	if index+1 < len(patient.Courses) {
		followUp.NextTreatment = timeline.NewDay(patient.Courses[index+1].StartDay)
	}
	if patient.HasDied {
		followUp.Death = followUp.LastContact
	}
	return followUp
}
