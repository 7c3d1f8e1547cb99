package endtoend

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
	s := newShell(t)
	s.createAuthorityFixture()
	content, err := json.MarshalIndent(s.createClusterFixture(), "", " ")
	require.NoError(t, err)
	s.writeFile(expectedFileName, string(content))
	// Process logs hold paths of this machine.
	for _, pattern := range []string{"*.log", "*.token", "cluster/nodes/*/node.log"} {
		paths, _ := filepath.Glob(s.getPath(pattern))
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	require.NoError(t, os.MkdirAll(fixtureDirectory, 0o755))
	file, err := os.OpenFile(filepath.Join(fixtureDirectory, *newFixtureName+".zip"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(s.directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

func (s *shell) createAuthorityFixture() {
	address := s.reserveAddress()
	s.run("network init test-only --dir authority --authority " + address)
	for _, name := range []string{"store-0", "store-1", "store-2"} {
		s.run("network add-store " + name + " --dir authority --region north --address " + name + ".invalid:7200")
	}
	s.run("network add-coordinator north-c0 --dir authority --region north --address north-c0.invalid:7100 --api-url https://north-c0.invalid")
	defer s.startAuthority(address).stop(syscall.SIGTERM)
	s.enrolSite("enrolled")
	s.enrolSite("revoked")
	s.run("network revoke revoked --dir authority")
	s.removeCertificateExpiry("authority/root.pem", "authority", "enrolled", "revoked")
	s.writeFile(invitationFileName, s.run("network add-site invited --dir authority --region north --valid-for 2000000h"))
}

func (s *shell) createClusterFixture() *expectedState {
	up, cluster := s.startClusterUp("--sites 4 --regions 1 --max-cases 1000 --stores 3")
	expected := &expectedState{Outputs: map[string]string{}}
	issueToken := func(subject string) string {
		return strings.TrimSpace(s.run("token issue --dir cluster --hospital local --subject " + subject))
	}
	expected.RevokedToken = issueToken("revoked")
	_, firstRow, _ := strings.Cut(s.run("token list --dir cluster"), "\n")
	s.run("token revoke --dir cluster " + strings.Fields(firstRow)[0])
	expected.ValidToken, expected.BlockedToken = issueToken("valid"), issueToken("blocked")
	s.run("token block local/blocked --dir cluster")
	lesseeToken := issueToken("lessee")
	s.removeIssuedTokenExpiry()

	s.run("query --cluster cluster --biomarker TP53")
	addedStore := s.changeDefinitionAndMembers()
	cases, err := os.ReadFile(s.getPath("cluster/cases/r01/" + fixtureSite + ".csv"))
	require.NoError(s.t, err)
	patientID, _, _ := strings.Cut(strings.Split(string(cases), "\n")[1], ",")
	s.run("site withdraw " + patientID + fixtureSiteFlag)
	s.run("site floor 4" + fixtureSiteFlag)
	s.run("site budget --limit 5000" + fixtureSiteFlag)
	s.run("site noise 1 --config cluster/nodes/r01-s002/node.toml")

	s.writeFile("valid.token", expected.ValidToken)
	for _, query := range []savedQuery{
		{ID: "gene", Flags: "--biomarker TP53"},
		{ID: "cancer-type", Flags: "--cancer-type LUAD"},
		{ID: "endpoint", Flags: "--cancer-type LUAD --endpoint alive_12m --prior-therapy platinum"},
		{ID: "rare", Flags: "--cancer-type LUAD --biomarker ALK:I1171N"},
		{ID: "narrow", Flags: "--cancer-type LUAD --biomarker EGFR:L858R --stage IV --line 2"},
	} {
		s.run("query --token-file valid.token --url " + cluster.ListAPIURLs()[0] + " --query-id " + query.ID + " " + query.Flags)
		s.run("query --cluster cluster " + query.Flags) // adds replay rows to the audit logs
		expected.Queries = append(expected.Queries, s.readQuery(cluster, query.ID, query.Flags))
	}
	expected.RequesterProfileCount = len(expected.Queries) - 1 // Two differ only in what is not counted.
	for _, status := range []string{`"suggestion"`, `"insufficient_evidence"`} {
		if !slices.ContainsFunc(expected.Queries, func(query savedQuery) bool { return strings.Contains(query.Answer, status) }) {
			s.t.Fatalf("no answer of the fixture has the status %s", status)
		}
	}
	s.recordTimingsAndLease(cluster, lesseeToken)

	// After a restart every store node holds every write, in tables as well as in its log.
	up.stop(syscall.SIGTERM)
	addedStore.stop(syscall.SIGTERM)
	require.NoError(s.t, os.RemoveAll(s.getPath("cluster/nodes/store-2")))
	up, cluster = s.startClusterUp("")
	expected.RecordOutputs = map[string]string{explainCommand: s.run(explainCommand), recentCommand: s.run(recentCommand)}
	s.run("store backup store-backup --config cluster/nodes/store-0/node.toml")
	s.run("site backup site-backup.zip" + fixtureSiteFlag)
	for _, commandLine := range exportCommands {
		expected.Outputs[commandLine] = s.run(commandLine)
	}
	expected.SpentPoints = s.readSpentPoints(cluster)
	up.stop(syscall.SIGTERM)

	s.removeCertificateExpiry("cluster/root.pem", "cluster")
	records, err := auth.LoadTokenFile(s.getPath("cluster/tokens.json"))
	require.NoError(s.t, err)
	for index := range records {
		records[index].ExpiresAt = validityEnd
	}
	require.NoError(s.t, auth.WriteTokenFile(s.getPath("cluster/tokens.json"), records))
	return expected
}

// removeIssuedTokenExpiry rewrites the running cluster's token registry, because `token issue` grants at most a year.
func (s *shell) removeIssuedTokenExpiry() {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	endpoint := &transport.Endpoint{Credentials: require.Value(pki.LoadCredentials(s.getPath("cluster/operator"))), Logger: slog.New(slog.DiscardHandler)}
	store := storeclient.New(ctx, endpoint, require.Value(config.LoadStorePeers(s.getPath("cluster/network.toml"))))
	for _, key := range require.Value(store.ListRegisters(ctx, kv.DirectoryPrefix+"tokens")) {
		require.Value(kv.UpdateRegister(ctx, store, key, func(data []byte) ([]byte, error) {
			var registry auth.Registry
			require.NoError(s.t, json.Unmarshal(data, &registry))
			for index := range registry.Tokens {
				registry.Tokens[index].ExpiresAt = validityEnd
			}
			return json.Marshal(registry)
		}))
	}
}

// removeCertificateExpiry signs each certificate under directories again with the key in rootFile, and changes only its validity.
func (s *shell) removeCertificateExpiry(rootFile string, directories ...string) {
	root, err := tls.LoadX509KeyPair(s.getPath(rootFile), s.getPath(rootFile))
	require.NoError(s.t, err)
	// Each certificate is signed once, so that the copies of the root stay equal.
	replacements := map[string][]byte{}
	replaceCertificate := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".pem" || filepath.Base(path) == pki.RevocationsFileName {
			return err
		}
		certificate, err := pki.ReadCertificate(path)
		require.NoError(s.t, err)
		original := pki.EncodeCertificate(certificate)
		if replacements[string(original)] == nil {
			certificate.NotBefore, certificate.NotAfter = validityStart, validityEnd
			signed, err := x509.CreateCertificate(rand.Reader, certificate, root.Leaf, certificate.PublicKey, root.PrivateKey)
			require.NoError(s.t, err)
			replacements[string(original)] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
		}
		content, err := os.ReadFile(path)
		require.NoError(s.t, err)
		return os.WriteFile(path, bytes.Replace(content, original, replacements[string(original)], 1), 0o600)
	}
	for _, directory := range directories {
		require.NoError(s.t, filepath.WalkDir(s.getPath(directory), replaceCertificate))
	}
}
