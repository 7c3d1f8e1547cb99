package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The timers of package storeclient.
const (
	attemptTimeout         = time.Second
	directoryRoundInterval = 40 * time.Millisecond
)

// storeClient models storeclient.Client around the real proposer. Its methods
// block the current task until that task's deadline, and ignore their context.
type storeClient struct {
	*process
	links  []*link
	vector protocol.Vector
	mirror *proposer.Mirror
	bases  map[uint64][]byte
	// nearestIndex is the node that replied first to the latest request.
	nearestIndex int
	// nextRound is nil, or has not been sent. It starts at nextRoundAt.
	nextRound   *directoryRound
	nextRoundAt time.Duration
	// siteMessageCount is relay.Relay.GetSiteMessageCount.
	siteMessageCount uint64
}

func newStoreClient(p *process, nodes []*storeNode) *storeClient {
	client := &storeClient{process: p, vector: protocol.NewVector(len(nodes)), mirror: proposer.NewMirror(len(nodes)), bases: map[uint64][]byte{}}
	for _, node := range nodes {
		client.links = append(client.links, p.startLink(node.host, func(c *conn) {
			initialCount := client.siteMessageCount
			c.service = probeServer(func() bool { return client.siteMessageCount == initialCount })
			c.SetPacing(transport.Pacing{Interval: 30 * time.Millisecond, Burst: 4})
		}))
	}
	return client
}

func (c *storeClient) callNode(nodeIndex int, request protocol.Request, onReply func(*protocol.Reply)) {
	if !c.links[nodeIndex].isOpen() {
		c.enqueue(func() { onReply(&protocol.Reply{Status: protocol.StatusUnavailable}) })
		return
	}
	payload := protocol.AppendRequest(nil, &request)
	c.traceBytes(payload)
	sendCall(c.links[nodeIndex].conn, func(server *conn, respond func([]byte)) {
		server.service.(*storeProcess).serveRequest(payload, respond)
	}, func(encoded []byte) {
		reply := require.Value(protocol.ParseReply(encoded))
		if reply.Status == protocol.StatusStaleVector {
			c.vector = c.vector.Merge(reply.Vector)
			if request.Operation == protocol.OperationAccept {
				c.repeatedSaveKeys = append(c.repeatedSaveKeys, request.Key.Name())
			}
		}
		onReply(reply)
	})
}

func (c *storeClient) newOptions() proposer.Options {
	return proposer.Options{ID: c.random.Uint64() | 1, Vector: c.vector, SourceIndex: c.nearestIndex}
}

func (c *storeClient) Begin(_ context.Context, key string) kv.Write {
	return c.startOperation(proposer.NewWrite(key, c.newOptions()))
}

func (c *storeClient) Get(_ context.Context, key string) (kv.Value, error) {
	return convertResult(c.startOperation(proposer.NewRead(protocol.NewKey(protocol.SpaceValue, key), c.newOptions())).awaitResult())
}

func (c *storeClient) GetOrFence(_ context.Context, key string) (kv.Value, error) {
	return convertResult(c.startOperation(proposer.NewFencingRead(key, c.newOptions())).awaitResult())
}

func (c *storeClient) ReadRegister(_ context.Context, key string) (kv.Register, error) {
	result := c.startOperation(proposer.NewRead(protocol.NewKey(protocol.SpaceRegister, key), c.newOptions())).awaitResult()
	return result.Register, result.Err
}

func (c *storeClient) PeekRegister(ctx context.Context, key string) (kv.Register, error) {
	return c.ReadRegister(ctx, key)
}

func (c *storeClient) CompareAndSwap(_ context.Context, key string, expectedVersion uint64, data []byte) (kv.Register, bool, error) {
	result := c.startOperation(proposer.NewSwap(key, expectedVersion, data, c.newOptions())).awaitResult()
	return result.Register, result.IsSwapped, result.Err
}

// ListRegisters has no caller in the simulated code.
func (c *storeClient) ListRegisters(context.Context, string) ([]string, error) {
	return nil, errors.ErrUnsupported
}

// ListIndex has no caller in the simulated code.
func (c *storeClient) ListIndex(context.Context, string, int) ([]string, error) {
	return nil, errors.ErrUnsupported
}

// GetNodeStatus has no caller in the simulated code.
func (c *storeClient) GetNodeStatus() []kv.NodeStatus { return nil }

// directoryRound is a proposer.Round that several tasks share.
type directoryRound struct {
	waiters             []*task
	isEnded, isComplete bool
}

func (r *directoryRound) end(isComplete bool) {
	if !r.isEnded {
		r.isEnded, r.isComplete = true, isComplete
		for _, waiter := range r.waiters {
			waiter.wake()
		}
	}
}

func (c *storeClient) SyncDirectory(context.Context) (*kv.Directory, error) {
	for t := c.currentTask; ; {
		if c.nextRound == nil {
			c.nextRound = &directoryRound{}
			c.runAfter(c.nextRoundAt-c.now, c.startRound)
		}
		shared := c.nextRound
		shared.waiters = append(shared.waiters, t)
		if !t.waitUntil(t.deadline, func() bool { return shared.isEnded }) {
			return nil, errTimeout
		} else if shared.isComplete {
			return c.mirror.GetDirectory(), nil
		}
	}
}

