package importer

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// Distances from the start of a course, in days, beyond which a day offset is a placeholder.
const (
	maxOffsetDistance   = 60 * 365
	maxSentinelDistance = 10 * 365 // for 9999 and its like
)

// dateCell is the text of a date under each order of its parts. The whole table decides between them.
type dateCell struct {
	text                            string
	dayFirst, monthFirst, yearFirst timeline.Date
	// hasShortYear is set for three parts, none of which is a four-digit year.
	hasShortYear bool
}

// dateCells holds the dates of a row. An empty cell is nil.
type dateCells [dateCount]*dateCell

// dateReader reads the date columns of one table.
type dateReader struct {
	// firstColumn is firstDayColumn or firstDateColumn: that of the start.
	firstColumn int
	parseCell   func(string) *dateCell
	order       timeline.DateOrder
	// provenOrders has each order under which alone some cell is a date.
	provenOrders map[timeline.DateOrder]bool
	// hasShortYears is set if a cell has a two-digit year, and isYearAmbiguous if that can be its first number.
	hasShortYears, isYearAmbiguous bool
	// yearOnlyDeathDay is the "MM-DD" that stands for a death known only by year, or empty.
	yearOnlyDeathDay             string
	cellCounts, unreadableCounts [dateCount]int
	// deathCounts holds the number of patients for each calendar date of death.
	deathCounts map[timeline.Date]int
	// unknownDeathCount counts the rows with hasUnknownDeath, and emptyDeathCount the others without a date of death.
	unknownDeathCount, emptyDeathCount int
	// distinctCells holds the calendar dates of each column.
	distinctCells [dateBirth]map[*dateCell]bool
}

func newDateReader(columns columnSet, terms *mapping.Mapping) *dateReader {
	reader := &dateReader{firstColumn: firstDateColumn, order: terms.Dates.Order, provenOrders: map[timeline.DateOrder]bool{}}
	if columns[firstDayColumn+dateStart] {
		reader.firstColumn = firstDayColumn
	}
	for kind := range reader.distinctCells {
		reader.distinctCells[kind] = map[*dateCell]bool{}
	}
	reader.parseCell = memoizeFunction(reader.newCell)
	return reader
}

func (d *dateReader) isCalendar() bool { return d.firstColumn == firstDateColumn }

func (d *dateReader) countUndatedCell(hasUnknownDeath bool) {
	if hasUnknownDeath {
		d.unknownDeathCount++
	} else {
		d.emptyDeathCount++
	}
}

func (d *dateReader) getColumnName(kind int) string { return mapping.ColumnNames[d.firstColumn+kind] }

// dayOffsetPattern matches a whole number as a spreadsheet writes it. It rejects 1.234 and 1.000, which can be fractions.
var dayOffsetPattern = lazyregexp.New(`^([-+]?(?:\d{1,8}|[1-9]\d{0,2}[, ']\d{3}))(?:[.,]00?)?$`)

func (d *dateReader) newCell(text string) *dateCell {
	if mapping.IsMissingValue(text) || mapping.Fold(text) == "none" || mapping.Fold(text) == "nat" {
		return nil
	}
	cell, normalized := &dateCell{text: text}, norm.NFKC.String(text)
	if !d.isCalendar() {
		cell.dayFirst = parseDayOffset(normalized)
		cell.monthFirst, cell.yearFirst = cell.dayFirst, cell.dayFirst
		return cell
	}
	normalized = convertDateSerial(normalized, false)
	cell.dayFirst, cell.monthFirst = timeline.ParseDate(normalized, timeline.DayFirst), timeline.ParseDate(normalized, timeline.MonthFirst)
	cell.yearFirst = cell.dayFirst
	cell.hasShortYear = shortYearPattern.MatchString(normalized)
	if cell.hasShortYear || cell.dayFirst != cell.monthFirst {
		cell.yearFirst = timeline.ParseDate(normalized, timeline.YearFirst)
	}
	d.hasShortYears = d.hasShortYears || cell.hasShortYear
	if cell.dayFirst.IsKnown && !cell.monthFirst.IsKnown {
		d.provenOrders[timeline.DayFirst] = true
	} else if cell.monthFirst.IsKnown && !cell.dayFirst.IsKnown {
		d.provenOrders[timeline.MonthFirst] = true
	}
	return cell
}

var shortYearPattern = lazyregexp.New(`^(?:\pL{3,9}[.,]* )?\d\d?[-/.](\d\d?|\pL{3,9})[-/.]\d\d?($|\D)`)

var numericMonthPattern = lazyregexp.New(`^\PN*\pN+\PL\pN`)

