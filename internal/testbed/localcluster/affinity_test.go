package localcluster

import (
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

func TestRegionsGetSeparateCoresOnlyIfTheyDivideEvenly(t *testing.T) {
	for name, test := range map[string]struct {
		siteCounts, cores []int
		expected          string
	}{
		"one core each":           {[]int{3, 3}, []int{4, 7}, "[[4] [7]]"},
		"several cores each":      {[]int{5, 5}, []int{0, 1, 2, 3, 4}, "[[0 1] [2 3]]"},
		"more regions than cores": {[]int{1, 1, 1}, []int{0, 1}, "[[] [] []]"},
		"uneven regions":          {[]int{9, 1}, []int{0, 1}, "[[] []]"},
		"unknown cores":           {[]int{1}, nil, "[[]]"},
	} {
		store := &process{Node: &manifest.Node{Role: manifest.RoleStore, Region: "r0"}}
		processes, coordinators := []*process{store}, map[string]*process{}
		var regions []string
		for index, siteCount := range test.siteCounts {
			region := fmt.Sprint("r", index)
			coordinators[region] = &process{Node: &manifest.Node{Role: manifest.RoleCoordinator, Region: region}}
			processes, regions = append(processes, coordinators[region]), append(regions, region)
			for range siteCount {
				processes = append(processes, &process{Node: &manifest.Node{Role: manifest.RoleSite, Region: region}})
			}
		}
		assignCores(processes, test.cores, nil)
		var actual [][]int
		for _, region := range regions {
			actual = append(actual, coordinators[region].cores)
		}
		if fmt.Sprint(actual) != test.expected || store.cores != nil {
			t.Errorf("%s: regions have cores %v and the store %v, expected %s and none", name, actual, store.cores, test.expected)
		}
		for _, p := range processes[1:] {
			if expected := coordinators[p.Region].cores; fmt.Sprint(p.cores) != fmt.Sprint(expected) {
				t.Errorf("%s: a site of %s has cores %v, expected %v", name, p.Region, p.cores, expected)
			}
		}
	}
}

func TestRegionsShareCoresEvenlyInALargeNetwork(t *testing.T) {
	var cores []int
	for core := range 32 {
		cores = append(cores, core)
	}
	var processes []*process
	for index := range 2000 {
		processes = append(processes, &process{Node: &manifest.Node{Role: manifest.RoleSite, Region: fmt.Sprintf("r%03d", index%100)}})
	}
	entry := &process{Node: &manifest.Node{Role: manifest.RoleCoordinator, Name: "r000-c1", Region: "r000"}}
	if assignCores(append(processes, entry), cores, []string{entry.Name}); entry.cores != nil {
		t.Errorf("the entry is confined to the cores %v", entry.cores)
	}
	regionCounts := make([]int, len(cores))
	for _, p := range processes[:100] {
		if len(p.cores) < 1 || len(p.cores) > 2 {
			t.Fatalf("%s has cores %v, expected 1 or 2", p.Region, p.cores)
		}
		for _, core := range p.cores {
			regionCounts[core]++
		}
	}
	if slices.Min(regionCounts[:24]) < 5 || slices.Max(regionCounts[:24]) > 6 || slices.Max(regionCounts[24:]) > 0 {
		t.Errorf("the regions per core are %v, expected 5 or 6, and none on the last eight", regionCounts)
	}
}
