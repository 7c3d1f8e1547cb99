// Package coordinator runs a coordinator: the entry for queries, the relay for
// its region's sites, the HTTP API and the web page. It has no durable state.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/coordinator/web"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/storeclient"
)

const (
	// drainTimeout lets the queries in flight finish at shutdown.
	drainTimeout   = 3 * time.Second
	requestTimeout = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
	// leaseReturnTimeout bounds the wait at shutdown for a store that is down.
	leaseReturnTimeout = 2 * time.Second
)

// Run serves until ctx is done and the queries in flight have finished.
func Run(ctx context.Context, settings *config.Coordinator, runtime node.Runtime) error {
	return RunWithBackend(ctx, settings, runtime, func(backend api.Backend, _ kv.Client, _ *roster.Mirror) api.Backend {
		return backend
	})
}

// BackendWrapper returns the backend that the API uses in place of the coordinator's own.
type BackendWrapper func(api.Backend, kv.Client, *roster.Mirror) api.Backend

// RunWithBackend is Run with another way to gather, for benchmarks/alternatives.
func RunWithBackend(ctx context.Context, settings *config.Coordinator, runtime node.Runtime, wrapBackend BackendWrapper) error {
	peerListener, err := net.Listen("tcp", settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	defer peerListener.Close()
	apiListener, err := node.ListenAPI(settings, runtime.Credentials)
	if err != nil {
		return fmt.Errorf("api_address: %w", err)
	}
	defer apiListener.Close()

	// The connections outlive ctx, because draining queries need them.
	connectionContext, closeConnections := context.WithCancel(context.WithoutCancel(ctx))
	defer closeConnections()
	store := storeclient.New(connectionContext, runtime.Endpoint, runtime.Network.ListStorePeers())
	parts := startServices(connectionContext, store, settings.RelayTuning, runtime)
	backend, saveDiagnostics := parts.startDiagnostics(connectionContext, wrapBackend(parts.entry, store, parts.mirror), store, runtime)
	apiHandler, err := api.NewHandler(connectionContext, api.Options{
		Name: runtime.Credentials.Identity().Name, Backend: backend, Definition: runtime.Definition, Store: store,
		Network: runtime.Network, TokenFile: settings.TokenFile, Logger: runtime.Logger, Metrics: runtime.Metrics,
	})
	if err != nil {
		return err
	}
	handler, err := web.NewHandler(apiHandler)
	if err != nil {
		return err
	}
	runtime.SetReadinessCheck(func() error {
		if err := store.CheckRollback(); err != nil {
			return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
		}
		// A suspension ends without a restart, so it does not wrap ErrNeedsOperator and a probe keeps waiting.
		if err := apiHandler.CheckReady(); err != nil {
			return err
		}
		return parts.checkReady()
	})

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return parts.servePeers(connectionContext, peerListener) })
	tasks.Go(func() error {
		defer closeConnections()
		err := serveAPI(ctx, apiListener, handler, runtime.Logger)
		returnContext, cancel := context.WithTimeout(connectionContext, leaseReturnTimeout)
		defer cancel()
		apiHandler.ReturnLeases(returnContext)
		saveDiagnostics(returnContext)
		return err
	})
	return tasks.Wait()
}

// serveAPI serves until ctx is done, and then waits for the requests in flight.
func serveAPI(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler: handler, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: idleTimeout,
		MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return fmt.Errorf("serve the API: %w", err)
	case <-ctx.Done():
	}
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if err := server.Shutdown(drainContext); errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return nil
}
