package timing

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	keyPrefix       = "timing/"
	formatVersion   = 1
	maxAttemptCount = 3

	// networkRecordRate is the records a second of all coordinators together. It exceeds the peak load,
	// so that a fault that slows every query loses none. In a busy network a record costs busyRecordCost.
	networkRecordRate = 300
	busyRecordCost    = 16
	// maxPendingCount is also the burst of one coordinator.
	maxPendingCount = 256
	// batchInterval bounds the rate of probes.
	batchInterval = 500 * time.Millisecond
	// saveTimeout outlasts a short outage of the store, which the records then explain.
	saveTimeout = 30 * time.Second
)

// Recorder saves timings in the background, at a bounded rate.
type Recorder struct {
	store        kv.Client
	prober       *probe.Prober
	logger       *slog.Logger
	limiter      *rate.Limiter
	droppedCount prometheus.Counter
	// slots has an element for each timing from Record to the end of its save.
	slots chan struct{}
	queue chan *client.Timing
}

// NewRecorder returns the recorder of one of coordinatorCount coordinators. The caller must call Run.
func NewRecorder(store kv.Client, prober *probe.Prober, coordinatorCount int, logger *slog.Logger, metrics prometheus.Registerer) *Recorder {
	return &Recorder{
		store: store, prober: prober, logger: logger, limiter: rate.NewLimiter(networkRecordRate/rate.Limit(coordinatorCount), maxPendingCount),
		slots: make(chan struct{}, maxPendingCount), queue: make(chan *client.Timing, maxPendingCount),
		droppedCount: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "oncopool_dropped_timings_total", Help: "Slow, failed or escalated queries whose timings were not saved.",
		}),
	}
}

// Record calls buildTiming and queues its result, unless a limit is reached. It does not block.
func (r *Recorder) Record(isNetworkBusy bool, buildTiming func() *client.Timing) {
	cost := 1
	if isNetworkBusy {
		cost = busyRecordCost
	}
	if r.limiter.AllowN(time.Now(), cost) {
		select {
		case r.slots <- struct{}{}:
			r.queue <- buildTiming()
			return
		default:
		}
	}
	r.droppedCount.Inc()
}

// Run saves the queued timings until ctx is done.
func (r *Recorder) Run(ctx context.Context) {
	var saves sync.WaitGroup
	defer saves.Wait()
	for pacer := rate.NewLimiter(rate.Every(batchInterval), 1); pacer.Wait(ctx) == nil; {
		var batch []*client.Timing
		for len(batch) == 0 || len(r.queue) > 0 {
			select {
			case timing := <-r.queue:
				batch = append(batch, timing)
			case <-ctx.Done():
				return
			}
		}
		r.completeBatch(ctx, batch)
		for _, timing := range batch {
			saves.Go(func() { r.saveTiming(ctx, timing) })
		}
	}
}

// WaitUntilSaved returns when no timing is pending, or when ctx is done.
func (r *Recorder) WaitUntilSaved(ctx context.Context) {
	for len(r.slots) > 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *Recorder) completeBatch(ctx context.Context, batch []*client.Timing) {
	isInvolved := map[string]bool{}
	for _, timing := range batch {
		for _, site := range timing.LateSites {
			isInvolved[site.Relay] = true
		}
		for _, relay := range timing.LateRelays {
			isInvolved[relay.Relay] = true
		}
	}
	results := r.prober.ProbeNodes(ctx, probe.Request{}, func(name string) bool { return isInvolved[name] })
	var storeNames []string
	for _, link := range r.prober.ListStoreLinks() {
		storeNames = append(storeNames, link.Peer().Name)
	}
	for _, timing := range batch {
		timing.Entry = r.prober.Name
		completeTiming(timing, storeNames, results)
	}
}

func (r *Recorder) saveTiming(ctx context.Context, timing *client.Timing) {
	defer func() { <-r.slots }()
	r.logger.Info("query timings recorded", "query_id", timing.QueryID, "result", timing.Result, "total_ms", timing.TotalMS)
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	if _, err := kv.UpdateRegister(ctx, r.store, keyPrefix+timing.QueryID, func(data []byte) ([]byte, error) { return appendAttempt(data, timing) }); err != nil {
		r.droppedCount.Inc()
	}
}

// appendAttempt keeps the first attempts and the last one. It returns nil if data already holds timing.
func appendAttempt(data []byte, timing *client.Timing) ([]byte, error) {
	attempts, err := decodeAttempts(data)
	if err != nil || slices.ContainsFunc(attempts, func(other client.Timing) bool {
		return other.Entry == timing.Entry && other.ReceivedAt.Equal(timing.ReceivedAt)
	}) {
		return nil, err
	}
	encoded, err := json.Marshal(append(attempts[:min(len(attempts), maxAttemptCount-1)], *timing))
	return append([]byte{formatVersion}, s2.EncodeBetter(nil, encoded)...), err
}

func decodeAttempts(data []byte) ([]client.Timing, error) {
	attempts := []client.Timing{}
	if len(data) == 0 {
		return attempts, nil
	}
	if data[0] != formatVersion {
		return nil, fmt.Errorf("the timings have version %d; this program reads version %d", data[0], formatVersion)
	}
	encoded, err := s2.Decode(nil, data[1:])
	if err == nil {
		err = json.Unmarshal(encoded, &attempts)
	}
	return attempts, err
}

// ReadAttempts returns the saved timings of queryID, oldest first.
func ReadAttempts(ctx context.Context, store kv.Client, queryID string) ([]client.Timing, error) {
	register, err := store.ReadRegister(ctx, keyPrefix+queryID)
	if err != nil {
		return nil, err
	}
	attempts, err := decodeAttempts(register.Data)
	slices.SortFunc(attempts, func(a, b client.Timing) int { return a.ReceivedAt.Compare(b.ReceivedAt) })
	return attempts, err
}
