// Package relay is the regional half of a coordinator. It holds the streams of its sites, and reports each
// site's reply or status to the entries. Machine is the logic; Relay connects it to sockets, a timer and the store.
package relay

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// Options holds a relay's dependencies.
type Options struct {
	Store      kv.Client
	Definition *definition.Definition
	// HeldRegions are those whose catalogs the relay holds.
	HeldRegions []string
	Tuning      config.RelayTuning
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	// Trace is nil while the trace of queries is off.
	Trace *querytrace.Writer
}

// Relay serves the connections that sites and entries open.
type Relay struct {
	Options
	definitionDigest string
	holder           *coverage.Holder
	startedAt        time.Time
	// uploadSlot is full while a catalog part is being saved.
	uploadSlot chan struct{}
	pauses     pauseStamps
	// StartRecovery sets needsRecovery for the next holder of the lock, and signals runRecoveries.
	needsRecovery  atomic.Bool
	recoverySignal chan struct{}

	siteMessageCount atomic.Uint64

	mutex   sync.Mutex
	machine *Machine
	// timer runs machine.Tick at timerAt.
	timer   *time.Timer
	timerAt time.Duration
	// attached holds the connections that have a stream.
	attached map[*siteConn]struct{}
	// roster is the last one passed to SetRoster, and empty before that.
	roster *roster.Roster
}

// New returns a relay. The caller must call Run.
func New(options Options) *Relay {
	r := &Relay{
		Options: options, definitionDigest: options.Definition.Digest(), holder: coverage.NewHolder(options.Store, options.Logger),
		startedAt: time.Now(), uploadSlot: make(chan struct{}, 1), timerAt: Never, attached: map[*siteConn]struct{}{}, roster: roster.NewEmpty(),
		recoverySignal: make(chan struct{}, 1),
	}
	r.StartRecovery()
	r.machine = NewMachine(Settings{
		Definitions: definitions.NewSet(options.Definition), MinRoundInterval: options.Tuning.GetMinRoundInterval(), SecondPathRate: options.Tuning.GetSecondPathRate(),
		Trace: options.Trace,
	})
	r.timer = time.AfterFunc(Never, func() {
		now := r.lock()
		defer r.unlock()
		r.timerAt = Never
		r.machine.Tick(now)
	})
	r.registerMetrics()
	return r
}

// lock returns the machine's time, which is positive and never decreases.
func (r *Relay) lock() time.Duration {
	r.mutex.Lock()
	r.applyRecoveryStart()
	return time.Since(r.startedAt) + 1
}

func (r *Relay) unlock() {
	if wakeAt := r.machine.GetWakeTime(); wakeAt < r.timerAt {
		r.timerAt = wakeAt
		r.timer.Reset(wakeAt - time.Since(r.startedAt) - 1)
	}
	r.mutex.Unlock()
}

func (r *Relay) registerMetrics() {
	factory := promauto.With(r.Metrics)
	readLocked := func(read func() uint64) func() float64 {
		return func() float64 {
			r.lock()
			defer r.unlock()
			return float64(read())
		}
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "oncopool_site_asks_total", Help: "Requests sent to sites, retransmissions included."},
		readLocked(func() uint64 { return r.machine.RequestCount }))
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "oncopool_site_repeated_asks_total", Help: "Requests sent again to a late site."},
		readLocked(func() uint64 { return r.machine.RetransmissionCount }))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "oncopool_attached_sites", Help: "Sites with a stream to this coordinator."},
		readLocked(func() uint64 { return uint64(len(r.attached)) }))
	unrequestedCount := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "oncopool_unrequested_replies_total", Help: "Replies to a request that the site was not sent, which were excluded.",
	}, []string{"site"})
	log := rate.Sometimes{Interval: 10 * time.Second}
	r.machine.OnUnrequestedReply = func(siteName string) {
		unrequestedCount.WithLabelValues(siteName).Inc()
		log.Do(func() { r.Logger.Warn("reply to an unknown request was excluded", "site", siteName) })
	}
}

// Run passes the round trips of the streams to the machine, and updates the presence, until ctx is done.
func (r *Relay) Run(ctx context.Context) {
	go r.runRecoveries(ctx)
	transport.PollLiveness(ctx, func() {
		now := r.lock()
		defer r.unlock()
		for site := range r.attached {
			site.stream.SetRoundTrip(site.conn.RoundTrip())
		}
		r.machine.Poll(now)
	})
}

// AcceptEntry returns the handler of a connection from an entry.
func (r *Relay) AcceptEntry(conn wire.Sender) transport.Handler {
	r.lock()
	defer r.unlock()
	entry := r.machine.AddEntry(conn)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			now := r.lock()
			defer r.unlock()
			return r.machine.ReceiveFromEntry(entry, kind, payload, now)
		},
		OnClose: func(error) {
			r.lock()
			defer r.unlock()
			r.machine.RemoveEntry(entry)
		},
	}
}

// FindGene searches the catalogs that the relay holds.
func (r *Relay) FindGene(gene string) (result wire.GeneResult) {
	result.IsFound, result.IsComplete = r.holder.FindGene(gene)
	return result
}

// SetRoster closes the stream of each site that has left or was started
// again elsewhere, and loads the catalogs of the held regions until ctx is done.
func (r *Relay) SetRoster(ctx context.Context, current *roster.Roster, set *definitions.Set) {
	now := r.lock()
	defer r.unlock()
	r.machine.SetDefinitions(set, now)
	r.roster = current
	for site := range r.attached {
		if err := r.roster.CheckIncarnation(site.conn.Peer().Name, site.stream.incarnation); err != nil {
			site.conn.Close(err)
		}
	}
	r.loadCatalogs(ctx)
}

// SetHeldRegions replaces HeldRegions, and loads their catalogs until ctx is done.
func (r *Relay) SetHeldRegions(ctx context.Context, regions []string) {
	r.lock()
	defer r.unlock()
	r.HeldRegions = regions
	if len(r.roster.Sites) > 0 {
		r.loadCatalogs(ctx)
	}
}

func (r *Relay) loadCatalogs(ctx context.Context) {
	held := slices.DeleteFunc(slices.Clone(r.roster.Sites), func(site *roster.Site) bool { return !slices.Contains(r.HeldRegions, site.Region) })
	r.holder.SetSites(ctx, held, func() {
		r.lock()
		defer r.unlock()
		r.machine.SetCatalogs(r.holder.ListCatalogs())
	})
	r.machine.SetCatalogs(r.holder.ListCatalogs()) // releases the catalogs of a retired definition
}

// HasCatalogs reports whether the relay has read every catalog that it holds.
func (r *Relay) HasCatalogs() bool { return r.holder.IsComplete() }

func (r *Relay) addStream(site *siteConn, request *wire.AttachRequest) error {
	now := r.lock()
	defer r.unlock()
	name := site.conn.Peer().Name
	// A connection that closes after this check is removed by its OnClose. The roster may have changed since the caller read the registration.
	if err := cmp.Or(site.conn.Err(), r.roster.CheckIncarnation(name, request.Incarnation)); err != nil {
		return err
	}
	stream, err := r.machine.Attach(name, request, site.conn, now)
	if err == nil {
		site.stream, r.attached[site] = stream, struct{}{}
		stream.SetRoundTrip(site.conn.RoundTrip())
	}
	return err
}
