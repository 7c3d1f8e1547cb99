package mesh

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/store/liveness"
)

// Each coordinator decides alone whether it is an entry. Any number of entries is safe, so they need no agreement:
// too many cost only connections, and too few only capacity.
//
// A coordinator becomes one only if the witnesses report better ones as down, which includes those that have lost only the store. A slow entry must not be
// replaced, because the handshakes of its successors would add to the load that has made it slow.

const (
	// startupDelay is the time that the entries get to dial a new process, or to read the first topology with a tier.
	startupDelay = 3 * time.Second
	// promotionStep exceeds the time in which a new entry dials the other coordinators.
	promotionStep = time.Second
)

// election is the state of one coordinator's decision.
type election struct {
	// shortageSince is 0 while enough entries of lower rank are ready.
	shortageSince time.Duration
	witnesses     liveness.Tally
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
	readyNames := n.entries.listReadyBelowRank(topology, rank, now)
	if n.IsEntry() {
		n.shortageSince = 0
		return len(readyNames) < topology.entryCount
	}
	missingCount := topology.entryCount - len(readyNames)
	if missingCount <= 0 {
		n.shortageSince = 0
		return false
	}
	if n.shortageSince == 0 {
		n.shortageSince = now
	}
	// The candidates take turns, missingCount at a time. The more entries remain, the longer a restart may take.
	turnCount := 1 + (rank-topology.entryCount)/missingCount
	if now < n.shortageSince+time.Duration(turnCount*(1+len(readyNames))-1)*promotionStep {
		return false
	}
	otherNames := slices.DeleteFunc(slices.Clone(topology.ranking[:rank]), func(name string) bool { return slices.Contains(readyNames, name) })
	return rank-n.countDown(otherNames, now) < topology.entryCount
}

// countDown returns how many of names the witnesses have reported as down, and asks them again.
func (n *Node) countDown(names []string, now time.Duration) (downCount int) {
	n.Witnesses.AskWitnesses(names, func(report liveness.Report) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.witnesses.Add(report, now)
	})
	for _, name := range names {
		if n.witnesses.IsDown(name, now) {
			downCount++
		}
	}
	return downCount
}
