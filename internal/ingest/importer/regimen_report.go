package importer

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/site/cohort"
)

// unknownRegimenName stands for the drugs of a course that are not all known.
const unknownRegimenName = "(not fully known)"

// RegimenListSummary counts the courses whose own cancer type uses one list of regimens. Each course counts once.
type RegimenListSummary struct {
	List        string `json:"list"`
	CourseCount int    `json:"course_count"`
	OtherCount  int    `json:"other_count"`
	// Regimens maps a row's name to its number of courses, and OtherDrugs does so for each set of drugs in "other".
	Regimens   map[string]int `json:"regimens"`
	OtherDrugs map[string]int `json:"other_drugs"`
}

// addRegimens sets the fields of the report that count each stored course once.
func (r *Report) addRegimens(result *Result) {
	summaries := make([]RegimenListSummary, len(result.definition.GetRegimenLists().All))
	findList := memoizeFunction(result.definition.FindRegimenList)
	for index := range result.Courses {
		course := &result.Courses[index]
		r.AfterCourseCount += min(len(course.EarlierDrugs), 1)
		r.ECOGCourseCount += min(len(course.ECOG), 1)
		list := findList(course.CancerType)
		summary, row := &summaries[list.Index], cohort.FindRegimenRow(list, course.Regimen)
		if summary.CourseCount == 0 {
			*summary = RegimenListSummary{List: list.Name, Regimens: map[string]int{}, OtherDrugs: map[string]int{}}
		}
		summary.CourseCount++
		summary.Regimens[list.Rows[row].Name]++
		if row == list.GetOtherIndex() {
			summary.OtherCount++
			summary.OtherDrugs[cmp.Or(strings.Join(course.Regimen, "+"), unknownRegimenName)]++
		}
	}
	r.RegimenLists = slices.DeleteFunc(summaries, func(summary RegimenListSummary) bool { return summary.CourseCount == 0 })
	slices.SortStableFunc(r.RegimenLists, func(a, b RegimenListSummary) int { return b.CourseCount - a.CourseCount })
}

func (r *Report) writeRegimens(output io.Writer) {
	if len(r.RegimenLists) == 0 {
		return
	}
	table, courseCount := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), 0
	fmt.Fprint(table, "\nREGIMEN LIST\tCOURSES\tOTHER\tMOST FREQUENT IN OTHER\n")
	for _, summary := range r.RegimenLists {
		otherDrugs := review.ReplaceControlCharacters(formatMostFrequent(summary.OtherDrugs))
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", summary.List, summary.CourseCount, summary.OtherCount, otherDrugs)
		courseCount += summary.CourseCount
	}
	_ = table.Flush() // like the other writes, it fails only if the terminal is gone
	fmt.Fprintf(output, "\nOf these %d, an earlier line is known for %d and the ECOG for %d.\n", courseCount, r.AfterCourseCount, r.ECOGCourseCount)
}
