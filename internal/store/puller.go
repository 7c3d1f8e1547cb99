package store

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

const (
	// pullInterval is how long a recovered node can lack a value that it missed.
	pullInterval           = 500 * time.Millisecond
	recoveringPullInterval = 10 * time.Millisecond
	// peerCallTimeout allows for a full reply on a slow link. The heartbeat detects a silent peer sooner.
	peerCallTimeout = time.Minute
	// bulkFetchKeyCount is the size of a fetch for which a node uses one peer at a time.
	bulkFetchKeyCount = 1024
)

// puller copies one peer's log, both to recover and afterwards, so that every node gets every value.
type puller struct {
	server    *Server
	peerIndex int
	link      *transport.Link
	// hasBulkSlot is set while this puller is the only one that copies a backlog. Otherwise
	// a node would fetch each missing record from four peers and load them all.
	hasBulkSlot bool
}

func (p *puller) run(ctx context.Context) {
	lastFailure := ""
	for {
		conn := p.link.Conn()
		if conn != nil {
			err := p.copyLog(ctx, conn)
			// The link reports a lost connection.
			if err != nil && conn.Err() == nil && ctx.Err() == nil && !errors.Is(err, acceptor.ErrPageOutdated) && err.Error() != lastFailure {
				lastFailure = err.Error()
				p.server.logger.Warn("cannot copy the peer's log", "peer", p.link.Peer().Name, "error", err)
			}
		}
		interval := pullInterval
		if !p.server.acceptor.IsRecovered() {
			interval = recoveringPullInterval
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// copyLog copies pages until it reaches the head of the peer's log.
func (p *puller) copyLog(ctx context.Context, conn *transport.Conn) error {
	defer p.releaseBulkSlot()
	s := p.server
	for {
		request := s.acceptor.NewPullRequest(p.peerIndex)
		reply, err := callPeer[acceptor.PullReply](ctx, conn, protocol.KindPull, request)
		if err != nil {
			return err
		}
		s.metrics.backlog.WithLabelValues(p.link.Peer().Name).Set(float64(reply.Cursor.Head - reply.Cursor.Next))
		page, err := s.acceptor.OpenPage(request, &reply)
		if err != nil {
			return err
		}
		fetch := page.NewFetchRequest(nil)
		if isBulk := !reply.IsAtHead() || fetch != nil && len(fetch.Keys) >= bulkFetchKeyCount; isBulk && !p.hasBulkSlot {
			hasWaited, err := p.acquireBulkSlot(ctx)
			if err != nil {
				return err
			}
			if hasWaited {
				// Another puller has probably fetched these records and advanced this cursor.
				continue
			}
		}
		if err := p.fetchPage(ctx, conn, page); err != nil {
			return err
		}
		if reply.IsAtHead() {
			return nil
		}
	}
}

func (p *puller) fetchPage(ctx context.Context, conn *transport.Conn, page *acceptor.Page) error {
	s := p.server
	// Each iteration stores one reply while it fetches the next.
	var reply *acceptor.FetchReply
	for request := page.NewFetchRequest(nil); request != nil || reply != nil; request = page.NewFetchRequest(reply) {
		var nextReply *acceptor.FetchReply
		var steps errgroup.Group
		if request != nil {
			steps.Go(func() error {
				fetched, err := callPeer[acceptor.FetchReply](ctx, conn, protocol.KindFetch, request)
				nextReply = &fetched
				s.metrics.fetchedRecords.Add(float64(len(fetched.Records)))
				return err
			})
		}
		if reply != nil {
			steps.Go(func() error { return page.ApplyFetch(reply) })
		}
		if err := steps.Wait(); err != nil {
			return err
		}
		reply = nextReply
	}
	wasRecovered := s.acceptor.IsRecovered()
	page.Finish()
	if !wasRecovered && s.acceptor.IsRecovered() {
		s.logger.Info("recovered")
	}
	s.syncer.requestSync()
	return nil
}

func (p *puller) acquireBulkSlot(ctx context.Context) (hasWaited bool, err error) {
	if !p.server.bulkSlot.TryAcquire(1) {
		hasWaited, err = true, p.server.bulkSlot.Acquire(ctx, 1)
	}
	p.hasBulkSlot = err == nil
	return hasWaited, err
}

func (p *puller) releaseBulkSlot() {
	if p.hasBulkSlot {
		p.hasBulkSlot = false
		p.server.bulkSlot.Release(1)
	}
}

func callPeer[Reply any](ctx context.Context, conn *transport.Conn, kind transport.Kind, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	return wire.Call[Reply](ctx, conn, kind, request)
}
