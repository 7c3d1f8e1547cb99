package main

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

func init() {
	command := &cobra.Command{Use: "cluster", Short: "Run a whole network as local processes"}
	command.AddCommand(newClusterUpCommand(), newClusterPlanCommand(), newClusterPauseCommand(), newClusterRestartCommand(), newClusterAddStoreCommand())
	rootCommand.AddCommand(command)
}

func newClusterUpCommand() *cobra.Command {
	var start localcluster.StartOptions
	command := &cobra.Command{
		Use:   "up --dir DIR (--cases CASES_DIR | --sites N --regions N)",
		Short: "Create or resume a cluster, and run it until SIGINT or SIGTERM",
		Long: "Starts one process per site, two coordinators per region and the store nodes, and writes DIR/cluster.json\n" +
			"when every site is answering. On an existing DIR it resumes, and omitted flags keep their earlier values.\n\n" +
			"The cases, seed, store nodes, requesters and definition files are fixed at creation. The budget, injected faults and\n" +
			"processor settings can change on a resume. --node-binary is not stored. Edits to node.toml and network.toml survive\n" +
			"a resume unless a flag or a port changes. --sites is at most 10000, and the site names in --cases must be unique.\n\n" +
			"Regions lie evenly on a ring whose opposite points are --max-region-rtt apart. A site is a quarter of that from its\n" +
			"coordinators, and its backup region is the next on the ring. Store nodes are spread evenly. Clients have no added delay.",
		Example: "  oncopool cluster up --dir /tmp/pool --sites 12 --regions 3 --max-cases 5000",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	options := addClusterFlags(command, &start.Directory)
	flags.StringVar(&options.CasesDir, "cases", "", "`directory` that holds REGION/SITE.csv, and optionally its mapping REGION/SITE.toml")
	flags.StringVar(&start.Host, "host", "", "run only this host's share of a cluster from 'cluster plan'")
	flags.StringVar(&start.Executable, "node-binary", "", "absolute `path` of the program that runs the nodes (default: this one)")
	flags.DurationVar(&start.ReadyTimeout, "ready-timeout", 0, "how long to wait while no further node becomes ready (default 30s, or 5m with --host)")
	flags.BoolVar(&start.IsCreateOnly, "create-only", false, "exit after the imports, without starting a node")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := applyStoredOptions(flags, start.Directory, options); err != nil {
			return err
		}
		startedAt := time.Now()
		cluster, err := startCluster(command, *options, start)
		if cluster == nil {
			return err
		}
		defer cluster.Stop()
		output := command.OutOrStdout()
		if start.IsCreateOnly {
			fmt.Fprintf(output, "Created in %.1f s. Start it with: oncopool cluster up --dir %s\n", time.Since(startedAt).Seconds(), start.Directory)
			return nil
		}
		fmt.Fprintf(output, "Ready in %.1f s: %s/%s\n", time.Since(startedAt).Seconds(), start.Directory, manifest.FileName)
		fmt.Fprintf(output, "Try: oncopool status --cluster %s\nPress Ctrl-C to stop.\n", start.Directory)
		<-command.Context().Done()
		fmt.Fprintln(output, "Stopping")
		return nil
	}
	return command
}

func newClusterPlanCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "plan --dir DIR --hosts A,B,C --sites N --regions N",
		Short: "Write the configuration of a synthetic cluster that spans several hosts",
		Long: "Writes the configuration and credentials of a synthetic cluster without starting it. The hosts take the regions\n" +
			"in turn, so a backup region is on the next host. Omit --max-region-rtt when the network has its own delays.",
		Args: cobra.NoArgs,
	}
	options := addClusterFlags(command, &directory)
	var placement localcluster.Placement
	command.Flags().StringSliceVar(&placement.Hosts, "hosts", nil, "names or IP addresses of the hosts")
	command.Flags().StringSliceVar(&placement.StoreHosts, "store-hosts", nil, "hosts of the store nodes (default: the first of --hosts)")
	command.Flags().StringSliceVar(&placement.SiteHosts, "site-hosts", nil, "hosts that take each region's sites in turn (default: --hosts)")
	command.Flags().StringSliceVar(&placement.ClientHosts, "client-hosts", nil, "hosts without a node, for 'load'")
	command.Flags().StringSliceVar(&placement.Overrides, "assign", nil, "`PATTERN=HOST` moves the nodes whose names match, such as r01-s003=h7 or 'r02-c*=h8'")
	basePort := command.Flags().Int("base-port", 10000, "first of the consecutive ports")
	markRequired(command, "hosts", "sites", "regions")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.HasBudget = command.Flags().Changed("budget")
		if err := localcluster.WritePlan(directory, *options, placement, *basePort); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Copy %s to each host and run there: oncopool cluster up --dir %[1]s --host HOST\n", directory)
		return nil
	}
	return command
}

