package site

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"time"

	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
)

// reconcileInterval is the mean time between reconciliations that nothing asked for.
const reconcileInterval = time.Minute

// siteView is what a reconciliation publishes to the goroutines that report status.
type siteView struct {
	// settings is nil until they have been read from the store.
	settings *control.Settings
	err      error
}

func (s *site) requestReconcile() {
	select {
	case s.reconcileSignal <- struct{}{}:
	default:
	}
}

func (s *site) runReconciliations(ctx context.Context) {
	s.reconcileMutex.Lock()
	_ = s.loadHead() // overlaps the first dial; reconcile repeats it and reports an error
	s.reconcileMutex.Unlock()
	backoff := transport.Backoff{MaxDelay: maxRetryDelay}
	var lastWarning string
	for {
		delay := reconcileInterval/2 + rand.N(reconcileInterval)
		if err := s.reconcile(ctx, nil); err != nil && !errors.Is(err, node.ErrNeedsOperator) {
			delay = backoff.NextDelay()
		} else {
			backoff.Reset()
		}
		if budget := s.getBudget(); budget != nil && budget.Warning != lastWarning {
			if lastWarning = budget.Warning; lastWarning != "" {
				s.logger.Warn(lastWarning, "limit", budget.Limit, "spent", budget.Spent)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-s.reconcileSignal:
		case <-time.After(delay):
			s.ledger.RequestSwap()
		}
	}
}

// reconcile brings the disk, the store and what the site serves into agreement.
// It is the only path by which the site starts or changes what it serves.
// change, which may be nil, edits the settings first.
func (s *site) reconcile(ctx context.Context, change func(*control.Settings) error) error {
	s.reconcileMutex.Lock()
	defer s.reconcileMutex.Unlock()
	view := *s.view.Load()
	err := s.recoverSettings(ctx)
	if err == nil && change != nil {
		changed := s.settings
		if err := change(&changed); err != nil {
			s.requestReconcile()
			return err
		}
		err = s.saveSettings(ctx, changed)
	}
	if err == nil {
		if err = s.publish(ctx); err != nil && change != nil {
			err = fmt.Errorf("the settings are saved, but the site could not publish under them: %w", err)
		}
	}
	if errors.Is(err, ledger.ErrFenced) {
		err = fmt.Errorf("%w: %w; stop the process that should not run, then restart the other", node.ErrNeedsOperator, err)
		s.stopAnswering()
	}
	// After any other error the registered version keeps serving, unless it breaks the settings.
	if cache := s.current.Load(); cache != nil && cache.version.Head.Rules != s.settings.ComputeRules(s.cfg) {
		s.stopAnswering()
	}
	if err != nil && ctx.Err() == nil && (view.err == nil || view.err.Error() != err.Error()) {
		s.logger.Warn("reconciliation with the store is incomplete", "error", err)
	}
	s.view.Store(&siteView{s.view.Load().settings, err})
	return err
}

func (s *site) stopAnswering() {
	s.current.Store(nil)
	s.streams.setAttachRequest(nil)
}

// recoverSettings fences earlier processes, or detects a later one, and only
// then reads the settings, so that it misses no command that one of them confirmed.
func (s *site) recoverSettings(ctx context.Context) error {
	err := s.ledger.Verify(ctx)
	if errors.Is(err, ledger.ErrNotAcquired) {
		err = s.acquireBudget(ctx)
	}
	if err != nil {
		return err
	}
	stored, version, err := s.settingsRegister.Load(ctx)
	if err != nil {
		return err
	}
	s.settingsVersion = version
	merged := control.MergeSettings(stored, s.settings)
	if !merged.IsEqual(&stored) { // the store was restored from a backup
		return s.saveSettings(ctx, merged)
	}
	return s.applySettings(merged)
}

func (s *site) acquireBudget(ctx context.Context) error {
	if err := s.ledger.Acquire(ctx); err != nil {
		return err
	}
	status, err := s.ledger.GetStatus()
	s.auditLog.RecordAcquiredEpoch(time.Now(), status.Epoch)
	s.streams.update(func() { s.streams.isBudgetAcquired = true })
	return err
}

// saveSettings writes changed to the store, and then applies it.
func (s *site) saveSettings(ctx context.Context, changed control.Settings) error {
	changed.Revision++
	version, err := s.settingsRegister.CompareAndSwap(ctx, s.settingsVersion, changed)
	if err != nil {
		return fmt.Errorf("save the settings, with unknown outcome: %w", err)
	}
	s.settingsVersion = version
	// A later process that read the settings before this swap has not seen it.
	return errors.Join(s.applySettings(changed), s.ledger.Verify(ctx))
}

func (s *site) applySettings(current control.Settings) error {
	s.settings = current
	s.ledger.SetLimits(current.ComputeLimits(s.cfg))
	s.view.Store(&siteView{&current, s.view.Load().err})
	if cache := s.current.Load(); cache != nil {
		s.serveVersion(cache.version)
	}
	if local, err := control.ReadLocalSettings(s.cfg); err == nil && local.IsEqual(&current) {
		return nil
	}
	return datadir.WriteStateFile(filepath.Join(s.cfg.DataDir, datadir.SettingsFileName), current)
}

// serveVersion switches to a registered version. A request in progress completes on the previous one.
func (s *site) serveVersion(version *versions.Loaded) {
	isPaused := s.settings.GetMode(s.cfg) != control.ModeEnabled
	if cache := s.current.Load(); cache == nil || cache.version != version || cache.isPaused != isPaused {
		s.current.Store(&replyCache{version: version, isPaused: isPaused})
		s.logger.Info("serving", "evidence_version", version.Number(), "is_paused", isPaused)
	}
}

// loadHead makes s.loaded the newest version on disk.
func (s *site) loadHead() error {
	head, err := s.versions.ReadHead()
	if err != nil || head.GetName().Number == 0 || s.loaded != nil && s.loaded.Head.GetName() == head.GetName() {
		return err
	}
	opened, err := s.versions.Open(head)
	if err == nil {
		s.loaded = opened
		debug.FreeOSMemory()
	}
	return err
}
