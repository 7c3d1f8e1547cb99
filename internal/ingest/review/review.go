// Package review collects the terms of an export that are neither a known code, a fully
// parsed text nor a key of the mapping file. A reader treats the value of such a term as
// unknown, and the hospital resolves each distinct term once.
package review

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Item is an unresolved term, described as the entry of a mapping file that would resolve it.
type Item struct { //nolint:errname // It is mostly a record, and an error only where a value is needed.
	Table string `json:"table"`
	Key   string `json:"key"`
	// Hint describes the key and the valid values.
	Hint string `json:"hint"`
	// Suggestion is a likely value. It has no effect until the operator enters it.
	Suggestion string `json:"suggestion,omitempty"`
	// IsRequired is set for a term of a controlled field, such as the diagnosis or the outcome.
	// Other terms are free text, which has a long tail and therefore a higher limit.
	IsRequired bool `json:"required"`
	// Cause is the parser's error for the term, if there is one.
	Cause error `json:"-"`
}

func (i *Item) Error() string {
	if i.Cause != nil {
		return fmt.Sprintf("%v; correct it, or add it to [%s] in the mapping file", i.Cause, i.Table)
	}
	return fmt.Sprintf("the mapping lacks [%s] %.256q", i.Table, i.Key)
}

// FoldKey removes the differences of letter case, character width and spacing. It keeps punctuation, because "HER2-" is not "HER2".
func FoldKey(key string) string {
	return strings.Join(strings.Fields(strings.ToLower(norm.NFKC.String(key))), " ")
}

// Entry is a distinct Item of an export.
type Entry struct { //nolint:errname // It only embeds Item.
	Item
	OccurrenceCount int    `json:"occurrence_count"`
	FirstLocation   string `json:"first_location"`
}

// List counts the unresolved terms of one export. Its zero value is empty. It is not safe for concurrent use.
type List struct {
	// IsAnswered, if set, selects the items that Add skips.
	IsAnswered func(*Item) bool

	entries map[[2]string]*Entry
	// isRequiredByPatient has a key for each affected patient. The value is set if one of the patient's items is required.
	isRequiredByPatient map[string]bool
	// affectingCounts holds the number of each entry's occurrences that count toward a limit.
	affectingCounts map[[2]string]int
}

// Add records one occurrence of item. patientID is "" if the term can change no count, so that it does not count toward a limit.
func (l *List) Add(item *Item, location, patientID string) {
	if l.IsAnswered != nil && l.IsAnswered(item) {
		return
	}
	if l.entries == nil {
		l.entries, l.isRequiredByPatient, l.affectingCounts = map[[2]string]*Entry{}, map[string]bool{}, map[[2]string]int{}
	}
	key := [2]string{item.Table, FoldKey(item.Key)}
	entry := l.entries[key]
	if entry == nil {
		entry = &Entry{Item: *item, FirstLocation: location}
		l.entries[key] = entry
	}
	entry.OccurrenceCount++
	entry.IsRequired = entry.IsRequired || item.IsRequired
	if patientID != "" {
		l.affectingCounts[key]++
		l.isRequiredByPatient[patientID] = l.isRequiredByPatient[patientID] || item.IsRequired
	}
}

// ListEntries returns the distinct items, most frequent first.
func (l *List) ListEntries() []Entry {
	entries := make([]Entry, 0, len(l.entries))
	for _, entry := range l.entries {
		entries = append(entries, *entry)
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.OccurrenceCount, a.OccurrenceCount), cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key))
	})
	return entries
}

// ReplaceControlCharacters keeps the text of an export from acting on a terminal or ending a line.
func ReplaceControlCharacters(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}
