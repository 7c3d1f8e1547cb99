package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
)

// behavior is how a simulated coordinator responds. Its zero value answers at once.
type behavior struct {
	delay                time.Duration
	status               int
	retryAfter           string
	isDown, isOverloaded bool
}

type submission struct {
	host      string
	QueryID   string `json:"query_id"`
	TimeoutMS int    `json:"timeout_ms"`
}

// network simulates coordinators as an http.RoundTripper, so that tests run on a virtual clock.
type network struct {
	mutex       sync.Mutex
	behaviors   map[string]behavior
	submissions []submission
}

func (n *network) RoundTrip(request *http.Request) (*http.Response, error) {
	n.mutex.Lock()
	current := n.behaviors[request.URL.Host]
	if request.Method == http.MethodPost {
		received := submission{host: request.URL.Host}
		_ = json.NewDecoder(request.Body).Decode(&received)
		n.submissions = append(n.submissions, received)
	}
	n.mutex.Unlock()
	if current.isDown {
		return nil, errors.New("connection refused")
	}
	select {
	case <-time.After(current.delay):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	recorder := httptest.NewRecorder()
	if current.status != 0 {
		recorder.Header().Set("Retry-After", current.retryAfter)
		if current.isOverloaded {
			recorder.Header().Set(client.OverloadHeader, "1")
		}
		recorder.WriteHeader(current.status)
	}
	_, _ = fmt.Fprintf(recorder, `{"detail": %q}`, request.URL.Host)
	return recorder.Result(), nil
}

func (n *network) setBehavior(host string, next behavior) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.behaviors[host] = next
}

func (n *network) takeSubmissions() []submission {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	taken := n.submissions
	n.submissions = nil
	return taken
}

// simulate runs test with a client of the coordinators c0, c1 and so on.
func simulate(t *testing.T, behaviors []behavior, test func(*testing.T, *client.Client, *network)) {
	synctest.Test(t, func(t *testing.T) {
		simulated := &network{behaviors: map[string]behavior{}}
		options := client.Options{HTTPClient: &http.Client{Transport: simulated}}
		for index, current := range behaviors {
			host := fmt.Sprint("c", index)
			simulated.behaviors[host] = current
			options.URLs = append(options.URLs, "https://"+host)
		}
		apiClient, err := client.New(options)
		if err != nil {
			t.Fatal(err)
		}
		test(t, apiClient, simulated)
		time.Sleep(time.Minute) // lets the probes end
	})
}

func checkSubmit(t *testing.T, apiClient *client.Client, expectedHost string, expectedDuration time.Duration) {
	t.Helper()
	start := time.Now()
	response, err := apiClient.Submit(t.Context(), client.Query{ID: "q"})
	if err != nil {
		t.Fatal(err)
	}
	if duration := time.Since(start); response.URL != "https://"+expectedHost || duration != expectedDuration {
		t.Errorf("%s answered after %v; expected %s after %v", response.URL, duration, expectedHost, expectedDuration)
	}
}

func checkSubmissions(t *testing.T, simulated *network, expected ...submission) {
	t.Helper()
	if actual := simulated.takeSubmissions(); !slices.Equal(actual, expected) {
		t.Errorf("submissions are %v, expected %v", actual, expected)
	}
}

func TestRetriesAreLimitedOnlyWhileMostCoordinatorsFail(t *testing.T) {
	const callCount = 5000
	refusing := behavior{status: 503, delay: 10 * time.Millisecond, retryAfter: "1"}
	for name, test := range map[string]struct {
		behaviors                          []behavior
		expectedFailureCount, maxSentCount int
	}{
		"one of two": {[]behavior{refusing, {}}, 0, 2 * callCount},
		"all":        {[]behavior{refusing, refusing, refusing, refusing}, callCount, callCount * 3 / 2},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, test.behaviors, func(t *testing.T, apiClient *client.Client, simulated *network) {
				var calls sync.WaitGroup
				var failureCount atomic.Int64
				for index := range callCount {
					calls.Go(func() {
						if _, err := apiClient.StartAt(index).Submit(t.Context(), client.Query{}); errors.Is(err, client.ErrUnavailable) {
							failureCount.Add(1)
						}
					})
					time.Sleep(100 * time.Microsecond)
				}
				calls.Wait()
				if sentCount := len(simulated.takeSubmissions()); int(failureCount.Load()) != test.expectedFailureCount || sentCount > test.maxSentCount {
					t.Errorf("%d calls failed and %d requests were sent, expected %d and at most %d", failureCount.Load(), sentCount, test.expectedFailureCount, test.maxSentCount)
				}
			})
		})
	}
}

