package rollout

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
)

// ListOutdatedNodes describes each node that is not known to support transport.NewestVersion. A site
// states its version when it registers, and any other node in the handshake of a connection from endpoint.
func ListOutdatedNodes(ctx context.Context, store kv.Client, endpoint *transport.Endpoint, network *config.Network) ([]string, error) {
	current, err := readRoster(ctx, store, roster.NewEmpty())
	if err != nil {
		return nil, err
	}
	peers := network.ListStorePeers()
	for _, coordinator := range network.ListCoordinators() {
		if !coordinator.IsPending {
			peers = append(peers, transport.Peer{Name: coordinator.Name, Address: coordinator.Address})
		}
	}
	outdated := make([]string, len(peers))
	var handshakes sync.WaitGroup
	for index, peer := range peers {
		handshakes.Go(func() {
			conn, err := endpoint.Connect(ctx, peer, nil)
			if err != nil {
				outdated[index] = err.Error()
				return
			}
			conn.Close(nil)
			if !slices.Contains(transport.ListProtocols(transport.NewestVersion), conn.Protocol()) {
				outdated[index] = fmt.Sprintf("%s speaks only %s", peer.Name, conn.Protocol())
			}
		})
	}
	handshakes.Wait()
	for _, site := range current.Sites {
		if site.NewestVersion < transport.NewestVersion {
			outdated = append(outdated, fmt.Sprintf("%s last ran a release of version %d", site.Name, max(site.NewestVersion, 1)))
		}
	}
	return slices.DeleteFunc(outdated, func(description string) bool { return description == "" }), nil
}
