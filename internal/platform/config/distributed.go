package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"tolvera.example/oncopool/internal/platform/transport"
)

// networkVersion is process-wide because it never falls, and every writer of a stored format needs it.
var networkVersion atomic.Int64

// GetNetworkVersion returns the highest network_version that LoadDistributedNetwork has
// accepted. A process writes a stored format only from the version that introduced it.
func GetNetworkVersion() int { return max(int(networkVersion.Load()), transport.OldestVersion) }

// RaiseNetworkVersion makes GetNetworkVersion return at least version.
func RaiseNetworkVersion(version int) { networkVersion.Store(int64(max(version, GetNetworkVersion()))) }

var errUnsupportedVersion = errors.New("unsupported version")

// IsNodeFault reports whether err, from loading or storing a network file, is due to this node's release or file system.
// The other nodes can then apply the file. Any other error is in the content, which every node refuses.
func IsNodeFault(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	return errors.Is(err, errUnsupportedVersion) || (isPathError || isLinkError) && !errors.Is(err, fs.ErrNotExist)
}

// LoadDistributedNetwork reads a node's copy of the network file, which another release may have written. It skips
// unknown keys and invalid optional settings, and lists them in Ignored. After an error, the result holds what was readable.
func LoadDistributedNetwork(path string) (*Network, error) {
	network := &Network{}
	if err := decodeFile(path, network); errors.Is(err, errUnknownKey) {
		network.Ignored = append(network.Ignored, err.Error())
	} else if err != nil {
		return network, err
	}
	network.removeInvalidSettings()
	if err := errors.Join(resolveAndValidate(path, network), network.findDefinitionFiles(filepath.Dir(path))); err != nil {
		return network, err
	}
	RaiseNetworkVersion(network.NetworkVersion)
	return network, nil
}

// ParseAuthorityAddress returns authority_address from the content of a network file.
func ParseAuthorityAddress(content []byte) (string, error) {
	var network Network
	err := newDecoder(bytes.NewReader(content)).Decode(&network)
	return network.AuthorityAddress, err
}

func (n *Network) removeInvalidSettings() {
	isInvalid := func(setting Network) bool {
		setting.Version, setting.Name = FormatVersion, "network"
		err := setting.Validate()
		if err != nil {
			n.Ignored = append(n.Ignored, err.Error())
		}
		return err != nil
	}
	if isInvalid(Network{DefaultEndpoint: n.DefaultEndpoint}) {
		n.DefaultEndpoint = ""
	}
	if isInvalid(Network{ConsultationLevel: n.ConsultationLevel}) {
		n.ConsultationLevel = ""
	}
	if isInvalid(Network{RequesterLimits: n.RequesterLimits}) {
		n.RequesterLimits = RequesterLimits{}
	}
	if isInvalid(Network{PublicURL: n.PublicURL}) {
		n.PublicURL = ""
	}
	if n.validateIdentity() != nil {
		listed := n.OIDCIssuers
		n.OIDCIssuers = nil
		for _, issuer := range listed {
			if extended := append(slices.Clip(n.OIDCIssuers), issuer); !isInvalid(Network{OIDCIssuers: extended}) {
				n.OIDCIssuers = extended
			}
		}
	}
}

// LoadNodeNetwork is LoadDistributedNetwork that also checks that the node with identity can start with the files.
func LoadNodeNetwork(path string, identity transport.Identity) (*Network, error) {
	network, err := LoadDistributedNetwork(path)
	if err != nil {
		return network, err
	}
	if err := network.ValidateComplete(); err != nil {
		return network, fmt.Errorf("%s: %w", path, err)
	}
	if identity.Role != transport.RoleStore && network.FindRegion(identity.Region) == nil {
		return network, fmt.Errorf("region %q is not listed in %s", identity.Region, path)
	}
	_, err = network.Definition()
	return network, err
}
