// Package proposer holds the client's state machines: a Proposal for each operation on a
// key, and the Mirror of the directory. It has no clock, network or randomness, so a
// simulation runs it deterministically. Nothing in it is safe for concurrent use.
package proposer

import (
	"fmt"
	"strings"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// maxRound is above the round of every correct proposer, and far below an overflow.
const maxRound = 1 << 62

// Options configures a Proposal.
type Options struct {
	// ID is random, not zero and used by no other proposal.
	ID     uint64
	Vector protocol.Vector
	// SourceIndex is the node that is first asked for the content of a write-once value.
	SourceIndex int
}

// Proposal is one linearizable operation on one key.
type Proposal struct {
	key protocol.Key
	// id names the writer of a register version, and ballotID that of a ballot.
	id, ballotID uint64
	vector       protocol.Vector
	sourceIndex  int
	isRead       bool
	isFencing    bool
	// ownValue is nil in a write until Propose. swap is nil unless the operation is one.
	ownValue *protocol.Value
	swap     *swap

	// request is the only request whose replies count. It is nil once the proposal has ended.
	request *protocol.Request
	replies []*protocol.Reply
	// proposed is the value of the latest accept request.
	proposed *protocol.Value
	// ballot is that of the latest prepare. highestSeen is the highest ballot that any node reported.
	ballot, highestSeen   protocol.Ballot
	isBackingOff          bool
	retryCount, pollCount int
	// isCompleting is set once a write without a value has found another writer's unresolved one.
	isCompleting bool
	// unresolvedReadCount counts the reads that found a ballot which may or may not be chosen.
	unresolvedReadCount int
	// result is held back while a directory register is published.
	result *Result
}

func newProposal(key protocol.Key, options Options) *Proposal {
	return &Proposal{
		key: key, id: options.ID, ballotID: options.ID, vector: options.Vector, sourceIndex: options.SourceIndex % options.Vector.GetNodeCount(),
		replies: make([]*protocol.Reply, options.Vector.GetNodeCount()),
	}
}

// NewRead returns the read of a write-once value or of a register.
func NewRead(key protocol.Key, options Options) *Proposal {
	p := newProposal(key, options)
	p.isRead = true
	return p
}

// NewWrite returns the write of a write-once value. It prepares a ballot and waits for Propose.
func NewWrite(name string, options Options) *Proposal {
	return newProposal(protocol.NewKey(protocol.SpaceValue, name), options)
}

// NewSwap returns a compare-and-swap of a register.
func NewSwap(name string, expectedVersion uint64, data []byte, options Options) *Proposal {
	p := newProposal(protocol.NewKey(protocol.SpaceRegister, name), options)
	p.swap = &swap{expectedVersion: expectedVersion, data: data}
	return p
}

// NewPublish returns the write of an empty directory entry that has no register.
func NewPublish(name string, version uint64, options Options) *Proposal {
	p := newProposal(protocol.NewKey(protocol.SpaceRegister, name), options)
	p.result = &Result{Register: kv.Register{Version: version}}
	return p
}

// Start returns the first request. It also restarts the current phase under a newer vector.
func (p *Proposal) Start() Step {
	switch {
	case p.result != nil:
		return p.publish()
	case p.isRead && p.unresolvedReadCount < 2:
		// An unresolved ballot usually belongs to a live writer, which a prepare would preempt.
		return p.send(&protocol.Request{Operation: protocol.OperationRead, Key: p.key, IsPromiseRequested: p.isFencing})
	}
	return p.prepare()
}

// CanRestart reports whether the proposal reads or writes a key, and is not only a publication.
func (p *Proposal) CanRestart() bool { return p.isWriteOnce() || p.swap != nil || p.isRead }

// Restart discards what the proposal has read and prepared. The store may have been restored since, and a register's
// earlier state would hide or overwrite its next versions. The caller may also have resumed from a memory snapshot,
// after it sent another value under these ballots. Later ballots therefore carry ballotID, which is like Options.ID.
func (p *Proposal) Restart(ballotID uint64) Step {
	p.result, p.ballotID = nil, ballotID
	return p.Start()
}

// Retry continues after a timeout or a backoff. It starts another attempt only if this one cannot succeed.
func (p *Proposal) Retry() Step {
	if p.request == nil {
		return Step{}
	}
	p.retryCount++
	counts, isRead := countReplies(p.replies), p.request.Operation == protocol.OperationRead
	// One node suffices for the read of a chosen write-once value, once it is the source.
	needsSource := isRead && p.isWriteOnce() && counts.isChosen
	if counts.reportCount < p.getQuorumSize() && !needsSource {
		return p.repeatRequest()
	}
	if isRead {
		if !counts.isChosen {
			p.unresolvedReadCount++
		}
		p.selectSource(counts.highest)
	}
	return p.Start()
}

// repeatRequest asks the failed and the silent nodes again. The replies to the earlier calls still count:
// a new request would discard them, and so never end on a store that replies later than the timeout.
func (p *Proposal) repeatRequest() Step {
	for nodeIndex := range p.replies {
		if !p.HasReport(nodeIndex) {
			p.replies[nodeIndex] = nil
		}
	}
	p.isBackingOff = false
	return Step{Request: p.request}
}

// HasReport reports whether the node at nodeIndex has granted or rejected the current request.
func (p *Proposal) HasReport(nodeIndex int) bool {
	return p.replies[nodeIndex] != nil && isReport(p.replies[nodeIndex])
}

// GetRetryCount returns the number of calls of Retry.
func (p *Proposal) GetRetryCount() int { return p.retryCount }

// Propose supplies the value of a write. vector is the newest one that the caller knows.
func (p *Proposal) Propose(value *protocol.Value, vector protocol.Vector) Step {
	if p.request == nil {
		return Step{}
	}
	p.ownValue, p.retryCount = value, 0
	if !p.vector.Covers(vector) {
		p.vector = p.vector.Merge(vector)
		return p.prepare()
	}
	if counts := countReplies(p.replies); counts.okCount < p.getQuorumSize() && p.isStalled(counts) {
		return p.prepare()
	}
	return p.evaluate()
}

// GetRequestFor returns the variant of request for the node at nodeIndex.
func (p *Proposal) GetRequestFor(request *protocol.Request, nodeIndex int) protocol.Request {
	variant := *request
	variant.IsValueRequested = request.Operation == protocol.OperationRead && (nodeIndex == p.sourceIndex || !p.isWriteOnce() || !p.isRead)
	return variant
}

// Receive takes the reply of the node at nodeIndex to request. A failed call is a reply with StatusUnavailable.
func (p *Proposal) Receive(request *protocol.Request, nodeIndex int, reply *protocol.Reply) Step {
	switch {
	case p.request == nil:
		return Step{}
	case p.isWriteOnce() && reply.Header.IsChosen && reply.Value != nil:
		return p.finish(reply.Value)
	case request != p.request || p.HasReport(nodeIndex):
		return Step{}
	case reply.Status == protocol.StatusStaleVector:
		p.vector = p.vector.Merge(reply.Vector)
		return p.Start()
	}
	p.replies[nodeIndex] = reply
	for _, ballot := range [...]protocol.Ballot{reply.Promised, reply.Header.Ballot} {
		if p.highestSeen.IsBelow(ballot) {
			p.highestSeen = ballot
		}
	}
	return p.evaluate()
}

func (p *Proposal) isWriteOnce() bool { return p.key.Space() == protocol.SpaceValue }

func (p *Proposal) isAwaitingValue() bool { return p.isWriteOnce() && !p.isRead && p.ownValue == nil }

// isPassive reports whether the proposal prepares in round 0, where it preempts no later round.
func (p *Proposal) isPassive() bool { return p.isAwaitingValue() && !p.isCompleting }

func (p *Proposal) getQuorumSize() int { return protocol.GetQuorumSize(len(p.replies)) }

// isStalled reports whether waiting for the remaining replies, which may never come, is not enough.
func (p *Proposal) isStalled(counts tally) bool {
	return counts.reportCount >= p.getQuorumSize() || counts.failureCount > len(p.replies)-p.getQuorumSize()
}

func (p *Proposal) send(request *protocol.Request) Step {
	request.Vector = p.vector
	p.request, p.isBackingOff = request, false
	clear(p.replies)
	if nodeCount := p.vector.GetNodeCount(); nodeCount != len(p.replies) {
		p.replies = make([]*protocol.Reply, nodeCount)
	}
	return Step{Request: request}
}

// prepare starts a ballot above every earlier one of this proposal. The first attempt ignores other
// proposers: equal rounds are decided by the ID, whereas outbidding at once would let no proposer finish.
func (p *Proposal) prepare() Step {
	p.leaveExhaustedEpoch()
	ballot := protocol.Ballot{Epoch: p.vector.Epoch(), Round: 1, ProposerID: p.ballotID}
	switch {
	case p.isPassive():
		ballot.Round = 0
	case p.swap != nil:
		ballot.Round = (min(p.swap.expectedVersion, maxBaseVersion) + 1) * roundsPerVersion
	}
	if p.retryCount > 0 && !p.isPassive() && p.highestSeen.Epoch == ballot.Epoch {
		ballot.Round = max(ballot.Round, p.highestSeen.Round+1)
	}
	if p.highestSeen.IsFence() && !p.isPassive() && p.highestSeen.Epoch == ballot.Epoch {
		ballot.Round = max(ballot.Round, p.highestSeen.Round) // every ProposerID is above that of a fence
	}
	// A ballot under which no value was proposed may be prepared again.
	if p.ballot.Epoch == ballot.Epoch && !p.isPassive() {
		ballot.Round = max(ballot.Round, p.ballot.Round+1)
	}
	p.ballot = ballot
	return p.send(&protocol.Request{Operation: protocol.OperationPrepare, Key: p.key, Ballot: ballot})
}

// leaveExhaustedEpoch moves to the next epoch, in which the rounds start again, if a faulty proposer has used up the key's rounds.
func (p *Proposal) leaveExhaustedEpoch() {
	if p.highestSeen.Epoch == p.vector.Epoch() && p.highestSeen.Round >= maxRound {
		p.vector = p.vector.Increment(p.vector.GetNodeCount())
	}
}

// accept asks for votes for value. ballot is the proposal's own, or one under which a node reported value.
func (p *Proposal) accept(ballot protocol.Ballot, value *protocol.Value) Step {
	p.proposed = value
	return p.send(&protocol.Request{Operation: protocol.OperationAccept, Key: p.key, Ballot: ballot, Value: *value})
}

// canRepeatAccept reports whether the accept of the highest reported ballot can be sent again for its writer,
// who may have stopped. The vectors that reach a quorum are ordered, so one epoch means one vector, and the
// request is a duplicate of the writer's own. Unlike a prepare, it preempts no writer that is still running.
func (p *Proposal) canRepeatAccept(counts tally) bool {
	return counts.value != nil && counts.highest.Epoch == p.vector.Epoch() && counts.highest == p.highestSeen
}

// publish makes a directory register visible to every later Mirror round before it is returned.
func (p *Proposal) publish() Step {
	entry := protocol.DirectoryEntry{Name: p.key.Name(), Version: p.result.Register.Version, Data: p.result.Register.Data}
	return p.send(&protocol.Request{Operation: protocol.OperationPublish, Directory: []protocol.DirectoryEntry{entry}})
}

func (p *Proposal) evaluate() Step {
	counts, quorumSize := countReplies(p.replies), p.getQuorumSize()
	if counts.deniedCount >= quorumSize {
		return p.setResult(&Result{Err: fmt.Errorf("key %q: %w", p.key.Name(), kv.ErrWriteDenied)})
	}
	hasReports := counts.reportCount >= quorumSize
	if hasReports && p.shouldPoll(counts) {
		return p.pollPreemptor(counts)
	}
	isChosen := hasReports && counts.isChosen
	switch p.request.Operation {
	case protocol.OperationRead:
		switch {
		case counts.emptyCount >= quorumSize:
			if !p.needsFence(counts) {
				return p.finish(nil)
			}
			if !p.hasSeenActiveWriter() {
				return p.prepareFence()
			}
		case isChosen && counts.value != nil:
			return p.finish(counts.value)
		case isChosen && p.replies[p.sourceIndex] != nil:
			p.selectSource(counts.highest)
			return p.Start()
		case hasReports && p.isWriteOnce() && p.replies[p.sourceIndex] != nil:
			return p.resolveRead(counts)
		}
	case protocol.OperationPrepare:
		switch {
		case isChosen && p.isDecidedBy(counts.value):
			return p.finish(counts.value)
		case p.isAwaitingValue() && counts.emptyCount >= quorumSize:
			return Step{IsIdle: true}
		case counts.okCount >= quorumSize && p.isFencing:
			return p.proposeFence(counts.promisedValue)
		case counts.okCount >= quorumSize:
			return p.proposeOver(counts.promisedValue)
		case hasReports && p.isWriteOnce() && p.canRepeatAccept(counts):
			p.isCompleting = true
			return p.accept(counts.highest, counts.value)
		case hasReports && p.ballot.Round == 0:
			p.isCompleting = true
			return p.prepare()
		}
	case protocol.OperationAccept:
		if counts.okCount >= quorumSize && p.request.Ballot.IsFence() {
			return p.finish(nil)
		}
		if counts.okCount >= quorumSize {
			chosen := &protocol.Entry{Key: p.key, Ballot: p.request.Ballot}
			step := p.finish(p.proposed)
			step.Chosen = chosen
			return step
		}
		if hasReports && p.ballot.Round == 0 {
			return p.prepare()
		}
	default:
		if counts.okCount >= quorumSize {
			return p.setResult(p.result)
		}
	}
	if p.isBackingOff || !p.isStalled(counts) {
		return Step{}
	}
	p.isBackingOff = true
	return Step{ShouldBackOff: true, IsAwaitingWriter: p.isFencing && p.request.Operation == protocol.OperationRead && p.hasSeenActiveWriter()}
}

// isDecidedBy reports whether a chosen value ends the proposal without a write.
func (p *Proposal) isDecidedBy(chosen *protocol.Value) bool {
	if p.swap == nil {
		return true
	}
	state, err := decodeRegister(chosen)
	// Below the expected version, an earlier attempt could still be chosen unless it is overwritten.
	return err != nil || state.Version > p.swap.expectedVersion || state.Version < p.swap.expectedVersion && !p.swap.isProposed
}

// proposeOver proposes under a promised ballot. previous is the value of the highest ballot that the quorum held.
func (p *Proposal) proposeOver(previous *protocol.Value) Step {
	if p.swap != nil {
		state, err := decodeRegister(previous)
		if err != nil {
			return p.setResult(&Result{Err: err})
		}
		if state.Version == p.swap.expectedVersion {
			state = p.swap.apply(state, p.id)
		}
		if previous != nil || p.swap.isProposed {
			return p.accept(p.ballot, state.encode())
		}
	}
	switch {
	case previous != nil:
		p.isCompleting = true
		return p.accept(p.ballot, previous)
	case p.ownValue != nil:
		return p.accept(p.ballot, p.ownValue)
	}
	return p.finish(nil)
}

// finish takes the chosen value, or nil if none was chosen when the proposal started.
func (p *Proposal) finish(chosen *protocol.Value) Step {
	if p.isWriteOnce() {
		return p.setResult(&Result{Value: chosen})
	}
	state, err := decodeRegister(chosen)
	result := &Result{Register: state.Register, Err: err}
	if p.swap != nil && err == nil {
		result.IsSwapped, result.Err = p.swap.getOutcome(state, p.id)
	}
	if result.IsSwapped {
		result.Register = kv.Register{Version: p.swap.expectedVersion + 1, Data: p.swap.data}
	}
	if state.Version == 0 || !strings.HasPrefix(p.key.Name(), kv.DirectoryPrefix) {
		return p.setResult(result)
	}
	p.result = result
	return p.publish()
}

func (p *Proposal) setResult(result *Result) Step {
	p.request = nil
	return Step{Result: result}
}
