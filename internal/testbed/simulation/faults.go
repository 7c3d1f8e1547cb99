package simulation

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// fault starts at a random time of a schedule, and ends by itself or in endFaults.
type fault struct {
	name   string
	inject func(*schedule)
}

// loadFaults excuse no missing site.
var loadFaults = []fault{
	{"burst", (*schedule).sendBurst},
	{"slow processor", func(s *schedule) {
		slowdown := drawChoice(s.simulator, 20, 200, 1000)
		s.applyTemporarily(s.drawHosts(), func(h *host) { h.slowdown = slowdown }, func(h *host) { h.slowdown = 0 })
	}},
	{"import", func(s *schedule) {
		h := drawChoice(s.simulator, s.hospitals[1], drawChoice(s.simulator, s.hospitals...))
		s.logf("  %s", h.name)
		h.importedVersion = min(h.importedVersion+1, versionCount)
		h.node.installImport()
	}},
}

var allFaults = append([]fault{
	{"kill", func(s *schedule) { s.injectTemporarily(s.drawHosts(), (*host).killProcess, (*host).startProcess) }},
	{"power loss", func(s *schedule) { s.injectTemporarily(s.drawHosts(), (*host).cutPower, (*host).startProcess) }},
	{"pause", func(s *schedule) {
		s.injectTemporarily(s.drawHosts(), func(h *host) { h.setPaused(true) }, func(h *host) { h.setPaused(false) })
	}},
	{"partition", func(s *schedule) {
		partitionID := 1 + s.random.IntN(2)
		s.injectTemporarily(s.drawHosts(), func(h *host) { h.partitionID = partitionID }, func(h *host) { h.partitionID = 0 })
	}},
	{"packet loss", func(s *schedule) {
		probability := drawChoice(s.simulator, 0.02, 0.2, 0.5)
		s.injectTemporarily(s.drawHosts(), func(h *host) { h.lossProbability = probability }, func(h *host) { h.lossProbability = 0 })
	}},
	{"delay", func(s *schedule) {
		delay := s.drawDuration(drawChoice(s.simulator, 50*time.Millisecond, 500*time.Millisecond))
		s.injectTemporarily(s.drawHosts(), func(h *host) { h.extraDelay = delay }, func(h *host) { h.extraDelay = 0 })
	}},
	{"slow disk", func(s *schedule) {
		delay := s.drawDuration(drawChoice(s.simulator, 100*time.Millisecond, 3*time.Second))
		s.injectTemporarily(s.drawHosts(), func(h *host) { h.extraSyncTime = delay }, func(h *host) { h.extraSyncTime = 0 })
	}},
	{"full site disk", func(s *schedule) {
		s.injectTemporarily([]*host{s.drawSite().host}, func(h *host) { h.isDiskFull = true }, func(h *host) { h.isDiskFull = false })
	}},
	{"site rollback", func(s *schedule) {
		node := s.drawSite()
		s.injectTemporarily([]*host{node.host}, (*host).cutPower, (*host).startProcess)
		node.restoreSnapshot(node)
	}},
	{"site clone", (*schedule).cloneSite},
	{"store rollback", func(s *schedule) {
		node := drawChoice(s.simulator, s.stores...)
		s.injectTemporarily([]*host{node.host}, (*host).cutPower, (*host).startProcess)
		s.rollBackDisk(node, drawChoice(s.simulator, 0, s.random.IntN(node.syncedLength+1)))
	}},
	{"store cold start", (*schedule).wipeDiskInColdStart},
}, loadFaults...)

func (s *schedule) drawSite() *siteNode { return drawChoice(s.simulator, s.hospitals...).node }

// drawHosts returns one host, or all those of a role, of a region, or of a role in a region.
func (s *schedule) drawHosts() []*host {
	chosen := drawChoice(s.simulator, s.drawSite().host, drawChoice(s.simulator, s.coordinators...).host, drawChoice(s.simulator, s.stores...).host)
	if s.random.IntN(3) > 0 {
		return []*host{chosen}
	}
	scope := s.random.IntN(3)
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool {
		return scope != 0 && h.Role != chosen.Role || scope != 1 && h.Region != chosen.Region
	})
}

