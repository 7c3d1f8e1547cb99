package site

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
)

const commandAttemptCount = 3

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
}

func (s *site) executeCommand(ctx context.Context, command *Command) error {
	if command.IsReadOnly {
		_ = s.auditLog.Flush() // the status reports a failure
		return nil
	}
	if err := command.validate(s.cfg); err != nil {
		return err
	}
	// Otherwise the next import would publish a catalog that nobody has reviewed.
	if command.Mode == ModeEnabled {
		if head, err := s.versions.readHead(); err == nil && head.getName().Number == 0 {
			return fmt.Errorf("%w, and review `oncopool site catalog` before you enable it", errNoEvidence)
		}
	}
	var change func(*settings) error
	if action := command.describeAction(); action != "" {
		// The log records the attempt. A full disk must not prevent a pause.
		if err := s.auditLog.RecordAction(time.Now(), action); err != nil {
			s.logger.Error("the audit log did not record an officer's action", "action", action, "error", err)
		}
		change = command.applyTo
	}
	var err error
	for range commandAttemptCount {
		if err = s.reconcile(ctx, change); err == nil {
			if command.Mode == ModeEnabled {
				s.streams.waitForAttachment(ctx)
			}
			return nil
		}
	}
	s.requestReconcile()
	return err
}

func (c *Command) validate(cfg *config.Site) error {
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
func (c *Command) HasChanges() bool { return c.describeAction() != "" }

// describeAction returns the audit log's text for the changes, or "" if there are none.
func (c *Command) describeAction() string {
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
	return strings.Join(changes, "; ")
}

func (c *Command) applyTo(current *settings) error {
	if c.Mode != "" {
		current.Mode = c.Mode
	}
	if c.BudgetLimit != nil || c.ResetBudgetLimit {
		current.BudgetLimit = c.BudgetLimit
	}
	assignIfSet(&current.RequesterSharePercent, c.RequesterSharePercent)
	assignIfSet(&current.Floor, c.Floor)
	assignIfSet(&current.NoiseVariance, c.NoiseVariance)
	if current.Withdrawn = mergePseudonyms(current.Withdrawn, c.Withdrawn); len(current.Withdrawn) > maxWithdrawnCount {
		return fmt.Errorf("%d withdrawn patients exceed the limit of %d", len(current.Withdrawn), maxWithdrawnCount)
	}
	return nil
}

func assignIfSet[Value any](field, value *Value) {
	if value != nil {
		*field = *value
	}
}
