package versions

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

// WriteCatalog prints the catalog of the newest evidence version on disk.
func WriteCatalog(output io.Writer, cfg *config.Site) error {
	versions, err := NewStore(cfg, nil)
	if err != nil {
		return err
	}
	version, err := versions.OpenNewest()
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
