package roster

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	// pollInterval keeps an idle coordinator's roster current, so that a query rarely starts on an outdated one.
	pollInterval = time.Second
	storeTimeout = 10 * time.Second
	retryDelay   = 100 * time.Millisecond
	// minOutageDuration is the time without a successful read of the directory that counts as an outage.
	minOutageDuration = 3 * pollInterval
)

// Mirror follows the store's directory.
type Mirror struct {
	store    kv.Client
	logger   *slog.Logger
	current  atomic.Pointer[snapshot]
	isLoaded atomic.Bool
	// offers passes a directory that the current roster lacks to Run.
	offers chan *kv.Directory

	mutex         sync.Mutex
	latestRead    kv.DirectoryRead
	syncedAt      time.Time
	outageEndedAt time.Time
	// unansweredSince is since when reads of the directory have been pending without a reply, or zero.
	unansweredSince  time.Time
	pendingReadCount int
}

// snapshot is a roster that holds every registration in source.
type snapshot struct {
	roster      *Roster
	definitions *definitions.Set
	source      *kv.Directory
	replaced    chan struct{}
}

// NewMirror returns a mirror with an empty roster. Run fills it. configured applies while the store holds no definition.
func NewMirror(store kv.Client, configured *definition.Definition, logger *slog.Logger) *Mirror {
	mirror := &Mirror{store: store, logger: logger, offers: make(chan *kv.Directory)}
	mirror.current.Store(&snapshot{roster: NewEmpty(), definitions: definitions.NewSet(configured), replaced: make(chan struct{})})
	return mirror
}

// GetRoster returns the latest loaded roster, which may be outdated.
func (m *Mirror) GetRoster() *Roster { return m.current.Load().roster }

// GetDefinitions returns the definitions of the latest loaded roster.
func (m *Mirror) GetDefinitions() *definitions.Set { return m.current.Load().definitions }

// IsLoaded reports whether the mirror has loaded the directory at least once.
func (m *Mirror) IsLoaded() bool { return m.isLoaded.Load() }

// GetTimeSinceOutage returns the time since the store first responded, or responded again after an outage.
func (m *Mirror) GetTimeSinceOutage() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.outageEndedAt)
}

// GetStoreDelay returns for how long the store has answered none of the mirror's reads.
func (m *Mirror) GetStoreDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unansweredSince.IsZero() {
		return 0
	}
	return time.Since(m.unansweredSince)
}

func (m *Mirror) syncDirectory(ctx context.Context) (*kv.Directory, error) {
	m.mutex.Lock()
	m.pendingReadCount++
	if m.unansweredSince.IsZero() {
		m.unansweredSince = time.Now()
	}
	m.mutex.Unlock()
	startedAt := time.Now()
	directory, err := m.store.SyncDirectory(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.pendingReadCount--
	if err == nil {
		m.unansweredSince = now
	}
	// A read that its caller abandoned early says nothing about the store.
	if m.pendingReadCount == 0 && now.Sub(m.unansweredSince) < pollInterval {
		m.unansweredSince = time.Time{}
	}
	if err != nil {
		return nil, err
	}
	if now.Sub(m.syncedAt) >= minOutageDuration {
		m.outageEndedAt = now
	}
	m.syncedAt, m.latestRead = now, kv.DirectoryRead{Directory: directory, StartedAt: startedAt}
	return directory, nil
}

// SyncRoster returns a roster that holds every registration that completed before the call.
// It returns the same pointer until a registration changes.
func (m *Mirror) SyncRoster(ctx context.Context) (*Roster, error) {
	directory, err := m.syncDirectory(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the roster: %w", err)
	}
	for {
		current := m.current.Load()
		if current.source == directory || current.roster.isCurrent(directory) {
			return current.roster, nil
		}
		select {
		case m.offers <- directory:
		case <-current.replaced:
		case <-ctx.Done():
			return nil, fmt.Errorf("load the roster: %w", ctx.Err())
		}
	}
}

// Run loads rosters until ctx is done, and calls onChange with each new one.
func (m *Mirror) Run(ctx context.Context, onChange func(*Roster)) {
	poll := time.NewTimer(0)
	defer poll.Stop()
	for {
		var directory *kv.Directory
		select {
		case <-ctx.Done():
			return
		case directory = <-m.offers:
		case <-poll.C:
			if delay := m.getPollDelay(); delay > 0 {
				poll.Reset(delay)
				continue
			}
		}
		previous, wasLoaded, startedAt := m.GetRoster(), m.IsLoaded(), time.Now()
		if err := m.load(ctx, directory); err != nil {
			if ctx.Err() == nil {
				m.logger.Warn("roster is not current", "error", err)
			}
			time.Sleep(retryDelay)
		} else if roster := m.GetRoster(); roster != previous || !wasLoaded {
			onChange(roster)
		}
		poll.Reset(pollInterval - time.Since(startedAt))
	}
}

// getPollDelay returns for how much longer the read of a query, which has found the mirror current, replaces a poll.
func (m *Mirror) getPollDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.IsLoaded() || m.latestRead.Directory != m.current.Load().source {
		return 0
	}
	return time.Until(m.latestRead.StartedAt.Add(pollInterval))
}

// load publishes a snapshot of directory, or of the store's directory if that is nil.
func (m *Mirror) load(ctx context.Context, directory *kv.Directory) (err error) {
	if directory == nil {
		syncContext, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if directory, err = m.syncDirectory(syncContext); err != nil {
			return err
		}
	}
	previous := m.current.Load()
	if previous.source == directory {
		return nil
	}
	roster := previous.roster.ApplyDirectory(directory, m.logger)
	set := previous.definitions
	if state := roster.DefinitionState; state != set.State {
		if set, err = set.Resolve(state, func(key wire.DefinitionKey) ([]byte, error) { return definitionstore.GetEncoded(directory, key) }); err != nil {
			m.logger.Error("a definition is unreadable; this coordinator refuses queries while it is active", "error", err)
		}
		m.logger.Info("definition", "active", state.Active.FormatHex(), "next", state.Next.FormatHex(), "previous", state.Previous.FormatHex())
	}
	m.current.Store(&snapshot{roster: roster, definitions: set, source: directory, replaced: make(chan struct{})})
	m.isLoaded.Store(true)
	close(previous.replaced)
	return nil
}
