package formats

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/relay"
	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file adds to a fixture a second cluster, with the state that only duplicates, rollbacks and outages leave, and reads it back.

const (
	recoveredDirectory = "recovered"
	displacedCommand   = "store displaced --dir cluster"
	// restoredSite has merged two imported ids, and has not started since `site restore`.
	restoredSite = "r01-s001"
	// These two sites were paused while the store was down. rolledBackSite then returned to earlier disks, so only its coordinators know of that.
	pausedSite, rolledBackSite = "r01-s002", "r01-s003"
	// duplicateSite has the cases of pausedSite.
	duplicateSite = "r01-copy"
)

// recoveredState is what the release that wrote a fixture read from its second cluster.
type recoveredState struct {
	Queries          []harness.SavedQuery
	DisplacedAnswers string
}

func newRecoveredShell(s *harness.Shell) *harness.Shell {
	require.NoError(s.T, os.MkdirAll(s.GetPath(recoveredDirectory), 0o700))
	return &harness.Shell{T: s.T, Directory: s.GetPath(recoveredDirectory)}
}

func formatNodePath(name, path string) string { return "cluster/nodes/" + name + "/" + path }

func waitForSuccess(s *harness.Shell, commandLine string) {
	s.T.Helper()
	if !harness.PollUntil(func() bool { _, err := s.Try(commandLine); return err == nil }) {
		s.Run(commandLine)
	}
}

func createRecoveredFixture(s *harness.Shell) *recoveredState {
	s.Run("synth --out cluster/cases --sites 3 --regions 1 --max-cases 100")
	for _, site := range []string{restoredSite, pausedSite, rolledBackSite} {
		appendPatients(s, site, followUpCancerType, 0, 100)
	}
	appendPatients(s, pausedSite, withheldCancerType, 0, duplicates.MinPatientCount)
	s.WriteFile(formatCasePath(duplicateSite), readCases(s, pausedSite))
	s.Run("cluster up --dir cluster --cases cluster/cases --stores 3 --create-only")
	up, cluster := displaceAnswer(s)
	recordClinicianRole(s, cluster)

	s.SubmitQuery(followUpFlags)
	s.WriteFile("merge.toml", fmt.Sprintf("version = 1\n[patients]\n'%s-0' = '%[1]s-1'\n", followUpCancerType))
	s.Run("site import " + formatCasePath(restoredSite) + " --mapping merge.toml --confirm-changes" + formatSiteFlag(restoredSite))
	s.Run("site backup site-backup.zip" + formatSiteFlag(restoredSite))
	s.Run(fmt.Sprintf("site withdraw %s-0 %[1]s-2 %[1]s-3", followUpCancerType) + formatSiteFlag(restoredSite))
	waitForDuplicate(s)
	s.SubmitQuery("--query-id duplicate " + followUpFlags)
	expected := &recoveredState{
		Queries:          []harness.SavedQuery{s.ReadQuery(cluster, "duplicate", followUpFlags), s.ReadQuery(cluster, "reused", "")},
		DisplacedAnswers: s.Run(displacedCommand),
	}

	// The site keeps running, because credentials from before its last start would pause it by themselves.
	sitePath, snapshotPath := s.GetPath(formatNodePath(rolledBackSite, "")), s.GetPath("snapshot")
	require.NoError(s.T, exec.Command("cp", "-a", sitePath, snapshotPath).Run())
	for _, store := range cluster.ListNodes(manifest.RoleStore) {
		require.NoError(s.T, syscall.Kill(store.PID, syscall.SIGKILL))
	}
	s.Run("site pause" + formatSiteFlag(pausedSite))
	s.Run("site pause" + formatSiteFlag(rolledBackSite))
	up.Stop(syscall.SIGTERM)
	for _, name := range []string{"data", "credentials"} {
		require.NoError(s.T, os.RemoveAll(filepath.Join(sitePath, name)))
		require.NoError(s.T, os.Rename(filepath.Join(snapshotPath, name), filepath.Join(sitePath, name)))
	}
	require.NoError(s.T, os.RemoveAll(snapshotPath))
	require.NoError(s.T, os.RemoveAll(s.GetPath(formatNodePath(restoredSite, "data"))))
	s.Run("site restore site-backup.zip" + formatSiteFlag(restoredSite))
	for _, path := range []string{
		formatNodePath(restoredSite, "data/"+datadir.RestoredFileName), formatNodePath(pausedSite, "data/"+datadir.PauseFileName), formatNodePath("r01-c0", "data/"+relay.PausesFileName),
	} {
		require.Value(os.Stat(s.GetPath(path)))
	}
	removeClusterExpiry(s)
	return expected
}

