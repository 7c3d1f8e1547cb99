package importer

import (
	"fmt"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
)

// HeaderError is the error of a case file that lacks required columns.
type HeaderError struct {
	message string
	// ReviewEntries has an entry of [columns] for each such column.
	ReviewEntries []review.Entry
}

func (e *HeaderError) Error() string { return e.message }

func newHeaderError(message string, missingColumns []int, unreadHeadings []string) *HeaderError {
	const maxListedHeadingCount = 20
	hint := `the heading of this column, or "" for none`
	if len(unreadHeadings) > 0 {
		hint += fmt.Sprintf("; unread: %.64q", unreadHeadings[:min(len(unreadHeadings), maxListedHeadingCount)])
	}
	err := &HeaderError{message: message}
	for _, column := range missingColumns {
		item := review.Item{Table: "columns", Key: mapping.ColumnNames[column], Hint: hint, IsRequired: true}
		err.ReviewEntries = append(err.ReviewEntries, review.Entry{Item: item})
	}
	return err
}

// isIgnoredHeading reports whether [headings] ignores the heading at position, although it is that of column.
// That holds for the columns that were review items in an earlier release, so that its mapping keeps its effect.
func isIgnoredHeading(terms *mapping.Mapping, header []string, position, column int) bool {
	if position == absentColumn || column < columnVitalStatus || column >= firstDayColumn {
		return false
	}
	value, _ := terms.LookupEntry(mapping.Headings, mapping.NewTerm(header[position]))
	return value == mapping.Ignore
}

// listUnreadHeadings returns the names in header that l does not read, and that [columns] does not replace.
func (l *layout) listUnreadHeadings(header []string, terms *mapping.Mapping) (headings []string) {
	isReplaced := map[string]bool{}
	for name := range terms.Columns {
		isReplaced[foldHeading(name)] = true
	}
	for position, heading := range header {
		if hasText(heading) && !l.readsPosition(position) && !isReplaced[l.foldedHeader[position]] {
			headings = append(headings, heading)
		}
	}
	return headings
}

// reportUnreadHeadings adds a review item for each unread column that [headings] does not resolve.
// Most such columns change no count, so the items count toward no limit.
func reportUnreadHeadings(headings []string, terms *mapping.Mapping, result *Result) {
	for _, heading := range headings {
		term := mapping.Term{Names: []string{heading}}
		item := mapping.Headings.NewItem(term)
		if _, isMapped := terms.LookupEntry(mapping.Headings, term); isMapped || terms.IsDeclaredUnknown(item) {
			continue
		}
		result.Review.Add(item, "header", "")
		result.addNote("header", fmt.Sprintf(
			`the column %.64q is not read; [headings] in a mapping file can give its meaning, or "ignore"`, heading))
	}
}
