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
	// A slow host has a round trip of 180 ms to the others.
	const slowDelay = 80 * time.Millisecond
	for _, size := range [][2]int{{1, 3}, {1, 12}, {2, 2}, {3, 1}} {
		for linkName, delays := range map[string][2]time.Duration{"fast links": {}, "slow sites": {slowDelay, 0}, "slow coordinators": {0, slowDelay}} {
			for _, nodeName := range []string{"r0-s0", "r0-c0", "r0-c1"} {
				for faultName, isKilled := range map[string]bool{"paused": false, "killed": true} {
					for _, interval := range []time.Duration{20 * time.Millisecond, 1300 * time.Millisecond} {
						t.Run(fmt.Sprintf("%d regions of %d, %s, %s %s, every %v", size[0], size[1], linkName, nodeName, faultName, interval), func(t *testing.T) {
							layout := topology{regionCount: size[0], sitesPerRegion: size[1], siteDelay: delays[0], coordinatorDelay: delays[1]}
							runTopology(t, layout, func(_ *testing.T, c *cluster) { c.checkNodeDown(nodeName, isKilled, interval) })
						})
					}
				}
			}
		}
	}
}
