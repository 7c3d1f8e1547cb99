package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
)

// maxPatientRowCount bounds the rows from which one patient's regimens are derived.
const maxPatientRowCount = 5_000

// addCourses completes the rows of each patient, and adds them to the result in file order.
func (t *courseTable) addCourses() error {
	t.checkOmittedIDs()
	t.result.declarePatients(t.terms.Patients)
	for index := range t.rows {
		t.rows[index].course = &t.courses[index] // The slice may have moved as it grew.
		t.courses[index].PatientID = t.result.resolvePatientID(t.courses[index].PatientID)
	}
	t.dropAmbiguousCodes()
	firstIndexes, nextIndexes := t.linkPatientRows()
	if t.columns.hasDate(dateStart) {
		t.result.followUps.entries = make([]followUpEntry, 0, len(firstIndexes)*3/2)
		t.dates.checkYearPosition(t.rows, t.terms.Dates.GetLatestDay(t.result.today))
		var deaths []*dateCell
		for _, index := range firstIndexes {
			for t.rows[index].dates[dateDeath] == nil && nextIndexes[index] >= 0 {
				index = nextIndexes[index]
			}
			if cell := t.rows[index].dates[dateDeath]; cell != nil {
				deaths = append(deaths, cell)
			}
		}
		t.dates.inferConventions(deaths)
	}
	var rows []datedRow
	for _, index := range firstIndexes {
		for rows = rows[:0]; index >= 0; index = nextIndexes[index] {
			if row := &t.rows[index]; row.dates == nil {
				rows = append(rows, datedRow{tableRow: row})
			} else {
				rows = append(rows, t.resolveDates(row))
			}
		}
		if err := t.completePatient(rows); err != nil {
			return err
		}
	}
	t.checkUnreadableDates()
	t.checkSwappedDates()
	t.result.Courses = t.courses[:0]
	for index := range t.rows {
		row := &t.rows[index]
		if row.dropReason != "" && row.drugs != nil {
			t.result.UncountedPatientIDs = append(t.result.UncountedPatientIDs, row.course.PatientID)
		}
		switch row.dropReason {
		case "":
			t.result.addCourse(row.course, row.followUpIndex, func() string { return t.getLocation(int(row.number)) })
		case reasonInvalidRow: // It is in Result.Errors.
		case reasonFollowUpRow:
		default:
			t.result.addDropped(t.getLocation(int(row.number)), row.dropReason)
		}
	}
	return nil
}

// linkPatientRows returns the index of each patient's first row, and of each row's next one or -1.
func (t *courseTable) linkPatientRows() (firstIndexes, nextIndexes []int32) {
	nextIndexes = make([]int32, len(t.rows))
	lastIndexes := make(map[string]int32, len(t.rows)/2)
	for index := range t.rows {
		id := t.rows[index].course.PatientID
		nextIndexes[index] = -1
		if id == "" {
			continue
		}
		if last, exists := lastIndexes[id]; exists {
			nextIndexes[last] = int32(index)
		} else {
			firstIndexes = append(firstIndexes, int32(index))
		}
		lastIndexes[id] = int32(index)
	}
	return firstIndexes, nextIndexes
}

// areRelatedTypes reports whether a and b can name one cancer: one is the other or its ancestor.
func areRelatedTypes(vocabulary *vocabulary.Vocabulary, a, b string) bool {
	return a == b || slices.Contains(vocabulary.Lineage(a), b) || slices.Contains(vocabulary.Lineage(b), a)
}

// completePatient decides the outcomes of the rows of one patient.
func (t *courseTable) completePatient(rows []datedRow) error {
	isDated := t.columns.hasDate(dateStart)
	if len(rows) > maxPatientRowCount {
		return fmt.Errorf("%s: the patient's row count exceeds the limit of %d", t.getLocation(int(rows[0].number)), maxPatientRowCount)
	}
	needsRegimens := isDated && (len(rows) > 1 || !t.columns.hasDate(dateNextTreatment) || !t.columns[columnLine])
	for _, cancerRows := range t.groupByCancer(rows) {
		if needsRegimens {
			t.applyRegimens(cancerRows)
		}
		t.setDrugLists(cancerRows)
	}
	if needsRegimens {
		applyUnnamedTreatments(rows)
	}
	// Some exports state the death on one row of the patient only, and the last contact of each course.
	var death, latestDeath, lastContact timeline.Date
	isDeathUnreadable, hasMistypedDeath := false, false
	for index := range rows {
		hasMistypedDeath = hasMistypedDeath || rows[index].followUp.IsDeathUndated
		isDeathUnreadable = isDeathUnreadable || rows[index].isUnreadable[dateDeath]
		latestDeath = timeline.SelectLater(latestDeath, rows[index].followUp.Death)
		death, lastContact = timeline.SelectEarlier(death, rows[index].followUp.Death), timeline.SelectLater(lastContact, rows[index].followUp.LastContact)
	}
	if isDated && t.columns[columnVitalStatus] {
		var isUndated bool
		death, isUndated = t.applyVitalStatus(rows, death, lastContact)
		hasMistypedDeath = hasMistypedDeath || isUndated
	}
	t.result.hasRecordedDeath = t.result.hasRecordedDeath || death.IsKnown
	// Day offsets can count from each row's own start.
	hasConflictingDeaths := t.dates.isCalendar() && death.IsBefore(latestDeath)
	if hasConflictingDeaths {
		t.addCellNote(rows[0].tableRow, t.dates.firstColumn+dateDeath, "the patient's rows have different dates, so the death is read as any day between them")
	}
	for index := range rows {
		row := &rows[index]
		if hasConflictingDeaths {
			row.followUp.Death = timeline.Date{First: death.First, Last: latestDeath.Last, IsKnown: true}
		}
		row.followUp.Death, row.followUp.LastContact = cmp.Or(row.followUp.Death, death), lastContact
		row.followUp.IsDeathUndated = hasMistypedDeath && !death.IsKnown
		if isDeathUnreadable || slices.Contains(row.isUnreadable[:dateEnd], true) || !t.columns.hasDate(dateLastContact) {
			row.followUp = timeline.FollowUp{}
		}
		if row.dropReason == "" {
			row.followUpIndex, row.dropReason = t.result.completeCourse(row.course, row.followUp)
		}
	}
	sortCoursesOfOneLine(rows)
	return nil
}

