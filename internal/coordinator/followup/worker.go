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
	// candidateCount is how many of the connected coordinators can take a shard.
	candidateCount = 3
)

// Peers is a coordinator's view of the coordinators.
type Peers interface {
	// ListConnected returns the names of the connected ones, in any order.
	ListConnected() []string
	// IsReady reports whether the named one, which can be the caller, responds that it can save answers.
	IsReady(ctx context.Context, name string) bool
}

// WorkerOptions configures RunWorker.
type WorkerOptions struct {
	// Name is the coordinator's name.
	Name      string
	Peers     Peers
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

// assignShards gives each shard to the first ready coordinator in its rendezvous order. Coordinators with different
// views can both take a shard, which only repeats queries.
func (w *worker) assignShards(ctx context.Context) (isAssigned [shardCount]bool) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	if !w.Peers.IsReady(ctx, w.Name) {
		return isAssigned
	}
	checkByPeer, peerNames := map[string]func() bool{}, w.Peers.ListConnected()
	for _, name := range peerNames {
		checkByPeer[name] = sync.OnceValue(func() bool { return w.Peers.IsReady(ctx, name) })
	}
	var predecessors [shardCount][]string
	for shardIndex := range predecessors {
		predecessors[shardIndex] = listPredecessors(shardIndex, w.Name, peerNames)
		if len(predecessors[shardIndex]) < candidateCount {
			for _, name := range predecessors[shardIndex] {
				go checkByPeer[name]() // a silent peer must not use up the timeout of the others
			}
		}
	}
	isPeerReady := func(name string) bool { return checkByPeer[name]() }
	for shardIndex, names := range predecessors {
		isAssigned[shardIndex] = len(names) < candidateCount && !slices.ContainsFunc(names, isPeerReady)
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
