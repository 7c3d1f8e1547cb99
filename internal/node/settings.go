package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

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
	// outdatedErr is nil, or says why the node cannot apply the current file.
	outdatedErr atomic.Pointer[error]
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

// CheckSettings returns an error while the node cannot apply a network file that the other nodes use. It must then decide nothing.
func (r *Runtime) CheckSettings() error {
	if r.watchers == nil {
		return nil
	}
	if err := r.watchers.outdatedErr.Load(); err != nil {
		return *err
	}
	return nil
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

// followNetwork applies the network file, and reports whether that has just begun to fail and is due again soon.
// A second failure in a row sets the result of CheckSettings.
func (m *maintainer) followNetwork() (shouldRetry bool) {
	err := m.reloadNetwork()
	if m.client != nil {
		sentContent, storeErr := m.client.GetNetworkFile()
		err = errors.Join(err, m.pending.update(sentContent, storeErr, m.networkContent))
	}
	isRepeated := m.hasNetworkFailed
	m.hasNetworkFailed = err != nil
	if err == nil {
		m.watchers.outdatedErr.Store(nil)
	} else if isRepeated {
		m.markOutdated(err)
	}
	return err != nil && !isRepeated
}

// markOutdated makes CheckSettings fail with cause.
func (r *Runtime) markOutdated(cause error) {
	if r.watchers.outdatedErr.Swap(new(fmt.Errorf("this node cannot apply the current network file: %w", cause))) == nil {
		r.Logger.Error("the node is not ready, because it cannot apply the current network file", "error", cause)
	}
}

// reloadNetwork applies the network file if it has changed. An invalid one leaves the settings as they are, and is no error.
func (m *maintainer) reloadNetwork() error {
	content, err := os.ReadFile(m.networkFile)
	if config.IsNodeFault(err) {
		return err
	}
	if bytes.Equal(content, m.networkContent) {
		return nil
	}
	network, err := config.LoadNodeNetwork(m.networkFile, m.Credentials.Identity())
	if config.IsNodeFault(err) {
		return err
	}
	m.networkContent = content
	if err != nil {
		m.Logger.Error("the network file is invalid; the earlier settings stay in use", "error", err)
		return nil
	}
	if len(network.Ignored) > 0 {
		m.Logger.Warn("settings of the network file are ignored", "causes", network.Ignored)
	}
	m.watchers.mutex.Lock()
	defer m.watchers.mutex.Unlock()
	if m.watchers.changed == nil && reflect.DeepEqual(network, m.Network) {
		return nil
	}
	m.watchers.changed = network
	for _, apply := range m.watchers.callbacks {
		apply(network)
	}
	m.Logger.Info("the network file is applied", "network_version", config.GetNetworkVersion())
	return nil
}

// checkProtocol refuses a peer whose release cannot read what a network of networkVersion stores and sends.
func checkProtocol(peerName, protocol string, networkVersion int) error {
	if !slices.Contains(transport.ListProtocols(networkVersion), protocol) {
		return fmt.Errorf("%s speaks only %s, and the network has version %d; upgrade it", peerName, protocol, networkVersion)
	}
	return nil
}
