package importer

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// maxListedLocationCount is the number of locations per reason in the text report. The JSON report has all.
const maxListedLocationCount = 12

// TherapySummary counts the courses of one therapy.
type TherapySummary struct {
	Therapy          string `json:"therapy"`
	CourseCount      int    `json:"course_count"`
	ResponderCount   int    `json:"responder_count"`
	CombinationCount int    `json:"combination_count"`
}

// Report describes a Result to the hospital's operator. It identifies rows and
// resources, so it is as confidential as the export.
type Report struct {
	Format         string `json:"format"`
	PatientCount   int    `json:"patient_count"`
	CourseCount    int    `json:"course_count"`
	ResponderCount int    `json:"responder_count"`
	// Refusal says why an import would fail. It is empty if CanImport is true.
	CanImport bool             `json:"can_import"`
	Refusal   string           `json:"refusal,omitempty"`
	Therapies []TherapySummary `json:"therapies"`
	// Each of these maps a value to its number of courses. "" is an unknown stage, and 0 an unknown line.
	CancerTypes     map[string]int          `json:"cancer_types"`
	Stages          map[string]int          `json:"stages"`
	Lines           map[int]int             `json:"lines"`
	Biomarkers      map[string]int          `json:"biomarkers"`
	Dropped         []Remark                `json:"dropped"`
	Notes           []Remark                `json:"notes"`
	MissingMappings []*mapping.MissingError `json:"missing_mappings"`
}

// NewReport summarizes result.
func NewReport(result *Result) *Report {
	report := &Report{
		Format: result.Format, PatientCount: result.PatientCount, CourseCount: len(result.Courses), CanImport: true,
		Therapies: []TherapySummary{}, CancerTypes: map[string]int{}, Stages: map[string]int{}, Lines: map[int]int{}, Biomarkers: map[string]int{},
		Dropped: append([]Remark{}, result.Dropped...), Notes: append([]Remark{}, result.Notes...),
		MissingMappings: append([]*mapping.MissingError{}, result.MissingMappings...),
	}
	if err := result.CheckImportable(); err != nil {
		report.CanImport, report.Refusal = false, err.Error()
	}
	courseCounts, responderCounts := map[string]int{}, map[string]int{}
	for _, course := range result.Courses {
		courseCounts[course.Therapy]++
		if course.IsResponder() {
			responderCounts[course.Therapy]++
			report.ResponderCount++
		}
		report.CancerTypes[course.CancerType]++
		report.Stages[course.Stage]++
		report.Lines[course.Line]++
		for _, biomarker := range course.Biomarkers {
			report.Biomarkers[biomarker.String()]++
		}
	}
	for _, therapy := range slices.Sorted(maps.Keys(courseCounts)) {
		report.Therapies = append(report.Therapies, TherapySummary{therapy, courseCounts[therapy], responderCounts[therapy], result.combinationCounts[therapy]})
	}
	return report
}

// WriteText prints the report for an operator.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s of %s, %d with a response (format %s)\n",
		formatCount(r.CourseCount, "course"), formatCount(r.PatientCount, "patient"), r.ResponderCount, r.Format)
	if r.CourseCount > 0 {
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "\nTHERAPY\tCOURSES\tRESPONSES\tIN COMBINATION\n")
		for _, summary := range r.Therapies {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", summary.Therapy, summary.CourseCount, summary.ResponderCount, summary.CombinationCount)
		}
		_ = table.Flush() // like the other writes, it fails only if the terminal is gone
		fmt.Fprintf(output, "\nCancer types: %s\nBiomarkers:   %s\nUnknown:      the stage of %d, the line of %d\n",
			formatMostFrequent(r.CancerTypes), formatMostFrequent(r.Biomarkers), r.Stages[""], r.Lines[0])
	}
	WriteRemarks(output, r.Dropped, r.Notes)
	r.writeMissingMappings(output)
	if !r.CanImport {
		fmt.Fprintf(output, "\nAn import would be refused: %s.\n", replaceControlCharacters(r.Refusal))
	}
}

// WriteRemarks prints the dropped rows and the notes, grouped by reason.
func WriteRemarks(output io.Writer, dropped, notes []Remark) {
	writeRemarkGroups(output, "Dropped", dropped)
	writeRemarkGroups(output, "Notes", notes)
}

func writeRemarkGroups(output io.Writer, heading string, remarks []Remark) {
	if len(remarks) == 0 {
		return
	}
	var reasons []string
	locationsByReason := map[string][]string{}
	for _, remark := range remarks {
		if locationsByReason[remark.Reason] == nil {
			reasons = append(reasons, remark.Reason)
		}
		locationsByReason[remark.Reason] = append(locationsByReason[remark.Reason], remark.Location)
	}
	fmt.Fprintf(output, "\n%s (%d):\n", heading, len(remarks))
	for _, reason := range reasons {
		locations := locationsByReason[reason]
		list := strings.Join(locations[:min(len(locations), maxListedLocationCount)], ", ")
		if len(locations) > maxListedLocationCount {
			list += fmt.Sprintf(" and %d more (--json lists all)", len(locations)-maxListedLocationCount)
		}
		fmt.Fprintf(output, "  %s (%d)\n    %s\n", replaceControlCharacters(reason), len(locations), replaceControlCharacters(list))
	}
}

// writeMissingMappings prints the missing entries as TOML for the operator to complete.
func (r *Report) writeMissingMappings(output io.Writer) {
	if len(r.MissingMappings) == 0 {
		return
	}
	fmt.Fprintf(output, "\nComplete these entries in a mapping file, confirm each suggested value, and pass it with --mapping:\n\nversion = %d\n", mapping.FormatVersion)
	previousTable := ""
	for _, missing := range slices.SortedStableFunc(slices.Values(r.MissingMappings), func(a, b *mapping.MissingError) int { return strings.Compare(a.Table, b.Table) }) {
		if missing.Table != previousTable {
			previousTable = missing.Table
			fmt.Fprintf(output, "\n[%s]\n", missing.Table)
		}
		fmt.Fprintf(output, "%q = %q  # %s\n", missing.Key, missing.Suggestion, replaceControlCharacters(missing.Hint))
	}
}

func formatMostFrequent(counts map[string]int) string {
	const maxItemCount = 8
	if len(counts) == 0 {
		return "none"
	}
	names := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(names, func(a, b string) int { return counts[b] - counts[a] })
	var items []string
	for _, name := range names[:min(len(names), maxItemCount)] {
		items = append(items, name+" "+strconv.Itoa(counts[name]))
	}
	if len(names) > maxItemCount {
		items = append(items, fmt.Sprintf("and %d more", len(names)-maxItemCount))
	}
	return strings.Join(items, ", ")
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

// replaceControlCharacters keeps the text of an export from acting on the terminal.
func replaceControlCharacters(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}
