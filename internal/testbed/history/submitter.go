package history

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"tolvera.example/oncopool/client"
)

// Submitter sends queries as one requester. *client.Client is one.
type Submitter interface {
	Submit(ctx context.Context, query client.Query) (*client.Response, error)
}

const (
	plainAttemptCount = 3
	plainRetryDelay   = 100 * time.Millisecond
	// plainTimeout is the Go client's: the query timeout, and the transit of a response that is sent at its end.
	plainTimeout = client.MaxTimeout + 250*time.Millisecond
)

// PlainSubmitter stands for a program that does not use the Go client. It knows one URL, and has
// no hedge and no retry budget. It repeats a request after 429, a 5xx status or a transport error.
type PlainSubmitter struct {
	Pool  *ConnectionPool
	Token string
	// IgnoresRetryAfter makes every retry follow after plainRetryDelay.
	IgnoresRetryAfter bool
}

// Submit implements Submitter.
func (s *PlainSubmitter) Submit(ctx context.Context, query client.Query) (*client.Response, error) {
	return s.SubmitTo(ctx, "/v1/queries", query)
}

// SubmitTo is Submit for any operation that takes a query id and a profile at path.
func (s *PlainSubmitter) SubmitTo(ctx context.Context, path string, query client.Query) (*client.Response, error) {
	deadline := time.Now().Add(plainTimeout)
	requestBody, err := json.Marshal(struct {
		QueryID string         `json:"query_id"`
		Profile client.Profile `json:"profile"`
	}{query.ID, query.Profile})
	if err != nil {
		return nil, err
	}
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"+
		"Accept-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", s.Pool.baseURL.EscapedPath()+path, s.Pool.baseURL.Host, s.Token, len(requestBody), requestBody)
	for attemptCount := 1; ; attemptCount++ {
		delay := plainRetryDelay
		response, problem, err := s.postQuery(ctx, request, deadline)
		if problem != nil {
			if err = problem; problem.Status != http.StatusTooManyRequests && problem.Status < http.StatusInternalServerError {
				return nil, err
			}
			if !s.IgnoresRetryAfter {
				delay = max(delay, problem.RetryAfter)
			}
		} else if err == nil {
			response.AttemptCount = attemptCount
			return response, nil
		}
		if attemptCount == plainAttemptCount || time.Until(deadline) <= delay {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(delay):
		}
	}
}

// postQuery returns a 200 response, or a problem whose Detail is the unparsed body of another one.
func (s *PlainSubmitter) postQuery(ctx context.Context, request []byte, deadline time.Time) (*client.Response, *client.Problem, error) {
	response, body, err := s.Pool.exchange(ctx, request, deadline) //nolint:bodyclose // exchange has read the body to its end.
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode == http.StatusOK {
		return &client.Response{Body: body, URL: s.Pool.baseURL.String(), ServerTiming: response.Header.Get("Server-Timing")}, nil, nil
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // An absent header gives 0.
	return nil, &client.Problem{
		Title: http.StatusText(response.StatusCode), Status: response.StatusCode, Detail: string(body), RetryAfter: time.Duration(seconds) * time.Second,
	}, nil
}
