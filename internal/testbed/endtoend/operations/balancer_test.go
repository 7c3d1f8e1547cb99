package operations

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
)

// balancedStubs is both load balancers in front of two servers with one handler.
type balancedStubs struct {
	httpClient *http.Client
	urlsByName map[string]string
	servers    []*httptest.Server
}

func startBalancedStubs(t *testing.T, handler http.HandlerFunc) *balancedStubs {
	requirePrograms(t, "haproxy", "nginx")
	s := harness.NewShell(t)
	authority := require.Value(pki.NewAuthority("pool"))
	request := pki.Request{Identity: transport.Identity{Role: transport.RoleCoordinator, Name: "north-c0"}, Hosts: []string{"localhost"}, Lifetime: time.Hour}
	require.Value(authority.IssueCredentials(s.GetPath("credentials"), request))
	s.WriteFile("authority/ca.pem", string(pki.EncodeCertificate(authority.Certificate)))
	pair := require.Value(pki.LoadCredentials(s.GetPath("credentials"))).KeyPair()

	ports, release, err := localcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(release)
	addresses := map[string]string{"haproxy": fmt.Sprint("127.0.0.1:", ports[0]), "nginx": fmt.Sprint("127.0.0.1:", ports[1])}
	stubs := &balancedStubs{urlsByName: map[string]string{}}
	for _, name := range []string{"north-c0", "north-c1"} {
		server := httptest.NewUnstartedServer(handler)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*pair}}
		server.StartTLS()
		t.Cleanup(server.Close)
		addresses[name] = server.Listener.Addr().String()
		stubs.servers = append(stubs.servers, server)
	}
	startLoadBalancers(s, addresses, pair)

	tlsConfig := &tls.Config{RootCAs: pki.NewPool(authority.Certificate), ServerName: "localhost"}
	stubs.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for _, balancer := range []string{"haproxy", "nginx"} {
		url := "https://" + addresses[balancer]
		isReady := func() bool { return node.ProbeReadiness(t.Context(), stubs.httpClient, url) == nil }
		require.WaitUntil(t, time.Minute, balancer+" is ready", isReady)
		stubs.urlsByName[balancer] = url
	}
	return stubs
}

func (b *balancedStubs) requireStatus(t *testing.T, balancer, method, path string, expectedStatus int) {
	t.Helper()
	var body io.Reader
	if method == http.MethodPost {
		body = strings.NewReader("{}")
	}
	request := require.Value(http.NewRequestWithContext(t.Context(), method, b.urlsByName[balancer]+path, body))
	response, err := b.httpClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if response.StatusCode != expectedStatus {
		t.Errorf("%s gave %d for %s, expected %d", balancer, response.StatusCode, path, expectedStatus)
	}
}

// A coordinator can close the connection of a submission that an entry still saves. A retry's 503 is then not final.
func TestLoadBalancersPassOnOnlyAFinal503(t *testing.T) {
	var closeDelay atomic.Pointer[time.Duration]
	stubs := startBalancedStubs(t, func(w http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		if delay := closeDelay.Swap(nil); delay != nil {
			time.Sleep(*delay)
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	for balancer := range stubs.urlsByName {
		// A coordinator that crashes closes at once, and one that is cut off holds a request for at least 750 ms.
		for _, delay := range []time.Duration{0, 0, 0, 100 * time.Millisecond, 750 * time.Millisecond} {
			stubs.requireStatus(t, balancer, http.MethodPost, "/v1/queries", http.StatusServiceUnavailable)
			closeDelay.Store(&delay)
			stubs.requireStatus(t, balancer, http.MethodPost, "/v1/queries", http.StatusBadGateway)
		}
	}
}

func TestLoadBalancersSendASignInCallbackOnce(t *testing.T) {
	const path = "/auth/callback/north?"
	var callbackCount atomic.Int64
	stubs := startBalancedStubs(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" {
			callbackCount.Add(1)
		}
		switch request.URL.RawQuery {
		case "slow":
			time.Sleep(3500 * time.Millisecond) // over the timeout of other requests
		case "crash":
			panic(http.ErrAbortHandler)
		}
	})
	for balancer := range stubs.urlsByName {
		stubs.requireStatus(t, balancer, http.MethodGet, path+"slow", http.StatusOK)
		stubs.requireStatus(t, balancer, http.MethodGet, path+"crash", http.StatusBadGateway)
		require.Equal(t, callbackCount.Swap(0), 2)
	}
	stubs.servers[0].Close()
	for balancer := range stubs.urlsByName {
		const requestCount = 12
		for range requestCount {
			stubs.requireStatus(t, balancer, http.MethodGet, path+"fast", http.StatusOK)
		}
		require.Equal(t, callbackCount.Swap(0), requestCount)
	}
}