func (c *storeClient) startRound() {
	shared, round := c.nextRound, c.mirror.NewRound(c.vector)
	c.nextRound, c.nextRoundAt = nil, c.now+directoryRoundInterval
	c.schedule(2*attemptTimeout, func() { shared.end(false) })
	var broadcast func()
	broadcast = func() {
		for nodeIndex := range c.links {
			request := round.GetRequestFor(nodeIndex)
			c.callNode(nodeIndex, request, func(reply *protocol.Reply) {
				if status := round.Receive(request.Operation, nodeIndex, reply); status == proposer.RoundContinues {
					broadcast()
				} else if status != proposer.RoundPending {
					shared.end(status == proposer.RoundComplete)
				}
			})
		}
	}
	broadcast()
}

// operation drives one Proposal until the deadline of its task. It implements kv.Write.
type operation struct {
	client   *storeClient
	task     *task
	deadline time.Duration
	proposal *proposer.Proposal
	result   *proposer.Result
	// timerID identifies the only timer that may retry.
	timerID          int
	isIdle, hasReply bool
}

func (c *storeClient) startOperation(proposal *proposer.Proposal) *operation {
	o := &operation{client: c, task: c.currentTask, deadline: c.currentTask.deadline, proposal: proposal}
	o.advance(proposal.Start)
	return o
}

func (o *operation) awaitResult() *proposer.Result {
	if !o.task.waitUntil(o.deadline, func() bool { return o.result != nil }) {
		return &proposer.Result{Err: errTimeout}
	}
	return o.result
}

func convertResult(result *proposer.Result) (kv.Value, error) {
	if result.Err != nil {
		return kv.Value{}, result.Err
	} else if result.Value == nil {
		return kv.Value{}, kv.ErrNotFound
	}
	return kv.Value{Body: result.Value.Body, Chunks: result.Value.Chunks}, nil
}

func (o *operation) AwaitExisting(context.Context) (kv.Value, error) {
	if o.task.waitUntil(o.deadline, func() bool { return o.isIdle || o.result != nil }) && o.result == nil {
		return kv.Value{}, kv.ErrNotFound
	}
	return convertResult(o.awaitResult())
}

func (o *operation) Commit(_ context.Context, value kv.Value) (kv.Value, error) {
	proposed := &protocol.Value{Body: value.Body}
	for _, chunk := range value.Chunks {
		if len(chunk) >= kv.ChunkFamilyBytes {
			o.client.bases[binary.BigEndian.Uint64(chunk)] = chunk
		}
		proposed.Hashes, proposed.Chunks = append(proposed.Hashes, protocol.HashChunk(chunk)), append(proposed.Chunks, append([]byte{}, chunk...))
	}
	o.advance(func() proposer.Step { return o.proposal.Propose(proposed, o.client.vector) })
	return convertResult(o.awaitResult())
}

func (o *operation) advance(event func() proposer.Step) {
	c := o.client
	if o.result != nil || c.now >= o.deadline {
		return
	}
	step := event()
	if step.Chosen != nil {
		c.announceChosen(*step.Chosen)
	}
	switch {
	case step.Result != nil:
		o.result, o.proposal = step.Result, nil
		o.task.wake()
	case step.Request != nil:
		o.broadcast(step.Request)
	case step.ShouldBackOff:
		o.scheduleRetry(c.drawBackoff(1+o.proposal.GetRetryCount(), 700*time.Millisecond))
	case step.IsIdle:
		o.timerID++
		o.isIdle = true
		o.task.wake()
	}
}

func (c *storeClient) announceChosen(chosen protocol.Entry) {
	for _, node := range c.links {
		if node.isOpen() {
			c.messageCount++
			node.conn.sendFrame(frame{deliver: func(server *conn) {
				server.service.(*storeProcess).acceptor.Learn([]protocol.Entry{chosen}, acceptor.AllowEveryWrite)
			}})
		}
	}
}

func (o *operation) broadcast(request *protocol.Request) {
	o.hasReply = false
	o.scheduleRetry(attemptTimeout << min(o.proposal.GetRetryCount(), 2))
	for nodeIndex := range o.client.links {
		if o.proposal.HasReport(nodeIndex) {
			continue
		}
		o.client.callNode(nodeIndex, o.proposal.GetRequestFor(request, nodeIndex), func(reply *protocol.Reply) {
			if reply.Status == protocol.StatusOK && !o.hasReply {
				o.hasReply, o.client.nearestIndex = true, nodeIndex
			}
			o.advance(func() proposer.Step { return o.proposal.Receive(request, nodeIndex, reply) })
		})
	}
}

func (o *operation) scheduleRetry(delay time.Duration) {
	o.timerID++
	timerID := o.timerID
	o.client.runAfter(delay, func() {
		if o.timerID == timerID && o.result == nil {
			o.advance(o.proposal.Retry)
		}
	})
}

// PrefetchBases does nothing: GetBase knows only the chunks that this client has proposed.
func (*operation) PrefetchBases([]uint64) {}

func (o *operation) GetBase(family uint64) []byte { return o.client.bases[family] }

// SetIndexNames has no caller in the simulated code.
func (*operation) SetIndexNames(...string) {}

func (*storeClient) GetLatestDirectory() kv.DirectoryRead { return kv.DirectoryRead{} }
