package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// This file joins the deaths, vital statuses and last contacts of a directory of tables.
//
// Invariant: each of them reaches completePatient, whatever its file and tumor_id. A patient without a row is a
// survivor only beside a list of deaths whose ids are shown to be written as those of the treatments.

// followUpColumns describe the patient, and not a tumor or a course.
var followUpColumns = [...]int{
	firstDayColumn + dateDeath, firstDateColumn + dateDeath, columnVitalStatus,
	firstDayColumn + dateLastContact, firstDateColumn + dateLastContact,
}

// followUpCells holds the followUpColumns of one row.
type followUpCells [len(followUpColumns)]string

func (c followUpCells) getDeath() string { return cmp.Or(c[0], c[1]) }

var unknownFollowUp = []followUpCells{{2: "unknown"}}

// followUpIndex holds the followUpColumns of one file. Its zero value is empty.
type followUpIndex struct {
	cellsByID map[string][]followUpCells
	// foldedIDs holds the results of foldPatientID for a list of deaths.
	foldedIDs map[string]bool
	// listsSurvivors is false for a list of deaths, in which a patient without a row is expected.
	listsSurvivors bool
	// matchedCount counts the treated patients with a row, and absentCount those whose status is unknown without one.
	matchedCount, absentCount int
}

// foldPatientID removes the differences that a spreadsheet or another system adds to an id.
func foldPatientID(id string) string {
	return strings.TrimLeft(mapping.Fold(strings.TrimSuffix(id, ".0")), "0")
}

// statesDeath reports whether values has the status dead, or a death that is no placeholder such as 9999-12-31.
func (j *joinedTables) statesDeath(values *record) bool {
	status, _ := j.terms.ResolveVitalStatus(values[columnVitalStatus])
	death := cmp.Or(values[firstDayColumn+dateDeath], values[firstDateColumn+dateDeath])
	isPlaceholder := func(order timeline.DateOrder) bool {
		return j.result.isImplausible(timeline.ParseDate(values[firstDateColumn+dateDeath], order), timeline.Date{})
	}
	return status == mapping.StatusDead ||
		!mapping.IsMissingValue(death) && !isPlaceholder(timeline.DayFirst) && !isPlaceholder(timeline.MonthFirst)
}

// addFollowUpRow adds the followUpColumns of values to file. It returns false if they contradict an earlier death.
func (j *joinedTables) addFollowUpRow(file *tableFile, values *record) bool {
	if !file.holdsDeaths() && !file.columns.hasDate(dateLastContact) {
		return true
	}
	index := &file.followUps
	if index.cellsByID == nil {
		index.cellsByID = map[string][]followUpCells{}
		index.foldedIDs = map[string]bool{}
	}
	id := strings.Clone(norm.NFC.String(values[columnPatientID]))
	index.listsSurvivors = index.listsSurvivors || !j.statesDeath(values)
	if !index.listsSurvivors {
		index.foldedIDs[foldPatientID(id)] = true
	}
	var cells followUpCells
	for position, column := range followUpColumns {
		cells[position] = strings.Clone(values[column])
	}
	earlier := index.cellsByID[id]
	if len(earlier) <= maxPatientRowCount && !slices.Contains(earlier, cells) { // completePatient refuses more.
		index.cellsByID[id] = append(earlier, cells)
	}
	return cells.getDeath() == "" || !slices.ContainsFunc(earlier, func(other followUpCells) bool {
		return other.getDeath() != "" && other.getDeath() != cells.getDeath()
	})
}

// joinFollowUp fills the empty followUpColumns of values, a treatment. For the patient's first treatment, it returns
// the rows of the other files that values then differs from.
func (j *joinedTables) joinFollowUp(values *record) (differing []followUpCells) {
	id := norm.NFC.String(values[columnPatientID])
	isFirst := !j.isTreated[id] && !isPlaceholderID(id)
	if isFirst {
		j.isTreated[strings.Clone(id)] = true
	}
	for _, file := range j.lookups {
		rows := file.followUps.cellsByID[id]
		if isFirst {
			rows = file.countTreatedPatient(id)
		} else {
			rows = rows[:min(len(rows), 1)]
		}
		for _, cells := range rows {
			isJoined := true
			for position, column := range followUpColumns {
				values[column] = cmp.Or(values[column], cells[position])
				isJoined = isJoined && (cells[position] == "" || cells[position] == values[column])
			}
			if isFirst && !isJoined {
				differing = append(differing, cells)
			}
		}
	}
	return differing
}

// countTreatedPatient returns the rows of id, or unknownFollowUp if f should have one.
func (f *tableFile) countTreatedPatient(id string) []followUpCells {
	index := &f.followUps
	rows := index.cellsByID[id]
	if rows != nil {
		index.matchedCount++
	} else if f.holdsDeaths() && (index.listsSurvivors || index.foldedIDs[foldPatientID(id)]) {
		index.absentCount++
		return unknownFollowUp
	}
	return rows
}

// reasonFollowUpRow is the dropReason of a row of addFollowUpRecord. The report omits it.
const reasonFollowUpRow = "the row only states the follow-up"

// addFollowUpRecord adds a row without a treatment to the patient of the last row.
func (t *courseTable) addFollowUpRecord(cells followUpCells) {
	var fields record
	for position, column := range followUpColumns {
		fields[column] = cells[position]
	}
	patientID := t.courses[len(t.courses)-1].PatientID
	row := t.appendRow(int(t.rows[len(t.rows)-1].number), &fields)
	row.course.PatientID = patientID
	row.dropReason = reasonFollowUpRow
	t.parseVitalStatus(row, fields[columnVitalStatus])
}

// checkAbsentPatients refuses a table of deaths or statuses whose ids can be written differently from the treatments'.
func (j *joinedTables) checkAbsentPatients(file *tableFile) {
	const minCount, maxPercent = 3, 5
	const advice = "; export every patient, and write the ids alike in all files"
	switch index := &file.followUps; {
	case !file.holdsDeaths():
	case index.listsSurvivors:
		if index.absentCount >= minCount && 100*index.absentCount > maxPercent*len(j.isTreated) {
			j.result.addError(file.name, fmt.Sprintf("the table has a row without a death, but lacks %s with a "+
				"treatment, so their deaths are unknown", formatCount(index.absentCount, "patient"))+advice)
		}
	case index.absentCount >= minCount:
		j.result.addError(file.name, fmt.Sprintf("the list of deaths has the ids of %s in another spelling, such as "+
			"without leading zeros", formatCount(index.absentCount, "treated patient"))+advice)
	case index.matchedCount == 0 && len(j.isTreated) >= minCount:
		j.result.addError(file.name, "the list of deaths has no treated patient, so all would count as alive"+advice)
	}
}
