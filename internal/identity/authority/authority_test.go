package authority

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/proxy/proxytest"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

type fixture struct {
	*Directory
	t       *testing.T
	address string
}

// newEmptyFixture serves a network without nodes.
func newEmptyFixture(t *testing.T) *fixture {
	listener, path := require.Value(net.Listen("tcp", "127.0.0.1:0")), t.TempDir()
	network := config.Network{Name: "pool", AuthorityAddress: listener.Addr().String()}
	network.TherapiesFile = filepath.Join(t.TempDir(), "mine.txt")
	require.NoError(t, os.WriteFile(network.TherapiesFile, []byte("gemcitabine\ncisplatin\n"), 0o600))
	require.NoError(t, Create(path, network, time.Hour))
	require.ErrorContains(t, Create(path, network, time.Hour), "already holds")
	f := &fixture{Directory: require.Value(Open(path)), t: t, address: network.AuthorityAddress}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- f.Serve(ctx, listener, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { cancel(); require.NoError(t, <-done) })
	return f
}

func newFixture(t *testing.T) *fixture {
	f := newEmptyFixture(t)
	f.addCoordinator("north-c0", "north")
	f.addStores()
	return f
}

func (f *fixture) addStores() {
	for index := range 3 {
		identity := transport.Identity{Role: transport.RoleStore, Name: fmt.Sprint("store-", index), Region: "north"}
		require.Value(f.AddMember(NewMember{Identity: identity, Address: identity.Name + ".invalid:7200"}, time.Hour))
	}
}

func (f *fixture) addCoordinator(name, region string) []byte {
	identity := transport.Identity{Role: transport.RoleCoordinator, Name: name, Region: region}
	return require.Value(f.AddMember(NewMember{Identity: identity, Address: name + ".invalid:7100", APIURL: "https://" + name + ".invalid"}, time.Hour))
}

func (f *fixture) addSite(name, region string) ([]byte, error) {
	return f.AddMember(NewMember{Identity: transport.Identity{Role: transport.RoleSite, Name: name, Region: region}}, time.Hour)
}

func (f *fixture) enrol(token []byte, directory string) (*Enrolment, error) {
	return Enrol(f.t.Context(), EnrolOptions{Token: token, Directory: directory, AdminAddress: "127.0.0.1:0"})
}

// connect enrols a node and returns its client and directory.
func (f *fixture) connect(token []byte) (*Client, string) {
	directory := f.t.TempDir()
	require.Value(f.enrol(token, directory))
	client := NewClient(f.address, transport.DialTCP, require.Value(pki.LoadCredentials(filepath.Join(directory, credentialsDirName))))
	f.t.Cleanup(client.Close)
	return client, directory
}

// updateUntil repeats an update while the service may still hand out an older snapshot.
func (f *fixture) updateUntil(client *Client, directory string, isDone func(changedNames []string) bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(require.Value(client.Update(f.t.Context(), directory))); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatal("the update did not arrive")
		}
	}
}

func TestEnrolWritesAUsableSiteThroughAProxy(t *testing.T) {
	f, proxy, directory := newFixture(t), proxytest.Start(t), t.TempDir()
	pasted := "Dear colleague,\r\n" + strings.ReplaceAll(string(require.Value(f.addSite("st-mary", "north"))), "\n", "\r\n") + "Regards\r\n"
	enrolment := require.Value(Enrol(t.Context(), EnrolOptions{Token: []byte(pasted), Directory: directory, AdminAddress: "127.0.0.1:0", ProxyURL: proxy.URL}))
	site := require.Value(config.LoadSite(enrolment.ConfigFile))
	expected := transport.Identity{Role: transport.RoleSite, Name: "st-mary", Region: "north"}
	if identity := require.Value(pki.LoadCredentials(site.CredentialsDir)).Identity(); identity != expected || site.Region != "north" {
		t.Errorf("identity = %+v in region %q", identity, site.Region)
	}
	if site.StartEnabled || site.ProxyURL != proxy.URL || proxy.TunnelCount.Load() != 1 {
		t.Errorf("site = %+v after %d tunnels", site, proxy.TunnelCount.Load())
	}
	if mode := require.Value(os.Stat(enrolment.ConfigFile)).Mode().Perm(); mode != 0o600 {
		t.Errorf("the file with the proxy password has mode %o", mode)
	}
	require.Value(site.ReadSecret())
	if therapies := require.Value(require.Value(config.LoadNetwork(site.NetworkFile)).Definition()).Therapies; len(therapies) != 2 {
		t.Errorf("therapies = %v", therapies)
	}
}

