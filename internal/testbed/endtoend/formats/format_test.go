package formats

import (
	"archive/zip"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/encryption"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	fixtureDirectory = "../testdata/formats"
	expectedFileName = "expected.json"
	// invitationFileName holds an unused enrolment token. Fixture 001 has none.
	invitationFileName = "invitation.txt"
	// fixtureSite has a withdrawal, changed settings, several evidence versions and a backup.
	fixtureSite     = "r01-s001"
	fixtureSiteFlag = " --config cluster/nodes/" + fixtureSite + "/node.toml"
	catalogCommand  = "site catalog" + fixtureSiteFlag
)

// expectedState is what the release that wrote a fixture read from it.
type expectedState struct {
	Queries []harness.SavedQuery
	// The tokens are in the store's registry.
	ValidToken, RevokedToken, BlockedToken string
	// Outputs holds the standard output of each of exportCommands.
	Outputs map[string]string
	// RecordOutputs holds the outputs that requireRecords compares.
	RecordOutputs map[string]string
	// SpentPoints holds each site's spent budget, by name.
	SpentPoints map[string]uint64
	// RequesterProfileCount is the number of profiles that the holder of ValidToken has asked for.
	RequesterProfileCount int

	// The remaining fields are zero in the fixtures before 004.
	NetworkVersion int
	// SiteStatuses is the result of readSiteStatuses.
	SiteStatuses                       map[string]any
	CompletedFollowUp, PendingFollowUp client.FollowUp

	// Recovered is nil in the fixtures before 005.
	Recovered *recoveredState
}

// exportCommands print stored data without changing it.
var exportCommands = []string{
	"site audit" + fixtureSiteFlag, catalogCommand, "token list --dir cluster", "token auditor-reads --dir cluster",
}

// forEachEarlierFixture runs test on the fixtures whose network version can be raised to 4.
func forEachEarlierFixture(t *testing.T, test func(*harness.Shell, *expectedState)) {
	forEachFixture(t, func(s *harness.Shell, expected *expectedState) {
		if expected.NetworkVersion >= 4 {
			s.T.Skip("the fixture has network version 4 or later")
		}
		test(s, expected)
	})
}

