package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
)

const usualLatency = 170 * time.Millisecond

// pipeServer is a real HTTP server behind in-memory connections, so that it runs on a virtual clock.
type pipeServer struct {
	net.Listener
	conns                                                           chan net.Conn
	isPaused, isLinkSlow, isRefusing, sendsHeartbeats, isOverloaded atomic.Bool
	isSustained                                                     atomic.Bool
	latency, queryCount, signInCount                                atomic.Int64
}

func (s *pipeServer) Accept() (net.Conn, error) {
	if conn, isOpen := <-s.conns; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (s *pipeServer) Close() error { close(s.conns); return nil }

func (s *pipeServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		s.signInCount.Add(1)
	} else {
		s.queryCount.Add(1)
	}
	if s.isPaused.Load() {
		time.Sleep(time.Minute)
	}
	_, _ = io.Copy(io.Discard, r.Body)
	if s.isRefusing.Load() {
		w.Header().Set("Retry-After", "1")
		w.Header().Set(client.OverloadHeader, "1")
		if s.isSustained.Load() {
			w.Header().Set("Retry-After", "4")
			w.Header().Set(client.OverloadHeader, client.OverloadSustained)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if r.Header.Get(client.HeartbeatHeader) != "" && s.sendsHeartbeats.Load() {
		for remaining := time.Duration(s.latency.Load()); remaining > 0; remaining -= client.HeartbeatInterval {
			w.Header().Set(client.HeartbeatHeader, client.HeartbeatReady)
			if s.isOverloaded.Load() {
				w.Header().Set(client.HeartbeatHeader, client.HeartbeatOverloaded)
			}
			w.WriteHeader(http.StatusContinue)
			time.Sleep(min(remaining, client.HeartbeatInterval))
		}
	} else if r.URL.Path != "/v1/interpretations" {
		time.Sleep(time.Duration(s.latency.Load()))
	}
	for index := 0; s.isLinkSlow.Load() && index < 20; index++ {
		_, _ = io.WriteString(w, " ")
		_ = http.NewResponseController(w).Flush()
		time.Sleep(100 * time.Millisecond)
	}
	_, _ = io.WriteString(w, "{}")
}

func runWithServers(t *testing.T, test func(t *testing.T, apiClient *client.Client, home, standby *pipeServer)) {
	runWithServerCount(t, 2, func(t *testing.T, apiClient *client.Client, servers []*pipeServer) {
		test(t, apiClient, servers[0], servers[1])
	})
}

func runWithServerCount(t *testing.T, serverCount int, test func(*testing.T, *client.Client, []*pipeServer)) {
	synctest.Test(t, func(t *testing.T) {
		var urls []string
		var servers []*pipeServer
		for index := range serverCount {
			listener := &pipeServer{conns: make(chan net.Conn)}
			listener.latency.Store(int64(usualLatency))
			server := &http.Server{Handler: listener}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			urls, servers = append(urls, fmt.Sprint("http://localhost:", index+1)), append(servers, listener)
		}
		transport := &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			local, remote := net.Pipe()
			servers[slices.Index(urls, "http://"+address)].conns <- remote
			return local, nil
		}}
		apiClient, err := client.New(client.Options{URLs: urls, HTTPClient: &http.Client{Transport: transport}})
		if err != nil {
			t.Fatal(err)
		}
		test(t, apiClient, servers)
		time.Sleep(time.Hour) // lets the handlers and probes end
	})
}

func submitQueries(t *testing.T, apiClient *client.Client, queryCount int) time.Duration {
	t.Helper()
	start := time.Now()
	for range queryCount {
		if _, err := apiClient.Submit(t.Context(), client.Query{}); err != nil {
			t.Fatal(err)
		}
	}
	return time.Since(start)
}

func TestUnacknowledgedQueryIsHedgedAtTheSignedInStandby(t *testing.T) {
	for _, earlierCount := range []int{0, 20} {
		runWithServers(t, func(t *testing.T, apiClient *client.Client, home, standby *pipeServer) {
			_, err := apiClient.GetSession(t.Context())
			if synctest.Wait(); err != nil || standby.signInCount.Load() != 1 {
				t.Errorf("the standby got %d sign-ins; error %v", standby.signInCount.Load(), err)
			}
			submitQueries(t, apiClient, earlierCount)
			home.isPaused.Store(true)
			if duration := submitQueries(t, apiClient, 1); duration != 100*time.Millisecond+usualLatency || standby.queryCount.Load() != 1 {
				t.Errorf("the query took %v, and the standby got %d", duration, standby.queryCount.Load())
			}
		})
	}
}

