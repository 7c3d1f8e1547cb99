package endtoend

import (
	"archive/zip"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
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
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	fixtureDirectory = "testdata/formats"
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
	Queries []savedQuery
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
}

type savedQuery struct{ ID, Flags, Answer, Packets string }

// exportCommands print stored data without changing it.
var exportCommands = []string{
	"site audit" + fixtureSiteFlag, catalogCommand, "token list --dir cluster", "token auditor-reads --dir cluster",
}

// forEachFixture runs test in a fresh copy of each fixture.
func forEachFixture(t *testing.T, test func(*shell, *expectedState)) {
	paths, err := filepath.Glob(filepath.Join(fixtureDirectory, "*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s holds no fixture: %v", fixtureDirectory, err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".zip"), func(t *testing.T) {
			s := newShell(t)
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			require.NoError(t, os.CopyFS(s.directory, archive))
			require.NoError(t, filepath.WalkDir(s.directory, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
			content, err := os.ReadFile(s.getPath(expectedFileName))
			require.NoError(t, err)
			var expected expectedState
			require.NoError(t, json.Unmarshal(content, &expected))
			test(s, &expected)
		})
	}
}

func (s *shell) fetchBody(url, token string, expectedStatus int) string {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, url, nil)
	require.NoError(s.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		s.t.Fatalf("GET %s returned %d, expected %d: %s %v", url, response.StatusCode, expectedStatus, body, err)
	}
	return string(body)
}

func (s *shell) readQuery(cluster *manifest.Manifest, id, flags string) savedQuery {
	s.t.Helper()
	url := cluster.ListAPIURLs()[0] + "/v1/queries/" + id
	return savedQuery{id, flags, s.fetchBody(url, cluster.Tokens.Clinician, http.StatusOK), s.fetchBody(url+"/packets", cluster.Tokens.Auditor, http.StatusOK)}
}

func (s *shell) readSpentPoints(cluster *manifest.Manifest) map[string]uint64 {
	s.t.Helper()
	points := map[string]uint64{}
	for _, site := range cluster.ListNodes(manifest.RoleSite) {
		var budget struct{ Spent uint64 }
		require.NoError(s.t, json.Unmarshal([]byte(s.fetchBody(site.AdminURL+"/v1/budget", "", http.StatusOK)), &budget))
		points[site.Name] = budget.Spent
	}
	return points
}

func (s *shell) requireEqual(description string, actual, expected any) {
	s.t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		s.t.Fatalf("%s is\n%+v\nexpected\n%+v", description, actual, expected)
	}
}

// requireQueries requires that the saved documents are unchanged and verify, and
// that the sites replay the same packets at no cost.
func (s *shell) requireQueries(cluster *manifest.Manifest, expected *expectedState) {
	s.t.Helper()
	spentPoints := s.readSpentPoints(cluster)
	for _, saved := range expected.Queries {
		s.requireEqual("query "+saved.ID, s.readQuery(cluster, saved.ID, saved.Flags), saved)
		s.run("verify " + saved.ID + " --cluster cluster")
		replayID := s.submitQuery(saved.Flags).QueryID
		var original, replayed client.Packets
		require.NoError(s.t, json.Unmarshal([]byte(saved.Packets), &original))
		require.NoError(s.t, json.Unmarshal([]byte(s.readQuery(cluster, replayID, saved.Flags).Packets), &replayed))
		for index := range replayed.Packets {
			if packet := &replayed.Packets[index]; original.Packets[0].Overlap == nil { // Method version 1 saved none of these.
				packet.Excess, packet.Overlap, packet.CombinationCourses = nil, nil, nil
			}
		}
		s.requireEqual("the replay of "+saved.ID, replayed.Packets, original.Packets)
	}
	s.requireEqual("the spent budget after replays", s.readSpentPoints(cluster), spentPoints)
}

