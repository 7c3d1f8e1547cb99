package mesh

import "time"

// Each coordinator decides alone whether it is an entry, from the entries that have dialed it. Any number of entries
// is safe, so they need no agreement: too many cost only connections, and too few only capacity.

const (
	// startupDelay is the time that the entries get to dial a new process, or to read the first topology with a tier.
	startupDelay = 3 * time.Second
	// promotionStep exceeds the time in which a new entry dials the other coordinators.
	promotionStep = time.Second
)

// election is the state of one coordinator's decision.
type election struct {
	// shortageSince is 0 while enough entries of lower rank respond.
	shortageSince time.Duration
}

// IsEntry reports whether the coordinator takes queries itself, and so has a view of the whole network.
func (n *Node) IsEntry() bool { return n.isEntry.Load() }

// HasRelayLinks reports whether the coordinator dials every relay, which a former entry still does for a while.
func (n *Node) HasRelayLinks() bool { return n.hasRelayLinks.Load() }

func (n *Node) decideIsEntry(topology *Topology, now time.Duration) bool {
	rank := topology.getRank(n.Name)
	if !topology.hasTier() || rank < topology.entryCount {
		return true
	}
	respondingCount, readyCount := n.entries.countBelowRank(topology, rank, now)
	if n.IsEntry() {
		return readyCount < topology.entryCount
	}
	missingCount := topology.entryCount - respondingCount
	if missingCount <= 0 {
		n.shortageSince = 0
		return false
	}
	if n.shortageSince == 0 {
		n.shortageSince = now
	}
	// The candidates take turns, missingCount at a time. The more entries remain, the longer a restart may take.
	turnCount := 1 + (rank-topology.entryCount)/missingCount
	if now < n.shortageSince+time.Duration(turnCount*(1+respondingCount))*promotionStep {
		return false
	}
	n.shortageSince = 0
	return true
}
