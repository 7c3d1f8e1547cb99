package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
)

// ErrHistoryInDoubt describes Settings.IsHistoryInDoubt.
var ErrHistoryInDoubt = errors.New("the site is paused, because its disk and the network's store have both gone back in time, and neither has what happened afterwards. " +
	"Repeat the imports, withdrawals, denials and other changes since the site's backup; set a limit that allows for the points spent since then " +
	"with `oncopool site budget --limit`; and then run `oncopool site enable`")

// Command is a request of the site's own operating-system user. A zero field
// changes nothing, so the zero Command only makes the site publish its newest version.
type Command struct {
	// IsReadOnly writes the buffered audit records and returns the status, without
	// contacting the store.
	IsReadOnly bool
	Mode       Mode
	// BudgetLimit sets the limit; ResetBudgetLimit returns to the configured or default one. Both remove all earlier allowances.
	BudgetLimit      *uint64
	ResetBudgetLimit bool
	// YearlyAllowance sets Allowance.YearlyPoints.
	YearlyAllowance *uint64
	// ConfirmGrowth sets Settings.IsGrowthConfirmed.
	ConfirmGrowth bool
	// Denied and Allowed are added to and removed from Settings.Denied.
	Denied, Allowed       []string
	RequesterSharePercent *uint64
	Floor                 *int
	NoiseVariance         *int32
	// Withdrawn holds pseudonyms; see Withdraw.
	Withdrawn []uint64
	// ConfirmWithdrawals sets Settings.AreWithdrawalsChecked.
	ConfirmWithdrawals bool
	// HoldAtReleaseCount is the argument of ledger.HoldReleases. With it, the other fields are ignored.
	HoldAtReleaseCount *int
	// HoldFor accompanies it, and becomes Settings.HeldFor.
	HoldFor VersionName
	// Preload names an evidence file that an import has written but not committed. The site loads it and builds its
	// catalog, and publishes nothing. Send it with IsReadOnly, because an earlier release ignores it.
	Preload *VersionName
	// RunnerVersion is the sender's release if it runs the site's tasks (OfferRunner). SendCommand sets it.
	RunnerVersion string
	// Actor names the sender in the audit log. SendCommand sets it.
	Actor string
}

// Validate checks the range of each field that is set.
func (c *Command) Validate(cfg *config.Site) error {
	switch {
	case c.Mode != "" && c.Mode != ModeEnabled && c.Mode != ModePaused && c.Mode != ModeLeft:
		return fmt.Errorf("mode %q is unknown", c.Mode)
	case c.RequesterSharePercent != nil && (*c.RequesterSharePercent < 1 || *c.RequesterSharePercent > 100):
		return fmt.Errorf("requester share %d%% is outside 1 to 100", *c.RequesterSharePercent)
	case c.Floor != nil && *c.Floor < cfg.Floor:
		return fmt.Errorf("floor %d is below the configured floor of %d", *c.Floor, cfg.Floor)
	case c.NoiseVariance != nil && (*c.NoiseVariance < 0 || *c.NoiseVariance > evidence.MaxNoiseVariance):
		return fmt.Errorf("noise variance %d is outside 0 to %d", *c.NoiseVariance, evidence.MaxNoiseVariance)
	case c.YearlyAllowance != nil && *c.YearlyAllowance > maxYearlyPoints:
		return fmt.Errorf("yearly allowance %d is outside 0 to %d", *c.YearlyAllowance, maxYearlyPoints)
	}
	return validateDenials(c.Denied, c.Allowed)
}

// HasChanges reports whether the command sets anything.
func (c *Command) HasChanges() bool { return c.DescribeAction() != "" }

// hasFieldsUnknownToEarlierRelease reports whether the command sets a field that a process which reports no Budget.Growth ignores.
func (c *Command) hasFieldsUnknownToEarlierRelease() bool {
	return c.YearlyAllowance != nil || len(c.Denied)+len(c.Allowed) > 0
}

// IsOnlyPause reports whether the command pauses the site and sets nothing else.
func (c *Command) IsOnlyPause() bool {
	rest := *c
	rest.Mode = ""
	return c.Mode == ModePaused && !rest.HasChanges()
}

