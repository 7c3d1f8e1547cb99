package load

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRequestersHaveTheirOwnConnectionsOfBothProtocols(t *testing.T) {
	var mutex sync.Mutex
	protocolsByAddress := map[string]string{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		protocolsByAddress[request.RemoteAddr] = request.Proto
		_, _ = writer.Write([]byte("{}"))
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	options := client.Options{URLs: []string{server.URL}, RootCAs: x509.NewCertPool()}
	options.RootCAs.AddCert(server.Certificate())
	var tokens []string
	for index := range 10 {
		tokens = append(tokens, strconv.Itoa(index))
	}
	require.Value(signInRequesters(t.Context(), &history.Recorder{}, options, "", tokens))

	mutex.Lock()
	defer mutex.Unlock()
	counts := map[string]int{}
	for _, protocol := range protocolsByAddress {
		counts[protocol]++
	}
	if counts["HTTP/1.1"] < 5 || counts["HTTP/2.0"] < 5 {
		t.Errorf("10 requesters used the connections %v, expected 5 of each protocol", counts)
	}
}
