package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net/url"
)

// Node holds the settings that every role shares.
type Node struct {
	Version int `toml:"version"`
	// Name and Region must equal those in the node's certificate.
	Name           string `toml:"name"`
	Region         string `toml:"region"`
	NetworkFile    string `toml:"network_file"`
	CredentialsDir string `toml:"credentials_dir"`
	DataDir        string `toml:"data_dir"`
	// AdminAddress serves /healthz, /readyz and /metrics over plain HTTP.
	AdminAddress string     `toml:"admin_address"`
	LogLevel     slog.Level `toml:"log_level,omitempty"`
	// MaxProcs sets GOMAXPROCS, and GCPercent sets GOGC. Zero keeps the Go
	// runtime's default.
	MaxProcs  int `toml:"max_procs,omitempty"`
	GCPercent int `toml:"gc_percent,omitempty"`
	// ProxyURL names an HTTP proxy that carries outbound connections by CONNECT.
	ProxyURL string  `toml:"proxy_url,omitempty"`
	Faults   *Faults `toml:"faults,omitempty"`
}

// Faults describes injected delays. A node refuses to start with this table
// unless it is given --allow-faults.
type Faults struct {
	// StallProbability is the chance that a reply is delayed by StallDuration.
	StallProbability float64  `toml:"stall_probability,omitempty"`
	StallDuration    Duration `toml:"stall_duration,omitempty"`
	// RoundTrips is the delay added to dialed connections and to sites' streams, by the peer's name.
	RoundTrips map[string]Duration `toml:"round_trips,omitempty"`
	// ReleaseTraceFile is the absolute path at which a coordinator lists the packets that it receives.
	ReleaseTraceFile string `toml:"release_trace_file,omitempty"`
}

func (n *Node) getPaths() []*string {
	return []*string{&n.NetworkFile, &n.CredentialsDir, &n.DataDir}
}

// Validate reports every invalid shared setting.
func (n *Node) Validate() error {
	problems := []error{
		validateVersion(n.Version),
		ValidateName("name", n.Name),
		ValidateName("region", n.Region),
		requireValue("network_file", n.NetworkFile),
		requireValue("credentials_dir", n.CredentialsDir),
		requireValue("data_dir", n.DataDir),
		validateAddress("admin_address", n.AdminAddress),
	}
	if n.ProxyURL != "" {
		_, err := ParseProxyURL(n.ProxyURL)
		problems = append(problems, err)
	}
	if n.MaxProcs < 0 || n.GCPercent < 0 {
		problems = append(problems, fmt.Errorf("max_procs %d and gc_percent %d must not be negative", n.MaxProcs, n.GCPercent))
	}
	if n.Faults != nil && !(n.Faults.StallProbability >= 0 && n.Faults.StallProbability <= 1) {
		problems = append(problems, fmt.Errorf("faults.stall_probability %v must be between 0 and 1", n.Faults.StallProbability))
	}
	return errors.Join(problems...)
}

// ParseProxyURL parses the URL of an HTTP proxy. The error omits the value,
// which can hold a password.
func ParseProxyURL(proxyURL string) (*url.URL, error) {
	parsed, err := url.Parse(proxyURL)
	if err != nil || parsed.Scheme != "http" || parsed.Port() == "" {
		return nil, errors.New("the proxy URL must have the form http://[USER:PASSWORD@]HOST:PORT, with punctuation in USER and PASSWORD percent-encoded")
	}
	return parsed, nil
}
