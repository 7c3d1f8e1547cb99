package raftclient

import (
	"context"
	"encoding/binary"
	"maps"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/raftstore/protocol"
	"tolvera.example/oncopool/internal/wire"
)

const (
	// maxBarrierSpacing bounds the pause between the starts of two barriers, which
	// is a quarter of the last one's duration. Calls in between share a barrier.
	maxBarrierSpacing = 20 * time.Millisecond
	// probeTimeout ends the wait for nodes that are connected but silent.
	probeTimeout = 500 * time.Millisecond
	// barrierTimeout bounds the barriers in flight while the store is unavailable.
	barrierTimeout = 5 * time.Second
)

// barrier is one freshness check, shared by the calls that began before it started.
type barrier struct {
	done chan struct{}
	err  error
}

// mirror is the local copy of the directory.
type mirror struct {
	ctx    context.Context
	client *Client
	// fetchToken is held by the one barrier that fetches changes.
	fetchToken chan struct{}
	// fetchedAt is when the last complete fetch began. fetchToken guards it.
	fetchedAt time.Time

	mutex     sync.Mutex
	directory *kv.Directory
	// index is the log index up to which directory holds every write.
	index uint64
	// next is the barrier that has not started yet, or nil.
	next      *barrier
	startedAt time.Time
	spacing   time.Duration
}

func (m *mirror) initialize(ctx context.Context, client *Client) {
	m.ctx, m.client, m.fetchToken = ctx, client, make(chan struct{}, 1)
	m.directory = &kv.Directory{Registers: map[string]kv.Register{}}
}

// SyncDirectory implements kv.Client.
func (c *Client) SyncDirectory(ctx context.Context) (*kv.Directory, error) {
	m := &c.mirror
	for {
		joined := m.joinBarrier()
		select {
		case <-joined.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if joined.err == nil {
			directory, _ := m.getState()
			return directory, nil
		}
		if m.ctx.Err() != nil {
			return nil, joined.err
		}
	}
}

func (m *mirror) getState() (*kv.Directory, uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.directory, m.index
}

func (m *mirror) joinBarrier() *barrier {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.next == nil {
		m.next = &barrier{done: make(chan struct{})}
		time.AfterFunc(m.spacing-time.Since(m.startedAt), m.runBarrier)
	}
	return m.next
}

func (m *mirror) runBarrier() {
	m.mutex.Lock()
	started, startedAt := m.next, time.Now()
	m.next, m.startedAt = nil, startedAt
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(m.ctx, barrierTimeout)
	defer cancel()
	if !m.isCurrent() {
		started.err = m.fetchChanges(ctx, startedAt)
	}
	m.mutex.Lock()
	m.spacing = min(time.Since(startedAt)/4, maxBarrierSpacing)
	m.mutex.Unlock()
	close(started.done)
}

// isCurrent reports whether a majority of nodes has acknowledged no directory
// write that the mirror lacks. Every completed write is on a majority, so this
// proves freshness in one round trip and without a leader.
func (m *mirror) isCurrent() bool {
	links := m.client.links
	results := make(chan result, len(links))
	for _, link := range links {
		startAttempt(link.Conn(), protocol.KindProbeDirectory, nil, results)
	}
	timeout := time.NewTimer(probeTimeout)
	defer timeout.Stop()
	confirmationCount := 0
	for range links {
		select {
		case received := <-results:
			if received.err != nil || len(received.payload) != 8 {
				continue
			}
			if _, index := m.getState(); binary.BigEndian.Uint64(received.payload) > index {
				return false
			}
			if confirmationCount++; confirmationCount > len(links)/2 {
				return true
			}
		case <-timeout.C:
			return false
		}
	}
	return false
}

// fetchChanges reads through the leader every write that completed before since.
func (m *mirror) fetchChanges(ctx context.Context, since time.Time) error {
	select {
	case m.fetchToken <- struct{}{}:
		defer func() { <-m.fetchToken }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if m.fetchedAt.After(since) {
		return nil
	}
	for startedAt := time.Now(); ; {
		_, index := m.getState()
		page, err := decodeResult[protocol.DirectoryPage](m.client.call(ctx, protocol.KindReadDirectory, wire.Marshal(index)))
		if err != nil {
			return err
		}
		m.merge(page)
		if !page.HasMore {
			m.fetchedAt = startedAt
			return nil
		}
	}
}

// merge is called with fetchToken held. Pages are linearizable reads in sequence,
// so no version decreases.
func (m *mirror) merge(page protocol.DirectoryPage) {
	directory, _ := m.getState()
	if len(page.Registers) > 0 {
		directory = &kv.Directory{Registers: maps.Clone(directory.Registers)}
		maps.Copy(directory.Registers, page.Registers)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.directory, m.index = directory, page.Index
}
