package coordinator

import (
	"context"
	"fmt"
	"net"
	"sync"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/coordinator/relay"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
)

// services is a coordinator without its HTTP API.
type services struct {
	endpoint *transport.Endpoint
	mirror   *roster.Mirror
	holder   *coverage.Holder
	relay    *relay.Relay
	entry    *entry.Entry
	// wrapSiteHandler is node.Runtime.WrapSiteHandler.
	wrapSiteHandler func(string, transport.Handler) transport.Handler
}

// startServices dials the other coordinators until ctx is done. The caller must call servePeers.
func startServices(ctx context.Context, store kv.Client, runtime node.Runtime) *services {
	mirror := roster.NewMirror(store, runtime.Logger)
	holder := coverage.NewHolder(store, runtime.Definition, runtime.Logger)
	return &services{
		endpoint: runtime.Endpoint, mirror: mirror, holder: holder, wrapSiteHandler: runtime.WrapSiteHandler,
		relay: relay.New(store, runtime.Definition.Digest(), runtime.Logger, runtime.Metrics),
		entry: entry.Start(ctx, entry.Options{
			Store: store, Mirror: mirror, Holder: holder, Definition: runtime.Definition, Endpoint: runtime.Endpoint,
			Peers: listPeers(runtime.Network), StoreRegions: mapStoreRegions(runtime.Network), Logger: runtime.Logger, Metrics: runtime.Metrics,
		}),
	}
}

// servePeers follows the roster and serves sites and coordinators until ctx is done.
func (s *services) servePeers(ctx context.Context, listener net.Listener) error {
	var mirroring sync.WaitGroup
	defer mirroring.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mirroring.Go(func() {
		s.mirror.Run(ctx, func(current *roster.Roster) {
			s.relay.FenceStreams(current)
			s.holder.SetSites(ctx, current.Sites, func() {})
		})
	})
	connections := siteConnections{counts: map[string]int{}}
	return s.endpoint.Serve(ctx, listener, func(conn *transport.Conn) (transport.Handler, error) {
		switch peer := conn.Peer(); peer.Role {
		case transport.RoleSite:
			if err := connections.add(peer.Name); err != nil {
				return transport.Handler{}, err
			}
			handler := s.relay.AcceptSite(ctx, conn)
			if s.wrapSiteHandler != nil {
				handler = s.wrapSiteHandler(peer.Name, handler)
			}
			removeStream := handler.OnClose
			handler.OnClose = func(cause error) {
				removeStream(cause)
				connections.remove(peer.Name)
			}
			return handler, nil
		case transport.RoleCoordinator:
			s.entry.RedialPeer(peer.Name)
			return s.relay.AcceptEntry(conn), nil
		default:
			return transport.Handler{}, fmt.Errorf("%s has the role %s; a coordinator accepts sites and coordinators", peer.Name, peer.Role)
		}
	})
}

func listPeers(network *config.Network) []entry.Peer {
	var peers []entry.Peer
	for _, region := range network.Regions {
		for _, coordinator := range region.Coordinators {
			peers = append(peers, entry.Peer{Peer: transport.Peer{Name: coordinator.Name, Address: coordinator.Address}, Region: region.Name})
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