// forEachFixture runs test in a fresh copy of each fixture.
func forEachFixture(t *testing.T, test func(*harness.Shell, *expectedState)) {
	paths, err := filepath.Glob(filepath.Join(fixtureDirectory, "*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s holds no fixture: %v", fixtureDirectory, err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".zip"), func(t *testing.T) {
			s := harness.NewShell(t)
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			require.NoError(t, os.CopyFS(s.Directory, archive))
			require.NoError(t, filepath.WalkDir(s.Directory, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
			content, err := os.ReadFile(s.GetPath(expectedFileName))
			require.NoError(t, err)
			var expected expectedState
			require.NoError(t, json.Unmarshal(content, &expected))
			test(s, &expected)
		})
	}
}

func readSpentPoints(s *harness.Shell, cluster *manifest.Manifest) map[string]uint64 {
	s.T.Helper()
	points := map[string]uint64{}
	for _, site := range cluster.ListNodes(manifest.RoleSite) {
		var budget struct{ Spent uint64 }
		require.NoError(s.T, json.Unmarshal([]byte(s.FetchBody(site.AdminURL+"/v1/budget", "", http.StatusOK)), &budget))
		points[site.Name] = budget.Spent
	}
	return points
}

// requireQueries requires that the saved documents are unchanged and verify, and
// that the sites replay the same packets at no cost.
func requireQueries(s *harness.Shell, cluster *manifest.Manifest, expected *expectedState) {
	s.T.Helper()
	readPoints := func() map[string]uint64 {
		points := readSpentPoints(s, cluster)
		for name := range points {
			if expected.NetworkVersion < 4 { // Those sites have yet to pay for their sections.
				points[name] -= sumSectionCosts(s, name)
			}
		}
		return points
	}
	spentPoints := readPoints()
	for _, saved := range expected.Queries {
		s.RequireEqual("query "+saved.ID, s.ReadQuery(cluster, saved.ID, saved.Flags), saved)
		s.Run("verify " + saved.ID + " --cluster cluster")
		replayID := s.SubmitQuery(saved.Flags).QueryID
		var original, replayed client.Packets
		require.NoError(s.T, json.Unmarshal([]byte(saved.Packets), &original))
		require.NoError(s.T, json.Unmarshal([]byte(s.ReadQuery(cluster, replayID, saved.Flags).Packets), &replayed))
		for index := range replayed.Packets {
			if packet := &replayed.Packets[index]; original.Packets[0].Overlap == nil { // Method version 1 saved none of these.
				packet.Excess, packet.Overlap, packet.CombinationCourses = nil, nil, nil
			}
			if expected.NetworkVersion < 4 {
				removeSections(&replayed.Packets[index])
			}
		}
		s.RequireEqual("the replay of "+saved.ID, replayed.Packets, original.Packets)
	}
	s.RequireEqual("the spent budget after replays", readPoints(), spentPoints)
}

// requireCatalog requires every saved catalog entry. A later vocabulary adds entries, under a new evidence version.
func requireCatalog(s *harness.Shell, expected *expectedState) {
	s.T.Helper()
	listEntries := func(output string) (entries []string) {
		_, table, _ := strings.Cut(output, "\n")
		table, _, _ = strings.Cut(table, "A keyed table") // Its size follows the guard, which decides again at an import.
		for line := range strings.Lines(table) {
			entries = append(entries, strings.Join(strings.Fields(line), " "))
		}
		return entries
	}
	actual := listEntries(s.Run(catalogCommand))
	for _, entry := range listEntries(expected.Outputs[catalogCommand]) {
		if !slices.Contains(actual, entry) {
			s.T.Errorf("the catalog lacks the entry %q", entry)
		}
	}
}

func TestStoredFormatsResume(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, expected *expectedState) {
		_, cluster := s.StartClusterUp("")
		for commandLine, output := range expected.Outputs {
			if commandLine != catalogCommand {
				s.RequireEqual("the output of "+commandLine, s.Run(commandLine), output)
			}
		}
		requireCatalog(s, expected)
		for _, path := range require.Value(filepath.Glob(s.GetPath("cluster/nodes/*/data/evidence/*"))) {
			if !encryption.IsEncrypted(require.Value(os.ReadFile(path))) {
				s.T.Errorf("%s is not encrypted", path)
			}
		}
		s.RequireEqual("the spent budget", readSpentPoints(s, cluster), expected.SpentPoints)
		requireQueries(s, cluster, expected)
		requireRecords(s, expected)
		if expected.NetworkVersion >= 5 {
			requireEndedBlock(s)
		}
		sessionURL := cluster.ListAPIURLs()[0] + "/v1/session"
		s.FetchBody(sessionURL, expected.ValidToken, http.StatusOK)
		s.FetchBody(sessionURL, expected.RevokedToken, http.StatusUnauthorized)
		s.FetchBody(sessionURL, expected.BlockedToken, http.StatusForbidden)
		output, err := s.NewCommand("token reset-limit local/valid --dir cluster").CombinedOutput()
		if err != nil || !strings.Contains(string(output), fmt.Sprintf("Cleared %d profiles", expected.RequesterProfileCount)) {
			s.T.Errorf("reset-limit printed %q: %v", output, err)
		}

		// The next version builds on the stored guard history and settings.
		if report := importCases(s, fixtureSite); !strings.Contains(report, " 0 corrected") || !strings.Contains(report, "no new data") {
			s.T.Errorf("an import of the same cases corrected patients:\n%s", report)
		}
		requireCatalog(s, expected)
	})
}

func TestStoredStateOfNetworkVersion4Resumes(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, expected *expectedState) {
		if expected.NetworkVersion < 4 {
			s.T.Skip("the fixture has an earlier network version")
		}
		_, cluster := s.StartClusterUp("")
		requireFollowUps(s, cluster, expected)
		for _, saved := range expected.Queries {
			if output := s.Run("verify --attest --cluster cluster " + saved.ID); !strings.Contains(output, "attested: 4 of 4 sites") {
				s.T.Errorf("verify --attest %s printed:\n%s", saved.ID, output)
			}
		}
		requireImportState(s, cluster, expected)
	})
}

// restoreStore replaces the disks of a stopped cluster's store by the directory store-backup.
func restoreStore(s *harness.Shell) {
	for _, name := range []string{"store-0", "store-1", "store-2", "store-3"} {
		require.NoError(s.T, os.RemoveAll(s.GetPath(formatNodePath(name, "data"))))
	}
	s.Run("store restore store-backup --config cluster/nodes/store-0/node.toml")
	s.Run("store init --config cluster/nodes/store-1/node.toml")
}

