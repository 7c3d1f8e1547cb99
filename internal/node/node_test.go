package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/proxy/proxytest"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

const testTimeout = time.Minute

// runUntilCleanup runs a blocking function until the test ends.
func runUntilCleanup(t *testing.T, run func(context.Context) error) {
	done := make(chan error)
	go func() { done <- run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}

// testNetwork is a served authority with an enrolled coordinator and site.
type testNetwork struct {
	authority           *authority.Directory
	site, coordinator   *config.Node
	coordinatorListener net.Listener
	proxy               *proxytest.Proxy
}

func newTestNetwork(t *testing.T, certificateLifetime time.Duration) *testNetwork {
	listener, path := require.Value(net.Listen("tcp", "127.0.0.1:0")), t.TempDir()
	settings := config.Network{Name: "pool", AuthorityAddress: listener.Addr().String()}
	if err := authority.Create(path, settings, certificateLifetime); err != nil {
		t.Fatal(err)
	}
	network := &testNetwork{authority: require.Value(authority.Open(path)), coordinatorListener: require.Value(net.Listen("tcp", "127.0.0.1:0")), proxy: proxytest.Start(t)}
	t.Cleanup(func() { network.coordinatorListener.Close() })
	addMember := func(role transport.Role, name, address string) []byte {
		identity := transport.Identity{Role: role, Name: name, Region: "north"}
		return require.Value(network.authority.AddMember(authority.NewMember{Identity: identity, Address: address, APIURL: "https://c0.invalid"}, time.Hour))
	}
	for index := range 3 {
		addMember(transport.RoleStore, fmt.Sprint("s", index), fmt.Sprintf("s%d.invalid:1", index))
	}
	coordinatorToken, siteToken := addMember(transport.RoleCoordinator, "c0", network.coordinatorListener.Addr().String()), addMember(transport.RoleSite, "st-mary", "")
	runUntilCleanup(t, func(ctx context.Context) error {
		return network.authority.Serve(ctx, listener, slog.New(slog.DiscardHandler))
	})
	enrol := func(token []byte, proxyURL string) string {
		options := authority.EnrolOptions{Token: token, Directory: t.TempDir(), AdminAddress: "127.0.0.1:0", ProxyURL: proxyURL}
		return require.Value(authority.Enrol(t.Context(), options)).ConfigFile
	}
	network.coordinator = &require.Value(config.LoadCoordinator(enrol(coordinatorToken, ""))).Node
	network.site = &require.Value(config.LoadSite(enrol(siteToken, network.proxy.URL))).Node
	return network
}

// startNode runs a node whose role does nothing, and returns its runtime.
func startNode(t *testing.T, settings *config.Node, role transport.Role) Runtime {
	started := make(chan Runtime)
	runUntilCleanup(t, func(ctx context.Context) error {
		defer close(started)
		options := Options{Config: settings, Role: role, LogOutput: io.Discard, maintenanceInterval: 20 * time.Millisecond}
		return Run(ctx, options, func(ctx context.Context, runtime Runtime) error {
			started <- runtime
			<-ctx.Done()
			return nil
		})
	})
	runtime, isStarted := <-started
	if !isStarted {
		t.FailNow()
	}
	return runtime
}

func (n *testNetwork) startCoordinator(t *testing.T) Runtime {
	runtime := startNode(t, n.coordinator, transport.RoleCoordinator)
	runUntilCleanup(t, func(ctx context.Context) error { return runtime.Endpoint.Serve(ctx, n.coordinatorListener, nil) })
	return runtime
}

// newAdminClient returns a client that calls the admin handlers without a socket.
func newAdminClient(runtime Runtime) *http.Client {
	return &http.Client{Transport: handlerTransport{runtime.Admin}}
}

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func getAdminPage(runtime Runtime, path string) (int, string) {
	recorder := httptest.NewRecorder()
	runtime.Admin.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder.Code, recorder.Body.String()
}

func TestRunRefusesAWrongSetup(t *testing.T) {
	network := newTestNetwork(t, time.Hour)
	run := func(settings config.Node, role transport.Role) error {
		return Run(t.Context(), Options{Config: &settings, Role: role, LogOutput: io.Discard}, func(context.Context, Runtime) error { return nil })
	}
	withFaults, renamed := *network.site, *network.site
	withFaults.Faults, renamed.Name = &config.Faults{}, "st-luke"
	require.ErrorContains(t, run(withFaults, transport.RoleSite), "--allow-faults")
	require.ErrorContains(t, run(renamed, transport.RoleSite), "Name:st-mary")
	require.ErrorContains(t, run(*network.site, transport.RoleStore), "Role:site")

	if err := run(*network.site, transport.RoleSite); err != nil {
		t.Fatal(err)
	}
	if pid := FindLockHolder(network.site.DataDir, LockFileName); pid != 0 {
		t.Errorf("a released lock has the holder %d", pid)
	}
	startNode(t, network.site, transport.RoleSite)
	require.ErrorContains(t, run(*network.site, transport.RoleSite), fmt.Sprint("in use by process ", os.Getpid()))
}

func TestAdminEndpoints(t *testing.T) {
	runtime := startNode(t, newTestNetwork(t, time.Hour).site, transport.RoleSite)
	probe := func() error { return ProbeReadiness(t.Context(), newAdminClient(runtime), "http://node.invalid") }
	if err := probe(); err == nil || err.Error() != "starting" || errors.Is(err, ErrNeedsOperator) {
		t.Errorf("before a check is set: %v", err)
	}
	runtime.SetReadinessCheck(func() error { return fmt.Errorf("%w: import again", ErrNeedsOperator) })
	if err := probe(); !errors.Is(err, ErrNeedsOperator) || !strings.HasSuffix(err.Error(), "import again") {
		t.Errorf("with an operator error: %v", err)
	}
	runtime.SetReadinessCheck(func() error { return nil })
	if err := probe(); err != nil {
		t.Error(err)
	}
	for path, expected := range map[string]string{"/healthz": "ok", "/metrics": "\noncopool_ready 1\n", "/debug/pprof/": "goroutine"} {
		if status, body := getAdminPage(runtime, path); status != http.StatusOK || !strings.Contains(body, expected) {
			t.Errorf("%s: status %d without %q", path, status, expected)
		}
	}
}

func TestRevocationClosesOpenConnections(t *testing.T) {
	for _, revokedName := range []string{"st-mary", "c0"} {
		t.Run(revokedName, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t, time.Hour)
			runtimes := map[string]Runtime{"c0": network.startCoordinator(t), "st-mary": startNode(t, network.site, transport.RoleSite)}
			peer := transport.Peer{Name: "c0", Address: network.coordinatorListener.Addr().String()}
			conn := require.Value(runtimes["st-mary"].Endpoint.Connect(t.Context(), peer, nil))
			require.WaitUntil(t, testTimeout, "the connection works", func() bool { return conn.RoundTrip() > 0 })
			for _, result := range require.Value(CheckSiteConnectivity(t.Context(), network.site)) {
				if result.Err != nil {
					t.Errorf("%s: %v", result.Name, result.Err)
				}
			}
			// The enrolment, the connection above and the two checks.
			if count := network.proxy.TunnelCount.Load(); count < 4 {
				t.Errorf("only %d connections used the proxy", count)
			}

			if err := network.authority.Revoke(revokedName); err != nil {
				t.Fatal(err)
			}
			require.WaitUntil(t, testTimeout, "the connection is closed", func() bool { return conn.Err() != nil })
			require.WaitUntil(t, testTimeout, "the revoked node reports it", func() bool {
				_, body := getAdminPage(runtimes[revokedName], "/readyz")
				return strings.Contains(body, "revoked")
			})
			require.ErrorContains(t, checkPeer(t.Context(), runtimes["st-mary"].Endpoint, peer), "revoked")
		})
	}
}

