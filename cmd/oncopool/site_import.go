package main

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

func init() {
	command := &cobra.Command{
		Use:   "import PATH",
		Short: "Publish an export as the site's next evidence version",
		Long: "Import reads a complete export and stores it as the next evidence version. A running site switches\n" +
			"to it at once, and a stopped one when it starts. If the import fails, the previous version stays in use.\n\n" +
			"An implausible export is refused until a flag confirms it:\n" +
			"  --confirm-changes      over 10% of the patients, plus 2, lose or change a value of one column; over 25% of the\n" +
			"                         patients with one value, plus 3, lose it; or as many of the others gain one biomarker;\n" +
			"                         or over 10%, plus 2, newly die within 12 months, while almost none newly survives them;\n" +
			"                         or the setting, next treatment, report or end column loses over 25% of its values, plus 3\n" +
			"  --confirm-removals     those losses come only from removed courses; or over 10% of the patients\n" +
			"                         (and at least 3), or all of them, are absent; or an id is absent while another could be that\n" +
			"                         patient, and [patients] in the mapping file does not say what became of it\n" +
			"  --confirm-rekeyed-ids  over 10% are absent, and half as many new ids appear; a withdrawn id is absent and undeclared;\n" +
			"                         or a withdrawn or removed patient seems to return under another id\n" +
			"  --confirm-duplicates   a new id has the courses of one that differs only in zeros, letter case or punctuation;\n" +
			"                         two or more such ids differ only in a prefix or suffix; or added patients repeat earlier\n" +
			"                         records more often than chance explains. A first import needs it from three respelled ids.",
		Args: cobra.ExactArgs(1),
	}
	var options versions.ImportOptions
	flags := command.Flags()
	addExportFlags(command, &options.Reader)
	addImportFlags(flags, &options)
	flags.BoolVar(&options.DiscardGuardHistory, "discard-guard-history", false,
		"publish although the record of earlier releases is lost; new packets may then differ from earlier ones by one patient")
	isJSON := flags.Bool("json", false, "print the report as JSON")
	setSiteAction(command, addConfigFlag(command), func(settings *config.Site, arguments []string) error {
		definition, err := prepareImport(flags, settings, &options)
		if err != nil {
			return err
		}
		const readStepCount = 40
		bar := newImportProgressBar(command.Context(), &options.Reader, readStepCount)
		stageCount := 0
		options.Path = arguments[0]
		options.OnStage = func(name string) {
			bar.Describe(name)
			if stageCount++; name == versions.FirstImportStage {
				stageCount = 1
			} else {
				_ = bar.Set(readStepCount + (100-readStepCount)*(stageCount-2)/(versions.ImportStageCount-1))
			}
		}
		var wasPruning atomic.Bool
		options.OnGuardRun = func(_ context.Context, isPruning bool) {
			if wasPruning.Swap(isPruning) {
				bar.Describe("building again, because the site has sent a new packet")
			}
		}
		report, err := versions.Import(command.Context(), settings, definition, options)
		_ = bar.Finish()
		switch {
		case report == nil:
			return err
		case *isJSON:
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(report))
		}
		report.WriteText(command.OutOrStdout())
		return err
	})
}

// addImportFlags adds the flags that `site import` and `site refresh` share.
func addImportFlags(flags *pflag.FlagSet, options *versions.ImportOptions) {
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "preview the added, changed and removed patients, and store nothing")
	flags.BoolVar(&options.ConfirmRemovals, "confirm-removals", false, "declare that the absent patients have no other id, also if they are more than 10%")
	flags.BoolVar(&options.ConfirmRekeyedIDs, "confirm-rekeyed-ids", false,
		"accept an export that replaces more than 10% of the patient ids, or has an id or record like a withdrawn patient's")
	flags.BoolVar(&options.ConfirmChanges, "confirm-changes", false, "accept an export that changes the biomarkers, outcomes or another column of many patients")
	flags.BoolVar(&options.ConfirmDuplicates, "confirm-duplicates", false, "accept added patients who look like copies of others")
}

// prepareImport sets the audited flags and the store calls of options, and returns the definition of the network file.
func prepareImport(flags *pflag.FlagSet, settings *config.Site, options *versions.ImportOptions) (*definition.Definition, error) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "true" && (strings.HasPrefix(flag.Name, "confirm-") || strings.HasPrefix(flag.Name, "discard-")) {
			options.ConfirmationFlags = append(options.ConfirmationFlags, "--"+flag.Name)
		}
	})
	options.RegisterBounds = func(ctx context.Context) error {
		runtime, err := node.NewSiteCommandRuntime(&settings.Node)
		if err != nil {
			return err
		}
		return site.RegisterStoredBounds(ctx, settings, runtime)
	}
	options.ReadStoredSettings = newSettingsReader(settings)
	network, err := config.LoadDistributedNetwork(settings.NetworkFile)
	if err != nil {
		return nil, err
	}
	return network.Definition()
}

func newSettingsReader(settings *config.Site) versions.SettingsReader {
	return func(ctx context.Context) (control.Settings, error) {
		runtime, err := node.NewSiteCommandRuntime(&settings.Node)
		if err != nil {
			return control.Settings{}, err
		}
		return site.ReadStoredSettings(ctx, settings, runtime)
	}
}
