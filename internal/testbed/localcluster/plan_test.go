package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func newSyntheticOptions(siteCount, regionCount int) Options {
	options := NewOptions()
	options.SiteCount, options.RegionCount = siteCount, regionCount
	return options
}

func TestPlanOfTheFullNetwork(t *testing.T) {
	options := newSyntheticOptions(400, 30)
	options.MaxRegionRTT, options.StallProbability, options.OfflineShare = 80*time.Millisecond, 0.01, 0.02
	p := require.Value(newPlan(options, Placement{}))
	if len(p.Nodes) != 465 || len(p.selectOfflineSites()) != 8 {
		t.Fatalf("%d nodes, %d offline", len(p.Nodes), len(p.selectOfflineSites()))
	}
	storeRegions, roundTrips := map[string]bool{}, map[string]map[string]config.Duration{}
	for _, node := range p.Nodes {
		roundTrips[node.Name] = p.buildFaults(&node).RoundTrips
	}
	for _, node := range p.Nodes {
		faults := p.buildFaults(&node)
		if node.Role == manifest.RoleStore {
			storeRegions[node.Region] = true
		}
		if (faults.StallProbability > 0) != (node.Role == manifest.RoleSite) {
			t.Fatalf("%s has the stall probability %v", node.Name, faults.StallProbability)
		}
		if node.Role == manifest.RoleSite {
			own, backup := roundTrips[node.Region+"-c1"][node.Name], roundTrips[p.getBackupRegion(node.Region)+"-c0"][node.Name]
			if time.Duration(own) != 20*time.Millisecond || backup <= own || len(faults.RoundTrips) != 0 {
				t.Fatalf("%s has the round trips %v and %v, and adds %v", node.Name, own, backup, faults.RoundTrips)
			}
			continue
		}
		var longest config.Duration
		for _, roundTrip := range faults.RoundTrips {
			longest = max(longest, roundTrip)
		}
		if time.Duration(longest) != options.MaxRegionRTT || faults.RoundTrips[node.Region+"-c0"] != 0 {
			t.Fatalf("%s has the round trips %v", node.Name, faults.RoundTrips)
		}
	}
	if len(storeRegions) != 5 {
		t.Errorf("store regions = %v", storeRegions)
	}
}

func TestPlanFromCaseFiles(t *testing.T) {
	options := NewOptions()
	options.CasesDir = t.TempDir()
	_, err := newPlan(options, Placement{})
	require.ErrorContains(t, err, "holds 0 files named REGION/SITE.csv")
	addFile := func(path string) {
		path = filepath.Join(options.CasesDir, path)
		_ = os.MkdirAll(filepath.Dir(path), 0o700)
		require.Value(os.Create(path)).Close()
	}
	for _, path := range []string{"north/a.csv", "north/._a.csv", "north/notes.txt", "south/B.CSV"} {
		addFile(path)
	}
	var names []string
	for _, node := range require.Value(newPlan(options, Placement{})).Nodes[4:] {
		names = append(names, node.Name)
	}
	if expected := []string{"store-4", "north-c0", "north-c1", "south-c0", "south-c1", "a", "B"}; !slices.Equal(names, expected) {
		t.Errorf("names = %v; expected %v", names, expected)
	}
	addFile("south/a.csv")
	_, err = newPlan(options, Placement{})
	require.ErrorContains(t, err, `"a" is used in region north and again in region south`)
}

func TestOptionsValidation(t *testing.T) {
	for expected, damage := range map[string]func(*Options){
		"either --cases":        func(o *Options) { o.CasesDir = "cases" },
		"--sites 10001":         func(o *Options) { o.SiteCount = 10001 },
		"--regions 5":           func(o *Options) { o.RegionCount = 5 },
		"--stores 4":            func(o *Options) { o.StoreCount = 4 },
		"--budget -1":           func(o *Options) { o.Budget = -1 },
		"--stall-probability 2": func(o *Options) { o.StallProbability = 2 },
		"--offline-share -0.1":  func(o *Options) { o.OfflineShare = -0.1 },
	} {
		options := newSyntheticOptions(4, 2)
		damage(&options)
		require.ErrorContains(t, options.validate(), expected)
	}
}

func TestPlanForSeveralHostsCanBeMoved(t *testing.T) {
	original, moved := filepath.Join(t.TempDir(), "plan"), filepath.Join(t.TempDir(), "moved")
	options, hosts := newSyntheticOptions(6, 3), []string{"a.invalid", "b.invalid", "c.invalid"}
	require.ErrorContains(t, WritePlan(original, options, Placement{Hosts: hosts}, 16380), "--base-port 16380")
	if err := WritePlan(original, options, Placement{Hosts: hosts}, 10000); err != nil {
		t.Fatal(err)
	}
	require.ErrorContains(t, WritePlan(original, options, Placement{Hosts: hosts}, 10000), "already holds")
	if err := os.Rename(original, moved); err != nil {
		t.Fatal(err)
	}
	p := require.Value(readPlan(moved))
	require.ErrorContains(t, p.checkCompatibility(options.Topology, ""), "must be one of")
	require.ErrorContains(t, p.checkCompatibility(newSyntheticOptions(7, 3).Topology, hosts[0]), "created with --sites 6, not 7")

	processCount := 0
	for _, host := range hosts {
		cluster := &Cluster{directory: moved, plan: p}
		cluster.describe(StartOptions{Host: host})
		processCount += len(cluster.processes)
		coordinator := cluster.listProcesses(manifest.RoleCoordinator)[0]
		settings := require.Value(config.LoadCoordinator(coordinator.ConfigFile))
		require.Value(config.LoadNetwork(settings.NetworkFile))
		if coordinator.APIURL != "https://"+host+settings.APIAddress || settings.DataDir != coordinator.DataDir {
			t.Errorf("%+v does not match %+v", coordinator.Node, settings)
		}
	}
	if processCount != len(p.Nodes) {
		t.Errorf("the hosts run %d of %d nodes", processCount, len(p.Nodes))
	}
}

func TestStoreHostsRunOnlyStoreNodes(t *testing.T) {
	options := newSyntheticOptions(6, 3)
	p := require.Value(newPlan(options, Placement{Hosts: []string{"a.invalid", "b.invalid"}, StoreHosts: []string{"store.invalid"}}))
	for _, node := range p.Nodes {
		if (node.Role == manifest.RoleStore) != (node.Host == "store.invalid") {
			t.Errorf("%s node %s is on host %s", node.Role, node.Name, node.Host)
		}
	}
	if err := p.checkCompatibility(options.Topology, "store.invalid"); err != nil {
		t.Error(err)
	}
}

func TestPortsOfStoppedNodesStayReserved(t *testing.T) {
	first, second := portReservation{}, portReservation{}
	defer first.release()
	defer second.release()
	ports := require.Value(first.allocate(100))
	if second.reserveAll(ports[50:51]) {
		t.Error("a second cluster reserved a port of the first")
	}
	all := append(require.Value(second.allocate(1000)), ports...)
	slices.Sort(all)
	firstEphemeral, lastEphemeral := readEphemeralRange()
	isEphemeral := func(port int) bool { return firstEphemeral <= port && port <= lastEphemeral }
	if len(slices.Compact(all)) != 1100 || all[0] < firstPort || slices.ContainsFunc(all, isEphemeral) {
		t.Errorf("ports overlap or are outside the range: %v", all)
	}
	defer require.Value(listenLoopback(ports[0])).Close()
	if first.reserveAll(ports) {
		t.Error("a port that is in use was reserved")
	}
}
