package endtoend

import (
	"flag"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/faultrun"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var importCount = flag.Int("imports", 0, "run TestMonthlyImportsUnderLoadAndCrashes with this many imports")

// The run's check recounts every answer, and compares the packets that reached a coordinator with each site's limit.
func TestMonthlyImportsUnderLoadAndCrashes(t *testing.T) {
	if *importCount == 0 {
		t.Skip("give -imports to run this test; -imports 60 takes about 2 minutes")
	}
	options := harness.NewSmallOptions()
	options.MaxCaseCount, options.HasBudget, options.Budget = 1000, true, int64(25**importCount)
	c := harness.StartCluster(t, options)
	// The sites' names do not follow their sizes.
	network := require.Value(synth.NewNetwork(synth.Options(*c.Manifest.Synthetic)))
	site := c.FindNode(slices.MaxFunc(network.Sites, func(a, b synth.Site) int { return a.CaseCount - b.CaseCount }).Name)
	result, err := faultrun.Run(t.Context(), c.Cluster, faultrun.Options{
		Faults: faultrun.ListMonthlyImports(site, *importCount), Rate: 15, HoldDuration: 300 * time.Millisecond, SettleDuration: 200 * time.Millisecond,
		Seed: *seed, SampleShare: 1, ScratchDirectory: filepath.Join(c.Directory, "scratch"), Logf: t.Logf,
	})
	require.NoError(t, err)
	require.NoError(t, result.Violations.Err())
	budget, cost := require.Value(faultrun.ReadBudget(t.Context(), site)), require.Value(faultrun.ReadSentPackets(c.Manifest)).ComputeCost(site.Name)
	t.Logf("%d requests; site %s sent packets of %d points, and has spent %d of %d", result.OperationCount, site.Name, cost, budget.Spent, budget.Limit)
	if 100*budget.Spent < withholding.NearLimitPercent*budget.Limit {
		t.Error("the site did not come near its limit, so the run shows nothing about it")
	}
}
