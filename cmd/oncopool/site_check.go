package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tolvera.example/oncopool/internal/config"
	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/importer"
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

func addExportFlags(command *cobra.Command, options *importer.Options) {
	command.Flags().StringVar(&options.Format, "format", "", "csv, cbioportal or fhir (default: by the path)")
	command.Flags().StringVar(&options.MappingFile, "mapping", "", "TOML `file` that translates the export's columns, drugs, diagnoses and outcomes")
}

// addDefinitionLoaderFlags adds the flags that select the therapies and the vocabulary, and returns their loader.
func addDefinitionLoaderFlags(command *cobra.Command) func() (*profile.Definition, error) {
	networkFile := command.Flags().String("network", "", "network `file` that names the therapies and vocabulary (default: the built-in ones)")
	therapiesFile := command.Flags().String("therapies", "", "`file` with one therapy per line, each followed by its target genes")
	command.MarkFlagsMutuallyExclusive("network", "therapies")
	return func() (*profile.Definition, error) {
		if *networkFile == "" {
			return (&config.Network{TherapiesFile: *therapiesFile}).Definition()
		}
		network, err := config.LoadNetwork(*networkFile)
		if err != nil {
			return nil, err
		}
		return network.Definition()
	}
}

// newImportProgressBar returns a bar of 100 steps, of which reading the export
// takes readStepCount. It is visible only on a terminal. Canceling ctx aborts the read.
func newImportProgressBar(ctx context.Context, options *importer.Options, readStepCount int64) *progressbar.ProgressBar {
	bar := progressbar.NewOptions(100, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetDescription("reading the export"), progressbar.OptionSetPredictTime(false),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	var lastStep int64
	options.OnProgress = func(readByteCount, totalByteCount int64) error {
		if step := min(readStepCount*readByteCount/max(totalByteCount, 1), readStepCount); step != lastStep {
			lastStep = step
			_ = bar.Set64(step)
		}
		return ctx.Err()
	}
	return bar
}
