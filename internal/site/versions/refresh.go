package versions

import (
	"path/filepath"
	"time"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/refresh"
)

// checkRefresh compares next, which was built from input, with the version that it replaces. It sets
// the import time and usage in head, notes old data in report, and returns the implausible differences that options does not confirm.
func (v *Store) checkRefresh(head *Head, usage importer.ColumnUsage, input *disclosure.BuildInput, next *disclosure.Draft, options *ImportOptions, report *ImportReport) error {
	comparison := refresh.Compare(v.definition, next.TakePreviousPatients(), next.ListPatients())
	comparison.CompareColumns(head.ColumnUsage, usage)
	head.ColumnUsage = usage
	var isNew bool
	head.ImportedAt, head.ContentDates, isNew = comparison.ResolveImportTime(head.ContentDates, head.ImportedAt, time.Now().Unix(),
		refresh.HashCourses(input.Courses), refresh.HashFiles(options.Path), refresh.HashCompressedFiles(options.Path))
	if !isNew {
		report.Notes = append(report.Notes, importer.Remark{
			Location: filepath.Base(options.Path), Reason: "the export holds no new data, so answers date it " + time.Unix(head.ImportedAt, 0).UTC().Format(time.RFC3339),
		})
	}
	confirmed := refresh.Confirmations{Changes: options.ConfirmChanges, Removals: options.ConfirmRemovals, Duplicates: options.ConfirmDuplicates}
	return comparison.Check(input.Courses, next.NewHasher(), confirmed)
}
