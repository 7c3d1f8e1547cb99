package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/ingest/bulkdata"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/unattended"
	"tolvera.example/oncopool/internal/site/versions"
)

// refreshExitCodes omits 2, which is the Go runtime's exit code after a panic.
var refreshExitCodes = map[control.RefreshResult]int{control.RefreshRefused: 3, control.RefreshSourceFailed: 4, control.RefreshBackupFailed: 5}

func init() {
	command := &cobra.Command{
		Use:   "refresh",
		Short: "Fetch, check, import and back up the hospital's export",
		Long: "Refresh reads the export from the file, command or FHIR Bulk Data server in refresh.toml, which is in the directory\n" +
			"of --config. It adds new terms to the mapping file, imports the export as `site import` does, and writes a backup.\n\n" +
			"Exit codes:\n" +
			"  3  the export is invalid, incomplete or implausible; the previous version stays in use\n" +
			"  4  the source delivered no export; the previous version stays in use\n" +
			"  5  the export was imported, but the backup failed\n" +
			"  1  any other failure",
		Args: cobra.NoArgs,
	}
	var options versions.ImportOptions
	addImportFlags(command.Flags(), &options)
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	isScheduled := command.Flags().Bool("if-due", false, "do nothing unless the monthly refresh or a retry is due; for an hourly job without systemd")
	printsKeySet := command.Flags().Bool("print-jwks", false, "only print the public key of fhir.key_file, to register at the FHIR server")
	configPath := addConfigFlag(command)
	setSiteAction(command, configPath, func(settings *config.Site, _ []string) error {
		refreshPath, output := filepath.Join(filepath.Dir(*configPath), config.RefreshFileName), command.OutOrStdout()
		if *printsKeySet {
			return writePublicKeySet(output, refreshPath)
		}
		if *isScheduled && !unattended.IsRefreshDue(settings.Name, unattended.ReadLastRefresh(settings), time.Now()) {
			return nil
		}
		definition, err := prepareImport(command.Flags(), settings, &options)
		if err != nil {
			return err
		}
		options.Reader.OnProgress = func(int64, int64) error { return command.Context().Err() }
		report, err := unattended.RefreshSite(command.Context(), settings, refreshPath, definition, options)
		if *isJSON {
			err = errors.Join(err, json.NewEncoder(output).Encode(report))
		} else {
			writeRefreshReport(output, report)
		}
		if err != nil {
			return exitCodeError{err, cmp.Or(refreshExitCodes[report.Result], 1)}
		}
		return nil
	})
}

func writeRefreshReport(output io.Writer, report *unattended.Report) {
	if report.Import != nil {
		report.Import.WriteText(output)
	}
	if report.ReviewItemCount > 0 {
		fmt.Fprintf(output, "Review items to answer in the mapping file: %d\n", report.ReviewItemCount)
	}
	if report.BackupFile != "" {
		fmt.Fprintf(output, "Wrote the backup %s.\n", report.BackupFile)
	}
}

func writePublicKeySet(output io.Writer, refreshPath string) error {
	settings, err := config.LoadRefresh(refreshPath)
	if err != nil {
		return err
	}
	if settings.FHIR == nil {
		return fmt.Errorf("--print-jwks needs a [fhir] table in %s", refreshPath)
	}
	keySet, err := bulkdata.LoadPublicKeySet(settings.FHIR)
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(keySet)
}
