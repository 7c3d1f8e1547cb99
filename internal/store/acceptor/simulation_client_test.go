package acceptor_test

import (
	"bytes"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// ticksPerValueKey is how long the clients compete for one write-once key.
const ticksPerValueKey = 150

var registerNames = []string{"budget", kv.DirectoryPrefix + "site"}

// client runs one random operation at a time, and reads every key after the faults have ended.
type client struct {
	*simulation
	index      int
	vector     protocol.Vector
	membership protocol.Membership
	mirror     *proposer.Mirror
	versions   map[string]uint64
	finalReads []protocol.Key
	isFinished bool
	// isStopped ends the client's process.
	isStopped bool
}

func newClient(s *simulation, index int) *client {
	nodeCount := len(s.memberships[0].Members)
	c := &client{
		simulation: s, index: index, membership: s.memberships[0], vector: protocol.NewVector(nodeCount), mirror: proposer.NewMirror(nodeCount),
		versions: map[string]uint64{},
	}
	if index%2 == 0 {
		for keyIndex := range faultDuration/ticksPerValueKey + 1 {
			c.finalReads = append(c.finalReads, protocol.NewKey(protocol.SpaceValue, fmt.Sprint("answer-", keyIndex)))
		}
	}
	for _, name := range registerNames {
		c.finalReads = append(c.finalReads, protocol.NewKey(protocol.SpaceRegister, name))
	}
	return c
}

func (c *client) call(nodeIndex int, request protocol.Request, onReply func(*protocol.Reply)) {
	c.findNode(c.membership.Members[nodeIndex]).call(c.index, request, func(reply *protocol.Reply) {
		if reply.Status == protocol.StatusStaleVector {
			c.vector = c.vector.Merge(reply.Vector)
			if reply.Membership.Version > c.membership.Version {
				c.membership = *reply.Membership
			}
		}
		onReply(reply)
	})
}

func (c *client) startOperation() {
	if c.isStopped {
		return
	}
	options := proposer.Options{ID: c.random.Uint64() | 1, Vector: c.vector, SourceIndex: c.random.IntN(len(c.nodes))}
	if !c.isFaulty() {
		c.isFinished = len(c.finalReads) == 0
		if !c.isFinished {
			key := c.finalReads[0]
			c.finalReads = c.finalReads[1:]
			c.runProposal(proposer.NewRead(key, options), input{key: key})
		}
		return
	}
	newestIndex := (c.now - c.keyTimeOffset) / ticksPerValueKey
	valueKey := protocol.NewKey(protocol.SpaceValue, fmt.Sprint("answer-", pick(c.simulation, newestIndex, newestIndex, c.random.Int64N(newestIndex+1))))
	registerKey := protocol.NewKey(protocol.SpaceRegister, pick(c.simulation, registerNames...))
	data := fmt.Sprint(c.eventCount, "/", c.index)
	operationIndex := c.random.IntN(8)
	if c.abandonsAccepts { // Each write has its own key, so that no other writer leaves a promise for it.
		valueKey = protocol.NewKey(protocol.SpaceValue, data)
		if count := len(c.abandonedAccepts); operationIndex > 1 && count > 0 {
			valueKey = c.abandonedAccepts[count-1-c.random.IntN(min(count, 8))].Key
		}
	}
	switch operationIndex {
	case 0, 1:
		// The chunks repeat between values, one of them is empty, and the others are stored as deltas of each other.
		value := &protocol.Value{Body: []byte(data), Chunks: [][]byte{{}, pick(c.simulation, similarChunks...)}}
		for _, chunk := range value.Chunks {
			value.Hashes = append(value.Hashes, protocol.HashChunk(chunk))
		}
		if c.hasIndexNames {
			value.IndexNames = []string{formatIndexName(value)}
		}
		o := c.runProposal(proposer.NewWrite(valueKey.Name(), options), input{key: valueKey, data: formatValue(value)})
		c.schedule(c.random.Int64N(60), func() { o.execute(o.proposal.Propose(value, c.vector)) })
	case 2, 3, 4:
		version := c.versions[registerKey.Name()] + pick[uint64](c.simulation, 0, 0, 0, 1)
		c.runProposal(proposer.NewSwap(registerKey.Name(), version, []byte(data), options), input{key: registerKey, expectedVersion: version, data: data})
	case 5, 6:
		if key := pick(c.simulation, valueKey, registerKey); c.hasFences && c.random.IntN(4) > 0 {
			c.runProposal(c.newFencingRead(valueKey, options), input{key: valueKey, isFencing: true})
		} else {
			c.runProposal(proposer.NewRead(key, options), input{key: key})
		}
	default:
		c.syncDirectory()
	}
}

func formatValue(value *protocol.Value) string {
	return string(bytes.Join(append([][]byte{value.Body}, value.Chunks...), []byte{'|'}))
}

// syncDirectory records a complete round as a read of the directory register.
func (c *client) syncDirectory() {
	round, isEnded := c.mirror.NewRound(c.vector), false
	historyIndex := c.recordCall(input{key: protocol.NewKey(protocol.SpaceRegister, registerNames[1])})
	end := func() {
		if !isEnded {
			isEnded = true
			c.schedule(1, c.startOperation)
		}
	}
	var broadcast func()
	broadcast = func() {
		for nodeIndex := range round.GetNodeCount() {
			request := round.GetRequestFor(nodeIndex)
			c.call(nodeIndex, request, func(reply *protocol.Reply) {
				switch round.Receive(request.Operation, nodeIndex, reply) {
				case proposer.RoundContinues:
					broadcast()
				case proposer.RoundComplete:
					if c.mirror.HasLoss() && c.defect == noDefect && c.fork == nil {
						c.failure = fmt.Errorf("client %d reported a loss of directory entries", c.index)
					}
					c.recordReturn(historyIndex, &proposer.Result{Register: c.mirror.GetDirectory().Registers[registerNames[1]]})
					end()
				case proposer.RoundFailed:
					end()
				}
			})
		}
	}
	c.schedule(100, end)
	broadcast()
}

// operation drives one Proposal.
type operation struct {
	*client
	proposal *proposer.Proposal
	// historyIndex is the operation's index in the history.
	historyIndex int
	input        input
	timerID      int
	isEnded      bool
	// onResult is set for an operation that is not part of the history.
	onResult func()
	// earlierAccepts were abandoned before the operation, and are dropped once a reply reports a promise or a record.
	earlierAccepts []*protocol.Request
}

func (c *client) runProposal(proposal *proposer.Proposal, in input) *operation {
	o := &operation{client: c, proposal: proposal, input: in, historyIndex: c.recordCall(in), earlierAccepts: c.abandonedAccepts}
	if c.isFaulty() && c.random.IntN(3) > 0 {
		// The caller times out, possibly between two phases. The outcome stays unknown.
		c.schedule(1+c.random.Int64N(300), o.end)
	}
	o.execute(proposal.Start())
	return o
}

func (o *operation) end() {
	if !o.isEnded {
		o.isEnded, o.endTimes[o.historyIndex] = true, o.clock
		o.schedule(1+o.random.Int64N(20), o.startOperation)
	}
}

func (o *operation) scheduleRetry(delay int64) {
	o.timerID++
	timerID := o.timerID
	o.schedule(delay, func() {
		if o.timerID == timerID {
			o.execute(o.proposal.Retry())
		}
	})
}

func (o *operation) execute(step proposer.Step) {
	if o.isStopped || o.isEnded && (o.defect != writesAfterDeadline || step.Result != nil) {
		return
	}
	if step.Chosen != nil && o.fork != nil {
		o.fork.latestChosen = *step.Chosen
	}
	if step.Chosen != nil && o.isAbsenceDue && !o.abandonsAccepts {
		o.startDueAbsence(pick(o.simulation, o.nodes...))
	}
	if step.Chosen != nil && o.random.IntN(2) == 0 {
		for _, n := range o.nodes {
			o.send(o.index, n.index, func() {
				if n.acceptor != nil {
					completesWithoutCorruption(func() { n.acceptor.Learn([]protocol.Entry{*step.Chosen}, acceptor.AllowEveryWrite) })
				}
			})
		}
	}
	switch {
	case step.Result != nil && o.onResult != nil:
		o.isEnded = true
		o.onResult()
	case step.Result != nil && step.Result.Err != nil && o.fork != nil:
		o.end() // Two histories can leave a register's list of writers incomplete.
	case step.Result != nil:
		if step.Result.Err != nil {
			panic(step.Result.Err)
		}
		o.checkEarlierAccepts()
		o.checkIndexEntry(step.Result.Value)
		o.recordReturn(o.historyIndex, step.Result)
		o.versions[o.input.key.Name()] = step.Result.Register.Version
		o.end()
	case step.Request != nil && o.abandonsAccepts && step.Request.Operation == protocol.OperationAccept && o.input.data != "" && o.input.key.Space() == protocol.SpaceValue:
		o.abandonedAccepts = append(o.abandonedAccepts, step.Request)
		o.sendRequest(step.Request, o.random.IntN(step.Request.Vector.GetNodeCount()))
		o.end()
	case step.Request != nil && o.hasSnapshots && o.proposal.CanRestart() && o.random.IntN(8) == 0:
		o.execute(o.proposal.Restart(o.random.Uint64() | 1))
	case step.Request != nil:
		o.scheduleRetry(pick[int64](o.simulation, 60, 60, 400))
		for nodeIndex := range step.Request.Vector.GetNodeCount() {
			if !o.proposal.HasReport(nodeIndex) {
				o.sendRequest(step.Request, nodeIndex)
			}
		}
	case step.ShouldBackOff:
		o.scheduleRetry(1 + o.random.Int64N(20<<min(o.proposal.GetRetryCount(), 3)))
	case step.IsIdle:
		o.timerID++
	}
}

// sendRequest guesses at random whether the node holds the chunks.
func (o *operation) sendRequest(request *protocol.Request, nodeIndex int) {
	variant := o.proposal.GetRequestFor(request, nodeIndex)
	if variant.Value.Chunks != nil && o.random.IntN(2) == 0 {
		variant.Value.Chunks = slices.Clone(variant.Value.Chunks)
		variant.Value.Chunks[1] = nil
	}
	o.call(nodeIndex, variant, func(reply *protocol.Reply) {
		if reply.Promised != (protocol.Ballot{}) || reply.Header != (protocol.Header{}) {
			o.earlierAccepts = nil
		}
		if reply.Status == protocol.StatusMissingChunks {
			o.sendRequest(request, nodeIndex)
		} else {
			o.execute(o.proposal.Receive(request, nodeIndex, reply))
		}
	})
}

var similarChunks = drawSimilarChunks(6, 600)
