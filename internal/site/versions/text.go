package versions

import (
	"fmt"
	"io"

	"tolvera.example/oncopool/internal/ingest/importer"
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
