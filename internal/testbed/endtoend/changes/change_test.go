package changes

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/overlay"
	"tolvera.example/oncopool/internal/testbed/require"
)

var changeRate = flag.Int("change-rate", 10, "queries per second during a change of definition or an upgrade")

// runUnderLoad calls change while `load` runs, and requires that no query fails, escalates needlessly or breaks a promise.
func runUnderLoad(s *harness.Shell, duration time.Duration, change func()) (report load.Report) {
	s.T.Helper()
	var output string
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		output, err = s.Try(fmt.Sprintf("load --cluster cluster --json --rate %d --duration %v", *changeRate, duration))
	}()
	s.T.Cleanup(func() { <-done })
	time.Sleep(2 * time.Second)
	startedAt := time.Now()
	change()
	s.T.Logf("the change took %v of %v", time.Since(startedAt), duration)
	if <-done; err != nil {
		s.T.Fatalf("load: %v\n%s", err, output[max(0, len(output)-4000):])
	}
	require.NoError(s.T, json.Unmarshal([]byte(output), &report))
	s.T.Logf("%d suggestions, %d escalations, misses %v, latency %s, %v",
		report.SuggestionCount, report.EscalationCount, report.Misses, require.Value(json.Marshal(report.Overall)), report.Check.Notes)
	if report.SuggestionCount == 0 || report.Misses[load.MissError]+report.Misses[load.MissNeedlessEscalation] > 0 {
		s.T.Errorf("expected suggestions and no miss; first error %q, needless escalations %q", report.FirstError, report.NeedlessExamples)
	}
	return report
}

func TestDefinitionChangesUnderLoad(t *testing.T) {
	s := harness.NewShell(t)
	s.WriteFile("classes.txt", string(require.Value(os.ReadFile("../../../../docs/examples/all-drug-classes.txt"))))
	s.WriteFile("invalid.txt", "platinum\nplatinum\n")
	_, cluster := s.StartClusterUp("--sites 50 --regions 2 --stores 3 --max-cases 3000 --offline-share 0.02 --budget 100000000 --unpinned")
	s.RequireFailure("network define --dir cluster --therapies invalid.txt", "listed twice")
	runUnderLoad(s, 15*time.Second, func() { s.Run("network define --dir cluster --therapies classes.txt --spread 3s") })

	// The returning site has only the built-in therapies, so it must follow the store.
	require.NoError(t, os.Remove(s.GetPath("cluster/therapies.txt")))
	offline := startOfflineSite(s, cluster)
	var answer client.Answer
	if !harness.PollUntil(func() bool { answer = s.SubmitQuery("--biomarker TP53"); return len(answer.Missing) == 0 }) {
		t.Fatalf("sites are still missing: %+v", answer.Missing)
	}
	if packets := s.ReadQuery(cluster, answer.QueryID, "").Packets; !strings.Contains(packets, "anthracycline") || !strings.Contains(packets, offline.Name) {
		t.Errorf("the packets lack an added therapy or %s: %.500s", offline.Name, packets)
	}
}

