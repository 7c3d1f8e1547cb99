package versions

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/refresh"
)

// ErrTruncated is an error of an unattended Import. ImportOptions.ConfirmRemovals overrides it.
var ErrTruncated = errors.New("the export may be truncated")

// invalidExportError is an error in the content of an export or its mapping file.
type invalidExportError struct{ error }

func (e invalidExportError) Unwrap() error { return e.error }

// describeInvalidExport completes err, the result of export.CheckImportable, which names the first error.
// An unattended import lists further ones, a few per reason, because it keeps no export for `site check`.
func describeInvalidExport(err error, export *importer.Result, options *ImportOptions) error {
	const maxListedErrorCount, maxCountPerReason = 20, 3
	if !options.IsUnattended {
		return invalidExportError{fmt.Errorf("%s: %w; `oncopool site check` prints the details", options.Path, err)}
	}
	listedCount, countsByReason := 0, map[string]int{}
	for _, remark := range export.Errors {
		countsByReason[remark.Reason]++
		if countsByReason[remark.Reason] > maxCountPerReason || listedCount == maxListedErrorCount {
			continue
		}
		if listedCount > 0 {
			err = fmt.Errorf("%w\n%s: %s", err, remark.Location, remark.Reason)
		}
		listedCount++
	}
	return invalidExportError{err}
}

// IsRefusal reports whether Import returned err because the export is invalid, incomplete or implausible.
func IsRefusal(err error) bool {
	if _, isInvalid := errors.AsType[invalidExportError](err); isInvalid {
		return !errors.Is(err, context.Canceled) && !durable.IsSystemError(err)
	}
	refusals := []error{
		ErrTruncated, ErrMassRemoval, ErrRekeyedIDs, ErrUndeclaredIDs, refresh.ErrChangedRecords, refresh.ErrRemovedCourses, refresh.ErrCopiedPatients,
	}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// checkTruncation refuses the small losses that only an operator could tell from corrections.
// Of the removedCount patients that next lacks, absentCount have no declaration.
func checkTruncation(previous, next importer.ColumnUsage, removedCount, absentCount int) error {
	var finding string
	switch {
	case absentCount > 0:
		finding = fmt.Sprintf("%d patients of the last import are absent without a declaration", absentCount)
	case removedCount == 0 && next.RowCount > 0 && next.RowCount < previous.RowCount:
		finding = fmt.Sprintf("it has %d rows, and the last import had %d", next.RowCount, previous.RowCount)
	case previous.LastRowEnd == importer.RowTerminated && next.LastRowEnd == importer.RowUnterminated:
		finding = "its last row has no line break, unlike that of the last import"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s. Pass --confirm-removals if it is complete", ErrTruncated, finding)
}
