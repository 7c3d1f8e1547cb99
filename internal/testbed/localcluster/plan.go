package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	planFileName          = "plan.json"
	planFormatVersion     = 1
	coordinatorsPerRegion = 2
	loopbackHost          = "127.0.0.1"
)

// plan is what stays the same between runs of a cluster. It holds no path under
// the cluster directory, so the directory can be copied to other hosts.
type plan struct {
	Version int             `json:"version"`
	Options Options         `json:"options"`
	Tokens  manifest.Tokens `json:"tokens"`
	// RequesterTokens has Options.RequesterCount elements.
	RequesterTokens []string `json:"requester_tokens,omitempty"`
	// Hosts is empty for a cluster on loopback.
	Hosts   []string      `json:"hosts,omitempty"`
	Regions []string      `json:"regions"`
	Nodes   []plannedNode `json:"nodes"`
}

type plannedNode struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Region string `json:"region"`
	Host   string `json:"host"`
	// CaseFile is the site's file, relative to the directory of cases.
	CaseFile string `json:"case_file,omitempty"`
	// Ports holds the admin port, then the peer port of a store node or
	// coordinator, then the API port of a coordinator.
	Ports []int `json:"ports"`
}

// Indexes into plannedNode.Ports.
const (
	adminPort = iota
	peerPort
	apiPort
)

func (n *plannedNode) getAddress(portIndex int) string {
	return net.JoinHostPort(n.Host, strconv.Itoa(n.Ports[portIndex]))
}

// newPlan lists the nodes: store nodes, coordinators, then sites. Their ports are 0.
func newPlan(options Options, placement Placement) (*plan, error) {
	sites, err := listSites(options.Topology)
	if err != nil {
		return nil, err
	}
	p := &plan{Version: planFormatVersion, Options: options}
	for _, site := range sites {
		p.Regions = append(p.Regions, site.Region)
	}
	slices.Sort(p.Regions)
	p.Regions = slices.Compact(p.Regions)
	for index := range options.StoreCount {
		p.Nodes = append(p.Nodes, plannedNode{
			Name: fmt.Sprintf("store-%d", index), Role: manifest.RoleStore, Ports: make([]int, peerPort+1),
			Region: p.Regions[index*len(p.Regions)/options.StoreCount],
		})
	}
	for _, region := range p.Regions {
		for index := range coordinatorsPerRegion {
			p.Nodes = append(p.Nodes, plannedNode{
				Name: fmt.Sprintf("%s-c%d", region, index), Role: manifest.RoleCoordinator, Ports: make([]int, apiPort+1),
				Region: region,
			})
		}
	}
	for _, site := range sites {
		site.Role, site.Ports = manifest.RoleSite, make([]int, adminPort+1)
		p.Nodes = append(p.Nodes, site)
	}
	return p, errors.Join(p.validateNames(), p.assignHosts(placement))
}

func (p *plan) validateNames() error {
	// Names are directory names, and some file systems ignore letter case.
	regionByName := map[string]string{}
	for _, node := range p.Nodes {
		if err := errors.Join(config.ValidateName("node name", node.Name), config.ValidateName("region", node.Region)); err != nil {
			return err
		}
		if region, isTaken := regionByName[strings.ToLower(node.Name)]; isTaken {
			return fmt.Errorf("the name %q is used in region %s and again in region %s; node names must be unique", node.Name, region, node.Region)
		}
		regionByName[strings.ToLower(node.Name)] = node.Region
	}
	return nil
}

func newSyntheticNetwork(topology Topology) (*synth.Network, error) {
	return synth.NewNetwork(synth.Options{
		SiteCount: topology.SiteCount, RegionCount: topology.RegionCount, Seed: topology.Seed, MaxCaseCount: topology.MaxCaseCount,
		HasTestResults: topology.HasTestResults, HasDensePanel: topology.HasDensePanel,
	})
}

func listSites(topology Topology) ([]plannedNode, error) {
	var sites []plannedNode
	if topology.CasesDir == "" {
		network, err := newSyntheticNetwork(topology)
		if err != nil {
			return nil, err
		}
		for _, site := range network.Sites {
			sites = append(sites, plannedNode{Name: site.Name, Region: site.Region, CaseFile: filepath.Join(site.Region, site.Name+".csv")})
		}
		return sites, nil
	}
	// Hidden files, such as the ._SITE.csv that macOS archives hold, are not sites.
	paths, err := fs.Glob(os.DirFS(topology.CasesDir), "[^.]*/[^.]*.[cC][sS][vV]")
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 || len(paths) > maxSiteCount {
		return nil, fmt.Errorf("--cases %s holds %d files named REGION/SITE.csv; expected 1 to %d", topology.CasesDir, len(paths), maxSiteCount)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		sites = append(sites, plannedNode{Name: name, Region: filepath.Dir(path), CaseFile: path})
	}
	return sites, nil
}

func (p *plan) listPorts() []int {
	var ports []int
	for _, node := range p.Nodes {
		ports = append(ports, node.Ports...)
	}
	return ports
}

func (p *plan) assignPorts(ports []int) {
	for _, node := range p.Nodes {
		ports = ports[copy(node.Ports, ports):]
	}
}

// getRoundTrip places the regions evenly on a ring, whose opposite points are
// MaxRegionRTT apart. Every region therefore has a peer at the maximum.
func (p *plan) getRoundTrip(fromRegion, toRegion string) time.Duration {
	count := len(p.Regions)
	distance := (slices.Index(p.Regions, fromRegion) - slices.Index(p.Regions, toRegion) + count) % count
	return p.Options.MaxRegionRTT * time.Duration(min(distance, count-distance)) / time.Duration(max(count/2, 1))
}

// getBackupRegion returns the next region on the ring, or "" if there is no other.
func (p *plan) getBackupRegion(region string) string {
	if len(p.Regions) == 1 {
		return ""
	}
	return p.Regions[(slices.Index(p.Regions, region)+1)%len(p.Regions)]
}

func (p *plan) listSites() []plannedNode {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node plannedNode) bool { return node.Role != manifest.RoleSite })
}

// selectOfflineSites draws Options.OfflineShare of the sites from the seed.
func (p *plan) selectOfflineSites() map[string]bool {
	sites := p.listSites()
	order := rand.New(rand.NewPCG(p.Options.Seed, 0)).Perm(len(sites))
	isOffline := map[string]bool{}
	for _, index := range order[:int(math.Round(p.Options.OfflineShare*float64(len(sites))))] {
		isOffline[sites[index].Name] = true
	}
	return isOffline
}

// readPlan returns nil if directory holds no cluster.
func readPlan(directory string) (*plan, error) {
	p := &plan{}
	err := durable.ReadJSON(filepath.Join(directory, planFileName), planFormatVersion, p)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

func (p *plan) write(directory string) error {
	data, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, planFileName), data, 0o600)
}

// ReadOptions returns the options that the cluster in directory last ran with,
// or nil if directory holds no cluster.
func ReadOptions(directory string) (*Options, error) {
	p, err := readPlan(directory)
	if p == nil {
		return nil, err
	}
	return &p.Options, nil
}
