// Package client is the Go client of the oncopool HTTP API. It fails over
// between coordinators and retries a query under the same id, so a query has
// one answer however many attempts it takes.
//
// # Retries
//
// After a connection error or a 5xx status, a call tries another coordinator: twice at once, then after 50 to 400 ms.
// It honors Retry-After, and after two refusals waits half of it before any attempt. For 3 s after two with [OverloadHeader],
// each such refusal delays its call by all of Retry-After, and only a silence of [DefaultHedgeDelay] causes a hedge. It
// avoids a failed or overtaken coordinator until a background probe succeeds or the client has been idle.
// A call fails at its third refusal with [OverloadSustained], and for the next 10 s any call at its first.
// When over half of the coordinators have failed within 2 s, all calls share 100 further attempts a second,
// after a burst of 500. A call without any attempt left fails at once, unless another one has succeeded since its start.
//
// # Hedges
//
// A query asks for "100 Continue" at once and every [HeartbeatInterval]. It also goes to another coordinator if the
// first takes 100 ms (longer on a slow link), a later one is overdue, or 0.7 s pass after [HeartbeatReady]. Behind a proxy that drops those
// responses, the delay is the measured latency plus a margin, and [DefaultHedgeDelay] at first.
// After [HeartbeatOverloaded], only a silence of [DefaultHedgeDelay] causes a hedge. A hedge is also postponed while the
// coordinator completes other queries of the client, but after [HeartbeatReady] it starts within 0.7 s.
//
// A response that is arriving is not hedged. A call may always have 2 attempts in flight, besides those that have been silent for
// [DefaultHedgeDelay]. A third takes a token, which the client earns with 10 successful calls. At most 3 are in flight, and a further
// hedge of a query cancels one that has had no response for [DefaultHedgeDelay]. They are spread by host name, so give the coordinators of one machine the same name.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/platform/dialer"
)

const (
	// MaxTimeout is the longest and the default timeout of a query, and the timeout of a read.
	MaxTimeout = 3 * time.Second
	// DefaultHedgeDelay applies to a responsive coordinator until the client has measured a latency.
	// It is above that of nearly every answer, and leaves the next coordinator enough time for a full gather.
	DefaultHedgeDelay = 600 * time.Millisecond

	// maxIdleConnections covers 5,000 queries/s at 400 ms to a single coordinator.
	maxIdleConnections = 2048
)

// Options configures a Client.
type Options struct {
	// URLs are the coordinators' base URLs. The first one that works is used.
	URLs  []string
	Token string
	// RootCAs verifies https coordinators. Nil means the system's authorities.
	RootCAs *x509.CertPool
	// HTTPClient replaces the default client, which reuses connections and applies RootCAs.
	HTTPClient *http.Client
	// HedgeDelay is how long a coordinator may be silent before the request also
	// goes to another one. Zero derives it from the measured latency.
	HedgeDelay time.Duration
	// OnAttempt observes each finished HTTP request. Calls are concurrent, and the
	// call for a canceled hedge can come after its method has returned.
	OnAttempt func(Attempt)
}

// Attempt is one HTTP request to one coordinator.
type Attempt struct {
	QueryID    string
	Method     string
	URL        string // of the coordinator
	Path       string
	Start, End time.Time
	Status     int // 0 if no complete response arrived
	Body       []byte
	Err        error // nil only for status 200; a *Problem for another status
	// ServerTiming is the response's Server-Timing header.
	ServerTiming string
}

// Response is a successful response.
type Response struct {
	// Body holds the exact bytes that the coordinator sent.
	Body []byte
	// URL is the coordinator that sent them.
	URL string
	// AttemptCount includes retries and hedges.
	AttemptCount int
	// ServerTiming is the Server-Timing header, which says where the coordinator spent the time of a query.
	ServerTiming string
}

// DecodeAnswer parses the response of Submit or GetAnswer.
func (r *Response) DecodeAnswer() (*Answer, error) { return decodeJSON[Answer](r, nil) }

