package storeclient

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	// minRoundInterval plus the store's batch interval spaces the rounds, which run during the gather. An idle client starts one at once.
	minRoundInterval = 10 * time.Millisecond
	// unavailableRoundInterval replaces it after a round that found no quorum.
	unavailableRoundInterval = 50 * time.Millisecond
	// lateListingTimeout is how long after a round a reply can still advance the mirror. It allows for a full reply on a slow link.
	lateListingTimeout = time.Minute
)

// directorySync shares the rounds of a Mirror between callers. A caller may only join a round
// that has not been sent. Rounds overlap, so a call takes one round trip and not two.
type directorySync struct {
	client *Client

	mutex       sync.Mutex
	mirror      *proposer.Mirror
	nextRound   *sharedRound
	nextStartAt time.Time
}

// sharedRound is one round and its callers, who read isComplete after done is closed.
type sharedRound struct {
	round      *proposer.Round
	calls      *callGroup
	timeout    *time.Timer
	done       chan struct{}
	isEnded    bool
	isComplete bool
	// retryDue is closed unavailableRoundInterval after isStalled is set.
	retryDue  chan struct{}
	isStalled bool
	// startedAt and nodeWrites are for the client's reporter.
	startedAt  time.Time
	nodeWrites [protocol.MaxNodeCount][]byte
}

// sync joins rounds until one completes. After a stalled round it joins the next one, because the remaining
// nodes may be silent. It also keeps waiting for its oldest pending round, because they may only be slow.
func (d *directorySync) sync(ctx context.Context) (directory *kv.Directory, hasLoss bool, err error) {
	var oldest *sharedRound
	for ctx.Err() == nil {
		latest := d.joinRound()
		oldest = cmp.Or(oldest, latest)
		var ended *sharedRound
		select {
		case <-oldest.done:
			ended = oldest
		case <-latest.done:
			ended = latest
		case <-latest.retryDue:
		case <-ctx.Done():
		}
		if ended != nil && ended.isComplete {
			directory, hasLoss = d.getState()
			return directory, hasLoss, nil
		}
		if ended == oldest {
			oldest = nil
		}
	}
	return nil, false, d.client.explain(ctx)
}

func (d *directorySync) getState() (directory *kv.Directory, hasLoss bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.mirror.GetDirectory(), d.mirror.HasLoss()
}

func (d *directorySync) joinRound() *sharedRound {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nextRound != nil {
		return d.nextRound
	}
	shared := &sharedRound{calls: &callGroup{}, done: make(chan struct{}), retryDue: make(chan struct{})}
	if delay := time.Until(d.nextStartAt); delay > 0 {
		d.nextRound = shared
		time.AfterFunc(delay, func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.nextRound = nil
			d.startRound(shared)
		})
	} else {
		d.startRound(shared)
	}
	return shared
}

// startRound sends the round's requests. The caller holds the mutex.
func (d *directorySync) startRound(shared *sharedRound) {
	d.nextStartAt = time.Now().Add(minRoundInterval + protocol.GetBatchInterval(d.client.acceptRate.Load()))
	shared.round, shared.startedAt = d.mirror.NewRound(d.client.getVector()), d.client.reporter.recordRoundStart()
	// The callers start another round, and a late reply to this one still advances the mirror.
	shared.timeout = time.AfterFunc(2*attemptTimeout, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		shared.end(false)
	})
	d.broadcast(shared)
}

func (d *directorySync) broadcast(shared *sharedRound) {
	d.client.discoverMembership(shared.calls)
	conns := getConns(d.client.ListLinks())
	for nodeIndex, conn := range conns[:shared.round.GetNodeCount()] {
		request := shared.round.GetRequestFor(nodeIndex)
		operation := request.Operation
		isSent := d.client.call(shared.calls, conn, nodeIndex, &request, func(reply *protocol.Reply) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.receive(shared, operation, nodeIndex, reply)
		})
		if !isSent {
			d.receive(shared, operation, nodeIndex, &protocol.Reply{Status: protocol.StatusUnavailable})
		}
	}
}

func (d *directorySync) receive(shared *sharedRound, operation protocol.Operation, nodeIndex int, reply *protocol.Reply) {
	if len(reply.LatestChosen) > 0 {
		shared.nodeWrites[nodeIndex] = bytes.Clone(reply.LatestChosen)
	}
	switch shared.round.Receive(operation, nodeIndex, reply) {
	case proposer.RoundPending:
		if !shared.isStalled && shared.round.IsStalled() {
			shared.isStalled = true
			time.AfterFunc(unavailableRoundInterval, func() { close(shared.retryDue) })
		}
	case proposer.RoundContinues:
		d.broadcast(shared)
	case proposer.RoundComplete:
		d.client.reporter.recordCompleteRound(shared.startedAt, d.mirror.GetDirectory().Registers[kv.RestoreKey].Version, &shared.nodeWrites)
		shared.end(true)
	case proposer.RoundFailed:
		if reply.Status == protocol.StatusUnavailable {
			d.nextStartAt = time.Now().Add(unavailableRoundInterval)
		}
		shared.end(false)
	}
}

func (s *sharedRound) end(isComplete bool) {
	if !s.isEnded {
		s.isEnded, s.isComplete = true, isComplete
		s.timeout.Stop()
		close(s.done)
		time.AfterFunc(lateListingTimeout, s.calls.cancel)
	}
}
