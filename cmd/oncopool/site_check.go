package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/config"
	"tolvera.example/oncopool/internal/site/importer"
)

func init() { siteCommand.AddCommand(newSiteCheckCommand()) }

func newSiteCheckCommand() *cobra.Command {
	var options importer.Options
	var networkFile, therapiesFile string
	var isJSON bool
	command := &cobra.Command{
		Use:   "check PATH",
		Short: "Read an export and print what an import would hold, storing nothing",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			network := &config.Network{TherapiesFile: therapiesFile}
			if networkFile != "" {
				if network, err = config.LoadNetwork(networkFile); err != nil {
					return err
				}
			}
			if options.Definition, err = network.Definition(); err != nil {
				return err
			}
			result, err := importer.Read(arguments[0], options)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(map[string]int{"patient_count": result.PatientCount, "course_count": len(result.Courses)})
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%d courses of %d patients\n", len(result.Courses), result.PatientCount)
			return err
		},
	}
	command.Flags().StringVar(&options.Format, "format", "", "format of the export (default csv)")
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	command.Flags().StringVar(&networkFile, "network", "", "network file that names the therapies and vocabulary (default: the built-in ones)")
	command.Flags().StringVar(&therapiesFile, "therapies", "", "file with one therapy per line, each followed by its target genes")
	command.MarkFlagsMutuallyExclusive("network", "therapies")
	return command
}