// runDuringFaults runs work after delay, unless the faults have ended by then.
func (s *schedule) runDuringFaults(delay time.Duration, work func()) {
	if s.now+delay < s.faultsEndAt {
		s.schedule(delay, work)
	}
}

func (s *schedule) applyTemporarily(hosts []*host, apply, revert func(*host)) {
	duration := s.drawDuration(drawChoice(s.simulator, 300*time.Millisecond, 2*time.Second, 15*time.Second))
	for _, h := range hosts {
		apply(h)
		s.logf("  %s for %v: %+v", h.Name, duration, h.conditions)
		s.runDuringFaults(duration+s.drawDuration(duration/8), func() { revert(h) })
	}
}

// injectTemporarily is applyTemporarily for a fault that is not load.
func (s *schedule) injectTemporarily(hosts []*host, apply, revert func(*host)) {
	for _, h := range hosts {
		h.hadFault = true
	}
	s.applyTemporarily(hosts, apply, revert)
}

// sendBurst exceeds the initial credit of one entry.
func (s *schedule) sendBurst() {
	node := drawChoice(s.simulator, s.coordinators...)
	for range drawChoice(s.simulator, 10, 30, 90) {
		s.runDuringFaults(s.drawDuration(100*time.Millisecond), func() { s.submitQuery(node, s.newQuery(s.random.IntN(len(profiles)))) })
	}
}

func (n *siteNode) installImport() {
	if n.versionNumber != n.hospital.importedVersion {
		n.versionNumber = n.hospital.importedVersion
		n.current.requestReconcile()
	}
}

// restoreSnapshot gives n an earlier state of the disk of source.
func (n *siteNode) restoreSnapshot(source *siteNode) {
	n.frames, n.versionNumber = source.frames, max(source.versionNumber-n.random.Uint64N(2), 1)
	n.truncateJournal(n.random.IntN(source.syncedCount + 1))
}

func (s *schedule) cloneSite() {
	original := s.drawSite()
	clone := original.hospital.newNode(s.addHost(transport.RoleSite, original.Name, original.regionIndex))
	s.logf("  %s", clone.Name)
	original.hadFault, original.hospital.clones = true, append(original.hospital.clones, clone)
	clone.restoreSnapshot(original)
	clone.startProcess()
}

// rollBackDisk truncates the disk of a stopped node, unless that would exceed the two lost disks that the store tolerates.
func (s *schedule) rollBackDisk(node *storeNode, length int) {
	lostCount := 0
	for _, other := range s.stores {
		if other.hasLostDisk || other == node {
			lostCount++
		}
	}
	if lostCount <= storeNodeCount/2 {
		s.logf("  %s keeps %d of %d writes", node.Name, length, node.syncedLength)
		node.hasLostDisk = true
		node.truncateDisk(length)
	}
}

// wipeDiskInColdStart lets three nodes save answers alone. It then starts the other two, and one of the three on an empty disk.
func (s *schedule) wipeDiskInColdStart() {
	order := s.random.Perm(storeNodeCount)
	for _, index := range order[:2] {
		s.stores[index].hadFault = true
		s.stores[index].killProcess()
	}
	s.runDuringFaults(s.drawDuration(2*time.Second), func() {
		for _, node := range s.stores {
			node.killProcess()
		}
		s.rollBackDisk(s.stores[order[2]], 0)
		for _, index := range order[:3] {
			s.stores[index].startProcess()
		}
		for _, index := range order[3:] {
			s.runDuringFaults(s.drawDuration(5*time.Second), s.stores[index].startProcess)
		}
	})
}

// endFaults does what the operators would: it stops the clones, repeats the lost imports and starts every process.
func (s *schedule) endFaults() {
	s.logf("the faults end")
	for path := range s.cutPaths {
		s.cutPaths[path] = false
	}
	for _, h := range s.hosts {
		h.conditions = conditions{}
		h.setPaused(false)
		h.startProcess()
	}
	for _, h := range s.hospitals {
		for _, clone := range h.clones {
			clone.killProcess()
		}
		if len(h.clones) > 0 {
			h.node.killProcess()
			// A call of a clone that is still in the store could otherwise fence the new process.
			s.schedule(siteCallTimeout+time.Second, h.node.startProcess)
		}
		h.node.installImport()
	}
}
