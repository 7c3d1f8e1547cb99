package main

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

const checkInterval = 2 * gather.RetransmissionGrace

// query is one gather.
type query struct {
	plan         *plan
	therapyCount int
	// overdueAt ends the first round if a relay has not responded.
	overdueAt time.Time
	// changed receives a value when the query may be able to close. waiting is closed once it needs a late site.
	changed, waiting chan struct{}

	mutex  sync.Mutex
	gather *gather.Gather
	parser evidence.ReplyParser
	// hasReplied and bounds follow the roster.
	hasReplied []bool
	bounds     []int32
	// awaitedRegionCount counts the relays that have not reported their first round.
	awaitedRegionCount  int
	lastReplyAt         time.Time
	isWaiting, isClosed bool
}

func newQuery(planned *plan, submitted *backend.Query) *query {
	sites := planned.roster
	q := &query{
		plan: planned, therapyCount: len(submitted.Definition.Therapies), changed: make(chan struct{}, 1), waiting: make(chan struct{}),
		hasReplied: make([]bool, len(sites.Sites)), bounds: slices.Repeat([]int32{evidence.UnknownBound}, len(sites.Sites)), awaitedRegionCount: len(planned.online),
	}
	q.gather = gather.New(&answer.Inputs{
		QueryID: submitted.ID, Hospital: submitted.Principal.Hospital, Requester: submitted.Principal.Requester(), CreatedAt: time.Now(),
		Profile: submitted.Profile, Therapies: submitted.Definition.Therapies, Sites: slices.Clone(sites.EmptyResults), SiteTable: sites.SiteTable,
	}, func(_, index int) int32 {
		if !sites.Sites[index].IsCatalogCurrent {
			return evidence.UnknownBound
		}
		return min(q.bounds[index], sites.Sites[index].GetMaxBound())
	})
	q.gather.DuplicatesBySite = sites.DuplicatesBySite
	for _, indexes := range planned.offline {
		for _, index := range indexes {
			q.gather.SetMissing(index, evidence.ReasonOffline)
		}
	}
	return q
}

// addItems merges the result of a call for siteIndexes, and returns those of the first onlineCount that have not replied.
func (q *query) addItems(siteIndexes []int, onlineCount int, mode wire.GatherMode, items []byte) (lateIndexes []int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return nil
	}
	now := time.Now()
	// After malformed items the remaining sites are late.
	_ = wire.VisitItems(items, len(siteIndexes), func(position int, kind wire.ItemKind, data []byte) {
		index := siteIndexes[position]
		if kind == wire.ItemBound {
			bound, _ := binary.Uvarint(data)
			q.bounds[index] = int32(min(bound, uint64(q.bounds[index])))
			return
		}
		q.hasReplied[index], q.lastReplyAt = true, now
		if reply, err := q.parser.Parse(data, q.therapyCount); err == nil {
			q.gather.Merge(index, reply)
		} else {
			q.gather.MergeInvalid(index)
		}
	})
	if mode == wire.ModeFirstRound {
		q.awaitedRegionCount--
	}
	if q.awaitedRegionCount == 0 || q.isWaiting {
		select {
		case q.changed <- struct{}{}:
		default:
		}
	}
	return slices.DeleteFunc(siteIndexes[:onlineCount], func(index int) bool { return q.hasReplied[index] })
}

func (q *query) awaitClose(deadline time.Time) *answer.Record {
	for {
		closedBy, wait := q.tryClose(time.Until(deadline))
		if closedBy != "" {
			return q.gather.NewRecord(closedBy)
		}
		select {
		case <-q.changed:
		case <-time.After(wait):
		}
	}
}

// tryClose applies the product's closing rule: the first round, and then a wait only for sites that matter.
func (q *query) tryClose(remaining time.Duration) (closedBy string, wait time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.awaitedRegionCount > 0 {
		wait = time.Until(q.overdueAt)
	}
	if q.isWaiting && 32*q.gather.CountPending() > len(q.hasReplied) {
		wait = max(wait, time.Until(q.lastReplyAt.Add(gather.RetransmissionGrace)))
	}
	wait = min(wait, remaining)
	if wait > 0 {
		return "", wait
	}
	_, closedBy = q.gather.TryClose(remaining <= 0)
	q.isClosed = closedBy != ""
	if !q.isClosed && !q.isWaiting {
		q.isWaiting = true
		close(q.waiting)
	}
	return closedBy, min(checkInterval, remaining)
}
