package main

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// The default first-seen share is lower above highQueryRate, where a cluster's caches fill sooner.
const (
	peakFirstSeenShare     = 0.3
	highRateFirstSeenShare = 0.1
	highQueryRate          = 1000
)

// addTimingFlags adds the flags that `load` and `cluster pause` must be given alike.
func addTimingFlags(flags *pflag.FlagSet, timing *load.Timing) {
	flags.DurationVar(&timing.Duration, "duration", time.Minute, "length of the timed phase")
	flags.Uint64Var(&timing.Seed, "seed", 1, "seed of the traffic and the pauses; a new one gives new first-seen profiles")
	flags.Float64Var(&timing.PauseShare, "pause-share", 0, "share of the time for which each site of this host is stopped, for 0.2 to 10 s at a time")
	flags.Int64Var(&timing.StartAt, "start-at", 0, "Unix `time` of the first query, which aligns the pauses of several hosts")
}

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
			"It exits with 1 if the check finds a violation. The queries spend the sites' disclosure budgets.\n\n" +
			"A second run on one cluster needs a new --seed, and one after a change of therapies may need --other-release.\n" +
			"The check follows the floors and withdrawals of this host's sites, but not noise, another export or another host's policy.\n\n" +
			"Terms in the report:\n" +
			"  miss                  an error, a budget refusal or a needless escalation; it ranks above every latency\n" +
			"  needless escalation   it would be a suggestion with the missing sites that were neither down nor paused past the deadline\n" +
			"  settled               the answers that their missing sites cannot change, the errors and the needless escalations\n" +
			"  late_patient_percent  the mean share of a profile's patients at missing sites that were not down; paused sites count\n" +
			"  different             figures with another leader or status than with all sites\n" +
			"  unflagged             those of them without missing_could_change_top\n" +
			"  heard                 the share of answers in which a site is not missing\n" +
			"  common, rare          the 500 most frequent recurring profiles, and the others; a first_seen profile is asked once\n" +
			"  answered_per_s        saved answers per second, until the last one\n" +
			"  CPU                   per scheduled query, on all hosts; the headline leaves out the generator",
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
			if options.PauseShare > 0 && clusterDirectory == "" {
				return errors.New("--pause-share needs --cluster")
			}
			if options.Rate > highQueryRate && !command.Flags().Changed("first-seen-share") {
				options.FirstSeenShare = highRateFirstSeenShare
			}
			target.Progress = command.ErrOrStderr()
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
	addTimingFlags(flags, &options.Timing)
	flags.Float64Var(&options.FirstSeenShare, "first-seen-share", peakFirstSeenShare, "share of the queries with a new profile; above 1000 queries/s the default is 0.1")
	addBurstShareFlag(flags, &options)
	flags.Float64Var(&options.ScarceShare, "scarce-share", 0, "share of the queries with a profile that 3 to 39 sites hold")
	flags.Float64Var(&options.NamedShares.Regimen, "regimen-share", 0, "share of the queries at regimen level")
	flags.Float64Var(&options.NamedShares.After, "after-share", 0, "share of the queries with an earlier therapy in place of the line")
	flags.Float64Var(&options.NamedShares.ECOG, "ecog-share", 0, "share of the queries with a performance status")
	flags.StringVar(&target.Clients.Kind, "client", load.ClientGo, "`kind` of client: "+strings.Join(load.ClientKinds, ", "))
	flags.BoolVar(&target.Clients.UsesUnlimitedToken, "unlimited-token", false, "use the unlimited token although the cluster has --requesters")
	flags.StringSliceVar(&target.Clients.Excluded, "exclude", nil, "`patterns` of coordinator names that get no request, such as 'r01-*'")
	flags.StringSliceVar(&target.Clients.SingledOut, "single-out", nil, "`patterns` of coordinator names whose requesters are reported separately")
	flags.BoolVar(&target.IsOtherRelease, "other-release", false, "the nodes run another release, so the case files only estimate their replies")
	flags.Float64Var(&sampleShare, "check-sample", 1, "share of the answers whose packets are checked; all are re-read")
	flags.IntVar(&target.MaxRebuiltSiteCount, "check-sites", 0, "most sites of this host, and of other hosts or releases, whose evidence the check rebuilds; it opens or estimates the rest (default all)")
	flags.DurationVar(&windowLength, "window", 10*time.Second, "length of the report's time windows")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	command.AddCommand(newLoadRecordCommand(), newLoadCheckCommand())
	rootCommand.AddCommand(command)
}

func addBurstShareFlag(flags *pflag.FlagSet, options *load.Options) {
	flags.Float64Var(&options.BurstShare, "burst-share", 0, "share of the queries that arrive in bursts of 50 within 100 ms")
}
