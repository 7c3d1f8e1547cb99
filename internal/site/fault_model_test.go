package site

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestFaultModelBackupFromBeforeTheLastImportDoesNotServe(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	backup := n.writeBackup()
	n.importCases(formatCases(40, 5))
	s.stop()
	require.Value(archive.Restore(t.Context(), n.cfg, backup))
	n.launchSite(n.cfg, nil).getBudget()
	status, _ := control.SendCommand(t.Context(), n.cfg, control.Command{})
	require.Equal(t, status.Problem == "", false)
}

// The store does not hold which packets the lost import kept in the guard's history, so the site cannot repeat it.
func TestKnownIssueRepeatedImportDoesNotRecoverTheHistory(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	backup := n.writeBackup()
	n.importCases(formatCases(40, 5))
	s.stop()
	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backup))
	n.launchSite(n.cfg, nil).waitForProblem("was not built on it")
	_, err := n.tryImport(formatCases(40, 5), versions.ImportOptions{})
	require.KnownIssue(t, [2]bool{err == nil, errors.Is(err, versions.ErrHistoryLost)}, [2]bool{true, false}, [2]bool{false, true})
}

// The token opens the profile's entry in the keyed catalog, which is its packet's rounded patient count.
func TestFaultModelPausedSiteSendsCatalogTokens(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.CredentialsDir = t.TempDir()
	require.NoError(t, pki.WriteSharedKey(filepath.Join(n.cfg.CredentialsDir, pki.CatalogKeyFileName), bytes.Repeat([]byte{1}, pki.SharedKeySize)))
	n.importCases(formatCases(5))
	n.startSite()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	token, _ := wire.SplitToken(<-n.startRequest(testRequest{profileKey: getGroupKey(0)}))
	require.Equal(t, token == evidence.Token{}, false)
}
