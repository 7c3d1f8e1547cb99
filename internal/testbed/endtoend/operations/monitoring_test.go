package operations

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/status"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	alertRulesPath = "../../../../deploy/prometheus/alerts.yml"
	dashboardPath  = "../../../../deploy/grafana/oncopool.json"
)

func TestStatusAlertsAndDashboardFollowARunningCluster(t *testing.T) {
	c := harness.StartCluster(t, harness.NewSmallOptions())
	listRows := func() []status.Row {
		var output struct{ Nodes []status.Row }
		require.NoError(t, json.Unmarshal(c.RunCommand("status", "--json"), &output))
		return slices.DeleteFunc(output.Nodes, func(row status.Row) bool { return row.Role == "store" })
	}
	if !harness.PollUntil(func() bool {
		return !slices.ContainsFunc(listRows(), func(row status.Row) bool { return row.Release == "" })
	}) {
		t.Fatalf("a site or coordinator has no release: %+v", listRows())
	}
	c.Submit(profile.Profile{CancerType: "LUAD"})
	firstScrape := c.ScrapeMetrics("site", "coordinator", "store")

	// Two of the eight sites take the site coverage below 80%.
	var stoppedNames []string
	for _, node := range c.Manifest.Nodes {
		if node.Role == "site" && len(stoppedNames) < 2 {
			stoppedNames = append(stoppedNames, node.Name)
			require.NoError(t, require.Value(os.FindProcess(node.PID)).Signal(syscall.SIGKILL))
		}
	}
	const escalationCount = 3
	for range escalationCount {
		if answer := c.Submit(profile.Profile{CancerType: "LUAD"}); answer.Status != client.StatusInsufficientEvidence {
			t.Fatalf("the status is %s without %v", answer.Status, stoppedNames)
		}
	}
	hasWrongCount := func(row status.Row) bool {
		return slices.Contains(stoppedNames, row.Name) && *row.EscalationsLastWeek != escalationCount
	}
	if !harness.PollUntil(func() bool { return !slices.ContainsFunc(listRows(), hasWrongCount) }) {
		t.Errorf("expected %d escalations for %v in:\n%s", escalationCount, stoppedNames, c.RunCommand("status"))
	}

	exportedSeries := strings.Join(slices.Collect(maps.Keys(firstScrape)), "\n")
	for _, path := range []string{alertRulesPath, dashboardPath} {
		for _, name := range regexp.MustCompile(`oncopool_\w+`).FindAllString(string(require.Value(os.ReadFile(path))), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `\{`).MatchString(exportedSeries) {
				t.Errorf("no node exports %s, which %s reads", name, path)
			}
		}
	}
	// The network's operator cannot scrape a hospital.
	secondScrape := c.ScrapeMetrics("coordinator", "store")
	t.Run("dashboard queries", func(t *testing.T) { evaluateDashboard(t, firstScrape, secondScrape) })
}

// evaluateDashboard has promtool run each query of the dashboard on two scrapes. Each must return a series with the labels of its legend.
func evaluateDashboard(t *testing.T, firstScrape, secondScrape map[string]string) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(dashboardPath)), &dashboard))
	type object = map[string]any
	var inputSeries, checks []object
	for series, value := range secondScrape {
		inputSeries = append(inputSeries, object{"series": series, "values": cmp.Or(firstScrape[series], "0") + " " + value})
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := strings.ReplaceAll(target.Expr, "$__rate_interval", "5m")
			for _, label := range regexp.MustCompile(`\{\{(\w+)\}\}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				query = fmt.Sprintf(`(%s) unless on (%s) vector(0)`, query, label[1])
			}
			checks = append(checks, object{"expr": "group((" + query + ") > -Inf)", "eval_time": "1m", "exp_samples": []object{{"labels": "{}", "value": 1}}})
		}
	}
	if len(checks) == 0 {
		t.Fatal("the dashboard has no query")
	}
	testPath := filepath.Join(t.TempDir(), "dashboard_test.yml") // JSON is YAML
	testFile := object{"tests": []object{{"interval": "1m", "input_series": inputSeries, "promql_expr_test": checks}}}
	require.NoError(t, os.WriteFile(testPath, require.Value(json.Marshal(testFile)), 0o600))
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", testPath).CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}