// requireCatalog requires every saved catalog entry. A later vocabulary adds entries, under a new evidence version.
func (s *shell) requireCatalog(expected *expectedState) {
	s.t.Helper()
	listEntries := func(output string) (entries []string) {
		_, table, _ := strings.Cut(output, "\n")
		table, _, _ = strings.Cut(table, "A keyed table") // Its size follows the guard, which decides again at an import.
		for line := range strings.Lines(table) {
			entries = append(entries, strings.Join(strings.Fields(line), " "))
		}
		return entries
	}
	actual := listEntries(s.run(catalogCommand))
	for _, entry := range listEntries(expected.Outputs[catalogCommand]) {
		if !slices.Contains(actual, entry) {
			s.t.Errorf("the catalog lacks the entry %q", entry)
		}
	}
}

func TestStoredFormatsResume(t *testing.T) {
	forEachFixture(t, func(s *shell, expected *expectedState) {
		_, cluster := s.startClusterUp("")
		for commandLine, output := range expected.Outputs {
			if commandLine != catalogCommand {
				s.requireEqual("the output of "+commandLine, s.run(commandLine), output)
			}
		}
		s.requireCatalog(expected)
		for _, path := range require.Value(filepath.Glob(s.getPath("cluster/nodes/*/data/evidence/*"))) {
			if !encryption.IsEncrypted(require.Value(os.ReadFile(path))) {
				s.t.Errorf("%s is not encrypted", path)
			}
		}
		s.requireEqual("the spent budget", s.readSpentPoints(cluster), expected.SpentPoints)
		s.requireQueries(cluster, expected)
		s.requireRecords(expected)
		sessionURL := cluster.ListAPIURLs()[0] + "/v1/session"
		s.fetchBody(sessionURL, expected.ValidToken, http.StatusOK)
		s.fetchBody(sessionURL, expected.RevokedToken, http.StatusUnauthorized)
		s.fetchBody(sessionURL, expected.BlockedToken, http.StatusForbidden)
		output, err := s.newCommand("token reset-limit local/valid --dir cluster").CombinedOutput()
		if err != nil || !strings.Contains(string(output), fmt.Sprintf("Cleared %d profiles", expected.RequesterProfileCount)) {
			s.t.Errorf("reset-limit printed %q: %v", output, err)
		}

		// The next version builds on the stored guard history and settings.
		if report := s.run("site import cluster/cases/r01/" + fixtureSite + ".csv" + fixtureSiteFlag); !strings.Contains(report, " 0 corrected") || !strings.Contains(report, "no new data") {
			s.t.Errorf("an import of the same cases corrected patients:\n%s", report)
		}
		s.requireCatalog(expected)
	})
}

func TestStoredFormatsRestore(t *testing.T) {
	forEachFixture(t, func(s *shell, expected *expectedState) {
		for _, name := range []string{"store-0", "store-1", "store-2", "store-3", fixtureSite} {
			require.NoError(s.t, os.RemoveAll(s.getPath("cluster/nodes/"+name+"/data")))
		}
		s.run("store restore store-backup --config cluster/nodes/store-0/node.toml")
		s.run("store init --config cluster/nodes/store-1/node.toml")
		s.run("site restore site-backup.zip" + fixtureSiteFlag)
		auditCommand := "site audit" + fixtureSiteFlag
		addedRows, hasAllRows := strings.CutPrefix(s.run(auditCommand), expected.Outputs[auditCommand])
		if !hasAllRows || strings.Count(addedRows, "\n") != 1 || !strings.Contains(addedRows, "restored from a backup") {
			s.t.Fatalf("expected the saved audit rows and one gap row; the restored log has\n%s", addedRows)
		}

		up := s.start("cluster up --dir cluster")
		var readinessError error
		if !pollUntil(func() bool {
			// A resume can assign new ports, so the configuration is current only once the node runs.
			if !isRunning(manifest.Node{DataDir: s.getPath("cluster/nodes/r01-c0/data")}) {
				return false
			}
			coordinator := require.Value(config.LoadCoordinator(s.getPath("cluster/nodes/r01-c0/node.toml")))
			readinessError = node.ProbeReadiness(s.t.Context(), &http.Client{Timeout: time.Second}, "http://"+coordinator.AdminAddress)
			return readinessError != nil && strings.Contains(readinessError.Error(), "access is suspended")
		}) {
			s.t.Fatalf("/readyz of a suspended coordinator: got %v, expected the suspension", readinessError)
		}
		s.waitForOutput("token resume --dir cluster --timeout 2s", "of clinician local/valid")
		cluster := s.waitForCluster(up)
		s.requireQueries(cluster, expected)
		s.fetchBody(cluster.ListAPIURLs()[0]+"/v1/session", expected.ValidToken, http.StatusUnauthorized)
		s.waitForOutput("token auditor-reads --dir cluster", `"resumed_at"`)
	})
}