// sortCoursesOfOneLine exchanges the rows of a patient that store the same line, so that the earlier treatment is
// first. A site counts the first of them, and all lines above profile.MaxLine are stored as one.
func sortCoursesOfOneLine(rows []datedRow) {
	for line := 0; line <= profile.MaxLine && len(rows) > 1; line++ {
		var slots []*datedRow
		for index := range rows {
			if row := &rows[index]; row.dropReason == "" && row.course.Line == line {
				slots = append(slots, row)
			}
		}
		getStart := func(row *datedRow) int32 { return cmp.Or(row.start, timeline.NewDay(math.MaxInt32)).First }
		compareRows := func(a, b *datedRow) int {
			return cmp.Or(cmp.Compare(a.statedLine, b.statedLine), cmp.Compare(getStart(a), getStart(b)))
		}
		if slices.IsSortedFunc(slots, compareRows) {
			continue
		}
		var courses []cohort.Course
		var sortedRows []tableRow
		for _, row := range slices.SortedStableFunc(slices.Values(slots), compareRows) {
			courses = append(courses, *row.course)
			sortedRows = append(sortedRows, *row.tableRow)
		}
		for index, slot := range slots {
			*slot.course = courses[index]
			slot.number = sortedRows[index].number
			slot.followUpIndex = sortedRows[index].followUpIndex
		}
	}
}

// groupByCancer returns the rows with anticancer drugs, per cancer.
func (t *courseTable) groupByCancer(rows []datedRow) (groups [][]*datedRow) {
	var treated []*datedRow
	for index := range rows {
		if row := &rows[index]; row.drugs != nil && len(row.drugs.drugs) > 0 {
			treated = append(treated, row)
		}
	}
	// The most general type names a group, so the order of the rows does not matter.
	getDepth := func(row *datedRow) int {
		return cmp.Or(len(t.vocabulary.Lineage(row.course.CancerType)), math.MaxInt32)
	}
	slices.SortStableFunc(treated, func(a, b *datedRow) int { return getDepth(a) - getDepth(b) })
	for _, row := range treated {
		groupIndex := slices.IndexFunc(groups, func(group []*datedRow) bool {
			return row.course.CancerType == "" || areRelatedTypes(t.vocabulary, group[0].course.CancerType, row.course.CancerType)
		})
		if groupIndex < 0 {
			groupIndex, groups = len(groups), append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], row)
	}
	for index := len(groups) - 1; index >= 0; index-- {
		if earlierIndex := slices.IndexFunc(groups, func(earlier []*datedRow) bool { return t.continuesLines(groups[index], earlier) }); earlierIndex >= 0 {
			groups[earlierIndex] = append(groups[earlierIndex], groups[index]...)
			groups = slices.Delete(groups, index, index+1)
		}
	}
	return groups
}

// continuesLines reports whether later is the cancer of earlier with another histology, as after a second biopsy:
// both are of one organ, and the stated lines of later begin directly after one of earlier.
func (t *courseTable) continuesLines(later, earlier []*datedRow) bool {
	first := slices.MinFunc(later, func(a, b *datedRow) int { return cmp.Compare(a.statedLine, b.statedLine) })
	tissue := t.vocabulary.GetTissue(first.course.CancerType)
	return first.statedLine > 1 && tissue != "" && slices.ContainsFunc(earlier, func(row *datedRow) bool {
		return row.statedLine == first.statedLine-1 && !first.start.IsBefore(row.start) && t.vocabulary.GetTissue(row.course.CancerType) == tissue
	})
}
