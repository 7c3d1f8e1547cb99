package api

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

// repeatingForwarder passes each request to entry twice, as after a lost response. Without an entry it fails, with err if that is set.
type repeatingForwarder struct {
	entry       *Handler
	transitTime time.Duration
	requests    []mesh.Request
	response    mesh.Response
	err         error
}

func (*repeatingForwarder) ShouldForward() bool { return true }

func (f *repeatingForwarder) Forward(request mesh.Request, onResult func(mesh.Response, error)) func() {
	if f.requests = append(f.requests, request); f.entry == nil {
		onResult(mesh.Response{}, cmp.Or(f.err, mesh.ErrNoResponse))
		return func() {}
	}
	for range 2 {
		f.response = f.entry.ServeForwarded(context.Background(), request.Payload, time.Now().Add(-request.Age-f.transitTime))
	}
	onResult(f.response, nil)
	return func() {}
}

// newForwardingFixture returns a fixture whose requests all reach a coordinator that is no entry.
func newForwardingFixture(t *testing.T, network config.Network) (*fixture, *repeatingForwarder) {
	f := newFixture(t, network)
	forwarder := &repeatingForwarder{entry: f.handlers[1].(*Handler)}
	f.handlers[0].(*Handler).server.Entries, f.handlers[1] = forwarder, f.handlers[0]
	return f, forwarder
}

func TestForwardedQueryIsSavedOnceWithoutItsToken(t *testing.T) {
	f, forwarder := newForwardingFixture(t, config.Network{})
	response := f.expect(200, f.clinician, postQuery, `{"profile": {"cancer_type": "LUAD"}}`)
	saved := require.Value((&client.Response{Body: response.Body.Bytes()}).DecodeAnswer())
	require.Equal(t, len(f.backend.scattered), 1)
	require.Equal(t, f.backend.scattered[0].Principal.Requester(), "north/a")
	require.Equal(t, f.expect(200, f.clinician, "GET /v1/queries/"+saved.QueryID, "").Body.String(), response.Body.String())
	if len(forwarder.requests) != 1 || strings.Contains(string(forwarder.requests[0].Payload), f.clinician) || response.Header().Get("Content-Type") != "application/json" {
		t.Errorf("%d requests were forwarded and the headers are %v, expected one without the token, and JSON", len(forwarder.requests), response.Header())
	}
}

func TestForwardedRequestsKeepTheirErrors(t *testing.T) {
	f, forwarder := newForwardingFixture(t, config.Network{RequesterLimits: config.RequesterLimits{ProfilesPerDay: 1}})
	f.expect(401, "", postQuery, formatQuery("q1", "V600E"))
	f.expect(403, f.auditor, postQuery, formatQuery("q1", "V600E"))
	require.Equal(t, len(forwarder.requests), 0)
	f.expect(200, f.clinician, postQuery, formatQuery("q1", "V600E"))
	f.expect(409, f.outsider, postQuery, formatQuery("q1", "V600E"))
	f.expect(422, f.clinician, postQuery, `{"profile": {"cancer_type": "NOSUCHTYPE"}}`, "cancer_type")
	f.expect(413, f.clinician, postQuery, strings.Repeat(" ", 2*maxBodyBytes))
	if f.expect(429, f.clinician, postQuery, formatQuery("q2", "V600K")).Header().Get("Retry-After") == "" || forwarder.response.IsRetryable {
		t.Error("expected a 429 with Retry-After, which no other entry is asked about")
	}
	f.backend.failure = backend.ErrUnavailable
	f.expect(503, f.gateway, postQuery, formatQuery("q3", "V600E"))
	require.Equal(t, forwarder.response.IsRetryable, true)
	forwarder.entry = nil
	f.expect(http.StatusServiceUnavailable, f.gateway, postQuery, formatQuery("q3", "V600E"), "no entry responded")
}

// After a 503, a 404 would promise that the query will not be saved.
func TestAbandonedSubmissionGetsNoResponse(t *testing.T) {
	f, forwarder := newForwardingFixture(t, config.Network{})
	forwarder.entry, forwarder.err = nil, mesh.ErrAbandoned
	f.expect(http.StatusServiceUnavailable, f.clinician, "GET /v1/session", "", "cut off")
	defer func() { require.Equal[any](t, recover(), http.ErrAbortHandler) }()
	f.expect(http.StatusServiceUnavailable, f.gateway, postQuery, formatQuery("q1", "V600E"))
}

func TestForwardedQueryEndsBeforeItsCoordinatorGivesUp(t *testing.T) {
	f, forwarder := newForwardingFixture(t, config.Network{})
	forwarder.transitTime = 400 * time.Millisecond
	f.expect(200, f.gateway, postQuery, `{"timeout_ms": 1500, "profile": {"cancer_type": "LUAD"}}`)
	forwardedTimeout, entryTimeout := forwarder.requests[0].Timeout, f.backend.scattered[0].Timeout
	if forwardedTimeout >= 1500*time.Millisecond || entryTimeout+forwarder.transitTime >= forwardedTimeout {
		t.Errorf("the coordinator waits %v, and the entry has %v after %v in transit", forwardedTimeout, entryTimeout, forwarder.transitTime)
	}
}

func TestNoDelayAtTheEntryMovesTheDeadline(t *testing.T) {
	f, forwarder := newForwardingFixture(t, config.Network{})
	entry := forwarder.entry
	forwarder.entry = nil
	for index, token := range []string{f.gateway, f.clinician} {
		f.expect(http.StatusServiceUnavailable, token, postQuery, `{"profile": {"cancer_type": "LUAD"}}`)
		startedAt := time.Now()
		entry.ServeForwarded(t.Context(), forwarder.requests[index].Payload, startedAt)
		require.Equal(t, f.backend.deadlines[index].Sub(startedAt), subtractResponseMargin(client.MaxTimeout))
	}
}

func TestForwardedSessionIsTheSame(t *testing.T) {
	f, forwarder := newForwardingFixture(t, config.Network{})
	forwarded := f.expect(200, f.clinician, "GET /v1/session", "").Body.String()
	f.handlers = [2]http.Handler{forwarder.entry, forwarder.entry}
	require.Equal(t, len(forwarder.requests), 1)
	require.Equal(t, forwarded, f.expect(200, f.clinician, "GET /v1/session", "").Body.String())
}

func TestForwardedRequestWithInvalidUTF8GetsTheEntrysStatus(t *testing.T) {
	f, _ := newForwardingFixture(t, config.Network{})
	f.expect(200, f.clinician, postQuery+"?ward=caf\xe9", formatQuery("q1", "V600E"))
	request := httptest.NewRequest(http.MethodPost, "/v1/queries", strings.NewReader(formatQuery("q2", "V600E")))
	request.Header = http.Header{"Authorization": {"Bearer " + f.clinician}, client.SourceHeader: {"caf\xe9"}}
	response := httptest.NewRecorder()
	f.handlers[0].ServeHTTP(response, request)
	require.Equal(t, response.Code, http.StatusUnprocessableEntity)
}
