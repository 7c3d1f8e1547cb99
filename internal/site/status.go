package site

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
)

func (s *site) getStatus() control.Status {
	status := control.Status{Budget: s.getBudget(), EvidenceFormat: disclosure.FileFormat, ReleaseCount: s.ledger.CountReleases()}
	status.IsAuditCurrent = status.Budget != nil && s.auditLog.GetError() == nil
	if err := cmp.Or(s.checkReadiness(), s.view.Load().err); err != nil {
		status.Problem = err.Error()
	}
	if current := s.view.Load().settings; current != nil {
		status.Mode, status.WithdrawnCount = current.GetMode(s.cfg), len(current.Withdrawn)
		status.Floor, status.NoiseVariance = current.GetFloor(s.cfg), current.NoiseVariance
		status.DeniedRequesters = current.Denied
		status.Warnings = current.ListPolicyWarnings(s.cfg)
		if current.IsHistoryInDoubt {
			status.Warnings = append(status.Warnings, control.ErrHistoryInDoubt.Error())
		}
	}
	if s.isOutdated(s.current.Load()) {
		status.Warnings = append(status.Warnings, "the latest withdrawal or setting is not in effect until the site has rebuilt its evidence")
	}
	status.IsEvidenceKnown = errors.Is(s.view.Load().err, versions.ErrNoEvidence)
	if loaded := s.reconciled.Load(); loaded != nil {
		status.ImportedPatientCount, status.IsEvidenceKnown = loaded.PatientCount(), true
	}
	if warnings := s.backupWarnings.Load(); warnings != nil {
		status.Warnings = append(status.Warnings, *warnings...)
	}
	if s.pause.isPending() {
		status.Mode = control.ModePaused
		status.IsPausePending = true
	}
	if cache := s.current.Load(); cache != nil {
		status.EvidenceVersion, status.PatientCount = s.registeredNumber.Load(), cache.version.PatientCount()
		status.WithdrawnCount -= cache.version.CountWithdrawnAliases()
	}
	_, status.AttachedStreamCount, _ = s.streams.countStreams()
	return status
}

// checkReadiness returns nil only while the site answers on every open stream.
func (s *site) checkReadiness() error {
	if s.pause.isPending() {
		return fmt.Errorf("%w: the site is paused until its privacy officer runs `oncopool site enable`; the store does not hold the pause yet", node.ErrNeedsOperator)
	}
	view := s.view.Load()
	if view.settings != nil {
		if view.settings.IsHistoryInDoubt {
			return fmt.Errorf("%w: %w", node.ErrNeedsOperator, control.ErrHistoryInDoubt)
		}
		if mode := view.settings.GetMode(s.cfg); mode != control.ModeEnabled {
			return fmt.Errorf("%w: the site's mode is %q until its privacy officer runs `oncopool site enable`", node.ErrNeedsOperator, mode)
		}
	}
	if cache := s.current.Load(); cache == nil || cache.isPaused {
		return cmp.Or(view.err, errors.New("the newest evidence version is not registered"))
	}
	if err := cmp.Or(s.checkActiveVersion(), s.checkActiveDefinition()); err != nil {
		return err
	}
	if heldAt := s.heldAt.Load(); heldAt != nil && time.Since(*heldAt) > maxReadyHoldDuration {
		return errors.New("the site sends no new packet until it serves the version that an import is storing")
	}
	status, err := s.ledger.GetStatus()
	if err != nil {
		return err
	}
	if err := cmp.Or(status.DiskErr, s.auditLog.GetError()); err != nil {
		return fmt.Errorf("data_dir is not writable: %w", err)
	}
	switch openCount, attachedCount, attachErr := s.streams.countStreams(); {
	case openCount == 0:
		return errNoCoordinator
	case attachedCount == 0 && attachErr != nil && errors.Is(view.err, node.ErrNeedsOperator):
		return fmt.Errorf("no coordinator accepts the site: %w; %w", attachErr, view.err)
	case attachedCount == 0 && attachErr != nil:
		return fmt.Errorf("no coordinator accepts the site: %w", attachErr)
	case attachedCount < openCount && attachErr == nil:
		return fmt.Errorf("%d of %d streams are attached", attachedCount, openCount)
	}
	return nil
}

// getBudget returns nil while the limit or the points spent are unknown.
func (s *site) getBudget() *control.Budget {
	current := s.view.Load().settings
	status, err := s.ledger.GetStatus()
	if current == nil || err != nil {
		return nil
	}
	return control.NewBudget(status, s.ledger.GetTrend(), current.ComputeGrowth(s.cfg))
}

func (s *site) serveBudget(response http.ResponseWriter, _ *http.Request) {
	budget := s.getBudget()
	if budget == nil {
		response.Header().Set("Retry-After", "1")
		http.Error(response, fmt.Sprintf("the points spent are unknown: %v", s.checkReadiness()), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(budget)
}
