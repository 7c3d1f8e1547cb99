package notation_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	codeSpanPattern = regexp.MustCompile("`([^`]+)`")
	controlReplacer = strings.NewReplacer(" ⇥ ⏎ ", "\t\n", " ⏎ ", "\n", " ⇥ ", "\t")
)

// readManualRows returns the code spans of each cell, for each row of the page's tables that have header.
func readManualRows(t *testing.T, page, header string) (rows [][][]string) {
	t.Helper()
	for block := range strings.SplitSeq(string(require.Value(os.ReadFile("../../../docs/"+page))), "\n\n") {
		if !strings.HasPrefix(block, header+"\n") {
			continue
		}
		for _, line := range strings.Split(strings.TrimSpace(block), "\n")[2:] {
			var row [][]string
			for cell := range strings.SplitSeq(strings.Trim(line, "|"), "|") {
				var examples []string
				for _, match := range codeSpanPattern.FindAllStringSubmatch(cell, -1) {
					examples = append(examples, controlReplacer.Replace(match[1]))
				}
				row = append(row, examples)
			}
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		t.Fatalf("docs/%s has no table with the header %q", page, header)
	}
	return rows
}

// formatFindings returns the canonical findings of text, and whether a query accepts it.
func formatFindings(text string) (canonical string, isAccepted bool) {
	parsed := notation.ParseFindings(vocabulary.BuiltinVocabulary(), text, func(string) bool { return false })
	var findings []string
	for _, finding := range parsed.Findings {
		findings = append(findings, finding.String())
	}
	isConsistent := len(notation.ListContradictoryFindings(parsed.Findings)) == 0
	return strings.Join(findings, "; "), isConsistent && len(parsed.Errors)+len(parsed.NonAlterations) == 0
}

func TestManualFindingsAreReadAsStated(t *testing.T) {
	for _, row := range readManualRows(t, "findings.md", "| text | reads as | note |") {
		for _, text := range row[0] {
			if canonical, isAccepted := formatFindings(text); !isAccepted || canonical != row[1][0] {
				t.Errorf("%q gives %q (accepted: %t), expected %q", text, canonical, isAccepted, row[1][0])
			}
		}
	}
}

func TestManualRefusalsAndTheirRemediesHold(t *testing.T) {
	for _, row := range readManualRows(t, "findings.md", "| cause | refused text | write instead |") {
		for _, text := range row[1] {
			if canonical, isAccepted := formatFindings(text); isAccepted {
				t.Errorf("%q gives %q, expected a refusal", text, canonical)
			}
		}
		for _, text := range row[2] {
			if _, isAccepted := formatFindings(text); !isAccepted {
				t.Errorf("the remedy %q is refused", text)
			}
		}
	}
}

func TestManualCancerTypesAreRefused(t *testing.T) {
	for _, row := range readManualRows(t, "profiles.md", "| a name is refused if it | example |") {
		for _, text := range row[1] {
			if diagnosis, err := notation.ParseDiagnosis(vocabulary.BuiltinVocabulary(), text); err == nil {
				t.Errorf("%q gives %+v, expected a refusal", text, diagnosis)
			}
		}
	}
}
