// Package api serves a coordinator's HTTP API and its OpenAPI description.
package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/attestations"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/coordinator/readlog"
	"tolvera.example/oncopool/internal/coordinator/recent"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv"
)

// maxBodyBytes is several times the largest valid request.
const maxBodyBytes = 64 << 10

// Options configures NewHandler. Only TokenFile, Metrics, and the fields from GetOrFence on are optional.
type Options struct {
	// Name is the coordinator's name.
	Name           string
	Backend        backend.Backend
	GetDefinitions func() *definitions.Set
	// Store holds issued tokens, requester limits and the log of auditors' reads.
	Store kv.Client
	// Network supplies the OpenID Connect issuers and the requester limits.
	Network   *config.Network
	TokenFile string
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	// GetOrFence is Backend.Get, but after its ErrNotFound no submission that has ended can still be saved.
	GetOrFence func(ctx context.Context, queryID string) (*answer.Record, error)
	// IsOverloaded reports whether Backend is queueing or refusing queries, or would be if clients hedged the slow ones.
	IsOverloaded func() bool
	// CheckSettings returns an error while Network is outdated. Every operation then fails.
	CheckSettings func() error
	// WatchAvailability returns a context that is canceled with the cause once Backend can answer no query.
	WatchAvailability func() context.Context
	// GetTime is nil for time.Now, or returns a time on which the coordinators agree.
	GetTime func() time.Time
	// CallCoordinator reaches the relays of the sites that attest an answer.
	CallCoordinator attestations.CallFunc
	// Entries takes the requests that need an entry, if this coordinator is none.
	Entries Forwarder
	// RecordFailure takes the timing of a query that failed before it reached Backend.
	RecordFailure func(*client.Timing)
}

type server struct {
	Options
	// network starts as Options.Network.
	network       atomic.Pointer[config.Network]
	api           huma.API
	authenticator *auth.Authenticator
	limiter       *quota.Limiter
	roles         roleCache
	readLog       *readlog.Writer
	recent        *recent.Index
	followUps     *followup.Service
	refusalLog    *refusalLog
	health        *queryHealth
	// queryPaths are those of the operations that ask the sites.
	queryPaths  []string
	lastRefusal atomic.Pointer[encodedRefusal]
	// delayedQueries follows those that waited in their sockets, and excessQueries also those that were refused for overload.
	delayedQueries, excessQueries majorityTracker
	// sustainedAt is the time of the latest query in a sustained overload, and nil before the first.
	sustainedAt atomic.Pointer[time.Time]
}

// Handler serves /v1/, /auth/ and /openapi*.
type Handler struct {
	routes http.Handler
	server *server
}

// NewHandler returns the API's handler. Its background work ends when ctx is done.
func NewHandler(ctx context.Context, options Options) (*Handler, error) {
	authenticator, err := auth.NewAuthenticator(ctx, options.Store, options.Name, options.TokenFile, options.Network.OIDCIssuers, options.Logger)
	if err != nil {
		return nil, err
	}
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	if options.CheckSettings == nil {
		options.CheckSettings = func() error { return nil }
	}
	mux := http.NewServeMux()
	s := &server{
		Options:       options,
		api:           humago.New(mux, newHumaConfig()),
		authenticator: authenticator,
		limiter:       quota.NewLimiter(ctx, options.Store, options.Network.RequesterLimits),
		readLog:       readlog.NewWriter(options.Store, options.Name),
		recent:        recent.NewIndex(ctx, options.Store, options.Logger),
		refusalLog:    newRefusalLog(options.Logger, options.Metrics),
		health:        newQueryHealth(options.Metrics),
	}
	s.followUps = &followup.Service{
		Store: s.Store, Backend: s.Backend, Authenticator: authenticator, GetDefinitions: s.GetDefinitions, GetTime: s.GetTime,
	}
	s.readLog.GetRestoreID = authenticator.GetRestoreID
	s.network.Store(options.Network)
	s.setIssuers(ctx, nil, options.Network.OIDCIssuers)
	s.registerQueryOperations()
	s.registerViewOperation()
	s.registerFollowUpOperation()
	s.registerAttestationOperation()
	s.registerConsultationOperations()
	s.registerRecentOperation()
	s.registerRowsOperation()
	s.registerFailoverOperation()
	s.registerExplainOperation()
	s.registerLookupOperations()
	allowAdditionalResponseMembers(s.api.OpenAPI())
	s.registerSignIn(mux)
	mux.HandleFunc("/", s.serveUnknownRoute(mux))
	routes, err := compressResponses(mux)
	return &Handler{routes: routes, server: s}, err
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if allowCrossOrigin(w, r) || h.server.refuseExcessQuery(w, r) {
		return
	}
	// Every body is JSON, also from curl without a Content-Type. No cookie
	// authorizes a request, so a cross-site form gains nothing from this.
	r.Header.Del("Content-Type")
	escapeDotID(r.URL)
	h.routes.ServeHTTP(w, r)
}

