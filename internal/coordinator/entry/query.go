package entry

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// checkInterval is how often an open gather looks for new routes to its pending sites.
	checkInterval = 50 * time.Millisecond
	// finalRequestFlag marks the ask id of a query's final requests. A query's own id is even.
	finalRequestFlag = 1
)

// query is one gather at the entry. Only inbox is shared with the goroutines that read the relays.
type query struct {
	entry     *Entry
	submitted *api.Query
	id        uint64
	// ask gets its ID from each sendRequests.
	ask wire.Request
	// routes is the plan of the first requests.
	routes    *routes
	timing    gather.Timing
	startedAt time.Duration
	inbox     *inbox

	// inputs and gather are nil until the gather may close, so that
	// the replies are decoded, pooled and rendered while they are in the cache.
	inputs *answer.Inputs
	gather *gather.Gather
	// hedges holds the relays, other than the planned one, through which each site was asked.
	hedges   map[int][]usedRoute
	hedgedAt time.Duration
	// finalRequestAt is 0 until sendFinalRequests.
	finalRequestAt time.Duration
}

// startQuery sends the query to every site of sites. The caller must call stop.
func (e *Entry) startQuery(submitted *api.Query, sites *roster.Roster, deadline time.Duration) *query {
	now := e.readClock()
	q := &query{entry: e, submitted: submitted, routes: e.router.getRoutes(sites, now), startedAt: now}
	e.admitter.setRoundTrip(q.routes.roundTrip)
	q.timing = gather.NewTiming(q.routes.roundTrip, q.routes.replyLatency, deadline-now)
	q.inbox = newInbox(q.routes, now, now+q.timing.FirstRound)
	q.id = e.addInbox(q.inbox)
	digest := sha256.Sum256([]byte(submitted.ID))
	q.ask = wire.Request{
		QueryHash: wire.QueryHash(digest[:]), Definition: e.definitionID, IsUnlimited: submitted.Principal.Unlimited,
		Requester: []byte(submitted.Principal.Requester()), ProfileKey: []byte(submitted.Profile.Key()),
	}
	q.sendRequests(q.routes.requests, q.id, now)
	return q
}

// stop discards the replies that arrive from now on.
func (q *query) stop() { q.entry.removeInbox(q.id) }

// sendRequests ignores a failure: a relay that does not respond is replaced by hedgePending.
func (q *query) sendRequests(requests []request, requestID uint64, now time.Duration) {
	if len(requests) == 0 {
		return
	}
	q.ask.ID = requestID
	prefix := wire.AppendGatherPrefix(nil, q.startedAt+q.timing.Deadline-now, wire.AppendRequest(nil, &q.ask))
	for _, planned := range requests {
		planned.relay.unansweredSince.CompareAndSwap(0, int64(now))
		_ = planned.relay.conn.Send(wire.KindGather, prefix, planned.targets)
	}
}

func (q *query) startGather() {
	sites := q.routes.roster.Sites
	q.inputs = &answer.Inputs{
		QueryID: q.submitted.ID, Hospital: q.submitted.Principal.Hospital, Requester: q.submitted.Principal.Requester(), CreatedAt: time.Now(),
		Profile: q.submitted.Profile, Therapies: q.entry.therapies,
		Sites: slices.Clone(q.routes.roster.EmptyResults), SiteTable: q.routes.roster.SiteTable,
	}
	lookup := coverage.NewLookup(q.submitted.Profile)
	q.gather = gather.New(q.inputs, func(index int) int32 {
		return q.entry.holder.GetBound(sites[index], lookup, &q.gather.Tokens)
	})
	q.gather.DuplicateGroups = q.routes.roster.DuplicateGroups
	q.markOfflineSites(q.routes)
}

// markOfflineSites marks none right after an outage of the store, during which no site could attach.
func (q *query) markOfflineSites(current *routes) {
	if q.entry.mirror.GetTimeSinceOutage() < offlineDelay {
		return
	}
	for index, isOffline := range current.isOffline {
		q.gather.SetOffline(index, isOffline)
	}
}

