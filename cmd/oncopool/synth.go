package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/testbed/synth"
)

const testResultsUsage = "give the synthetic patients receptor status, PD-L1, MSI, TMB and fusion partners"

const densePanelUsage = "give the synthetic patients as many alterations as a panel of hundreds of genes finds"

func init() {
	var options synth.Options
	var outputDirectory string
	var siteNames []string
	var month, queryCount int
	command := &cobra.Command{
		Use:   "synth --out DIR",
		Short: "Write synthetic case files and a query trace",
		Long: "Writes DIR/REGION/SITE.csv for each site, and with --queries DIR/queries.ndjson.\n" +
			"The same flags give the same files, also when --only selects some of the sites.",
		Example: "  oncopool synth --out cases --sites 400 --regions 30",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := synth.NewNetwork(options)
			if err != nil {
				return err
			}
			sites, err := network.SelectSites(siteNames)
			if err != nil {
				return err
			}
			if err := synth.WriteCaseFiles(outputDirectory, sites, month); err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "Wrote the case files of %d sites to %s.\n", len(sites), outputDirectory)
			for _, planted := range network.Planted {
				biomarker := planted.Profile.Biomarkers[0]
				fmt.Fprintf(output, "Planted %s %s:%s at %s; it responds to %s.\n",
					planted.Profile.CancerType, biomarker.Gene, biomarker.Variant, strings.Join(planted.Sites, ", "), planted.Therapy)
			}
			if queryCount <= 0 {
				return nil
			}
			return synth.WriteQueryTrace(filepath.Join(outputDirectory, "queries.ndjson"), options.Seed, queryCount)
		},
	}
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "out", "", "output directory")
	flags.IntVar(&options.SiteCount, "sites", 12, "number of sites")
	flags.IntVar(&options.RegionCount, "regions", 3, "number of regions")
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
	flags.IntVar(&options.MaxCaseCount, "max-cases", synth.DefaultMaxCaseCount, "patients at the largest site; the smallest has a hundredth of it")
	flags.BoolVar(&options.HasTestResults, "test-results", false, testResultsUsage)
	flags.BoolVar(&options.HasDensePanel, "dense-panel", false, densePanelUsage)
	flags.StringSliceVar(&siteNames, "only", nil, "write only these sites or regions")
	flags.IntVar(&month, "month", 0, "write the export after this many monthly refreshes")
	flags.IntVar(&queryCount, "queries", 0, "also write a trace of this many queries")
	markRequired(command, "out")
	rootCommand.AddCommand(command)
}
