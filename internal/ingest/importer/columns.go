package importer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// The dates of a row. Each has a column of day offsets and a column of calendar dates.
const (
	dateStart = iota
	dateNextTreatment
	dateDeath
	dateLastContact
	dateReport
	dateEnd
	dateBirth
	dateCount
)

// Column indexes of a record, in the order of mapping.ColumnNames.
const (
	columnPatientID = iota
	columnCancerType
	columnStage
	columnLine
	columnTherapy
	columnOutcome
	columnBiomarkers
	columnSetting
	columnRegimen
	columnGivenElsewhere
	columnMergedInto
	columnECOG
	columnMorphology
	columnVitalStatus
	columnRoute
	columnTumorID
	columnOriginDay
	columnBehavior
	firstDayColumn
	firstDateColumn = firstDayColumn + dateCount
	columnCount     = firstDateColumn + dateCount
)

// record is the trimmed text of one course.
type record [columnCount]string

// columnSet says which columns an export has.
type columnSet [columnCount]bool

// absentColumn is the position of a column that a table does not have.
const absentColumn = -1

// columnSynonyms lists the other names of a column that have no second meaning.
var columnSynonyms = [columnCount][]string{
	columnCancerType:                  {"oncotree_code"},
	columnLine:                        {"line_of_therapy"},
	columnOutcome:                     {"best_response", "best_overall_response"},
	columnSetting:                     {"treatment_setting"},
	columnECOG:                        {"ecog_ps", "ecog_score", "ecog_status", "ecog_performance_status"},
	firstDayColumn + dateEnd:          {"stop_day"},
	firstDateColumn + dateStart:       {"treatment_start_date"},
	firstDateColumn + dateEnd:         {"stop_date", "treatment_end_date"},
	firstDateColumn + dateDeath:       {"date_of_death"},
	firstDateColumn + dateLastContact: {"date_of_last_contact", "last_follow_up_date"},
	firstDateColumn + dateBirth:       {"date_of_birth"},
}

// listColumnNames returns the names that column can have in a header, preferred first.
func listColumnNames(terms *mapping.Mapping, column int) []string {
	name := mapping.ColumnNames[column]
	if mapped, isMapped := terms.Columns[name]; isMapped {
		return slices.Compact(append([]string{mapped}, strings.Split(mapped, " | ")...))
	}
	return append([]string{name}, columnSynonyms[column]...)
}

// numberPlaceholder in a value of [columns] stands for 1, 2 and so on, in a row that has several drugs.
const numberPlaceholder = "{n}"

// listNumberedNames is listColumnNames for the drug with the given number.
func listNumberedNames(terms *mapping.Mapping, column, number int) []string {
	names := listColumnNames(terms, column)
	for index, name := range names {
		names[index] = strings.ReplaceAll(name, numberPlaceholder, strconv.Itoa(number))
	}
	return names
}

// isDeclaredAbsent reports whether the mapping states that the export has no such column.
func isDeclaredAbsent(terms *mapping.Mapping, column int) bool {
	name := mapping.ColumnNames[column]
	mapped, isMapped := terms.Columns[name]
	return (isMapped && mapped == "") || (!isMapped && terms.Defaults[name] != "")
}

func (c *columnSet) hasDate(kind int) bool { return c[firstDayColumn+kind] || c[firstDateColumn+kind] }

// requiresColumn reports whether a case file with the columns c needs column.
func (c *columnSet) requiresColumn(column int) bool {
	switch column {
	case columnTherapy:
		return !c[columnRegimen]
	case columnLine:
		return !c.hasDate(dateStart)
	case columnOutcome:
		return !c.hasDate(dateStart) || !c.hasDate(dateLastContact)
	}
	return column < columnSetting
}

// minusSuffixPattern matches the end of a heading such as "Biomarkers (-)", whose column lists negative results.
var minusSuffixPattern = lazyregexp.New(`-[\s)\]]*$`)

func foldHeading(name string) string {
	if folded := mapping.Fold(name); folded != "" && minusSuffixPattern.MatchString(name) {
		return folded + "-"
	}
	return mapping.Fold(name)
}

func foldHeader(header []string) []string {
	folded := make([]string, len(header))
	for position, name := range header {
		folded[position] = foldHeading(name)
	}
	return folded
}

// findColumn returns the position of the first of names that foldedHeader has, or absentColumn.
func findColumn(foldedHeader []string, names ...string) (int, error) {
	for _, name := range names {
		folded := foldHeading(name)
		if position := slices.Index(foldedHeader, folded); position >= 0 && folded != "" {
			if slices.Contains(foldedHeader[position+1:], folded) {
				return position, fmt.Errorf("column %s appears twice", name)
			}
			return position, nil
		}
	}
	return absentColumn, nil
}
