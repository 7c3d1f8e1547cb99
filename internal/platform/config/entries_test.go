package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func newLargeNetwork(regionCount int) *Network {
	network := &Network{}
	for index := range regionCount {
		name := fmt.Sprint("r", index)
		network.Regions = append(network.Regions, Region{Name: name, Coordinators: []CoordinatorPeer{{Name: name + "-c0"}, {Name: name + "-c1"}}})
	}
	return network
}

func listEntries(network *Network) []string {
	names, entryCount := network.RankEntries()
	return names[:entryCount]
}

func TestEntriesAreCoordinatorsOfTwoRegions(t *testing.T) {
	network := newLargeNetwork(2)
	for _, network.Entries = range [][]string{{"r0-c0", "r0-c1"}, {"r0-c0", "r9-c0"}, {"r0-c0", "r1-c0", "r0-c0"}} {
		if network.validateEntries() == nil {
			t.Errorf("the entries %q are accepted", network.Entries)
		}
	}
	network.Entries = []string{"r0-c0", "r0-c1", "r1-c0"}
	if network.RemoveEntry("r0-c0"); !slices.Equal(listEntries(network), []string{"r0-c1", "r1-c0"}) {
		t.Errorf("the entries are %q after the removal of r0-c0", listEntries(network))
	}
	if network.RemoveEntry("r1-c0"); len(listEntries(network)) > 0 {
		t.Errorf("the entries are %q, expected the default of no tier", listEntries(network))
	}
}

func TestTierStartsAtTheRegionsOfTheStore(t *testing.T) {
	network := newLargeNetwork(40)
	network.Stores = []StorePeer{{Region: "r3"}, {Region: "r17"}, {Region: "r31"}}
	names, _ := network.RankEntries()
	if first := slices.Sorted(slices.Values(names[:3])); len(names) != 80 || !slices.Equal(first, []string{"r17-c1", "r3-c1", "r31-c1"}) {
		t.Errorf("the ranking is %q, expected all 80 coordinators from those of the store's regions", names)
	}
	if network.MaxDirectCoordinators = 80; len(listEntries(network)) > 0 {
		t.Error("max_direct_coordinators does not end the tier")
	}
}

func TestEntriesAreSpreadLikeTheStoreNodesFromVersion6(t *testing.T) {
	const regionCount, groupSize = 100, 20
	network := newLargeNetwork(regionCount)
	for index := range regionCount {
		network.Regions[index].BackupRegion = network.Regions[(index+1)%regionCount].Name
		if index%groupSize == 0 {
			network.Stores = append(network.Stores, StorePeer{Region: network.Regions[index].Name})
		}
	}
	for version, expected := range map[int]string{
		5: "r0-c1 r20-c1 r30-c1 r40-c1 r41-c1 r50-c1 r60-c1 r69-c1 r80-c1 r89-c1",
		6: "r0-c1 r1-c1 r20-c1 r21-c1 r40-c1 r41-c1 r60-c1 r61-c1 r80-c1 r81-c1",
	} {
		network.NetworkVersion = version
		if actual := strings.Join(slices.Sorted(slices.Values(listEntries(network))), " "); actual != expected {
			t.Errorf("the entries of version %d are %q, expected %q", version, actual, expected)
		}
	}
}

func TestAddedCoordinatorsChangeNoEntry(t *testing.T) {
	for _, regionCount := range []int{30, 40} {
		network := newLargeNetwork(regionCount)
		expected := listEntries(network)
		for index := range regionCount {
			region := &network.Regions[index]
			region.Coordinators = append(region.Coordinators, CoordinatorPeer{Name: region.Name + "-c2", IsPending: true})
			network.Regions = append(network.Regions, Region{Name: region.Name + "-new", Coordinators: []CoordinatorPeer{{Name: region.Name + "-new-c0", IsPending: true}}})
		}
		if actual := listEntries(network); !slices.Equal(actual, expected) {
			t.Errorf("with %d regions and pending coordinators the entries are %q, expected %q", regionCount, actual, expected)
		}
		for index := range regionCount {
			network.Regions[index].Coordinators[2].IsPending = false
		}
		if actual := listEntries(network); len(actual) != defaultEntryCount || slices.ContainsFunc(actual, func(name string) bool { return !strings.HasSuffix(name, "-c1") }) {
			t.Errorf("with %d regions and enrolled third coordinators the entries are %q, expected second ones", regionCount, actual)
		}
	}
}
