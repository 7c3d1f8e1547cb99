package formats

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

var newFixtureName = flag.String("new-fixture", "", "`name` of the fixture that TestWriteFormatFixture adds to "+fixtureDirectory)

// Certificates and tokens of a fixture are valid between these times. The end is RFC 5280's value for no expiry.
var (
	validityStart = time.Unix(0, 0)
	validityEnd   = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// TestWriteFormatFixture stores what this build writes in each format.
func TestWriteFormatFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("-new-fixture is not set")
	}
	s := harness.NewShell(t)
	createAuthorityFixture(s)
	expected := createClusterFixture(s)
	expected.Recovered = createRecoveredFixture(newRecoveredShell(s))
	content, err := json.MarshalIndent(expected, "", " ")
	require.NoError(t, err)
	s.WriteFile(expectedFileName, string(content))
	// Process logs hold paths of this machine, and site-backup.zip has the format of a refresh's backup.
	for _, pattern := range []string{"*.log", "*.token", "cluster/nodes/*/node.log", "cluster/nodes/*/backups/*"} {
		paths, _ := filepath.Glob(s.GetPath(pattern))
		recoveredPaths, _ := filepath.Glob(s.GetPath(recoveredDirectory + "/" + pattern))
		for _, path := range append(paths, recoveredPaths...) {
			require.NoError(t, os.Remove(path))
		}
	}
	require.NoError(t, os.MkdirAll(fixtureDirectory, 0o755))
	file, err := os.OpenFile(filepath.Join(fixtureDirectory, *newFixtureName+".zip"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(s.Directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

func createAuthorityFixture(s *harness.Shell) {
	address := reserveAddress(s)
	s.Run("network init test-only --dir authority --authority " + address)
	for _, name := range []string{"store-0", "store-1", "store-2"} {
		s.Run("network add-store " + name + " --dir authority --region north --address " + name + ".invalid:7200")
	}
	s.Run("network add-coordinator north-c0 --dir authority --region north --address north-c0.invalid:7100 --api-url https://north-c0.invalid")
	defer s.StartAuthority(address).Stop(syscall.SIGTERM)
	enrolSite(s, "enrolled")
	enrolSite(s, "revoked")
	s.Run("network revoke revoked --dir authority")
	removeCertificateExpiry(s, "authority/root.pem", "authority", "enrolled", "revoked")
	s.WriteFile(invitationFileName, s.Run("network add-site invited --dir authority --region north --valid-for 2000000h"))
}

func createClusterFixture(s *harness.Shell) *expectedState {
	up, cluster := s.StartClusterUp("--sites 4 --regions 1 --max-cases 400 --stores 3")
	expected := &expectedState{NetworkVersion: require.Value(config.LoadNetwork(s.GetPath("cluster/network.toml"))).NetworkVersion, Outputs: map[string]string{}}
	issueToken := func(subject string) string {
		return strings.TrimSpace(s.Run("token issue --dir cluster --hospital local --subject " + subject))
	}
	expected.RevokedToken = issueToken("revoked")
	_, firstRow, _ := strings.Cut(s.Run("token list --dir cluster"), "\n")
	s.Run("token revoke --dir cluster " + strings.Fields(firstRow)[0])
	expected.ValidToken, expected.BlockedToken = issueToken("valid"), issueToken("blocked")
	s.Run("token block local/blocked --dir cluster")
	issueToken("unblocked")
	s.Run("token block " + unblockedRequester + " --dir cluster")
	s.Run("token unblock " + unblockedRequester + " --dir cluster")
	s.WriteFile("denied.token", issueToken("denied"))
	lesseeToken := issueToken("Lessee") // The index of recent answers folds the letter case.
	removeIssuedTokenExpiry(s)

	s.Run("query --cluster cluster --biomarker TP53")
	addedStore := changeDefinitionAndMembers(s)
	patientID, _, _ := strings.Cut(strings.Split(readCases(s, fixtureSite), "\n")[1], ",")
	s.Run("site withdraw " + patientID + fixtureSiteFlag)
	s.Run("site floor 4" + fixtureSiteFlag)
	s.Run("site budget --limit 5000 --yearly-allowance 300" + fixtureSiteFlag)
	s.Run("site deny local/denied" + fixtureSiteFlag)
	s.Run("query --biomarker TP53 --token-file denied.token --cluster cluster") // adds a refusal to the audit log
	s.Run("site noise 1" + formatSiteFlag("r01-s002"))
	importLaterExports(s)
	// The killed coordinator must hold no lease of ValidToken, which would count as further profiles once it has expired.
	recordTimingsAndLease(s, cluster, lesseeToken)

	s.WriteFile("valid.token", expected.ValidToken)
	for _, query := range []harness.SavedQuery{
		{ID: "gene", Flags: "--biomarker TP53"},
		{ID: "cancer-type", Flags: "--cancer-type LUAD"},
		{ID: "endpoint", Flags: "--cancer-type LUAD --endpoint alive_12m --prior-therapy platinum"},
		{ID: "rare", Flags: "--cancer-type LUAD --biomarker ALK:I1171N"},
		{ID: "narrow", Flags: "--cancer-type LUAD --biomarker EGFR:L858R --stage IV --line 2"},
		{ID: "blocks", Flags: "--cancer-type LUNG"},
		{ID: "regimens", Flags: "--cancer-type LUAD --therapy-level regimen"},
		{ID: "defined-regimens", Flags: "--cancer-type " + withheldCancerType + " --therapy-level regimen"},
		{ID: "after", Flags: "--cancer-type LUAD --therapy-level regimen --after platinum"},
		{ID: "ecog", Flags: "--cancer-type LUAD --ecog 1"},
		{ID: "withheld", Flags: "--cancer-type " + withheldCancerType},
	} {
		s.Run("query --token-file valid.token --url " + cluster.ListAPIURLs()[0] + " --query-id " + query.ID + " " + query.Flags)
		s.Run("query --cluster cluster " + query.Flags) // adds replay rows to the audit logs
		expected.Queries = append(expected.Queries, s.ReadQuery(cluster, query.ID, query.Flags))
	}
	expected.RequesterProfileCount = len(expected.Queries) - 3 // The endpoint, prior therapies and the level make no further profile.
	addCompletedFollowUp(s, cluster, expected)
	addStaleReplay(s, cluster, expected)
	for _, text := range []string{`"suggestion"`, `"insufficient_evidence"`, `"blocks":[{`, `"withheld":[{`, `"drugs":["`, `"unsent_bound"`, `"unpaid_sections"`, `"` + definedRegimen + `"`} {
		if !slices.ContainsFunc(expected.Queries, func(query harness.SavedQuery) bool { return strings.Contains(query.Answer+query.Packets, text) }) {
			s.T.Fatalf("no document of the fixture contains %s", text)
		}
	}

	// After a restart every store node holds every write, in tables as well as in its log.
	up.Stop(syscall.SIGTERM)
	addedStore.Stop(syscall.SIGTERM)
	require.NoError(s.T, os.RemoveAll(s.GetPath("cluster/nodes/store-2")))
	up, cluster = s.StartClusterUp("")
	expected.RecordOutputs = map[string]string{explainCommand: s.Run(explainCommand), recentCommand: s.Run(recentCommand)}
	expected.SpentPoints, expected.SiteStatuses = readSpentPoints(s, cluster), readSiteStatuses(s, cluster)
	addPendingFollowUp(s, cluster, expected)
	s.Run("store backup store-backup --config cluster/nodes/store-0/node.toml")
	s.Run("site backup site-backup.zip" + fixtureSiteFlag)
	for _, commandLine := range exportCommands {
		expected.Outputs[commandLine] = s.Run(commandLine)
	}
	up.Stop(syscall.SIGTERM)
	removeClusterExpiry(s)
	return expected
}

// removeClusterExpiry rewrites the certificates and the token file of a stopped cluster.
func removeClusterExpiry(s *harness.Shell) {
	removeCertificateExpiry(s, "cluster/root.pem", "cluster")
	records, err := auth.LoadTokenFile(s.GetPath("cluster/tokens.json"))
	require.NoError(s.T, err)
	for index := range records {
		records[index].ExpiresAt = validityEnd
	}
	require.NoError(s.T, auth.WriteTokenFile(s.GetPath("cluster/tokens.json"), records))
}

// connectToStore returns an operator's client of the running cluster's store, which lasts as long as ctx.
func connectToStore(ctx context.Context, s *harness.Shell) kv.Client {
	endpoint := &transport.Endpoint{Credentials: require.Value(pki.LoadCredentials(s.GetPath("cluster/operator"))), Logger: slog.New(slog.DiscardHandler)}
	return storeclient.New(ctx, endpoint, require.Value(config.LoadStorePeers(s.GetPath("cluster/network.toml"))))
}

// removeIssuedTokenExpiry rewrites the running cluster's token registry, because `token issue` grants at most a year.
func removeIssuedTokenExpiry(s *harness.Shell) {
	ctx, cancel := context.WithTimeout(s.T.Context(), time.Minute)
	defer cancel()
	store := connectToStore(ctx, s)
	for _, key := range require.Value(store.ListRegisters(ctx, kv.DirectoryPrefix+"tokens")) {
		require.Value(kv.UpdateRegister(ctx, store, key, func(data []byte) ([]byte, error) {
			var registry auth.Registry
			require.NoError(s.T, json.Unmarshal(data, &registry))
			for index := range registry.Tokens {
				registry.Tokens[index].ExpiresAt = validityEnd
			}
			return json.Marshal(registry)
		}))
	}
}

// removeCertificateExpiry signs each certificate under directories again with the key in rootFile, and changes only its validity.
func removeCertificateExpiry(s *harness.Shell, rootFile string, directories ...string) {
	root, err := tls.LoadX509KeyPair(s.GetPath(rootFile), s.GetPath(rootFile))
	require.NoError(s.T, err)
	// Each certificate is signed once, so that the copies of the root stay equal.
	replacements := map[string][]byte{}
	replaceCertificate := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".pem" || filepath.Base(path) == pki.RevocationsFileName {
			return err
		}
		certificate, err := pki.ReadCertificate(path)
		require.NoError(s.T, err)
		original := pki.EncodeCertificate(certificate)
		if replacements[string(original)] == nil {
			certificate.NotBefore, certificate.NotAfter = validityStart, validityEnd
			signed, err := x509.CreateCertificate(rand.Reader, certificate, root.Leaf, certificate.PublicKey, root.PrivateKey)
			require.NoError(s.T, err)
			replacements[string(original)] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
		}
		content, err := os.ReadFile(path)
		require.NoError(s.T, err)
		return os.WriteFile(path, bytes.Replace(content, original, replacements[string(original)], 1), 0o600)
	}
	for _, directory := range directories {
		require.NoError(s.T, filepath.WalkDir(s.GetPath(directory), replaceCertificate))
	}
}
