package control

import (
	"fmt"

	"tolvera.example/oncopool/internal/platform/config"
)

// RetainedPolicy is the strictest floor and budget_limit that the configuration file has had since the
// officer last set each by command. It keeps a lost, outdated or edited file from weakening the policy.
type RetainedPolicy struct {
	// Floor is 0 in settings from a release that retained nothing.
	Floor       int
	BudgetLimit *uint64
}

// RetainPolicy tightens s.Retained to the policy of cfg.
func (s *Settings) RetainPolicy(cfg *config.Site) {
	s.Retained = s.Retained.selectStricter(getConfiguredPolicy(cfg))
}

func getConfiguredPolicy(cfg *config.Site) RetainedPolicy {
	policy := RetainedPolicy{Floor: cfg.Floor}
	if cfg.BudgetLimit != nil {
		policy.BudgetLimit = new(uint64(*cfg.BudgetLimit))
	}
	return policy
}

func (p RetainedPolicy) selectStricter(other RetainedPolicy) RetainedPolicy {
	p.Floor = max(p.Floor, other.Floor)
	if other.hasLowerLimit(p) {
		p.BudgetLimit = other.BudgetLimit
	}
	return p
}

// hasLowerLimit ranks the default limit above every number, because it grows with each import.
func (p RetainedPolicy) hasLowerLimit(other RetainedPolicy) bool {
	return p.BudgetLimit != nil && (other.BudgetLimit == nil || *p.BudgetLimit < *other.BudgetLimit)
}

// GetFloor returns the floor in effect.
func (s *Settings) GetFloor(cfg *config.Site) int { return max(cfg.Floor, s.Floor, s.Retained.Floor) }

// GetBudgetLimit returns the limit in effect, or nil if it is the default per patient.
func (s *Settings) GetBudgetLimit(cfg *config.Site) *uint64 {
	if s.BudgetLimit != nil {
		return s.BudgetLimit
	}
	return s.Retained.selectStricter(getConfiguredPolicy(cfg)).BudgetLimit
}

// ListPolicyWarnings names each value of cfg that is ignored because it would
// weaken the policy, and the command that confirms it.
func (s *Settings) ListPolicyWarnings(cfg *config.Site) (warnings []string) {
	if s.Retained.Floor > max(cfg.Floor, s.Floor) {
		warnings = append(warnings, fmt.Sprintf("The earlier floor = %d stays in effect, although the configuration has %d; `oncopool site floor %[2]d` confirms the lower one.",
			s.Retained.Floor, cfg.Floor))
	}
	if s.BudgetLimit == nil && s.Retained.hasLowerLimit(getConfiguredPolicy(cfg)) {
		warnings = append(warnings, fmt.Sprintf("The earlier budget_limit = %d stays in effect, although the configuration has a higher one or none; "+
			"`oncopool site budget --limit default` confirms that.", *s.Retained.BudgetLimit))
	}
	return warnings
}
