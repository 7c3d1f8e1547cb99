package importer

import (
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/site/cohort"
)

// noIndex is the index of a course that is not logged or not stored.
const noIndex = -1

// followUpEntry is the follow-up of one course with a start, also of one that is dropped for the lack of an outcome.
type followUpEntry struct {
	// cellIndex is an index of followUpLog.cells, and courseIndex one of Result.Courses or noIndex.
	cellIndex, courseIndex int32
	startDay               int32
	survival, treatment    timeline.Observation
	// recordedSurvival has the death also if the declared contacts censor it.
	recordedSurvival timeline.Observation
}

// followUpCell is one combination of a cancer type, a therapy and drugs, which course holds.
type followUpCell struct {
	course cohort.Course
	deaths deathCounts
}

// deathCounts counts the courses with a death, and those with FollowUp.HasLateDeath.
type deathCounts struct{ totalCount, lateCount int }

// showsOtherSource reports whether the deaths come from another source than the contacts.
func (c deathCounts) showsOtherSource() bool {
	const minCount, minPercent = 2, 20
	return c.lateCount >= minCount && 100*c.lateCount >= minPercent*c.totalCount
}

// followUpLog holds what checkFollowUp needs of the courses. Its zero value is empty.
type followUpLog struct {
	entries     []followUpEntry
	cells       []followUpCell
	cellIndexes map[string]int32
	// deathDays and contactDays count the courses by the day of the death, and by that of a survivor's last contact.
	deathDays, contactDays dayCounts
	// startDays counts the courses by their start.
	startDays dayCounts
}

// add logs course, and returns its index. recorded is its follow-up before Ascertainment.Apply gave the other two.
func (l *followUpLog) add(course *cohort.Course, recorded, survival, treatment *timeline.FollowUp) int32 {
	if !recorded.Start.IsKnown {
		return noIndex
	}
	cellIndex := l.findCell(course)
	deaths := &l.cells[cellIndex].deaths
	if recorded.Death.IsKnown {
		deaths.totalCount++
	}
	if recorded.HasLateDeath() {
		deaths.lateCount++
	}
	l.entries = append(l.entries, followUpEntry{
		cellIndex: cellIndex, courseIndex: noIndex, startDay: recorded.Start.Last,
		survival: survival.ObserveSurvival(), treatment: treatment.ObserveTreatment(),
		recordedSurvival: recorded.ObserveSurvival(),
	})
	return int32(len(l.entries) - 1)
}

func (l *followUpLog) findCell(course *cohort.Course) int32 {
	key := append(append(append(make([]byte, 0, 256), course.CancerType...), 0), course.Therapy...)
	for _, name := range course.Drugs {
		key = append(append(key, 0), name...)
	}
	index, isListed := l.cellIndexes[string(key)]
	if !isListed {
		if l.cellIndexes == nil {
			l.cellIndexes = map[string]int32{}
		}
		index = int32(len(l.cells))
		l.cellIndexes[string(key)] = index
		treatment := cohort.Course{CancerType: course.CancerType, Therapy: course.Therapy, Drugs: course.Drugs}
		l.cells = append(l.cells, followUpCell{course: treatment})
	}
	return index
}

func (l *followUpLog) setCourseIndex(index int32, courseIndex int) {
	if index != noIndex {
		l.entries[index].courseIndex = int32(courseIndex)
	}
}

// dayCounts is a histogram of calendar days, which are plausible and so follow 1970.
type dayCounts []int32

func (c *dayCounts) add(date timeline.Date) {
	if missingCount := int(date.First) + 1 - len(*c); missingCount > 0 {
		*c = append(*c, make(dayCounts, missingCount)...)
	}
	(*c)[date.First]++
}

// findLastDay returns the last day without the latest 2% of the counts, which can be mistyped.
// It is unknown if c is empty.
func (c dayCounts) findLastDay() timeline.Date {
	var remainingCount int32
	for _, count := range c {
		remainingCount += count
	}
	remainingCount -= remainingCount / 50
	for day, count := range c {
		remainingCount -= count
		if remainingCount <= 0 {
			return timeline.NewDay(int32(day))
		}
	}
	return timeline.Date{}
}

// addDays adds the calendar dates of recorded to the histograms.
func (l *followUpLog) addDays(recorded *timeline.FollowUp) {
	isCalendarDate := func(date timeline.Date) bool { return date.IsKnown && date.First > 0 }
	if !isCalendarDate(recorded.Start) {
		return
	}
	l.startDays.add(recorded.Start)
	if isCalendarDate(recorded.Death) {
		l.deathDays.add(recorded.Death)
	} else {
		l.contactDays.add(timeline.SelectLater(recorded.Start, recorded.LastContact))
	}
}
