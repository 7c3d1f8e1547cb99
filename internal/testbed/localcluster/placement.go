package localcluster

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

// Placement assigns nodes to hosts. Its zero value puts every node on loopback.
type Placement struct {
	// Hosts take the regions in turn, so a region's backup region is on the next host.
	Hosts []string
	// SiteHosts take the sites of each region in turn. If it is empty, Hosts do.
	SiteHosts []string
	// StoreHosts take the store nodes in turn. If it is empty, Hosts do.
	StoreHosts []string
	// ClientHosts run no node, and get a manifest for the load generator.
	ClientHosts []string
	// Overrides have the form PATTERN=HOST, with a glob pattern of node names. The last match applies.
	Overrides []string
}

// assignHosts sets the host of every node, and p.Hosts.
func (p *plan) assignHosts(placement Placement) error {
	hostsByRole := map[string][]string{manifest.RoleSite: placement.SiteHosts, manifest.RoleStore: placement.StoreHosts}
	for nodeIndex := range p.Nodes {
		node := &p.Nodes[nodeIndex]
		hosts, hostIndex := hostsByRole[node.Role], slices.Index(p.Regions, node.Region)
		if len(hosts) == 0 {
			hosts = placement.Hosts
		}
		if node.Role == manifest.RoleStore {
			hostIndex = nodeIndex // The store nodes come first.
		}
		node.Host = loopbackHost
		if len(hosts) > 0 {
			node.Host = hosts[hostIndex%len(hosts)]
		}
	}
	p.Hosts = slices.Concat(placement.Hosts, placement.SiteHosts, placement.StoreHosts, placement.ClientHosts)
	for _, override := range placement.Overrides {
		pattern, host, _ := strings.Cut(override, "=")
		matchCount := 0
		for index := range p.Nodes {
			if isMatch, _ := path.Match(pattern, p.Nodes[index].Name); isMatch {
				p.Nodes[index].Host = host
				matchCount++
			}
		}
		if host == "" || matchCount == 0 {
			return fmt.Errorf("--assign %q must have the form PATTERN=HOST, with a pattern that matches a node such as %s", override, p.Nodes[len(p.Nodes)-1].Name)
		}
		if !slices.Contains(p.Hosts, host) {
			p.Hosts = append(p.Hosts, host)
		}
	}
	return nil
}