// DescribeAction returns the audit log's text for the changes, or "" if there are none.
func (c *Command) DescribeAction() string {
	var changes []string
	addChange := func(format string, value any) { changes = append(changes, fmt.Sprintf(format, value)) }
	if c.Mode != "" {
		addChange("mode %s", c.Mode)
	}
	if c.ResetBudgetLimit {
		addChange("budget limit %s", "default")
	}
	if c.BudgetLimit != nil {
		addChange("budget limit %d", *c.BudgetLimit)
	}
	if c.YearlyAllowance != nil {
		addChange("yearly allowance %d", *c.YearlyAllowance)
	}
	if c.ConfirmGrowth {
		addChange("growth of the limit %s", "confirmed")
	}
	for _, requester := range c.Denied {
		addChange("requester denied %s", requester)
	}
	for _, requester := range c.Allowed {
		addChange("requester allowed %s", requester)
	}
	if c.RequesterSharePercent != nil {
		addChange("requester share %d%%", *c.RequesterSharePercent)
	}
	if c.Floor != nil {
		addChange("floor %d", *c.Floor)
	}
	if c.NoiseVariance != nil {
		addChange("noise variance %d", *c.NoiseVariance)
	}
	if len(c.Withdrawn) > 0 {
		addChange("withdrawn patients %d", len(c.Withdrawn))
	}
	if c.ConfirmWithdrawals {
		addChange("withdrawals %s", "confirmed as complete")
	}
	return strings.Join(changes, "; ")
}

// DescribeActionAt is DescribeAction with the changes that the command implies for current, which is nil while the settings are unknown.
func (c *Command) DescribeActionAt(current *Settings) string {
	if (c.BudgetLimit != nil || c.ResetBudgetLimit) && (current == nil || current.Allowance.SumPoints() > 0) {
		return c.DescribeAction() + "; earlier yearly allowances ended"
	}
	return c.DescribeAction()
}

// ApplyTo makes the command's changes in current. A limit or floor is the officer's
// confirmation, and replaces the retained one.
func (c *Command) ApplyTo(current *Settings, cfg *config.Site) error {
	if c.Mode != "" {
		current.Mode = c.Mode
	}
	if c.BudgetLimit != nil || c.ResetBudgetLimit {
		current.BudgetLimit = c.BudgetLimit
		current.Retained.BudgetLimit, current.Retained.IsDefaultBinding = getConfiguredPolicy(cfg).BudgetLimit, false
		current.Allowance.YearlyPoints, current.Allowance.PastPoints = 0, 0
		current.IsHistoryInDoubt = false
	}
	if c.Mode == ModeEnabled && current.IsHistoryInDoubt {
		return ErrHistoryInDoubt
	}
	assignIfSet(&current.Allowance.YearlyPoints, c.YearlyAllowance)
	current.IsGrowthConfirmed = current.IsGrowthConfirmed || c.ConfirmGrowth || c.ResetBudgetLimit
	current.Denied = current.Denied.update(c.Denied, c.Allowed)
	if len(current.Denied) > maxDeniedCount {
		return fmt.Errorf("%d denied requesters exceed the limit of %d; deny a whole hospital instead", len(current.Denied), maxDeniedCount)
	}
	if index := slices.IndexFunc(c.Allowed, current.Denied.Contains); index >= 0 {
		return fmt.Errorf("requester %q is denied through its hospital or token; allow that entry of `oncopool site status`", c.Allowed[index])
	}
	assignIfSet(&current.RequesterSharePercent, c.RequesterSharePercent)
	if c.Floor != nil {
		current.Floor, current.Retained.Floor = *c.Floor, config.MinFloor
	}
	assignIfSet(&current.NoiseVariance, c.NoiseVariance)
	if c.ConfirmWithdrawals || len(current.Withdrawn) == 0 && len(c.Withdrawn) > 0 {
		current.AreWithdrawalsChecked = true
	}
	current.Withdrawn = mergePseudonyms(current.Withdrawn, c.Withdrawn)
	if len(current.Withdrawn) > MaxWithdrawnCount {
		return fmt.Errorf("%d withdrawn patients exceed the limit of %d", len(current.Withdrawn), MaxWithdrawnCount)
	}
	return nil
}

func assignIfSet[Value any](field, value *Value) {
	if value != nil {
		*field = *value
	}
}
