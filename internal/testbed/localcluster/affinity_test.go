package localcluster

import (
	"fmt"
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
		assignCores(processes, test.cores)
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
