package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
)

// errRemoved does not wrap node.ErrNeedsOperator, so that the site keeps retrying and notices a new enrolment.
var errRemoved = errors.New("the network's operator removed the site; ask for a new token and run `oncopool enrol` again")

// errPausedMeanwhile ends a publication. The next reconciliation saves the pause first.
var errPausedMeanwhile = errors.New("the site was paused before it had published its catalog")

// publish registers the newest version under the current settings, and then serves it.
func (s *site) publish(ctx context.Context) error {
	record, err := callStore[wire.SiteRecord](ctx, s.streams, storeCallTimeout, wire.KindReadRegistration, nil)
	if err != nil {
		return err
	}
	// A definition that the site cannot load or build must not block a withdrawal, so it fails only itself.
	followErr := s.followDefinitions(ctx, record.Definitions)
	if followErr != nil && !record.Definitions.Allows(s.definitions.Load().Active.Key) {
		return followErr
	}
	err = s.publishVersion(ctx, record.Registration, record.StoreRestoreID)
	if err == nil && followErr == nil || errors.Is(err, node.ErrNeedsOperator) {
		s.definitionProgress.recordReconciled(record.Definitions)
	}
	if definitionErr := errors.Join(followErr, s.nextVersionErr); definitionErr != nil {
		s.logger.Error("the site is not prepared for the network's next definition or version; it retries every minute", "error", definitionErr)
	}
	return err
}

func (s *site) publishVersion(ctx context.Context, registered wire.Registration, restoreID uint64) error {
	incarnation, err := s.resolveIncarnation(ctx, registered)
	if err != nil {
		return err
	}
	prepareErr := s.prepareVersion(ctx, restoreID)
	mode := s.settings.GetMode(s.cfg)
	request := wire.RegisterRequest{
		Incarnation: incarnation, NewestVersion: transport.NewestVersion, DefinitionDigest: s.definitions.Load().Active.HexDigest,
		EvidenceVersion: registered.EvidenceVersion, ImportedAt: registered.ImportedAt, BoundExcess: registered.BoundExcess, DroppedExcess: registered.DroppedExcess,
		HasLeft: registered.HasLeft || mode == control.ModeLeft, IsPaused: mode == control.ModePaused, EnrolmentID: wire.FormatEnrolmentID(s.getEnrolmentID()),
	}
	// A restored store can hold a leave that the site has since undone.
	isUnconfirmed := registered.RestoreID < restoreID
	if isUnconfirmed && mode == control.ModePaused && s.settings.Published.Number > 0 {
		request.HasLeft = false
	}
	canServe := prepareErr == nil && mode != control.ModeLeft
	// A restored store can lack a paused site. The catalog that the site had published discloses nothing new.
	isForgotten := canServe && !request.HasLeft && registered.EvidenceVersion == 0 && s.loaded.Head.GetName() == s.settings.Published
	if canServe && mode == control.ModeEnabled || isForgotten {
		request.EvidenceVersion, request.ImportedAt, request.HasLeft, request.BoundExcess = s.loaded.Number(), s.loaded.Head.ImportedAt, false, 0
		if err := s.addCatalogs(ctx, &request, &registered); err != nil {
			return err
		}
	} else if canServe && !request.HasLeft {
		request.BoundExcess = s.getBoundExcess(ctx, &registered)
	}
	if canServe && !request.HasLeft && request.EvidenceVersion > 0 {
		request.BoundExcess, request.DroppedExcess = addImportExcess(request.BoundExcess, s.loaded), s.loaded.ComputeDroppedExcess(s.loaded.Head.ColumnUsage.RowCount)
	}
	// After a restore of the store, every enrolled site is on the roster until it says that it has published nothing.
	hasPublished := s.settings.Published.Number > 0
	if request.EvidenceVersion == 0 && !hasPublished && (prepareErr == nil || errors.Is(prepareErr, versions.ErrNoEvidence)) {
		request.HasLeft, request.LeftRestoreID = true, restoreID
	} else if mode == control.ModeLeft {
		request.LeftRestoreID = restoreID
	}
	s.streams.isOffRoster.Store(request.HasLeft)
	// A site that cannot serve also registers its incarnation, which cuts off a clone.
	isChanged := request.Catalog != nil || request.Incarnation != registered.Incarnation || request.HasLeft != registered.HasLeft ||
		request.IsPaused != registered.IsPaused || request.BoundExcess != registered.BoundExcess || request.DroppedExcess != registered.DroppedExcess ||
		request.EnrolmentID != registered.EnrolmentID
	if s.isRegistrationInDoubt || isUnconfirmed && request.LeftRestoreID != 0 || isChanged && (hasPublished || request.EvidenceVersion > 0 || registered.Format != 0) {
		if err := s.register(ctx, &request, registered.Sequence); err != nil {
			return errors.Join(prepareErr, err)
		}
	}
	if request.HasLeft {
		s.stopAnswering(ctx)
	} else if canServe && request.EvidenceVersion > 0 {
		s.serveVersion(s.loaded, request.EvidenceVersion)
		s.streams.setAttachRequest(&wire.AttachRequest{
			Incarnation: request.Incarnation, EvidenceVersion: request.EvidenceVersion, DefinitionDigest: request.DefinitionDigest,
			BoundExcess: request.BoundExcess, IsPaused: request.IsPaused, AcceptsBatches: true,
		})
		if err := datadir.UpdateStateFile(filepath.Join(s.cfg.DataDir, datadir.RegisteredFileName), request.EvidenceVersion); err != nil {
			s.logger.Warn("data_dir does not record the registered evidence version, so an import of an unchanged export needs the store", "error", err)
		}
	}
	if mode == control.ModeLeft {
		return nil
	}
	return prepareErr
}

