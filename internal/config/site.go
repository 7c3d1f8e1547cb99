package config

import (
	"errors"
	"fmt"
)

// MinFloor is the lowest number of patients that a site releases a packet for.
const MinFloor = 3

// Site is the configuration file of a hospital's site.
type Site struct {
	Node
	// Floor is the number of matching patients below which the site abstains.
	Floor int `toml:"floor"`
	// BudgetLimit is the cumulative disclosure limit in points. Nil selects the
	// default per imported patient.
	BudgetLimit *int64 `toml:"budget_limit,omitempty"`
	// StartEnabled lets a new site answer without its privacy officer enabling it.
	StartEnabled bool `toml:"start_enabled,omitempty"`
}

// LoadSite reads and validates a site's configuration file.
func LoadSite(path string) (*Site, error) {
	site := &Site{Floor: MinFloor}
	return site, loadFile(path, site)
}

// Validate reports every invalid setting.
func (s *Site) Validate() error {
	problems := []error{s.Node.Validate()}
	if s.Floor < MinFloor {
		problems = append(problems, fmt.Errorf("floor %d must be at least %d", s.Floor, MinFloor))
	}
	if s.BudgetLimit != nil && *s.BudgetLimit < 0 {
		problems = append(problems, fmt.Errorf("budget_limit %d must not be negative", *s.BudgetLimit))
	}
	return errors.Join(problems...)
}
