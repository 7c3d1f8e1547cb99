package site

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
)

// WriteText prints the report for an operator.
func (r *ImportReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Evidence version %d: %d patients, %d courses\n", r.EvidenceVersion, r.PatientCount, r.CourseCount)
	fmt.Fprintf(output, "Patients: %d added, %d with new courses, %d corrected, %d removed, %d unchanged, %d withdrawn and left out\n",
		r.Changes.Added, r.Changes.Extended, r.Changes.Corrected, r.Changes.Removed, r.Changes.Unchanged, r.WithdrawnCount)
	importer.WriteRemarks(output, r.Dropped, r.Notes)
	switch {
	case !r.IsStored:
		fmt.Fprintln(output, "Nothing was stored.")
	case r.PendingReason != "":
		fmt.Fprintf(output, "Stored, and not served yet: %s.\n", r.PendingReason)
	default:
		fmt.Fprintln(output, "Stored, registered and being served.")
	}
}

// WriteText prints the status for a privacy officer.
func (s *Status) WriteText(output io.Writer) {
	printLine := func(label, format string, values ...any) {
		fmt.Fprintf(output, "%-18s%s\n", label, fmt.Sprintf(format, values...))
	}
	printLine("Mode", "%s", cmp.Or(s.Mode, "unknown"))
	if s.Problem != "" {
		printLine("Problem", "%s", s.Problem)
	}
	if s.EvidenceVersion > 0 {
		printLine("Evidence", "version %d, %d patients", s.EvidenceVersion, s.PatientCount)
	}
	if s.Budget == nil {
		return
	}
	printLine("Policy", "floor %d, noise variance %d, %d patients withdrawn", s.Floor, s.NoiseVariance, s.WithdrawnCount)
	printLine("Budget", "%d of %d points spent; one requester may spend %d", s.Budget.Spent, s.Budget.Limit, s.Budget.RequesterLimit)
	if s.Budget.DaysLeft != nil {
		printLine("Forecast", "%.0f days left at %.1f points a day", *s.Budget.DaysLeft, s.Budget.DailyPoints)
	}
	if s.Budget.Warning != "" {
		printLine("Warning", "%s", s.Budget.Warning)
	}
}

// WriteCatalog prints the catalog of the newest evidence version on disk.
func WriteCatalog(output io.Writer, cfg *config.Site) error {
	versions, err := newVersionStore(cfg, nil)
	if err != nil {
		return err
	}
	version, err := versions.openNewest()
	if err != nil {
		return err
	}
	bounds := version.ListCatalog()
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Evidence version %d has %d catalog entries.\n\nCANCER TYPE\tBIOMARKER\tPATIENTS, AT MOST\n", version.Number(), len(bounds))
	for _, key := range slices.SortedFunc(maps.Keys(bounds), func(a, b evidence.CatalogKey) int {
		return cmp.Or(cmp.Compare(a.CancerType, b.CancerType), profile.CompareBiomarkers(a.Biomarker, b.Biomarker))
	}) {
		fmt.Fprintf(table, "%s\t%s\t%d\n", cmp.Or(key.CancerType, "any"), cmp.Or(key.Biomarker.String(), "any"), bounds[key])
	}
	return table.Flush()
}
