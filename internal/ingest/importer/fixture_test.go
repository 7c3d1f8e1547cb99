package importer

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// readFiles writes files to a directory and reads the export at name in it, with the mapping entries in mappingText.
// Most fixtures have one living patient, so the mapping declares the deaths complete unless mappingText sets that key or the whole table.
func readFiles(t testing.TB, files map[string]string, name, mappingText string) (*Result, error) {
	t.Helper()
	directory := t.TempDir()
	if !strings.Contains(mappingText, "deaths_complete") && !strings.Contains(mappingText, "dates = {") {
		mappingText = "dates.deaths_complete = true\n" + mappingText
	}
	options := Options{Definition: definition.DefaultDefinition(), MappingFile: filepath.Join(t.TempDir(), "mapping.toml")}
	require.NoError(t, os.WriteFile(options.MappingFile, []byte("version = 1\n"+mappingText), 0o600))
	for fileName, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte(content), 0o600))
	}
	return Read(filepath.Join(directory, name), options)
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
		t.Errorf("got %.300v, expected an error with %q and no patient id", err, expected)
	}
}

// getRefusal returns the error of Read, or else the reason why its result cannot be imported.
func getRefusal(result *Result, err error) error {
	if err != nil {
		return err
	}
	return result.CheckImportable()
}

// formatCourses returns one line per course.
func formatCourses(result *Result) string {
	var lines []string
	for _, c := range result.Courses {
		lines = append(lines, fmt.Sprintf("%s %s %s/%d %s %v %v", c.PatientID, c.CancerType, c.Stage, c.Line, cmp.Or(c.Therapy, strings.Join(c.Drugs, "+")), c.IsResponder(), c.Biomarkers))
	}
	return strings.Join(lines, "\n")
}

func requireCourses(t *testing.T, result *Result, err error, expected string) {
	t.Helper()
	require.NoError(t, err)
	if actual := formatCourses(result); actual != expected {
		t.Errorf("got\n%s\nexpected\n%s\ndropped: %v", actual, expected, result.Dropped)
	}
}

func requireRemark(t *testing.T, remarks []Remark, location, reason string) {
	t.Helper()
	for _, remark := range remarks {
		if remark.Location == location && strings.Contains(remark.Reason, reason) {
			return
		}
	}
	t.Errorf("got %v, expected %q at %s", remarks, reason, location)
}

func readSharedExport(t *testing.T, name, mappingName string) *Result {
	t.Helper()
	path := filepath.Join("../../../../shared/data", name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("the public sample is absent: %v", err)
	}
	options := Options{Definition: definition.DefaultDefinition()}
	if mappingName != "" {
		options.MappingFile = filepath.Join("../../../docs/examples", mappingName)
	}
	result, err := Read(path, options)
	require.NoError(t, err)
	return result
}

// checkFuzzResult fails if the reader accepted courses that cannot be stored.
func checkFuzzResult(t *testing.T, result *Result, err error) {
	if err == nil && result.CheckImportable() == nil {
		_, err := cohort.NewSource(result.Courses, definition.DefaultDefinition(), cohort.NewHasher([]byte("key")), nil)
		require.NoError(t, err)
	}
}

// formatCoursesAndItems returns a line for each course, and then one for each review item.
func formatCoursesAndItems(result *Result) (text string) {
	for index, outcomes := range strings.Fields(formatOutcomes(result)) {
		c := result.Courses[index]
		text += fmt.Sprintf("%s %s %s/%d %s %s", c.PatientID, c.CancerType, c.Stage, c.Line, strings.Join(c.Drugs,
			"+"), outcomes)
		if len(c.Biomarkers) > 0 || c.ECOG != "" {
			text += fmt.Sprint(" ", c.Biomarkers, c.ECOG)
		}
		text += "\n"
	}
	for _, entry := range result.ReviewEntries {
		text += fmt.Sprintf("[%s] %s\n", entry.Table, entry.Key)
	}
	return text
}