// displaceAnswer saves two answers under the id "reused": one that a restore of the store loses, and one before the disk with the first returns.
func displaceAnswer(s *harness.Shell) (*harness.Daemon, *manifest.Manifest) {
	survivorPath, asidePath := s.GetPath(formatNodePath("store-2", "data")), s.GetPath("survivor")
	up, _ := s.StartClusterUp("")
	s.Run("store backup store-backup --config cluster/nodes/store-0/node.toml")
	s.SubmitQuery("--query-id reused --biomarker TP53")
	up.Stop(syscall.SIGTERM)
	up, _ = s.StartClusterUp("") // After a restart every store node holds every write.
	up.Stop(syscall.SIGTERM)

	require.NoError(s.T, os.Rename(survivorPath, asidePath))
	restoreStore(s)
	require.NoError(s.T, os.RemoveAll(s.GetPath("store-backup")))
	up = s.Start("cluster up --dir cluster")
	waitForSuccess(s, "token resume --dir cluster --timeout 2s")
	s.WaitForCluster(up)
	s.SubmitQuery("--query-id reused --biomarker KRAS")
	up.Stop(syscall.SIGTERM)

	require.NoError(s.T, os.RemoveAll(survivorPath))
	require.NoError(s.T, os.Rename(asidePath, survivorPath))
	require.NoError(s.T, os.Rename(survivorPath+"/registers", survivorPath+"/registers.abandoned-0"))
	up, cluster := s.StartClusterUp("")
	s.WaitForOutput(displacedCommand, "reused")
	return up, cluster
}

func TestStoredStateOfARecoveryResumes(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, expected *expectedState) {
		if expected.Recovered == nil {
			s.T.Skip("the fixture has no second cluster")
		}
		s = newRecoveredShell(s)
		up := s.Start("cluster up --dir cluster")
		for _, site := range []string{pausedSite, rolledBackSite} {
			s.WaitForOutput("site status --json"+formatSiteFlag(site), `"mode":"paused"`)
			waitForSuccess(s, "site enable"+formatSiteFlag(site))
		}
		cluster := s.WaitForCluster(up)
		waitForDuplicate(s)
		s.RequireEqual("the displaced answers", s.Run(displacedCommand), expected.Recovered.DisplacedAnswers)
		reused := expected.Recovered.Queries[1]
		s.RequireEqual("the answer that displaced another", s.ReadQuery(cluster, reused.ID, reused.Flags), reused)
		// The replay shows that restoredSite has repeated its withdrawal, and that the duplicate is still marked.
		requireQueries(s, cluster, &expectedState{NetworkVersion: expected.NetworkVersion, Queries: expected.Recovered.Queries[:1]})
		if body := s.FetchBody(cluster.ListAPIURLs()[0]+"/v1/session", signProviderToken(s, cluster, auditorGroup), http.StatusForbidden); !strings.Contains(body, "clinician role") {
			s.T.Errorf("the auditor token of a recorded clinician got %s", body)
		}
	})
}

// waitForDuplicate waits until an answer counts every site but one copy.
func waitForDuplicate(s *harness.Shell) {
	s.T.Helper()
	var answer client.Answer
	if !harness.PollUntil(func() bool {
		answer = s.SubmitQuery(followUpFlags)
		return len(answer.Missing) == 0 && len(answer.Refused) == 1 && answer.Refused[0].Reason == "duplicate"
	}) {
		s.T.Fatalf("the answer lacks the sites %+v and %+v, expected only a duplicate", answer.Missing, answer.Refused)
	}
}
