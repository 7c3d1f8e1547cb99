package operations

import (
	"crypto/tls"
	"fmt"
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

// A cut-off coordinator closes the connection of a submission that an entry can still save. The 503 of a retry is then not final.
func TestLoadBalancersPassOnOnlyAFinal503(t *testing.T) {
	requirePrograms(t, "haproxy", "nginx")
	s := harness.NewShell(t)
	authority := require.Value(pki.NewAuthority("pool"))
	request := pki.Request{Identity: transport.Identity{Role: transport.RoleCoordinator, Name: "north-c0"}, Hosts: []string{"localhost"}, Lifetime: time.Hour}
	require.Value(authority.IssueCredentials(s.GetPath("credentials"), request))
	s.WriteFile("authority/ca.pem", string(pki.EncodeCertificate(authority.Certificate)))
	pair := require.Value(pki.LoadCredentials(s.GetPath("credentials"))).KeyPair()

	var closesNextRequest atomic.Bool
	refuseQuery := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		if closesNextRequest.Swap(false) {
			time.Sleep(750 * time.Millisecond) // the least time for which a cut-off coordinator holds a request
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	ports, release, err := localcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(release)
	addresses := map[string]string{"haproxy": fmt.Sprint("127.0.0.1:", ports[0]), "nginx": fmt.Sprint("127.0.0.1:", ports[1])}
	for _, name := range []string{"north-c0", "north-c1"} {
		server := httptest.NewUnstartedServer(refuseQuery)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*pair}}
		server.StartTLS()
		t.Cleanup(server.Close)
		addresses[name] = server.Listener.Addr().String()
	}
	startLoadBalancers(s, addresses, pair)

	tlsConfig := &tls.Config{RootCAs: pki.NewPool(authority.Certificate), ServerName: "localhost"}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for _, balancer := range []string{"haproxy", "nginx"} {
		url := "https://" + addresses[balancer]
		require.WaitUntil(t, time.Minute, balancer+" is ready", func() bool { return node.ProbeReadiness(t.Context(), httpClient, url) == nil })
		for _, expectedStatus := range []int{http.StatusServiceUnavailable, http.StatusBadGateway} {
			closesNextRequest.Store(expectedStatus == http.StatusBadGateway)
			response, err := httpClient.Post(url+"/v1/queries", "application/json", strings.NewReader("{}"))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode != expectedStatus {
				t.Errorf("%s gave %d, expected %d", balancer, response.StatusCode, expectedStatus)
			}
		}
	}
}
