package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	// pullInterval is how long a recovered node can lack a value that it missed.
	pullInterval = 500 * time.Millisecond
	// A recovering node pulls again after 1/pullsPerWait of the time that its collection has waited, within these limits.
	minRecoveringPullInterval = 10 * time.Millisecond
	maxRecoveringPullInterval = 100 * time.Millisecond
	pullsPerWait              = 16
	// peerCallTimeout allows for a full reply on a slow link. The heartbeat detects a silent peer sooner.
	peerCallTimeout = time.Minute
	// bulkFetchKeyCount is the size of a fetch for which a node uses one peer at a time.
	bulkFetchKeyCount = 1024
	// queuedStepCount keeps 4 fetches in flight, with the one that is awaited and the one that waits to be queued.
	// That hides the round trip and the peer's reads, and their replies fit in the peer's send queue.
	queuedStepCount = 2
)

var errCatchUpLeaseHeld = errors.New("another peer's backlog is being fetched")

// puller copies one peer's log, both to recover and afterwards, so that every node gets every value.
type puller struct {
	server             *Server
	peerName           string
	link               *transport.Link
	endpoint           *transport.Endpoint
	stopServer         context.CancelCauseFunc
	checkpointFailedAt time.Time
	clock              peerClock
}

// getPullDelay returns the time until the next multiple of pullInterval, so that one wake-up of the process serves all its pullers.
func (s *Server) getPullDelay() time.Duration {
	return pullInterval - (s.getUptime() % pullInterval).Abs()
}

func (p *puller) run(ctx context.Context) {
	lastFailure := ""
	var outdated <-chan struct{}
	var collectionStartedAt time.Time
	for ctx.Err() == nil {
		if request := p.server.acceptor.NewPullRequest(p.peerName); request == nil {
			outdated = nil
		} else if request.Outdated() != outdated {
			outdated, collectionStartedAt = request.Outdated(), time.Now()
		}
		conn := p.link.Conn()
		var err error
		if conn != nil {
			if err = p.copyLog(ctx, conn); needsOtherDisk(err) {
				p.stopServer(err)
				return
			}
			if errors.Is(err, errCatchUpLeaseHeld) {
				// The other puller probably fetches these records, and advances this cursor.
				p.server.catchUpLease.waitUntilAvailable(ctx)
				continue
			}
			// The link reports a lost connection.
			if err != nil && conn.Err() == nil && ctx.Err() == nil && !errors.Is(err, acceptor.ErrPageOutdated) && err.Error() != lastFailure {
				lastFailure = err.Error()
				p.server.logger.Warn("cannot copy the peer's log", "peer", p.link.Peer().Name, "error", err)
			}
		}
		remoteError, isRemoteError := errors.AsType[*transport.RemoteError](err)
		if conn == nil || isRemoteError {
			p.server.acceptor.DropRefillSource(p.peerName)
		}
		isRefused := isRemoteError && remoteError.Message == errDuplicateProcess.Error()
		p.server.peers.getPeer(p.peerName).servesDuplicate.Store(isRefused)
		interval := p.server.getPullDelay()
		if p.server.acceptor.IsRecovering() && !isRefused && !errors.Is(err, acceptor.ErrForeignHistory) {
			interval = min(max(time.Since(collectionStartedAt)/pullsPerWait, minRecoveringPullInterval), maxRecoveringPullInterval)
		}
		select {
		case <-time.After(interval):
		case <-outdated:
		case <-ctx.Done():
			return
		}
	}
}

// copyLog copies pages until it reaches the head of the peer's log. It requests
// further records and pages while it stores the earlier ones, in the order of the log.
func (p *puller) copyLog(ctx context.Context, conn *transport.Conn) error {
	defer p.server.catchUpLease.release(p.peerName)
	steps := make(chan func() error, queuedStepCount)
	storing, ctx := errgroup.WithContext(ctx)
	storing.Go(func() error {
		for step := range steps {
			// Once ctx is done a step may have been dropped, and then no later one may run.
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := acceptor.CatchCorruption(step); err != nil {
				return err
			}
			p.server.catchUpLease.renew(p.peerName)
		}
		return nil
	})
	err := acceptor.CatchCorruption(func() error {
		return p.requestPages(ctx, conn, func(step func() error) {
			select {
			case steps <- step:
			case <-ctx.Done():
			}
		})
	})
	close(steps)
	return cmp.Or(storing.Wait(), err)
}