func TestAcknowledgedQueryIsHedgedFromMeasuredLatency(t *testing.T) {
	runWithServers(t, func(t *testing.T, apiClient *client.Client, home, _ *pipeServer) {
		submitQueries(t, apiClient, 10)
		home.latency.Store(int64(time.Minute))
		if duration := submitQueries(t, apiClient, 1); duration > 400*time.Millisecond {
			t.Errorf("the query took %v", duration)
		}
	})
}

func TestRisingLatencyCausesFewHedges(t *testing.T) {
	runWithServers(t, func(t *testing.T, apiClient *client.Client, home, standby *pipeServer) {
		const queryCount = 200
		for index := range queryCount {
			latency := usualLatency + time.Duration(index%8/7)*300*time.Millisecond + time.Duration(index/150)*530*time.Millisecond
			home.latency.Store(int64(latency))
			standby.latency.Store(int64(latency))
			submitQueries(t, apiClient, 1)
		}
		if hedgeCount := standby.queryCount.Load(); hedgeCount > queryCount/10 {
			t.Errorf("%d of %d queries were hedged", hedgeCount, queryCount)
		}
	})
}

func TestIdleClientReturnsToItsRecoveredCoordinator(t *testing.T) {
	simulate(t, []behavior{{status: 503}, {}}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		checkSubmit(t, apiClient, "c1", 0)
		checkSubmit(t, apiClient, "c1", 0)
		time.Sleep(5 * time.Second)
		simulated.setBehavior("c0", behavior{})
		checkSubmit(t, apiClient, "c0", 0)
	})
}

func TestLookupsDoNotPostponeTheHedgeOfAQuery(t *testing.T) {
	runWithServers(t, func(t *testing.T, apiClient *client.Client, home, _ *pipeServer) {
		home.latency.Store(int64(time.Minute)) // it has lost the store, which a lookup does not need
		go func() {
			for range 200 {
				_, _ = apiClient.InterpretProfile(t.Context(), client.Profile{})
				time.Sleep(20 * time.Millisecond)
			}
		}()
		if duration := submitQueries(t, apiClient, 1); duration > client.DefaultHedgeDelay+usualLatency {
			t.Errorf("the query took %v", duration)
		}
	})
}

