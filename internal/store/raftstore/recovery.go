package raftstore

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"tolvera.example/oncopool/internal/wire"
)

// A disk cannot detect that it was restored or wiped, so a starting node assumes
// that it has forgotten votes and acknowledgements. It ignores Raft until it has a
// floor: a term and a log position that cover whatever it may have promised.
//
// Warm start: the leader commits a marker entry while the node is silent, hence
// on a majority that excludes it. The marker follows every committed entry, and
// that majority rejects any candidate for which the node voted before its start.
// The floor is the marker. The node votes once its log has reached the floor.
//
// Cold start, with too few recovered peers to commit a marker: the floor is the
// highest term and the most complete log that all nodes report. The node votes at
// once, but only for a candidate whose log has reached the floor.

const (
	probeTicks = 20
	// partialRoundProbes is how many probe intervals a round waits for further
	// nodes before a lowered RecoveryNodeCount ends it.
	partialRoundProbes = 10
)

var (
	errAwaitingPeers = errors.New("recovering: waiting for a majority of recovered store nodes or, in a cold start, for every store node")
	errCatchingUp    = errors.New("recovering: copying the log from the leader")
)

// probe asks a peer for a report, and the leader for an admission.
type probe struct {
	Round          uint64
	NeedsAdmission bool
}

type report struct {
	Round       uint64
	Term        uint64
	Last        position
	IsRecovered bool
}

// recovery is the state of one start. Its zero value ignores all of Raft.
type recovery struct {
	hasFloor, isCold, isComplete bool
	isClusterEmpty               bool
	floorTerm                    uint64
	floor                        position

	// A round restarts whenever a connection opens or closes, so that all its
	// reports are later than the start of every process that sent one.
	round      uint64
	probeCount int
	reports    map[uint64]report
}

// allows reports whether the node may process message.
func (r *recovery) allows(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		// The node may have voted in floorTerm already. Raft answers an outdated
		// pre-vote with the current term, which the candidate needs to learn.
		if message.GetType() == raftpb.MsgVote && message.GetTerm() <= r.floorTerm {
			return false
		}
		candidate := position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return r.isComplete || r.isCold && !candidate.isBefore(r.floor)
	case raftpb.MsgTimeoutNow:
		return r.isComplete
	default:
		return r.hasFloor
	}
}

// describe returns what the node waits for, or nil if it has recovered.
func (r *recovery) describe() error {
	switch {
	case r.isComplete:
		return nil
	case r.hasFloor:
		return errCatchingUp
	case r.isClusterEmpty:
		return ErrNotInitialized
	}
	return errAwaitingPeers
}

func (c *consensus) startRecoveryRound() {
	if r := &c.recovery; !r.isComplete {
		r.round, r.probeCount, r.reports = r.round+1, 0, map[uint64]report{}
		c.sendProbes()
	}
}

func (c *consensus) sendProbes() {
	payload := wire.Marshal(probe{Round: c.recovery.round, NeedsAdmission: !c.recovery.hasFloor})
	for _, p := range c.peers {
		_ = p.conn.Send(kindProbe, payload) // The next probe interval repeats it.
	}
}

// advanceRecovery runs once per probe interval. Rounds continue until the node
// has caught up, because the nodes that hold its floor may fail before that.
func (c *consensus) advanceRecovery() {
	r := &c.recovery
	if r.isComplete {
		return
	}
	r.probeCount++
	switch nodeCount := len(r.reports) + 1; {
	case nodeCount == len(c.node.options.Members):
		c.startRecoveryRound()
	case nodeCount >= c.node.options.RecoveryNodeCount && r.probeCount >= partialRoundProbes:
		c.evaluateRound()
		c.startRecoveryRound()
	default:
		c.sendProbes()
	}
}

func (c *consensus) createReport(round uint64) report {
	c.processReady() // Brings lastPosition up to date.
	return report{Round: round, Term: c.raft.BasicStatus().GetTerm(), Last: c.lastPosition, IsRecovered: c.recovery.isComplete}
}

func (c *consensus) answerProbe(p *peer, received probe) {
	_ = p.conn.Send(kindReport, wire.Marshal(c.createReport(received.Round)))
	n := c.node
	if !received.NeedsAdmission || !n.IsLeader() {
		return
	}
	n.tasks.Go(func() {
		// A marker that a later leader commits may precede entries that the peer
		// acknowledged before its restart, so only a commit in its own term counts.
		marker, err := n.replicate(operationNone, nil)
		if err == nil && marker.position.Term == n.view.Load().term {
			_ = p.conn.Send(kindAdmission, wire.Marshal(marker.position))
		}
	})
}

func (c *consensus) acceptAdmission(marker position) {
	if !c.recovery.hasFloor {
		c.adoptFloor(marker.Term, marker)
	}
}

func (c *consensus) recordReport(p *peer, received report) {
	r := &c.recovery
	if r.isComplete || received.Round != r.round {
		return
	}
	r.reports[p.id] = received
	if len(r.reports)+1 == len(c.node.options.Members) {
		c.evaluateRound()
	}
}

// evaluateRound adopts the floor of a cold start, unless a warm start is possible.
func (c *consensus) evaluateRound() {
	r := &c.recovery
	highest, recoveredCount := c.createReport(r.round), 0
	for _, received := range r.reports {
		highest.Term = max(highest.Term, received.Term)
		if highest.Last.isBefore(received.Last) {
			highest.Last = received.Last
		}
		if received.IsRecovered {
			recoveredCount++
		}
	}
	if r.isClusterEmpty = highest.Last.Index == 0; r.isClusterEmpty {
		c.publishView()
		return
	}
	// The floor of each round is sufficient by itself, so the lowest one is kept.
	if recoveredCount > len(c.node.options.Members)/2 || r.isCold && !highest.Last.isBefore(r.floor) {
		return
	}
	c.node.logger.Info("cold start", "node_count", len(r.reports)+1, "term", highest.Term, "last_term", highest.Last.Term, "last_index", highest.Last.Index)
	r.isCold = true
	c.adoptFloor(highest.Term, highest.Last)
}

func (c *consensus) adoptFloor(term uint64, floor position) {
	r := &c.recovery
	r.hasFloor, r.floorTerm, r.floor = true, max(r.floorTerm, term), floor
	if c.raft.BasicStatus().GetTerm() < term {
		// Any response with a higher term makes Raft adopt that term.
		_ = c.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &c.node.id, Term: &term})
	}
	c.checkCaughtUp()
	c.publishView()
}

func (c *consensus) checkCaughtUp() {
	if r := &c.recovery; !r.isComplete && r.hasFloor && !c.node.storage.log.getLastPosition().isBefore(r.floor) {
		r.isComplete = true
		c.publishView()
	}
}
