// Package relay is the regional half of a coordinator. It holds the streams of
// its sites, asks them on behalf of entry coordinators, and asks late ones again.
package relay

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// Relay serves the connections that sites and entry coordinators open.
type Relay struct {
	store            kv.Client
	definitionDigest string
	askCount         prometheus.Counter
	repeatedAskCount prometheus.Counter
	logger           *slog.Logger
	// unrequestedReplyLog keeps a faulty site from flooding the log.
	unrequestedReplyLog   rate.Sometimes
	unrequestedReplyCount *prometheus.CounterVec

	mutex   sync.Mutex
	streams map[string]*stream
	entries map[*transport.Conn]struct{}
	// roster is the last one passed to FenceStreams, and nil before that.
	roster *roster.Roster
	// scatters is indexed by the ask id modulo its length.
	scatters     []*scatter
	lastAskID    uint64
	replyCount   uint64
	replyLatency gather.LatencyEstimate
	rounds       rounds
	// siteRoundTrip is the value in the presence, which updateSiteRoundTrip computed at siteRoundTripAt.
	siteRoundTrip   time.Duration
	siteRoundTripAt time.Time
	// saturatedAt is when detectSaturation last found a high rate, or zero after expireSaturation.
	saturatedAt     time.Time
	saturationLimit *rate.Limiter
}

// stream is a site's connection. Relay.mutex guards it.
type stream struct {
	conn        *transport.Conn
	name        string
	isAttached  bool
	incarnation uint64
	repeats     gather.RepeatBudget
	// lastRepliedID is the newest scatter to which the site has replied.
	lastRepliedID uint64
	// unansweredSince is the time of the oldest ask that no reply has followed. It is zero if there is none, or no scatter is open.
	unansweredSince time.Time
	isSilent        bool
	// minRoundTrip is the shortest that was observed, which load does not raise. It is 0 before the first.
	minRoundTrip time.Duration
}

// New returns a relay that attaches only the sites with definitionDigest.
func New(store kv.Client, definitionDigest string, logger *slog.Logger, registry prometheus.Registerer) *Relay {
	metrics := promauto.With(registry)
	r := &Relay{
		store: store, definitionDigest: definitionDigest, logger: logger, unrequestedReplyLog: rate.Sometimes{Interval: 10 * time.Second},
		streams: map[string]*stream{}, entries: map[*transport.Conn]struct{}{}, scatters: make([]*scatter, maxScatterCount),
		saturationLimit: rate.NewLimiter(saturationRate, saturationBurst),
		askCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "oncopool_site_asks_total", Help: "Requests sent to sites, repeated ones included.",
		}),
		unrequestedReplyCount: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "oncopool_unrequested_replies_total", Help: "Replies to an ask that went to other sites only, which were excluded.",
		}, []string{"site"}),
		repeatedAskCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "oncopool_site_repeated_asks_total", Help: "Requests sent again to a late site.",
		}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "oncopool_attached_sites", Help: "Sites with a stream to this coordinator."}, func() float64 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return float64(len(r.streams))
	})
	return r
}

// AcceptEntry returns the handler of a connection from an entry coordinator.
func (r *Relay) AcceptEntry(conn *transport.Conn) transport.Handler {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries[conn] = struct{}{}
	sendPresence(conn, r.encodePresence())
	var request wire.Gather
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if kind != wire.KindGather {
				return fmt.Errorf("unexpected message of kind %d from a coordinator", kind)
			}
			if err := wire.ParseGather(payload, &request); err != nil {
				return fmt.Errorf("gather request: %w", err)
			}
			r.startScatter(conn, &request, time.Now())
			return nil
		},
		OnClose: func(error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.entries, conn)
		},
	}
}

// FenceStreams closes the stream of each site that has left or was started again elsewhere.
func (r *Relay) FenceStreams(current *roster.Roster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.roster = current
	for name, attached := range r.streams {
		if err := r.checkIncarnation(name, attached.incarnation); err != nil {
			attached.conn.Close(err)
		}
	}
}

func (r *Relay) checkIncarnation(siteName string, incarnation uint64) error {
	if r.roster == nil {
		return nil
	}
	if site := r.roster.FindSite(siteName); site != nil && (site.Incarnation > incarnation || site.Incarnation == incarnation && site.HasLeft) {
		return fmt.Errorf("site %s has left or has a newer process than incarnation %d", siteName, incarnation)
	}
	return nil
}

func (r *Relay) addStream(added *stream, incarnation uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A connection that closes after this check is removed by its OnClose.
	if err := added.conn.Err(); err != nil {
		return err
	}
	name := added.name
	// The roster may have changed since the caller read the registration.
	if err := r.checkIncarnation(name, incarnation); err != nil {
		return err
	}
	if old := r.streams[name]; old != nil && old != added {
		if old.incarnation > incarnation {
			return fmt.Errorf("incarnation %d of site %s is already attached", old.incarnation, name)
		}
		old.isAttached = false
		old.conn.Close(fmt.Errorf("site %s opened a newer stream", name))
	}
	added.isAttached, added.incarnation, r.streams[name] = true, incarnation, added
	r.broadcastPresence()
	return nil
}

func (r *Relay) removeStream(removed *stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if removed.isAttached {
		removed.isAttached = false
		delete(r.streams, removed.name)
		r.broadcastPresence()
	}
}
