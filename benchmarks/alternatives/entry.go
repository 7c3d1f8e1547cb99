package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	productentry "tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	answerKeyPrefix = "answer/"
	maxPlanAge      = time.Second
)

// entry replaces Submit of the product's backend, and makes the same store calls.
type entry struct {
	backend.Backend
	store    kv.Client
	mirror   *roster.Mirror
	topology *topology
	relay    *relay
	plan     atomic.Pointer[plan]

	mutex sync.Mutex
	// latencies holds that of a first call to each region's relay.
	latencies map[string]*flow.LatencyEstimate
}

// plan lists the sites of a roster by region.
type plan struct {
	roster  *roster.Roster
	builtAt time.Time
	// online and offline hold indexes into the roster. online has every region as a key.
	online, offline map[string][]int
}

func newEntry(product backend.Backend, store kv.Client, mirror *roster.Mirror, siteRelay *relay) *entry {
	e := &entry{Backend: product, store: store, mirror: mirror, topology: siteRelay.topology, relay: siteRelay, latencies: map[string]*flow.LatencyEstimate{}}
	for region := range e.topology.relays {
		e.latencies[region] = new(flow.LatencyEstimate)
		e.latencies[region].Initialize(e.topology.getRegionRoundTrip(region) + gather.RetransmissionGrace)
	}
	return e
}

func (e *entry) Submit(ctx context.Context, submitted backend.Query) (*answer.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, submitted.Timeout)
	defer cancel()
	record, err := e.answerQuery(ctx, &submitted)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", backend.ErrUnavailable, err)
	}
	return record, nil
}

func (e *entry) answerQuery(ctx context.Context, submitted *backend.Query) (*answer.Record, error) {
	deadline := time.Now().Add(gather.GetDeadline(submitted.Timeout))
	write := e.store.Begin(ctx, answerKeyPrefix+submitted.ID)
	write.PrefetchBases(answer.ListChunkFamilies(submitted.Profile, nil, len(e.mirror.GetRoster().Sites)))
	// The calls carry no deadline: gRPC would send it in a header that HPACK cannot reuse, and start a timer for it.
	callContext, cancelCalls := context.WithCancel(context.Background())
	defer cancelCalls()
	q := e.startQuery(callContext, submitted)
	if confirmed, err := e.mirror.SyncRoster(ctx); err != nil {
		return nil, err
	} else if confirmed != q.plan.roster {
		q = e.startQuery(callContext, submitted)
	}
	if existing, err := write.AwaitExisting(ctx); err == nil {
		return answer.DecodeRecord(existing.Body, existing.Chunks)
	} else if !errors.Is(err, kv.ErrNotFound) {
		return nil, fmt.Errorf("read the store: %w", err)
	}
	record := q.awaitClose(deadline)
	cancelCalls()
	return productentry.SaveRecord(ctx, write, record)
}

func (e *entry) getPlan() *plan {
	sites := e.mirror.GetRoster()
	if current := e.plan.Load(); current != nil && current.roster == sites && time.Since(current.builtAt) < maxPlanAge {
		return current
	}
	built := &plan{roster: sites, builtAt: time.Now(), online: map[string][]int{}, offline: map[string][]int{}}
	for _, site := range sites.Sites {
		built.online[site.Region] = nil
	}
	for _, site := range e.GetStatus().Sites {
		if index, isEnrolled := sites.FindIndex(site.Name); isEnrolled && site.Online {
			built.online[site.Region] = append(built.online[site.Region], index)
		} else if isEnrolled {
			built.offline[site.Region] = append(built.offline[site.Region], index)
		}
	}
	e.plan.Store(built)
	return built
}

func (e *entry) startQuery(ctx context.Context, submitted *backend.Query) *query {
	q := newQuery(e.getPlan(), submitted)
	digest := sha256.Sum256([]byte(submitted.ID))
	body := wire.AppendRequestBody(nil, &wire.Request{
		QueryHash: wire.QueryHash(digest[:]), Definition: submitted.Definition.ID, IsUnlimited: submitted.Principal.Unlimited,
		Requester: []byte(submitted.Principal.Requester()), Parts: []wire.Part{{ProfileKey: submitted.Profile.AppendKey(nil)}},
	})
	firstRound := productentry.MinFirstRound
	e.mutex.Lock()
	for _, latency := range e.latencies {
		firstRound = max(firstRound, latency.GetTimeout()+gather.RetransmissionGrace)
	}
	e.mutex.Unlock()
	q.overdueAt = time.Now().Add(firstRound)
	for region := range q.plan.online {
		go e.gatherRegion(ctx, q, region, body)
	}
	return q
}

// gatherRegion calls the relay of region for the first round, and then for its late sites while q waits and ctx is not done.
func (e *entry) gatherRegion(ctx context.Context, q *query, region string, body []byte) {
	mode, online, offline := wire.ModeFirstRound, q.plan.online[region], q.plan.offline[region]
	for ctx.Err() == nil {
		siteIndexes, names, sentAt := slices.Concat(online, offline), make([]string, 0, 32), time.Now()
		for _, index := range siteIndexes {
			names = append(names, q.plan.roster.Sites[index].Name)
		}
		items, err := e.relay.carrier.callRelay(ctx, region, appendCall(make([]byte, 0, 256), body, mode, len(online), names))
		if err != nil {
			time.Sleep(checkInterval)
			continue
		}
		if mode == wire.ModeFirstRound {
			e.mutex.Lock()
			e.latencies[region].Record(time.Since(sentAt), time.Since(e.relay.startedAt))
			e.mutex.Unlock()
		}
		mode, online, offline = wire.ModeWait, q.addItems(siteIndexes, len(online), mode, items), nil
		if len(online) == 0 {
			return
		}
		select {
		case <-q.waiting:
		case <-ctx.Done():
		}
	}
}
