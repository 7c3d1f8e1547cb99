package node

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"sync"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// networkWatchers passes each valid change of the network file to the role.
type networkWatchers struct {
	mutex sync.Mutex
	// changed is nil until the first change.
	changed   *config.Network
	callbacks []func(*config.Network)
}

// WatchNetwork calls apply with each network file that replaces r.Network. The calls do not overlap.
func (r *Runtime) WatchNetwork(apply func(*config.Network)) {
	if r.watchers == nil {
		return
	}
	r.watchers.mutex.Lock()
	defer r.watchers.mutex.Unlock()
	r.watchers.callbacks = append(r.watchers.callbacks, apply)
	if r.watchers.changed != nil {
		apply(r.watchers.changed)
	}
}

// loadNetwork asks the authority for new files if the node cannot start with those that it has.
func loadNetwork(path string, dial transport.DialFunc, credentials *pki.Credentials) (*config.Network, error) {
	network, err := config.LoadNodeNetwork(path, credentials.Identity())
	if err == nil || network.AuthorityAddress == "" {
		return network, err
	}
	client := authority.NewClient(network.AuthorityAddress, dial, credentials)
	defer client.Close()
	updateErr := authority.ErrMovePending
	for errors.Is(updateErr, authority.ErrMovePending) {
		_, updateErr = client.Update(context.Background(), filepath.Dir(path))
	}
	if updateErr != nil {
		return nil, errors.Join(err, updateErr)
	}
	return config.LoadNodeNetwork(path, credentials.Identity())
}

// reloadNetwork applies the network file if it has changed. An invalid one leaves the settings as they are.
func (m *maintainer) reloadNetwork() {
	content, _ := os.ReadFile(m.networkFile) // LoadNodeNetwork reports the error
	if bytes.Equal(content, m.networkContent) {
		return
	}
	m.networkContent = content
	identity := m.Credentials.Identity()
	network, err := config.LoadNodeNetwork(m.networkFile, identity)
	if err != nil {
		m.Logger.Error("the network file is invalid; the earlier settings stay in use", "error", err)
		return
	}
	if len(network.Ignored) > 0 {
		m.Logger.Warn("settings of the network file are ignored", "causes", network.Ignored)
	}
	m.watchers.mutex.Lock()
	defer m.watchers.mutex.Unlock()
	if m.watchers.changed == nil && reflect.DeepEqual(network, m.Network) {
		return
	}
	m.watchers.changed = network
	for _, apply := range m.watchers.callbacks {
		apply(network)
	}
	m.Logger.Info("the network file is applied", "network_version", config.GetNetworkVersion())
}