// Every site spells KRAS by a local symbol. One is offline across the switch, so its catalog lacks the gene.
func TestVocabularyChangesUnderLoad(t *testing.T) {
	s := harness.NewShell(t)
	s.Run("synth --out cases --sites 10 --regions 2 --max-cases 3000")
	for _, path := range require.Value(filepath.Glob(s.GetPath("cases/*/*.csv"))) {
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(require.Value(os.ReadFile(path)), []byte("KRAS:"), []byte("LOCAL1:")), 0o600))
	}
	s.WriteFile("aliases.csv", "symbol,aliases\nKRAS,LOCAL1\n")
	s.WriteFile("unrelated.csv", "symbol,aliases\nKRAS,LOCAL2\n")
	_, cluster := s.StartClusterUp("--cases cases --stores 3 --offline-share 0.1 --budget 100000000 --unpinned")
	countPackets := func(answer client.Answer) int { return len(s.ListSentPackets(cluster, answer)) }
	// The stopped site is late for its first 3 s.
	if !harness.PollUntil(func() bool {
		return strings.Contains(s.Run("query --cluster cluster --biomarker KRAS --json"), `"offline"`)
	}) {
		t.Fatal("the stopped site did not become offline")
	}
	before := s.SubmitQuery("--biomarker KRAS")
	savedBefore := s.ReadQuery(cluster, before.QueryID, "")
	s.RequireEqual("the packet count without the alias", countPackets(before), 0)

	// The load's check tells the definitions apart by their therapies. The second change below is of the vocabulary alone.
	s.WriteFile("classes.txt", string(require.Value(os.ReadFile("../../../../docs/examples/all-drug-classes.txt"))))
	runUnderLoad(s, 10*time.Second, func() {
		s.Run("network define --dir cluster --gene-aliases aliases.csv --therapies classes.txt --spread 1s")
	})
	after := s.SubmitQuery("--biomarker LOCAL1")
	s.RequireEqual("the canonical gene", after.Profile.Biomarkers[0].Gene, "KRAS")
	s.RequireEqual("the packet count with the alias", countPackets(after), 9)
	after.Missing = slices.DeleteFunc(after.Missing, func(site client.UnheardSite) bool { return harness.IsOmitted(after, site) })
	if len(after.Missing) != 1 || !after.Missing[0].MayHoldCases {
		t.Errorf("the missing sites are %+v, expected the offline one with may_hold_cases", after.Missing)
	}
	s.RequireEqual("the earlier answer", s.ReadQuery(cluster, before.QueryID, ""), savedBefore)

	startOfflineSite(s, cluster)
	s.Run("network define --dir cluster --gene-aliases unrelated.csv --spread 1s")
	if !harness.PollUntil(func() bool { return countPackets(s.SubmitQuery("--biomarker LOCAL1 --gene LOCAL1")) == 10 }) {
		t.Error("some site has not restored its own symbol after the removal of the alias")
	}
	s.RequireEqual("the packet count after the removal of the alias", countPackets(s.SubmitQuery("--biomarker KRAS")), 0)
}

func startOfflineSite(s *harness.Shell, cluster *manifest.Manifest) manifest.Node {
	sites := cluster.ListNodes(manifest.RoleSite)
	offline := sites[slices.IndexFunc(sites, func(site manifest.Node) bool { return !harness.IsRunning(site) })]
	s.Start(strings.Join(offline.Command[1:], " "))
	return offline
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	s := harness.NewShell(t)
	next := s.GetPath("oncopool-next")
	require.NoError(t, overlay.Build(t.Context(), "../../../..", overlay.NextRelease, next))
	runNext := func(commandLine string) string {
		command := s.NewCommand(commandLine)
		command.Path = next
		output, _ := command.CombinedOutput() // the callers check the text
		return string(output)
	}
	_, cluster := s.StartClusterUp("--sites 10 --regions 2 --stores 3 --max-cases 3000 --budget 100000000 --unpinned")
	if output := runNext("network raise-version --dir cluster"); !strings.Contains(output, "17 nodes") {
		t.Fatalf("raise-version before the upgrade printed: %s", output)
	}
	site := cluster.ListNodes(manifest.RoleSite)[0]
	hasLogged := func(text string) bool {
		return strings.Contains(string(require.Value(os.ReadFile(site.LogFile))), text)
	}
	runUnderLoad(s, 25*time.Second, func() {
		s.WriteFile("cluster/network.toml", "contact = 'operator@alliance.example'\n"+string(require.Value(os.ReadFile(s.GetPath("cluster/network.toml")))))
		// Each role then has nodes of both releases. One site returns to the earlier release, which must read its files.
		s.Run("cluster restart --dir cluster --node-binary " + next + " store-0 r01-c0 r02-c1 " + site.Name)
		s.Run("site budget --limit 200000000 --config " + site.ConfigFile)
		s.Run("cluster restart --dir cluster " + site.Name)
		s.Run("cluster restart --dir cluster --node-binary " + next)
		if output := runNext("network raise-version --dir cluster"); !strings.Contains(output, "version is 7") {
			t.Errorf("raise-version after the upgrade printed: %s", output)
		}
		if !harness.PollUntil(func() bool { return hasLogged(`"network_version":7`) }) {
			t.Error("the site did not apply network version 7")
		}
		runNext("site budget --limit 300000000 --config " + site.ConfigFile)
	})
	for _, expected := range []string{"operator@alliance.example", overlay.GreetingText} {
		if !hasLogged(expected) {
			t.Errorf("the upgraded site did not log %q", expected)
		}
	}
	s.RequireFailure("site run --config "+site.ConfigFile, "network_version is 7")
	_, err := datadir.ReadStateFile[control.Settings](filepath.Join(site.DataDir, datadir.SettingsFileName))
	require.ErrorContains(t, err, "unsupported format 3")
}
