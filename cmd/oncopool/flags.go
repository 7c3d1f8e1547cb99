package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
)

func markRequired(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addConfigFlag adds the required --config flag and returns its value.
func addConfigFlag(command *cobra.Command) *string {
	path := command.Flags().String("config", "", "the node's configuration `file`")
	markRequired(command, "config")
	return path
}

func addDefinitionFlags(flags *pflag.FlagSet, therapiesFile, oncoTreeFile, geneAliasesFile, regimensFile *string) {
	flags.StringVar(therapiesFile, "therapies", "", "`file` with one therapy per line, followed by its target genes")
	flags.StringVar(oncoTreeFile, "oncotree", "", "OncoTree JSON `file` that replaces the built-in cancer types")
	flags.StringVar(geneAliasesFile, "gene-aliases", "", "CSV `file` of genes and their aliases")
	flags.StringVar(regimensFile, "regimens", "", "TOML `file` that changes the built-in regimen lists")
}

// addDefinitionLoaderFlags adds the flags that select the therapies and the vocabulary, and returns their loader.
func addDefinitionLoaderFlags(command *cobra.Command) func() (*definition.Definition, error) {
	networkFile := command.Flags().String("network", "", "network `file` that names the therapies and vocabulary (default: the built-in ones)")
	therapiesFile := command.Flags().String("therapies", "", "`file` with one therapy per line, each followed by its target genes")
	regimensFile := command.Flags().String("regimens", "", "TOML `file` that changes the built-in regimen lists")
	command.MarkFlagsMutuallyExclusive("network", "therapies")
	command.MarkFlagsMutuallyExclusive("network", "regimens")
	return func() (*definition.Definition, error) {
		if *networkFile == "" {
			return (&config.Network{TherapiesFile: *therapiesFile, RegimensFile: *regimensFile}).Definition()
		}
		network, err := config.LoadDistributedNetwork(*networkFile)
		if err != nil {
			return nil, err
		}
		return network.Definition()
	}
}

func addExportFlags(command *cobra.Command, options *importer.Options) {
	command.Flags().StringVar(&options.Format, "format", "", "csv, tables, cbioportal or fhir (default: by the path)")
	command.Flags().StringVar(&options.MappingFile, "mapping", "", "TOML `file` that translates the export's columns, drugs, diagnoses and outcomes")
}
