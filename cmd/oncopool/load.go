package main

import (
	"encoding/json"
	"errors"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// loadGCPercent trades the generator's memory for CPU that the cluster can use.
const loadGCPercent = 400

func init() {
	var target load.Target
	var options load.Options
	var clusterDirectory, tokenFile, auditorTokenFile string
	var sampleShare float64
	var windowLength time.Duration
	var isJSON bool
	command := &cobra.Command{
		Use:   "load (--cluster DIR | --url URL --token-file FILE --auditor-token-file FILE)",
		Short: "Send open-loop traffic, then check every answer",
		Long: "Sends skewed synthetic queries at a fixed mean rate and measures each from its scheduled send time.\n" +
			"Afterwards it re-reads and recomputes every answer and compares its packets with the case files.\n" +
			"It exits with 1 if the check finds a violation. The queries spend the sites' disclosure budgets.",
		Example: "  oncopool load --cluster DIR --rate 200 --duration 60s",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if clusterDirectory != "" {
				if target.Manifest, err = manifest.Read(clusterDirectory); err != nil {
					return err
				}
			} else if len(target.URLs) == 0 || tokenFile == "" || auditorTokenFile == "" {
				return errors.New("give --cluster, or --url with --token-file and --auditor-token-file")
			}
			for token, path := range map[*string]string{&target.Tokens.Clinician: tokenFile, &target.Tokens.Auditor: auditorTokenFile} {
				content, err := os.ReadFile(path)
				if path != "" && err != nil {
					return err
				}
				*token = strings.TrimSpace(string(content))
			}
			debug.SetGCPercent(loadGCPercent)
			report, err := target.Benchmark(command.Context(), options, sampleShare, windowLength)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(command.OutOrStdout())
			}
			return errors.Join(err, report.Check.Violations.Err())
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterDirectory, "cluster", "", "directory of a local cluster; it supplies each flag below that is not given")
	flags.StringSliceVar(&target.URLs, "url", nil, "a coordinator's API URL; repeat it for each")
	flags.StringVar(&tokenFile, "token-file", "", "file with a clinician's token")
	flags.StringVar(&auditorTokenFile, "auditor-token-file", "", "file with an auditor's token")
	flags.StringVar(&target.CAFile, "ca-file", "", "certificate authority of https URLs")
	flags.StringVar(&target.NetworkFile, "network", "", "network file, if the therapies or the vocabulary are not the defaults")
	flags.StringVar(&target.CasesDir, "cases", "", "directory with REGION/SITE.csv of every enrolled site")
	flags.StringSliceVar(&target.DownSites, "down", nil, "sites on other hosts that are down; an escalation that only they would prevent is no miss")
	flags.StringSliceVar(&target.ChangingSites, "changing", nil, "sites that join or leave the roster during the load; every answer must list all others")
	flags.Float64Var(&options.Rate, "rate", 200, "queries per second")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the timed phase")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the traffic; a new one gives new first-seen profiles")
	flags.Float64Var(&sampleShare, "check-sample", 1, "share of the answers whose packets are checked; all are re-read")
	flags.DurationVar(&windowLength, "window", 10*time.Second, "length of the report's time windows")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	rootCommand.AddCommand(command)
}
