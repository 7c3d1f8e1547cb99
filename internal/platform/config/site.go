package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"tolvera.example/oncopool/internal/platform/durable"
)

// MinFloor is the lowest number of patients that a site releases a packet for.
const MinFloor = 3

// SecretFileName is the name of a generated SecretFile in the credentials directory.
const SecretFileName = "secret"

const secretSize = 32

// Site is the configuration file of a hospital's site.
type Site struct {
	Node
	// Floor is the number of matching patients below which the site abstains.
	Floor int `toml:"floor"`
	// BudgetLimit is the cumulative disclosure limit in points. Nil selects the
	// default per imported patient.
	BudgetLimit *int64 `toml:"budget_limit,omitempty"`
	// SecretFile holds 32 random bytes that key release ids and patient hashes.
	// It is created with the credentials and never changes.
	SecretFile string `toml:"secret_file"`
	// StartEnabled lets a new site answer without its privacy officer enabling it, which saves a command for each site.
	// It is off because the catalog would leave the hospital unreviewed. Turn it on only for synthetic data (journal/caveats.md).
	StartEnabled bool `toml:"start_enabled,omitempty"`
	// EnrolledAt is when `oncopool enrol` created the file with the default policy. The first release did not record it.
	EnrolledAt *time.Time `toml:"enrolled_at,omitempty"`
	// OfficerPage is nil for a site that serves no page. The page lets a privacy officer work without a shell. It is off because it opens
	// a listener at the site and needs the hospital's sign-in provider. Set it once that provider has a client for it (journal/officer-page.md).
	OfficerPage *OfficerPage `toml:"officer_page,omitempty"`
}

// LoadSite reads and validates a site's configuration file.
func LoadSite(path string) (*Site, error) {
	site := &Site{Floor: MinFloor}
	return site, loadFile(path, site)
}

// Validate reports every invalid setting.
func (s *Site) Validate() error {
	problems := []error{s.Node.Validate(), requireValue("secret_file", s.SecretFile)}
	if s.Floor < MinFloor {
		problems = append(problems, fmt.Errorf("floor %d must be at least %d", s.Floor, MinFloor))
	}
	if s.BudgetLimit != nil && *s.BudgetLimit < 0 {
		problems = append(problems, fmt.Errorf("budget_limit %d must not be negative", *s.BudgetLimit))
	}
	if s.OfficerPage != nil {
		problems = append(problems, s.OfficerPage.validate())
	}
	return errors.Join(problems...)
}

func (s *Site) getPaths() []*string {
	paths := append(s.Node.getPaths(), &s.SecretFile)
	if page := s.OfficerPage; page != nil {
		paths = append(paths, &page.CertificateFile, &page.KeyFile, &page.ClientSecretFile)
	}
	return paths
}

// CreateSecret writes a new SecretFile, unless the file exists.
func (s *Site) CreateSecret() error {
	if _, err := os.Stat(s.SecretFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	secret := make([]byte, secretSize)
	rand.Read(secret)
	return durable.WriteFile(s.SecretFile, secret, 0o600)
}

// ReadSecret returns the content of SecretFile.
func (s *Site) ReadSecret() ([]byte, error) {
	secret, err := os.ReadFile(s.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("secret_file: %w", err)
	}
	if len(secret) != secretSize {
		return nil, fmt.Errorf("secret_file %s has %d bytes; expected %d", s.SecretFile, len(secret), secretSize)
	}
	return secret, nil
}
