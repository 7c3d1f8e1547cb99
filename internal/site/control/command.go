package control

import (
	"fmt"
	"strings"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
)

// Command is a request of the site's own operating-system user. A zero field
// changes nothing, so the zero Command only makes the site publish its newest version.
type Command struct {
	// IsReadOnly writes the buffered audit records and returns the status, without
	// contacting the store.
	IsReadOnly bool
	Mode       Mode
	// BudgetLimit sets the limit; ResetBudgetLimit returns to the configured or default one.
	BudgetLimit           *uint64
	ResetBudgetLimit      bool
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
	}
	return nil
}

// HasChanges reports whether the command sets anything.
func (c *Command) HasChanges() bool { return c.DescribeAction() != "" }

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

// ApplyTo makes the command's changes in current. A limit or floor is the officer's
// confirmation, and replaces the retained one.
func (c *Command) ApplyTo(current *Settings, cfg *config.Site) error {
	if c.Mode != "" {
		current.Mode = c.Mode
	}
	if c.BudgetLimit != nil || c.ResetBudgetLimit {
		current.BudgetLimit = c.BudgetLimit
		current.Retained.BudgetLimit, current.Retained.IsDefaultBinding = getConfiguredPolicy(cfg).BudgetLimit, false
	}
	assignIfSet(&current.RequesterSharePercent, c.RequesterSharePercent)
	if c.Floor != nil {
		current.Floor, current.Retained.Floor = *c.Floor, config.MinFloor
	}
	assignIfSet(&current.NoiseVariance, c.NoiseVariance)
	if c.ConfirmWithdrawals || len(current.Withdrawn) == 0 && len(c.Withdrawn) > 0 {
		current.AreWithdrawalsChecked = true
	}
	if current.Withdrawn = mergePseudonyms(current.Withdrawn, c.Withdrawn); len(current.Withdrawn) > MaxWithdrawnCount {
		return fmt.Errorf("%d withdrawn patients exceed the limit of %d", len(current.Withdrawn), MaxWithdrawnCount)
	}
	return nil
}

func assignIfSet[Value any](field, value *Value) {
	if value != nil {
		*field = *value
	}
}