// DecodePackets parses the response of GetPackets.
func (r *Response) DecodePackets() (*Packets, error) { return decodeJSON[Packets](r, nil) }

func decodeJSON[T any](response *Response, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	document := new(T)
	if err := json.Unmarshal(response.Body, document); err != nil {
		return nil, fmt.Errorf("decode the response of %s: %w", response.URL, err)
	}
	return document, nil
}

// Client calls a network's coordinators. It is safe for concurrent use.
type Client struct {
	options      Options
	coordinators []*coordinator
	firstIndex   int
	retryBudget  *rate.Limiter
	hedgeBudget  *hedgeBudget
	latencies    *latencies
}

// New returns a client. It refuses plain HTTP to a host other than loopback,
// which would expose the token.
func New(options Options) (*Client, error) {
	if len(options.URLs) == 0 {
		return nil, errors.New("at least one coordinator URL is required")
	}
	if options.HTTPClient == nil {
		options.HTTPClient = &http.Client{
			Transport:     NewTransport(options.RootCAs),
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	client := &Client{options: options, retryBudget: rate.NewLimiter(retriesPerSecond, maxRetryBurst), hedgeBudget: &hedgeBudget{}, latencies: &latencies{
		acknowledgement: latencyEstimator{initialDelay: minHedgeDelay},
		submission:      latencyEstimator{initialDelay: DefaultHedgeDelay},
		read:            latencyEstimator{initialDelay: DefaultHedgeDelay},
	}}
	for _, baseURL := range options.URLs {
		if err := CheckURL(baseURL); err != nil {
			return nil, err
		}
		parsed, _ := url.Parse(baseURL) // CheckURL has parsed it
		client.coordinators = append(client.coordinators, &coordinator{url: strings.TrimRight(baseURL, "/"), host: strings.ToLower(parsed.Hostname())})
	}
	return client, nil
}

// NewTransport returns the default transport. rootCAs may be nil for the system's authorities.
//
// It prefers HTTP/2. With HTTP/1, each pending attempt needs a connection and each canceled
// one closes it, so the handshakes after an outage can keep a recovered network overloaded.
func NewTransport(rootCAs *x509.CertPool) *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		TLSClientConfig:     &tls.Config{RootCAs: rootCAs, ClientSessionCache: tls.NewLRUClientSessionCache(0)},
		TLSHandshakeTimeout: MaxTimeout,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dialer.DialTCP(ctx, address)
		},
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     time.Minute,
		ForceAttemptHTTP2:   true,
		// A canceled attempt keeps its connection, so only a ping finds a dead one.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * MaxTimeout, PingTimeout: MaxTimeout},
	}
}

// CheckURL returns an error unless rawURL can carry credentials: it must be
// https, or http on loopback.
func CheckURL(rawURL string) error {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("URL %q must have the form https://HOST:PORT", rawURL)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("URL %q must use https; plain HTTP is allowed on loopback only", rawURL)
	}
	return nil
}

// StartAt returns a client that prefers the coordinator at index, modulo their
// number. It shares connections and failure state with c, and is cheap to create.
func (c *Client) StartAt(index int) *Client {
	derived, count := *c, len(c.coordinators)
	derived.firstIndex = (index%count + count) % count
	return &derived
}

// GetPreferredURL returns the base URL of the coordinator that is tried first.
func (c *Client) GetPreferredURL() string { return c.coordinators[c.firstIndex].url }

// CloseIdleConnections closes the connections that are kept for reuse.
func (c *Client) CloseIdleConnections() { c.options.HTTPClient.CloseIdleConnections() }

// NewQueryID returns a random query id.
func NewQueryID() string { return "q-" + strings.ToLower(rand.Text()) }

