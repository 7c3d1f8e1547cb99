package endtoend

import (
	"flag"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/faultrun"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	faultNames   = flag.String("faults", "", `run TestFaultSchedule with these comma-separated faults, or with "all"`)
	roundCount   = flag.Int("rounds", 1, "repetitions of -faults; those after the first are shuffled")
	seed         = flag.Uint64("seed", 1, "seed of the traffic and of the choice of nodes")
	siteCount    = flag.Int("sites", 15, "number of sites")
	regionCount  = flag.Int("regions", 5, "number of regions")
	maxCaseCount = flag.Int("max-cases", 10_000, "patients at the largest site")
	offlineShare = flag.Float64("offline-share", 0, "share of the sites that stay offline")
	rate         = flag.Float64("rate", 50, "new queries per second")
	overloadRate = flag.Float64("overload-rate", 2000, "additional queries per second of the overload fault")
	holdDuration = flag.Duration("hold", 3*time.Second, "length of each fault")
	settleTime   = flag.Duration("settle", time.Second, "time between a recovery and the next fault")
	sampleShare  = flag.Float64("check-sample", 1, "share of the answers whose packets are checked")
)

func runFaults(t *testing.T, clusterOptions localcluster.Options, options faultrun.Options) {
	t.Helper()
	c := harness.StartCluster(t, clusterOptions)
	options.ScratchDirectory, options.Logf = filepath.Join(c.Directory, "scratch"), t.Logf
	result, err := faultrun.Run(t.Context(), c.Cluster, options)
	require.NoError(t, err)
	t.Log(result)
	require.NoError(t, result.Violations.Err())
	if output, err := exec.CommandContext(t.Context(), "go", "run", "tolvera.example/oncopool/tools/promisecheck", "check",
		"-cluster", filepath.Join(c.Directory, manifest.FileName), result.HistoryFile).CombinedOutput(); err != nil {
		t.Errorf("promisecheck: %v\n%s", err, output)
	}
	for _, fault := range result.Faults {
		if fault.IsTolerated && fault.Report.SuggestionCount+fault.Report.EscalationCount == 0 {
			t.Errorf("no query was answered during %s, so the run shows nothing about it", fault.Name)
		}
	}
}

func TestShortFaultSchedule(t *testing.T) {
	faults, err := faultrun.FindFaults("kill-one-of-each", "pause-coordinator", "kill-region", "duplicate-id", "restore-site",
		"import-version", "clone-site", "wipe-store", "kill-all-stores", "restore-store-in-cold-start")
	require.NoError(t, err)
	runFaults(t, harness.NewSmallOptions(), faultrun.Options{
		Faults: faults, Rate: 30, HoldDuration: time.Second, SettleDuration: 500 * time.Millisecond, Seed: 1, SampleShare: 1,
	})
}

// TestFaultSchedule has five store nodes, 80 ms between regions and 1% of the replies stalled.
func TestFaultSchedule(t *testing.T) {
	if *faultNames == "" {
		t.Skip("give -faults to run this test; -faults all takes about 5 minutes")
	}
	round := faultrun.ListFaults()
	if *faultNames != "all" {
		var err error
		round, err = faultrun.FindFaults(strings.Split(*faultNames, ",")...)
		require.NoError(t, err)
	}
	faults, random := slices.Clone(round), rand.New(rand.NewPCG(*seed, 0))
	for range *roundCount - 1 {
		random.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
		faults = append(faults, round...)
	}
	options := localcluster.NewOptions()
	options.SiteCount, options.RegionCount, options.MaxCaseCount = *siteCount, *regionCount, *maxCaseCount
	options.StallProbability, options.MaxRegionRTT, options.OfflineShare = 0.01, 80*time.Millisecond, *offlineShare
	runFaults(t, options, faultrun.Options{
		Faults: faults, Rate: *rate, OverloadRate: *overloadRate, HoldDuration: *holdDuration, SettleDuration: *settleTime,
		Seed: *seed, SampleShare: *sampleShare,
	})
}
