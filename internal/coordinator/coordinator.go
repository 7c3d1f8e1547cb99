// Package coordinator runs a coordinator: the entry for queries, the relay for
// its region's sites, the HTTP API and the web page. It has no durable state.
package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/coordinator/receipts"
	"tolvera.example/oncopool/internal/coordinator/relay"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/coordinator/web"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/storeclient"
)

// leaseReturnTimeout bounds the wait at shutdown for a store that is down.
const leaseReturnTimeout = 2 * time.Second

// Run serves until ctx is done and the queries in flight have finished.
func Run(ctx context.Context, settings *config.Coordinator, runtime node.Runtime) error {
	return RunWithBackend(ctx, settings, runtime, func(backend backend.Backend, _ kv.Client, _ *roster.Mirror) backend.Backend {
		return backend
	})
}

// BackendWrapper returns the backend that the API uses in place of the coordinator's own.
type BackendWrapper func(backend.Backend, kv.Client, *roster.Mirror) backend.Backend

// RunWithBackend is Run with another way to gather, for benchmarks/alternatives.
func RunWithBackend(ctx context.Context, settings *config.Coordinator, runtime node.Runtime, wrapBackend BackendWrapper) error {
	peerListener, apiListener, err := node.ListenCoordinator(settings, runtime.Credentials)
	if err != nil {
		return err
	}
	defer peerListener.Close()
	defer apiListener.Close()

	// The connections outlive ctx, because draining queries need them.
	connectionContext, closeConnections := context.WithCancel(context.WithoutCancel(ctx))
	defer closeConnections()
	store := storeclient.New(connectionContext, runtime.Endpoint, runtime.Network.ListStorePeers())
	if settings.DataDir != "" {
		defer store.KeepWatermark(filepath.Join(settings.DataDir, storeclient.WatermarkFileName), runtime.Logger)()
	}
	parts := startServices(connectionContext, store, settings.RelayTuning, runtime)
	store.SetSiteMessageCounter(parts.relay.GetSiteMessageCount)
	parts.receipts = receipts.Start(connectionContext, store, runtime.Logger)
	if settings.DataDir != "" {
		parts.relay.GetHolder().CacheDirectory = filepath.Join(settings.DataDir, "catalogs")
		if err := parts.relay.LoadPauses(filepath.Join(settings.DataDir, relay.PausesFileName)); err != nil {
			return err
		}
	}
	runtime.Admin.HandleFunc("GET /readyz/catalogs", parts.serveCatalogState)
	backend, saveDiagnostics := parts.startDiagnostics(connectionContext, wrapBackend(parts.entry, store, parts.mirror), store, runtime)
	storeClock := probe.NewStoreClock(parts.prober.ProbeStores)
	apiHandler, err := api.NewHandler(connectionContext, api.Options{
		Name: runtime.Credentials.Identity().Name, Backend: backend, GetDefinitions: parts.mirror.GetDefinitions, Store: store,
		Network: runtime.Network, TokenFile: settings.TokenFile, Logger: runtime.Logger, Metrics: runtime.Metrics,
		GetOrFence: parts.entry.GetOrFence, IsOverloaded: parts.isOverloaded, WatchAvailability: parts.entry.WatchAvailability,
		GetTime: storeClock.GetTime, CallCoordinator: parts.mesh.Call, Entries: parts.mesh, CheckSettings: runtime.CheckSettings,
		RecordFailure: func(failure *client.Timing) {
			parts.entry.Timings.Record(false, func() *client.Timing { return failure })
		},
	})
	if err != nil {
		return err
	}
	go storeClock.Run(connectionContext)
	parts.serveForwarded = apiHandler.ServeForwarded
	parts.limiter = apiHandler.ShareLimiter(parts.newQuotaPeers(), storeClock.GetTime)
	runtime.Endpoint.WatchContinuity(func() {
		parts.relay.StartRecovery()
		returnLeases := apiHandler.ForfeitLeases()
		go func() {
			if storeClock.ConfirmContinuity(connectionContext) {
				returnLeases()
			} else if connectionContext.Err() == nil {
				runtime.Logger.Warn("forfeiting the requesters' leases, because all connections were lost after a long pause or a memory snapshot")
			}
		}()
	})
	parts.setNetwork(connectionContext, runtime.Network)
	runtime.WatchNetwork(func(network *config.Network) {
		store.SetNodes(network.ListStorePeers())
		parts.setNetwork(connectionContext, network)
		apiHandler.SetNetwork(connectionContext, network)
	})
	handler, err := web.NewHandler(apiHandler)
	if err != nil {
		return err
	}
	server := &apiServer{handler: handler, runtime: runtime, shutdownDelay: settings.ShutdownDelay}
	parts.checkAPI = func() error {
		if server.isStopping.Load() {
			return errStopping
		}
		if err := store.CheckRollback(); err != nil {
			return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
		}
		// A suspension ends without a restart, so it does not wrap ErrNeedsOperator and a probe keeps waiting.
		return apiHandler.CheckReady()
	}
	runtime.SetReadinessCheck(func() error { return cmp.Or(parts.checkAPI(), parts.checkReady()) })

	tasks, ctx := errgroup.WithContext(ctx)
	go parts.prepareHeap(connectionContext, settings.GCPercent)
	go apiHandler.RunFollowUps(ctx, followup.WorkerOptions{
		Name: parts.mesh.Name, Peers: meshPeers{parts.mesh}, CanSave: parts.canSaveFollowUps, Logger: runtime.Logger, Metrics: runtime.Metrics,
		ListSites: func() []client.SiteStatus { return parts.entry.GetStatus().Sites },
	})
	tasks.Go(func() error { return parts.servePeers(connectionContext, peerListener) })
	tasks.Go(func() error {
		defer closeConnections()
		err := server.serveRequests(ctx, apiListener)
		parts.drainForwarded()
		returnContext, cancel := context.WithTimeout(connectionContext, leaseReturnTimeout)
		defer cancel()
		apiHandler.ReturnLeases(returnContext)
		saveDiagnostics(returnContext)
		apiHandler.FlushRecentQueries(returnContext)
		return err
	})
	return tasks.Wait()
}
