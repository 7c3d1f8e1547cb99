package localcluster

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestAnyNodeCanHaveAnyHost(t *testing.T) {
	options := NewOptions()
	options.SiteCount, options.RegionCount = 4, 2
	placement := Placement{
		Hosts: []string{"c1", "c2"}, SiteHosts: []string{"s1", "s2"}, ClientHosts: []string{"client"}, Overrides: []string{"r02-*1=own", "r02-c1=last"},
	}
	p := require.Value(newPlan(options, placement))
	for name, expected := range map[string]string{"r01-c1": "c1", "r02-c0": "c2", "r02-c1": "last", "r01-s001": "s1", "r02-s001": "own", "r02-s002": "s2", "store-3": "c2"} {
		if !slices.ContainsFunc(p.Nodes, func(node plannedNode) bool { return node.Name == name && node.Host == expected }) {
			t.Errorf("expected %s on host %s: %+v", name, expected, p.Nodes)
		}
		require.NoError(t, p.checkCompatibility(options.Topology, expected))
	}
	require.NoError(t, p.checkCompatibility(options.Topology, "client"))
	placement.Overrides = []string{"r03-*=own"}
	_, err := newPlan(options, placement)
	require.ErrorContains(t, err, "--assign")
}
