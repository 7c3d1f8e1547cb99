package importer

import (
	"slices"

	"tolvera.example/oncopool/internal/ingest/review"
)

const reasonUnreadCodes = "some records are not read, and can state a death, a spread, a response, an intent " +
	"or a treatment; site check lists them as review items of [codes]"

// addMissingMapping records, once, an entry without which no course of the export can be read.
func (r *Result) addMissingMapping(item *review.Item) {
	if !slices.ContainsFunc(r.MissingMappings, func(listed *review.Item) bool { return listed.Table == item.Table && listed.Key == item.Key }) {
		r.MissingMappings = append(r.MissingMappings, item)
	}
}

// checkReviewLimits decides whether the unresolved terms prevent an import, and sets r.ReviewEntries.
func (r *Result) checkReviewLimits() {
	for _, item := range r.MissingMappings {
		item.IsRequired = true
		r.ReviewEntries = append(r.ReviewEntries, review.Entry{Item: *item})
	}
	entries, patientCount := r.Review.ListEntries(), r.PatientCount+len(r.UncountedPatientIDs)
	r.ReviewEntries, r.reviewErr = append(r.ReviewEntries, entries...), r.Review.CheckLimit(patientCount)
	if slices.ContainsFunc(entries, func(entry review.Entry) bool { return entry.Table == review.CodeTableName }) {
		r.addNote("export", reasonUnreadCodes)
	}
	if r.Review.CheckRequiredLimit(patientCount) == nil {
		r.Notes = append(r.Notes, r.unresolvedCells...)
		return
	}
	r.Errors = append(r.Errors, r.unresolvedCells...)
	for _, entry := range entries {
		if entry.IsRequired {
			r.MissingMappings = append(r.MissingMappings, &entry.Item)
		}
	}
}