func TestCertificateRenewsWhileConnected(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, 15*time.Second)
	first := require.Value(pki.LoadCredentials(network.coordinator.CredentialsDir)).KeyPair().Leaf
	coordinator, site := network.startCoordinator(t), startNode(t, network.site, transport.RoleSite)
	peer := transport.Peer{Name: "c0", Address: network.coordinatorListener.Addr().String()}
	conn := require.Value(site.Endpoint.Connect(t.Context(), peer, nil))
	require.WaitUntil(t, testTimeout, "the certificate is renewed", func() bool { return !coordinator.Credentials.KeyPair().Leaf.Equal(first) })
	if later := require.Value(site.Endpoint.Connect(t.Context(), peer, nil)); later.Certificate().Equal(first) || conn.Err() != nil {
		t.Errorf("a new connection saw the old certificate, or the open one failed: %v", conn.Err())
	}
}

func TestCertificateRenewsWhileSharedFilesFail(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, 15*time.Second)
	first := require.Value(pki.LoadCredentials(network.site.CredentialsDir)).KeyPair().Leaf
	withoutRegion := bytes.ReplaceAll(require.Value(os.ReadFile(network.site.NetworkFile)), []byte("north"), []byte("south"))
	require.NoError(t, durable.WriteFile(network.authority.GetNetworkFile(), withoutRegion, 0o600))
	site := startNode(t, network.site, transport.RoleSite)
	require.WaitUntil(t, testTimeout, "the certificate is renewed", func() bool { return !site.Credentials.KeyPair().Leaf.Equal(first) })
}