// Submit returns the saved answer of query. After ErrUnavailable the answer may
// or may not be saved: submit the same id again.
func (c *Client) Submit(ctx context.Context, query Query) (*Response, error) {
	return c.submitTo(ctx, queriesPath, query)
}

const queriesPath = "/v1/queries"

func (c *Client) submitTo(ctx context.Context, path string, query Query) (*Response, error) {
	if query.Timeout < 0 || query.Timeout > MaxTimeout {
		return nil, fmt.Errorf("timeout %v must be between 0 and %v", query.Timeout, MaxTimeout)
	}
	if query.ID == "" {
		query.ID = NewQueryID()
	}
	encodeBody := func(remaining time.Duration) ([]byte, error) {
		var timeoutMS int64
		if path == queriesPath { // A consultation has no timeout of its own.
			timeoutMS = max(remaining.Round(time.Millisecond).Milliseconds(), 1)
		}
		return json.Marshal(struct {
			QueryID   string  `json:"query_id"`
			TimeoutMS int64   `json:"timeout_ms,omitempty"`
			Profile   Profile `json:"profile"`
			FollowUp  bool    `json:"follow_up,omitempty"`
		}{query.ID, timeoutMS, query.Profile, query.FollowUp})
	}
	submission := request{
		kind: kindSubmission, queryID: query.ID, method: http.MethodPost, path: path, encodeBody: encodeBody,
		latency: &c.latencies.submission, needsAcknowledgement: len(c.coordinators) > 1 && c.options.HedgeDelay == 0,
	}
	return c.call(ctx, submission, cmp.Or(query.Timeout, MaxTimeout))
}

// GetAnswer returns the saved answer of queryID. A *Problem with status 404
// means that it is certainly not saved.
func (c *Client) GetAnswer(ctx context.Context, queryID string) (*Response, error) {
	return c.call(ctx, c.newReadRequest(queryID, ""), MaxTimeout)
}

// GetPackets returns the packets document of queryID. It needs the auditor role.
func (c *Client) GetPackets(ctx context.Context, queryID string) (*Response, error) {
	return c.call(ctx, c.newReadRequest(queryID, "/packets"), MaxTimeout)
}

// InterpretProfile returns the canonical form of input and its broader profiles. It asks no site.
func (c *Client) InterpretProfile(ctx context.Context, input Profile) (*Interpretation, error) {
	encodeBody := func(time.Duration) ([]byte, error) { return json.Marshal(map[string]Profile{"profile": input}) }
	return decodeJSON[Interpretation](c.call(ctx, request{method: http.MethodPost, path: "/v1/interpretations", encodeBody: encodeBody}, MaxTimeout))
}

// GetStatus returns one coordinator's view of the network.
func (c *Client) GetStatus(ctx context.Context) (*NetworkStatus, error) {
	return decodeJSON[NetworkStatus](c.call(ctx, request{method: http.MethodGet, path: "/v1/status"}, MaxTimeout))
}

// GetSession describes the holder of the client's token. It also prepares the preferred
// coordinator and the one that would get a hedge for the holder's queries, which makes them faster.
func (c *Client) GetSession(ctx context.Context) (*Session, error) {
	r := request{method: http.MethodGet, path: "/v1/session"}
	if standby := c.selectCoordinator(map[*coordinator]attemptState{c.selectCoordinator(nil): {isPending: true}}); standby != nil {
		// Simultaneous sign-ins would contend for the holder's quota register.
		defer func() { go c.sendDetached(standby, r) }()
	}
	return decodeJSON[Session](c.call(ctx, r, MaxTimeout))
}

func (c *Client) newReadRequest(queryID, suffix string) request {
	segment := url.PathEscape(queryID)
	if segment == "." || segment == ".." { // valid ids that a server would resolve as path segments
		segment = strings.Repeat("%2E", len(segment))
	}
	return request{kind: kindRead, queryID: queryID, method: http.MethodGet, path: "/v1/queries/" + segment + suffix, latency: &c.latencies.read}
}
