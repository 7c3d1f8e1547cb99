package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
)

// entryTransport is an http.RoundTripper that submits each request as rareProfile to the coordinator in its URL.
type entryTransport struct {
	cluster *cluster
	// killed is the coordinator that refuses connections, or nil.
	killed *testNode
}

func (e *entryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	target, recorder := e.cluster.findCoordinator(request.URL.Host), httptest.NewRecorder()
	if target.testNode == e.killed || !target.awaitResume(request.Context().Done()) {
		return nil, errors.New("the coordinator is down")
	}
	if request.Method == http.MethodGet {
		recorder.WriteHeader(http.StatusNotFound)
		return recorder.Result(), nil
	}
	var body struct {
		QueryID   string `json:"query_id"`
		TimeoutMS int64  `json:"timeout_ms"`
	}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return nil, err
	}
	query := e.cluster.newQuery(rareProfile)
	query.ID, query.Timeout = body.QueryID, time.Duration(body.TimeoutMS)*time.Millisecond
	if record, err := target.entry.Submit(request.Context(), query); err != nil {
		recorder.Header().Set("Retry-After", "1")
		recorder.WriteHeader(http.StatusServiceUnavailable)
		_, _ = fmt.Fprintf(recorder, `{"detail": %q}`, err)
	} else {
		_, _ = recorder.Write(record.AnswerJSON())
	}
	return recorder.Result(), nil
}

// requireSavedAnswers sends queryCount queries, one per interval, through a client that prefers r0-c0. Each must
// return an answer with expectedStatus within its timeout.
func (e *entryTransport) requireSavedAnswers(queryCount int, interval time.Duration, expectedStatus string) {
	c, options := e.cluster, client.Options{HTTPClient: &http.Client{Transport: e}}
	for _, coordinator := range c.coordinators {
		options.URLs = append(options.URLs, "https://"+coordinator.identity.Name)
	}
	apiClient, err := client.New(options)
	if err != nil {
		c.t.Fatal(err)
	}
	var calls sync.WaitGroup
	failures := make([]error, queryCount)
	for index := range failures {
		calls.Go(func() { failures[index] = checkSubmission(c.ctx, apiClient, expectedStatus) })
		time.Sleep(interval)
	}
	calls.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		c.t.Errorf("%d of %d queries failed, the first with: %v", len(failures), queryCount, failures[0])
	}
}

func checkSubmission(ctx context.Context, apiClient *client.Client, expectedStatus string) error {
	startedAt := time.Now()
	response, err := apiClient.Submit(ctx, client.Query{})
	if err != nil {
		return err
	}
	saved, err := response.DecodeAnswer()
	if err != nil {
		return err
	}
	if latency := time.Since(startedAt); latency > queryTimeout || saved.Status != expectedStatus {
		return fmt.Errorf("%s without %v after %v, expected %s", saved.Status, saved.Missing, latency, expectedStatus)
	}
	return nil
}

// makeFirstSiteDecisive gives every site cases of rareProfile, and r0-s0 most of them.
func (c *cluster) makeFirstSiteDecisive() {
	for index, site := range c.sites {
		patientCount := 24
		if index == 0 {
			patientCount = 240
		}
		site.register(func() { site.version++; site.patientCounts = map[string]int{rareProfile.CancerType: patientCount} })
	}
	time.Sleep(offlineTime)
}

// checkNodeDown pauses or kills the node with nodeName while a client sends one query per interval.
func (c *cluster) checkNodeDown(nodeName string, isKilled bool, interval time.Duration) {
	c.makeFirstSiteDecisive()
	network := &entryTransport{cluster: c}
	network.requireSavedAnswers(3, interval, suggestion)
	down, expectedStatus := c.sites[0].testNode, escalation
	if nodeName != down.identity.Name {
		down, expectedStatus = c.findCoordinator(nodeName).testNode, suggestion
	}
	if isKilled {
		down.kill()
		network = &entryTransport{cluster: c, killed: down}
	} else {
		down.pause()
	}
	network.requireSavedAnswers(max(int(offlineTime/interval), 14), interval, expectedStatus)
}

func TestRetryingClientGetsEveryAnswerWithOneNodeDown(t *testing.T) {
	const (
		// These delays make the round trip to a faster host 180 and 300 ms.
		slowDelay, verySlowDelay = 80 * time.Millisecond, 140 * time.Millisecond
		// The intervals of the peak load, of a moderate one, and of queries that do not overlap.
		peakInterval, moderateInterval, idleInterval = 5 * time.Millisecond, 20 * time.Millisecond, 2500 * time.Millisecond
	)
	for name, test := range map[string]struct {
		layout   topology
		interval time.Duration
	}{
		"one region":                                    {topology{regionCount: 1, sitesPerRegion: 12}, idleInterval},
		"two regions":                                   {topology{regionCount: 2, sitesPerRegion: 2}, moderateInterval},
		"one site per region":                           {topology{regionCount: 3, sitesPerRegion: 1}, moderateInterval},
		"one region, slow coordinators":                 {topology{regionCount: 1, sitesPerRegion: 3, coordinatorDelay: slowDelay}, moderateInterval},
		"one region, slow sites":                        {topology{regionCount: 1, sitesPerRegion: 3, siteDelay: verySlowDelay}, peakInterval},
		"one slow site per region":                      {topology{regionCount: 3, sitesPerRegion: 1, siteDelay: verySlowDelay}, peakInterval},
		"idle, one slow site per region":                {topology{regionCount: 3, sitesPerRegion: 1, siteDelay: verySlowDelay}, idleInterval},
		"idle, one region, 460 ms between coordinators": {topology{regionCount: 1, sitesPerRegion: 3, coordinatorDelay: 110 * time.Millisecond}, idleInterval},
		"460 ms between coordinators, 320 ms to sites":  {topology{regionCount: 3, sitesPerRegion: 3, coordinatorDelay: 110 * time.Millisecond, siteDelay: 40 * time.Millisecond}, peakInterval},
	} {
		for _, nodeName := range []string{"r0-s0", "r0-c0"} {
			for faultName, isKilled := range map[string]bool{"paused": false, "killed": true} {
				t.Run(fmt.Sprintf("%s, %s %s", name, nodeName, faultName), func(t *testing.T) {
					runTopology(t, test.layout, func(_ *testing.T, c *cluster) { c.checkNodeDown(nodeName, isKilled, test.interval) })
				})
			}
		}
	}
}

func TestPausedSiteGivesAnEscalationWhileTheLatencyEstimateIsStale(t *testing.T) {
	runTopology(t, topology{regionCount: 1, sitesPerRegion: 3}, func(_ *testing.T, c *cluster) {
		c.makeFirstSiteDecisive()
		for _, site := range c.sites {
			site.addAskDelay(400 * time.Millisecond)
		}
		for range 200 {
			c.submit(rareProfile)
		}
		for _, site := range c.sites {
			site.setAskHandler(receivedAsk.sendReply)
		}
		time.Sleep(time.Minute)
		c.sites[0].pause()
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, 0), queryTimeout})
	})
}
