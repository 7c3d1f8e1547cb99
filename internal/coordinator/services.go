package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/coordinator/attestations"
	"tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/coordinator/receipts"
	"tolvera.example/oncopool/internal/coordinator/relay"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/coordinator/status"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/liveness"
)

// services is a coordinator without its HTTP API.
type services struct {
	endpoint         *transport.Endpoint
	mirror           *roster.Mirror
	relay            *relay.Relay
	entry            *entry.Entry
	mesh             *mesh.Node
	prober           *probe.Prober
	attestationRelay *attestations.Relay
	siteReports      status.SiteReports
	hadCatalogs      atomic.Bool
	// limiter serves wire.KindAdmitProfile and wire.KindSurrenderLease. It is set before setNetwork, or is nil.
	limiter *quota.Limiter
	// checkAPI is the part of the readiness check that checkReady lacks. It is set before servePeers, or is nil.
	checkAPI func() error
	// serveForwarded is set before setNetwork.
	serveForwarded func(ctx context.Context, payload []byte, startedAt time.Time) mesh.Response
	// receipts is set before servePeers, or is nil.
	receipts *receipts.Exchange
	// wrapSiteHandler is node.Runtime.WrapSiteHandler.
	wrapSiteHandler func(string, transport.Handler) transport.Handler
}

// storeClient is what a coordinator needs of the store.
type storeClient interface {
	kv.Client
	liveness.Asker
	GetMajorityConnectTime() time.Time
}

// startServices returns services that run until ctx is done. The caller must call setNetwork and servePeers.
func startServices(ctx context.Context, store storeClient, tuning config.RelayTuning, runtime node.Runtime) *services {
	identity, heldRegions := runtime.Endpoint.Credentials.Identity(), mapHeldRegions(runtime.Network)
	peers := listPeers(runtime.Network, heldRegions)
	s := &services{endpoint: runtime.Endpoint, mirror: roster.NewMirror(store, runtime.Definition, runtime.Logger), wrapSiteHandler: runtime.WrapSiteHandler}
	s.mesh = s.newMeshNode(ctx, store)
	s.attestationRelay = attestations.NewRelay()
	s.prober = &probe.Prober{Name: identity.Name, Mesh: s.mesh}
	s.relay = relay.New(relay.Options{
		Store: store, Definition: runtime.Definition, HeldRegions: heldRegions[identity.Region],
		Tuning: tuning, Logger: runtime.Logger, Metrics: runtime.Metrics, Trace: runtime.Trace,
	})
	s.entry = entry.Start(ctx, entry.Options{
		Store: store, Witnesses: store, Mirror: s.mirror, Definition: runtime.Definition, Mesh: s.mesh,
		Catalogs: s.relay.GetHolder(), GetStoreConnectTime: store.GetMajorityConnectTime,
		Timings: timing.NewRecorder(store, s.prober, mesh.NewTopology(runtime.Network).CountEntries(), runtime.Logger, runtime.Metrics),
		Peers:   peers, StoreRegions: mapStoreRegions(runtime.Network), Logger: runtime.Logger, Metrics: runtime.Metrics, Trace: runtime.Trace,
	})
	return s
}

// setNetwork connects to the coordinators of network, and loads the held catalogs until ctx is done.
func (s *services) setNetwork(ctx context.Context, network *config.Network) {
	heldRegions := mapHeldRegions(network)
	s.relay.SetHeldRegions(ctx, heldRegions[s.endpoint.Credentials.Identity().Region])
	topology := mesh.NewTopology(network)
	s.entry.SetPeers(listPeers(network, heldRegions), topology.CountEntries())
	s.mesh.SetTopology(topology)
}

// checkReady returns why the coordinator should get no queries, or nil. A later import does not make it unready again.
func (s *services) checkReady() error {
	checkEntry := s.entry.CheckReady
	if !s.mesh.HasRelayLinks() || s.mesh.CheckEntries() == nil {
		checkEntry = s.entry.CheckForwarding
	}
	if err := checkEntry(); err != nil {
		return err
	}
	if !s.hasCatalogs() {
		return errors.New("the sites' catalogs are not loaded yet")
	}
	return nil
}