func TestEnrolConfiguresServers(t *testing.T) {
	f := newFixture(t)
	coordinator := require.Value(config.LoadCoordinator(require.Value(f.enrol(f.addCoordinator("south-c0", "south"), t.TempDir())).ConfigFile))
	if coordinator.ListenAddress != ":7100" || coordinator.APIAddress != ":443" {
		t.Errorf("coordinator = %+v", coordinator)
	}
	require.NoError(t, require.Value(pki.LoadCredentials(coordinator.CredentialsDir)).KeyPair().Leaf.VerifyHostname("south-c0.invalid"))
	network := require.Value(config.LoadNetwork(coordinator.NetworkFile))
	if network.FindRegion("north").BackupRegion != "south" || network.FindRegion("south").BackupRegion != "north" {
		t.Errorf("regions = %+v", network.Regions)
	}
	store := require.Value(config.LoadStore(require.Value(f.enrol(require.Value(f.Invite("store-1", time.Hour)), t.TempDir())).ConfigFile))
	if store.ListenAddress != ":7200" {
		t.Errorf("store = %+v", store)
	}
}

func TestTokenWorksOnce(t *testing.T) {
	f := newFixture(t)
	token := require.Value(f.addSite("st-mary", "north"))
	var successCount atomic.Int32
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			if _, err := f.enrol(token, t.TempDir()); err == nil {
				successCount.Add(1)
			} else if !strings.Contains(err.Error(), "already used") {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if successCount.Load() != 1 {
		t.Errorf("%d enrolments succeeded", successCount.Load())
	}
	parsed, _, _ := parseToken(token)
	if bytes.Contains(require.Value(os.ReadFile(filepath.Join(f.path, registryFileName))), []byte(parsed.Secret)) {
		t.Error("the registry holds the token's secret")
	}
}

func TestUnusableTokensAreRefused(t *testing.T) {
	f := newFixture(t)
	replaced := require.Value(f.addSite("st-mary", "north"))
	expired := require.Value(f.Invite("st-mary", time.Nanosecond))
	revoked := require.Value(f.addSite("st-luke", "north"))
	require.NoError(t, f.Revoke("st-luke"))
	for _, test := range []struct {
		token    []byte
		expected string
	}{{replaced, "withdrawn"}, {revoked, "withdrawn"}, {expired, "expired"}, {expired[:200], "BEGIN ONCOPOOL"}} {
		_, err := f.enrol(test.token, t.TempDir())
		require.ErrorContains(t, err, test.expected)
	}
}

func TestFailedEnrolmentKeepsTheToken(t *testing.T) {
	f := newEmptyFixture(t)
	token, directory := f.addCoordinator("north-c0", "north"), t.TempDir()
	_, err := f.enrol(token, directory)
	require.ErrorContains(t, err, "lists 0 store nodes")
	f.addStores()
	_, otherDirectory := f.connect(require.Value(f.addSite("st-mary", "north")))
	_, err = f.enrol(token, otherDirectory)
	require.ErrorContains(t, err, "belongs to st-mary")
	_, err = Enrol(t.Context(), EnrolOptions{Token: token, Directory: directory, AdminAddress: "9464"})
	require.ErrorContains(t, err, "admin_address")
	require.Value(f.enrol(token, directory))
}

func TestInvalidMembersChangeNothing(t *testing.T) {
	f := newFixture(t)
	for _, test := range [][3]string{
		{"Store-0", "north", "is taken"}, {"authority", "north", "is taken"}, {"st mary", "north", "must be 1 to 64"}, {"st-mary", "west", "has no coordinator"},
	} {
		_, err := f.addSite(test[0], test[1])
		require.ErrorContains(t, err, test[2])
	}
	require.ErrorContains(t, f.Remove("north-c0", nil, nil), "last coordinator")
	require.ErrorContains(t, f.Remove("store-0", nil, func() error { return errors.New("is a store node in use") }), "is a store node")
	require.ErrorContains(t, f.Revoke("nobody"), `no node named "nobody"`)
	if members := require.Value(f.ListMembers()); len(members) != 4 || !strings.HasPrefix(members[0].DescribeState(), "invited") {
		t.Errorf("members = %+v", members)
	}
}

func TestRenewalAndRevocation(t *testing.T) {
	f := newFixture(t)
	site, siteDirectory := f.connect(require.Value(f.addSite("st-mary", "north")))
	coordinator, coordinatorDirectory := f.connect(f.addCoordinator("north-c1", "north"))
	require.ErrorContains(t, site.Renew(t.Context()), "the next renewal is possible at")
	require.NoError(t, f.updateMember("st-mary", func(_ *registry, member *Member) error {
		member.IssuedAt = member.IssuedAt.Add(-time.Hour)
		return nil
	}))
	first := site.credentials.KeyPair().Leaf
	require.NoError(t, site.Renew(t.Context()))
	renewed := require.Value(pki.LoadCredentials(filepath.Join(siteDirectory, credentialsDirName))).KeyPair().Leaf
	if bytes.Equal(renewed.RawSubjectPublicKeyInfo, first.RawSubjectPublicKeyInfo) {
		t.Error("the renewal kept the key")
	}

	require.NoError(t, f.Revoke("st-mary"))
	require.ErrorContains(t, site.Renew(t.Context()), "revoked")
	require.ErrorContains(t, require.Value(pki.LoadCredentials(filepath.Join(f.path, OperatorDirName))).CheckRevocation(renewed), "revoked")
	f.addCoordinator("north-c2", "north")
	f.updateUntil(coordinator, coordinatorDirectory, func(names []string) bool { return slices.Contains(names, config.NetworkFileName) })
	if coordinator.credentials.CheckRevocation(first) == nil || coordinator.credentials.CheckRevocation(renewed) == nil {
		t.Error("a certificate of the revoked site is still accepted")
	}
	if names := require.Value(site.Update(t.Context(), siteDirectory)); len(names) != 0 || !errors.Is(site.credentials.CheckRevocation(renewed), pki.ErrRevoked) {
		t.Errorf("the revoked site received %v, or not its revocation", names)
	}
}

func TestSecondEnrolmentRevokesTheFirstAndKeepsTheSecret(t *testing.T) {
	f := newFixture(t)
	site, directory := f.connect(require.Value(f.addSite("st-mary", "north")))
	secretFile := filepath.Join(directory, credentialsDirName, config.SecretFileName)
	secret, first := require.Value(os.ReadFile(secretFile)), site.credentials.KeyPair().Leaf
	require.Value(f.enrol(require.Value(f.Invite("st-mary", time.Hour)), directory))
	require.NoError(t, site.credentials.Reload())
	f.updateUntil(site, directory, func([]string) bool { return site.credentials.CheckRevocation(first) != nil })
	require.NoError(t, site.credentials.CheckRevocation(site.credentials.KeyPair().Leaf))
	if !bytes.Equal(secret, require.Value(os.ReadFile(secretFile))) {
		t.Error("the site's secret changed")
	}
}

func TestHandEditsOfTheNetworkFile(t *testing.T) {
	f := newFixture(t)
	editNetwork := func(change func(*config.Network)) {
		require.NoError(t, config.EditNetwork(f.GetNetworkFile(), func(network *config.Network) error { change(network); return nil }))
	}
	editNetwork(func(network *config.Network) {
		network.OIDCIssuers = []config.OIDCIssuer{{
			Name: "idp", URL: "https://idp.invalid", Hospital: "st-mary", ClientID: "pool", ClientSecretFile: "idp.secret", ClinicianGroups: []string{"oncology"},
		}}
	})
	_, directory := f.connect(f.addCoordinator("north-c1", "north"))
	network := require.Value(config.LoadNetwork(filepath.Join(directory, config.NetworkFileName)))
	if path := network.OIDCIssuers[0].ClientSecretFile; path != filepath.Join(directory, "idp.secret") {
		t.Errorf("client_secret_file = %q; expected it to stay relative", path)
	}

	require.NoError(t, os.WriteFile(filepath.Join(f.path, "other.txt"), []byte("gemcitabine\n"), 0o600))
	editNetwork(func(network *config.Network) { network.TherapiesFile = "other.txt" })
	_, err := f.enrol(require.Value(f.addSite("st-mary", "north")), t.TempDir())
	require.ErrorContains(t, err, "must be stored as")
}

func TestUpdateNeedsACertificate(t *testing.T) {
	f := newFixture(t)
	client := newClient(f.address, transport.DialTCP, pki.NewClientTLSConfig(pki.NewPool(f.root.Certificate), serviceName))
	defer client.Close()
	require.ErrorContains(t, client.post(t.Context(), updatePath, updateRequest{}, &update{}), "client certificate is required")
	require.ErrorContains(t, client.post(t.Context(), enrolPath, certificateRequest{CSR: []byte("x")}, &update{}), "invalid csr")
	require.ErrorContains(t, client.post(t.Context(), enrolPath, certificateRequest{CSR: make([]byte, maxRequestBytes)}, &update{}), "too large")
}

func FuzzParseToken(f *testing.F) {
	f.Add([]byte("-----BEGIN " + tokenBlockType + "-----\neyJ2ZXJzaW9uIjoxfQ==\n-----END " + tokenBlockType + "-----\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if token, root, err := parseToken(text); err == nil && (token.Version != tokenFormatVersion || root == nil) {
			t.Errorf("accepted %+v", token)
		}
	})
}

