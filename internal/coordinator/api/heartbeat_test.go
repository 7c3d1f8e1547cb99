package api

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

type delayedBackend struct {
	backend.Backend
	latency    time.Duration
	queryCount atomic.Int64
}

func (b *delayedBackend) Submit(ctx context.Context, query backend.Query) (*answer.Record, error) {
	b.queryCount.Add(1)
	time.Sleep(b.latency)
	return b.Backend.Submit(ctx, query)
}

// singleListener accepts one connection.
type singleListener struct{ conn net.Conn }

func (l *singleListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		err = net.ErrClosed
	}
	return conn, err
}

func (*singleListener) Close() error   { return nil }
func (*singleListener) Addr() net.Addr { return nil }

func TestHeartbeatsSeparateASlowCoordinatorFromOneThatIsCutOff(t *testing.T) {
	const usualLatency = 170 * time.Millisecond
	for name, test := range map[string]struct {
		storeFailure                  error
		homeLatency, expectedDuration time.Duration
		expectedHedgeCount            int64
	}{
		"slow":                   {nil, 690 * time.Millisecond, 690 * time.Millisecond, 0},
		"overloaded":             {nil, 2 * time.Second, 2 * time.Second, 0},
		"cut off":                {errors.New("no quorum"), time.Minute, 200*time.Millisecond + usualLatency, 1},
		"cut off from the sites": {nil, time.Minute, 700*time.Millisecond + usualLatency, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, config.Network{})
				synctest.Wait()
				backends := [2]*delayedBackend{{Backend: f.backend, latency: test.homeLatency}, {Backend: f.backend, latency: usualLatency}}
				for index, handler := range f.handlers {
					handler.(*Handler).server.Backend = backends[index]
					handler.(*Handler).server.IsOverloaded = func() bool { return name == "overloaded" }
				}
				transport := &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
					local, remote := net.Pipe()
					_ = http.Serve(&singleListener{remote}, f.handlers[address[len(address)-1]-'0'])
					return local, nil
				}}
				apiClient := require.Value(client.New(client.Options{
					URLs: []string{"http://localhost:10", "http://localhost:11"}, Token: f.gateway, HTTPClient: &http.Client{Transport: transport},
				}))
				f.store.SetFailure(test.storeFailure)
				start := time.Now()
				_, err := apiClient.Submit(t.Context(), client.Query{Profile: client.Profile{CancerType: "LUAD"}})
				if duration, hedgeCount := time.Since(start), backends[1].queryCount.Load(); err != nil || duration != test.expectedDuration || hedgeCount != test.expectedHedgeCount {
					t.Errorf("the query took %v and %d hedges, with error %v", duration, hedgeCount, err)
				}
				time.Sleep(2 * time.Minute) // lets the handlers and probes end
				transport.CloseIdleConnections()
			})
		})
	}
}

// interimCounter counts the heartbeats that a handler writes.
type interimCounter struct {
	http.ResponseWriter
	count *atomic.Int64
}

func (w interimCounter) WriteHeader(status int) {
	if status == http.StatusContinue {
		w.count.Add(1)
	}
	w.ResponseWriter.WriteHeader(status)
}

func TestDefaultClientGetsHeartbeatsOverHTTP2(t *testing.T) {
	f := newFixture(t, config.Network{})
	var heartbeatCount atomic.Int64
	apiClient := startHTTP2Server(t, f.gateway, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 2 {
			t.Errorf("the protocol is %s, with which each pending attempt needs a connection", request.Proto)
		}
		f.handlers[0].ServeHTTP(interimCounter{w, &heartbeatCount}, request)
	}))
	_, err := apiClient.Submit(t.Context(), client.Query{Profile: client.Profile{CancerType: "LUAD"}})
	if err != nil || heartbeatCount.Load() == 0 {
		t.Errorf("the query got %d heartbeats and the error %v", heartbeatCount.Load(), err)
	}
}

func startHTTP2Server(t *testing.T, token string, handler http.Handler) *client.Client {
	t.Helper()
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return require.Value(client.New(client.Options{URLs: []string{server.URL, server.URL}, Token: token, RootCAs: roots}))
}

// The race detector, or else the runtime's check of maps, fails this test if the server still reads the handler's headers.
func TestHeartbeatToACanceledStreamSharesNoHeaders(t *testing.T) {
	cancels, finished := make(chan context.CancelFunc, 1), make(chan struct{}, 2)
	apiClient := startHTTP2Server(t, "token", http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		select {
		case cancel := <-cancels:
			for cancel(); request.Context().Err() == nil; {
				(&server{}).sendHeartbeat(w)
			}
			finished <- struct{}{}
		default: // a hedge
			<-request.Context().Done()
		}
	}))
	for range 300 {
		ctx, cancel := context.WithCancel(t.Context())
		cancels <- cancel
		if _, err := apiClient.Submit(ctx, client.Query{}); !errors.Is(err, context.Canceled) {
			t.Fatalf("the query returned %v, expected its cancellation", err)
		}
		<-finished
	}
}