func TestCallWaitsForTheRetryBudgetOnceTheNetworkAnswersAgain(t *testing.T) {
	refusing := behavior{status: 503, retryAfter: "1", isOverloaded: true}
	simulate(t, []behavior{refusing, refusing}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		// The first calls use up the budget. The later ones are refused once, and exceed the 100 attempts that it has regained by their retry.
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() { _, _ = apiClient.Submit(t.Context(), client.Query{Timeout: 1100 * time.Millisecond}) })
		}
		time.Sleep(1050 * time.Millisecond)
		for range 200 {
			calls.Go(func() {
				if _, err := apiClient.Submit(t.Context(), client.Query{}); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		simulated.setBehavior("c0", behavior{})
		simulated.setBehavior("c1", behavior{})
		_, _ = apiClient.Submit(t.Context(), client.Query{})
		calls.Wait()
	})
}

func TestHedgeThatExceedsTheRetryBudgetIsSentLater(t *testing.T) {
	refusing := behavior{status: 503, retryAfter: "1"}
	simulate(t, []behavior{{delay: time.Hour}, refusing}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		// These calls use up the budget, and keep it empty until the last call's first hedge is due.
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() {
				_, _ = apiClient.Submit(t.Context(), client.Query{Timeout: client.DefaultHedgeDelay + 100*time.Millisecond})
			})
		}
		time.Sleep(time.Millisecond)
		time.AfterFunc(client.DefaultHedgeDelay+time.Millisecond, func() { simulated.setBehavior("c1", behavior{}) })
		checkSubmit(t, apiClient, "c1", client.DefaultHedgeDelay*3/2)
		calls.Wait()
	})
}

func TestFailoverKeepsIDAndPassesRemainingTime(t *testing.T) {
	behaviors := []behavior{{status: 503, delay: 100 * time.Millisecond, retryAfter: "1"}, {}, {isDown: true}, {}}
	simulate(t, behaviors, func(t *testing.T, apiClient *client.Client, simulated *network) {
		checkSubmit(t, apiClient, "c1", 100*time.Millisecond)
		checkSubmissions(t, simulated, submission{"c0", "q", 3000}, submission{"c2", "q", 2900}, submission{"c1", "q", 2900})
	})
}

func TestGeneratedIDIsTheSameOnEveryAttempt(t *testing.T) {
	simulate(t, []behavior{{isDown: true}, {}}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		_, err := apiClient.Submit(t.Context(), client.Query{})
		if sent := simulated.takeSubmissions(); err != nil || len(sent) != 2 || sent[0].QueryID == "" || sent[0].QueryID != sent[1].QueryID {
			t.Errorf("submissions are %v, %v", sent, err)
		}
	})
}

func TestPausedCoordinatorCostsOneHedgeUntilItRecovers(t *testing.T) {
	simulate(t, []behavior{{delay: time.Hour}, {}}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		checkSubmit(t, apiClient, "c1", client.DefaultHedgeDelay)
		checkSubmissions(t, simulated, submission{"c0", "q", 3000}, submission{"c1", "q", 2400})
		for range 20 {
			checkSubmit(t, apiClient, "c1", 0)
			time.Sleep(time.Second)
		}
		simulated.setBehavior("c0", behavior{})
		for range 3 {
			_, _ = apiClient.Submit(t.Context(), client.Query{})
			time.Sleep(5 * time.Second)
		}
		checkSubmit(t, apiClient, "c0", 0)
	})
}

func TestHedgeGoesToAnotherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulated := &network{behaviors: map[string]behavior{}}
		options := client.Options{HTTPClient: &http.Client{Transport: simulated}}
		for port := range 5 {
			address := fmt.Sprint("unreachable:", 8000+port)
			simulated.behaviors[address] = behavior{delay: time.Hour}
			options.URLs = append(options.URLs, "https://"+address)
		}
		options.URLs = append(options.URLs, "https://healthy:8000")
		apiClient, err := client.New(options)
		if err != nil {
			t.Fatal(err)
		}
		checkSubmit(t, apiClient, "healthy:8000", client.DefaultHedgeDelay)
	})
}

func TestSlowQueryMarksNoCoordinator(t *testing.T) {
	slow := behavior{delay: 2 * time.Second}
	simulate(t, []behavior{slow, slow, slow, slow, slow}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		checkSubmit(t, apiClient, "c0", 2*time.Second)
		checkSubmissions(t, simulated, submission{"c0", "q", 3000}, submission{"c3", "q", 2400}, submission{"c1", "q", 1800})
		checkSubmit(t, apiClient.StartAt(3), "c3", 2*time.Second)
	})
}

func TestRetryAfterIsHonored(t *testing.T) {
	simulate(t, []behavior{{status: 503, retryAfter: "2"}}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		time.AfterFunc(time.Millisecond, func() { simulated.setBehavior("c0", behavior{}) })
		checkSubmit(t, apiClient, "c0", 2*time.Second)
	})
}