// SetNetwork replaces Options.Network. The new issuers' background work ends when ctx is done.
func (h *Handler) SetNetwork(ctx context.Context, network *config.Network) {
	h.server.authenticator.SetIssuers(ctx, network.OIDCIssuers)
	h.server.limiter.SetLimits(network.RequesterLimits)
	h.server.setIssuers(ctx, h.server.network.Swap(network).OIDCIssuers, network.OIDCIssuers)
}

// CheckReady returns why the handler fails every query, or nil.
func (h *Handler) CheckReady() error { return h.server.checkReady() }

// ReturnLeases returns the requesters' unused allowance to the store. Call it after the last request.
func (h *Handler) ReturnLeases(ctx context.Context) { h.server.limiter.ReturnLeases(ctx) }

// escapeDotID protects the valid query ids "." and "..". ServeMux would resolve
// them as path segments and redirect to a 404, although the answer is saved.
func escapeDotID(target *url.URL) {
	const prefix = "/v1/queries/"
	rest, isQueryPath := strings.CutPrefix(target.Path, prefix)
	if id, _, _ := strings.Cut(rest, "/"); isQueryPath && (id == "." || id == "..") {
		target.RawPath = prefix + strings.Repeat("%2E", len(id)) + rest[len(id):]
	}
}

func newHumaConfig() huma.Config {
	settings := huma.DefaultConfig("oncopool", "1")
	settings.Info.Description = "Submit a tumor profile and receive a saved ranking of therapies, pooled across hospitals. " +
		"Any coordinator serves any request. After status 503, retry with the same query_id."
	// The documentation page would load scripts from another host, and the hooks would add "$schema" to responses.
	settings.DocsPath, settings.SchemasPath, settings.CreateHooks = "", "", nil
	settings.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"bearer": {
		Type: "http", Scheme: "bearer", Description: "A token from `oncopool token issue`, or a JWT from the hospital's OpenID Connect provider.",
	}}
	return settings
}

// access is the authorization rule of an operation.
type access struct {
	role auth.Role // empty for either role
	// asksSites marks an operation that asks the sites.
	asksSites bool
	// needsEntry marks any other that calls the relays, reads their state or leases a requester's allowance.
	needsEntry bool
}

// caller is the context value of an authenticated request.
type caller struct {
	session auth.Session
	request *http.Request
	// heartbeatWriter is nil unless the request gets heartbeats.
	heartbeatWriter http.ResponseWriter
	receivedAt      time.Time
	// authenticationTime counts against the request's timeout. The time that its body takes to arrive does not.
	authenticationTime time.Duration
	// roleUpdate is nil, or the pending result of recordClinicianRole.
	roleUpdate <-chan singleflight.Result
	// forwarded is nil unless another coordinator has received and authorized the request.
	forwarded *forwardedRequest
	// adjustQuery is nil, or completes the Query of a part of a consultation.
	adjustQuery func(*backend.Query)
}

type callerKey struct{}

func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func getSession(ctx context.Context) *auth.Session { return &getCaller(ctx).session }

// reportError returns the response to a request that failed with err, and logs a refusal of access.
func (s *server) reportError(request *http.Request, err error) *problem {
	response := s.convertError(err)
	s.refusalLog.recordRefusal(request, response)
	return response
}

