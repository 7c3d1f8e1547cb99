package site

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/site/ledger"
)

// A budget gets a warning below this share of its limit, or this many days of use.
const (
	warningPercent  = 20
	warningDayCount = 30
)

// Budget is the body of GET /v1/budget.
type Budget struct {
	Limit uint64 `json:"limit"`
	// Spent includes forfeited blocks, and never decreases.
	Spent uint64 `json:"spent"`
	// Reserved is what Spent becomes if the process crashes.
	Reserved uint64 `json:"reserved"`
	// RequesterLimit is the most that one limited requester can spend.
	RequesterLimit uint64 `json:"requester_limit"`
	// DailyPoints is the mean over the last 30 days, and DaysLeft the forecast at that rate.
	DailyPoints float64  `json:"daily_points"`
	DaysLeft    *float64 `json:"days_left,omitempty"`
	Warning     string   `json:"warning,omitempty"`
}

// Status is the result of a Command. Mode is empty, and Budget is nil, until the
// site has read its settings from the store.
type Status struct {
	Mode Mode `json:"mode"`
	// Problem says why the site is not ready, and is empty if it is.
	Problem string `json:"problem,omitempty"`
	// EvidenceVersion is 0 while the site serves none.
	EvidenceVersion     uint64  `json:"evidence_version"`
	PatientCount        int     `json:"patient_count"`
	WithdrawnCount      int     `json:"withdrawn_count"`
	Floor               int     `json:"floor"`
	NoiseVariance       int32   `json:"noise_variance"`
	AttachedStreamCount int     `json:"attached_stream_count"`
	Budget              *Budget `json:"budget,omitempty"`
	// IsAuditCurrent says that the audit log holds this process's epoch, and so shows whether the disk is old.
	IsAuditCurrent bool `json:"is_audit_current"`
}

func (s *site) getStatus() Status {
	status := Status{Budget: s.getBudget()}
	status.IsAuditCurrent = status.Budget != nil && s.auditLog.GetError() == nil
	if err := cmp.Or(s.checkReadiness(), s.view.Load().err); err != nil {
		status.Problem = err.Error()
	}
	if current := s.view.Load().settings; current != nil {
		status.Mode, status.WithdrawnCount = current.getMode(s.cfg), len(current.Withdrawn)
		status.Floor, status.NoiseVariance = max(s.cfg.Floor, current.Floor), current.NoiseVariance
	}
	if cache := s.current.Load(); cache != nil {
		status.EvidenceVersion, status.PatientCount = cache.version.Number(), cache.version.PatientCount()
	}
	_, status.AttachedStreamCount, _ = s.streams.countStreams()
	return status
}

// checkReadiness returns nil only while the site answers on every open stream.
func (s *site) checkReadiness() error {
	view := s.view.Load()
	if view.settings != nil {
		if mode := view.settings.getMode(s.cfg); mode != ModeEnabled {
			return fmt.Errorf("%w: the site's mode is %q until its privacy officer runs `oncopool site enable`", node.ErrNeedsOperator, mode)
		}
	}
	if s.current.Load() == nil {
		return cmp.Or(view.err, errors.New("no evidence version is registered"))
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
	case attachedCount == 0 && attachErr != nil:
		return fmt.Errorf("no coordinator accepts the site: %w", attachErr)
	case attachedCount < openCount && attachErr == nil:
		return fmt.Errorf("%d of %d streams are attached", attachedCount, openCount)
	}
	return nil
}

// getBudget returns nil while the limit or the points spent are unknown.
func (s *site) getBudget() *Budget {
	if s.view.Load().settings == nil {
		return nil
	}
	status, err := s.ledger.GetStatus()
	if err != nil {
		return nil
	}
	return forecastBudget(status, s.ledger.GetDailyRate())
}

func forecastBudget(status ledger.Status, dailyPoints float64) *Budget {
	budget := &Budget{
		Limit: status.SitePoints, Spent: status.Spent, Reserved: status.Reserved,
		RequesterLimit: status.RequesterPoints, DailyPoints: dailyPoints,
	}
	remaining := float64(budget.Limit - min(budget.Spent, budget.Limit))
	if dailyPoints > 0 {
		budget.DaysLeft = new(remaining / dailyPoints)
	}
	switch {
	case budget.Limit == 0 && budget.Spent == 0: // the default limit before the first import
	case remaining == 0:
		budget.Warning = "the disclosure budget is exhausted"
	case 100*remaining < warningPercent*float64(budget.Limit):
		budget.Warning = fmt.Sprintf("less than %d%% of the disclosure budget remains", warningPercent)
	case remaining < warningDayCount*dailyPoints:
		budget.Warning = fmt.Sprintf("at the recent rate the disclosure budget lasts less than %d days", warningDayCount)
	}
	return budget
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
