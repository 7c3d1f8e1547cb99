package store

import (
	"context"
	"errors"
	"time"

	"tolvera.example/oncopool/internal/store/acceptor"
)

// A puller reads each entry of a log once. A disk from a file-by-file copy, or from before the batch numbers,
// can lack a record that its cursors have passed, and no checksum shows that. So a node slowly reads its peers' logs again.

const (
	// firstComparisonDelay leaves a starting node to its recovery.
	firstComparisonDelay = 10 * time.Minute
	// comparisonPagePause limits the lookups to 3,300 a second for each peer, so 450 million keys take 38 hours.
	comparisonPagePause = 10 * time.Second
)

// compareLogs runs compareLog weekly, until ctx is done.
func (p *puller) compareLogs(ctx context.Context) {
	for sleepUnlessDone(ctx, firstComparisonDelay); ctx.Err() == nil; sleepUnlessDone(ctx, maxScrubPause) {
		p.compareLog(ctx, comparisonPagePause)
	}
}

// compareLog copies each record in the peer's log that the node lacks. It returns at the head of the log, or when ctx is done.
func (p *puller) compareLog(ctx context.Context, pagePause time.Duration) {
	for cursor := (acceptor.Cursor{}); ctx.Err() == nil; sleepUnlessDone(ctx, pagePause) {
		var reply *acceptor.PullReply
		// The puller reports the errors, since it makes the same calls.
		err := acceptor.CatchCorruption(func() (err error) {
			reply, err = p.comparePage(ctx, cursor)
			return err
		})
		if err != nil {
			continue
		}
		cursor = reply.Cursor
		if reply.IsAtHead() {
			return
		}
	}
}

// comparePage does not finish its page, and so changes neither the puller's cursor nor a recovery.
func (p *puller) comparePage(ctx context.Context, cursor acceptor.Cursor) (*acceptor.PullReply, error) {
	conn, request := p.link.Conn(), p.server.acceptor.NewPullRequest(p.peerName)
	if conn == nil || request == nil || !p.server.acceptor.IsRecovered() {
		return nil, errors.New("the node or its peer is not in service")
	}
	request.Cursor, request.HeldLogs = cursor, nil
	_, reply, err := p.storePage(ctx, conn, request)
	return reply, err
}