// hasCatalogs reports whether the relay has once had all its catalogs. The roster must be loaded.
func (s *services) hasCatalogs() bool {
	if !s.hadCatalogs.Load() && s.relay.HasCatalogs() {
		s.hadCatalogs.Store(true)
	}
	return s.hadCatalogs.Load()
}

// serveCatalogState responds with 503 while a catalog is being read, also after a later import.
func (s *services) serveCatalogState(writer http.ResponseWriter, _ *http.Request) {
	if !s.relay.HasCatalogs() {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

// servePeers follows the roster and serves sites and coordinators until ctx is done.
func (s *services) servePeers(ctx context.Context, listener net.Listener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() {
		s.mirror.Run(ctx, func(current *roster.Roster) { s.relay.SetRoster(ctx, current, s.mirror.GetDefinitions()) })
	})
	tasks.Go(func() { s.advanceDefinitions(ctx, s.entry.Logger) })
	tasks.Go(func() { s.relay.Run(ctx) })
	tasks.Go(func() { transport.PollLiveness(ctx, s.pollMesh) })
	connections := siteConnections{counts: map[string]int{}}
	return s.endpoint.Serve(ctx, listener, func(conn *transport.Conn) (transport.Handler, error) {
		switch peer := conn.Peer(); peer.Role {
		case transport.RoleSite:
			if err := connections.add(peer.Name); err != nil {
				return transport.Handler{}, err
			}
			handler := s.siteReports.WrapHandler(peer.Name, s.relay.AcceptSite(ctx, conn))
			if s.receipts != nil {
				handler = s.receipts.WrapHandler(conn, handler)
			}
			if s.wrapSiteHandler != nil {
				handler = s.wrapSiteHandler(peer.Name, handler)
			}
			removeStream, removeAttester := handler.OnClose, s.attestationRelay.AddSite(conn)
			handler.OnClose = func(cause error) {
				removeStream(cause)
				removeAttester()
				connections.remove(peer.Name)
			}
			return handler, nil
		case transport.RoleCoordinator:
			return s.mesh.Accept(peer.Name, conn), nil
		default:
			return transport.Handler{}, fmt.Errorf("%s has the role %s; a coordinator accepts sites and coordinators", peer.Name, peer.Role)
		}
	})
}

// mapHeldRegions returns, for each region, the regions whose catalogs its coordinators hold. A region's catalogs are held by
// itself and by the next two along the backup regions, which the operator chooses to fail independently.
func mapHeldRegions(network *config.Network) map[string][]string {
	const holderCount = 3
	held := map[string][]string{}
	for index, region := range network.Regions {
		holders := []string{region.Name}
		for offset := 1; len(holders) < min(holderCount, len(network.Regions)); {
			next := network.FindRegion(holders[len(holders)-1]).BackupRegion
			for ; next == "" || slices.Contains(holders, next); offset++ {
				next = network.Regions[(index+offset)%len(network.Regions)].Name
			}
			holders = append(holders, next)
		}
		for _, holder := range holders {
			held[holder] = append(held[holder], region.Name)
		}
	}
	return held
}

func listPeers(network *config.Network, heldRegions map[string][]string) []entry.Peer {
	var peers []entry.Peer
	for _, region := range network.Regions {
		for _, coordinator := range region.Coordinators {
			peers = append(peers, entry.Peer{
				Peer: transport.Peer{Name: coordinator.Name, Address: coordinator.Address}, Region: region.Name, HeldRegions: heldRegions[region.Name],
				BackupRegion: region.BackupRegion, IsPending: coordinator.IsPending,
			})
		}
	}
	return peers
}

func mapStoreRegions(network *config.Network) map[string]string {
	regions := map[string]string{}
	for _, store := range network.Stores {
		regions[store.Name] = store.Region
	}
	return regions
}
