package evaluation

import (
	"flag"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
)

var shouldRunPeak = flag.Bool("peak", false, "run TestPeakTrafficRarelyWaits, which takes minutes of CPU time")

// The 99th percentile of the latency approaches the deadline once 1% of the queries wait. The cohorts
// are a twentieth of the benchmark's, so more profiles are rare and more queries wait than there.
func TestPeakTrafficRarelyWaits(t *testing.T) {
	if !*shouldRunPeak {
		t.Skip("needs -peak")
	}
	network, err := (&Options{Seed: 1, MaxCaseCount: 10_000}).newNetwork(400)
	if err != nil {
		t.Fatal(err)
	}
	w, err := newCohortWorkload(network, definition.DefaultDefinition(), 1, 10_000)
	if err != nil {
		t.Fatal(err)
	}
	score := scoreVerdicts(simulateTraffic(w, &standardScenario, &productRule, 1, 30_000))
	t.Log(closingHeader, score.formatRow(productRule.name))
	requireWithin(t, "waits", score.waited.computePercent(), 0.1, 1)
	requireWithin(t, "needless escalations", score.needless.computePercent(), 0, 0.13)
	requireWithin(t, "silent changes", score.silentlyChanged.computePercent(), 0, 0.01)
	requireWithin(t, "dropped holders", score.droppedHolders.sum, 0, 0)
}
