package endtoend

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestLoadCommandFollowsFloorsAndWithdrawals(t *testing.T) {
	c := harness.StartCluster(t, harness.NewSmallOptions())
	sites := c.Manifest.ListNodes(manifest.RoleSite)
	runOfficerCommand := func(site manifest.Node, arguments ...string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), *harness.Executable, append([]string{"site", "--config", site.ConfigFile}, arguments...)...)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("site %v: %v\n%s", arguments, err, output)
		}
	}
	withdrawPatients := func(site manifest.Node, firstRow, rowCount int) {
		t.Helper()
		content, err := os.ReadFile(filepath.Join(c.Manifest.CasesDir, site.Region, site.Name+".csv"))
		require.NoError(t, err)
		arguments := []string{"withdraw"}
		for _, row := range strings.Split(string(content), "\n")[firstRow:][:rowCount] {
			patientID, _, _ := strings.Cut(row, ",")
			arguments = append(arguments, patientID)
		}
		runOfficerCommand(site, arguments...)
	}
	runOfficerCommand(sites[0], "floor", "11")
	withdrawPatients(sites[1], 1, 30)
	withdrawPatients(sites[2], 1, 1)
	runOfficerCommand(sites[2], "floor", "6")
	withdrawPatients(sites[2], 10, 20)
	runOfficerCommand(sites[2], "floor", "3")

	var report load.Report // runCommand fails on a violation
	require.NoError(t, json.Unmarshal(c.RunCommand("load", "--rate", "200", "--duration", "2s", "--json"), &report))
	if check := report.Check; check.VerifiedCount == 0 || !check.HasCaseFiles || len(check.Notes) != 3 || strings.Count(strings.Join(check.Notes, ""), "its own floor") != 3 {
		t.Errorf("expected a comparison with the case files and a note on 3 sites, got %+v", check)
	}
}
