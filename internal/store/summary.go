package store

import (
	"context"
	"errors"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

// summaryRetryInterval follows a failure, as while the peer loads its filter after a restart.
const summaryRetryInterval = time.Second

// collectSummaries lets an empty node serve new keys before it has copied the logs. It returns once the node has recovered.
func (p *puller) collectSummaries(ctx context.Context) {
	node, lastFailure := p.server.acceptor, ""
	for !node.IsRecovered() {
		interval := minRecoveringPullInterval
		if conn, request := p.link.Conn(), node.NewSummaryRequest(p.peerName); conn != nil && request != nil {
			err := acceptor.CatchCorruption(func() error { return p.copySummary(ctx, conn, request) })
			if err != nil && ctx.Err() == nil && !errors.Is(err, acceptor.ErrPageOutdated) {
				interval = summaryRetryInterval
				if err.Error() != lastFailure {
					lastFailure = err.Error()
					p.server.logger.Warn("cannot copy the peer's key summary", "peer", p.peerName, "error", err)
				}
			}
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// storePage pulls one page and stores its missing records, without finishing it.
func (p *puller) storePage(ctx context.Context, conn *transport.Conn, request *acceptor.PullRequest) (*acceptor.Page, *acceptor.PullReply, error) {
	reply, err := pullPage(ctx, conn, request)
	if err != nil {
		return nil, nil, err
	}
	page, err := p.server.acceptor.OpenPage(request, &reply)
	if err != nil {
		return nil, nil, err
	}
	for fetch := page.NewFetchRequest(0); fetch != nil; fetch = page.NewFetchRequest(0) {
		if err := p.startFetch(ctx, conn, page, fetch)(); err != nil {
			return nil, nil, err
		}
	}
	return page, &reply, nil
}

func (p *puller) copySummary(ctx context.Context, conn *transport.Conn, request *acceptor.PullRequest) error {
	var page *acceptor.Page
	for ; request != nil; request = page.NewNextSummaryRequest() {
		var err error
		if page, _, err = p.storePage(ctx, conn, request); err != nil {
			return err
		}
	}
	// The peer only sets bits, so parts that it reads later on this connection include every key that it held at the pull.
	var filter filterCopy
	for isIncomplete := page.NeedsSummary(); isIncomplete; {
		part, err := callPeer[filterPart](ctx, conn, protocol.KindFilterPart, len(filter)/filterWordBytes)
		if err != nil {
			return err
		}
		if filter == nil {
			filter = make(filterCopy, 0, part.WordCount*filterWordBytes)
		}
		filter = append(filter, part.Words...)
		isIncomplete = len(filter) < part.WordCount*filterWordBytes
	}
	page.FinishSummary(filter.mayContain)
	return nil
}
