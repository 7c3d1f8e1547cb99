// Package site runs a hospital's process: it publishes evidence versions,
// answers the coordinators' requests within the disclosure budget, and carries out
// the privacy officer's commands.
package site

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math/big"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/site/unattended"
	"tolvera.example/oncopool/internal/site/versions"
)

// returnTimeout bounds how long a stopping site tries to return its budget block.
const returnTimeout = 2500 * time.Millisecond

type site struct {
	responder
	cfg              *config.Site
	logger           *slog.Logger
	credentials      *pki.Credentials
	versions         *versions.Store
	definitions      atomic.Pointer[definitions.Set]
	streams          *streams
	settingsRegister *sealedRegister[control.Settings]
	reconcileSignal  chan struct{}
	holdSignal       chan struct{}
	// heldAt is the start of the hold of first releases, or nil.
	heldAt       atomic.Pointer[time.Time]
	preloaded    atomic.Pointer[preloadedVersion]
	attestations attestationQueue
	ownsProcess  bool
	// processID is that of control.UnloggedAction.
	processID string
	// view is the outcome of the last reconciliation.
	view atomic.Pointer[siteView]
	// loadedHead is the head of loaded, for the status, also while the site does not answer.
	loadedHead atomic.Pointer[versions.Head]
	// reconciled is loaded as of the last reconciliation, for the officer's review before its publication.
	reconciled atomic.Pointer[versions.Loaded]
	// backupWarnings is nil, or describes what the store's copy of the rebuild log lacks.
	backupWarnings atomic.Pointer[[]string]
	// registeredNumber is the registered evidence version while the site answers. A paused site may hold a newer one.
	registeredNumber atomic.Uint64
	// attachedEnrolmentID is the enrolment under which the site started or last attached a stream.
	attachedEnrolmentID atomic.Pointer[big.Int]
	definitionProgress  definitionProgress

	// syncPath is durable.SyncPath.
	syncPath func(path string) error

	// getUptime reads the monotonic clock.
	getUptime func() time.Duration

	pause *localPause
	tasks sync.WaitGroup
	// servingMutex orders the changes of responder.current. It is never held across I/O.
	servingMutex sync.Mutex
	// isStopping keeps current nil. servingMutex guards it.
	isStopping bool
	// hasServed is set once the process has served a version.
	hasServed atomic.Bool

	// reconcileMutex guards the fields below.
	reconcileMutex  sync.Mutex
	settings        control.Settings
	settingsVersion uint64
	// loaded is the newest version on disk, or nil. It may not be registered.
	loaded *versions.Loaded
	// syncedHead names the last head that this process has made durable.
	syncedHead control.VersionName
	// isLocalCopyInDoubt is set from a failed write of the settings to data_dir until one succeeds.
	isLocalCopyInDoubt bool
	// isDiskCompared is set once checkDiskHistory has passed, and its result is saved.
	isDiskCompared bool
	// outdatedVersion names a version whose rebuild was not the published one, so that it is tried once.
	outdatedVersion control.VersionName
	// hasBuiltActiveVersion is set once the process has had a version for the active definition and its settings.
	hasBuiltActiveVersion bool
	// prepareNextAt is when the site builds a version under a proposed definition.
	prepareNextAt time.Time
	// nextVersionErr says why that build failed.
	nextVersionErr      error
	areDefinitionsSaved bool
	// lastSequence is that of the last wire.RegisterRequest. While isRegistrationInDoubt, that request
	// has failed and can still take effect, so the next reconciliation registers even if nothing differs.
	lastSequence          uint64
	isRegistrationInDoubt bool
	excess                boundExcess
	witness               pauseWitness
	allowanceClock        control.AllowanceClock
}

// Run serves the site until ctx is done. Every start is a recovery: the site
// answers only after it has compared its disk with the store.
func Run(ctx context.Context, cfg *config.Site, runtime node.Runtime, workers versions.WorkerOptions) error {
	return run(ctx, cfg, runtime, func(s *site) error { return s.versions.UseWorkers(workers, runtime.Network, runAtLowPriority) })
}

// RequestFunc answers request at once, later or never. It does not block, and does not retain request.
type RequestFunc func(writer ReplyWriter, request *wire.Request)

