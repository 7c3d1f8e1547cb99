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
	// General is set for a code with one of its values. It is the item of the code alone.
	General *Item `json:"-"`
	// GroupKey is set for a code. It is a key of the same table that covers the codes of its category or system.
	GroupKey string `json:"-"`
}

// CodeTableName is the table of the records that no reader has a rule for. Most of its items are harmless.
const CodeTableName = "codes"

// maxValueCount is the number of a code's values that have their own items. With more, the code has one item.
const maxValueCount = 12

// minGroupEntryCount is the number of entries from which their group has an entry too.
const minGroupEntryCount = 20

type entryKey [2]string

func (i *Item) getEntryKey() entryKey { return entryKey{i.Table, FoldKey(i.Key)} }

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
	// affectingCount is the number of occurrences that count toward a limit.
	affectingCount int
}

// List counts the unresolved terms of one export. Its zero value is empty. It is not safe for concurrent use.
type List struct {
	// IsAnswered, if set, selects the items that Add skips.
	IsAnswered func(*Item) bool

	entries map[entryKey]*Entry
	// isRequiredByPatient has a key for each affected patient. The value is set if one of the patient's items is required.
	isRequiredByPatient map[string]bool
	// valueKeys holds the keys of the entries that share an Item.General, until they are merged into its entry.
	valueKeys map[entryKey][]entryKey
}

// Add records one occurrence of item. patientID is "" if the term can change no count, so that it does not count toward a limit.
func (l *List) Add(item *Item, location, patientID string) {
	l.AddOccurrences(item, location, patientID, 1)
}

// AddOccurrences is Add for occurrenceCount occurrences. With 0, it only marks the patient as affected by item.
func (l *List) AddOccurrences(item *Item, location, patientID string, occurrenceCount int) {
	if l.isAnswered(item) {
		return
	}
	if l.entries == nil {
		l.entries = map[entryKey]*Entry{}
		l.isRequiredByPatient = map[string]bool{}
		l.valueKeys = map[entryKey][]entryKey{}
	}
	entry := l.getOrAddEntry(item, location)
	entry.OccurrenceCount += occurrenceCount
	entry.IsRequired = entry.IsRequired || item.IsRequired
	if patientID != "" {
		entry.affectingCount++
		l.isRequiredByPatient[patientID] = l.isRequiredByPatient[patientID] || item.IsRequired
	}
}

func (l *List) isAnswered(item *Item) bool {
	return l.IsAnswered != nil && (l.IsAnswered(item) || item.General != nil && l.IsAnswered(item.General) ||
		item.GroupKey != "" && l.IsAnswered(&Item{Table: item.Table, Key: item.GroupKey}))
}

func (l *List) getOrAddEntry(item *Item, location string) *Entry {
	key := item.getEntryKey()
	if entry := l.entries[key]; entry != nil {
		return entry
	}
	if item.General != nil {
		generalKey := item.General.getEntryKey()
		if len(l.valueKeys[generalKey]) == maxValueCount {
			return l.mergeValues(item.General, l.valueKeys[generalKey], location)
		}
		l.valueKeys[generalKey] = append(l.valueKeys[generalKey], key)
	}
	l.entries[key] = &Entry{Item: *item, FirstLocation: location}
	return l.entries[key]
}

// mergeValues moves the counts of those of keys that still have an entry to the entry of general, and returns that.
func (l *List) mergeValues(general *Item, keys []entryKey, location string) *Entry {
	merged := l.getOrAddEntry(general, location)
	for _, key := range keys {
		if entry := l.entries[key]; entry != nil {
			merged.OccurrenceCount += entry.OccurrenceCount
			merged.affectingCount += entry.affectingCount
			delete(l.entries, key)
		}
	}
	return merged
}

// IsMinor reports whether e is a code that is not known to change a count.
func (e *Entry) IsMinor() bool { return e.Table == CodeTableName && e.affectingCount == 0 }

// ListEntries returns the distinct items, most frequent first. The codes that affect no patient follow all others,
// after an entry for each large group of them.
func (l *List) ListEntries() []Entry {
	var major, minor []Entry
	for _, entry := range l.entries {
		if entry.IsMinor() {
			minor = append(minor, *entry)
		} else {
			major = append(major, *entry)
		}
	}
	for _, entries := range [][]Entry{major, minor} {
		slices.SortFunc(entries, func(a, b Entry) int {
			return cmp.Or(
				cmp.Compare(b.OccurrenceCount, a.OccurrenceCount),
				cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key))
		})
	}
	return slices.Concat(major, listGroupEntries(minor), minor)
}

func listGroupEntries(entries []Entry) (groups []Entry) {
	groupsByKey := map[string]*Entry{}
	entryCounts := map[string]int{}
	var keys []string
	for _, entry := range entries {
		key := entry.GroupKey
		if groupsByKey[key] == nil {
			groupsByKey[key] = &Entry{Item: Item{Table: entry.Table, Key: key}, FirstLocation: entry.FirstLocation}
			keys = append(keys, key)
		}
		groupsByKey[key].OccurrenceCount += entry.OccurrenceCount
		entryCounts[key]++
	}
	for _, key := range keys {
		if group := groupsByKey[key]; key != "" && entryCounts[key] >= minGroupEntryCount {
			group.Hint = fmt.Sprintf("ignore closes those of its %d items that you have not answered", entryCounts[key])
			groups = append(groups, *group)
		}
	}
	return groups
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
