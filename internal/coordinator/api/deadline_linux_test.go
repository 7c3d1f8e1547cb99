package api

import (
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTimeInTheSocketCountsAgainstAForwardedRequest(t *testing.T) {
	f, forwarder := newForwardingFixture(t, config.Network{})
	forwarder.entry = nil
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	balancer := require.Value(net.Dial("tcp", listener.Addr().String()))
	accepted := require.Value(listener.Accept())
	defer accepted.Close()
	getForwardedAge := func() time.Duration {
		body := strings.NewReader(`{"profile": {"cancer_type": "LUAD"}}`)
		request := httptest.NewRequestWithContext(AddConnToContext(t.Context(), accepted), "POST", "/v1/queries", body)
		request.Header.Set("Authorization", "Bearer "+f.gateway)
		f.handlers[0].ServeHTTP(httptest.NewRecorder(), request)
		return forwarder.requests[len(forwarder.requests)-1].Age
	}
	require.Value(balancer.Write([]byte("request")))
	require.Value(accepted.Read(make([]byte, 1)))
	time.Sleep(300 * time.Millisecond)
	if age := getForwardedAge(); age < 250*time.Millisecond {
		t.Errorf("the request has the age %v after 300 ms in the socket", age)
	}
	require.NoError(t, balancer.Close())
	require.Value(io.ReadAll(accepted))
	if age := getForwardedAge(); age < client.MaxTimeout {
		t.Errorf("the request of a closed connection has the age %v", age)
	}
}

func TestQueriesThatKeepWaitingInTheirSocketsAreRefused(t *testing.T) {
	f := newFixture(t, config.Network{})
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := require.Value(net.Dial("tcp", listener.Addr().String()))
	defer sender.Close()
	accepted := require.Value(listener.Accept())
	defer accepted.Close()
	startedAt := time.Now()
	for range 100 {
		require.Value(sender.Write([]byte("request")))
		time.Sleep(2 * maxSocketDelay)
		for range minLead {
			response := httptest.NewRecorder()
			f.handlers[0].ServeHTTP(response, httptest.NewRequestWithContext(AddConnToContext(t.Context(), accepted), "POST", "/v1/queries", nil))
			if response.Header().Get(client.OverloadHeader) == client.OverloadSustained {
				if elapsed := time.Since(startedAt); elapsed < minSustainedDuration {
					t.Errorf("a query was refused after %v, expected at least %v", elapsed, minSustainedDuration)
				}
				return
			}
		}
	}
	t.Error("no query was refused in 20 s")
}
