package endtoend

import (
	"encoding/json"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/faultrun"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func TestRareVariantAtThreeSmallSites(t *testing.T) {
	c := harness.StartCluster(t, harness.NewSmallOptions())
	network, err := synth.NewNetwork(synth.Options(*c.Manifest.Synthetic))
	require.NoError(t, err)
	planted := network.Planted[0]
	holder := planted.Sites[0]
	requireSuggestion := func(condition string, answer *history.Answer) {
		t.Helper()
		if answer.GetLeader() != planted.Therapy || len(answer.Included) != len(planted.Sites) {
			t.Fatalf("%s: expected %s from %v, got %+v", condition, planted.Therapy, planted.Sites, answer)
		}
	}
	requireSuggestion("all holders up", c.Submit(planted.Profile))

	require.NoError(t, c.SignalNode(t.Context(), holder, syscall.SIGSTOP))
	resumed := make(chan error)
	time.AfterFunc(time.Second, func() { resumed <- c.SignalNode(t.Context(), holder, syscall.SIGCONT) })
	answer := c.Submit(planted.Profile)
	require.NoError(t, <-resumed)
	requireSuggestion("one holder a second late", answer)

	require.NoError(t, c.SignalNode(t.Context(), holder, syscall.SIGKILL))
	answer = c.Submit(planted.Profile)
	isNamed := slices.ContainsFunc(answer.Missing, func(site history.AbsentSite) bool { return site.Site == holder && site.MayHoldCases })
	if answer.Message != "insufficient evidence, escalate" || !isNamed || !slices.Contains(answer.Reasons, "evidence_coverage") {
		t.Fatalf("%s offline: expected an escalation that names it, got %+v", holder, answer)
	}

	require.NoError(t, c.StartNode(holder))
	require.NoError(t, faultrun.WaitUntilReady(t.Context(), c.FindNode(holder)))
	requireSuggestion("the holder restarted", c.Submit(planted.Profile))
	c.CheckHistory()
}

func TestConcurrentNarrowQueriesExhaustASmallBudgetWithoutOverspending(t *testing.T) {
	const budget, clientCount, queriesPerClient = 100, 16, 25
	options := harness.NewSmallOptions()
	options.HasBudget, options.Budget = true, budget
	c := harness.StartCluster(t, options)

	traffic := synth.NewTraffic(1)
	var group sync.WaitGroup
	for range clientCount {
		var profiles []profile.Profile
		for len(profiles) < queriesPerClient {
			if query := traffic.DrawQuery(); len(query.Profile.Biomarkers) > 0 && query.Class != synth.ClassFirstSeen {
				profiles = append(profiles, query.Profile)
			}
		}
		group.Go(func() {
			for _, query := range profiles {
				c.Submit(query)
			}
		})
	}
	group.Wait()

	refusedCount := 0
	for _, verdict := range c.CheckHistory().Verdicts {
		if verdict.IsRefused {
			refusedCount++
		}
	}
	sent, err := faultrun.ReadSentPackets(c.Manifest)
	require.NoError(t, err)
	violations := history.NewViolations()
	var highestCost uint64
	for _, site := range c.Manifest.ListNodes(manifest.RoleSite) {
		reading, err := faultrun.ReadBudget(t.Context(), site)
		require.NoError(t, err)
		history.CheckBudget(site.Name, sent, history.SiteBudget{Readings: []history.Budget{reading}}, violations)
		highestCost = max(highestCost, sent.ComputeCost(site.Name))
	}
	require.NoError(t, violations.Err())
	t.Logf("%d of %d answers have a refusal; the highest cost of one site's packets is %d of %d points", refusedCount, clientCount*queriesPerClient, highestCost, budget)
	if refusedCount == 0 || highestCost > budget || highestCost <= budget-10 {
		t.Errorf("expected refusals, and a site that came within one packet of its budget")
	}
}

func TestLoadCommandChecksEveryAnswer(t *testing.T) {
	const queryCount = 100
	options := harness.NewSmallOptions()
	options.StallProbability, options.MaxRegionRTT = 0.01, 20*time.Millisecond
	c := harness.StartCluster(t, options)
	var report load.Report
	require.NoError(t, json.Unmarshal(c.RunCommand("load", "--rate", "50", "--duration", "2s", "--json"), &report))
	if report.Overall.Count != queryCount || report.Overall.MissCount > 0 || report.SuggestionCount == 0 || report.EscalationCount == 0 {
		t.Errorf("expected %d queries with no miss and both statuses, got %+v", queryCount, report)
	}
	if check := report.Check; check.VerifiedCount != queryCount || !check.HasCaseFiles || check.OmittedShare > 0.2 {
		t.Errorf("expected %d answers compared with case files that the guard mostly keeps, got %+v", queryCount, check)
	}
	if expected := float64(queryCount * options.SiteCount); report.SiteAskCount < expected {
		t.Errorf("sites got %v requests, expected at least %v: every query goes to every site", report.SiteAskCount, expected)
	}
}

func TestLoadCommandChecksRegimensAndRefinements(t *testing.T) {
	const queryCount = 100
	c := harness.StartCluster(t, harness.NewSmallOptions())
	var report load.Report
	require.NoError(t, json.Unmarshal(c.RunCommand("load", "--rate", "50", "--duration", "2s", "--json",
		"--regimen-share", "0.7", "--after-share", "0.3", "--ecog-share", "0.2"), &report))
	if check := report.Check; check.VerifiedCount != queryCount || !check.HasCaseFiles || report.Overall.MissCount > 0 || report.SuggestionCount == 0 {
		t.Errorf("expected %d answers compared with the case files, no miss and a suggestion, got %+v and %+v", queryCount, report, check)
	}
}
