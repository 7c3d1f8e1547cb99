package importer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/require"
)

// readAfterReview writes entries to a review file, applies the old and new strings in replacements, and reads content with it.
func readAfterReview(t *testing.T, content string, entries []review.Entry, replacements ...string) (*Result, error) {
	t.Helper()
	options := Options{Definition: definition.DefaultDefinition(), MappingFile: filepath.Join(t.TempDir(), "review.toml")}
	require.Value(mapping.UpdateReviewFile(options.MappingFile, entries, options.Definition))
	text := strings.NewReplacer(replacements...).Replace(string(require.Value(os.ReadFile(options.MappingFile))))
	require.NoError(t, os.WriteFile(options.MappingFile, []byte(text), 0o600))
	path := filepath.Join(t.TempDir(), "cases.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return Read(path, options)
}

func requireReviewKeys(t *testing.T, entries []review.Entry, expected string) {
	t.Helper()
	var keys []string
	for _, entry := range entries {
		keys = append(keys, entry.Table+"."+entry.Key)
	}
	if actual := strings.Join(keys, ","); actual != expected {
		t.Fatalf("got the review items %q, expected %q", actual, expected)
	}
}

func TestUnknownHeadingIsAReviewItem(t *testing.T) {
	const content = "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers,Extern?,Ward\n" +
		"a,LUAD,IV,1,platinum,PR,,no,3\nb,LUAD,IV,1,platinum,PD,,yes,4\n"
	const ownCourse, externalCourse = "a LUAD IV/1 platinum true []", "b LUAD IV/1 platinum false []"
	book := excelize.NewFile()
	for index, line := range strings.Fields(content) {
		require.NoError(t, book.SetSheetRow("Sheet1", fmt.Sprint("A", index+1), new(strings.Split(line, ","))))
	}
	for name, data := range map[string]string{"cases.csv": content, "cases.xlsx": require.Value(book.WriteToBuffer()).String()} {
		first, err := readFiles(t, map[string]string{name: data}, name, "")
		requireCourses(t, first, getRefusal(first, err), ownCourse+"\n"+externalCourse)
		requireReviewKeys(t, first.ReviewEntries, "headings.Extern?,headings.Ward")
		requireRemark(t, first.Notes, "header", `"Extern?" is not read`)

		second, err := readAfterReview(t, content, first.ReviewEntries,
			`"Extern?" = ""`, `"Extern?" = "Given elsewhere"`, `"Ward" = ""`, `"Ward" = "ignore"`)
		requireCourses(t, second, err, ownCourse)
		if requireReviewKeys(t, second.ReviewEntries, ""); len(second.Notes) > 0 {
			t.Errorf("got the notes %v after the review", second.Notes)
		}
	}
	_, err := readCaseText(t, content, "[headings]\nWard = 'room'")
	requireError(t, err, "expected ignore or one of patient_id")
	_, err = readCaseText(t, content, "[headings]\nWard = 'setting'\n'Extern?' = 'setting'")
	requireError(t, err, "also reads that column")
}

func TestMissingColumnsAreReviewItems(t *testing.T) {
	for header, expectedKeys := range map[string]string{
		"patient_id,cancer_type,c3,line,therapy,c6,biomarkers": "columns.stage,columns.outcome",
		"c1,c2,c3,c4,c5,c6,c7":                                 "columns." + strings.ReplaceAll(expectedHeader, ",", ",columns."),
	} {
		content := header + "\nsecret,LUAD,IV,1,platinum,PR,\n"
		_, err := readCaseText(t, content, "")
		headerErr, isHeaderError := errors.AsType[*HeaderError](err)
		if !isHeaderError {
			t.Fatalf("header %s: got %v, expected a HeaderError", header, err)
		}
		requireReviewKeys(t, headerErr.ReviewEntries, expectedKeys)
		var replacements []string
		for column, name := range mapping.ColumnNames {
			replacements = append(replacements, fmt.Sprintf(`%q = "?"`, name), fmt.Sprintf(`%s = "c%d"`, name, column+1))
		}
		result, err := readAfterReview(t, content, headerErr.ReviewEntries, replacements...)
		requireCourses(t, result, err, "secret LUAD IV/1 platinum true []")
	}
}

func TestNoNextTreatmentNeedsADeclarationIfADeathCanChangeIt(t *testing.T) {
	for rows, isWithheld := range map[string]bool{
		"0,,,120":           true,
		"0,,,300 0,,,30":    true,
		"0,,,300 0,,,":      true,
		"0,,,300 0,,,182":   false,
		"0,,,300 0,60,,100": false,
		"0,,,120 0,,50,50":  false,
	} {
		content := newDatedFile("start_day,next_treatment_day,death_day,last_contact_day", strings.Fields(rows)...)
		content = strings.ReplaceAll(content, ",IV,", ",II,")
		result := require.Value(readCaseText(t, content, "dates.deaths_complete = false"))
		if actual := NewReport(result).Endpoints[noNextTreatmentIndex]; actual.IsWithheld != isWithheld || (actual.CourseCount == 0) != isWithheld {
			t.Errorf("rows %s: got %+v, expected IsWithheld %t", rows, actual, isWithheld)
		}
		for value, isDeclared := range map[string]bool{`""`: false, `"unknown"`: false, `"true"`: true, `true`: true} {
			reviewed := require.Value(readAfterReview(t, content, result.ReviewEntries, `"deaths_complete" = ""`, "deaths_complete = "+value))
			if actual := NewReport(reviewed).Endpoints[noNextTreatmentIndex]; (actual.SuccessCount > 0) != (isDeclared || !isWithheld) {
				t.Errorf("rows %s, deaths_complete = %s: got %+v", rows, value, actual)
			}
			if value != `""` {
				requireReviewKeys(t, reviewed.ReviewEntries, "")
			}
		}
	}
}
