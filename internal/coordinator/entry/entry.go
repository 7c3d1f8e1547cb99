// Package entry is the half of a coordinator that takes a query: it gathers every
// site's reply through the relays, decides, and saves the answer before returning it.
package entry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	answerKeyPrefix = "answer/"
	// minTimeout is the least timeout with which the sites are asked at all.
	minTimeout  = 134 * time.Millisecond
	readTimeout = 2500 * time.Millisecond
)

// Options holds an entry's dependencies.
type Options struct {
	Store      kv.Client
	Mirror     *roster.Mirror
	Holder     *coverage.Holder
	Definition *profile.Definition
	Endpoint   *transport.Endpoint
	// Peers lists every coordinator, this one included.
	Peers []Peer
	// StoreRegions holds the region of each store node, by name.
	StoreRegions map[string]string
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Entry implements api.Backend.
type Entry struct {
	store        kv.Client
	mirror       *roster.Mirror
	holder       *coverage.Holder
	therapies    []profile.Therapy
	definitionID wire.DefinitionID
	savedIDs     savedIDs
	logger       *slog.Logger
	metrics      *metrics
	router       *router
	admitter     *admitter
	peers        []Peer
	storeRegions map[string]string
	links        map[string]*transport.Link
	startedAt    time.Time
	// invalidReplyLog keeps a faulty site from flooding the log.
	invalidReplyLog rate.Sometimes

	mutex       sync.Mutex
	inboxes     map[uint64]*inbox
	lastQueryID uint64
}

// Start returns an entry that stays connected to its peers until ctx is done.
func Start(ctx context.Context, options Options) *Entry {
	e := &Entry{
		store: options.Store, mirror: options.Mirror, holder: options.Holder, therapies: options.Definition.Therapies,
		definitionID: wire.NewDefinitionID(options.Definition.Digest()), logger: options.Logger,
		metrics: newMetrics(options.Metrics), peers: options.Peers, storeRegions: options.StoreRegions, links: map[string]*transport.Link{},
		router: newRouter(len(options.Peers)), startedAt: time.Now(), invalidReplyLog: rate.Sometimes{Interval: 10 * time.Second}, inboxes: map[uint64]*inbox{},
	}
	e.admitter = &admitter{readClock: e.readClock}
	for _, peer := range options.Peers {
		e.links[peer.Name] = options.Endpoint.StartLink(ctx, peer.Peer, func(conn *transport.Conn) (transport.Handler, error) {
			return e.acceptRelay(conn, peer)
		})
	}
	return e
}

// RedialPeer ends the backoff of the link to a coordinator that is known to be up.
func (e *Entry) RedialPeer(name string) {
	if link := e.links[name]; link != nil && link.Conn() == nil {
		link.Redial()
	}
}

// CheckReady returns why the entry cannot take queries yet, or nil.
func (e *Entry) CheckReady() error {
	if !e.mirror.IsLoaded() {
		return errors.New("the roster is not loaded: no store quorum has answered yet")
	}
	if !e.holder.IsComplete() && e.readClock() < time.Minute {
		return errors.New("the sites' catalogs are not loaded yet")
	}
	// A new process gives its links as long as a site gets before it counts as offline.
	if relayCount := e.router.countRelays(); relayCount < len(e.peers) && e.readClock() < offlineDelay {
		return fmt.Errorf("connected to %d of %d coordinators", relayCount, len(e.peers))
	}
	return nil
}

// CheckCapacity returns the error with which Submit or Get would refuse a request at once, or nil.
func (e *Entry) CheckCapacity() error {
	err := e.admitter.checkCapacity()
	if err != nil {
		e.metrics.countResult(resultOverloaded)
	}
	return err
}

// Submit returns the answer that is saved under the query's id, and computes and saves one if there is none.
func (e *Entry) Submit(ctx context.Context, submitted api.Query) (*answer.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, submitted.Timeout)
	defer cancel()
	startedAt := e.readClock()
	slot, err := e.admitter.admit(ctx, submitted.Timeout)
	if err != nil {
		e.metrics.countResult(resultOverloaded)
		return nil, err
	}
	defer slot.release()
	record, err := e.answerQuery(ctx, &submitted, startedAt, slot)
	if err != nil {
		e.metrics.countResult(resultUnavailable)
		return nil, fmt.Errorf("%w: %w", api.ErrUnavailable, err)
	}
	e.savedIDs.add(submitted.ID)
	e.metrics.countResult(record.Decision.Status)
	e.metrics.queryDuration.Observe((e.readClock() - startedAt).Seconds())
	return record, nil
}

