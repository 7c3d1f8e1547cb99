package bulkdata

import (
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
	maxFailureCount  = 6 // per request
	maxRedirectCount = 10
	// Without a Retry-After header, the delay doubles from initialBackoff to maxBackoff.
	initialBackoff = time.Second
	maxBackoff     = time.Minute
	minRetryDelay  = 100 * time.Millisecond
	headerTimeout  = 5 * time.Minute
	// maxJSONSize limits a page of the manifest and an OperationOutcome, in bytes.
	maxJSONSize = 64 << 20
)

var errInsecureURL = errors.New("the server names a URL without https")

// client sends one request at a time.
type client struct {
	server     *config.BulkDataServer
	key        *jose.JSONWebKey
	httpClient *http.Client
	token      *oauth2.Token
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
	return &client{server: server, key: key, httpClient: &http.Client{Transport: transport, CheckRedirect: checkRedirect}, startTimer: time.After}, nil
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

// request is a GET request that is repeated until readResponse has accepted a response with expectedStatus.
type request struct {
	url            *url.URL
	header         http.Header
	needsToken     bool
	expectedStatus int
	readResponse   func(*http.Response) error
}

// statusError is a response with another status than the expected one.
type statusError struct {
	statusCode         int
	retryAfter, detail string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP status %d%s", e.statusCode, e.detail) }

func newStatusError(response *http.Response) *statusError {
	failure := &statusError{statusCode: response.StatusCode, retryAfter: response.Header.Get("Retry-After")}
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
			delay = parseRetryAfter(failure.retryAfter, backoff)
			isPending = failure.statusCode == http.StatusAccepted || failure.statusCode == http.StatusTooManyRequests
		}
		if !isPending {
			failureCount++
			if failureCount == maxFailureCount || !isTransient(err) {
				return err
			}
		}
		select {
		case <-c.startTimer(delay):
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

func isTransient(err error) bool {
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus {
		return failure.statusCode >= http.StatusInternalServerError || failure.statusCode == http.StatusUnauthorized
	}
	if failure, isTokenError := errors.AsType[*oauth2.RetrieveError](err); isTokenError {
		statusCode := failure.Response.StatusCode
		return statusCode >= http.StatusInternalServerError || statusCode == http.StatusTooManyRequests
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted && !errors.Is(err, errInsecureURL) && !errors.Is(err, errTooLarge)
}

// parseRetryAfter reads a number of seconds or an HTTP date.
func parseRetryAfter(header string, defaultDelay time.Duration) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		return max(time.Duration(seconds)*time.Second, minRetryDelay)
	}
	if date, err := http.ParseTime(header); err == nil && time.Until(date) > 0 {
		return max(time.Until(date), minRetryDelay)
	}
	return defaultDelay
}
