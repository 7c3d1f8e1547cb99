package main

import (
	"context"
	"maps"
	"net"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/fault"
)

const (
	// listenHost is a second loopback address, on which a coordinator reuses the port that the cluster reserved for it.
	listenHost  = "127.0.0.2"
	redialDelay = 200 * time.Millisecond
)

// topology tells a node whom to connect to, and with which injected delay.
type topology struct {
	node.Runtime
	tuning
	self transport.Identity
	// roundTrips is the injected delay to each coordinator, by name.
	roundTrips map[string]time.Duration
	// siteRoundTrip is the injected delay between a site and the coordinators of its region.
	siteRoundTrip time.Duration
	// relays holds the coordinator that this coordinator uses in each region.
	relays map[string]config.CoordinatorPeer
	// ownPeer is the zero value at a site.
	ownPeer config.CoordinatorPeer
}

func newTopology(runtime node.Runtime, t tuning, roundTrips map[string]time.Duration) *topology {
	network := &topology{
		Runtime: runtime, tuning: t, self: runtime.Credentials.Identity(), roundTrips: roundTrips, relays: map[string]config.CoordinatorPeer{},
	}
	ownRank := 0
	for rank, peer := range runtime.Network.FindRegion(network.self.Region).Coordinators {
		if peer.Name == network.self.Name {
			ownRank, network.ownPeer = rank, peer
		}
	}
	siteRoundTrips := maps.Clone(roundTrips)
	for _, region := range runtime.Network.Regions {
		network.relays[region.Name] = region.Coordinators[ownRank%t.relayCount]
		for _, peer := range region.Coordinators {
			delete(siteRoundTrips, peer.Name)
		}
	}
	for _, peer := range runtime.Network.Stores {
		delete(siteRoundTrips, peer.Name)
	}
	if len(siteRoundTrips) > 0 {
		network.siteRoundTrip = slices.Min(slices.Collect(maps.Values(siteRoundTrips)))
	}
	return network
}

// listOwnRelays returns the coordinators of the node's region that relay.
func (t *topology) listOwnRelays() []config.CoordinatorPeer {
	return t.Network.FindRegion(t.self.Region).Coordinators[:t.relayCount]
}

// getRegionRoundTrip returns the injected delay to the coordinators of region.
func (t *topology) getRegionRoundTrip(region string) time.Duration {
	return t.roundTrips[t.relays[region].Name]
}

// wrapSiteStream adds the injected delay and the write interval to a stream toward the sites of region.
func (t *topology) wrapSiteStream(stream net.Conn, region string) net.Conn {
	return paceWrites(fault.DelayWrites(stream, t.getRegionRoundTrip(region)+t.siteRoundTrip), t.writeInterval)
}

func getPort(peer config.CoordinatorPeer) string {
	_, port, _ := net.SplitHostPort(peer.Address) // config.LoadNetwork has validated the address.
	return port
}

func getAddress(peer config.CoordinatorPeer) string {
	return net.JoinHostPort(listenHost, getPort(peer))
}

func dialCoordinator(ctx context.Context, peer config.CoordinatorPeer) (net.Conn, error) {
	return transport.DialTCP(ctx, transport.Peer{Name: peer.Name, Address: getAddress(peer)})
}
