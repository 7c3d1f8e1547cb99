package raftstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Timeouts count ticks, not elapsed time, so a node that was itself paused does
// not suspect its leader when it resumes.
const (
	tickInterval   = 10 * time.Millisecond
	heartbeatTicks = 5
	// suspicionTicks of silence make a follower stop supporting its leader.
	suspicionTicks = 25
	// Followers then campaign in a fixed order, campaignSpacingTicks apart, which
	// avoids both the wait and the split votes of a random timeout.
	campaignDelayTicks   = 1
	campaignSpacingTicks = 12
	// electionTicks is the library's random timeout (1 to 2 times this), which
	// resolves split votes. A leader without a quorum steps down after it.
	electionTicks = 80
	// diskStallTicks is how long a leader's own log may lack a committed entry.
	diskStallTicks = 40

	// batchSpacing is the least time between two batches of proposals, each of which
	// costs 16 messages and 5 fsyncs. A proposal to an idle leader does not wait.
	batchSpacing = 4 * time.Millisecond

	eventQueueLength = 1024
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 32 << 20
)

var (
	errNoLeader      = errors.New("the store has no leader")
	errLeaderChanged = errors.New("the store's leader changed")
)

// consensus owns the Raft state machine. Only its run goroutine uses its fields,
// apart from the channels.
type consensus struct {
	node *Node
	raft *raft.RawNode
	// events run on the goroutine of run.
	events           chan func()
	proposals        chan command
	storageResponses chan []*raftpb.Message
	// stopped is closed when run has returned.
	stopped chan struct{}

	// peers holds the current connection to each node, by Raft id.
	peers    map[uint64]*peer
	recovery recovery
	// stagedSnapshot is the database of the MsgSnap that is being stepped.
	stagedSnapshot *stateDatabase
	// lastPosition is the end of the log, including entries that are not durable yet.
	lastPosition position

	tickCount int
	// silentTicks counts the ticks since the leader's last message or a new term.
	silentTicks  int
	lastLeaderID uint64
	// sampledCommit is the commit index at the last check for a stalled disk.
	sampledCommit uint64
}

func newConsensus(n *Node) (*consensus, error) {
	log := n.storage.log
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: log, Applied: log.initialCommit, AsyncStorageWrites: true,
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: 4096, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: 16 << 20, MaxUncommittedEntriesSize: maxPendingCallBytes,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return nil, err
	}
	c := &consensus{
		node: n, raft: rawNode, peers: map[uint64]*peer{}, lastPosition: log.getLastPosition(),
		events: make(chan func(), eventQueueLength), proposals: make(chan command, eventQueueLength),
		storageResponses: make(chan []*raftpb.Message, eventQueueLength), stopped: make(chan struct{}),
	}
	n.view.Store(&view{recoveryErr: errAwaitingPeers, replaced: make(chan struct{})})
	return c, nil
}

// post runs event on the consensus goroutine. It returns false if the node has stopped.
func (c *consensus) post(event func()) bool { return sendUnlessStopped(c.node.ctx, c.events, event) }

func (c *consensus) run() error {
	defer close(c.stopped)
	// proposals is nil for batchSpacing after each batch.
	proposals, batchTimer := c.proposals, time.NewTimer(batchSpacing)
	for ticker := time.Tick(tickInterval); ; {
		select {
		case <-ticker:
			c.tick()
		case event := <-c.events:
			event()
		case responses := <-c.storageResponses:
			c.deliverResponses(responses)
		case proposal := <-proposals:
			c.propose(appendQueued([]command{proposal}, proposals))
			proposals = nil
			batchTimer.Reset(batchSpacing)
		case <-batchTimer.C:
			proposals = c.proposals
		case <-c.node.ctx.Done():
			return nil
		}
		for range len(c.events) {
			(<-c.events)()
		}
		for range len(c.storageResponses) {
			c.deliverResponses(<-c.storageResponses)
		}
		c.processReady()
	}
}

// propose appends commands to the leader's log, or forwards them to the leader.
func (c *consensus) propose(commands []command) {
	for len(commands) > 0 {
		message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.node.id}
		for byteCount := 0; len(message.Entries) < len(commands) && byteCount < maxMessageBytes; {
			data := commands[len(message.Entries)].encode()
			message.Entries = append(message.Entries, &raftpb.Entry{Data: data})
			byteCount += len(data)
		}
		count := len(message.Entries)
		if err := c.raft.Step(message); err != nil {
			for _, dropped := range commands[:count] {
				c.node.waiters.complete(outcome{requestID: dropped.requestID, err: err})
			}
		}
		commands = commands[count:]
	}
}

// step passes a peer's message to Raft, if recovery allows it.
func (c *consensus) step(message *raftpb.Message) {
	if !c.recovery.allows(message) {
		return
	}
	if err := c.raft.Step(message); err != nil {
		c.node.logger.Debug("message dropped", "type", message.GetType(), "error", err)
	}
	if message.GetFrom() == c.node.view.Load().leaderID || message.GetFrom() == c.lastLeaderID {
		if kind := message.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat {
			c.silentTicks = 0
		}
	}
}

