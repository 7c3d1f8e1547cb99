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
	"net/url"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const requestTimeout = 5 * time.Second

// statusMalformed is recorded for a response with status 200 whose body cannot be parsed.
const statusMalformed = -1

type recorder struct {
	network      *manifest
	sites        []string
	coordinators []*coordinator
	client       *http.Client
	history      *historyWriter
	retryBudget  *rate.Limiter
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
	r.retryBudget = rate.NewLimiter(retryBudgetRate, retryBudgetBurst)
	for _, node := range network.Nodes {
		if node.Role == "coordinator" {
			apiURL, err := url.Parse(node.APIURL)
			if err != nil {
				return nil, fmt.Errorf("%s: api_url of %s: %w", clusterPath, node.Name, err)
			}
			r.coordinators = append(r.coordinators, &coordinator{name: node.Name, url: node.APIURL, host: apiURL.Hostname()})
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

// A response has status 0 if none arrived completely.
type response struct {
	status     int
	body       []byte
	retryAfter time.Duration
}

func (r *recorder) exchange(method, url, token string, body []byte) response {
	httpRequest, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return response{}
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	httpResponse, err := r.client.Do(httpRequest)
	if err != nil {
		return response{}
	}
	defer httpResponse.Body.Close()
	responseBody, err := io.ReadAll(httpResponse.Body)
	if containsMarker(responseBody) || containsMarker(fmt.Append(nil, httpResponse.Header)) {
		r.history.writeEvent(event{Scan: &scanResult{Source: "the response to " + method + " " + url, HasMarker: true}})
	}
	if err != nil {
		return response{}
	}
	seconds, _ := strconv.Atoi(httpResponse.Header.Get("Retry-After")) // 0 without the header
	return response{httpResponse.StatusCode, responseBody, time.Duration(seconds) * time.Second}
}

// sendRequest sends and records one request.
func (r *recorder) sendRequest(target *coordinator, record request, body []byte) response {
	method, url, token := http.MethodGet, target.url+"/v1/queries/"+record.QueryID, r.network.Tokens.Clinician
	switch record.Operation {
	case operationSubmit:
		method, url = http.MethodPost, target.url+"/v1/queries"
	case operationReadPackets:
		url, token = url+"/packets", r.network.Tokens.Auditor
	case operationReadPacketsAsClinician:
		url += "/packets"
	case operationReadWithIssuedToken:
		token = r.network.Tokens.Issued
	case operationVerify:
		method, url, token = http.MethodPost, url+"/verification", r.network.Tokens.Auditor
	}
	record.Coordinator, record.Start = target.name, getTime()
	received := r.exchange(method, url, token, body)
	record.Status, record.End = received.status, getTime()
	switch received.status {
	case http.StatusOK:
		if err := r.recordBody(&record, received.body); err != nil {
			record.Status, record.Detail = statusMalformed, err.Error()
		}
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusConflict:
	default:
		target.isSuspect.Store(true)
		target.failureTime.Store(record.End)
		var problem struct{ Detail string }
		_ = json.Unmarshal(received.body, &problem) // The detail is only for diagnosis.
		record.Detail = problem.Detail
	}
	r.history.writeEvent(event{Request: &record})
	received.status = record.Status
	return received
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
	if record.Operation == operationReadPacketsAsClinician {
		return nil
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

func (r *recorder) submitOnce(target *coordinator, q query, timeout time.Duration) response {
	body := fmt.Appendf(nil, `{"query_id":%q,"timeout_ms":%d,"profile":%s}`, q.id, cmp.Or(max(timeout.Milliseconds(), 0), 1), q.profile)
	return r.sendRequest(target, request{Operation: operationSubmit, QueryID: q.id, Profile: q.key}, body)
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
				if received := r.exchange(http.MethodGet, node.AdminURL+"/v1/budget", "", nil); received.status == http.StatusOK && json.Unmarshal(received.body, &sample) == nil {
					r.history.writeEvent(event{Budget: &sample})
				}
			}
		})
	}
}
