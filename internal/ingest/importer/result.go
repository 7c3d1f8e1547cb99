package importer

import (
	"errors"
	"fmt"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Reasons of remarks, in every format.
const (
	reasonAdjuvant        = "adjuvant course: there is no measurable disease to respond"
	reasonNotEvaluable    = "the outcome is missing or not evaluable"
	reasonNoEndpoint      = "the response is missing or not evaluable, and the dates decide no other endpoint"
	reasonImplausibleDate = "a date is a placeholder, in the future or before the birth; it is read as unknown"
	reasonOtherDrug       = "only from answers by drug class, because the drugs are unresolved or outside the network's therapies; the course is stored, and counts by regimen"
	reasonIgnoredType     = "the mapping ignores the diagnosis"
	reasonUnresolvedType  = "the cancer type is unresolved"
	reasonInvalidRow      = "the row has an error"
)

// Remark is the reason why a part of the export was not imported as written.
type Remark struct {
	// Location is a row of a file, or the "Type/id" of a FHIR resource.
	Location string `json:"location"`
	Reason   string `json:"reason"`
}

// ColumnUsage counts the values of the optional columns that decide a course's outcomes, but that no course stores.
type ColumnUsage struct {
	RowCount int
	// ValueCounts is indexed by the column's name, without the suffix of a date.
	ValueCounts map[string]int
	// LastRowEnd is 0 unless the export is a CSV file.
	LastRowEnd RowEnd `cbor:",omitempty"`
}

// RowEnd says whether a line break follows a row.
type RowEnd int

// The values of RowEnd. They are stored.
const (
	RowTerminated RowEnd = iota + 1
	RowUnterminated
)

// Result is the content of an export.
type Result struct {
	Format string
	// Courses is in file order, and includes those of no network therapy. Courses can share their slices.
	Courses      []cohort.Course
	PatientCount int
	// Errors lists every row and cell that prevents an import.
	Errors []Remark
	// Dropped lists every other row, course or patient that no answer by drug class counts.
	Dropped []Remark
	// Notes lists the values that were left out or generalized, and the files that were not read.
	Notes []Remark
	// MissingMappings lists the entries of the mapping file whose absence prevents an import.
	MissingMappings []*review.Item
	// Review holds the terms that are read as unknown until the mapping file resolves them.
	Review review.List
	// ReviewEntries lists the absent settings, and then the terms of Review by frequency.
	ReviewEntries []review.Entry
	// MergedPatientIDs maps each id that the export has merged into another to the id that Courses uses.
	MergedPatientIDs map[string]string
	// DeletedPatientIDs lists the ids that are declared to have left the export without another id.
	DeletedPatientIDs []string
	// UncountedPatientIDs lists the treated patients of the export whose courses are all dropped.
	UncountedPatientIDs []string
	// DefinitionDependentRowCount is the number of rows that were dropped or lost a finding, and that another definition may read.
	DefinitionDependentRowCount int
	DependentTerms              cohort.DependentTerms
	// HasMappingEntries is false without a mapping file, and for one with only unanswered review items.
	HasMappingEntries bool
	// ColumnUsage is zero for FHIR.
	ColumnUsage ColumnUsage

	definition *definition.Definition
	dates      mapping.Dates
	today      timeline.Date
	// isLineAbsent is set if the mapping forbids deriving lines of therapy.
	isLineAbsent bool
	// hasValidCourse is set if a course was understood, even one without an outcome.
	hasValidCourse bool
	// hasDayOffsets is set for a table whose dates count from an origin per patient.
	hasDayOffsets bool
	followUps     followUpLog
	// deathDependentCount is the number of courses that an omitted death would make a failure of no_next_treatment_6m.
	deathDependentCount int
	// datedCount is the number of courses with calendar dates, of which afterCutoffCount have a date long after the mapping's cutoff.
	datedCount, afterCutoffCount int
	hasRecordedDeath             bool
	isEndpointUnrecorded         [profile.EndpointCount]bool
	// isLifeTableBiased is set by withholdLifeTable.
	isLifeTableBiased bool
	therapyMasks      map[string]uint64
	drugSet           drugSet
	// unresolvedCells lists the cells with a required review item. They become errors above the limit, and otherwise notes.
	unresolvedCells []Remark
	reviewErr       error
}

// CheckImportable returns an error unless the result may be published.
func (r *Result) CheckImportable() error {
	switch {
	case len(r.Errors) == 1:
		return fmt.Errorf("%s: %s", r.Errors[0].Location, r.Errors[0].Reason)
	case len(r.Errors) > 1:
		return fmt.Errorf("%s: %s (the first of %d errors)", r.Errors[0].Location, r.Errors[0].Reason, len(r.Errors))
	case len(r.MissingMappings) > 0:
		first := r.MissingMappings[0]
		return fmt.Errorf("the mapping lacks %s, such as [%s] %q", formatCount(len(r.MissingMappings), "key"), first.Table, first.Key)
	case r.reviewErr != nil:
		return r.reviewErr
	// A header without rows states that there are no cases. Another format without courses is more likely a wrong export.
	case r.hasValidCourse || r.Format == FormatCSV && len(r.Dropped) == 0:
		return nil
	case len(r.Dropped) == 0:
		return errors.New("the export holds no course")
	}
	return fmt.Errorf("the export holds no usable course: %d dropped, such as %s (%s)", len(r.Dropped), r.Dropped[0].Location, r.Dropped[0].Reason)
}

// addCourse stores course, and reports it if it counts for no therapy. followUpIndex is the result of completeCourse.
func (r *Result) addCourse(course *cohort.Course, followUpIndex int32, getLocation func() string) {
	r.followUps.setCourseIndex(followUpIndex, len(r.Courses))
	r.Courses = append(r.Courses, *course)
	if r.resolveTherapies(course) == 0 {
		r.addDropped(getLocation(), reasonOtherDrug)
	}
}

// resolveTherapies is a memoized cohort.ResolveTherapies.
func (r *Result) resolveTherapies(course *cohort.Course) uint64 {
	key := append(make([]byte, 0, 256), course.Therapy...)
	for _, name := range course.Drugs {
		key = append(append(key, 0), name...)
	}
	mask, isKnown := r.therapyMasks[string(key)]
	if !isKnown {
		mask = cohort.ResolveTherapies(r.definition, course.Therapy, course.Drugs)
		r.therapyMasks[string(key)] = mask
	}
	return mask
}

func (r *Result) addError(location, reason string) {
	r.Errors = append(r.Errors, Remark{location, reason})
}

func (r *Result) addDropped(location, reason string) {
	r.Dropped = append(r.Dropped, Remark{location, reason})
}

func (r *Result) addNote(location, reason string) {
	r.Notes = append(r.Notes, Remark{location, reason})
}
