package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
)

func init() {
	command := &cobra.Command{
		Use:   "check PATH",
		Short: "Read an export and print what an import would hold, storing nothing",
		Long: "Check reads a case file (CSV or .xlsx), a cBioPortal study directory or mCODE FHIR files. It prints the courses that an\n" +
			"import would hold, every error, every dropped row with its reason, and the terms that the mapping file has to resolve.\n\n" +
			"With --review FILE, it adds those terms to FILE, most frequent first, and keeps every line that FILE has. Fill in the\n" +
			"values, repeat the check, and pass FILE to `site import --mapping`.",
		Args: cobra.ExactArgs(1),
	}
	var options importer.Options
	addExportFlags(command, &options)
	loadDefinition := addDefinitionLoaderFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	reviewPath := command.Flags().String("review", "", "mapping `file` to use, and to create or extend with the unresolved terms")
	command.MarkFlagsMutuallyExclusive("mapping", "review")
	updateReviewFile := func(entries []review.Entry) error {
		if *reviewPath == "" {
			return nil
		}
		addedCount, err := mapping.UpdateReviewFile(*reviewPath, entries, options.Definition)
		if err == nil {
			command.PrintErrf("Review items added to %s: %d\n", *reviewPath, addedCount)
		}
		return err
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Definition, err = loadDefinition(); err != nil {
			return err
		}
		if _, err := os.Stat(*reviewPath); err == nil {
			options.MappingFile = *reviewPath
		}
		bar := newImportProgressBar(command.Context(), &options, 100)
		result, err := importer.Read(arguments[0], options)
		_ = bar.Clear()
		if headerErr, isHeaderError := errors.AsType[*importer.HeaderError](err); isHeaderError {
			return errors.Join(err, updateReviewFile(headerErr.ReviewEntries))
		}
		if err != nil {
			return err
		}
		report := importer.NewReport(result)
		if *isJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(report)
		} else {
			report.WriteText(command.OutOrStdout())
		}
		if err == nil {
			err = updateReviewFile(report.ReviewItems)
		}
		// A study or FHIR export is expected to need a mapping at first, so only its report says so.
		isCSV := result.Format == importer.FormatCSV || result.Format == importer.FormatOMOP
		if err == nil && !report.CanImport && (isCSV || len(result.Errors) > 0 && len(result.MissingMappings) == 0) {
			return fmt.Errorf("%s: %w", arguments[0], result.CheckImportable())
		}
		return err
	}
	siteCommand.AddCommand(command)
}
