// Package importer reads a hospital's export into canonical treatment courses.
package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
)

// Formats of an export.
const (
	FormatCSV        = "csv"        // the case file, as CSV or .xlsx: one row per treatment course
	FormatCBioPortal = "cbioportal" // a study directory
	FormatFHIR       = "fhir"       // mCODE resources, as a file or a directory of bundles or NDJSON
	// FormatTables is a directory of CSV files: the treatments, and tables of their patients or tumors.
	FormatTables = "tables"
	// FormatOMOP is the output of deploy/omop/cases.sql. It is read as FormatCSV, and recognized by its header.
	FormatOMOP = "omop"
)

// Options is the argument of Read.
type Options struct {
	// Format names the export's format. If it is empty, the path decides.
	Format     string
	Definition *definition.Definition
	// MappingFile is optional.
	MappingFile string
	// OnProgress, if set, is called as the export is read. Its error aborts Read.
	OnProgress func(readByteCount, totalByteCount int64) error
}

// Read parses the export at path. Its errors never quote a patient id. A result
// can be incomplete: call CheckImportable before publishing it.
func Read(path string, options Options) (*Result, error) {
	terms, err := mapping.Load(options.MappingFile, options.Definition)
	if err != nil {
		return nil, err
	}
	terms.AliasRecorder = notation.NewAliasRecorder(options.Definition.Vocabulary)
	terms.TextRecorder = &mapping.TextRecorder{}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	result := &Result{Format: strings.ToLower(options.Format), definition: options.Definition, dates: terms.Dates, isLineAbsent: isDeclaredAbsent(terms, columnLine),
		therapyMasks: map[string]uint64{}, today: timeline.NewCalendarDay(time.Now())}
	result.HasMappingEntries = options.MappingFile != "" && !mapping.IsUnansweredReviewFile(options.MappingFile)
	result.Review.IsAnswered = terms.IsDeclaredUnknown
	switch result.Format {
	case FormatOMOP:
		result.Format = FormatCSV
	case "":
		result.Format = selectFormat(path, info.IsDir())
	}
	files := &inputFiles{onProgress: options.OnProgress}
	switch {
	case result.Format == FormatCSV && info.IsDir():
		err = fmt.Errorf("the path is a directory, but format %s expects one file", FormatCSV)
	case result.Format == FormatCSV:
		err = readCaseFile(path, files, terms, result)
	case result.Format == FormatTables:
		err = readJoinedTables(path, files, terms, result)
	case result.Format == FormatCBioPortal:
		err = readStudy(path, files, terms, result)
	case result.Format == FormatFHIR:
		err = readFHIR(path, files, terms, result)
		result.declarePatients(terms.Patients)
	default:
		return nil, fmt.Errorf("format %q is not supported, expected %s, %s, %s or %s", options.Format, FormatCSV, FormatTables, FormatCBioPortal, FormatFHIR)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	result.DependentTerms.Readings = terms.ListReadings(options.Definition, len(result.Courses)+len(result.Dropped))
	result.DependentTerms.GeneAliases = terms.AliasRecorder.ListUsedAliases()
	if err := result.CheckCutoff(); err != nil {
		result.addNote("export", err.Error())
	}
	result.checkAbsentDeaths()
	result.checkFollowUp()
	result.countPatients()
	result.checkReviewLimits()
	return result, nil
}

func selectFormat(path string, isDirectory bool) string {
	if !isDirectory {
		if hasFHIRExtension(path) {
			return FormatFHIR
		}
		return FormatCSV
	}
	entries, _ := os.ReadDir(path) // the format's reader reports the error
	for _, entry := range entries {
		if strings.HasPrefix(strings.ToLower(entry.Name()), "data_clinical") {
			return FormatCBioPortal
		}
	}
	isTable := func(entry os.DirEntry) bool { return isTableName(entry.Name()) }
	canHoldFHIR := func(entry os.DirEntry) bool {
		return hasFHIRExtension(entry.Name()) || entry.IsDir() && !isSystemDirectory(entry.Name())
	}
	if slices.ContainsFunc(entries, isTable) && !slices.ContainsFunc(entries, canHoldFHIR) {
		return FormatTables
	}
	return FormatFHIR
}

func getExtension(path string) string { return strings.ToLower(filepath.Ext(path)) }
