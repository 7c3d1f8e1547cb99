package mapping

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/review"
)

// Headings maps a heading of a case file to Ignore, or to one of ColumnNames.
var Headings = &Table{"headings", `a case file column, such as "given_elsewhere" or "death_date", or "ignore"`, normalizeHeadingValue}

func normalizeHeadingValue(_ *Mapping, text string) (string, error) {
	validValues := append([]string{Ignore}, ColumnNames[:]...)
	index := slices.IndexFunc(validValues, func(value string) bool { return Fold(value) == Fold(text) })
	if index < 0 {
		return "", fmt.Errorf("value is %.128q, expected ignore or one of %s", text, strings.Join(ColumnNames[:], ", "))
	}
	return validValues[index], nil
}

// addHeadingsToColumns adds the inverse of each entry of [headings] that names a column to m.Columns.
func (m *Mapping) addHeadingsToColumns() error {
	entries := m.entries[Headings.Name]
	for _, heading := range slices.Sorted(maps.Keys(entries)) {
		column := entries[heading]
		if column == Ignore {
			continue
		}
		if previous, isMapped := m.Columns[column]; isMapped && review.FoldKey(previous) != heading {
			return fmt.Errorf("[headings] %.128q is %s, but the mapping also reads that column from %.128q", heading, column, previous)
		}
		m.Columns[column] = heading
	}
	return nil
}