// requestPages passes the steps that store each page to enqueue.
func (p *puller) requestPages(ctx context.Context, conn *transport.Conn, enqueue func(step func() error)) error {
	s := p.server
	for request := s.acceptor.NewPullRequest(p.peerName); request != nil; {
		sentAt := s.getUptime()
		reply, err := pullPage(ctx, conn, request)
		if err != nil {
			return err
		}
		if p.clock.addSample(reply.UnixMillis, sentAt, s.getUptime()) && s.acceptor.DistrustMemory() {
			s.logger.Warn("recovering as after a restart, because the clock has lost time, as after a memory snapshot", "peer", p.peerName)
		}
		s.metrics.backlog.WithLabelValues(p.link.Peer().Name).Set(float64(reply.Cursor.Head - reply.Cursor.Next))
		page, err := s.acceptor.OpenPage(request, &reply)
		if err != nil {
			return err
		}
		if err := p.tryCheckpoint(ctx, &reply); err != nil {
			return err
		}
		var fetches []*acceptor.FetchRequest
		keyCount := 0
		for fetch := page.NewFetchRequest(0); fetch != nil; fetch = page.NewFetchRequest(keyCount) {
			fetches, keyCount = append(fetches, fetch), keyCount+len(fetch.Keys)
		}
		switch {
		case keyCount >= bulkFetchKeyCount && !s.catchUpLease.tryAcquire(p.peerName):
			return errCatchUpLeaseHeld
		case keyCount < bulkFetchKeyCount && !reply.IsAtHead():
			// A long log of known records, as that of a peer that refills its disk, must not hold up the others.
			s.catchUpLease.release(p.peerName)
		}
		for _, fetch := range fetches {
			enqueue(p.startFetch(ctx, conn, page, fetch))
		}
		enqueue(func() error {
			p.finishPage(page)
			return nil
		})
		if reply.IsAtHead() {
			return nil
		}
		request = page.NewNextPullRequest()
	}
	return acceptor.ErrPageOutdated
}

// pullPage returns acceptor.ErrPageOutdated as soon as a recovery needs a newer request, which saves it a round trip.
func pullPage(ctx context.Context, conn *transport.Conn, request *acceptor.PullRequest) (acceptor.PullReply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-request.Outdated():
			cancel(acceptor.ErrPageOutdated)
		case <-ctx.Done():
		}
	}()
	reply, err := callPeer[acceptor.PullReply](ctx, conn, protocol.KindPull, request)
	return reply, cmp.Or(context.Cause(ctx), err)
}

// startFetch sends request, and returns the step that awaits and stores its records.
func (p *puller) startFetch(ctx context.Context, conn *transport.Conn, page *acceptor.Page, request *acceptor.FetchRequest) func() error {
	var reply acceptor.FetchReply
	var fetching errgroup.Group
	fetching.Go(func() (err error) {
		reply, err = callPeer[acceptor.FetchReply](ctx, conn, protocol.KindFetch, request)
		return err
	})
	return func() error {
		if err := fetching.Wait(); err != nil {
			return err
		}
		if len(reply.Records) > len(request.Keys) {
			return fmt.Errorf("fetch of %d keys returned %d records", len(request.Keys), len(reply.Records))
		}
		p.server.metrics.fetchedRecords.Add(float64(len(reply.Records)))
		if err := page.ApplyFetch(&reply); err != nil || len(reply.Records) == len(request.Keys) {
			return err
		}
		// The reply was cut off at its size limit.
		p.server.catchUpLease.renew(p.peerName)
		return p.startFetch(ctx, conn, page, &acceptor.FetchRequest{Keys: request.Keys[len(reply.Records):]})()
	}
}

func (p *puller) finishPage(page *acceptor.Page) {
	s := p.server
	wasRecovered := s.acceptor.IsRecovered()
	page.Finish()
	if !wasRecovered && s.acceptor.IsRecovered() {
		s.logger.Info("recovered")
		if s.options.OnRecovered != nil {
			s.options.OnRecovered()
		}
	}
	s.startSilentPeerTimeout()
	s.syncer.requestSync()
}

func callPeer[Reply any](ctx context.Context, conn *transport.Conn, kind transport.Kind, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	return wire.Call[Reply](ctx, conn, kind, request)
}
