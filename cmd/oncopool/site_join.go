package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/ingest/importer"
)

func init() {
	command := &cobra.Command{
		Use: "join EXPORT --token-file FILE --dir DIR", Short: "Enrol, test the connections, import an export and write its catalog for review", Args: cobra.ExactArgs(1),
		Long: "Nothing is published until the privacy officer runs `site enable`. After a failure, repeat the command: it keeps an enrolment in DIR.",
	}
	var export importer.Options
	flags := command.Flags()
	addExportFlags(command, &export)
	enrol := newEnrolCommand(func(io.Writer, *authority.Enrolment) {})
	flags.AddFlagSet(enrol.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory, output := command.Flag("dir").Value.String(), command.OutOrStdout()
		configFile, catalogFile := filepath.Join(directory, "node.toml"), filepath.Join(directory, "catalog.txt")
		if _, err := os.Stat(configFile); err == nil {
			fmt.Fprintf(output, "%s is already enrolled, so the token is not used.\n", directory)
		} else if err := enrol.RunE(command, nil); err != nil {
			return err
		}
		runSiteCommand := func(output io.Writer, arguments ...string) error {
			step, stepArguments, err := siteCommand.Find(arguments)
			if err == nil {
				err = step.ParseFlags(append([]string{"--config", configFile}, stepArguments...))
			}
			if err != nil {
				return err
			}
			step.SetContext(command.Context())
			step.SetOut(output)
			return step.RunE(step, step.Flags().Args())
		}
		if err := runSiteCommand(output, "import", "--format", export.Format, "--mapping", export.MappingFile, "--", arguments[0]); err != nil {
			return err
		}
		var catalog bytes.Buffer
		if err := errors.Join(runSiteCommand(&catalog, "catalog"), os.WriteFile(catalogFile, catalog.Bytes(), 0o600)); err != nil {
			return err
		}
		if err := runSiteCommand(output, "test-connection"); err != nil {
			return err
		}
		fmt.Fprintf(output, "Next: systemctl enable --now oncopool-site, or oncopool site run --config %s\n"+
			"The privacy officer then reviews %s and runs: oncopool site enable --config %[1]s\n", configFile, catalogFile)
		return nil
	}
	siteCommand.AddCommand(command)
}