// RunWithTransport is Run with a further source of requests and no workers, for benchmarks/alternatives.
func RunWithTransport(ctx context.Context, cfg *config.Site, runtime node.Runtime, startTransport func(RequestFunc) error) error {
	return run(ctx, cfg, runtime, func(s *site) error { return startTransport(s.answerRequest) })
}

func run(ctx context.Context, cfg *config.Site, runtime node.Runtime, beforeServe func(*site) error) error {
	if runtime.OwnsProcess {
		defer versions.LimitGarbage()()
	}
	journal, err := segment.Create(filepath.Join(cfg.DataDir, datadir.LedgerDirectoryName))
	if err != nil {
		return err
	}
	syncStart := time.Now()
	_ = journal.Preallocate() // A site starts on a full disk too, and its first commit reports the error.
	syncDuration := time.Since(syncStart)
	auditLog, err := audit.OpenLog(filepath.Join(cfg.DataDir, datadir.AuditDirectoryName))
	if err != nil {
		return errors.Join(err, journal.Close())
	}
	s, err := newSite(cfg, runtime, journal, auditLog)
	if err == nil {
		s.commitPacer.minDuration = syncDuration
		err = beforeServe(s)
	}
	if err == nil {
		err = s.serve(ctx, runtime)
	}
	return errors.Join(err, journal.Close(), auditLog.Close())
}

func newSite(cfg *config.Site, runtime node.Runtime, journal ledger.Journal, auditLog *audit.Log) (*site, error) {
	versionStore, err := versions.NewStore(cfg, runtime.Definition)
	if err != nil {
		return nil, err
	}
	history, err := loadHistory(cfg.DataDir, auditLog, runtime.Logger)
	if err != nil {
		return nil, err
	}
	pause, err := loadLocalPause(cfg)
	if err != nil {
		return nil, err
	}
	s := &site{
		responder: responder{auditLog: auditLog, metrics: newMetrics(runtime.Metrics), getTime: time.Now, replyDelay: runtime.ReplyDelay, trace: runtime.Trace},
		cfg:       cfg, logger: runtime.Logger, versions: versionStore, reconcileSignal: make(chan struct{}, 1), holdSignal: make(chan struct{}, 1),
		credentials: runtime.Credentials, pause: pause, processID: rand.Text(), ownsProcess: runtime.OwnsProcess, syncPath: durable.SyncPath,
	}
	startedAt := time.Now()
	s.getUptime = func() time.Duration { return time.Since(startedAt) }
	s.definitions.Store(definitions.NewSet(runtime.Definition))
	s.onDefinitionState, s.shouldDefer = s.handleDefinitionState, s.isDefinitionChanging
	s.recordEnrolmentID()
	if s.settings, err = versions.ReadSettings(cfg); durable.IsSystemError(err) {
		return nil, err
	} else if err != nil {
		s.logger.Warn("the local copy of the settings is damaged; using the store's", "error", err)
	}
	s.streams = &streams{
		endpoint: runtime.Endpoint, logger: runtime.Logger, changed: make(chan struct{}),
		responder: &s.responder, onAttach: s.recordEnrolmentID, onMismatch: s.requestReconcile, onCall: s.handleCall, onPauseStamp: s.receivePauseStamp,
	}
	s.settingsRegister = newSettingsRegister(s.streams, versionStore.Secret)
	audited := &auditedJournal{Journal: journal, auditLog: auditLog, pacer: &s.commitPacer, totalSyncTime: &s.totalSyncTime}
	options := ledger.Options{History: history, Journal: audited, Register: newBudgetRegister(s.streams, versionStore.Secret), Now: time.Now}
	options.SaveCheckpoint = func(checkpoint ledger.Checkpoint) error { return ledger.WriteCheckpoint(cfg.DataDir, checkpoint) }
	rand.Read(options.Owner[:])
	s.ledger = ledger.New(options)
	if !versions.RunUnlessHeld(cfg, func() {}) { // the import may rely on a hold by the previous process
		if err := s.holdReleases(history.CountReleases()); err != nil {
			return nil, err
		}
	}
	s.view.Store(&siteView{err: ledger.ErrNotAcquired})

	s.registerGauges(runtime.Metrics)
	if err := unattended.RemoveAbandonedExport(cfg); err != nil {
		runtime.Logger.Warn("cannot delete the export of a killed refresh", "error", err)
	}
	runtime.Admin.HandleFunc("GET /v1/budget", s.serveBudget)
	runtime.SetReadinessCheck(s.checkReadiness)
	return s, nil
}

