package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/ingest/importer"
)

func init() {
	command := &cobra.Command{
		Use:   "check PATH",
		Short: "Read an export and print what an import would hold, storing nothing",
		Long: "Check reads a case file, a cBioPortal study directory or mCODE FHIR files. It prints the courses that an\n" +
			"import would hold, every dropped row with its reason, and the entries that the mapping file still needs.",
		Args: cobra.ExactArgs(1),
	}
	var options importer.Options
	addExportFlags(command, &options)
	loadDefinition := addDefinitionLoaderFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Definition, err = loadDefinition(); err != nil {
			return err
		}
		bar := newImportProgressBar(command.Context(), &options, 100)
		result, err := importer.Read(arguments[0], options)
		_ = bar.Clear()
		if err != nil {
			return err
		}
		report := importer.NewReport(result)
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		report.WriteText(command.OutOrStdout())
		return nil
	}
	siteCommand.AddCommand(command)
}
