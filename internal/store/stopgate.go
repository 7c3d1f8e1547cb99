package store

import (
	"context"
	"errors"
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
	// maxUnsealedStopDelay replaces it in the last step of the node's own recovery, where a stop would be no better than a kill.
	maxUnsealedStopDelay = time.Minute
	stopPollInterval     = 50 * time.Millisecond
	// stopCallTimeout is how long a paused or distant peer can delay one poll.
	stopCallTimeout = 500 * time.Millisecond
)

// stopState is the result of protocol.KindStopNotice. It is encoded as CBOR, and is zero for a peer without a connection.
type stopState struct {
	// IsRunning also holds for a connected peer whose call timed out or whose disk has stalled, and for one that sent a notice during the poll.
	IsRunning, IsVoting, IsRecovering, IsStopping bool
	// ConnectedPeers is the result of resumeGuard.listConnectedPeers.
	ConnectedPeers []string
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
	// In this order, an admission that started a recovery shows in one of the two results.
	connectedPeers := s.resumeGuard.listConnectedPeers()
	isRecovering := s.acceptor.IsRecovering()
	isRecovered := !isRecovering && s.acceptor.IsRecovered()
	isDiskStalled := s.checkDisk() != nil
	gate := &s.stopGate
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if !slices.Contains(gate.noticeSenders, peerName) {
		gate.noticeSenders = append(gate.noticeSenders, peerName)
	}
	isRecovered = isRecovered && !gate.hasLeft
	return stopState{
		IsRunning: isRecovered || isRecovering, IsVoting: isRecovered && !isDiskStalled, IsRecovering: isRecovering,
		IsStopping: gate.isStopping, ConnectedPeers: connectedPeers,
	}
}

// waitUntilDispensable returns once the store keeps its quorum without the node, has none to keep, or is stopping as a whole.
// After peerReturnTimeout or maxStopDelay it seals the disk instead. The node must keep running meanwhile, and stop afterwards.
// An interrupted node first finishes its recovery: the return of a restarted peer interrupts the rest of a bare majority.
func (s *Server) waitUntilDispensable(ctx context.Context) {
	startedAt := time.Now()
	ranks := peerRanks{}
	for returnDeadline := startedAt.Add(peerReturnTimeout); s.acceptor.IsCurrent(); sleepUnlessDone(ctx, stopPollInterval) {
		members := s.acceptor.GetMembership().Members
		// A poll that ctx cut short would take every peer for absent.
		states, hasLeft := s.tryLeave(context.WithoutCancel(ctx), members)
		if hasLeft {
			return
		}
		ranks.update(members, states)
		if s.acceptor.IsRecovering() || slices.ContainsFunc(states, func(state stopState) bool { return state.IsRecovering }) {
			returnDeadline = time.Now().Add(peerReturnTimeout)
		}
		elapsed := time.Since(startedAt)
		isOverdue := ctx.Err() != nil || elapsed > maxStopDelay || time.Now().After(returnDeadline)
		if isOverdue && (s.acceptor.Seal(ranks.selectSealPeers(members)) || ctx.Err() != nil || elapsed > maxUnsealedStopDelay) {
			s.logger.Warn("stopping although the store needs this node for its majority")
			return
		}
	}
}

// peerRanks holds, by name, how likely each running peer is to vote at the node's next start.
type peerRanks map[string]int

const (
	rankUnresponsive = iota + 1
	// rankResponsive is a peer that recovers, or has replied to an earlier poll.
	rankResponsive
	rankVoting
)

// update takes the states of members in a poll.
func (r peerRanks) update(members []string, states []stopState) {
	for index, name := range members {
		switch state := states[index]; {
		case state.IsVoting:
			r[name] = rankVoting
		case state.IsRecovering:
			r[name] = rankResponsive
		case state.IsRunning:
			r[name] = min(max(r[name], rankUnresponsive), rankResponsive)
		default:
			delete(r, name)
		}
	}
}

// selectSealPeers returns the best peers, and no more than complete a quorum of members: a seal needs all of its peers.
func (r peerRanks) selectSealPeers(members []string) []string {
	names := slices.DeleteFunc(slices.Clone(members), func(name string) bool { return r[name] == 0 })
	slices.SortStableFunc(names, func(left, right string) int { return r[right] - r[left] })
	return names[:min(len(names), protocol.GetQuorumSize(len(members))-1)]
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
		// A poll is not atomic: a peer that left during it may have counted on a restarted node that the poll missed.
		if slices.Contains(gate.noticeSenders, name) {
			states[index].IsRunning, states[index].IsStopping = true, true
		}
	}
	gate.hasLeft = isDispensable(members, slices.Index(members, s.options.Name), states)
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
			calls.Go(func() {
				state, err := wire.Call[stopState](ctx, conn, protocol.KindStopNotice, nil)
				state.IsRunning = state.IsRunning || errors.Is(err, context.DeadlineExceeded)
				states[index] = state
			})
		}
	}
	calls.Wait()
	return states
}

// isDispensable reports whether the voting member at selfIndex, whose element of states is zero, may stop now.
// A remaining voter counts only if it is connected to a quorum of them: otherwise its resumeGuard
// starts a recovery at the next new connection. A restarted node can vote before its peers have dialed it.
func isDispensable(members []string, selfIndex int, states []stopState) bool {
	var runningCount, stayingCount int
	remainingVoters := map[string]stopState{}
	for index, state := range states {
		if !state.IsRunning {
			continue
		}
		runningCount++
		if !state.IsStopping {
			stayingCount++
		}
		stopsFirst := state.IsStopping && index < selfIndex
		if state.IsVoting && !stopsFirst {
			remainingVoters[members[index]] = state
		}
	}
	quorumSize := protocol.GetQuorumSize(len(states))
	connectedVoterCount := 0
	for _, voter := range remainingVoters {
		reachableCount := 1
		for _, name := range voter.ConnectedPeers {
			if remainingVoters[name].IsVoting {
				reachableCount++
			}
		}
		if reachableCount >= quorumSize {
			connectedVoterCount++
		}
	}
	hasQuorumToKeep := runningCount+1 >= quorumSize && stayingCount > 0
	return connectedVoterCount >= quorumSize || !hasQuorumToKeep
}
