package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// The retry policy of docs/api.md.
const (
	callTimeout         = 3 * time.Second
	hedgeDelay          = 600 * time.Millisecond
	retryDelay          = 100 * time.Millisecond
	maxInFlightCount    = 3
	avoidanceDuration   = 5 * time.Second
	requestTimeout      = 5 * time.Second
	immediateRetryCount = 2
)

// statusMalformed is recorded for a response with status 200 whose body cannot be parsed.
const statusMalformed = -1

type coordinator struct {
	name, url  string
	avoidUntil atomic.Int64
}

type recorder struct {
	network      *manifest
	sites        []string
	coordinators []*coordinator
	client       *http.Client
	history      *historyWriter
	summarized   sync.Map // keys of the bodies and releases that are already in the history
	pending      sync.WaitGroup
}

type query struct {
	id      string
	profile json.RawMessage
	key     string
}

func getTime() int64 { return time.Now().UnixMilli() }

func newRecorder(clusterPath, caPath, outputPath string) (*recorder, error) {
	network, err := readManifest(clusterPath)
	if err != nil {
		return nil, err
	}
	// HTTP/1.1 closes the connection of a request that times out, so no later request waits on a partitioned one.
	transport := &http.Transport{MaxIdleConnsPerHost: 32, TLSHandshakeTimeout: requestTimeout}
	if caPath != "" {
		certificate, err := os.ReadFile(caPath)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate) {
			return nil, fmt.Errorf("%s holds no certificate", caPath)
		}
	}
	r := &recorder{network: network, sites: network.listNames("site"), client: &http.Client{Transport: transport, Timeout: requestTimeout}}
	for _, node := range network.Nodes {
		if node.Role == "coordinator" {
			r.coordinators = append(r.coordinators, &coordinator{name: node.Name, url: node.APIURL})
		}
	}
	if len(r.coordinators) == 0 {
		return nil, fmt.Errorf("%s lists no coordinator", clusterPath)
	}
	r.history, err = createHistory(outputPath)
	return r, err
}

func (r *recorder) pickAnyCoordinator() *coordinator {
	return r.coordinators[rand.N(len(r.coordinators))]
}

// pickHealthyCoordinator prefers a coordinator that has not failed recently and is not in excluded.
func (r *recorder) pickHealthyCoordinator(excluded map[*coordinator]bool) *coordinator {
	for range 20 {
		if candidate := r.pickAnyCoordinator(); !excluded[candidate] && candidate.avoidUntil.Load() < getTime() {
			return candidate
		}
	}
	return r.pickAnyCoordinator()
}

func (c *coordinator) markFailed() { c.avoidUntil.Store(getTime() + avoidanceDuration.Milliseconds()) }

func (r *recorder) exchange(method, url, token string, body []byte) (status int, responseBody []byte) {
	httpRequest, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := r.client.Do(httpRequest)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if responseBody, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, responseBody
}

// sendRequest sends and records one request. It returns the status.
func (r *recorder) sendRequest(target *coordinator, record request, body []byte) int {
	method, url, token := http.MethodGet, target.url+"/v1/queries/"+record.QueryID, r.network.Tokens.Clinician
	switch record.Operation {
	case operationSubmit:
		method, url = http.MethodPost, target.url+"/v1/queries"
	case operationReadPackets:
		url, token = url+"/packets", r.network.Tokens.Auditor
	case operationVerify:
		method, url, token = http.MethodPost, url+"/verification", r.network.Tokens.Auditor
	}
	record.Coordinator, record.Start = target.name, getTime()
	status, response := r.exchange(method, url, token, body)
	record.Status, record.End = status, getTime()
	switch status {
	case http.StatusOK:
		if err := r.recordBody(&record, response); err != nil {
			record.Status, record.Detail = statusMalformed, err.Error()
		}
	case http.StatusNotFound, http.StatusConflict:
	default:
		target.markFailed()
		var problem struct{ Detail string }
		_ = json.Unmarshal(response, &problem) // The detail is only for diagnosis.
		record.Detail = problem.Detail
	}
	r.history.writeEvent(event{Request: &record})
	return record.Status
}

