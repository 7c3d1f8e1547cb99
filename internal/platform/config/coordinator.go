package config

import (
	"cmp"
	"errors"
	"time"
)

// Coordinator is the configuration file of a coordinator.
type Coordinator struct {
	Node
	// ListenAddress accepts mutual-TLS connections from sites and coordinators.
	ListenAddress string `toml:"listen_address"`
	// APIAddress serves the HTTP API, with TLS unless it is a loopback address
	// and APICertificateFile is empty. It may equal ListenAddress.
	APIAddress string `toml:"api_address"`
	// APICertificateFile and APIKeyFile replace the node's own certificate on
	// the API listener, for clients that trust only public authorities.
	APICertificateFile string `toml:"api_certificate_file,omitempty"`
	APIKeyFile         string `toml:"api_key_file,omitempty"`
	// TokenFile holds the hashes of static bearer tokens.
	TokenFile string `toml:"token_file,omitempty"`
	// ShutdownDelay is how long a stopping coordinator serves on after /readyz fails. The
	// default is 3 s if /readyz was ever requested on APIAddress, and otherwise 0.
	ShutdownDelay *Duration `toml:"shutdown_delay,omitempty"`
	RelayTuning
}

// RelayTuning trades a relay's CPU and bytes for latency. See journal/query-path.md.
type RelayTuning struct {
	// MinRoundInterval is the least time between the writes to a site. The relay lengthens it by itself under load.
	MinRoundInterval Duration `toml:"min_round_interval,omitempty"`
	// SecondPathRate is the network's number of queries a second up to which each site is asked on two paths.
	SecondPathRate *float64 `toml:"second_path_rate,omitempty"`
}

// GetMinRoundInterval returns min_round_interval or its default.
func (t RelayTuning) GetMinRoundInterval() time.Duration {
	return cmp.Or(time.Duration(t.MinRoundInterval), 10*time.Millisecond)
}

// GetSecondPathRate returns second_path_rate or its default, which is three times the peak load.
func (t RelayTuning) GetSecondPathRate() float64 { return *cmp.Or(t.SecondPathRate, new(600.0)) }

// LoadCoordinator reads and validates a coordinator's configuration file.
func LoadCoordinator(path string) (*Coordinator, error) {
	coordinator := &Coordinator{}
	return coordinator, loadFile(path, coordinator)
}

func (c *Coordinator) getPaths() []*string {
	return append(c.Node.getPaths(), &c.APICertificateFile, &c.APIKeyFile, &c.TokenFile)
}

// Validate reports every invalid setting.
func (c *Coordinator) Validate() error {
	problems := []error{
		c.Node.Validate(),
		validateAddress("listen_address", c.ListenAddress),
		validateAddress("api_address", c.APIAddress),
	}
	if (c.APICertificateFile == "") != (c.APIKeyFile == "") {
		problems = append(problems, errors.New("api_certificate_file and api_key_file must be set together"))
	}
	if c.ShutdownDelay != nil && *c.ShutdownDelay < 0 {
		problems = append(problems, errors.New("shutdown_delay must not be negative"))
	}
	if c.MinRoundInterval < 0 || c.GetMinRoundInterval() > 60*time.Millisecond || c.GetSecondPathRate() < 0 {
		problems = append(problems, errors.New("min_round_interval must be from 0 to 60ms, and second_path_rate must not be negative"))
	}
	return errors.Join(problems...)
}
