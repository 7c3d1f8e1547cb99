package mesh

import (
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// Topology says which coordinators exist, and in which order they become entries. It is immutable.
type Topology struct {
	peers     []transport.Peer
	positions map[string]position
	// ranks is empty if every coordinator is an entry. Otherwise the entryCount running ones of the lowest ranks are.
	ranks      map[string]int
	ranking    []string
	entryCount int
}

// position is a coordinator's region, and its index among the coordinators there.
type position struct {
	region string
	index  int
}

// NewTopology returns the topology of network.
func NewTopology(network *config.Network) *Topology {
	names, entryCount := network.RankEntries()
	t := &Topology{positions: map[string]position{}, ranks: map[string]int{}, ranking: names, entryCount: entryCount}
	for rank, name := range names {
		t.ranks[name] = rank
	}
	for _, region := range network.Regions {
		for index, coordinator := range region.Coordinators {
			t.peers = append(t.peers, transport.Peer{Name: coordinator.Name, Address: coordinator.Address})
			t.positions[coordinator.Name] = position{region.Name, index}
		}
	}
	if !t.hasTier() {
		t.entryCount = len(t.peers)
	}
	return t
}

// CountEntries returns the number of entries while no coordinator has failed.
func (t *Topology) CountEntries() int { return t.entryCount }

func (t *Topology) hasTier() bool { return len(t.ranks) > 0 }

func (t *Topology) hasPeer(name string) bool { return t.positions[name].region != "" }

func (t *Topology) isSameRegion(a, b string) bool {
	return t.positions[a].region == t.positions[b].region
}

// isSuccessor reports whether the named coordinator becomes an entry if all the usual ones fail.
func (t *Topology) isSuccessor(name string) bool {
	rank, isRanked := t.ranks[name]
	return isRanked && rank/t.entryCount == 1
}

// getRank returns the last rank for a coordinator that was not enrolled when the topology was written.
func (t *Topology) getRank(name string) int {
	if rank, isRanked := t.ranks[name]; isRanked {
		return rank
	}
	return len(t.ranks)
}