func TestFinalStatusIsNotRetried(t *testing.T) {
	for _, status := range []int{401, 404, 409, 422, 429} {
		simulate(t, []behavior{{status: status, retryAfter: "7"}, {}}, func(t *testing.T, apiClient *client.Client, simulated *network) {
			_, err := apiClient.Submit(t.Context(), client.Query{ID: "q"})
			if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Status != status || problem.Detail != "c0" || problem.RetryAfter != 7*time.Second {
				t.Errorf("error is %#v, expected status %d", err, status)
			}
			checkSubmissions(t, simulated, submission{"c0", "q", 3000})
		})
	}
}

func TestOutageEndsAtDeadlineWithBoundedAttempts(t *testing.T) {
	simulate(t, slices.Repeat([]behavior{{status: 503}}, 60), func(t *testing.T, apiClient *client.Client, simulated *network) {
		start := time.Now()
		_, err := apiClient.Submit(t.Context(), client.Query{})
		if _, hasCause := errors.AsType[*client.Problem](err); !errors.Is(err, client.ErrUnavailable) || !hasCause {
			t.Errorf("error is %v", err)
		}
		if count, duration := len(simulated.takeSubmissions()), time.Since(start); count > 15 || duration > client.MaxTimeout+time.Second/2 {
			t.Errorf("%d attempts took %v", count, duration)
		}
	})
}

func TestCallerDeadlineShortensTimeout(t *testing.T) {
	simulate(t, []behavior{{}}, func(t *testing.T, apiClient *client.Client, simulated *network) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := apiClient.Submit(ctx, client.Query{ID: "q"}); err != nil {
			t.Fatal(err)
		}
		checkSubmissions(t, simulated, submission{"c0", "q", 1000})
	})
}

func TestTokenIsNeverSentInPlainTextOffLoopback(t *testing.T) {
	for url, isValid := range map[string]bool{
		"https://a.example": true, "http://127.0.0.1:1": true, "http://[::1]:1": true, "http://localhost:1": true,
		"http://a.example": false, "http://localhost.example": false, "a.example:443": false, "": false,
	} {
		if _, err := client.New(client.Options{URLs: []string{url}}); (err == nil) != isValid {
			t.Errorf("URL %q: error is %v", url, err)
		}
	}
}

// startServer returns a client of a real server that responds with body, and the server's connection count.
func startServer(t testing.TB, body string, onAttempt func(client.Attempt)) (*client.Client, *atomic.Int64) {
	connectionCount := &atomic.Int64{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(len(body)))
		_, _ = io.WriteString(w, body)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	apiClient, err := client.New(client.Options{URLs: []string{server.URL}, OnAttempt: onAttempt})
	if err != nil {
		t.Fatal(err)
	}
	return apiClient, connectionCount
}

func TestConnectionIsReusedAndAttemptsAreObserved(t *testing.T) {
	const body, requestCount = `{ "query_id" : "q" }`, 50
	attempts := make(chan client.Attempt, requestCount)
	apiClient, connectionCount := startServer(t, body, func(attempt client.Attempt) { attempts <- attempt })
	for range requestCount {
		response, err := apiClient.GetAnswer(t.Context(), "q")
		if err != nil || string(response.Body) != body {
			t.Fatalf("response is %v, %v", response, err)
		}
		if attempt := <-attempts; attempt.QueryID != "q" || attempt.Status != http.StatusOK || string(attempt.Body) != body {
			t.Fatalf("attempt is %+v", attempt)
		}
	}
	if count := connectionCount.Load(); count > requestCount/5 {
		t.Errorf("%d requests used %d connections", requestCount, count)
	}
}

// BenchmarkSubmit includes the server's share. 16 KB is an answer of 400 sites.
func BenchmarkSubmit(b *testing.B) {
	apiClient, _ := startServer(b, strings.Repeat("x", 16<<10), nil)
	b.SetParallelism(16)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := apiClient.Submit(b.Context(), client.Query{Profile: client.Profile{CancerType: "LUAD"}}); err != nil {
				b.Error(err)
			}
		}
	})
}

func ExampleClient_Submit() {
	apiClient, err := client.New(client.Options{URLs: []string{"https://r01-c0.example", "https://r02-c0.example"}, Token: "onc_..."})
	if err != nil {
		panic(err)
	}
	response, err := apiClient.Submit(context.Background(), client.Query{ID: "board-2041", Profile: client.Profile{
		CancerType: "LUAD", Biomarkers: []client.Biomarker{{Gene: "EGFR", Variant: "L858R"}},
	}})
	if err != nil {
		panic(err)
	}
	answer, err := response.DecodeAnswer()
	if err != nil {
		panic(err)
	}
	fmt.Println(answer.Message)
}
