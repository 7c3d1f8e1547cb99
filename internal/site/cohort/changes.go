package cohort

import "slices"

// Changes counts how the patients of a table differ from the previous table's.
type Changes struct {
	Added     int `json:"added"`
	Extended  int `json:"extended"`  // there are new courses or outcomes, and no correction
	Corrected int `json:"corrected"` // a counted course changed or is gone
	Removed   int `json:"removed"`
	Unchanged int `json:"unchanged"`
}

// patientChange is ordered so that the largest one over the endpoints describes the patient.
type patientChange uint8

const (
	unchanged patientChange = iota
	extended
	corrected
)

// inheritGenerations copies the generation of each unchanged row from previous, unless its
// patient was corrected for the row's endpoint and list.
func (t *Table) inheritGenerations(previous *Table) Changes {
	patientChanges := make([]patientChange, len(previous.Pseudonyms))
	var current, earlier []*Row
	inheritor := t.newRowInheritor(previous)
	for endpoint, rows := range t.EndpointRows {
		previousRows := previous.EndpointRows[endpoint]
		for patient := range uint32(len(patientChanges)) {
			current, rows = cutPatientRows(current[:0], rows, patient)
			earlier, previousRows = cutPatientRows(earlier[:0], previousRows, patient)
			change := inheritListGenerations(current, earlier, inheritor)
			patientChanges[patient] = max(patientChanges[patient], change)
		}
	}
	var changes Changes
	for patient, courseCount := range t.CourseCounts {
		switch {
		case patient >= len(previous.CourseCounts) || previous.CourseCounts[patient] == 0:
			changes.Added += min(int(courseCount), 1)
		case courseCount == 0:
			changes.Removed++
		case patientChanges[patient] == corrected:
			changes.Corrected++
		case patientChanges[patient] == extended || courseCount > previous.CourseCounts[patient]:
			changes.Extended++
		default:
			changes.Unchanged++
		}
	}
	return changes
}

// RestoreGenerations gives each row that is unchanged since earlier the generation that it had there, and every other row that of t.
func (t *Table) RestoreGenerations(earlier *Table) {
	for _, rows := range t.EndpointRows {
		for index := range rows {
			if rows[index].isCounted() {
				rows[index].Generation = t.Generation
			}
		}
	}
	t.inheritGenerations(earlier)
}

// removeRetiredRows returns a copy of t in which no row of the class level counts for a therapy outside therapyIDs.
func (t *Table) removeRetiredRows(therapyIDs []uint16) *Table {
	kept := *t
	for endpoint, rows := range t.EndpointRows {
		kept.EndpointRows[endpoint] = slices.DeleteFunc(slices.Clone(rows), func(row Row) bool {
			return row.GetListID() == 0 && !slices.Contains(therapyIDs, row.therapyID)
		})
	}
	return &kept
}

// cutPatientRows appends to selected the counted rows of patient, the lowest patient that rows can hold.
func cutPatientRows(selected []*Row, rows []Row, patient uint32) (_ []*Row, rest []Row) {
	for ; len(rows) > 0 && rows[0].Patient <= patient; rows = rows[1:] {
		if rows[0].isCounted() {
			selected = append(selected, &rows[0])
		}
	}
	return selected, rows
}

// inheritListGenerations calls inheritPatientGenerations for each list, so that a change
// of one list of regimens leaves the packets of the classes and of the other lists paid.
func inheritListGenerations(current, previous []*Row, inheritor *rowInheritor) (change patientChange) {
	if len(selectListRows(current, 0)) > len(selectListRows(previous, 0)) {
		change = extended
	}
	for len(previous) > 0 {
		listID := previous[0].GetListID()
		listRows := selectListRows(previous, listID)
		if !inheritPatientGenerations(selectListRows(current, listID), listRows, inheritor) {
			change = corrected
		}
		previous = previous[len(listRows):]
	}
	return change
}

// selectListRows returns the part of one patient's rows that has listID.
func selectListRows(rows []*Row, listID uint8) []*Row {
	for len(rows) > 0 && rows[0].GetListID() < listID {
		rows = rows[1:]
	}
	for len(rows) > 0 && rows[len(rows)-1].GetListID() > listID {
		rows = rows[:len(rows)-1]
	}
	return rows
}

// inheritPatientGenerations copies generations and returns true if, for every
// therapy, the patient's previous rows are a prefix of the current rows. A new
// row can then never displace an earlier one as the counted course, so dropping
// the later generations from a match gives the match of an earlier generation.
func inheritPatientGenerations(current, previous []*Row, inheritor *rowInheritor) bool {
	positions := make([]int, 0, 8)
	position := 0
	for _, row := range previous {
		for position < len(current) && current[position].therapyID < row.therapyID {
			position++
		}
		if position == len(current) || !inheritor.canInherit(current[position], row) {
			return false
		}
		positions = append(positions, position)
		position++
	}
	for index, position := range positions {
		inheritor.inheritRow(current[position], previous[index])
	}
	return true
}