// checkYearPosition sets isYearAmbiguous if the dates with a two-digit year fit better with the year first. Where the month
// is a number, an equal fit is enough. A date does not fit if it is invalid, follows latestDay, or is an event before the start.
func (d *dateReader) checkYearPosition(rows []tableRow, latestDay timeline.Date) {
	if d.order != "" || !d.hasShortYears {
		return
	}
	var misfitCounts [3]int
	hasNumericMonths, startCount := false, 0
	for _, row := range rows {
		var starts [3]timeline.Date
		for kind, cell := range row.dates[:dateBirth] {
			if cell == nil {
				continue
			}
			if cell.hasShortYear && numericMonthPattern.MatchString(cell.text) {
				hasNumericMonths = true
			}
			if kind == dateStart {
				startCount++
			}
			for index, date := range [...]timeline.Date{cell.dayFirst, cell.monthFirst, cell.yearFirst} {
				if kind == dateStart {
					starts[index] = date
				}
				if !date.IsPlausible(timeline.Date{}, latestDay) || kind != dateReport && date.IsBefore(starts[index]) {
					misfitCounts[index]++
				}
			}
		}
	}
	yearLastCount := min(misfitCounts[0], misfitCounts[1])
	if !hasNumericMonths {
		// 15-Mar-21 rarely has the year first, so errors in one of 20 rows, rounded, are no evidence of that.
		yearLastCount -= (startCount + 10) / 20
	}
	d.isYearAmbiguous = misfitCounts[2] < yearLastCount || hasNumericMonths && misfitCounts[2] == yearLastCount
}

var digitSeparatorRemover = strings.NewReplacer(",", "", " ", "", "'", "")

func parseDayOffset(text string) timeline.Date {
	if strings.HasSuffix(text, "-") || strings.HasPrefix(text, "(") && strings.HasSuffix(text, ")") {
		text = "-" + strings.Trim(text, "()-") // the accounting formats of a negative number
	}
	match := dayOffsetPattern.FindStringSubmatch(strings.Replace(text, "−", "-", 1))
	if match == nil {
		return timeline.Date{}
	}
	day, _ := strconv.Atoi(digitSeparatorRemover.Replace(match[1])) // the pattern bounds it
	return timeline.NewDay(int32(day))
}

// addOriginDay moves the days of a course, which count from its origin_day, to the origin of the patient's other days.
func addOriginDay(fields *record) {
	origin := parseDayOffset(fields[columnOriginDay])
	for _, kind := range [...]int{dateStart, dateNextTreatment, dateEnd} {
		text := &fields[firstDayColumn+kind]
		if day := parseDayOffset(*text); day.IsKnown && origin.IsKnown {
			*text = strconv.Itoa(int(origin.First + day.First))
		} else if day.IsKnown {
			*text += " without an origin_day" // It is reported as unreadable.
		}
	}
}

// inferConventions sets what only the whole table shows. deaths has one cell per deceased patient.
func (d *dateReader) inferConventions(deaths []*dateCell) {
	for order := range d.provenOrders {
		if d.order == "" && len(d.provenOrders) == 1 {
			d.order = order
		}
	}
	if !d.isCalendar() {
		return
	}
	// De-identified exports write a year as one fixed day. One in 365 true dates falls on it.
	counts, years := map[string]int{}, map[string]map[int]bool{"12-31": {}, "01-01": {}, "06-30": {}, "07-01": {}}
	deathCount := 0
	d.deathCounts = map[timeline.Date]int{}
	for _, cell := range deaths {
		date, _ := d.getDate(cell)
		d.deathCounts[date]++
		if date.First > 0 && date.GetFirstTime().Year() < 2900 {
			deathCount++
			if day := date.GetFirstTime().Format(monthDayLayout); years[day] != nil && date.First == date.Last {
				counts[day]++
				years[day][date.GetFirstTime().Year()] = true
			}
		}
	}
	for _, day := range []string{"07-01", "06-30", "01-01", "12-31"} {
		if len(years[day]) >= 3 && counts[day]*20 > deathCount || day == "12-31" && counts[day] > 0 && counts[day]*2 >= deathCount {
			d.yearOnlyDeathDay = day
		}
	}
}

const monthDayLayout = "01-02"

// getDate returns the date of cell, which is unknown if the cell is unreadable or ambiguous.
func (d *dateReader) getDate(cell *dateCell) (date timeline.Date, isAmbiguous bool) {
	switch {
	case d.isYearAmbiguous && cell.hasShortYear && cell.yearFirst.IsKnown:
		return timeline.Date{}, true
	case d.order == timeline.YearFirst:
		return cell.yearFirst, false
	case d.order == timeline.DayFirst || d.order == "" && (cell.dayFirst == cell.monthFirst || !cell.monthFirst.IsKnown):
		return cell.dayFirst, false
	case d.order == timeline.MonthFirst || !cell.dayFirst.IsKnown:
		return cell.monthFirst, false
	}
	return timeline.Date{}, true
}

// datedRow is a row with its validated dates.
type datedRow struct {
	*tableRow
	followUp timeline.FollowUp
	// start is that of the row. That of followUp can be the start of its regimen.
	start, end timeline.Date
	// isUnreadable marks the cells that are not understood. Unlike an empty cell, each may hide an event.
	isUnreadable [dateCount]bool
	// regimen is nil for an undated row. concurrentDrugs holds its drugs, unless the export states where its courses end.
	regimen         *timeline.Regimen
	concurrentDrugs []timeline.Drug
	// mergedInto is the row whose course this row is a part of, or nil.
	mergedInto *datedRow
}

