package main

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/platform/wire"
)

// attemptCount is how often one relay call asks a late site. The entry calls again for the sites that remain.
const attemptCount = 4

// carrier is the part that differs between the alternatives.
type carrier interface {
	// askSites sends encodedAsk to the named sites of region, and passes their
	// replies to relay.addReply until ctx is done. It does not wait for them.
	askSites(ctx context.Context, region string, names []string, requestID uint64, encodedAsk []byte, isRepeat bool)
	// callRelay returns the result of relay.serveCall at the relay of region.
	callRelay(ctx context.Context, region string, request []byte) ([]byte, error)
}

// relay asks the sites of one region, and asks late ones again by the product's rules.
type relay struct {
	carrier carrier
	// started is closed once carrier is set.
	started   chan struct{}
	startedAt time.Time

	mutex     sync.Mutex
	scatters  map[uint64]*scatter
	lastAskID uint64
	latencies map[string]*flow.LatencyEstimate // by region
	repeats   map[string]*flow.RetryBudget     // by site
}

// scatter is one relay call in progress. relay.mutex guards it.
type scatter struct {
	names        []string
	hasReplied   []bool
	pendingCount int
	startedAt    time.Time
	latency      *flow.LatencyEstimate
	result       []byte
	// finish ends the call, and cancels its outstanding asks.
	finish context.CancelFunc
}

func newRelay(network *topology) *relay {
	r := &relay{
		started: make(chan struct{}), startedAt: time.Now(), scatters: map[uint64]*scatter{},
		latencies: map[string]*flow.LatencyEstimate{}, repeats: map[string]*flow.RetryBudget{},
	}
	for region := range network.relays {
		r.latencies[region] = new(flow.LatencyEstimate)
		r.latencies[region].Initialize(network.getRegionRoundTrip(region) + network.siteRoundTrip)
	}
	return r
}

// appendRequest appends a relay call: the encoded ask, then the names of the sites.
func appendRequest(buffer, encodedAsk []byte, names []string) []byte {
	buffer = varint.AppendBytes(buffer, encodedAsk)
	for _, name := range names {
		buffer = varint.AppendBytes(buffer, []byte(name))
	}
	return buffer
}

// serveCall returns the reply latency in microseconds, then an index into the request's names and a reply for each site that replied.
func (r *relay) serveCall(ctx context.Context, region string, request []byte) ([]byte, error) {
	reader := varint.NewReader(request)
	ask, err := wire.ParseRequest(reader.ReadBytes())
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, 16)
	for reader.Len() > 0 {
		names = append(names, string(reader.ReadBytes()))
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	<-r.started
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &scatter{names: names, hasReplied: make([]bool, len(names)), pendingCount: len(names), startedAt: time.Now(), finish: cancel}

	r.mutex.Lock()
	r.lastAskID++
	ask.ID, s.latency = r.lastAskID, r.latencies[region]
	latency := s.latency.GetTimeout()
	s.result = binary.AppendVarint(make([]byte, 0, 64*len(names)), latency.Microseconds())
	r.scatters[ask.ID] = s
	r.mutex.Unlock()

	encodedAsk := wire.AppendRequest(make([]byte, 0, len(request)), &ask)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for attempt := 0; attempt < attemptCount && ctx.Err() == nil; attempt++ {
		if attempt > 0 {
			names = r.listRepeats(s)
		}
		r.carrier.askSites(ctx, region, names, ask.ID, encodedAsk, attempt > 0)
		timer.Reset(max(latency, gather.RetransmissionGrace))
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.scatters, ask.ID)
	return s.result, nil
}

// listRepeats returns the late sites whose repeat budget allows another ask.
func (r *relay) listRepeats(s *scatter) (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, name := range s.names {
		if s.hasReplied[index] {
			continue
		}
		if r.repeats[name] == nil {
			r.repeats[name] = new(flow.RetryBudget)
		}
		if r.repeats[name].TrySpend() {
			names = append(names, name)
		}
	}
	return names
}

func (r *relay) addReply(requestID uint64, name string, reply []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if budget := r.repeats[name]; budget != nil {
		budget.RecordResponse()
	}
	s := r.scatters[requestID]
	if s == nil {
		return
	}
	index := slices.Index(s.names, name)
	if index < 0 || s.hasReplied[index] {
		return
	}
	s.hasReplied[index] = true
	s.result = varint.AppendBytes(binary.AppendUvarint(s.result, uint64(index)), reply)
	s.latency.Record(time.Since(s.startedAt), time.Since(r.startedAt))
	if s.pendingCount--; s.pendingCount == 0 {
		s.finish()
	}
}
