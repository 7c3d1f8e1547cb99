package config

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
)

// Network is the file that every node shares. It lists no sites: the roster is
// in the store.
type Network struct {
	Version int    `toml:"version"`
	Name    string `toml:"name"`
	// NetworkVersion is the version whose stored formats the nodes may write. A value below transport.OldestVersion,
	// as in the file of a stopped network of an earlier release, means that version.
	NetworkVersion int `toml:"network_version,omitempty"`
	// AuthorityAddress is where nodes enrol, renew certificates and receive
	// revocations. Empty means that the network has no online authority.
	AuthorityAddress string `toml:"authority_address,omitempty"`
	// An empty file name selects that of DefinitionFileNames if it exists, and otherwise the built-in content.
	TherapiesFile   string `toml:"therapies_file,omitempty"`
	OncoTreeFile    string `toml:"oncotree_file,omitempty"`
	GeneAliasesFile string `toml:"gene_aliases_file,omitempty"`
	// RegimensFile changes the built-in regimen lists.
	RegimensFile string `toml:"regimens_file,omitempty"`
	// DefaultEndpoint applies to a profile without an endpoint. Empty means response.
	DefaultEndpoint profile.Endpoint `toml:"default_endpoint,omitempty"`
	// ConsultationLevel is the therapy level that the page and board lists ask first. Empty means regimen.
	// With class they also propose no after, which saves queries where the sites record no drugs.
	ConsultationLevel string      `toml:"consultation_level,omitempty"`
	Regions           []Region    `toml:"regions,omitempty"`
	Stores            []StorePeer `toml:"stores,omitempty"`

	// MaxDirectCoordinators and Entries replace the defaults of RankEntries.
	MaxDirectCoordinators int      `toml:"max_direct_coordinators,omitempty"`
	Entries               []string `toml:"entries,omitempty"`
	// Forwarders has no effect. The files of earlier releases can have it.
	Forwarders []string `toml:"forwarders,omitempty"`

	OIDCIssuers     []OIDCIssuer    `toml:"oidc_issuers,omitempty"`
	RequesterLimits RequesterLimits `toml:"requester_limits,omitempty"`
	// PublicURL is empty, or the one origin at which browsers sign in. It leads to any of the coordinators.
	PublicURL string `toml:"public_url,omitempty"`

	// Ignored says which settings LoadDistributedNetwork skipped.
	Ignored []string `toml:"-"`
}

// Region is a group of sites and the coordinators that they connect to.
type Region struct {
	Name string `toml:"name"`
	// BackupRegion serves this region's sites while they reach none of its
	// coordinators. It can be empty.
	BackupRegion string            `toml:"backup_region,omitempty"`
	Coordinators []CoordinatorPeer `toml:"coordinators,omitempty"`
}

// CoordinatorPeer tells other nodes and clients how to reach a coordinator.
type CoordinatorPeer struct {
	Name string `toml:"name"`
	// Address is the mutual-TLS HOST:PORT for sites and other coordinators.
	Address string `toml:"address"`
	APIURL  string `toml:"api_url"`
	// IsPending is set until the coordinator enrols. The others do not take its absence for a partition.
	IsPending bool `toml:"pending,omitempty"`
}

// StorePeer tells other nodes how to reach a store node.
type StorePeer struct {
	Name    string `toml:"name"`
	Region  string `toml:"region"`
	Address string `toml:"address"`
}

// LoadNetwork reads and validates a network file.
func LoadNetwork(path string) (*Network, error) {
	network := &Network{}
	if err := loadFile(path, network); err != nil {
		return network, err
	}
	return network, network.findDefinitionFiles(filepath.Dir(path))
}

// EditNetwork applies change to a network file. Paths stay as they are written;
// comments are lost.
func EditNetwork(path string, change func(*Network) error) error {
	network := &Network{}
	if err := decodeFile(path, network); err != nil {
		return err
	}
	if err := change(network); err != nil {
		return err
	}
	return WriteFile(path, network)
}

// FindRegion returns the named region, or nil.
func (n *Network) FindRegion(name string) *Region {
	index := slices.IndexFunc(n.Regions, func(region Region) bool { return region.Name == name })
	if index < 0 {
		return nil
	}
	return &n.Regions[index]
}

// ListStorePeers returns the names and addresses of the store nodes, in file order.
func (n *Network) ListStorePeers() []transport.Peer {
	var peers []transport.Peer
	for _, store := range n.Stores {
		peers = append(peers, transport.Peer{Name: store.Name, Address: store.Address})
	}
	return peers
}