func TestRestoredAuthorityRevokesLaterEnrolments(t *testing.T) {
	f := newFixture(t)
	registryPath := filepath.Join(f.path, registryFileName)
	coordinator, coordinatorDirectory := f.connect(f.addCoordinator("north-c1", "north"))
	for _, name := range []string{"invited-before-backup", "added-after-backup"} {
		backup := require.Value(os.ReadFile(registryPath))
		token := require.Value(f.addSite(name, "north"))
		if name == "invited-before-backup" {
			backup = require.Value(os.ReadFile(registryPath))
		}
		site, _ := f.connect(token)
		certificate := site.credentials.KeyPair().Leaf
		require.NoError(t, os.WriteFile(registryPath, backup, 0o600))
		time.Sleep(10 * time.Millisecond) // the revocation number has a resolution of 1 ms
		if name == "added-after-backup" {
			require.ErrorContains(t, f.Revoke(name), "add the node again")
			require.Value(f.addSite(name, "north"))
		}
		require.NoError(t, f.Revoke(name))
		f.updateUntil(coordinator, coordinatorDirectory, func([]string) bool { return coordinator.credentials.CheckRevocation(certificate) != nil })

		readmitted, _ := f.connect(require.Value(f.Invite(name, time.Hour)))
		newestNumber := require.Value(f.readRegistry()).RevocationNumber
		f.updateUntil(coordinator, coordinatorDirectory, func([]string) bool { return coordinator.credentials.GetRevocationNumber() == newestNumber })
		require.NoError(t, coordinator.credentials.CheckRevocation(readmitted.credentials.KeyPair().Leaf))
		require.NoError(t, coordinator.credentials.CheckRevocation(coordinator.credentials.KeyPair().Leaf))
	}
}