func TestStoredFormatsRestore(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, expected *expectedState) {
		restoreStore(s)
		require.NoError(s.T, os.RemoveAll(s.GetPath(formatNodePath(fixtureSite, "data"))))
		s.Run("site restore site-backup.zip" + fixtureSiteFlag)
		auditCommand := "site audit" + fixtureSiteFlag
		addedRows, hasAllRows := strings.CutPrefix(s.Run(auditCommand), expected.Outputs[auditCommand])
		if !hasAllRows || strings.Count(addedRows, "\n") != 1 || !strings.Contains(addedRows, "restored from a backup") {
			s.T.Fatalf("expected the saved audit rows and one gap row; the restored log has\n%s", addedRows)
		}

		up := s.Start("cluster up --dir cluster")
		var readinessError error
		if !harness.PollUntil(func() bool {
			// A resume can assign new ports, so the configuration is current only once the node runs.
			if !harness.IsRunning(manifest.Node{DataDir: s.GetPath("cluster/nodes/r01-c0/data")}) {
				return false
			}
			coordinator := require.Value(config.LoadCoordinator(s.GetPath("cluster/nodes/r01-c0/node.toml")))
			readinessError = node.ProbeReadiness(s.T.Context(), &http.Client{Timeout: time.Second}, "http://"+coordinator.AdminAddress)
			return readinessError != nil && strings.Contains(readinessError.Error(), "access is suspended")
		}) {
			s.T.Fatalf("/readyz of a suspended coordinator: got %v, expected the suspension", readinessError)
		}
		s.WaitForOutput("token resume --dir cluster --timeout 2s", "of clinician local/valid")
		s.WaitForOutput("site status"+fixtureSiteFlag, "have both gone back in time")
		s.Run("site enable --limit 100000" + fixtureSiteFlag)
		cluster := s.WaitForCluster(up)
		requireQueries(s, cluster, expected)
		s.FetchBody(cluster.ListAPIURLs()[0]+"/v1/session", expected.ValidToken, http.StatusUnauthorized)
		s.WaitForOutput("token auditor-reads --dir cluster", `"resumed_at"`)
	})
}

func TestStoredSiteBackupRestoresAfterTheMigration(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, expected *expectedState) {
		up, _ := s.StartClusterUp("")
		up.Stop(syscall.SIGTERM)
		s.Run("site restore site-backup.zip" + fixtureSiteFlag)
		_, cluster := s.StartClusterUp("")
		requireQueries(s, cluster, expected)
	})
}

func TestStoredAuthorityServes(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, _ *expectedState) {
		address := reserveAddress(s)
		require.NoError(s.T, config.EditNetwork(s.GetPath("authority/network.toml"), func(network *config.Network) error {
			network.AuthorityAddress = address
			return nil
		}))
		s.StartAuthority(address)
		loadCredentials := func(name string) *pki.Credentials {
			site, err := config.LoadSite(s.GetPath(name + "/node.toml"))
			require.NoError(s.T, err)
			credentials, err := pki.LoadCredentials(site.CredentialsDir)
			require.NoError(s.T, err)
			return credentials
		}
		enrolWithStoredToken(s, address)
		enrolSite(s, "added")
		added, enrolled := loadCredentials("added"), loadCredentials("enrolled")
		if added.CheckRevocation(loadCredentials("revoked").KeyPair().Leaf) == nil {
			s.T.Error("the revoked site is accepted")
		}
		require.NoError(s.T, added.CheckRevocation(enrolled.KeyPair().Leaf))

		s.Run("network revoke enrolled --dir authority")
		updater := authority.NewClient(address, transport.DialTCP, enrolled)
		defer updater.Close()
		if !harness.PollUntil(func() bool {
			_, err := updater.Update(s.T.Context(), s.GetPath("enrolled"))
			require.NoError(s.T, err)
			return enrolled.CheckRevocation(enrolled.KeyPair().Leaf) != nil
		}) {
			s.T.Error("the revocation did not reach the enrolled site")
		}
	})
}

func reserveAddress(s *harness.Shell) string {
	ports, release, err := localcluster.ReservePorts(1)
	require.NoError(s.T, err)
	s.T.Cleanup(release)
	return fmt.Sprint("127.0.0.1:", ports[0])
}

func enrolSite(s *harness.Shell, name string) {
	s.WriteFile(name+".token", s.Run("network add-site "+name+" --dir authority --region north"))
	s.Run("enrol --token-file " + name + ".token --dir " + name)
}

// enrolWithStoredToken changes only the token's address, because the authority has a new port.
func enrolWithStoredToken(s *harness.Shell, address string) {
	content, err := os.ReadFile(s.GetPath(invitationFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	block, _ := pem.Decode(content)
	var token map[string]any
	require.NoError(s.T, json.Unmarshal(block.Bytes, &token))
	token["address"] = address
	block.Bytes = require.Value(json.Marshal(token))
	s.WriteFile(invitationFileName, string(pem.EncodeToMemory(block)))
	s.Run("enrol --dir invited --token-file " + invitationFileName)
}