func (e *Entry) answerQuery(ctx context.Context, submitted *api.Query, startedAt time.Duration, slot *admissionSlot) (*answer.Record, error) {
	// Asking the sites would spend their budget on packets that cannot be saved.
	if e.savedIDs.contains(submitted.ID) {
		if saved, err := e.store.Get(ctx, answerKeyPrefix+submitted.ID); err == nil {
			return answer.DecodeRecord(saved.Body, saved.Chunks)
		} else if !errors.Is(err, kv.ErrNotFound) {
			return nil, fmt.Errorf("read the store: %w", err)
		}
	}
	write := e.store.Begin(ctx, answerKeyPrefix+submitted.ID)
	var q *query
	var startError error
	if submitted.Timeout < minTimeout {
		startError = fmt.Errorf("timeout_ms %d is too short to ask the sites, which takes at least %d", submitted.Timeout.Milliseconds(), minTimeout.Milliseconds())
	} else if q, startError = e.startOnCurrentRoster(ctx, submitted, startedAt+gather.GetDeadline(submitted.Timeout)); startError == nil {
		defer q.stop()
	}
	switch existing, err := write.AwaitExisting(ctx); {
	case err == nil:
		return answer.DecodeRecord(existing.Body, existing.Chunks)
	case startError != nil:
		return nil, startError
	case !errors.Is(err, kv.ErrNotFound):
		return nil, fmt.Errorf("read the store: %w", err)
	}
	record, err := q.awaitClose(ctx, slot)
	if err != nil {
		return nil, err
	}
	closedAt := e.readClock()
	record, err = SaveRecord(ctx, write, record)
	saveTime := e.readClock() - closedAt
	e.metrics.saveDuration.Observe(saveTime.Seconds())
	if saveTime > q.routes.roundTrip+congestedSaveDelay {
		e.admitter.recordCongestion(causeSlowSave)
	}
	return record, err
}

// startOnCurrentRoster asks the sites while the store confirms the roster, and asks
// them again if it was outdated, so that no site is judged by an old catalog.
func (e *Entry) startOnCurrentRoster(ctx context.Context, submitted *api.Query, deadline time.Duration) (*query, error) {
	q := e.startQuery(submitted, e.mirror.GetRoster(), deadline)
	confirmed, err := e.mirror.SyncRoster(ctx)
	if err == nil && confirmed == q.routes.roster {
		return q, nil
	}
	q.stop()
	if err != nil {
		return nil, err
	}
	return e.startQuery(submitted, confirmed, deadline), nil
}

// SaveRecord returns the record that the store keeps, which is another entry's if that one came first.
func SaveRecord(ctx context.Context, write kv.Write, record *answer.Record) (*answer.Record, error) {
	var proposed kv.Value
	proposed.Body, proposed.Chunks = record.Encode()
	saved, err := write.Commit(ctx, proposed)
	if err != nil {
		return nil, fmt.Errorf("save the answer: %w", err)
	}
	if saved.Equal(proposed) {
		return record, nil
	}
	return answer.DecodeRecord(saved.Body, saved.Chunks)
}

// Get returns the saved answer of queryID.
func (e *Entry) Get(ctx context.Context, queryID string) (*answer.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	slot, err := e.admitter.admit(ctx, readTimeout)
	if err != nil {
		return nil, err
	}
	defer slot.release()
	saved, err := e.store.Get(ctx, answerKeyPrefix+queryID)
	if errors.Is(err, kv.ErrNotFound) {
		return nil, api.ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("%w: read the store: %w", api.ErrUnavailable, err)
	}
	e.savedIDs.add(queryID)
	return answer.DecodeRecord(saved.Body, saved.Chunks)
}

// IsKnownGene reports whether some site's catalog holds gene.
func (e *Entry) IsKnownGene(gene string) (bool, error) {
	isFound, isComplete := e.holder.FindGene(gene)
	if !isFound && !isComplete {
		return false, fmt.Errorf("%w: gene %q is not in the vocabulary, and the sites' catalogs are not loaded yet", api.ErrUnavailable, gene)
	}
	return isFound, nil
}

// readClock returns the monotonic time since the entry started.
func (e *Entry) readClock() time.Duration { return time.Since(e.startedAt) }

func (e *Entry) addInbox(added *inbox) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lastQueryID += 2
	e.inboxes[e.lastQueryID] = added
	return e.lastQueryID
}

func (e *Entry) findInbox(id uint64) *inbox {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.inboxes[id&^finalRequestFlag]
}

func (e *Entry) removeInbox(id uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.inboxes, id)
}

func (e *Entry) reportInvalidReply(siteName string, cause error) {
	e.metrics.invalidReplyCount.WithLabelValues(siteName).Inc()
	e.invalidReplyLog.Do(func() { e.logger.Warn("reply is invalid and was excluded", "site", siteName, "error", cause) })
}