// addImportExcess also covers a proposed definition, since coordinators switch to it before the site registers again.
func addImportExcess(excess int32, loaded *versions.Loaded) int32 {
	added := loaded.ComputeImportExcess()
	if loaded.Paired != nil {
		added = max(added, loaded.Paired.ComputeImportExcess())
	}
	return min(excess+added, evidence.UnknownBound)
}

// boundExcess is a result of versions.Store.ComputeBoundExcess, which takes as long as the build of a catalog.
type boundExcess struct {
	name             control.VersionName
	hasPaired        bool
	registeredNumber uint64
	patientCount     int32
}

// getBoundExcess returns what a paused site registers in place of the catalog of s.loaded.
func (s *site) getBoundExcess(ctx context.Context, registered *wire.Registration) int32 {
	if registered.EvidenceVersion == 0 || registered.EvidenceVersion == s.loaded.Number() {
		return 0
	}
	excess := boundExcess{s.loaded.Head.GetName(), s.loaded.Paired != nil, registered.EvidenceVersion, s.excess.patientCount}
	if excess != s.excess {
		var err error
		if excess.patientCount, err = s.versions.RunBoundExcessTask(ctx, s.loaded, registered, s.readCatalogKey()); err != nil {
			s.logger.Warn("the paused site registers an unknown bound; the next reconciliation retries", "error", err)
			return evidence.UnknownBound
		}
		s.excess = excess
	}
	return s.excess.patientCount
}

// resolveIncarnation returns the incarnation under which this process registers.
// `network remove` raises the registered one and marks the enrolment, so that the site cannot
// undo the removal before its revocation arrives. Only a new enrolment readmits it.
func (s *site) resolveIncarnation(ctx context.Context, registered wire.Registration) (uint64, error) {
	status, err := s.ledger.GetStatus()
	if err != nil {
		return 0, err
	}
	isFenced := registered.HasLeft && registered.Incarnation > status.Epoch
	// A coordinator of network version 2 stores no enrolment id.
	if registered.IsEnrolmentRemoved(wire.FormatEnrolmentID(s.getEnrolmentID())) || isFenced && registered.EnrolmentID == "" && s.getEnrolmentID().Cmp(s.attachedEnrolmentID.Load()) == 0 {
		s.stopAnswering(ctx)
		return 0, errRemoved
	}
	if !isFenced {
		return status.Epoch, nil
	}
	if err := s.ledger.RaiseEpoch(ctx, registered.Incarnation); err != nil {
		return 0, err
	}
	s.auditLog.RecordRaisedEpoch(time.Now(), registered.Incarnation)
	return registered.Incarnation, nil
}

func (s *site) getEnrolmentID() *big.Int { return pki.GetEnrolmentID(s.credentials.KeyPair().Leaf) }