func TestStoredSiteBackupRestoresAfterTheMigration(t *testing.T) {
	forEachFixture(t, func(s *shell, expected *expectedState) {
		up, _ := s.startClusterUp("")
		up.stop(syscall.SIGTERM)
		s.run("site restore site-backup.zip" + fixtureSiteFlag)
		_, cluster := s.startClusterUp("")
		s.requireQueries(cluster, expected)
	})
}

func TestStoredAuthorityServes(t *testing.T) {
	forEachFixture(t, func(s *shell, _ *expectedState) {
		address := s.reserveAddress()
		require.NoError(s.t, config.EditNetwork(s.getPath("authority/network.toml"), func(network *config.Network) error {
			network.AuthorityAddress = address
			return nil
		}))
		s.startAuthority(address)
		loadCredentials := func(name string) *pki.Credentials {
			site, err := config.LoadSite(s.getPath(name + "/node.toml"))
			require.NoError(s.t, err)
			credentials, err := pki.LoadCredentials(site.CredentialsDir)
			require.NoError(s.t, err)
			return credentials
		}
		s.enrolWithStoredToken(address)
		s.enrolSite("added")
		added, enrolled := loadCredentials("added"), loadCredentials("enrolled")
		if added.CheckRevocation(loadCredentials("revoked").KeyPair().Leaf) == nil {
			s.t.Error("the revoked site is accepted")
		}
		require.NoError(s.t, added.CheckRevocation(enrolled.KeyPair().Leaf))

		s.run("network revoke enrolled --dir authority")
		updater := authority.NewClient(address, transport.DialTCP, enrolled)
		defer updater.Close()
		if !pollUntil(func() bool {
			_, err := updater.Update(s.t.Context(), s.getPath("enrolled"))
			require.NoError(s.t, err)
			return enrolled.CheckRevocation(enrolled.KeyPair().Leaf) != nil
		}) {
			s.t.Error("the revocation did not reach the enrolled site")
		}
	})
}

func (s *shell) reserveAddress() string {
	ports, release, err := localcluster.ReservePorts(1)
	require.NoError(s.t, err)
	s.t.Cleanup(release)
	return fmt.Sprint("127.0.0.1:", ports[0])
}

func (s *shell) enrolSite(name string) {
	s.writeFile(name+".token", s.run("network add-site "+name+" --dir authority --region north"))
	s.run("enrol --token-file " + name + ".token --dir " + name)
}

// enrolWithStoredToken changes only the token's address, because the authority has a new port.
func (s *shell) enrolWithStoredToken(address string) {
	content, err := os.ReadFile(s.getPath(invitationFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	block, _ := pem.Decode(content)
	var token map[string]any
	require.NoError(s.t, json.Unmarshal(block.Bytes, &token))
	token["address"] = address
	block.Bytes = require.Value(json.Marshal(token))
	s.writeFile(invitationFileName, string(pem.EncodeToMemory(block)))
	s.run("enrol --dir invited --token-file " + invitationFileName)
}