func TestListenAPI(t *testing.T) {
	directory := pkitest.New(t).WriteCredentials(transport.Identity{Role: transport.RoleCoordinator, Name: "c0", Region: "north"})
	credentials, keyPairFile := require.Value(pki.LoadCredentials(directory)), filepath.Join(directory, pki.KeyPairFileName)
	for _, test := range []struct {
		settings config.Coordinator
		usesTLS  bool
	}{
		{config.Coordinator{APIAddress: "127.0.0.1:0"}, false},
		{config.Coordinator{APIAddress: ":0"}, true},
		{config.Coordinator{APIAddress: "127.0.0.1:0", APICertificateFile: keyPairFile, APIKeyFile: keyPairFile}, true},
	} {
		test.settings.ListenAddress = "localhost:0"
		peerListener, listener, listenErr := ListenCoordinator(&test.settings, credentials)
		require.NoError(t, listenErr)
		require.NoError(t, peerListener.Close())
		server := &http.Server{Handler: http.NotFoundHandler(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
		go func() { _ = server.Serve(listener) }()
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		stream, err := tls.Dial("tcp", "127.0.0.1:"+port, &tls.Config{RootCAs: pki.NewPool(credentials.Root())})
		if (err == nil) != test.usesTLS {
			t.Errorf("%+v: TLS handshake error = %v", test.settings, err)
		}
		if err == nil {
			stream.Close()
		}
		server.Close()
	}
}

func TestAPIPresentsTheNodeCertificateToALoadBalancer(t *testing.T) {
	identity := transport.Identity{Role: transport.RoleCoordinator, Name: "c0", Region: "north"}
	credentials := require.Value(pki.LoadCredentials(pkitest.New(t).WriteCredentials(identity)))
	otherFile := filepath.Join(pkitest.New(t).WriteCredentials(identity), pki.KeyPairFileName)
	settings := config.Coordinator{APIAddress: "127.0.0.1:0", APICertificateFile: otherFile, APIKeyFile: otherFile}
	settings.ListenAddress = "localhost:0"
	peerListener, listener, err := ListenCoordinator(&settings, credentials)
	require.NoError(t, err)
	defer peerListener.Close()
	server := &http.Server{Handler: http.NotFoundHandler(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	for name, isNodeCertificate := range map[string]bool{pki.ServerName: true, "127.0.0.1": false} {
		stream, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{RootCAs: pki.NewPool(credentials.Root()), ServerName: name})
		if (err == nil) != isNodeCertificate {
			t.Errorf("the handshake for %s gives %v; expected the node's certificate: %v", name, err, isNodeCertificate)
		}
		if err == nil {
			stream.Close()
		}
	}
}
