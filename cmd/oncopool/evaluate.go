package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/evaluation"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func init() {
	var options evaluation.Options
	var referenceDirectory, documentDirectory string
	command := &cobra.Command{
		Use:   "evaluate",
		Short: "Score the pooling method and the closing rule against simulated ground truth",
		Long:  "Prints the results as Markdown tables, and fails if a target is missed. The same flags give the same results.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// The studies hold nothing that needs cleanup, so a signal abandons them.
			result := make(chan error, 1)
			go func() { result <- runEvaluation(command, options, referenceDirectory, documentDirectory) }()
			select {
			case err := <-result:
				return err
			case <-command.Context().Done():
				return context.Cause(command.Context())
			}
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
	flags.StringSliceVar(&options.Studies, "studies", evaluation.DefaultStudies, "studies to run, of "+strings.Join(evaluation.Studies, ", "))
	flags.BoolVar(&options.IsTuning, "tuning", false, "use the second generator, which has normal site effects and stronger confounding")
	flags.IntVar(&options.TrialCount, "trials", 2000, "trials per regime")
	flags.IntVar(&options.QueryCount, "queries", 100_000, "simulated queries per traffic mix; each other outage gets a fifth")
	flags.IntVar(&options.SiteCount, "sites", 400, "sites of the simulated network")
	flags.IntVar(&options.MaxCaseCount, "max-cases", synth.DefaultMaxCaseCount, "patients at its largest site")
	lifetime, defaults := &options.Lifetime, evaluation.DefaultLifetimeOptions
	flags.IntVar(&lifetime.MonthCount, "months", defaults.MonthCount, "monthly imports of the lifetime study")
	flags.IntVar(&lifetime.DailyQuestionCount, "daily-questions", defaults.DailyQuestionCount, "questions a day in the lifetime study, each under every endpoint")
	flags.IntSliceVar(&lifetime.SiteSizes, "site-sizes", defaults.SiteSizes, "patients at each site of the lifetime study; 0 for none")
	flags.IntSliceVar(&lifetime.DenseSiteSizes, "dense-site-sizes", defaults.DenseSiteSizes, "the same for sites with a dense panel")
	flags.IntSliceVar(&lifetime.CrashingSiteSizes, "crashing-site-sizes", defaults.CrashingSiteSizes, "the same for sites that crash once a year")
	flags.IntVar(&lifetime.SampleInterval, "sample-interval", defaults.SampleInterval, "the lifetime study asks the whole network for one in this many profiles, and for all frequent ones; 0 for none")
	flags.StringVar(&lifetime.HistoryDirectory, "site-results", "", "`directory` that keeps each site's result of the lifetime study for later runs; empty it after a change of the code")
	flags.StringVar(&referenceDirectory, "reference", "", "`directory` with reference.csv and real data sets to compare with")
	flags.StringVar(&documentDirectory, "write-documents", "", "instead of the studies, write 1,000 varied answers of each method version with their packets to `directory`")
	rootCommand.AddCommand(command)
}

func runEvaluation(command *cobra.Command, options evaluation.Options, referenceDirectory, documentDirectory string) error {
	if documentDirectory != "" {
		const documentCount = 1000
		return answergen.WriteDocuments(documentDirectory, options.Seed, documentCount)
	}
	if referenceDirectory != "" {
		options.Reference = os.DirFS(referenceDirectory)
	}
	options.OnProgress = func(step string) { command.PrintErrln(step) }
	report, err := evaluation.Run(options)
	if err != nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), report.FormatMarkdown())
	if misses := report.ListMisses(); len(misses) > 0 {
		return fmt.Errorf("%d of %d targets missed", len(misses), len(report.Checks))
	}
	return nil
}