func TestCoordinatorIsPendingUntilItEnrols(t *testing.T) {
	f := newFixture(t)
	token := f.addCoordinator("north-c1", "north")
	isPending := func() bool {
		return require.Value(config.LoadNetwork(f.GetNetworkFile())).Regions[0].Coordinators[1].IsPending
	}
	wasPending := isPending()
	require.Value(f.enrol(token, t.TempDir()))
	if !wasPending || isPending() {
		t.Errorf("pending is %v before the enrolment and %v after it, expected true and false", wasPending, isPending())
	}
}

func TestInterruptedEnrolmentCanBeRepeatedUnlessRevoked(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	token := require.Value(f.addSite("st-mary", "north"))
	configFile := require.Value(f.enrol(token, directory)).ConfigFile
	require.NoError(t, errors.Join(os.Remove(configFile), os.Remove(filepath.Join(directory, config.NetworkFileName))))
	require.Value(f.enrol(token, directory))
	require.Value(config.LoadNetwork(require.Value(config.LoadSite(configFile)).NetworkFile))

	require.NoError(t, errors.Join(os.Remove(configFile), f.Revoke("st-mary")))
	_, err := f.enrol(token, directory)
	require.ErrorContains(t, err, "already used")
}

func TestFailedValidationIsRepeated(t *testing.T) {
	f := newFixture(t)
	failed := require.Value(f.readSnapshot(nil))
	failed.filesError = errors.New("too many open files")
	require.NoError(t, require.Value(f.readSnapshot(failed)).filesError)
}
