package boardlist

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/coordinator/boardlist/xlsx"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/workbook/workbooktest"
)

var testParser = &input.Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }}

func openSource(content string) (*Source, error) {
	if !xlsx.IsWorkbook([]byte(content)) {
		return OpenText(testParser, []byte(content))
	}
	sheets, err := xlsx.ReadSheets([]byte(content))
	if err != nil {
		return nil, err
	}
	return OpenWorkbook(testParser, sheets)
}

// describeList reads content with declaredRoles for the columns that are not known, or else with the proposed roles.
// The result starts with the proposals in brackets, where "?" is none. "error: CAUSE" follows, or each patient and then the list's notes, separated by " / ".
// A patient is its label and its profile's key, context and prior therapies, or "!FIELD" for its first problem.
func describeList(content string, declaredRoles ...Role) string {
	source, err := openSource(content)
	if err != nil {
		return "error: " + err.Error()
	}
	var guesses []Role
	columns := source.ListColumns()
	for index, column := range columns {
		if !column.IsKnown {
			if len(guesses) < len(declaredRoles) {
				columns[index].Role = declaredRoles[len(guesses)]
			}
			guesses = append(guesses, cmp.Or(column.Role, "?"))
		}
	}
	prefix := strings.TrimPrefix(fmt.Sprint(guesses)+" ", "[] ")
	list, err := source.BuildList(columns)
	if hasRole(columns, Unassigned) && err != nil {
		return strings.TrimSpace(prefix)
	} else if err != nil {
		return prefix + "error: " + err.Error()
	}
	var parts []string
	for _, patient := range list.Patients {
		parts = append(parts, patient.Label+" "+describeResult(patient.Parse(testParser)))
	}
	return prefix + strings.Join(append(parts, list.Notes...), " / ")
}

func describeResult(result input.RowResult) string {
	if result.Profile == nil {
		return "!" + result.Problems[0].Field
	}
	text := fmt.Sprint(strings.TrimRight(result.Profile.Key(), "|"), " ", result.Profile.Context, result.Profile.PriorTherapies)
	return strings.ReplaceAll(text, " []", "")
}

// expectLists compares the result of describeList for each content. An expected error needs only a part of its cause.
func expectLists(t *testing.T, expectedByContent map[string]string) {
	t.Helper()
	for content, expected := range expectedByContent {
		actual := describeList(content)
		guesses, cause, isError := strings.Cut(expected, "error: ")
		hasCause := isError && strings.HasPrefix(actual, guesses+"error: ") && strings.Contains(actual, cause)
		if actual != expected && !hasCause {
			t.Errorf("%.120q is read as %q, expected %q", content, actual, expected)
		}
	}
}

// formatSheet returns the XML of lines whose cells are separated by commas.
func formatSheet(lines string, mergedRanges ...string) string {
	var rows [][]string
	for line := range strings.SplitSeq(lines, "\n") {
		rows = append(rows, strings.Split(line, ","))
	}
	if len(mergedRanges) == 0 {
		return workbooktest.FormatRows(rows...)
	}
	return workbooktest.FormatRows(rows...) + workbooktest.FormatMergedRanges(mergedRanges...)
}

func buildSheetFile(t *testing.T, content string, others ...workbooktest.Sheet) string {
	return string(workbooktest.BuildFile(t, append([]workbooktest.Sheet{{Name: "List", Content: content}}, others...)...))
}

func buildMergedFile(t *testing.T, lines string, mergedRanges ...string) string {
	return buildSheetFile(t, formatSheet(lines, mergedRanges...))
}
