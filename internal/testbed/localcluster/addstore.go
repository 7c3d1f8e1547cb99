package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// NewStore describes a store node that joins an existing cluster.
type NewStore struct {
	Name, Host      string
	Port, AdminPort int
	// ReplacedName is the store node that the cluster's next start omits, or empty.
	ReplacedName string
}

// AddStore does for the cluster in directory what `network add-store` and `enrol` do for a network
// with an authority. It returns the node's configuration file, and does not start the node.
func AddStore(directory string, added NewStore) (configPath string, err error) {
	p, err := readPlan(directory)
	if p == nil {
		return "", errors.Join(fmt.Errorf("%s holds no cluster", directory), err)
	}
	if !slices.Contains(p.Hosts, added.Host) && (len(p.Hosts) > 0 || added.Host != loopbackHost) {
		return "", fmt.Errorf("--host %q is not a host of the cluster", added.Host)
	}
	node := plannedNode{
		Name: added.Name, Role: manifest.RoleStore, Region: p.Regions[len(p.Nodes)%len(p.Regions)], Host: added.Host,
		Ports: []int{adminPort: added.AdminPort, peerPort: added.Port},
	}
	if added.Port == added.AdminPort || slices.ContainsFunc(p.listPorts(), func(port int) bool { return slices.Contains(node.Ports, port) }) {
		return "", fmt.Errorf("--port %d and --admin-port %d must differ from each other and from the cluster's ports", added.Port, added.AdminPort)
	}
	isReplaced := func(other plannedNode) bool {
		return other.Role == manifest.RoleStore && other.Name == added.ReplacedName
	}
	if added.ReplacedName != "" && !slices.ContainsFunc(p.Nodes, isReplaced) {
		return "", fmt.Errorf("--replaces %q is not a store node of the cluster", added.ReplacedName)
	}
	p.Nodes = append(p.Nodes, node)
	root, err := pki.LoadAuthority(filepath.Join(directory, rootKeyFileName))
	if err := errors.Join(err, p.validateNames(), p.buildNetwork().Validate()); err != nil {
		return "", err
	}
	p.Nodes = slices.DeleteFunc(p.Nodes, isReplaced)
	if err := node.issueCredentials(directory, root); err != nil {
		return "", err
	}
	// The marker keeps a resume from initializing the node as a founding member.
	err = errors.Join(p.distributeSharedKeys(directory), p.writeNodeConfig(directory, &node, nil), os.WriteFile(getNodePath(directory, node.Name, initializedFileName), nil, 0o600))
	if err != nil {
		return "", err
	}
	err = config.EditNetwork(filepath.Join(directory, config.NetworkFileName), func(network *config.Network) error {
		network.Stores = append(network.Stores, config.StorePeer{Name: node.Name, Region: node.Region, Address: node.getAddress(peerPort)})
		return nil
	})
	if err != nil {
		return "", err
	}
	return getNodePath(directory, node.Name, configFileName), p.write(directory)
}
