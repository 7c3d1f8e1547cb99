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

	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/coverage"
	productentry "tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	answerKeyPrefix = "answer/"
	maxPlanAge      = time.Second
	checkInterval   = 50 * time.Millisecond
)

// entry replaces Submit of the product's backend, and makes the same store calls.
type entry struct {
	api.Backend
	store    kv.Client
	mirror   *roster.Mirror
	holder   *coverage.Holder
	topology *topology
	relay    *relay
	plan     atomic.Pointer[plan]
	// replyLatency is the last estimate that a relay returned.
	replyLatency atomic.Int64
}

// plan lists the online sites of a roster by region.
type plan struct {
	roster   *roster.Roster
	builtAt  time.Time
	isOnline []bool
	catalogs map[coverage.Key]*coverage.Catalog
	names    map[string][]string
	// roundTrip is the longest to a relay.
	roundTrip time.Duration
}

// query is one gather.
type query struct {
	plan       *plan
	encodedAsk []byte
	// completed receives a value when no site is pending.
	completed chan struct{}

	mutex    sync.Mutex
	inputs   *answer.Inputs
	gather   *gather.Gather
	isClosed bool
	tokens   evidence.TokenPair
}

func (e *entry) Submit(ctx context.Context, submitted api.Query) (*answer.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, submitted.Timeout)
	defer cancel()
	record, err := e.answerQuery(ctx, &submitted)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", api.ErrUnavailable, err)
	}
	return record, nil
}

func (e *entry) answerQuery(ctx context.Context, submitted *api.Query) (*answer.Record, error) {
	startedAt := time.Now()
	write := e.store.Begin(ctx, answerKeyPrefix+submitted.ID)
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
	record := q.awaitClose(startedAt, q.plan.roundTrip+time.Duration(e.replyLatency.Load())+gather.RetransmissionGrace, gather.GetDeadline(submitted.Timeout))
	cancelCalls()
	return productentry.SaveRecord(ctx, write, record)
}

func (e *entry) getPlan() *plan {
	sites := e.mirror.GetRoster()
	if current := e.plan.Load(); current != nil && current.roster == sites && time.Since(current.builtAt) < maxPlanAge {
		return current
	}
	built := &plan{roster: sites, builtAt: time.Now(), isOnline: make([]bool, len(sites.Sites)), names: map[string][]string{}}
	for _, site := range e.GetStatus().Sites {
		if index, isEnrolled := sites.FindIndex(site.Name); isEnrolled && site.Online {
			built.isOnline[index] = true
			built.names[site.Region] = append(built.names[site.Region], site.Name)
			built.roundTrip = max(built.roundTrip, e.topology.getRegionRoundTrip(site.Region))
		}
	}
	e.holder.SetSites(context.Background(), sites.Sites, func() {})
	built.catalogs = e.holder.ListCatalogs()
	e.plan.Store(built)
	return built
}

func (e *entry) startQuery(ctx context.Context, submitted *api.Query) *query {
	q := &query{plan: e.getPlan(), completed: make(chan struct{}, 1)}
	sites := q.plan.roster.Sites
	q.inputs = &answer.Inputs{
		QueryID: submitted.ID, Hospital: submitted.Principal.Hospital, CreatedAt: time.Now(),
		Profile: submitted.Profile, Therapies: submitted.Definition.Therapies, Sites: make([]evidence.SiteResult, len(sites)),
	}
	lookup := coverage.NewLookup(submitted.Profile, submitted.Definition)
	q.gather = gather.New(q.inputs, func(index int) int32 {
		catalog := q.plan.catalogs[coverage.Key{SiteName: sites[index].Name, CatalogDigest: sites[index].CatalogDigest}]
		if catalog == nil {
			return sites[index].GetMaxBound()
		}
		bound, _ := catalog.GetBound(lookup, &q.tokens)
		return bound
	})
	for index, site := range sites {
		result := &q.inputs.Sites[index]
		result.Name, result.Region, result.ImportedAt = site.Name, site.Region, site.ImportedAt
		if !q.plan.isOnline[index] {
			q.gather.SetMissing(index, evidence.ReasonOffline)
		}
	}
	digest := sha256.Sum256([]byte(submitted.ID))
	q.encodedAsk = wire.AppendRequest(nil, &wire.Request{
		QueryHash: wire.QueryHash(digest[:]), Definition: submitted.Definition.ID, IsUnlimited: submitted.Principal.Unlimited,
		Requester: []byte(submitted.Principal.Requester()), ProfileKey: []byte(submitted.Profile.Key()),
	})
	for region, names := range q.plan.names {
		go e.gatherRegion(ctx, q, region, names)
	}
	return q
}

// gatherRegion calls the relay of region until the named sites have replied or ctx is done.
func (e *entry) gatherRegion(ctx context.Context, q *query, region string, names []string) {
	callRelay := e.relay.carrier.callRelay
	if e.topology.isDirect {
		callRelay = e.relay.serveCall
	}
	for len(names) > 0 && ctx.Err() == nil {
		result, err := callRelay(ctx, region, appendRequest(make([]byte, 0, 512), q.encodedAsk, names))
		if err != nil {
			time.Sleep(checkInterval)
			continue
		}
		reader := varint.NewReader(result)
		e.replyLatency.Store(reader.ReadInt() * int64(time.Microsecond))
		names = q.mergeReplies(names, reader.ReadRest())
	}
}

// mergeReplies returns those of names that items has no reply of.
func (q *query) mergeReplies(names []string, items []byte) (pendingNames []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return nil
	}
	pendingNames = slices.Clone(names)
	for reader := varint.NewReader(items); reader.Len() > 0; {
		nameIndex, encoded := reader.ReadUint(), reader.ReadBytes()
		if nameIndex >= uint64(len(names)) {
			break
		}
		pendingNames[nameIndex] = ""
		index, _ := q.plan.roster.FindIndex(names[nameIndex])
		token, encoded := wire.SplitToken(encoded)
		q.tokens.Add(index, token)
		if reply, err := evidence.ParseReply(encoded, len(q.inputs.Therapies)); err == nil {
			q.gather.Merge(index, &reply)
		} else {
			q.gather.MergeInvalid(index)
		}
	}
	if q.gather.CountPending() == 0 {
		select {
		case q.completed <- struct{}{}:
		default:
		}
	}
	return slices.DeleteFunc(pendingNames, func(name string) bool { return name == "" })
}

func (q *query) awaitClose(startedAt time.Time, firstRound, deadline time.Duration) *answer.Record {
	// A relay returns its region's replies together, so one late site keeps its whole region pending.
	for wait := firstRound - time.Since(startedAt); ; wait = checkInterval {
		select {
		case <-q.completed:
		case <-time.After(wait):
		}
		q.mutex.Lock()
		_, closedBy := q.gather.TryClose(time.Since(startedAt) >= deadline)
		q.isClosed = closedBy != ""
		q.mutex.Unlock()
		if closedBy != "" {
			return q.gather.NewRecord(closedBy)
		}
	}
}
