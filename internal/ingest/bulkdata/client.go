package bulkdata

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"

	"tolvera.example/oncopool/internal/platform/config"
)

const (
	maxFailureCount  = 6 // consecutive, per request
	maxRedirectCount = 10
	// Without a Retry-After header, the delay doubles from initialBackoff to maxBackoff.
	initialBackoff = time.Second
	maxBackoff     = time.Minute
	minRetryDelay  = 100 * time.Millisecond
	// maxRetryDelay bounds the delay that a Retry-After header can ask for.
	maxRetryDelay = 10 * time.Minute
	// minUnixTime, in 2001, separates a number of seconds from the Unix time that some rate limiters send instead.
	minUnixTime   = 1_000_000_000
	headerTimeout = 5 * time.Minute
	// bodyIdleTimeout limits the time between two parts of a response body.
	bodyIdleTimeout = 2 * time.Minute
	// maxJSONSize limits a page of the manifest and an OperationOutcome, in bytes.
	maxJSONSize = 64 << 20
)

var errInsecureURL = errors.New("the server names a URL without https")

// client sends one request at a time.
type client struct {
	server     *config.BulkDataServer
	key        *jose.JSONWebKey
	httpClient *http.Client
	transport  *idleTimeoutTransport
	token      *oauth2.Token
	// hasSignedIn is set once the server has accepted the credentials, so that a later refusal of them can be transient.
	hasSignedIn bool
	// startTimer is time.After, except in tests.
	startTimer func(time.Duration) <-chan time.Time
}

func newClient(server *config.BulkDataServer) (*client, error) {
	key, err := loadKey(server)
	if err != nil {
		return nil, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if server.CAFile != "" {
		certificates, err := os.ReadFile(server.CAFile)
		if err != nil {
			return nil, fmt.Errorf("fhir.ca_file: %w", err)
		}
		if !roots.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("fhir.ca_file %s has no PEM certificate", server.CAFile)
		}
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.ResponseHeaderTimeout = &tls.Config{RootCAs: roots}, headerTimeout
	limited := &idleTimeoutTransport{transport, bodyIdleTimeout}
	return &client{server: server, key: key, transport: limited, httpClient: &http.Client{Transport: limited, CheckRedirect: checkRedirect}, startTimer: time.After}, nil
}

func checkRedirect(next *http.Request, previous []*http.Request) error {
	switch {
	case next.URL.Scheme != "https":
		return errInsecureURL
	case len(previous) >= maxRedirectCount:
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	case next.URL.Host != previous[0].URL.Host: // net/http would keep the token for a subdomain or another port.
		next.Header.Del("Authorization")
	}
	return nil
}

// request is an HTTP request that is repeated until readResponse has accepted a response with expectedStatus.
type request struct {
	url            *url.URL
	header         http.Header
	needsToken     bool
	expectedStatus int
	readResponse   func(*http.Response) error
	// body makes it a POST request. Otherwise it is a GET request.
	body []byte
}

// statusError is a response with another status than the expected one.
type statusError struct {
	statusCode int
	header     http.Header
	detail     string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP status %d%s", e.statusCode, e.detail) }

func newStatusError(response *http.Response) *statusError {
	failure := &statusError{statusCode: response.StatusCode, header: response.Header}
	var outcome struct {
		Issue []struct{ Code, Diagnostics string }
	}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxJSONSize)).Decode(&outcome) // The body can have any format.
	if len(outcome.Issue) > 0 {
		failure.detail = fmt.Sprintf(" (code %.32q, diagnostics %.200q)", outcome.Issue[0].Code, outcome.Issue[0].Diagnostics)
	}
	return failure
}

