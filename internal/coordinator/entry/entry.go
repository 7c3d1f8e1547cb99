package entry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/liveness"
)

// Options holds an entry's dependencies.
type Options struct {
	Store      kv.Client
	Witnesses  liveness.Asker
	Mirror     *roster.Mirror
	Definition *definition.Definition
	// GetStoreConnectTime returns since when Store has been connected to a majority of its nodes, or the zero time.
	GetStoreConnectTime func() time.Time
	// Catalogs holds those of the coordinator's relay.
	Catalogs *coverage.Holder
	// Mesh carries the calls to other coordinators. Its owner passes its connections to AcceptRelay.
	Mesh *mesh.Node
	// Peers lists every coordinator, this one included, until SetPeers.
	Peers []Peer
	// StoreRegions holds the region of each store node, by name.
	StoreRegions map[string]string
	Timings      *timing.Recorder
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
	// Trace is nil while the trace of queries is off.
	Trace *querytrace.Writer
}

// Entry connects a Machine to sockets, timers and the store. It implements backend.Backend.
type Entry struct {
	Options
	metrics    *metrics
	savedIDs   savedIDs
	knownGenes *lru.Cache[string, struct{}]
	// readSlots admits reads, which slow sites must not delay.
	readSlots    chan struct{}
	availability *availability

	// Only the steps of executor use machine, conns and Options.Peers.
	executor
	machine *Machine
	conns   map[mesh.Conn]*RelayConn
}

// Start returns an entry that follows the liveness of its connections until ctx is done.
func Start(ctx context.Context, options Options) *Entry {
	e := &Entry{
		Options: options, conns: map[mesh.Conn]*RelayConn{},
		executor: executor{startedAt: time.Now()}, readSlots: make(chan struct{}, maxRequestCount), availability: newAvailability(),
	}
	e.knownGenes, _ = lru.New[string, struct{}](geneCacheSize) // fails only for a size below 1
	log := rate.Sometimes{Interval: 10 * time.Second}
	e.machine = NewMachine(Settings{
		Definition: wire.NewDefinitionID(options.Definition.Digest()),
		OnInvalidReply: func(siteName string, cause error) {
			e.metrics.invalidReplyCount.WithLabelValues(siteName).Inc()
			log.Do(func() { e.Logger.Warn("reply is invalid and was excluded", "site", siteName, "error", cause) })
		},
	}, options.Peers)
	e.metrics = newMetrics(options.Metrics, func() float64 {
		return callMachine(e, func(time.Duration) float64 { return float64(e.machine.ReroutedCount) })
	})
	e.registerWithheldMetric()
	go transport.PollLiveness(ctx, func() {
		e.runStep(func(now time.Duration) {
			for conn, relay := range e.conns {
				e.machine.SetLiveness(relay, conn.CheckLiveness(), now)
			}
			if !e.Mesh.HasRelayLinks() {
				e.machine.Suspend(now)
				e.availability.recordPoll(e.findOutageCause(e.Mesh.CheckEntries() != nil))
				return
			}
			e.pollDetector(now)
			e.availability.recordPoll(e.findOutageCause(e.machine.areMostRelaysSilent(now)))
		})
	})
	return e
}

// pollDetector runs in a step.
func (e *Entry) pollDetector(now time.Duration) {
	if names, shouldAsk := e.machine.Poll(e.Mirror.GetRoster(), now); shouldAsk {
		e.Witnesses.AskWitnesses(names, func(report liveness.Report) {
			e.Mesh.Reconnect(callMachine(e, func(time.Duration) []string { return e.machine.AddWitnessReport(report, now) }))
		})
	}
}

// callMachine is runStep with a result.
func callMachine[Result any](e *Entry, step func(now time.Duration) Result) (result Result) {
	e.runStep(func(now time.Duration) { result = step(now) })
	return result
}

// CheckReady returns why the entry cannot take queries, or nil.
func (e *Entry) CheckReady() error {
	if !e.Mirror.IsLoaded() {
		return errors.New("the roster is not loaded: no store quorum has answered yet")
	}
	return callMachine(e, func(now time.Duration) error {
		// A new process gives its links as long as a site gets before it counts as offline.
		if count := e.machine.reachableCount; e.machine.hasLostQuorum(now) || count < e.machine.peerCount && now < offlineDelay {
			return fmt.Errorf("connected to %d of %d coordinators with the same therapies and vocabulary", count, e.machine.peerCount)
		}
		// In a rolling restart, a site that has not dialed this process yet would lose its last stream, and so its budget block.
		if now < offlineDelay {
			return e.machine.checkSitesAttached(e.Mirror.GetRoster(), e.Mesh.Name, now)
		}
		return nil
	})
}
