package importer

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

const maxIntervalCount = 3

// actuarialTable counts courses as every landmark endpoint does: a course is at risk in an interval
// if it has the event there, or is followed to the interval's midpoint.
type actuarialTable struct {
	atRiskCounts, eventCounts [maxIntervalCount]int32
}

// addCourse counts a course whose observation ends after dayCount days.
func (t *actuarialTable) addCourse(intervalEnds []int32, dayCount int32, hasEvent bool) {
	intervalStart := int32(0)
	for index, intervalEnd := range intervalEnds {
		if !hasEvent && dayCount < (intervalStart+intervalEnd)/2 {
			return
		}
		t.atRiskCounts[index]++
		if hasEvent && dayCount <= intervalEnd {
			t.eventCounts[index]++
			return
		}
		intervalStart = intervalEnd
	}
}

func (t *actuarialTable) addTable(other *actuarialTable) {
	for index := range maxIntervalCount {
		t.atRiskCounts[index] += other.atRiskCounts[index]
		t.eventCounts[index] += other.eventCounts[index]
	}
}

// getRate returns the share of the courses without the event at the end of the last interval.
func (t *actuarialTable) getRate() float64 {
	rate := 1.0
	for index, atRiskCount := range t.atRiskCounts {
		if atRiskCount > 0 {
			rate *= 1 - float64(t.eventCounts[index])/float64(atRiskCount)
		}
	}
	return rate
}

// scenario is an explanation of short follow-up under which the counted rate is wrong.
type scenario int

const (
	// lostAreEventFree: events are recorded also after the last contact, so a patient without one has had none.
	lostAreEventFree scenario = iota
	// lostHaveDied: the contacts have ended because of a death that is not recorded.
	lostHaveDied
	// undatedHaveDied: a death without a date has followed the last contact closely.
	undatedHaveDied
	// undatedHaveSurvived: such a death has followed the landmark, or a patient with an unknown status is alive.
	undatedHaveSurvived
	// onlyRecordedHaveDied: each recorded death counts, also a censored one, and no other patient has had an event.
	// No true rate is higher.
	onlyRecordedHaveDied
	scenarioCount
)

// followUpTally holds the courses of one group as they are counted, and as each scenario would count them.
type followUpTally struct {
	courseCount int
	deaths      deathCounts
	counted     actuarialTable
	tables      [scenarioCount]actuarialTable
	// changedCounts holds the number of courses that each scenario counts differently.
	changedCounts [scenarioCount]int
	// openCounts holds the courses that can still be in follow-up at the export's end, by interval and half of it.
	openCounts [maxIntervalCount][2]int
}

// addCourse counts observation. exportEnd counts from the start of the course, and can be unknown.
func (t *followUpTally) addCourse(
	intervalEnds []int32, observation, recordedSurvival timeline.Observation, exportEnd timeline.Date,
) {
	dayCount := int32(observation.DayCount)
	landmark := intervalEnds[len(intervalEnds)-1]
	var counted actuarialTable
	counted.addCourse(intervalEnds, dayCount, observation.End == timeline.EndsWithEvent)
	t.courseCount++
	t.counted.addTable(&counted)
	var tables [scenarioCount]actuarialTable
	for index := range tables {
		tables[index] = counted
	}
	recount := func(changed scenario, dayCount int32, hasEvent bool) {
		tables[changed] = actuarialTable{}
		tables[changed].addCourse(intervalEnds, dayCount, hasEvent)
	}
	maxDayCount := max(dayCount, cmp.Or(exportEnd, timeline.NewDay(landmark)).First)
	switch {
	case observation.End == timeline.EndsWithEvent:
	case recordedSurvival.End == timeline.EndsWithEvent:
		recount(onlyRecordedHaveDied, int32(recordedSurvival.DayCount), true)
	default:
		recount(onlyRecordedHaveDied, maxDayCount, false)
	}
	switch {
	case observation.End == timeline.EndsWithEvent || dayCount >= landmark:
	case observation.End == timeline.EndsWithUndatedDeath:
		recount(undatedHaveDied, dayCount, true)
		recount(undatedHaveSurvived, maxDayCount, false)
	case timeline.NewDay(dayCount + timeline.MaxVisitInterval).IsBefore(exportEnd):
		recount(lostAreEventFree, exportEnd.First, false)
		recount(lostHaveDied, dayCount, true)
	default:
		index, _ := slices.BinarySearch(intervalEnds, dayCount+1)
		t.openCounts[index][counted.atRiskCounts[index]]++
	}
	for index := range tables {
		t.tables[index].addTable(&tables[index])
		if tables[index] != counted {
			t.changedCounts[index]++
		}
	}
}

func (t *followUpTally) addTally(other *followUpTally) {
	t.courseCount += other.courseCount
	t.deaths.totalCount += other.deaths.totalCount
	t.deaths.lateCount += other.deaths.lateCount
	t.counted.addTable(&other.counted)
	for index := range scenarioCount {
		t.tables[index].addTable(&other.tables[index])
		t.changedCounts[index] += other.changedCounts[index]
	}
	for index, counts := range other.openCounts {
		t.openCounts[index][0] += counts[0]
		t.openCounts[index][1] += counts[1]
	}
}

// getBias returns the distance between the counted rate and that of assumed. It takes the share of the changed courses
// at the lower end of its Wilson interval for z standard errors, so that chance in a small group gives no bias.
func (t *followUpTally) getBias(assumed scenario, z float64) float64 {
	changedCount := float64(t.changedCounts[assumed])
	courseCount := float64(t.courseCount)
	if changedCount == 0 || t.counted.atRiskCounts[0] == 0 {
		return 0
	}
	margin := z * math.Sqrt(changedCount*(courseCount-changedCount)/courseCount+z*z/4)
	minShare := (changedCount + z*z/2 - margin) / (courseCount + z*z)
	return math.Abs(t.tables[assumed].getRate()-t.counted.getRate()) * minShare * courseCount / changedCount
}

// getExcessRate returns how far the counted rate is above that of onlyRecordedHaveDied, less z standard errors of the
// courses that differ between the two.
func (t *followUpTally) getExcessRate(z float64) float64 {
	margin := z * math.Sqrt(float64(t.changedCounts[onlyRecordedHaveDied])) / 2 / float64(max(t.courseCount, 1))
	return t.counted.getRate() - t.tables[onlyRecordedHaveDied].getRate() - margin
}

// getBalancedRate returns the rate with the uncounted open courses that exceed chance by z standard errors. The
// midpoint rule is right if as many end in the first half of an interval, which do not count, as in the second.
func (t *followUpTally) getBalancedRate(z float64) float64 {
	balanced := t.counted
	for index, counts := range t.openCounts {
		excessCount := float64(counts[0]-counts[1]) - z*math.Sqrt(float64(counts[0]+counts[1]))
		balanced.atRiskCounts[index] += int32(max(excessCount, 0))
	}
	return balanced.getRate()
}
