package site

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/pki"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/wire"
)

// reconcileInterval is the mean time between reconciliations that nothing asked for.
const reconcileInterval = time.Minute

// errRemoved does not wrap node.ErrNeedsOperator, so that the site keeps retrying and notices a new enrolment.
var errRemoved = errors.New("the network's operator removed the site; ask for a new token and run `oncopool enrol` again")

// siteView is what a reconciliation publishes to the goroutines that report status.
type siteView struct {
	// settings is nil until they have been read from the store.
	settings *settings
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
	var backoff retryBackoff
	var lastWarning string
	for {
		delay := reconcileInterval/2 + rand.N(reconcileInterval)
		if err := s.reconcile(ctx, nil); err != nil && !errors.Is(err, node.ErrNeedsOperator) {
			delay = backoff.nextDelay()
		} else {
			backoff = retryBackoff{}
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
		}
	}
}

// reconcile brings the disk, the store and what the site serves into agreement.
// It is the only path by which the site starts or changes what it serves.
// change, which may be nil, edits the settings first.
func (s *site) reconcile(ctx context.Context, change func(*settings) error) error {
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
	if cache := s.current.Load(); cache != nil && cache.version.head.Rules != s.settings.computeRules(s.cfg) {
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
		err = s.ledger.Acquire(ctx)
	}
	if err != nil {
		return err
	}
	stored, version, err := s.settingsRegister.Load(ctx)
	if err != nil {
		return err
	}
	s.settingsVersion = version
	merged := mergeSettings(stored, s.settings)
	if !merged.isEqual(&stored) { // the store was restored from a backup
		return s.saveSettings(ctx, merged)
	}
	return s.applySettings(merged)
}

// saveSettings writes changed to the store, and then applies it.
func (s *site) saveSettings(ctx context.Context, changed settings) error {
	changed.Revision++
	version, err := s.settingsRegister.CompareAndSwap(ctx, s.settingsVersion, changed)
	if err != nil {
		return fmt.Errorf("save the settings, with unknown outcome: %w", err)
	}
	s.settingsVersion = version
	// A later process that read the settings before this swap has not seen it.
	return errors.Join(s.applySettings(changed), s.ledger.Verify(ctx))
}

func (s *site) applySettings(current settings) error {
	s.settings = current
	s.ledger.SetLimits(current.computeLimits(s.cfg))
	s.view.Store(&siteView{&current, s.view.Load().err})
	if cache := s.current.Load(); cache != nil {
		s.serveVersion(cache.version)
	}
	if local, err := readLocalSettings(s.cfg); err == nil && local.isEqual(&current) {
		return nil
	}
	return writeStateFile(filepath.Join(s.cfg.DataDir, settingsFileName), current)
}

// serveVersion switches to a registered version. An ask in progress completes on the previous one.
func (s *site) serveVersion(version *openVersion) {
	isPaused := s.settings.getMode(s.cfg) != ModeEnabled
	if cache := s.current.Load(); cache == nil || cache.version != version || cache.isPaused != isPaused {
		s.current.Store(&replyCache{version: version, isPaused: isPaused})
		s.logger.Info("serving", "evidence_version", version.Number(), "is_paused", isPaused)
	}
}

// loadHead makes s.loaded the newest version on disk.
func (s *site) loadHead() error {
	head, err := s.versions.readHead()
	if err != nil || head.getName().Number == 0 || s.loaded != nil && s.loaded.head.getName() == head.getName() {
		return err
	}
	opened, err := s.versions.open(head)
	if err == nil {
		s.loaded = opened
		debug.FreeOSMemory()
	}
	return err
}

