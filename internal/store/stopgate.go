package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	// peerReturnTimeout is how long a stopping node waits for a peer that may be restarting. A peer that recovers prolongs
	// the wait up to maxStopDelay, which is below the TimeoutStopSec of the systemd unit.
	peerReturnTimeout = 3 * time.Second
	maxStopDelay      = 8 * time.Second
	stopPollInterval  = 50 * time.Millisecond
	// stopCallTimeout is how long a paused or distant peer can delay one poll.
	stopCallTimeout = 500 * time.Millisecond
)

// stopState is the result of protocol.KindStopNotice. It is encoded as CBOR, and is zero for a peer that did not reply.
type stopState struct {
	IsVoting, IsRecovering, IsStopping bool
}

// stopGate orders the stops of nodes that were asked to stop at the same time. A node counts on a stopping
// peer only if that has a higher index, and has taken its notice before deciding to leave.
type stopGate struct {
	mutex               sync.Mutex
	isStopping, hasLeft bool
	// noticeSenders holds the peers that have sent protocol.KindStopNotice since the current poll began.
	noticeSenders []string
}

// handleStopNotice answers the notice of the peer called peerName.
func (s *Server) handleStopNotice(peerName string) stopState {
	isVoting, gate := s.acceptor.IsRecovered() && s.checkDisk() == nil, &s.stopGate
	isRecovering := s.acceptor.IsRecovering()
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if !slices.Contains(gate.noticeSenders, peerName) {
		gate.noticeSenders = append(gate.noticeSenders, peerName)
	}
	return stopState{IsVoting: isVoting && !gate.hasLeft, IsRecovering: isRecovering, IsStopping: gate.isStopping}
}

// waitUntilDispensable returns once the store keeps its quorum without the node, has none to keep, or is stopping as a whole.
// After peerReturnTimeout or maxStopDelay it seals the disk instead. The node must keep running meanwhile, and stop afterwards.
func (s *Server) waitUntilDispensable(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxStopDelay)
	defer cancel()
	var votingPeers []string
	for returnDeadline := time.Now().Add(peerReturnTimeout); s.acceptor.IsRecovered(); sleepUnlessDone(ctx, stopPollInterval) {
		isOverdue := ctx.Err() != nil || time.Now().After(returnDeadline)
		if isOverdue {
			s.logger.Warn("stopping although the store needs this node for its majority")
			s.acceptor.Seal(votingPeers)
			return
		}
		members := s.acceptor.GetMembership().Members
		// A poll that maxStopDelay cut short would take every peer for absent.
		states, hasLeft := s.tryLeave(context.WithoutCancel(ctx), members)
		if hasLeft {
			return
		}
		votingPeers = nil
		for index, state := range states {
			if state.IsVoting {
				votingPeers = append(votingPeers, members[index])
			}
			if state.IsRecovering {
				returnDeadline = time.Now().Add(peerReturnTimeout)
			}
		}
	}
}

// tryLeave polls the peers once, and returns the state of each member.
func (s *Server) tryLeave(ctx context.Context, members []string) (states []stopState, hasLeft bool) {
	gate := &s.stopGate
	gate.mutex.Lock()
	gate.isStopping, gate.noticeSenders = true, nil
	gate.mutex.Unlock()

	states = s.sendStopNotices(ctx, members)

	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	for index, name := range members {
		states[index].IsStopping = states[index].IsStopping || slices.Contains(gate.noticeSenders, name)
	}
	gate.hasLeft = isDispensable(slices.Index(members, s.options.Name), states)
	return states, gate.hasLeft
}

func (s *Server) sendStopNotices(ctx context.Context, members []string) []stopState {
	ctx, cancel := context.WithTimeout(ctx, stopCallTimeout)
	defer cancel()
	states := make([]stopState, len(members))
	var calls sync.WaitGroup
	for index, name := range members {
		if conn := s.peers.getPeer(name).admittedConn.Load(); conn != nil {
			// A node of network version 3 fails the call, and so counts as absent.
			calls.Go(func() { states[index], _ = wire.Call[stopState](ctx, conn, protocol.KindStopNotice, nil) })
		}
	}
	calls.Wait()
	return states
}

// isDispensable reports whether the voting member at selfIndex, whose element of states is zero, may stop now.
func isDispensable(selfIndex int, states []stopState) bool {
	var remainingVoterCount, runningCount, stayingCount int
	for index, state := range states {
		if !state.IsVoting && !state.IsRecovering {
			continue
		}
		runningCount++
		if !state.IsStopping {
			stayingCount++
		}
		stopsFirst := state.IsStopping && index < selfIndex
		if state.IsVoting && !stopsFirst {
			remainingVoterCount++
		}
	}
	quorumSize := protocol.GetQuorumSize(len(states))
	hasQuorumToKeep := runningCount+1 >= quorumSize && stayingCount > 0
	return remainingVoterCount >= quorumSize || !hasQuorumToKeep
}
