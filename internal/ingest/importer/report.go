package importer

import (
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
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

// EndpointSummary counts the courses that have an outcome for one endpoint.
type EndpointSummary struct {
	Endpoint     profile.Endpoint `json:"endpoint"`
	CourseCount  int              `json:"course_count"`
	SuccessCount int              `json:"success_count"`
	// IsWithheld is set if the export's deaths are too incomplete for the endpoint. A note says why.
	IsWithheld bool `json:"withheld"`
}

// Report describes a Result to the hospital's operator. It identifies rows and
// resources, so it is as confidential as the export. A regimen counts as one course
// for each network therapy in it.
type Report struct {
	Format         string `json:"format"`
	PatientCount   int    `json:"patient_count"`
	CourseCount    int    `json:"course_count"`
	ResponderCount int    `json:"responder_count"`
	// Refusal says why an import would fail. It is empty if CanImport is true.
	CanImport bool                                   `json:"can_import"`
	Refusal   string                                 `json:"refusal,omitempty"`
	Therapies []TherapySummary                       `json:"therapies"`
	Endpoints [profile.EndpointCount]EndpointSummary `json:"endpoints"`
	// These three count each stored course once, whatever its therapies.
	RegimenLists     []RegimenListSummary `json:"regimen_lists"`
	AfterCourseCount int                  `json:"after_course_count"`
	ECOGCourseCount  int                  `json:"ecog_course_count"`
	// Drugs maps a drug to its number of stored regimens, also outside the network's therapies.
	Drugs map[string]int `json:"drugs"`
	// Each of these maps a value to its number of courses. "" is an unknown stage, and 0 an unknown line.
	CancerTypes     map[string]int `json:"cancer_types"`
	Stages          map[string]int `json:"stages"`
	Lines           map[int]int    `json:"lines"`
	Biomarkers      map[string]int `json:"biomarkers"`
	Errors          []Remark       `json:"errors"`
	Dropped         []Remark       `json:"dropped"`
	Notes           []Remark       `json:"notes"`
	MissingMappings []*review.Item `json:"missing_mappings"`
	ReviewItemCount int            `json:"review_item_count"`
	ReviewItems     []review.Entry `json:"review_items"`
}

// NewReport summarizes result.
func NewReport(result *Result) *Report {
	report := &Report{
		Format: result.Format, CanImport: true,
		Therapies: []TherapySummary{}, CancerTypes: map[string]int{}, Stages: map[string]int{}, Lines: map[int]int{}, Biomarkers: map[string]int{}, Drugs: map[string]int{},
		Errors: append([]Remark{}, result.Errors...), Dropped: append([]Remark{}, result.Dropped...), Notes: append([]Remark{}, result.Notes...),
		MissingMappings: append([]*review.Item{}, result.MissingMappings...),
		ReviewItemCount: len(result.ReviewEntries), ReviewItems: append([]review.Entry{}, result.ReviewEntries...),
	}
	if err := result.CheckImportable(); err != nil {
		report.CanImport, report.Refusal = false, err.Error()
	}
	for index, endpoint := range profile.Endpoints {
		report.Endpoints[index] = EndpointSummary{Endpoint: endpoint, IsWithheld: result.isEndpointUnrecorded[index]}
	}
	for _, therapy := range result.definition.Therapies {
		report.Therapies = append(report.Therapies, TherapySummary{Therapy: therapy.Name})
	}
	uncountedIDs, biomarkerCounts := map[string]bool{}, map[profile.Biomarker]int{}
	for index := range result.Courses {
		course := &result.Courses[index]
		if therapyMask := result.resolveTherapies(course); therapyMask != 0 {
			report.addCourse(course, therapyMask, biomarkerCounts)
		} else {
			uncountedIDs[course.PatientID] = true
		}
		for _, name := range course.Drugs {
			report.Drugs[name]++
		}
	}
	for index := range result.Courses {
		if course := &result.Courses[index]; uncountedIDs[course.PatientID] && result.resolveTherapies(course) != 0 {
			delete(uncountedIDs, course.PatientID)
		}
	}
	report.addRegimens(result)
	report.PatientCount = result.PatientCount - len(uncountedIDs)
	for biomarker, count := range biomarkerCounts {
		report.Biomarkers[biomarker.String()] = count
	}
	report.Therapies = slices.DeleteFunc(report.Therapies, func(summary TherapySummary) bool { return summary.CourseCount == 0 })
	slices.SortFunc(report.Therapies, func(a, b TherapySummary) int { return strings.Compare(a.Therapy, b.Therapy) })
	return report
}

// addCourse counts course once for each therapy in therapyMask.
func (r *Report) addCourse(course *cohort.Course, therapyMask uint64, biomarkerCounts map[profile.Biomarker]int) {
	count := bits.OnesCount64(therapyMask)
	for ; therapyMask != 0; therapyMask &= therapyMask - 1 {
		summary := &r.Therapies[bits.TrailingZeros64(therapyMask)]
		summary.CourseCount++
		if course.IsResponder() {
			summary.ResponderCount++
			r.ResponderCount++
		}
		if course.IsCombination {
			summary.CombinationCount++
		}
	}
	for index, outcome := range course.Outcomes {
		if outcome != cohort.OutcomeUnknown {
			r.Endpoints[index].CourseCount += count
		}
		if outcome == cohort.OutcomeSuccess {
			r.Endpoints[index].SuccessCount += count
		}
	}
	r.CourseCount += count
	r.CancerTypes[course.CancerType] += count
	r.Stages[course.Stage] += count
	r.Lines[course.Line] += count
	for _, biomarker := range course.Biomarkers {
		if !biomarker.IsDeferred() {
			biomarkerCounts[biomarker] += count
		}
	}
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
		fmt.Fprint(table, "\nENDPOINT\tCOURSES\tSUCCESSES\n")
		for _, summary := range r.Endpoints {
			fmt.Fprintf(table, "%s\t%d\t%d\n", summary.Endpoint, summary.CourseCount, summary.SuccessCount)
		}
		_ = table.Flush() // like the other writes, it fails only if the terminal is gone
		fmt.Fprintf(output, "\nCancer types: %s\nBiomarkers:   %s\nUnknown:      the stage of %d, the line of %d\n",
			formatMostFrequent(r.CancerTypes), formatMostFrequent(r.Biomarkers), r.Stages[""], r.Lines[0])
	}
	r.writeRegimens(output)
	WriteRemarks(output, r.Dropped, r.Notes)
	writeRemarkGroups(output, "Errors", r.Errors)
	r.writeReviewItems(output)
	if !r.CanImport {
		fmt.Fprintf(output, "\nAn import would be refused: %s.\n", review.ReplaceControlCharacters(r.Refusal))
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
		fmt.Fprintf(output, "  %s (%d)\n", review.ReplaceControlCharacters(reason), len(locations))
		if locations[0] == "" { // The report of an unattended import has no locations.
			continue
		}
		list := strings.Join(locations[:min(len(locations), maxListedLocationCount)], ", ")
		if len(locations) > maxListedLocationCount {
			list += fmt.Sprintf(" and %d more (--json lists all)", len(locations)-maxListedLocationCount)
		}
		fmt.Fprintf(output, "    %s\n", review.ReplaceControlCharacters(list))
	}
}

// writeReviewItems prints the most frequent unresolved terms as entries of a mapping file.
func (r *Report) writeReviewItems(output io.Writer) {
	const maxItemCount = 30
	if len(r.ReviewItems) == 0 {
		return
	}
	fmt.Fprintf(output, "\nReview items (%d). --review FILE writes them all into a mapping file to complete. Confirm each suggested value:\n\nversion = %d\n",
		len(r.ReviewItems), mapping.FormatVersion)
	entries, previousTable := slices.Clone(r.ReviewItems[:min(len(r.ReviewItems), maxItemCount)]), ""
	slices.SortStableFunc(entries, func(a, b review.Entry) int { return strings.Compare(a.Table, b.Table) })
	for _, entry := range entries {
		if entry.Table != previousTable {
			previousTable = entry.Table
			fmt.Fprintf(output, "\n[%s]\n", entry.Table)
		}
		fmt.Fprintf(output, "%.256q = %q  # %s\n", entry.Key, entry.Suggestion, review.ReplaceControlCharacters(entry.Hint))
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