func TestThreeSilentCoordinatorsDoNotBlockTheOthers(t *testing.T) {
	for name, call := range map[string]func(*testing.T, *client.Client){
		"query": func(t *testing.T, apiClient *client.Client) { submitQueries(t, apiClient, 1) },
		"second read": func(t *testing.T, apiClient *client.Client) {
			_, _ = apiClient.GetAnswer(t.Context(), "q")
			if _, err := apiClient.GetAnswer(t.Context(), "q"); err != nil {
				t.Error(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServerCount(t, 8, func(t *testing.T, apiClient *client.Client, servers []*pipeServer) {
				for _, index := range []int{0, 4, 1} { // the order of the attempts
					servers[index].isPaused.Store(true)
				}
				call(t, apiClient)
			})
		})
	}
}

func TestArrivingResponseIsNotHedged(t *testing.T) {
	runWithServers(t, func(t *testing.T, apiClient *client.Client, home, standby *pipeServer) {
		home.isLinkSlow.Store(true)
		if _, err := apiClient.GetPackets(t.Context(), "q"); err != nil || standby.signInCount.Load() > 0 {
			t.Errorf("the read gave %v, and the standby got %d requests", err, standby.signInCount.Load())
		}
	})
}

func TestOverloadGetsFewAttemptsAndOnlySilenceIsHedged(t *testing.T) {
	runWithServerCount(t, 8, func(t *testing.T, apiClient *client.Client, servers []*pipeServer) {
		countAttempts := func(isRefusing bool) (attemptCount int64, err error) {
			for _, server := range servers {
				server.isRefusing.Store(isRefusing)
				server.sendsHeartbeats.Store(true)
				server.latency.Store(int64(1500 * time.Millisecond))
			}
			_, err = apiClient.Submit(t.Context(), client.Query{})
			for _, server := range servers {
				attemptCount += server.queryCount.Swap(0)
			}
			return attemptCount, err
		}
		for _, maxCount := range []int64{5, 3} {
			if attemptCount, err := countAttempts(true); attemptCount > maxCount || err == nil {
				t.Errorf("a refused call made %d attempts and returned %v, expected at most %d and an error", attemptCount, err, maxCount)
			}
		}
		if attemptCount, err := countAttempts(false); attemptCount != 1 || err != nil {
			t.Errorf("a slow call made %d attempts and returned %v, expected 1 and no error", attemptCount, err)
		}
		_, _ = countAttempts(true)
		for _, server := range servers {
			server.isPaused.Store(true)
		}
		if attemptCount, _ := countAttempts(false); attemptCount < 3 {
			t.Errorf("a call to silent coordinators made %d attempts, expected at least 3", attemptCount)
		}
	})
}

func TestSustainedOverloadOfThreeCoordinatorsEndsTheRetries(t *testing.T) {
	runWithServerCount(t, 8, func(t *testing.T, apiClient *client.Client, servers []*pipeServer) {
		// submitQuery returns the result, and the requests that each coordinator has got by 4 s later. A probe counts too.
		submitQuery := func(overloadedCount int) string {
			for index, server := range servers {
				server.isRefusing.Store(index < overloadedCount)
				server.isSustained.Store(true)
			}
			_, err := apiClient.Submit(t.Context(), client.Query{})
			time.Sleep(4 * time.Second)
			result := fmt.Sprint(err == nil, " ")
			for _, server := range servers {
				result += fmt.Sprint(server.queryCount.Swap(0) + server.signInCount.Swap(0))
			}
			return result
		}
		for index, test := range []struct {
			overloadedCount int
			expected        string
		}{{1, "true 10001000"}, {8, "false 11001000"}, {8, "false 10000000"}, {0, "true 10000000"}, {1, "true 10001000"}} {
			if actual := submitQuery(test.overloadedCount); actual != test.expected {
				t.Errorf("call %d with %d overloaded coordinators gave %q, expected %q", index, test.overloadedCount, actual, test.expected)
			}
		}
	})
}

func TestCallLeavesTwoCoordinatorsInASustainedOverload(t *testing.T) {
	runWithServerCount(t, 8, func(t *testing.T, apiClient *client.Client, servers []*pipeServer) {
		for _, server := range []*pipeServer{servers[0], servers[4]} {
			server.isRefusing.Store(true)
			server.isSustained.Store(true)
		}
		submitQueries(t, apiClient, 3)
	})
}

// If home is lost after 0.7 s, a call without a hedge has too little time left to wait for the late site elsewhere.
func TestSharedClientHedgesAWaitForASiteButNoOverload(t *testing.T) {
	const callCount = 60
	for isOverloaded, expectedCount := range map[bool]int64{false: callCount, true: 0} {
		runWithServers(t, func(t *testing.T, apiClient *client.Client, home, standby *pipeServer) {
			for _, server := range []*pipeServer{home, standby} {
				server.sendsHeartbeats.Store(true)
				server.isOverloaded.Store(isOverloaded)
				server.latency.Store(int64(map[bool]time.Duration{false: time.Second, true: 2 * time.Second}[isOverloaded]))
			}
			for range callCount {
				go func() { _, _ = apiClient.Submit(t.Context(), client.Query{}) }()
				time.Sleep(101 * time.Millisecond)
			}
			time.Sleep(client.MaxTimeout)
			if hedgeCount := standby.queryCount.Load(); hedgeCount != expectedCount {
				t.Errorf("isOverloaded %t: %d of %d calls were hedged, expected %d", isOverloaded, hedgeCount, callCount, expectedCount)
			}
		})
	}
}

func TestThirdAttemptNeedsATokenWhileTwoCoordinatorsRespond(t *testing.T) {
	runWithServerCount(t, 8, func(t *testing.T, apiClient *client.Client, servers []*pipeServer) {
		countAttempts := func(callCount int, latency time.Duration) (attemptCount int64) {
			for _, server := range servers {
				server.sendsHeartbeats.Store(true)
				server.latency.Store(int64(latency))
			}
			submitQueries(t, apiClient, callCount)
			for _, server := range servers {
				attemptCount += server.queryCount.Swap(0)
			}
			return attemptCount
		}
		if attemptCount := countAttempts(1, 2*time.Second); attemptCount != 2 {
			t.Errorf("a new client's slow call made %d attempts, expected 2", attemptCount)
		}
		countAttempts(9, usualLatency)
		if attemptCount := countAttempts(5, 2*time.Second); attemptCount != 11 {
			t.Errorf("after 10 successes, 5 slow calls made %d attempts, expected 11", attemptCount)
		}
	})
}

func TestCallWithoutATokenLeavesTwoCoordinatorsThatFallSilent(t *testing.T) {
	runWithServerCount(t, 8, func(t *testing.T, apiClient *client.Client, servers []*pipeServer) {
		servers[0].isPaused.Store(true)
		servers[4].isPaused.Store(true)
		if duration := submitQueries(t, apiClient, 1); duration > client.DefaultHedgeDelay+2*usualLatency {
			t.Errorf("the call took %v, expected at most %v", duration, client.DefaultHedgeDelay+2*usualLatency)
		}
	})
}