// resolveDates validates the dates of row, and reports each one that it cannot use.
func (t *courseTable) resolveDates(row *tableRow) datedRow {
	resolved := datedRow{tableRow: row}
	var dates [dateCount]timeline.Date
	// A file that mostly writes "unknown" uses it for the living. Otherwise the patient may have died after the last contact.
	isDeathUndated := row.hasUnknownDeath && t.dates.unknownDeathCount <= t.dates.emptyDeathCount
	if isDeathUndated {
		t.addCellNote(row, t.dates.firstColumn+dateDeath, "the death is unknown, so the patient counts as alive only until the last contact")
	}
	if cell := row.dates[dateBirth]; cell != nil {
		dates[dateBirth], _ = t.dates.getDate(cell)
		if t.result.today.IsBefore(dates[dateBirth]) {
			dates[dateBirth] = timeline.Date{} // a two-digit year in the wrong century
		}
	}
	for kind, cell := range row.dates[:dateBirth] {
		if cell == nil {
			continue
		}
		t.dates.cellCounts[kind]++
		if t.dates.isCalendar() {
			t.dates.distinctCells[kind][cell] = true
		}
		date, isAmbiguous := t.dates.getDate(cell)
		switch {
		case isAmbiguous:
			item := &review.Item{Table: "dates", Key: "order",
				Hint:  fmt.Sprintf("%q or %q, or %q for a date such as 21/03/24", timeline.DayFirst, timeline.MonthFirst, timeline.YearFirst),
				Cause: fmt.Errorf("the date %q is ambiguous: the file does not show the order of day, month and year", cell.text)}
			t.result.addMissingMapping(item)
			t.addCellError(row, t.dates.firstColumn+kind, errors.New(item.Error()))
		case !date.IsKnown:
			t.dates.unreadableCounts[kind]++
			resolved.isUnreadable[kind] = true
			t.addCellNote(row, t.dates.firstColumn+kind, t.dates.describeUnreadable(cell))
		case t.dates.isCalendar() && t.result.isImplausible(date, dates[dateBirth]),
			!t.dates.isCalendar() && (isPlaceholderOffset(date, dates[dateStart]) || date.IsBefore(dates[dateBirth])):
			t.addCellNote(row, t.dates.firstColumn+kind, reasonImplausibleDate)
			isDeathUndated = isDeathUndated || kind == dateDeath && t.dates.isCalendar() && !date.IsPlaceholder(t.dates.deathCounts[date])
		case kind == dateDeath && t.dates.yearOnlyDeathDay != "" && date.GetFirstTime().Format(monthDayLayout) == t.dates.yearOnlyDeathDay:
			dates[kind] = timeline.ParseDate(date.GetFirstTime().Format("2006"), "")
			t.addCellNote(row, t.dates.firstColumn+kind, "many deaths are dated "+t.dates.yearOnlyDeathDay+", so such a date is read as its year")
		case kind == dateLastContact && cell == row.dates[dateDeath]:
			dates[kind] = dates[dateDeath]
		default:
			dates[kind] = date
		}
	}
	resolved.start, resolved.end = dates[dateStart], dates[dateEnd]
	resolved.followUp = timeline.FollowUp{Start: dates[dateStart], NextTreatment: dates[dateNextTreatment],
		Death: dates[dateDeath], LastContact: dates[dateLastContact], Report: dates[dateReport], IsDeathUndated: isDeathUndated}
	return resolved
}

// checkUnreadableDates refuses a column with many unreadable dates. Leaving out the courses with a death, for example, would bias the rates.
func (t *courseTable) checkUnreadableDates() {
	const minCount, maxPercent = 3, 10
	for kind, count := range t.dates.unreadableCounts[:dateEnd] {
		if t.columns.hasDate(dateLastContact) && count >= minCount && count*100 > t.dates.cellCounts[kind]*maxPercent {
			t.result.addError(t.locationPrefix+"column "+t.dates.getColumnName(kind),
				fmt.Sprintf("%d of %d values are not readable, and leaving out their courses would bias the rates; the notes list them", count, t.dates.cellCounts[kind]))
		}
	}
}

func (d *dateReader) describeUnreadable(cell *dateCell) string {
	if d.isCalendar() {
		return fmt.Sprintf("%.64q is not a date such as 2021-03-24, so no outcome is derived from it", cell.text)
	}
	return fmt.Sprintf("%.64q is not a whole number of days, so no outcome is derived from it", cell.text)
}

func isPlaceholderOffset(date, start timeline.Date) bool {
	distance := max(date.First-start.First, start.First-date.First)
	return start.IsKnown && (distance > maxOffsetDistance ||
		distance > maxSentinelDistance && strings.Trim(strconv.Itoa(int(date.First)), "-9") == "")
}
