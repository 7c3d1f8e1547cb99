package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/wire"
)

// This file passes a request from a coordinator that is no entry to one that is. The first coordinator
// checks the token, which the entry therefore never sees, and sends the heartbeats.

// bodyTimeout is the time that huma gives a request's body.
const bodyTimeout = 5 * time.Second

// Forwarder is the part of mesh.Node that reaches the entries.
type Forwarder interface {
	ShouldForward() bool
	Forward(request mesh.Request, onResult func(mesh.Response, error)) (cancel func())
}

// forwardedRequest is the payload of a mesh.Request.
type forwardedRequest struct {
	Session auth.ForwardedSession
	Grant   auth.Grant
	// DefaultQueryID keeps the attempts at two entries from saving two answers to a request without an id.
	DefaultQueryID             string
	Method, URI, RemoteAddress string
	SourceDigest               string
	Body                       []byte

	// startedAt is when the request's timeout began, on the entry's clock.
	startedAt time.Time
}

type forwardedRequestKey struct{}

// forwardedResponse is the payload of a mesh.Response, and the http.ResponseWriter of a forwarded request.
type forwardedResponse struct {
	Status  int
	Headers http.Header
	// Body is compressed with S2 in the payload. An answer lists every site, and would take several round trips of TCP's slow start.
	Body []byte
}

func (r *forwardedResponse) Header() http.Header    { return r.Headers }
func (r *forwardedResponse) WriteHeader(status int) { r.Status = status }

func (r *forwardedResponse) Write(data []byte) (int, error) {
	r.Body = append(r.Body, data...)
	return len(data), nil
}

// forwardRequest responds to the request of authorized with the response of an entry.
func (s *server) forwardRequest(w http.ResponseWriter, authorized *caller) {
	request := authorized.request
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // The server's own timeout applies otherwise.
	// The entry refuses a body above the limit.
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBodyBytes+1))
	if err != nil {
		newIncompleteBodyProblem().write(w)
		return
	}
	response, err := s.awaitEntry(authorized, body)
	// A 503 promises that the submission can no longer be saved. A closed connection promises nothing, as after a crash.
	if errors.Is(err, mesh.ErrAbandoned) && request.Method != http.MethodGet {
		panic(http.ErrAbortHandler)
	}
	if err == nil && response.Status < http.StatusBadRequest {
		err = authorized.awaitRoleUpdate()
	}
	if err != nil {
		s.convertError(markUnavailable(err)).write(w)
		return
	}
	maps.Copy(w.Header(), response.Headers)
	w.Header().Set("Content-Length", strconv.Itoa(len(response.Body)))
	w.WriteHeader(response.Status)
	_, _ = w.Write(response.Body) // fails only if the client is gone
}

func (s *server) awaitEntry(authorized *caller, body []byte) (*forwardedResponse, error) {
	if writer := authorized.heartbeatWriter; writer != nil {
		defer s.startHeartbeats(writer)()
	}
	request, startedAt := authorized.request, authorized.getStartTime()
	forwarded := forwardedRequest{
		Session: authorized.session.Export(), Grant: s.newGrant(authorized), DefaultQueryID: client.NewQueryID(),
		Method: request.Method, URI: replaceInvalidUTF8(request.URL.RequestURI()), RemoteAddress: request.RemoteAddr,
		SourceDigest: replaceInvalidUTF8(request.Header.Get(client.SourceHeader)), Body: body,
	}
	// An entry holds a lease of each limited requester's allowance.
	affinity := authorized.session.Requester()
	if authorized.session.Unlimited {
		affinity = forwarded.DefaultQueryID
	}
	// The entry stops a whole response margin before the timeout, and its response may take half of that.
	timeout := readTimeout(body)
	timeout = (timeout + subtractResponseMargin(timeout)) / 2
	var received mesh.Response
	done := make(chan error, 1)
	cancel := s.Entries.Forward(
		mesh.Request{Payload: wire.Marshal(forwarded), Affinity: affinity, Timeout: timeout, Age: time.Since(startedAt)},
		func(response mesh.Response, err error) {
			received = response
			done <- err
		},
	)
	defer cancel()
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
		return decodeForwardedResponse(received.Payload)
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// replaceInvalidUTF8 makes text a valid CBOR string. No valid parameter or header has the replacement either, so the response stays the same.
func replaceInvalidUTF8(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// readTimeout returns the timeout_ms of body if it has a valid one. The entry validates the body.
func readTimeout(body []byte) time.Duration {
	var fields struct {
		TimeoutMS int64 `json:"timeout_ms"`
	}
	if json.Unmarshal(body, &fields) != nil || fields.TimeoutMS <= 0 {
		return client.MaxTimeout
	}
	return time.Duration(min(fields.TimeoutMS, client.MaxTimeout.Milliseconds())) * time.Millisecond
}

func decodeForwardedResponse(payload []byte) (response *forwardedResponse, err error) {
	response = &forwardedResponse{}
	if err = wire.Unmarshal(payload, response); err == nil {
		response.Body, err = s2.Decode(nil, response.Body)
	}
	return response, err
}

// ServeForwarded returns the response to the payload of another coordinator's mesh.Request, whose timeout began at startedAt.
func (h *Handler) ServeForwarded(ctx context.Context, payload []byte, startedAt time.Time) mesh.Response {
	response := &forwardedResponse{Headers: http.Header{}}
	if request, err := decodeForwardedRequest(ctx, payload, startedAt); err != nil {
		h.server.convertError(err).write(response)
	} else {
		h.ServeHTTP(response, request)
	}
	response.Status, response.Body = cmp.Or(response.Status, http.StatusOK), s2.Encode(nil, response.Body)
	return mesh.Response{Payload: wire.Marshal(response), IsRetryable: response.Status == http.StatusServiceUnavailable}
}

func decodeForwardedRequest(ctx context.Context, payload []byte, startedAt time.Time) (*http.Request, error) {
	forwarded := &forwardedRequest{startedAt: startedAt}
	if err := wire.Unmarshal(payload, forwarded); err != nil {
		return nil, err
	}
	ctx = context.WithValue(ctx, forwardedRequestKey{}, forwarded)
	request, err := http.NewRequestWithContext(ctx, forwarded.Method, forwarded.URI, bytes.NewReader(forwarded.Body))
	if err != nil {
		return nil, err
	}
	request.RemoteAddr = forwarded.RemoteAddress
	if forwarded.SourceDigest != "" {
		request.Header.Set(client.SourceHeader, forwarded.SourceDigest)
	}
	return request, nil
}

// findForwardedCaller returns the caller that another coordinator has authorized, or nil for a client's own request.
func findForwardedCaller(request *http.Request) *caller {
	forwarded, isForwarded := request.Context().Value(forwardedRequestKey{}).(*forwardedRequest)
	if !isForwarded {
		return nil
	}
	return &caller{
		session: forwarded.Session.Import(), request: request, forwarded: forwarded,
		receivedAt: forwarded.startedAt, authenticationTime: time.Since(forwarded.startedAt),
	}
}

func (s *server) newGrant(authorized *caller) auth.Grant {
	if authorized.forwarded != nil {
		return authorized.forwarded.Grant
	}
	return s.authenticator.NewGrant(getBearerToken(authorized.request), &authorized.session)
}

// newQueryID returns the id of a query whose request has none.
func (c *caller) newQueryID() string {
	if c.forwarded != nil {
		return c.forwarded.DefaultQueryID
	}
	return client.NewQueryID()
}