// publish registers the newest version under the current settings, and then serves it.
func (s *site) publish(ctx context.Context) error {
	registered, err := callStore[wire.Registration](ctx, s.streams, storeCallTimeout, wire.KindReadRegistration, nil)
	if err != nil {
		return err
	}
	incarnation, err := s.resolveIncarnation(ctx, registered)
	if err != nil {
		return err
	}
	request := wire.RegisterRequest{
		Incarnation: incarnation, DefinitionDigest: s.definitionDigest,
		EvidenceVersion: registered.EvidenceVersion, ImportedAt: registered.ImportedAt,
		HasLeft: registered.HasLeft || s.settings.getMode(s.cfg) == ModeLeft, IsPaused: s.settings.getMode(s.cfg) == ModePaused,
	}
	prepareErr := s.prepareVersion(ctx)
	canServe := prepareErr == nil && s.settings.getMode(s.cfg) != ModeLeft
	if canServe && s.settings.getMode(s.cfg) == ModeEnabled {
		request.EvidenceVersion, request.ImportedAt, request.HasLeft = s.loaded.Number(), s.loaded.head.ImportedAt, false
		if request.EvidenceVersion != registered.EvidenceVersion || registered.HasLeft {
			request.Catalog = s.loaded.Catalog()
		}
	}
	// A site that cannot serve also registers its incarnation, which cuts off a clone.
	isChanged := request.Catalog != nil || request.Incarnation != registered.Incarnation ||
		request.HasLeft != registered.HasLeft || request.IsPaused != registered.IsPaused
	if isChanged && request.EvidenceVersion > 0 {
		if err := s.register(ctx, &request); err != nil {
			return errors.Join(prepareErr, err)
		}
	}
	if request.HasLeft {
		s.stopAnswering()
	} else if canServe && request.EvidenceVersion == s.loaded.Number() {
		s.serveVersion(s.loaded)
		s.streams.setAttachRequest(&wire.AttachRequest{
			Incarnation: request.Incarnation, EvidenceVersion: request.EvidenceVersion, DefinitionDigest: request.DefinitionDigest,
		})
	}
	if s.settings.getMode(s.cfg) == ModeLeft {
		return nil
	}
	return prepareErr
}

// resolveIncarnation returns the incarnation under which this process registers.
// `network remove` raises the registered one, so that the site cannot undo the
// removal before its revocation arrives. Only a new enrolment readmits it.
func (s *site) resolveIncarnation(ctx context.Context, registered wire.Registration) (uint64, error) {
	status, err := s.ledger.GetStatus()
	if err != nil || !registered.HasLeft || registered.Incarnation <= status.Epoch {
		return status.Epoch, err
	}
	if s.getEnrolmentID().Cmp(s.attachedEnrolmentID.Load()) == 0 {
		s.stopAnswering()
		return 0, errRemoved
	}
	return registered.Incarnation, s.ledger.RaiseEpoch(ctx, registered.Incarnation)
}

func (s *site) getEnrolmentID() *big.Int { return pki.GetEnrolmentID(s.credentials.KeyPair().Leaf) }

func (s *site) recordEnrolmentID() { s.attachedEnrolmentID.Store(s.getEnrolmentID()) }

// prepareVersion makes s.loaded a version that may be served under the current
// settings. If the site is enabled, it records that version as published.
func (s *site) prepareVersion(ctx context.Context) error {
	if err := s.loadHead(); err != nil {
		return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
	}
	var head versionHead
	if s.loaded != nil {
		head = s.loaded.head
	}
	if !head.isDescendantOf(s.settings.Published) {
		return fmt.Errorf("%w: %w; %s", node.ErrNeedsOperator, describeLostVersion(&head, s.settings.Published), historyLostAdvice)
	}
	if s.loaded == nil {
		return fmt.Errorf("%w: %w", node.ErrNeedsOperator, errNoEvidence)
	}
	if head.Rules != s.settings.computeRules(s.cfg) {
		rebuilt, err := s.versions.rebuild(ctx, &s.settings)
		if err != nil {
			return fmt.Errorf("apply the officer's settings to evidence version %d: %w", s.loaded.Number(), err)
		}
		s.loaded = rebuilt
		debug.FreeOSMemory()
	}
	changed := s.settings
	changed.MaxPatientCount = max(changed.MaxPatientCount, uint64(s.loaded.PatientCount()))
	if changed.getMode(s.cfg) == ModeEnabled {
		changed.Published = s.loaded.head.getName()
	}
	if changed.isEqual(&s.settings) {
		return nil
	}
	return s.saveSettings(ctx, changed)
}

func (s *site) register(ctx context.Context, request *wire.RegisterRequest) error {
	result, err := callStore[wire.RegisterResult](ctx, s.streams, uploadTimeout, wire.KindRegister, request)
	if err == nil && !result.IsAccepted {
		err = fmt.Errorf("the store holds evidence version %d of incarnation %d, and refused version %d of incarnation %d",
			result.Registration.EvidenceVersion, result.Registration.Incarnation, request.EvidenceVersion, request.Incarnation)
	}
	return err
}
