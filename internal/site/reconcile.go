package site

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/hugepages"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
)

// reconcileInterval is the mean time between reconciliations that nothing asked for.
const reconcileInterval = time.Minute

const workerDeferralTimeout = wire.MaxDeferralTime

// errPreparingEvidence is the site's problem from the recovery of its budget to the end of that reconciliation.
var errPreparingEvidence = errors.New("the site is rebuilding or registering its evidence version")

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
	// The load overlaps the first dial, and yields to the running nodes of a shared host. reconcile repeats it and reports an error.
	loadContext, endLoad := context.WithTimeout(ctx, workerDeferralTimeout)
	defer endLoad()
	go s.streams.reportLoading(loadContext)
	runAtLowPriority(func() {
		_ = s.loadHead()
		if s.ownsProcess {
			hugepages.CollapseHeap()
		}
	})
	s.reconcileMutex.Unlock()
	backoff := transport.Backoff{MaxDelay: maxRetryDelay}
	var lastWarning string
	for {
		delay := reconcileInterval/2 + rand.N(reconcileInterval)
		err := s.reconcile(ctx, nil)
		if !isUnanswered(err) && !isRebuildDelayed(err) { // The reports also cover the rebuilds of a start.
			endLoad()
		}
		if err != nil && !errors.Is(err, node.ErrNeedsOperator) {
			delay = backoff.NextDelay()
		} else {
			backoff.Reset()
		}
		if budget := s.getBudget(); budget != nil && budget.Warning != lastWarning {
			lastWarning = budget.Warning
			if lastWarning != "" {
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
		changed.RetainPolicy(s.cfg)
		if err = s.saveSettings(ctx, changed); err == nil {
			err = s.ledger.Reserve(ctx) // a crash must not forfeit a block of the earlier limit
		}
	}
	if err == nil {
		if errors.Is(view.err, ledger.ErrNotAcquired) {
			s.view.Store(&siteView{s.view.Load().settings, errPreparingEvidence})
		}
		if s.isSuspended.Load() { // The store responds, so the site's own rebuild is what requests now wait for.
			s.startDeferralTimeout()
		}
		if err = s.publish(ctx); err != nil && change != nil {
			err = fmt.Errorf("the settings are saved, but the site could not publish under them: %w", err)
		}
		if laterErr := errors.Join(s.recordUnloggedActions(ctx), s.advanceWitness(ctx)); laterErr != nil && ctx.Err() == nil {
			s.logger.Warn("the unlogged actions or the pause witness were not updated; a later reconciliation retries", "error", laterErr)
		}
	}
	if errors.Is(err, ledger.ErrFenced) {
		err = fmt.Errorf("%w: %w; stop the process that should not run, then restart the other", node.ErrNeedsOperator, err)
		s.stopAnswering(ctx)
	}
	// After any other error the registered version keeps serving, unless it breaks the settings.
	switch mustNotAnswer := s.isSuspended.Load() || s.isOutdated(s.current.Load()); {
	case mustNotAnswer && isUnanswered(err):
		s.deferralDeadline.Store(nil)
		s.suspendAnswering()
	case mustNotAnswer && s.isAwaitingWorker(err):
		s.suspendAnswering()
	case mustNotAnswer:
		s.stopAnswering(ctx)
	}
	if err != nil && ctx.Err() == nil && (view.err == nil || view.err.Error() != err.Error()) {
		s.logger.Warn("reconciliation with the store is incomplete", "error", err)
	}
	if s.loaded != nil {
		s.loadedHead.Store(new(s.loaded.Head))
	}
	if s.reconciled.Swap(s.loaded) != s.loaded && s.ownsProcess {
		go hugepages.CompactHeap() // It releases the version that s.loaded has replaced, and can take seconds on a busy machine.
	}
	s.view.Store(&siteView{s.view.Load().settings, err})
	return err
}

// isRebuildDelayed reports whether another process has failed a rebuild that the site retries.
func isRebuildDelayed(err error) bool {
	return errors.Is(err, versions.ErrWorkerFailed) || errors.Is(err, versions.ErrImportLocked)
}

// isAwaitingWorker reports whether isRebuildDelayed holds, and the site has not yet deferred requests for workerDeferralTimeout.
func (s *site) isAwaitingWorker(err error) bool {
	if !isRebuildDelayed(err) {
		return false
	}
	s.startDeferralTimeout()
	return s.canDefer(s.getTime())
}

// suspendAnswering defers every request until the next serveVersion or stopAnswering, or deferralDeadline. The site keeps its
// streams, so it counts as shed. Without them it would count as offline, through the network's fault.
func (s *site) suspendAnswering() {
	s.servingMutex.Lock()
	defer s.servingMutex.Unlock()
	s.isSuspended.Store(true)
	s.current.Store(nil)
}

// stopAnswering returns the budget block before it closes the streams, because the loss of all streams forfeits a block.
// The caller holds reconcileMutex.
func (s *site) stopAnswering(ctx context.Context) {
	s.servingMutex.Lock()
	wasSuspended := s.isSuspended.Swap(false)
	wasAnswering := s.current.Swap(nil) != nil || wasSuspended
	s.servingMutex.Unlock()
	if wasAnswering {
		limits := s.settings.ComputeLimits(s.cfg)
		limits.IsPaused = true // until the next applySettings
		s.ledger.SetLimits(limits)
		_ = s.ledger.Reserve(ctx) // the streams must close also without the store
	}
	if ctx.Err() == nil { // Otherwise the site is stopping, and serve closes the streams after it has returned the block.
		s.streams.setAttachRequest(nil)
	}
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
	merged := s.mergeStoredSettings(stored)
	merged.RetainPolicy(s.cfg)
	s.allowanceClock.Advance(&merged.Allowance, s.getUptime())
	if err := errors.Join(s.pauseIfStateIsLost(&merged), s.checkDiskHistory(ctx, &stored, &merged)); err != nil {
		return err
	}
	merged.HasPauseWitness = merged.HasPauseWitness || s.witness.exists
	if merged.IsEqual(&stored) {
		s.applySettings(merged)
	} else if err := s.swapSettings(ctx, merged); err != nil { // the configuration is stricter, or the store was restored
		return err
	}
	// The disk comes last, so that a pause reaches the store while the disk is blocked.
	if err := errors.Join(s.saveLocalPause(ctx), s.writeLocalSettings()); err != nil {
		return err
	}
	return s.endDiskCheck()
}

// saveLocalPause moves a pending pause into the settings.
func (s *site) saveLocalPause(ctx context.Context) error {
	requestCount := s.pause.requestCount.Load()
	if s.pause.savedCount.Load() == requestCount {
		return nil
	}
	changed := s.settings
	s.pause.applyTo(&changed)
	if err := s.swapSettings(ctx, changed); err != nil {
		return err
	}
	s.pause.savedCount.Store(requestCount)
	s.pause.unloggedAction.Store(nil)
	if err := s.pause.syncMarker(); err != nil {
		s.logger.Warn("the marker of the saved pause remains until `oncopool site enable`", "error", err)
	}
	return nil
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

// saveSettings writes changed to the store, applies it, and copies it to data_dir.
func (s *site) saveSettings(ctx context.Context, changed control.Settings) error {
	return errors.Join(s.swapSettings(ctx, changed), s.writeLocalSettings())
}

func (s *site) swapSettings(ctx context.Context, changed control.Settings) error {
	changed.Revision++
	version, err := s.settingsRegister.CompareAndSwap(ctx, s.settingsVersion, changed)
	if err != nil {
		return fmt.Errorf("save the settings, with unknown outcome: %w", err)
	}
	s.settingsVersion = version
	s.applySettings(changed)
	// A later process that read the settings before this swap has not seen it.
	return s.ledger.Verify(ctx)
}

func (s *site) applySettings(current control.Settings) {
	s.settings = current
	s.ledger.SetLimits(current.ComputeLimits(s.cfg))
	previous := s.view.Swap(&siteView{&current, s.view.Load().err})
	s.receivePauseStamp(0)
	s.updateServedMode()
	if warnings := current.ListPolicyWarnings(s.cfg); len(warnings) > 0 && previous.settings == nil {
		s.logger.Warn("the configuration would weaken the policy", "warnings", warnings)
	}
}

func (s *site) writeLocalSettings() error {
	if local, err := control.ReadLocalSettings(s.cfg); err == nil && local.IsEqual(&s.settings) && !s.isLocalCopyInDoubt {
		return nil
	}
	err := datadir.WriteStateFile(filepath.Join(s.cfg.DataDir, datadir.SettingsFileName), s.settings)
	if s.isLocalCopyInDoubt = err != nil; err == nil {
		s.witnessRevision()
		s.recordPauseStamp(s.settings.PauseStamp)
	}
	return err
}

// serveVersion switches to version. Unless that has registeredNumber, the site refuses every request as paused.
// A request in progress completes on the previous version.
func (s *site) serveVersion(version *versions.Loaded, registeredNumber uint64) {
	s.registeredNumber.Store(registeredNumber)
	s.replaceCache(func(*replyCache) (*versions.Loaded, bool) { return version, version.Number() != registeredNumber })
}

// updateServedMode applies a pause to the version being served, if there is one. Only serveVersion
// ends a pause, because an import or a withdrawal may have replaced that version meanwhile.
func (s *site) updateServedMode() {
	s.replaceCache(func(cache *replyCache) (*versions.Loaded, bool) {
		if cache == nil {
			return nil, true
		}
		return cache.version, cache.isPaused
	})
}

func (s *site) replaceCache(selectVersion func(*replyCache) (version *versions.Loaded, isPaused bool)) {
	s.servingMutex.Lock()
	cache := s.current.Load()
	version, isPaused := selectVersion(cache)
	// A pause enters the view before it stops being pending, so the view is read second.
	isPaused = isPaused || s.pause.isPending() || s.view.Load().settings.GetMode(s.cfg) != control.ModeEnabled
	denied := s.view.Load().getDenied()
	isChanged := version != nil && !s.isStopping && (cache == nil || cache.version != version || cache.isPaused != isPaused || !slices.Equal(cache.denied, denied))
	if isChanged {
		next := newReplyCache(version, isPaused)
		next.denied = denied
		s.current.Store(next)
		s.isSuspended.Store(false)
		s.deferralDeadline.Store(nil)
	}
	s.servingMutex.Unlock()
	if isChanged {
		s.recordSwitch()
		s.hasServed.Store(true)
		s.logger.Info("serving", "evidence_version", version.Number(), "is_paused", isPaused)
	}
}

func newReplyCache(version *versions.Loaded, isPaused bool) *replyCache {
	cache := &replyCache{version: version, isPaused: isPaused, definitionID: wire.NewDefinitionID(version.DefinitionDigest())}
	if version.Paired != nil {
		cache.paired = newReplyCache(&versions.Loaded{Version: version.Paired}, isPaused)
	}
	return cache
}

// loadHead makes s.loaded the newest version on disk.
func (s *site) loadHead() error {
	head, err := s.versions.ReadHead()
	if err != nil || head.GetName().Number == 0 || s.loaded != nil && s.loaded.Head.GetName() == head.GetName() {
		return err
	}
	if preloaded := s.preloaded.Load(); preloaded != nil && preloaded.name == head.GetName() {
		s.loaded = &versions.Loaded{Version: preloaded.version, Head: head}
		s.loadedHead.Store(&head)
		return nil
	}
	opened, err := s.versions.Open(head)
	if err == nil {
		s.loaded = opened
		s.loadedHead.Store(new(opened.Head))
		if s.ownsProcess {
			debug.FreeOSMemory()
		}
	}
	return err
}
