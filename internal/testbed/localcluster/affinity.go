package localcluster

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

const (
	// minCoreShare is the least part of its proportional share of the cores that a pinned region must get.
	minCoreShare = 0.8
	// Where regions share cores, one in unassignedCoreInterval stays free for the entries, the store and the clients.
	unassignedCoreInterval = 4
	minSharedCoreCount     = 16
)

// assignCores confines each region's sites and coordinators to a part of cores. They then wake each other
// without interrupting another core, and find their data in its cache; see journal/capacity.md.
// The entries of a tier work for the whole network, so they are not confined.
func assignCores(processes []*process, cores []int, entryNames []string) {
	siteCounts, totalSiteCount := map[string]int{}, 0
	for _, p := range processes {
		if p.Role == manifest.RoleSite {
			siteCounts[p.Region]++
			totalSiteCount++
		}
	}
	assign := divideCores
	if len(siteCounts) > len(cores) && len(cores) >= minSharedCoreCount {
		assign = shareCores
	}
	coresByRegion := assign(siteCounts, totalSiteCount, cores)
	for _, p := range processes {
		if p.Role != manifest.RoleStore && !slices.Contains(entryNames, p.Name) {
			p.cores = coresByRegion[p.Region]
		}
	}
}

// divideCores gives each region its own cores. It returns nil if they cannot be divided about as the sites are.
func divideCores(siteCounts map[string]int, totalSiteCount int, cores []int) map[string][]int {
	coresByRegion := map[string][]int{}
	for index, region := range slices.Sorted(maps.Keys(siteCounts)) {
		// The remainder stays free for the store and the clients.
		coreCount := len(cores) / len(siteCounts)
		assigned := cores[index*coreCount:][:coreCount]
		if float64(len(assigned)*totalSiteCount) < minCoreShare*float64(len(cores)*siteCounts[region]) {
			return nil
		}
		coresByRegion[region] = assigned
	}
	return coresByRegion
}

// shareCores distributes the sites evenly over the cores, in the order of their regions. A region gets
// each core that holds one of its sites, so those on two cores let the kernel balance neighbouring cores.
func shareCores(siteCounts map[string]int, totalSiteCount int, cores []int) map[string][]int {
	coreCount := len(cores) - len(cores)/unassignedCoreInterval
	coresByRegion, siteIndex := map[string][]int{}, 0
	for _, region := range slices.Sorted(maps.Keys(siteCounts)) {
		firstCore := siteIndex * coreCount / totalSiteCount
		siteIndex += siteCounts[region]
		coresByRegion[region] = cores[firstCore : (siteIndex-1)*coreCount/totalSiteCount+1]
	}
	return coresByRegion
}
