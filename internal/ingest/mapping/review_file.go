package mapping

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// unansweredColumn replaces the empty value in [columns], where that declares a column absent.
const unansweredColumn = "?"

const reviewFileHeader = "# Fill in each empty value, or enter \"unknown\". Keep this file as confidential as the export.\n"

// unansweredLinePattern matches each line that addReviewEntries writes.
var unansweredLinePattern = lazyregexp.New(`^(|#.*|version = \d+|\[\w+\]|"(\\.|[^"\\])*" = "\??"  #.*)$`)

// IsUnansweredReviewFile reports whether UpdateReviewFile has created the file at path, and nobody has added a value to it.
func IsUnansweredReviewFile(path string) bool {
	text, _ := os.ReadFile(path) // Load reports an unreadable file.
	return bytes.HasPrefix(text, []byte(reviewFileHeader)) &&
		!slices.ContainsFunc(strings.Split(string(text), "\n"), func(line string) bool { return !unansweredLinePattern.MatchString(line) })
}

// UpdateReviewFile adds entries to the mapping file at path, or creates it. It replaces the file atomically.
func UpdateReviewFile(path string, entries []review.Entry, networkDefinition *definition.Definition) (addedCount int, err error) {
	previous, err := os.ReadFile(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	text, addedCount, err := addReviewEntries(bytes.NewReader(previous), entries)
	if err != nil || addedCount == 0 && previous != nil {
		return 0, err
	}
	if _, err := Parse(bytes.NewReader(text), networkDefinition); err != nil {
		return 0, fmt.Errorf("%s is unchanged, because it cannot be extended; give each of its tables a header such as [columns]: %w", path, err)
	}
	return addedCount, durable.WriteFile(path, text, 0o600)
}

// addReviewEntries returns the mapping file in input with an empty entry for each of entries that it lacks, at the start of the entry's table.
// It changes no existing line. Empty input gives a new file. The least frequent entries are omitted if the file would exceed MaxFileSize.
func addReviewEntries(input io.Reader, entries []review.Entry) (text []byte, addedCount int, err error) {
	if text, err = readText(input); err != nil {
		return nil, 0, err
	}
	if len(text) == 0 {
		text = fmt.Appendf(nil, "%sversion = %d\n", reviewFileHeader, FormatVersion)
	} else if !bytes.HasSuffix(text, []byte("\n")) {
		text = append(text, '\n')
	}
	file, _, err := scanFile(text)
	if err != nil {
		return nil, 0, err
	}
	hasKey := map[[2]string]bool{}
	for name, table := range file.tables {
		for key := range table {
			hasKey[[2]string{name, review.FoldKey(key)}] = true
		}
	}
	var tableNames []string
	// Half of the remaining size is left for the answers.
	linesByTable, remainingSize := map[string][]string{}, (MaxFileSize-len(text))/2
	// Thousands of harmless codes must leave room for the items of later exports.
	const reservedSize = MaxFileSize / 4
	for _, entry := range entries {
		if entry.IsMinor() && remainingSize < reservedSize {
			continue
		}
		line := formatEntry(entry)
		if hasKey[[2]string{entry.Table, review.FoldKey(entry.Key)}] || len(line) > remainingSize {
			continue
		}
		if linesByTable[entry.Table] == nil {
			tableNames = append(tableNames, entry.Table)
		}
		linesByTable[entry.Table] = append(linesByTable[entry.Table], line)
		remainingSize, addedCount = remainingSize-len(line), addedCount+1
	}
	// An insertion moves only the offsets after it.
	slices.SortStableFunc(tableNames, func(a, b string) int { return file.bodyOffsets[b] - file.bodyOffsets[a] })
	for _, name := range tableNames {
		lines := strings.Join(linesByTable[name], "")
		if offset, hasHeader := file.bodyOffsets[name]; hasHeader {
			text = slices.Insert(text, offset, []byte(lines)...)
		} else {
			text = fmt.Appendf(text, "\n[%s]\n%s", name, lines)
		}
	}
	return text, addedCount, nil
}

// formatEntry puts the suggestion in the comment, so that it has no effect until the operator copies it.
func formatEntry(entry review.Entry) string {
	comment := entry.Hint
	if entry.Suggestion != "" {
		comment += "; perhaps " + strconv.Quote(entry.Suggestion)
	}
	if entry.OccurrenceCount > 0 {
		comment = fmt.Sprintf("%d, first at %s: %s", entry.OccurrenceCount, entry.FirstLocation, comment)
	}
	// A JSON string is a TOML string, unless it has the character DEL.
	var key strings.Builder
	encoder := json.NewEncoder(&key)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(entry.Key) // Every string can be encoded.
	value := ""
	if entry.Table == "columns" {
		value = unansweredColumn
	}
	return fmt.Sprintf("%s = %q  # %s\n", strings.ReplaceAll(strings.TrimSpace(key.String()), "\x7f", `\u007f`), value, review.ReplaceControlCharacters(comment))
}
