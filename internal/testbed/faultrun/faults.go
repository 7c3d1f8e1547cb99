package faultrun

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

const duplicateCount = 100

// Fault breaks a cluster, holds that state and undoes it.
type Fault struct {
	Name string
	// IsTolerated means that every query must still get its saved answer within 3 s.
	// During any other fault a query may fail, but no other promise may break.
	IsTolerated bool
	inject      func(*runner)
}

type selector func(*runner) []manifest.Node

func selectRandom(role string, count int) selector {
	return func(r *runner) []manifest.Node { return r.shuffleNodes(role)[:count] }
}

// shuffleNodes returns the running nodes of role in random order.
func (r *runner) shuffleNodes(role string) []manifest.Node {
	nodes := slices.DeleteFunc(r.cluster.Manifest.ListNodes(role), func(target manifest.Node) bool { return target.Offline })
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func selectAllStores(r *runner) []manifest.Node { return r.shuffleNodes(manifest.RoleStore) }

// selectStoreMinority returns the most store nodes that may be lost.
func selectStoreMinority(r *runner) []manifest.Node {
	stores := selectAllStores(r)
	return stores[:len(stores)/2]
}

func selectStoreMajority(r *runner) []manifest.Node {
	stores := selectAllStores(r)
	return stores[:len(stores)/2+1]
}

func selectRegionCoordinators(r *runner) []manifest.Node {
	coordinators := r.shuffleNodes(manifest.RoleCoordinator)
	region := coordinators[0].Region
	return slices.DeleteFunc(coordinators, func(target manifest.Node) bool { return target.Region != region })
}

// selectOneOfEach returns a site, a coordinator and a store node.
func selectOneOfEach(r *runner) []manifest.Node {
	return slices.Concat(r.shuffleNodes(manifest.RoleSite)[:1], r.shuffleNodes(manifest.RoleCoordinator)[:1], selectAllStores(r)[:1])
}

// newOutageFaults returns the faults kill-NAME and pause-NAME.
func newOutageFaults(name string, isTolerated bool, selectNodes selector) []Fault {
	return []Fault{
		{"kill-" + name, isTolerated, func(r *runner) {
			nodes := selectNodes(r)
			r.kill(nodes...)
			r.holdFault()
			r.start(nodes...)
		}},
		{"pause-" + name, isTolerated, func(r *runner) {
			nodes := selectNodes(r)
			r.pause(nodes...)
			r.holdFault()
			r.resume(nodes...)
		}},
	}
}

// ListFaults returns every fault.
func ListFaults() []Fault {
	return slices.Concat(
		newOutageFaults("site", true, selectRandom(manifest.RoleSite, 1)),
		newOutageFaults("coordinator", true, selectRandom(manifest.RoleCoordinator, 1)),
		newOutageFaults("region", true, selectRegionCoordinators),
		newOutageFaults("whole-region", true, selectWholeRegion),
		newOutageFaults("region-and-backup", false, selectRegionAndBackup),
		newOutageFaults("third-of-sites", true, selectThirdOfSites),
		newOutageFaults("store", true, selectRandom(manifest.RoleStore, 1)),
		newOutageFaults("store-minority", true, selectStoreMinority),
		newOutageFaults("one-of-each", true, selectOneOfEach),
		newOutageFaults("store-majority", false, selectStoreMajority),
		newOutageFaults("all-stores", false, selectAllStores),
		[]Fault{
			{"kill-region-in-steps", true, func(r *runner) { failRegionInSteps(r, r.kill, r.start) }},
			{"pause-region-in-steps", true, func(r *runner) { failRegionInSteps(r, r.pause, r.resume) }},
			{"restart-whole-region", true, restartWholeRegion},
			{"restart-beside-paused-coordinator", true, restartBesidePausedCoordinator},
			{"pause-region-and-stall-backup", true, pauseRegionAndStallBackup},
			{"pause-region-and-stall-store", false, pauseRegionAndStallStore},
			{"kill-all-sites", false, killAllSites},
			{"wipe-store", true, wipeStore},
			{"restore-store", true, restoreStore},
			{"wipe-store-in-cold-start", false, func(r *runner) { loseAcknowledgingStore(r, false) }},
			{"restore-store-in-cold-start", false, func(r *runner) { loseAcknowledgingStore(r, true) }},
			{"wipe-site", true, wipeSite},
			{"restore-site", true, func(r *runner) { r.restoreSite(r.shuffleNodes(manifest.RoleSite)[0]) }},
			{"restore-site-to-old-version", true, restoreSiteToOldVersion},
			{"clone-site", true, cloneSite},
			{"import-version", true, func(r *runner) { r.importNextMonth(r.shuffleNodes(manifest.RoleSite)[0]) }},
			{"duplicate-id", true, submitDuplicates},
			{"rolling-restart", true, restartEveryNode},
			{overloadName, false, sendOverload},
		},
	)
}

// FindFaults returns the named faults in the given order.
func FindFaults(names ...string) ([]Fault, error) {
	var faults []Fault
	all := ListFaults()
	for _, name := range names {
		index := slices.IndexFunc(all, func(fault Fault) bool { return fault.Name == name })
		if index < 0 {
			var known []string
			for _, fault := range all {
				known = append(known, fault.Name)
			}
			return nil, fmt.Errorf("fault %q is not one of %s", name, strings.Join(known, ", "))
		}
		faults = append(faults, all[index])
	}
	return faults, nil
}

// killAllSites makes every site reconnect, fence and reserve budget at once.
func killAllSites(r *runner) {
	sites := r.shuffleNodes(manifest.RoleSite)
	r.kill(sites...)
	r.start(sites...)
}

func wipeStore(r *runner) {
	store := selectAllStores(r)[0]
	r.kill(store)
	r.wipe(store)
	r.start(store)
}

func restoreStore(r *runner) {
	store := selectAllStores(r)[0]
	snapshotPath := r.takeSnapshot(store)
	r.holdFault()
	r.kill(store)
	r.restore(store, snapshotPath)
	r.start(store)
}

// loseAcknowledgingStore saves answers on a bare majority, and takes them from the disk
// of one of its nodes. That node and the stale minority then start first. They are a
// majority that lacks the answers, so they must not serve until the others are back.
func loseAcknowledgingStore(r *runner, isRestored bool) {
	stores := selectAllStores(r)
	minority, majority := stores[:len(stores)/2], stores[len(stores)/2:]
	victim := majority[0]
	var snapshotPath string
	if isRestored {
		snapshotPath = r.takeSnapshot(victim)
	}
	r.kill(minority...)
	r.holdFault()
	r.kill(majority...)
	if isRestored {
		r.restore(victim, snapshotPath)
	} else {
		r.wipe(victim)
	}
	r.start(stores[:len(minority)+1]...)
	r.holdFault()
	r.start(majority[1:]...)
}

// runOnUnusableDisk starts a killed site on the disk that replaceDisk leaves, from
// which it must not answer, and then gives it its own disk back.
func (r *runner) runOnUnusableDisk(site manifest.Node, replaceDisk func()) {
	r.kill(site)
	backupPath := r.copyData(site)
	replaceDisk()
	r.startUnusable(site)
	r.holdFault()
	r.kill(site)
	r.restore(site, backupPath)
	r.start(site)
}

func wipeSite(r *runner) {
	site := r.shuffleNodes(manifest.RoleSite)[0]
	r.runOnUnusableDisk(site, func() { r.wipe(site) })
}

func restoreSiteToOldVersion(r *runner) {
	site := r.shuffleNodes(manifest.RoleSite)[0]
	snapshotPath := r.takeSnapshot(site)
	r.importNextMonth(site)
	r.runOnUnusableDisk(site, func() { r.restore(site, snapshotPath) })
}

// restoreSite restores a snapshot that was taken under load, so in the middle of a budget block.
func (r *runner) restoreSite(site manifest.Node) {
	snapshotPath := r.takeSnapshot(site)
	r.holdFault()
	r.kill(site)
	r.restore(site, snapshotPath)
	r.start(site)
}

// cloneSite runs two processes with one identity. The later one fences the
// original, which therefore needs a restart.
func cloneSite(r *runner) {
	site := r.shuffleNodes(manifest.RoleSite)[0]
	clone := r.addClone(site)
	r.start(clone)
	r.holdFault()
	r.kill(clone, site)
	r.start(site)
}

// submitDuplicates sends one id through every coordinator at once, a tenth of the
// time with another profile, and reads it meanwhile.
func submitDuplicates(r *runner) {
	id, first, second := client.NewQueryID(), r.traffic.DrawQuery().Profile, r.traffic.DrawQuery().Profile
	var group sync.WaitGroup
	for index := range duplicateCount {
		submission := &history.Operation{Kind: history.Submit, QueryID: id, Profile: first}
		if index%10 == 0 {
			submission.Profile = second
			group.Go(func() { r.recorder.Record(r.ctx, &history.Operation{Kind: history.Read, QueryID: id}) })
		}
		group.Go(func() { r.recorder.Record(r.ctx, submission) })
	}
	group.Wait()
}

// restartEveryNode is an upgrade: each node in turn is shut down, started and awaited.
func restartEveryNode(r *runner) {
	for _, role := range []string{manifest.RoleStore, manifest.RoleCoordinator, manifest.RoleSite} {
		for _, target := range r.shuffleNodes(role) {
			r.terminate(target)
			r.start(target)
			r.waitUntilReady(target)
		}
	}
}

const overloadName = "overload"

func sendOverload(r *runner) {
	if r.err != nil {
		return
	}
	options := load.NewOptions(r.options.OverloadRate, r.options.HoldDuration, r.random.Uint64())
	options.Nodes = r.cluster.Manifest.Nodes
	var run *load.Run
	run, r.err = load.Send(r.ctx, r.recorder, options)
	if r.err == nil {
		r.overloads = append(r.overloads, run)
	}
}
