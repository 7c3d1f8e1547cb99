package storeclient

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	// attemptTimeout repeats a request for which too few nodes have replied or failed. Streams
	// lose no frames, so it only matters when a node fails while two others are silent.
	attemptTimeout = time.Second
	// lateReplyTimeout is how long after an operation the slower nodes can still acknowledge or request its chunks.
	lateReplyTimeout = time.Second
	minRoundTrip     = 2 * time.Millisecond
	maxBackoff       = 700 * time.Millisecond
	backoffGrowth    = 1.5
	// minWriterBackoff is the minimum delay for proposer.Step.IsAwaitingWriter. A fencing read backs off twice
	// before it preempts a writer, so the writer has 600 ms from its prepare to its accept.
	minWriterBackoff = 300 * time.Millisecond
)

// operation runs one Proposal on the goroutines that read the connections.
type operation struct {
	client *Client
	calls  *callGroup
	// idle is closed when a write waits for its value. done is closed once result is set.
	idle, done chan struct{}
	result     *proposer.Result

	mutex    sync.Mutex
	proposal *proposer.Proposal
	// contexts holds that of the operation's start, and for a write that of its Commit. The end of either ends the operation.
	contexts []context.Context
	// conns carried the latest request.
	conns connSet
	// copyConns are older than every ballot of the operation, so a copy needs no restart.
	copyConns connSet
	timer     *time.Timer
	// retryAt is zero while no retry is due. It tells a timer that was stopped too late from a live one.
	retryAt  time.Time
	sentAt   time.Time
	isIdle   bool
	hasReply bool
}

func (c *Client) newOperation(ctx context.Context, proposal *proposer.Proposal) *operation {
	return &operation{
		client: c, calls: &callGroup{}, proposal: proposal, contexts: []context.Context{ctx}, conns: getConns(c.ListLinks()), copyConns: c.getCopyConns(),
		idle: make(chan struct{}), done: make(chan struct{}),
	}
}

func (o *operation) start() { o.advance((*proposer.Proposal).Start) }

func (o *operation) propose(ctx context.Context, value *protocol.Value) {
	vector := o.client.getVector()
	o.advance(func(proposal *proposer.Proposal) proposer.Step {
		o.contexts = append(o.contexts, ctx)
		return proposal.Propose(value, vector)
	})
}

func (o *operation) abort(cause error) {
	o.advance(func(*proposer.Proposal) proposer.Step { return proposer.Step{Result: &proposer.Result{Err: cause}} })
}

func (o *operation) wait(ctx context.Context) *proposer.Result {
	select {
	case <-o.done:
	case <-ctx.Done():
		o.abort(o.client.explain(ctx))
	}
	return o.result
}

// advance applies event to the proposal unless the operation has ended.
func (o *operation) advance(event func(*proposer.Proposal) proposer.Step) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.result == nil {
		o.execute(event(o.proposal))
	}
}

func (o *operation) execute(step proposer.Step) {
	if step.Chosen != nil {
		o.client.announceChosen(*step.Chosen)
	}
	switch {
	case step.Result != nil:
		o.cancelRetry()
		o.result, o.proposal = step.Result, nil
		close(o.done)
		time.AfterFunc(lateReplyTimeout, o.calls.cancel)
	case step.Request != nil:
		o.broadcast(step.Request)
	case step.ShouldBackOff:
		// The delay exceeds the two round trips in which another proposer prepares and commits.
		roundTrip := max(time.Since(o.sentAt), minRoundTrip)
		factor := math.Pow(backoffGrowth, float64(min(o.proposal.GetRetryCount(), 12)))
		limit := min(time.Duration(4*factor*float64(roundTrip)), maxBackoff)
		delay := limit/2 + rand.N(limit/2)
		if step.IsAwaitingWriter {
			delay = max(delay, minWriterBackoff)
		}
		o.scheduleRetry(delay)
	case step.IsIdle:
		o.cancelRetry()
		if !o.isIdle {
			o.isIdle = true
			close(o.idle)
		}
	}
}

