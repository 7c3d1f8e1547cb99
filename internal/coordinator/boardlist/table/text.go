package table

import (
	"encoding/csv"
	"slices"
	"strings"
	"unicode/utf8"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText decodes the encodings in which Excel saves text: UTF-8, UTF-16 with a byte-order mark, and Windows-1252.
// Every line of the result ends with LF.
func DecodeText(content []byte) (string, error) {
	unmarked := unicode.UTF8
	if !utf8.Valid(content) {
		unmarked = charmap.Windows1252
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(unmarked.NewDecoder()), content)
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded)) + "\n", err
}

// SplitText returns the first maxRowCount rows of a result of DecodeText. A quote inside a field is text.
// Package csv would refuse it, or with LazyQuotes join every row after an unclosed quote; it also skips empty rows without counting them.
func SplitText(text string, separator byte, maxRowCount int) Sheet {
	sheet, row := Sheet{Separator: separator}, Row{Number: 1}
	for text != "" && len(sheet.Rows) < maxRowCount {
		text = strings.TrimLeft(text, " ")
		value, length := cutQuotedField(text, separator)
		if length == 0 {
			length = strings.IndexAny(text, string(separator)+"\n")
			value = text[:length]
			// A spreadsheet's clipboard does not escape a leading quote, so between tabs no field is malformed.
			row.IsMalformed = row.IsMalformed || text[0] == '"' && separator != '\t'
		}
		value = strings.TrimSpace(value)
		if value != "" {
			row.Cells = append(row.Cells, Cell{Text: value, Column: row.FieldCount})
		}
		row.FieldCount++
		if text[length] == '\n' {
			if len(row.Cells) > 0 {
				sheet.Rows = append(sheet.Rows, row)
			}
			row = Row{Number: row.Number + 1}
		}
		text = text[length+1:]
	}
	return sheet
}

var quotedFieldPattern = lazyregexp.New(`^"([^"]*(?:""[^"]*)*)" *`)

// cutQuotedField returns the value and the length of the quoted field that starts text, or a length of 0.
func cutQuotedField(text string, separator byte) (value string, length int) {
	if text[0] != '"' {
		return "", 0
	}
	groups := quotedFieldPattern.FindStringSubmatch(text)
	if groups == nil || separator == '\t' && strings.Contains(groups[1], "\t") {
		return "", 0
	}
	if next := text[len(groups[0])]; next != separator && next != '\n' {
		return "", 0
	}
	return strings.ReplaceAll(groups[1], `""`, `"`), len(groups[0])
}

// convertiblePattern matches text that a spreadsheet would run as a formula, or convert to a number, a truth value, a time or a date, as it does MAR1.
var convertiblePattern = lazyregexp.New(`(?i)^\s*[-=+@]|^[\s(.,\p{Sc}]*\d[\d\s.,:/e+%)\p{Sc}-]*([ap]m?)?$|^(true|false)$|` +
	`^[\d\s./-]*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?[\d\s.,/-]*$`)

// FormatCSV returns records for a spreadsheet. An apostrophe keeps a cell text, and the byte-order mark declares UTF-8 to Excel.
// numberColumns names the headings, in records[0], whose cells are numbers that the caller has formatted.
func FormatCSV(records [][]string, numberColumns ...string) string {
	var text strings.Builder
	text.WriteString("\ufeff")
	escaped := make([][]string, len(records))
	for index, record := range records {
		for column, cell := range record {
			isNumber := column < len(records[0]) && slices.Contains(numberColumns, records[0][column])
			if !isNumber && convertiblePattern.MatchString(cell) {
				cell = "'" + cell
			}
			escaped[index] = append(escaped[index], cell)
		}
	}
	_ = csv.NewWriter(&text).WriteAll(escaped) // a strings.Builder does not fail
	return text.String()
}
