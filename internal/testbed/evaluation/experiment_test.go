package evaluation

import (
	"fmt"
	"slices"
	"testing"
	"time"
	"tolvera.example/oncopool/internal/method/posterior"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOffsetExperiment(t *testing.T) {
	readSetting := posterior.ReadExperimentSetting
	options := &Options{Seed: uint64(readSetting("SEED", 3)), TrialCount: int(readSetting("N", 150)), SiteCount: int(readSetting("SITES", 60)), MaxCaseCount: int(readSetting("CASES", 2500))}
	t0 := time.Now()
	network := require.Value(options.newNetwork(options.SiteCount))
	exact := require.Value(buildPolicyNetwork(network, options.Seed, 0))
	exact.hasNamedDimensions = readSetting("DIMS", 1) == 1
	targets := slices.DeleteFunc(require.Value(exact.drawTargets(network, options, false)), func(t target) bool {
		return profile.Endpoints[t.endpoint] != profile.EndpointResponse
	})
	rules := []figureRule{ratesRule, defaultRule, {"exact sets", observeShownRate, true, false, 1}, {"status only", observeShownRate, true, false, 2}, {"status only joint", observeShownRate, true, true, 2}}
	if readSetting("MODE", 0) == 7 {
		rules = []figureRule{ratesRule, {"soft", observeShownRate, true, true, 9}}
	} else {
		rules = []figureRule{{"single or set", observeShownRate, true, false, 3}}
	}
	for _, c := range comparisons[int(readSetting("FROM", 1)):int(readSetting("TO", 3))] {
		for i, s := range scoreComparison(exact, &c, targets, rules, options.Seed) {
			fmt.Println(c.name, rules[i].name, s.formatCell())
		}
		fmt.Println(time.Since(t0))
	}
}
