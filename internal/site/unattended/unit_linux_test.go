package unattended

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestUnitDeletesOnlyAnAbandonedExport(t *testing.T) {
	site := newStoppedSite(t)
	unit := require.Value(os.ReadFile("../../../deploy/systemd/oncopool-site-refresh.service"))
	line := string(regexp.MustCompile(`(?m)^ExecStopPost=(.*)$`).FindSubmatch(unit)[1])
	arguments := strings.Fields(strings.ReplaceAll(line, "/var/lib/oncopool/site/data", site.cfg.DataDir))
	if _, err := exec.LookPath(arguments[0]); err != nil {
		t.Skipf("%s is not installed", arguments[0])
	}
	lock := require.Value(node.LockDirectory(site.cfg.DataDir, datadir.RefreshLockFileName))
	require.NoError(t, os.Mkdir(getExportDirectory(site.cfg), 0o700))
	for _, isRefreshRunning := range []bool{true, false} {
		require.NoError(t, exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).Run())
		_, err := os.Stat(getExportDirectory(site.cfg))
		require.Equal(t, err == nil, isRefreshRunning)
		require.NoError(t, lock.Close())
	}
}