func newClusterPauseCommand() *cobra.Command {
	var directory string
	var timing load.Timing
	command := &cobra.Command{
		Use:   "pause --dir DIR --pause-share SHARE --start-at TIME",
		Short: "Pause this host's sites while 'load' runs on another host with the same flags",
		Example: "  # T is a Unix time about 30 s ahead. Run the first command on each host with sites.\n" +
			"  oncopool cluster pause --dir pool --pause-share 0.01 --duration 60s --seed 1 --start-at T\n" +
			"  oncopool load --cluster pool --pause-share 0.01 --duration 60s --seed 1 --start-at T",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := manifest.Read(directory)
			if err != nil {
				return err
			}
			return timing.RunPauses(command.Context(), cluster.Nodes)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` of the running cluster")
	addTimingFlags(command.Flags(), &timing)
	markRequired(command, "dir", "pause-share")
	return command
}

func addClusterFlags(command *cobra.Command, directory *string) *localcluster.Options {
	options := localcluster.NewOptions()
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(directory, "dir", "", "`directory` of the cluster's configuration, data and logs")
	markRequired(command, "dir")
	flags.IntVar(&options.SiteCount, "sites", 0, "number of synthetic sites")
	flags.IntVar(&options.RegionCount, "regions", 0, "number of regions of the synthetic sites")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the synthetic cases and of --offline-share")
	flags.IntVar(&options.MaxCaseCount, "max-cases", 0, "patients at the largest synthetic site (default 200000)")
	flags.BoolVar(&options.HasTestResults, "test-results", false, testResultsUsage)
	flags.BoolVar(&options.HasDensePanel, "dense-panel", false, densePanelUsage)
	flags.IntVar(&options.StoreCount, "stores", options.StoreCount, "number of store nodes: 3 or 5")
	flags.IntVar(&options.RequesterCount, "requesters", 0, "number of ordinary clinician tokens, which 'load' then uses")
	addDefinitionFlags(flags, &options.TherapiesFile, &options.OncoTreeFile, &options.GeneAliasesFile, &options.RegimensFile)
	flags.Int64Var(&options.Budget, "budget", 0, "every site's disclosure limit in `points` (default 25 per patient)")
	flags.Float64Var(&options.StallProbability, "stall-probability", 0, "probability that a site's reply is delayed")
	flags.DurationVar(&options.StallDuration, "stall-duration", options.StallDuration, "delay of a stalled reply")
	flags.DurationVar(&options.MaxRegionRTT, "max-region-rtt", 0, "round trip between the most distant regions")
	flags.Float64Var(&options.OfflineShare, "offline-share", 0, "share of sites that are stopped after they register")
	flags.IntVar(&options.SiteProcs, "site-procs", options.SiteProcs, "GOMAXPROCS of each site; 0 uses every core")
	flags.IntVar(&options.CoordinatorProcs, "coordinator-procs", options.CoordinatorProcs, "GOMAXPROCS of each coordinator; an entry of a tier gets twice as many")
	flags.IntVar(&options.StoreProcs, "store-procs", options.StoreProcs, "GOMAXPROCS of each store node")
	flags.BoolVar(&options.IsUnpinned, "unpinned", false, "do not give each region its own cores")
	return &options
}

// applyStoredOptions replaces the default of each omitted flag with the value
// that the cluster in directory last ran with.
func applyStoredOptions(flags *pflag.FlagSet, directory string, options *localcluster.Options) error {
	stored, err := localcluster.ReadOptions(directory)
	if err != nil {
		return err
	}
	if stored != nil {
		given := map[string]string{}
		flags.Visit(func(flag *pflag.Flag) { given[flag.Name] = flag.Value.String() })
		*options = *stored
		for name, value := range given {
			if err := flags.Set(name, value); err != nil {
				return err
			}
		}
	}
	options.HasBudget = options.HasBudget || flags.Changed("budget")
	return nil
}

// startCluster returns no cluster and no error if a signal interrupts the start.
func startCluster(command *cobra.Command, options localcluster.Options, start localcluster.StartOptions) (*localcluster.Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	start.Executable = cmp.Or(start.Executable, executable)
	start.Progress = command.ErrOrStderr()
	cluster, err := localcluster.Start(command.Context(), options, start)
	if command.Context().Err() != nil {
		err = nil
	}
	return cluster, err
}
