package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/versions"
)

func init() {
	addAuditCommand()

	catalog := &cobra.Command{Use: "catalog", Short: "Print the catalog of the newest evidence version, as it leaves the hospital", Args: cobra.NoArgs}
	hasProfiles := catalog.Flags().Bool("profiles", false, "also list each profile of the keyed table")
	setSiteAction(catalog, addConfigFlag(catalog), func(settings *config.Site, _ []string) error {
		return versions.WriteCatalog(catalog.OutOrStdout(), settings, *hasProfiles)
	})

	backup := &cobra.Command{Use: "backup FILE", Short: "Write the site's evidence, ledger and audit log to an encrypted file", Args: cobra.ExactArgs(1)}
	setSiteAction(backup, addConfigFlag(backup), func(settings *config.Site, arguments []string) error {
		number, err := archive.Backup(backup.Context(), settings, arguments[0], newSettingsReader(settings))
		if err == nil {
			fmt.Fprintf(backup.OutOrStdout(), "Wrote evidence version %d to %s.\nIt is encrypted with %s. A restore needs that file; keep a copy apart from the backups.\n",
				number, arguments[0], settings.SecretFile)
		}
		return err
	})

	restore := &cobra.Command{Use: "restore FILE", Short: "Restore the stopped site's data_dir from a backup", Args: cobra.ExactArgs(1)}
	setSiteAction(restore, addConfigFlag(restore), func(settings *config.Site, arguments []string) error {
		report, err := archive.Restore(restore.Context(), settings, arguments[0])
		if err == nil {
			fmt.Fprintf(restore.OutOrStdout(), "Restored evidence version %d.\nStart the site before the next import, so that it repeats the changes since the backup.\n", report.EvidenceVersion)
		}
		for _, warning := range report.Warnings {
			fmt.Fprintln(restore.ErrOrStderr(), "warning:", warning)
		}
		if report.ReplacedDirectory != "" {
			fmt.Fprintf(restore.OutOrStdout(), "The previous content of data_dir is in %s.\n", report.ReplacedDirectory)
		}
		return err
	})
}

func addAuditCommand() {
	command := &cobra.Command{Use: "audit", Short: "Export the audit log as CSV", Args: cobra.NoArgs}
	var filter archive.AuditFilter
	flags := command.Flags()
	flags.StringVar(&filter.Requester, "requester", "", "only the packets sent to `HOSPITAL/SUBJECT`, or to anyone at HOSPITAL")
	flags.StringVar(&filter.PatientID, "patient", "", "only the packets that counted the patient with this `id`")
	flags.StringVar(&filter.QueryID, "query-id", "", "only the packets sent for the query with this `id`")
	since := flags.String("since", "", "only from this `date` (YYYY-MM-DD, in UTC) or RFC 3339 time")
	until := flags.String("until", "", "only through this `date`, or before this RFC 3339 time")
	setSiteAction(command, addConfigFlag(command), func(settings *config.Site, _ []string) error {
		var sinceErr, untilErr error
		filter.Since, sinceErr = parsePeriodBound("--since", *since, 0)
		filter.Until, untilErr = parsePeriodBound("--until", *until, 1)
		if err := cmp.Or(sinceErr, untilErr); err != nil {
			return err
		}
		if !filter.Until.IsZero() && !filter.Since.Before(filter.Until) {
			return fmt.Errorf("the period from --since %q to --until %q is empty", *since, *until)
		}
		writer, rowCount := audit.NewCSVWriter(command.OutOrStdout()), 0
		damagedPaths, err := archive.ExportAudit(command.Context(), settings, filter, func(event *audit.Event) error {
			if event.Kind != audit.KindGap { // a gap passes every requester filter
				rowCount++
			}
			return writer.WriteEvent(event)
		})
		if err == nil && rowCount == 0 && filter.Requester != "" {
			fmt.Fprintf(command.ErrOrStderr(), "warning: no row matches; --requester %q must be a HOSPITAL or HOSPITAL/SUBJECT as in the requester column\n", filter.Requester)
		}
		for _, path := range damagedPaths {
			fmt.Fprintf(command.ErrOrStderr(), "warning: %s ends in an incomplete or damaged record; nothing after it was read from that file\n", path)
		}
		return errors.Join(err, writer.Flush())
	})
}

// parsePeriodBound returns the zero time for "", and adds dayOffset to a date without a time.
func parsePeriodBound(flagName, text string, dayOffset int) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return date.AddDate(0, 0, dayOffset), nil
	}
	bound, err := time.Parse(time.RFC3339, text)
	if err != nil && text != "" {
		return bound, fmt.Errorf("%s %q is neither YYYY-MM-DD nor an RFC 3339 time", flagName, text)
	}
	return bound, nil
}
