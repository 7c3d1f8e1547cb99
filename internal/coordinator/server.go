package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
)

const (
	// drainTimeout lets the queries in flight finish at shutdown.
	drainTimeout   = 3 * time.Second
	requestTimeout = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
	// apiDescriptorShare leaves the other file descriptors to the sites, the coordinators and the store.
	apiDescriptorShare = 0.5
	// defaultShutdownDelay covers two health checks at an interval of 1 s.
	defaultShutdownDelay = 3 * time.Second
)

var errStopping = errors.New("the coordinator is stopping")

// apiServer is the HTTP server of the API port.
type apiServer struct {
	handler http.Handler
	runtime node.Runtime
	// shutdownDelay is nil for the default.
	shutdownDelay *config.Duration
	isStopping    atomic.Bool
	// hasLoadBalancer is set by the first request for /readyz.
	hasLoadBalancer atomic.Bool
}

func (s *apiServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if s.isStopping.Load() {
		// Unlike the close of an idle connection, this cannot cross a request.
		response.Header().Set("Connection", "close")
	}
	if request.URL.Path != "/readyz" {
		s.handler.ServeHTTP(response, request)
		return
	}
	s.hasLoadBalancer.Store(true)
	response.Header().Set("Cache-Control", "no-store")
	if s.runtime.CheckReadiness() != nil {
		// This port is public, and the cause can name nodes.
		http.Error(response, "not ready; /readyz on admin_address gives the cause", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(response, "ready")
}

// serveRequests serves until ctx is done. It then fails readiness, serves on while
// load balancers notice that, and waits for the requests in flight.
func (s *apiServer) serveRequests(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: s, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ConnContext: api.AddConnToContext,
		// A stream's write timeout cannot end it while the connection's write is blocked.
		HTTP2:     &http.HTTP2Config{WriteByteTimeout: requestTimeout},
		ConnState: node.NewConnectionLimit(apiDescriptorShare).SetState, ErrorLog: slog.NewLogLogger(s.runtime.Logger.Handler(), slog.LevelWarn),
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return fmt.Errorf("serve the API: %w", err)
	case <-ctx.Done():
	}
	s.isStopping.Store(true)
	if s.shutdownDelay != nil {
		time.Sleep(time.Duration(*s.shutdownDelay))
	} else if s.hasLoadBalancer.Load() {
		time.Sleep(defaultShutdownDelay)
	}
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if err := server.Shutdown(drainContext); errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return nil
}