// checkVersion returns an error for an evidence version that the site has not registered.
func (q *query) checkVersion(ctx context.Context, site *roster.Site, version uint64) error {
	if version <= site.EvidenceVersion || site.EvidenceVersion == 0 {
		return nil
	}
	// The site may have registered it after the query confirmed its roster.
	current, err := q.entry.mirror.SyncRoster(ctx)
	if err == nil && version > current.FindSite(site.Name).EvidenceVersion {
		err = fmt.Errorf("evidence version %d is not registered", version)
	}
	return err
}

func (q *query) mergeReply(ctx context.Context, siteIndex int, message []byte) {
	token, encoded := wire.SplitToken(message)
	reply, err := evidence.ParseReply(encoded, len(q.inputs.Therapies))
	if err == nil {
		err = q.checkVersion(ctx, q.routes.roster.Sites[siteIndex], reply.Packet.EvidenceVersion)
	}
	if err != nil {
		q.entry.reportInvalidReply(q.inputs.Sites[siteIndex].Name, err)
		q.gather.MergeInvalid(siteIndex)
		return
	}
	q.gather.Tokens.Add(siteIndex, token)
	q.gather.Merge(siteIndex, &reply)
}

// awaitClose returns the answer once the gather closes. It returns an error instead
// of an answer that this coordinator's own trouble may have caused.
func (q *query) awaitClose(ctx context.Context, slot *admissionSlot) (*answer.Record, error) {
	timer := time.NewTimer(q.timing.Deadline)
	defer timer.Stop()
	for {
		now := q.entry.readClock()
		if decision, closedBy := q.tryClose(ctx, now, slot); decision != nil {
			if err := q.checkFairness(decision, closedBy, now); err != nil {
				return nil, err
			}
			return q.gather.NewRecord(closedBy), nil
		}
		nextCheckAt := q.startedAt + q.getNextCheck(now-q.startedAt)
		timer.Reset(nextCheckAt - now)
		select {
		case <-q.inbox.changed:
		case <-timer.C:
		case <-ctx.Done():
			return nil, fmt.Errorf("gather: %w", ctx.Err())
		}
	}
}

// getFirstCheck returns the elapsed time before which only the last awaited reply can change anything.
func (q *query) getFirstCheck() time.Duration { return min(q.timing.FirstRound, q.timing.LastHedge) }

func (q *query) getNextCheck(elapsed time.Duration) time.Duration {
	switch {
	case elapsed < q.getFirstCheck():
		return q.getFirstCheck()
	case elapsed < q.timing.Stable:
		return min(elapsed+checkInterval, q.timing.Stable)
	}
	return min(elapsed+checkInterval, q.timing.Deadline)
}

func (q *query) areMostSitesPending() bool {
	return 2*q.gather.CountPending() > q.routes.reachableCount
}

func (q *query) tryClose(ctx context.Context, now time.Duration, slot *admissionSlot) (*answer.Decision, string) {
	elapsed := now - q.startedAt
	if elapsed < q.getFirstCheck() && !q.inbox.isFull() {
		return nil, ""
	}
	if q.gather == nil {
		q.startGather()
	}
	q.inbox.drain(func(siteIndex int, message []byte) { q.mergeReply(ctx, siteIndex, message) })
	decision, closedBy := q.gather.TryClose(q.timing, elapsed)
	if closedBy == gather.ClosedByStable && q.isPrematureEscalation(decision, now) {
		decision, closedBy = nil, ""
	}
	if decision == nil && elapsed >= q.getFirstCheck() && now-q.hedgedAt >= checkInterval {
		current := q.entry.router.getRoutes(q.routes.roster, now)
		if elapsed >= q.timing.Stable && !q.areMostSitesPending() && !q.isAwaitingQueuedSite(current, now) {
			slot.leaveWindow()
		}
		q.hedgedAt = now
		q.hedgePending(current, now)
		finalRequestTime := q.timing.Deadline - q.timing.FirstRound - congestedGatherDelay - checkInterval
		if q.finalRequestAt == 0 && elapsed >= max(finalRequestTime, q.timing.FirstRound, q.timing.LastHedge) {
			q.sendFinalRequests(now)
		}
	}
	return decision, closedBy
}
