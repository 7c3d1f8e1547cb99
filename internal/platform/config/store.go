package config

import "errors"

// Store is the configuration file of a store node.
type Store struct {
	Node
	// ListenAddress accepts mutual-TLS connections from coordinators, operators
	// and the other store nodes.
	ListenAddress string `toml:"listen_address"`
	// CacheMiB is the size of the database's block cache. The key filter takes an eighth more. Zero selects 256.
	CacheMiB uint32 `toml:"cache_mib,omitempty"`
}

// LoadStore reads and validates a store node's configuration file.
func LoadStore(path string) (*Store, error) {
	store := &Store{}
	return store, loadFile(path, store)
}

// Validate reports every invalid setting.
func (s *Store) Validate() error {
	return errors.Join(s.Node.Validate(), validateAddress("listen_address", s.ListenAddress))
}