func (s *site) serve(ctx context.Context, runtime node.Runtime) error {
	listener, err := control.ListenForCommands(s.cfg.DataDir)
	if err != nil {
		return err
	}
	if err := s.startOfficerPage(ctx); err != nil {
		return errors.Join(err, listener.Close())
	}
	// The streams outlive ctx, because they carry the return of the block.
	streamContext, closeStreams := context.WithCancel(context.WithoutCancel(ctx))
	var streamTask sync.WaitGroup
	defer streamTask.Wait()
	defer closeStreams()
	s.streams.setNetwork(s.cfg, runtime.Network)
	runtime.WatchNetwork(func(network *config.Network) {
		s.streams.setNetwork(s.cfg, network)
		s.requestReconcile() // A raised network version needs a rebuild.
	})
	streamTask.Go(func() { s.streams.run(streamContext) })

	s.tasks.Go(func() { control.ServeCommands(ctx, listener, s.logger, s.handleCommand) })
	s.tasks.Go(func() { s.runReconciliations(ctx) })
	s.tasks.Go(func() { s.reportHealth(ctx) })
	s.tasks.Go(func() { s.runOnSignal(ctx, "ledger commit", s.ledger.CommitSignal, s.commitLedger) })
	s.tasks.Go(func() { s.runOnSignal(ctx, "budget reservation", s.ledger.ReserveSignal, s.reserveBudget) })
	s.tasks.Go(func() { s.runOnSignal(ctx, "hold of first releases", s.holdSignal, s.endHold) })
	s.tasks.Go(func() { s.watchOutdatedVersion(ctx) })
	s.tasks.Go(func() { s.watchClock(ctx) })

	// The officer's commands end with ctx, so the site must stop answering also while a task is blocked on the disk.
	<-ctx.Done()
	s.servingMutex.Lock()
	s.isStopping = true
	s.current.Store(nil)
	s.servingMutex.Unlock()
	s.recordSwitch() // The next process can serve something else.
	s.returnBlock(streamContext)
	s.streams.announceStop(streamContext)
	closeStreams()
	s.tasks.Wait()
	return s.ledger.Commit()
}

// runOnSignal calls work after each signal, and repeats it until it succeeds.
func (s *site) runOnSignal(ctx context.Context, name string, signal <-chan struct{}, work func(context.Context) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signal:
		}
		backoff := transport.Backoff{MaxDelay: maxRetryDelay}
		for err := work(ctx); err != nil && ctx.Err() == nil; err = work(ctx) {
			if backoff.IsFirst() {
				s.logger.Warn(name+" failed; retrying", "error", err)
			}
			if !backoff.Wait(ctx.Done()) {
				return
			}
		}
	}
}

func (s *site) reserveBudget(ctx context.Context) error {
	err := s.ledger.Reserve(ctx)
	if errors.Is(err, ledger.ErrFenced) || errors.Is(err, ledger.ErrNotAcquired) {
		s.requestReconcile()
		return nil
	}
	return err
}

func (s *site) returnBlock(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	// Without a stream there is nothing to wait for.
	go func() {
		s.streams.waitUntil(ctx.Done(), func() bool { return len(s.streams.open) == 0 })
		cancel()
	}()
	if s.pause.isPending() && s.savePauseAlone(ctx) != nil { // A returned block says that the store lacks no pause.
		return
	}
	backoff := transport.Backoff{MaxDelay: maxRetryDelay}
	for {
		err := s.ledger.Close(ctx)
		if err == nil || errors.Is(err, ledger.ErrFenced) {
			return
		}
		if !backoff.Wait(ctx.Done()) {
			s.logger.Warn("the budget block was not returned; the next start forfeits it", "error", err)
			return
		}
	}
}