// checkContext is ctx.Err, but reads the clock: after a pause of the process, other goroutines can run before the timer of ctx.
func checkContext(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && ctx.Err() == nil && !time.Now().Before(deadline) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

// broadcast sends request unless a deadline has passed. An accept that a pause delays after
// that check had its promises before the deadline, so a later fence is above its ballot.
func (o *operation) broadcast(request *protocol.Request) {
	for _, ctx := range o.contexts {
		if checkContext(ctx) != nil {
			o.execute(proposer.Step{Result: &proposer.Result{Err: o.client.explain(ctx)}})
			return
		}
	}
	c, conns := o.client, getConns(o.client.ListLinks())
	// New connections are the only sign of a restored store, or of a resume of this process from a memory snapshot.
	if o.proposal.CanRestart() && !conns.isSubsetOf(&o.conns) {
		request = o.proposal.Restart(newProposerID()).Request
	}
	o.conns, o.sentAt, o.hasReply = conns, time.Now(), false
	o.scheduleRetry(attemptTimeout << min(o.proposal.GetRetryCount(), 2))
	holders := c.heldChunks.getHolders(request.Value.Hashes)
	var unreachableNodes []int
	c.discoverMembership(o.calls)
	for nodeIndex := range request.Vector.GetNodeCount() {
		if o.proposal.HasReport(nodeIndex) {
			continue
		}
		variant := o.proposal.GetRequestFor(request, nodeIndex)
		variant.Value.Chunks = omitHeldChunks(request.Value.Chunks, holders, nodeIndex)
		if !c.call(o.calls, conns[nodeIndex], nodeIndex, &variant, func(reply *protocol.Reply) { o.receive(request, holders, nodeIndex, reply) }) {
			unreachableNodes = append(unreachableNodes, nodeIndex)
		}
	}
	o.scheduleCopies(request, holders)
	for _, nodeIndex := range unreachableNodes {
		// A failure alone never ends a proposal or starts another request.
		o.execute(o.proposal.Receive(request, nodeIndex, &protocol.Reply{Status: protocol.StatusUnavailable}))
	}
}

func (o *operation) receive(request *protocol.Request, holders []protocol.NodeSet, nodeIndex int, reply *protocol.Reply) {
	if reply.Status == protocol.StatusMissingChunks && slices.ContainsFunc(holders, func(set protocol.NodeSet) bool { return set.Contains(nodeIndex) }) {
		// The hint was wrong, so the request goes out once more with every chunk.
		noHolders := make([]protocol.NodeSet, len(holders))
		if o.client.call(o.calls, o.client.ListLinks()[nodeIndex].Conn(), nodeIndex, request, func(reply *protocol.Reply) { o.receive(request, noHolders, nodeIndex, reply) }) {
			return
		}
	}
	isOK := reply.Status == protocol.StatusOK
	if isOK {
		o.client.heldChunks.addHolder(request.Value.Hashes, holders, nodeIndex)
	}
	o.advance(func(proposal *proposer.Proposal) proposer.Step {
		if isOK && !o.hasReply {
			o.hasReply = true
			o.client.nearestNode.Store(int32(nodeIndex))
		}
		return proposal.Receive(request, nodeIndex, reply)
	})
}

func (o *operation) scheduleRetry(delay time.Duration) {
	o.retryAt = time.Now().Add(delay)
	if o.timer != nil {
		o.timer.Reset(delay)
		return
	}
	o.timer = time.AfterFunc(delay, func() {
		o.advance(func(proposal *proposer.Proposal) proposer.Step {
			if o.retryAt.IsZero() || time.Now().Before(o.retryAt) {
				return proposer.Step{}
			}
			return proposal.Retry()
		})
	})
}

func (o *operation) cancelRetry() {
	o.retryAt = time.Time{}
	if o.timer != nil {
		o.timer.Stop()
	}
}