// register adds an operation that needs a bearer token. The token is checked before the body is read.
func register[I, O any](s *server, rule access, operation huma.Operation, handler func(context.Context, *I) (*O, error)) {
	operation.Security = []map[string][]string{{"bearer": {}}}
	operation.Errors = append(operation.Errors, http.StatusUnauthorized, http.StatusForbidden, http.StatusServiceUnavailable)
	operation.MaxBodyBytes = maxBodyBytes
	if rule.asksSites {
		s.queryPaths = append(s.queryPaths, operation.Path)
	}
	operation.Middlewares = huma.Middlewares{func(ctx huma.Context, next func(huma.Context)) {
		request, writer := humago.Unwrap(ctx)
		if err := s.CheckSettings(); err != nil {
			s.reportError(request, fmt.Errorf("%w: %w", backend.ErrUnavailable, err)).write(writer)
			return
		}
		if authorized := findForwardedCaller(request); authorized != nil {
			next(huma.WithValue(ctx, callerKey{}, authorized))
			return
		}
		receivedAt := time.Now()
		session, err := s.authorizeRequest(request, rule)
		var roleUpdate <-chan singleflight.Result
		if err == nil {
			roleUpdate, err = s.recordClinicianRole(request.Context(), &session)
		}
		if err != nil {
			s.reportError(request, err).write(writer)
			return
		}
		authorized := &caller{session: session, request: request, receivedAt: receivedAt, authenticationTime: time.Since(receivedAt), roleUpdate: roleUpdate}
		if rule.asksSites && acceptsHeartbeats(request) {
			authorized.heartbeatWriter = writer
			s.sendHeartbeat(writer)
		}
		if (rule.asksSites || rule.needsEntry) && s.Entries != nil && s.Entries.ShouldForward() {
			s.forwardRequest(writer, authorized)
			return
		}
		next(huma.WithValue(ctx, callerKey{}, authorized))
	}}
	huma.Register(s.api, operation, func(ctx context.Context, input *I) (*O, error) {
		if writer := getCaller(ctx).heartbeatWriter; writer != nil {
			defer s.startHeartbeats(writer)()
		}
		if !rule.asksSites { // the others have their own deadlines
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, subtractResponseMargin(client.MaxTimeout)-getCaller(ctx).authenticationTime)
			defer cancel()
		}
		output, err := handler(ctx, input)
		if err == nil {
			err = getCaller(ctx).awaitRoleUpdate()
		}
		if err != nil {
			return nil, s.reportError(getCaller(ctx).request, err)
		}
		return output, nil
	})
}

func (s *server) authorizeRequest(request *http.Request, rule access) (auth.Session, error) {
	token := getBearerToken(request)
	if token == "" {
		return auth.Session{}, newProblem(http.StatusUnauthorized, "Authorization: the header must be \"Bearer TOKEN\"")
	}
	session, err := s.authenticator.Authenticate(request.Context(), token)
	if err == nil {
		session, err = s.authenticator.SelectUser(session, request.Header.Get(client.UserHeader))
	}
	if err != nil {
		return auth.Session{}, markUnavailable(err)
	}
	if rule.role != "" && session.Role != rule.role {
		return auth.Session{}, newProblem(http.StatusForbidden, "this request needs the %s role, and the token of %s has the %s role", rule.role, session.Requester(), session.Role)
	}
	return session, s.checkRoleChange(request.Context(), &session)
}

// describeDocument returns the OpenAPI response of an operation that writes the exact bytes of a T.
func describeDocument[T any](s *server, description string) map[string]*huma.Response {
	schema := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")
	return map[string]*huma.Response{"200": {Description: description, Content: map[string]*huma.MediaType{"application/json": {Schema: schema}}}}
}

func (s *server) serveUnknownRoute(mux *http.ServeMux) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for _, method := range [...]string{http.MethodGet, http.MethodPost} {
			if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
				w.Header().Set("Allow", method)
				newProblem(http.StatusMethodNotAllowed, "this path accepts only %s", method).write(w)
				return
			}
		}
		newProblem(http.StatusNotFound, "unknown path; /openapi.json lists the operations").write(w)
	}
}
