package config

import "errors"

// Coordinator is the configuration file of a coordinator.
type Coordinator struct {
	Node
	// ListenAddress accepts mutual-TLS connections from sites and coordinators.
	ListenAddress string `toml:"listen_address"`
	// APIAddress serves the HTTP API, with TLS unless it is a loopback address
	// and APICertificateFile is empty.
	APIAddress string `toml:"api_address"`
	// APICertificateFile and APIKeyFile replace the node's own certificate on
	// the API listener, for clients that trust only public authorities.
	APICertificateFile string `toml:"api_certificate_file,omitempty"`
	APIKeyFile         string `toml:"api_key_file,omitempty"`
	// TokenFile holds the hashes of static bearer tokens.
	TokenFile string `toml:"token_file,omitempty"`
}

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
	return errors.Join(problems...)
}
