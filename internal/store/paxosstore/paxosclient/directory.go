package paxosclient

import (
	"context"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/paxosstore/proposer"
	"tolvera.example/oncopool/internal/store/paxosstore/protocol"
)

const (
	// minRoundInterval bounds the rate of rounds. An idle client starts one at once.
	minRoundInterval = 10 * time.Millisecond
	// unavailableRoundInterval replaces it after a round that found no quorum.
	unavailableRoundInterval = 50 * time.Millisecond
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
	done       chan struct{}
	isEnded    bool
	isComplete bool
}

func (d *directorySync) sync(ctx context.Context) (*kv.Directory, error) {
	for ctx.Err() == nil {
		shared := d.joinRound()
		select {
		case <-shared.done:
			if shared.isComplete {
				return d.getDirectory(), nil
			}
		case <-ctx.Done():
		}
	}
	return nil, d.client.explain(ctx)
}

func (d *directorySync) getDirectory() *kv.Directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.mirror.GetDirectory()
}

func (d *directorySync) joinRound() *sharedRound {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nextRound != nil {
		return d.nextRound
	}
	shared := &sharedRound{done: make(chan struct{})}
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
	d.nextStartAt = time.Now().Add(minRoundInterval)
	round := d.mirror.NewRound(d.client.getVector())
	timeout := time.AfterFunc(attemptTimeout, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		shared.end(false)
	})
	receive := func(nodeIndex int, reply *protocol.Reply) {
		status := round.Receive(nodeIndex, reply)
		if status == proposer.RoundPending || shared.isEnded {
			return
		}
		if reply.Status == protocol.StatusUnavailable {
			d.nextStartAt = time.Now().Add(unavailableRoundInterval)
		}
		timeout.Stop()
		shared.end(status == proposer.RoundComplete)
	}
	for nodeIndex := range d.client.links {
		isSent := d.client.call(nodeIndex, new(round.GetRequestFor(nodeIndex)), func(reply *protocol.Reply) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			receive(nodeIndex, reply)
		})
		if !isSent {
			receive(nodeIndex, &protocol.Reply{Status: protocol.StatusUnavailable})
		}
	}
}

func (s *sharedRound) end(isComplete bool) {
	if !s.isEnded {
		s.isEnded, s.isComplete = true, isComplete
		close(s.done)
	}
}