// ListCoordinators returns the coordinators of every region, in file order.
func (n *Network) ListCoordinators() []CoordinatorPeer {
	var coordinators []CoordinatorPeer
	for _, region := range n.Regions {
		coordinators = append(coordinators, region.Coordinators...)
	}
	return coordinators
}

// ListEnrolled returns the region's coordinators that are not pending.
func (r *Region) ListEnrolled() []CoordinatorPeer {
	return slices.DeleteFunc(slices.Clone(r.Coordinators), func(peer CoordinatorPeer) bool { return peer.IsPending })
}

func (n *Network) getPaths() []*string {
	paths := n.getDefinitionPaths()
	for index := range n.OIDCIssuers {
		paths = append(paths, &n.OIDCIssuers[index].ClientSecretFile)
	}
	return paths
}

// Validate reports every invalid setting. A network that is still being set up,
// with nodes missing, is valid; see ValidateComplete.
func (n *Network) Validate() error {
	problems := []error{validateVersion(n.Version), ValidateName("name", n.Name), n.validateIdentity(), n.validateEntries()}
	if n.NetworkVersion < 0 || n.NetworkVersion > transport.NewestVersion {
		problems = append(problems, fmt.Errorf("%w: network_version is %d, and this release supports %d to %d",
			errUnsupportedVersion, n.NetworkVersion, transport.OldestVersion, transport.NewestVersion))
	}
	if parsed, err := url.Parse(n.PublicURL); n.PublicURL != "" && (err != nil || client.CheckURL(n.PublicURL) != nil || strings.TrimSuffix(n.PublicURL, "/") != parsed.Scheme+"://"+parsed.Host) {
		problems = append(problems, fmt.Errorf("public_url %q must be https://HOST[:PORT], without a path", n.PublicURL))
	}
	if n.AuthorityAddress != "" {
		problems = append(problems, validateAddress("authority_address", n.AuthorityAddress))
	}
	if n.DefaultEndpoint != "" && !slices.Contains(profile.Endpoints[:], n.DefaultEndpoint) {
		problems = append(problems, fmt.Errorf("default_endpoint %q must be one of %q", n.DefaultEndpoint, profile.Endpoints))
	}
	if !slices.Contains([]string{"", profile.LevelClass, profile.LevelRegimen}, n.ConsultationLevel) {
		problems = append(problems, fmt.Errorf("consultation_level %q must be class or regimen", n.ConsultationLevel))
	}
	seen := map[[2]string]bool{}
	checkUnique := func(kind, value string) {
		if seen[[2]string{kind, value}] {
			problems = append(problems, fmt.Errorf("%s %q is listed twice", kind, value))
		}
		seen[[2]string{kind, value}] = true
	}
	checkPeer := func(name, address string) {
		problems = append(problems, ValidateName("node name", name), validateAddress("address of "+name, address))
		checkUnique("node name", name)
		checkUnique("address", address)
	}
	for _, region := range n.Regions {
		problems = append(problems, ValidateName("region name", region.Name))
		checkUnique("region", region.Name)
		if backup := region.BackupRegion; backup == region.Name || backup != "" && n.FindRegion(backup) == nil {
			problems = append(problems, fmt.Errorf("backup_region %q of region %q must name another region", backup, region.Name))
		}
		for _, coordinator := range region.Coordinators {
			checkPeer(coordinator.Name, coordinator.Address)
			if parsed, err := url.Parse(coordinator.APIURL); err != nil || parsed.Host == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
				problems = append(problems, fmt.Errorf("api_url %q of %s must be a URL such as https://HOST:PORT", coordinator.APIURL, coordinator.Name))
			}
		}
	}
	for _, store := range n.Stores {
		checkPeer(store.Name, store.Address)
		problems = append(problems, ValidateName("region of "+store.Name, store.Region))
	}
	return errors.Join(problems...)
}

// ValidateComplete checks that the network lists enough nodes to run.
func (n *Network) ValidateComplete() error {
	if len(n.Stores) < 3 {
		return fmt.Errorf("the network lists %d store nodes; it needs 3 or 5", len(n.Stores))
	}
	if len(n.Regions) == 0 {
		return errors.New("the network lists no region; add a coordinator")
	}
	for _, region := range n.Regions {
		if len(region.Coordinators) == 0 {
			return fmt.Errorf("region %q lists no coordinator", region.Name)
		}
	}
	return nil
}