func (s *site) recordEnrolmentID() { s.attachedEnrolmentID.Store(s.getEnrolmentID()) }

// prepareVersion makes s.loaded a version that may be served under the current
// settings. If the site is enabled, it records that version as published.
func (s *site) prepareVersion(ctx context.Context, restoreID uint64) (err error) {
	if err := s.loadHead(); durable.IsSystemError(err) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
	}
	if err := s.reproducePublished(ctx); err != nil {
		return fmt.Errorf("rebuild the published evidence version %d: %w", s.settings.Published.Number, err)
	}
	var head versions.Head
	if s.loaded != nil {
		head = s.loaded.Head
	}
	if !head.IsDescendantOf(s.settings.Published) {
		return fmt.Errorf("%w: %w; %s", node.ErrNeedsOperator, versions.DescribeLostVersion(&head, s.settings.Published), versions.HistoryLostAdvice)
	}
	if err := head.CheckImported(&s.settings); err != nil {
		return fmt.Errorf("%w: %w; repeat that import, or restore a later backup", node.ErrNeedsOperator, err)
	}
	if s.loaded == nil {
		return fmt.Errorf("%w: %w", node.ErrNeedsOperator, versions.ErrNoEvidence)
	}
	if err := head.CheckPruning(&s.settings); err != nil {
		return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
	}
	if err := s.saveWithdrawnAliases(ctx); err != nil {
		return err
	}
	if s.nextVersionErr, err = s.rebuildVersions(ctx); err != nil {
		return err
	}
	// A pause is confirmed without waiting for the rebuild.
	if err := errors.Join(s.saveLocalPause(ctx), s.syncHead(ctx)); err != nil {
		return err
	}
	changed := s.settings
	changed.Imported, changed.StoreRestoreID = cmp.Or(s.loaded.Head.GetLastImport(), changed.Imported), restoreID
	changed.ExportedWithdrawnCount = s.loaded.CountExportedWithdrawn()
	if changed.GetMode(s.cfg) == control.ModeEnabled {
		if err := s.saveRebuildLog(ctx); err != nil {
			return fmt.Errorf("save the rebuild log: %w", err)
		}
		changed.Published = s.loaded.Head.GetName()
		changed.MaxPatientCount = max(changed.MaxPatientCount, uint64(s.loaded.PatientCount()))
		if s.heldAt.Load() == nil || changed.Published.Number >= changed.HeldFor.Number {
			changed.HeldFor = control.VersionName{}
		}
	} else if s.loaded.Head.HasLoggedRebuild(changed.Published) { // The log of a later import does not lead to Published.
		if err := s.saveRebuildLog(ctx); err != nil { // This must not fail a pause or a leave.
			s.logger.Warn("the rebuild log was not saved; the next reconciliation retries", "error", err)
		}
	}
	if changed.IsEqual(&s.settings) {
		return s.writeLocalSettings()
	}
	return s.saveSettings(ctx, changed)
}

// syncHead makes the head of s.loaded durable before the store names it. The page cache can show a head that the disk never got.
func (s *site) syncHead(ctx context.Context) error {
	name := s.loaded.Head.GetName()
	if name == s.syncedHead || name == s.settings.Published {
		return nil
	}
	if err := s.versions.SyncHead(ctx, name); err != nil {
		return fmt.Errorf("sync the head of evidence version %d: %w", name.Number, err)
	}
	s.syncedHead = name
	return nil
}

// register gives request a sequence number above registeredSequence and above those of this process's earlier requests.
func (s *site) register(ctx context.Context, request *wire.RegisterRequest, registeredSequence uint64) error {
	if request.Catalog != nil && s.pause.isPending() {
		return errPausedMeanwhile
	}
	s.lastSequence = max(s.lastSequence, registeredSequence) + 1
	request.Sequence = s.lastSequence
	result, err := callStore[wire.RegisterResult](ctx, s.streams, uploadTimeout, wire.KindRegister, request)
	s.isRegistrationInDoubt = err != nil
	if err == nil && !result.IsAccepted {
		err = fmt.Errorf("the store holds evidence version %d of incarnation %d, and refused version %d of incarnation %d",
			result.Registration.EvidenceVersion, result.Registration.Incarnation, request.EvidenceVersion, request.Incarnation)
	}
	return err
}