func (c *consensus) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() != c.node.id {
			c.sendRaftMessage(response)
		} else if err := c.raft.Step(response); err != nil {
			c.node.fail(fmt.Errorf("step %s: %w", response.GetType(), err))
		}
	}
	c.checkCaughtUp()
}

// processReady hands all pending output of Raft to the peers and the workers.
func (c *consensus) processReady() {
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			c.lastPosition = position{Term: ready.Snapshot.GetMetadata().GetTerm(), Index: ready.Snapshot.GetMetadata().GetIndex()}
		}
		if count := len(ready.Entries); count > 0 {
			c.lastPosition = position{Term: ready.Entries[count-1].GetTerm(), Index: ready.Entries[count-1].GetIndex()}
		}
		if ready.SoftState != nil || ready.HardState != nil {
			c.publishView()
		}
		for _, read := range ready.ReadStates {
			c.node.waiters.complete(outcome{requestID: binary.BigEndian.Uint64(read.RequestCtx), position: position{Index: read.Index}})
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				task := appendTask{message: message}
				if message.GetSnapshot() != nil {
					task.snapshot, c.stagedSnapshot = c.stagedSnapshot, nil
				}
				enqueueStorageTask(c, c.node.storage.appendQueue, task)
			case raft.LocalApplyThread:
				enqueueStorageTask(c, c.node.storage.applyQueue, message)
			default:
				c.sendRaftMessage(message)
			}
		}
	}
}

// enqueueStorageTask waits for room in a worker's queue. It keeps receiving the
// workers' responses, because they would otherwise wait for it in turn.
func enqueueStorageTask[Task any](c *consensus, queue chan<- Task, task Task) {
	for {
		select {
		case queue <- task:
			return
		case responses := <-c.storageResponses:
			c.deliverResponses(responses)
		case <-c.node.ctx.Done():
			return
		}
	}
}

// publishView publishes the term, the leader and the recovery state if one has changed.
func (c *consensus) publishView() {
	status, previous := c.raft.BasicStatus(), c.node.view.Load()
	recoveryErr := c.recovery.describe()
	if status.GetTerm() == previous.term && status.Lead == previous.leaderID && errors.Is(recoveryErr, previous.recoveryErr) {
		return
	}
	if status.GetTerm() != previous.term || status.Lead != raft.None {
		c.silentTicks = 0
	}
	if status.Lead != raft.None {
		c.lastLeaderID = status.Lead
	}
	c.node.view.Store(&view{term: status.GetTerm(), leaderID: status.Lead, recoveryErr: recoveryErr, replaced: make(chan struct{})})
	close(previous.replaced)
	c.node.logger.Info("store state changed", "term", status.GetTerm(), "leader", c.node.getMemberName(status.Lead), "waiting_for", recoveryErr)
}

func (c *consensus) tick() {
	c.tickCount++
	if c.tickCount%probeTicks == 0 {
		c.advanceRecovery()
	}
	if c.recovery.isComplete {
		c.raft.Tick()
	}
	status := c.raft.BasicStatus()
	heldIndex := uint64(math.MaxUint64)
	if status.RaftState == raft.StateLeader {
		heldIndex = c.checkFollowers(status)
	} else {
		c.detectLeaderFailure(status)
	}
	c.node.storage.heldIndex.Store(heldIndex)
}

func (c *consensus) detectLeaderFailure(status raft.BasicStatus) {
	if c.silentTicks++; c.silentTicks < suspicionTicks {
		return
	}
	if status.Lead != raft.None {
		_ = c.raft.ForgetLeader() // It cannot fail on a follower.
	}
	memberCount := uint64(len(c.node.options.Members))
	rank := int((c.node.id + memberCount - c.lastLeaderID - 1) % memberCount)
	overdueTicks := c.silentTicks - suspicionTicks - campaignDelayTicks - rank*campaignSpacingTicks
	if c.recovery.isComplete && status.RaftState != raft.StateCandidate && overdueTicks >= 0 && overdueTicks%campaignSpacingTicks == 0 {
		_ = c.raft.Campaign() // It starts with a pre-vote, so a needless attempt disrupts nothing.
	}
}

// suspectLeader skips the silence timeout, because the leader's connection closed.
func (c *consensus) suspectLeader() {
	c.silentTicks = max(c.silentTicks, suspicionTicks)
	_ = c.raft.ForgetLeader()
}

// checkFollowers returns the lowest match index of a connected follower. It
// transfers leadership if this node's disk has stalled while a quorum's has not.
func (c *consensus) checkFollowers(status raft.BasicStatus) uint64 {
	var bestID, bestMatch uint64
	lowestMatch := uint64(math.MaxUint64)
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if c.peers[id] == nil {
			return
		}
		lowestMatch = min(lowestMatch, progress.Match)
		if progress.Match > bestMatch {
			bestID, bestMatch = id, progress.Match
		}
	})
	if c.tickCount%diskStallTicks == 0 {
		if c.node.storage.log.getLastPosition().Index < c.sampledCommit && bestID != raft.None {
			c.node.logger.Warn("transferring leadership because the log write has stalled", "successor", c.node.getMemberName(bestID))
			c.raft.TransferLeader(bestID)
		}
		c.sampledCommit = status.GetCommit()
	}
	return lowestMatch
}
