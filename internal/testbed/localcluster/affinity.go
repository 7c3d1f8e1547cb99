package localcluster

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

// minCoreShare is the least part of its proportional share of the cores that a pinned region must get.
const minCoreShare = 0.8

// assignCores gives each region its own part of cores, for its sites and coordinators. They then wake each other
// without interrupting another core, and find their data in its cache; see journal/capacity.md. It assigns
// nothing if the cores cannot be divided about as the sites are.
func assignCores(processes []*process, cores []int) {
	siteCounts, totalSiteCount := map[string]int{}, 0
	for _, p := range processes {
		if p.Role == manifest.RoleSite {
			siteCounts[p.Region]++
			totalSiteCount++
		}
	}
	coresByRegion := map[string][]int{}
	for index, region := range slices.Sorted(maps.Keys(siteCounts)) {
		// The remainder stays free for the store and the clients.
		coreCount := len(cores) / len(siteCounts)
		assigned := cores[index*coreCount:][:coreCount]
		if float64(len(assigned)*totalSiteCount) < minCoreShare*float64(len(cores)*siteCounts[region]) {
			return
		}
		coresByRegion[region] = assigned
	}
	for _, p := range processes {
		if p.Role != manifest.RoleStore {
			p.cores = coresByRegion[p.Region]
		}
	}
}
