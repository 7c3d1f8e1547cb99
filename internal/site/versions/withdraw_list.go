package versions

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// maxPatientListSize is far above a table of the most withdrawals that a site can hold.
const maxPatientListSize = 64 << 20

var (
	// idColumnPatterns match the header of the id column, best first.
	idColumnPatterns = []*lazyregexp.Regexp{lazyregexp.New(`(?i)^patient[ _.-]?ids?$`), lazyregexp.New(`(?i)^(id|mrn|patient)s?$`)}
	// separatorHint is the first line that some spreadsheets write.
	separatorHint = lazyregexp.New(`(?i)^sep=.\n`)
	// datePattern matches a numeric date with an optional time.
	datePattern = lazyregexp.New(`^(20\d\d[-./]\d\d?[-./]\d\d?|\d\d?[-./]\d\d?[-./]20\d\d)( \d\d?:\d\d(:\d\d)?)?$`)
)

// NormalizePatientID returns the form in which an import stores the id, without the
// spaces and invisible characters that copying adds around it.
func NormalizePatientID(text string) string {
	return norm.NFC.String(strings.TrimFunc(text, func(character rune) bool { return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) }))
}

type listRow struct {
	lineNumber int
	// cells does not end with an empty cell.
	cells []string
}

// ReadPatientIDs reads one id per line, or the patient_id column of a CSV table.
// No error quotes the input, which identifies patients.
func ReadPatientIDs(input io.Reader) ([]string, error) {
	var rows []listRow
	text, err := readListText(input)
	if err == nil {
		rows, err = parseListRows(text, selectSeparator(text))
	}
	if err != nil {
		return nil, fmt.Errorf("read the list of patient ids: %w; nothing was withdrawn", err)
	}
	headerIndex, column := findIDColumn(rows)
	var header, patientIDs []string
	if headerIndex >= 0 {
		header = rows[headerIndex].cells
	}
	idFormats := map[string]bool{}
	for _, row := range rows[headerIndex+1:] {
		if header != nil && column < len(row.cells) && !slices.Equal(row.cells, header) {
			idFormats[getFormat(row.cells[column])] = true
		}
	}
	for index, row := range rows {
		switch isBelowHeader := header != nil && index > headerIndex; {
		case slices.Equal(row.cells, header):
		case index < headerIndex && isTitle(row.cells, column, idFormats):
		case !isBelowHeader && len(row.cells) == 1:
			patientIDs = append(patientIDs, row.cells[0])
		case !isBelowHeader || len(row.cells) > len(header):
			return nil, fmt.Errorf("line %d has %d values; expected one id per line, or a header that names each column, one of them patient_id; nothing was withdrawn",
				row.lineNumber, len(row.cells))
		case column >= len(row.cells) || row.cells[column] == "":
			return nil, fmt.Errorf("line %d has no patient_id; nothing was withdrawn", row.lineNumber)
		default:
			patientIDs = append(patientIDs, row.cells[column])
		}
	}
	return patientIDs, nil
}

// getFormat replaces each word of text by "A" and each number by "9".
func getFormat(text string) string {
	return string(slices.Compact([]rune(strings.Map(func(character rune) rune {
		switch {
		case unicode.IsLetter(character):
			return 'A'
		case unicode.IsDigit(character):
			return '9'
		}
		return character
	}, text))))
}

// isTitle reports whether a row above the header has no id, in its column or alone. An id can have spaces too, as an NHS number does.
func isTitle(cells []string, column int, idFormats map[string]bool) bool {
	if column >= len(cells) || cells[column] == "" || datePattern.MatchString(cells[column]) && !idFormats[getFormat(cells[column])] {
		column = 0
	}
	format := getFormat(cells[column])
	return strings.Contains(format, " ") && (strings.Contains(format, "A") || datePattern.MatchString(cells[column])) && !idFormats[format]
}

// findIDColumn returns -1 as headerIndex if no row is a header.
func findIDColumn(rows []listRow) (headerIndex, column int) {
	for patternIndex, pattern := range idColumnPatterns {
		for index, row := range rows {
			// Beside other columns, a name such as "id" can be a row number.
			if column := slices.IndexFunc(row.cells, pattern.MatchString); column >= 0 && (patternIndex == 0 || len(row.cells) == 1) {
				return index, column
			}
		}
	}
	return -1, 0
}

func readListText(input io.Reader) (string, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)), maxPatientListSize+1))
	if err != nil {
		return "", err
	}
	if len(content) > maxPatientListSize {
		return "", fmt.Errorf("it exceeds %d MiB", maxPatientListSize>>20)
	}
	if slices.Contains(content, 0) {
		return "", errors.New("it is not text; save it as CSV in UTF-8")
	}
	return separatorHint.ReplaceAllString(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n"), nil
}

// selectSeparator returns the separator that gives a header of several columns, since cells can hold the others. Without one it is the most frequent.
func selectSeparator(text string) rune {
	separators := []rune(",;\t")
	slices.SortStableFunc(separators, func(a, b rune) int { return strings.Count(text, string(b)) - strings.Count(text, string(a)) })
	for _, separator := range separators {
		rows, _ := parseListRows(text, separator) // The caller reports an error below the header.
		if headerIndex, _ := findIDColumn(rows); headerIndex >= 0 && len(rows[headerIndex].cells) > 1 {
			return separator
		}
	}
	return separators[0]
}

// parseListRows omits empty rows. With an error it returns the preceding rows.
func parseListRows(text string, separator rune) (rows []listRow, err error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
		cellCount := 0
		for index, cell := range cells {
			cells[index] = NormalizePatientID(cell)
			if cells[index] != "" {
				cellCount = index + 1
			}
		}
		if lineNumber, _ := reader.FieldPos(0); cellCount > 0 {
			rows = append(rows, listRow{lineNumber, cells[:cellCount]})
		}
	}
}