func (r *recorder) isFirstSeen(key string) bool {
	_, isSeen := r.summarized.LoadOrStore(key, true)
	return !isSeen
}

func (r *recorder) recordBody(record *request, body []byte) error {
	if record.Operation == operationVerify {
		var verification struct{ Verified bool }
		err := json.Unmarshal(body, &verification)
		record.Detail = fmt.Sprint(verification.Verified)
		return err
	}
	record.Digest = computeDigest(body)
	if !r.isFirstSeen(record.QueryID + record.Digest) {
		return nil
	}
	if record.Operation != operationReadPackets {
		summary, err := summarizeAnswer(record.QueryID, body, r.sites)
		r.history.writeEvent(event{Answer: summary})
		return err
	}
	summary, releases, err := summarizePackets(record.QueryID, body, r.sites)
	r.history.writeEvent(event{Packets: summary})
	for _, packet := range releases {
		if computeCost(packet.PatientCount) > 0 && r.isFirstSeen(packet.Site+packet.ID+packet.CountsDigest) {
			packet.Time = record.End
			r.history.writeEvent(event{Release: &packet})
		}
	}
	return err
}

func (r *recorder) submitOnce(target *coordinator, q query, timeout time.Duration) int {
	body := fmt.Appendf(nil, `{"query_id":%q,"timeout_ms":%d,"profile":%s}`, q.id, cmp.Or(max(timeout.Milliseconds(), 0), 1), q.profile)
	return r.sendRequest(target, request{Operation: operationSubmit, QueryID: q.id, Profile: q.key}, body)
}

// submitWithRetries records one call. Attempts that lose are not cancelled, so their responses are recorded too.
func (r *recorder) submitWithRetries(q query, scheduled time.Time) {
	type result struct {
		target *coordinator
		status int
	}
	record := call{QueryID: q.id, Start: scheduled.UnixMilli()}
	defer func() {
		record.End = getTime()
		r.history.writeEvent(event{Call: &record})
	}()
	deadline := scheduled.Add(callTimeout)
	expired, nextAttempt := time.After(time.Until(deadline)), time.After(0)
	results, inFlight := make(chan result, maxInFlightCount), map[*coordinator]bool{}
	var first *coordinator
	for inFlightCount, failureCount := 0, 0; ; {
		select {
		case <-expired:
			return
		case <-nextAttempt:
			if nextAttempt = time.After(hedgeDelay); inFlightCount == maxInFlightCount {
				continue
			}
			target := r.pickHealthyCoordinator(inFlight)
			inFlight[target], first = true, cmp.Or(first, target)
			inFlightCount++
			r.pending.Go(func() { results <- result{target, r.submitOnce(target, q, time.Until(deadline))} })
		case finished := <-results:
			inFlightCount--
			if finished.status == http.StatusOK || finished.status == http.StatusConflict {
				if record.Status = finished.status; finished.target != first {
					first.markFailed()
				}
				return
			}
			if failureCount++; failureCount <= immediateRetryCount {
				nextAttempt = time.After(0)
			} else {
				nextAttempt = time.After(time.Duration(min(failureCount-immediateRetryCount, 4)) * retryDelay)
			}
		}
	}
}

// pollBudgets reads every site's budget once a second, one request at a time for each site, and a last time after stop closes.
func (r *recorder) pollBudgets(stop <-chan struct{}) {
	for _, node := range r.network.Nodes {
		if node.Role != "site" {
			continue
		}
		r.pending.Go(func() {
			for isStopped := false; !isStopped; {
				select {
				case <-stop:
					isStopped = true
				case <-time.After(time.Second/2 + rand.N(time.Second)):
				}
				sample := budgetSample{Site: node.Name, Start: getTime()}
				if status, body := r.exchange(http.MethodGet, node.AdminURL+"/v1/budget", "", nil); status == http.StatusOK && json.Unmarshal(body, &sample) == nil {
					r.history.writeEvent(event{Budget: &sample})
				}
			}
		})
	}
}
