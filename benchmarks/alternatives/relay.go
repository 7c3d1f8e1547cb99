package main

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/platform/wire"
)

// waitAttemptCount is how often a call with wire.ModeWait asks a late site. The entry calls again for the sites that remain.
const waitAttemptCount = 4

// waitLinger is how long such a call continues after a reply, which a paused site of the same region must not hold back.
const waitLinger = 5 * time.Millisecond

// carrier is the part that differs between the alternatives.
type carrier interface {
	// askSites sends encodedAsk to the named sites, and passes their
	// replies to relay.addReply until ctx is done. It does not wait for them.
	askSites(ctx context.Context, names []string, requestID uint64, encodedAsk []byte, isRepeat bool)
	// callRelay returns the result of relay.serveCall at the relay of region.
	callRelay(ctx context.Context, region string, request []byte) ([]byte, error)
}

// relay asks the sites of its region, and ends their first round by the product's rules.
type relay struct {
	carrier  carrier
	topology *topology
	// started is closed once carrier is set.
	started   chan struct{}
	startedAt time.Time
	// catalogs is nil until the roster is loaded.
	catalogs atomic.Pointer[regionCatalogs]

	mutex    sync.Mutex
	scatters map[uint64]*scatter
	// lastAskID is a time in microseconds since startedAt, so a reply to a closed scatter still has a latency.
	lastAskID uint64
	sites     map[string]*siteState
}

// siteState is what the relay has learned from a site's replies.
type siteState struct {
	latency       flow.LatencyEstimate
	retryBudget   flow.RetryBudget
	lastRepliedID uint64
	// isSuspected keeps a first round from waiting for the site.
	isSuspected bool
}

// scatter is one relay call in progress. relay.mutex guards it.
type scatter struct {
	targets      []target
	awaitedCount int
	isWaiting    bool
	tokens       evidence.TokenPair
	items        []byte
	// finish ends the call, and cancels its outstanding asks.
	finish context.CancelFunc
}

type target struct {
	name string
	// site is nil if the site is offline.
	site                           *siteState
	isAwaited, hasReplied, isHeard bool
}

func newRelay(network *topology) *relay {
	return &relay{topology: network, started: make(chan struct{}), startedAt: time.Now(), scatters: map[uint64]*scatter{}, sites: map[string]*siteState{}}
}

// appendCall appends a relay call. The first onlineCount of names are asked, and the others only get a bound.
func appendCall(buffer, body []byte, mode wire.GatherMode, onlineCount int, names []string) []byte {
	buffer = varint.AppendCount(append(varint.AppendBytes(buffer, body), byte(mode)), onlineCount)
	for _, name := range names {
		buffer = varint.AppendBytes(buffer, name)
	}
	return buffer
}

// serveCall returns a series of wire.AppendItem results: the replies, and the bounds of the sites without a packet.
func (r *relay) serveCall(ctx context.Context, call []byte) ([]byte, error) {
	reader := varint.NewReader(call)
	ask, err := wire.ParseRequestBody(reader.ReadBytes())
	if err != nil {
		return nil, err
	}
	isWaiting, onlineCount, names := wire.GatherMode(reader.ReadUint()) == wire.ModeWait, int(reader.ReadUint()), make([]string, 0, 16)
	for reader.Len() > 0 {
		names = append(names, string(reader.ReadBytes()))
	}
	if reader.Finish() != nil || uint(onlineCount) > uint(len(names)) {
		return nil, varint.ErrMalformed
	}
	<-r.started
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &scatter{targets: make([]target, len(names)), items: make([]byte, 0, 112*len(names)), isWaiting: isWaiting, finish: cancel}
	for position, name := range names {
		s.targets[position].name = name
	}
	var timeout time.Duration
	ask.ID, timeout = r.openScatter(s, onlineCount)
	// A first round is the usual round trip, and a grace for one more attempt, which may wait for a paced write.
	waits := []time.Duration{min(timeout, gather.MaxAwaitedLatency), gather.RetransmissionGrace + r.topology.writeInterval}
	if isWaiting {
		waits = slices.Repeat([]time.Duration{timeout}, waitAttemptCount)
	}
	encodedAsk, timer := wire.AppendRequest(make([]byte, 0, len(call)), &ask), time.NewTimer(time.Hour)
	defer timer.Stop()
	names = names[:onlineCount]
	for attempt := 0; attempt < len(waits) && ctx.Err() == nil; attempt++ {
		if attempt > 0 {
			names = r.listRepeats(s)
		}
		r.carrier.askSites(ctx, names, ask.ID, encodedAsk, isWaiting || attempt > 0)
		timer.Reset(waits[attempt])
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	r.closeScatter(s, ask.ID)
	return r.catalogs.Load().appendBounds(s, &ask), nil
}

// openScatter returns the id of the ask, and the usual round trip of the slowest awaited site.
func (r *relay) openScatter(s *scatter, onlineCount int) (askID uint64, timeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for position := range onlineCount {
		asked := &s.targets[position]
		asked.site = r.sites[asked.name]
		if asked.site == nil {
			asked.site = new(siteState)
			asked.site.latency.Initialize(r.topology.siteRoundTrip)
			r.sites[asked.name] = asked.site
		}
		asked.isAwaited = s.isWaiting || !asked.site.isSuspected
		if asked.isAwaited {
			s.awaitedCount++
			timeout = max(timeout, asked.site.latency.GetTimeout())
		}
	}
	r.lastAskID = max(r.lastAskID+1, uint64(time.Since(r.startedAt).Microseconds()))
	r.scatters[r.lastAskID] = s
	return r.lastAskID, max(timeout, gather.RetransmissionGrace)
}

// closeScatter suspects each awaited site that has replied neither to this ask nor to a later one.
func (r *relay) closeScatter(s *scatter, askID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.scatters, askID)
	for _, asked := range s.targets {
		if asked.isAwaited && !s.isWaiting && asked.site.lastRepliedID < askID {
			asked.site.isSuspected = true
		}
	}
}

// listRepeats returns the awaited sites whose retry budget allows another ask.
func (r *relay) listRepeats(s *scatter) (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, asked := range s.targets {
		if asked.isAwaited && !asked.hasReplied && asked.site.retryBudget.TrySpend() {
			names = append(names, asked.name)
		}
	}
	return names
}

func (r *relay) addReply(askID uint64, name string, message []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	site := r.sites[name]
	if site == nil {
		return
	}
	site.retryBudget.RecordResponse()
	if askID > site.lastRepliedID {
		now := time.Since(r.startedAt)
		latency := max(now-time.Duration(askID)*time.Microsecond, 1)
		site.latency.Record(latency, now)
		site.lastRepliedID, site.isSuspected = askID, latency > gather.MaxAwaitedLatency
	}
	s := r.scatters[askID]
	if s == nil {
		return
	}
	position := slices.IndexFunc(s.targets, func(asked target) bool { return asked.site == site && !asked.hasReplied })
	if position < 0 {
		return
	}
	token, reply := wire.SplitToken(message)
	s.tokens.Add(position, token)
	s.items = wire.AppendItem(s.items, position, wire.ItemReply, reply)
	asked := &s.targets[position]
	asked.hasReplied = true
	asked.isHeard = len(reply) > 0 && (evidence.PeekState(reply) == evidence.Included || evidence.PeekState(reply) == evidence.Abstained)
	if asked.isAwaited {
		s.awaitedCount--
		if s.awaitedCount == 0 {
			s.finish()
		} else if s.isWaiting {
			time.AfterFunc(waitLinger, s.finish)
		}
	}
}
