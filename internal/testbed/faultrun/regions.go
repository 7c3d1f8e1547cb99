package faultrun

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

const (
	// A relay that stalls for backupStallTime distrusts its timers, and an entry counts storeStallTime as a partition.
	backupStallTime, storeStallTime = 300 * time.Millisecond, 1300 * time.Millisecond
	backupStallCount                = 3
)

// listRegionNodes returns the running store nodes, coordinators and sites of regions, in random order.
func (r *runner) listRegionNodes(regions ...string) []manifest.Node {
	nodes := slices.Concat(selectAllStores(r), r.shuffleNodes(manifest.RoleCoordinator), r.shuffleNodes(manifest.RoleSite))
	nodes = slices.DeleteFunc(nodes, func(target manifest.Node) bool { return !slices.Contains(regions, target.Region) })
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// drawStoreRegion returns a region with a store node, and its backup region, which is the next one on the ring.
func (r *runner) drawStoreRegion() (region, backupRegion string) {
	var regions []string
	for _, coordinator := range r.cluster.Manifest.ListNodes(manifest.RoleCoordinator) {
		regions = append(regions, coordinator.Region)
	}
	regions, region = slices.Compact(regions), selectAllStores(r)[0].Region
	return region, regions[(slices.Index(regions, region)+1)%len(regions)]
}

func selectWholeRegion(r *runner) []manifest.Node {
	region, _ := r.drawStoreRegion()
	return r.listRegionNodes(region)
}

func selectRegionAndBackup(r *runner) []manifest.Node { return r.listRegionNodes(r.drawStoreRegion()) }

func selectThirdOfSites(r *runner) []manifest.Node {
	sites := r.shuffleNodes(manifest.RoleSite)
	return sites[:len(sites)/3]
}

// failRegionInSteps spreads the failures of a region's nodes over the hold time, and then their returns.
func failRegionInSteps(r *runner, fail, repair func(...manifest.Node)) {
	nodes := selectWholeRegion(r)
	runSteps := func(step func(...manifest.Node)) {
		for _, target := range nodes {
			step(target)
			r.sleep(r.options.HoldDuration / time.Duration(len(nodes)))
		}
	}
	runSteps(fail)
	r.holdFault()
	runSteps(repair)
}

// restartWholeRegion returns the region while queries still await its sites.
func restartWholeRegion(r *runner) {
	nodes := selectWholeRegion(r)
	r.kill(nodes...)
	r.sleep(r.options.HoldDuration / 3)
	r.start(nodes...)
}

func restartBesidePausedCoordinator(r *runner) {
	coordinators := selectRegionCoordinators(r)
	r.pause(coordinators[0])
	r.holdFault()
	r.kill(coordinators[1])
	r.start(coordinators[1])
	r.holdFault()
	r.holdFault()
	r.resume(coordinators[0])
}

func pauseRegionAndStallBackup(r *runner) {
	region, backupRegion := r.drawStoreRegion()
	nodes, backupNodes := r.listRegionNodes(region), r.listRegionNodes(backupRegion)
	stalling := backupNodes[slices.IndexFunc(backupNodes, func(target manifest.Node) bool { return target.Role == manifest.RoleCoordinator })]
	r.pause(nodes...)
	for range backupStallCount {
		r.sleep(r.options.HoldDuration / backupStallCount)
		r.stall(backupStallTime, stalling)
	}
	r.resume(nodes...)
}

func pauseRegionAndStallStore(r *runner) {
	region, _ := r.drawStoreRegion()
	nodes := r.listRegionNodes(region)
	stores := slices.DeleteFunc(selectAllStores(r), func(target manifest.Node) bool { return target.Region == region })
	r.pause(nodes...)
	r.holdFault()
	r.stall(storeStallTime, stores...)
	r.sleep(storeStallTime)
	r.resume(nodes...)
}

func (r *runner) stall(duration time.Duration, nodes ...manifest.Node) {
	r.pause(nodes...)
	r.sleep(duration)
	r.resume(nodes...)
}
