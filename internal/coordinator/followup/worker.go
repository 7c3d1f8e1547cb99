package followup

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/client"
)

const (
	// assignmentInterval bounds the time until another coordinator takes the shards of one that has failed.
	assignmentInterval = 10 * time.Second
	readinessTimeout   = 2 * time.Second
	// candidateCount is how many of the connected coordinators can take a shard although they do not reach every site.
	candidateCount = 3
)

// Peers is a coordinator's view of the coordinators.
type Peers interface {
	// ListConnected returns the names of the connected ones, in any order.
	ListConnected() []string
	// IsReady reports whether the named one, which can be the caller, responds that it can save answers and that no failed path hides a site from it.
	IsReady(ctx context.Context, name string) bool
}

// WorkerOptions configures RunWorker.
type WorkerOptions struct {
	// Name is the coordinator's name.
	Name  string
	Peers Peers
	// CanSave reports whether this coordinator can save answers.
	CanSave   func() bool
	ListSites func() []client.SiteStatus
	Logger    *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// worker is one coordinator's part in completing the follow-ups.
type worker struct {
	*Service
	WorkerOptions
	sites        siteWatcher
	pendingCount prometheus.Gauge
	attemptCount *prometheus.CounterVec
}

// RunWorker completes the follow-ups of this coordinator's shards until ctx is done.
func (s *Service) RunWorker(ctx context.Context, options WorkerOptions) {
	metrics := promauto.With(options.Metrics)
	w := &worker{
		Service: s, WorkerOptions: options, sites: siteWatcher{listSites: options.ListSites},
		pendingCount: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "oncopool_follow_ups_pending", Help: "Pending follow-ups that this coordinator is to complete.",
		}),
		attemptCount: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "oncopool_follow_up_attempts_total", Help: "Queries for follow-ups, by result.",
		}, []string{"result"}),
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var stopByShard [shardCount]context.CancelFunc
	for ctx.Err() == nil {
		for shardIndex, isAssigned := range w.assignShards(ctx) {
			if stop := stopByShard[shardIndex]; !isAssigned && stop != nil {
				stop()
				stopByShard[shardIndex] = nil
			} else if isAssigned && stop == nil {
				shardContext, stop := context.WithCancel(ctx)
				stopByShard[shardIndex] = stop
				tasks.Go(func() { w.runShard(shardContext, shardIndex) })
			}
		}
		sleepFor(ctx, assignmentInterval)
	}
}

// assignShards gives each shard to the first ready coordinator in its rendezvous order, and also to those before it that
// reach only some sites. Several coordinators on one shard only repeat queries.
func (w *worker) assignShards(ctx context.Context) (isAssigned [shardCount]bool) {
	if !w.CanSave() {
		return isAssigned
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	checkByPeer, peerNames := map[string]func() bool{}, w.Peers.ListConnected()
	for _, name := range append(slices.Clip(peerNames), w.Name) {
		checkByPeer[name] = sync.OnceValue(func() bool { return w.Peers.IsReady(ctx, name) })
	}
	for _, check := range checkByPeer {
		go check() // a silent peer must not use up the timeout of the others
	}
	isReady := func(name string) bool { return checkByPeer[name]() }
	for shardIndex := range isAssigned {
		names := listPredecessors(shardIndex, w.Name, peerNames)
		isAssigned[shardIndex] = (len(names) < candidateCount || isReady(w.Name)) && !slices.ContainsFunc(names, isReady)
	}
	return isAssigned
}

// listPredecessors returns those of peerNames that precede ownName in the rendezvous order of a shard.
func listPredecessors(shardIndex int, ownName string, peerNames []string) []string {
	suffix := " " + strconv.Itoa(shardIndex)
	ownScore := xxhash.Sum64String(ownName + suffix)
	return slices.DeleteFunc(slices.Clone(peerNames), func(name string) bool { return xxhash.Sum64String(name+suffix) <= ownScore })
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
