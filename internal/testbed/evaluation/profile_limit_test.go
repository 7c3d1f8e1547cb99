package evaluation

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var profileLimitSeed = flag.Uint64("profile-limit-seed", 0, "run TestProfileLimitForMissingSites with this seed")

// profileLimit allows a requester maxProfileCount profiles a day that a missing site holds, among those with at most maxPatientCount patients in the network.
type profileLimit struct{ maxProfileCount, maxPatientCount int }

func formatQuotaKey(p profile.Profile) string {
	p.TherapyLevel, p.Endpoint = "", profile.EndpointResponse
	return p.Key()
}

func listPatientCounts(n *policyNetwork, p profile.Profile) (counts []int, total int) {
	for _, site := range n.askSites(p).Sites {
		count := 0
		if site.State == evidence.Included {
			count = int(site.Packet.PatientCount)
		}
		counts, total = append(counts, count), total+count
	}
	return counts, total
}

// selectExposures returns t with the exposures that the limit allows. totals has their patient counts in the network.
func (l profileLimit) selectExposures(t target, totals []int) target {
	var allowed []exposure
	isCounted := map[string]bool{}
	for index, e := range t.exposures {
		key := formatQuotaKey(e.profile)
		if e.courseMask == 0 || totals[index] <= l.maxPatientCount && !isCounted[key] && len(isCounted) == l.maxProfileCount {
			continue
		} else if totals[index] <= l.maxPatientCount {
			isCounted[key] = true
		}
		allowed = append(allowed, e)
	}
	t.exposures = allowed
	return t
}

// The test logs the table of journal/profile-limit-for-missing-sites.md, and checks its conclusion.
func TestProfileLimitForMissingSites(t *testing.T) {
	if *profileLimitSeed == 0 {
		t.Skip("takes minutes; pass -profile-limit-seed")
	}
	const boardCount, boardProfileCount, maxRefusedPercent = 100, 90, 1
	options := &Options{Seed: *profileLimitSeed, TrialCount: 150, SiteCount: 60, MaxCaseCount: 2500}
	network := require.Value(options.newNetwork(options.SiteCount))
	exact := require.Value(buildPolicyNetwork(network, options.Seed, 0))
	exact.hasNamedDimensions = true
	targets := slices.DeleteFunc(require.Value(exact.drawTargets(network, options, false)), func(t target) bool {
		return profile.Endpoints[t.endpoint] != profile.EndpointResponse
	})
	totals := mapInParallel(len(targets), func(index int) (totals []int) {
		for _, e := range targets[index].exposures {
			_, total := listPatientCounts(exact, e.profile)
			totals = append(totals, total)
		}
		return totals
	})
	type query struct {
		counts []int
		total  int
	}
	boards := mapInParallel(boardCount, func(index int) (board []query) {
		traffic, isAsked := synth.NewTraffic(options.Seed), map[string]bool{}
		for range 400 * index {
			traffic.DrawQuery()
		}
		for len(board) < boardProfileCount {
			if p := traffic.DrawQuery().Profile; !isAsked[formatQuotaKey(p)] {
				isAsked[formatQuotaKey(p)] = true
				counts, total := listPatientCounts(exact, p)
				board = append(board, query{counts, total})
			}
		}
		return board
	})
	const anyCount = evidence.MaxPatientCount
	for _, limit := range []profileLimit{{150, anyCount}, {40, anyCount}, {20, anyCount}, {10, anyCount}, {5, anyCount}, {10, 1000}, {5, 1000}, {10, 300}, {5, 300}, {2, 300}, {5, 100}, {0, 100}} {
		var refusedBoards average // over each board and each single missing site
		for _, board := range boards {
			for site := range network.Sites {
				heldCount := 0
				for _, asked := range board {
					if asked.counts[site] > 0 && asked.total <= limit.maxPatientCount {
						heldCount++
					}
				}
				refusedBoards.addEvent(heldCount > limit.maxProfileCount)
			}
		}
		var allowed []target
		for index, unlimited := range targets {
			allowed = append(allowed, limit.selectExposures(unlimited, totals[index]))
		}
		score := func(c *comparison) float64 {
			return scoreComparison(exact, c, allowed, []figureRule{defaultRule}, options.Seed)[0].isolated.computePercent()
		}
		outagePercent, year := score(&outageComparison), "not run"
		if outagePercent <= outageComparison.maxIsolatedPercent {
			year = fmt.Sprintf("%.1f", score(&comparisons[2]))
			if refusedBoards.computePercent() < maxRefusedPercent {
				t.Errorf("%+v meets the target for an outage, and refuses under %d%% of the boards; expected no such limit", limit, maxRefusedPercent)
			}
		}
		t.Logf("%+v: an outage %.1f, a year %s, refused boards %.1f", limit, outagePercent, year, refusedBoards.computePercent())
	}
}
