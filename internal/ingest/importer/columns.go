package importer

import (
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// absentColumn is the position of a column that a table does not have.
const absentColumn = -1

// columnSynonyms lists the other names of a column that have no second meaning.
var columnSynonyms = [columnCount][]string{
	columnCancerType: {"oncotree_code"},
	columnLine:       {"line_of_therapy"},
	columnOutcome:    {"best_response", "best_overall_response"},
	columnSetting:    {"treatment_setting"},
}

// listColumnNames returns the names that column can have in a header, preferred first.
func listColumnNames(terms *mapping.Mapping, column int) []string {
	name := mapping.ColumnNames[column]
	if mapped, isMapped := terms.Columns[name]; isMapped {
		return []string{mapped}
	}
	return append([]string{name}, columnSynonyms[column]...)
}

// isDeclaredAbsent reports whether the mapping states that the export has no such column.
func isDeclaredAbsent(terms *mapping.Mapping, column int) bool {
	name := mapping.ColumnNames[column]
	mapped, isMapped := terms.Columns[name]
	return (isMapped && mapped == "") || (!isMapped && terms.Defaults[name] != "")
}

func foldHeader(header []string) []string {
	folded := make([]string, len(header))
	for position, name := range header {
		folded[position] = mapping.Fold(name)
	}
	return folded
}

// findColumn returns the position of the first of names that foldedHeader has, or absentColumn.
func findColumn(foldedHeader []string, names ...string) (int, error) {
	for _, name := range names {
		folded := mapping.Fold(name)
		if position := slices.Index(foldedHeader, folded); position >= 0 && folded != "" {
			if slices.Contains(foldedHeader[position+1:], folded) {
				return position, fmt.Errorf("column %s appears twice", name)
			}
			return position, nil
		}
	}
	return absentColumn, nil
}