// sendRequest polls while the server asks it to wait, and retries a transient failure.
func (c *client) sendRequest(ctx context.Context, target request) error {
	failureCount := 0
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := c.sendAttempt(ctx, target)
		if err == nil {
			return nil
		}
		delay, isPending := backoff, false
		if failure, hasStatus := errors.AsType[*statusError](err); hasStatus {
			delay = parseRetryAfter(failure.header, backoff)
			isPending = failure.statusCode == http.StatusAccepted || failure.statusCode == http.StatusTooManyRequests
			if deadline, hasDeadline := ctx.Deadline(); hasDeadline && delay > max(time.Until(deadline), backoff) {
				// Waiting cannot succeed, so a refusal counts as a failure, and an export in progress is polled.
				err = fmt.Errorf("%w; Retry-After asks for %v, which exceeds the timeout", err, delay)
				isPending = failure.statusCode == http.StatusAccepted
				delay = backoff
			}
			if failure.statusCode == http.StatusAccepted {
				failureCount = 0
			}
		}
		if !isPending {
			failureCount++
			if failureCount == maxFailureCount || !c.isTransient(err) {
				return err
			}
			c.httpClient.CloseIdleConnections() // An HTTP/2 connection stays in the pool after its peer has stopped.
		}
		select {
		case <-c.startTimer(min(delay, maxRetryDelay)):
		case <-ctx.Done():
			return fmt.Errorf("%w; the last attempt ended with: %w", context.Cause(ctx), err)
		}
	}
}

func (c *client) sendAttempt(ctx context.Context, target request) error {
	if target.url.Scheme != "https" {
		return errInsecureURL
	}
	httpRequest := (&http.Request{Method: http.MethodGet, URL: target.url, Header: target.header.Clone()}).WithContext(ctx)
	if target.body != nil {
		httpRequest.Method, httpRequest.Body, httpRequest.ContentLength = http.MethodPost, io.NopCloser(bytes.NewReader(target.body)), int64(len(target.body))
	}
	response, err := c.sendHTTPRequest(httpRequest, target.needsToken)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized { // A server can revoke a token before it expires.
		c.token = nil
	}
	if response.StatusCode != target.expectedStatus {
		return newStatusError(response)
	}
	return target.readResponse(response)
}

// sendHTTPRequest omits the path and query from its errors, because the URL of a file can grant access to it.
func (c *client) sendHTTPRequest(httpRequest *http.Request, needsToken bool) (*http.Response, error) {
	if needsToken {
		if err := c.renewToken(httpRequest.Context()); err != nil {
			return nil, fmt.Errorf("request an access token: %w", err)
		}
		c.token.SetAuthHeader(httpRequest)
	}
	response, err := c.httpClient.Do(httpRequest)
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		return nil, fmt.Errorf("%s: %w", httpRequest.URL.Host, failure.Err)
	}
	return response, err
}

func (c *client) isTransient(err error) bool {
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus {
		return failure.statusCode >= http.StatusInternalServerError || failure.statusCode == http.StatusUnauthorized ||
			failure.statusCode == http.StatusRequestTimeout || failure.statusCode == http.StatusTooManyRequests
	}
	if failure, isTokenError := errors.AsType[*oauth2.RetrieveError](err); isTokenError {
		statusCode := failure.Response.StatusCode
		return c.hasSignedIn || statusCode >= http.StatusInternalServerError || statusCode == http.StatusTooManyRequests || statusCode == http.StatusRequestTimeout
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted && !errors.Is(err, errInsecureURL) && !errors.Is(err, errTooLarge)
}

// parseRetryAfter reads a number of seconds, or an HTTP date or a Unix time by the server's own clock.
func parseRetryAfter(header http.Header, defaultDelay time.Duration) time.Duration {
	retryAt, retryErr := http.ParseTime(header.Get("Retry-After"))
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 32); err == nil {
		if seconds < minUnixTime {
			return max(time.Duration(seconds)*time.Second, minRetryDelay)
		}
		retryAt = time.Unix(int64(seconds), 0)
		retryErr = nil
	}
	sentAt, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		sentAt = time.Now()
	}
	if retryErr == nil && retryAt.After(sentAt) {
		return retryAt.Sub(sentAt)
	}
	return defaultDelay
}
