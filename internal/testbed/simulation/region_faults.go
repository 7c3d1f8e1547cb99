package simulation

import (
	"slices"
	"time"
)

// outageKind is one way in which a host fails and returns.
type outageKind struct {
	name         string
	fail, repair func(*host)
}

var outageKinds = []outageKind{
	{"kill", (*host).killProcess, (*host).startProcess},
	{"power loss", (*host).cutPower, (*host).startProcess},
	{"pause", func(h *host) { h.setPaused(true) }, func(h *host) { h.setPaused(false) }},
	{"partition", func(h *host) { h.partitionID = 1 }, func(h *host) { h.partitionID = 0 }},
}

// regionFaults fail whole regions. A region schedule has one of them, beside faults of any other kind.
var regionFaults = []fault{
	{"region outage", func(s *schedule) { s.failInSteps(s.listRegionHosts(s.drawRegion())) }},
	{"region and backup outage", func(s *schedule) {
		regionIndex := s.drawRegion()
		s.failInSteps(s.listRegionHosts(regionIndex, (regionIndex+1)%len(s.network.Regions)))
	}},
	{"region paths", (*schedule).cutRegionPaths},
}

func (s *schedule) drawRegion() int { return s.random.IntN(len(s.network.Regions)) }

// listRegionHosts returns the store nodes, the coordinators and the sites of the regions, in that order.
func (c *cluster) listRegionHosts(regionIndexes ...int) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return !slices.Contains(regionIndexes, h.regionIndex) })
}

// drawSpread returns the time over which the steps of a fault are spread.
func (s *schedule) drawSpread() time.Duration {
	return drawChoice(s.simulator, 0, time.Second, 4*time.Second)
}

// failInSteps fails hosts at once or one by one, and repairs them likewise.
func (s *schedule) failInSteps(hosts []*host) {
	kind, failSpread, repairSpread := drawChoice(s.simulator, outageKinds...), s.drawSpread(), s.drawSpread()
	duration := failSpread + s.drawDuration(10*time.Second)
	for _, h := range hosts {
		failDelay, repairDelay := s.drawDuration(failSpread), duration+s.drawDuration(repairSpread)
		s.logf("  %s of %s from %v to %v", kind.name, h.Name, failDelay, repairDelay)
		s.runDuringFaults(failDelay, func() {
			h.hadFault = true
			kind.fail(h)
		})
		s.runDuringFaults(repairDelay, func() { kind.repair(h) })
	}
}

// cutRegionPaths drops the packets between a region and one or two others. Each region has at most one store node, so
// every coordinator keeps a majority of them. The fault therefore excuses no missing site.
func (s *schedule) cutRegionPaths() {
	regionIndexes, spread := s.random.Perm(len(s.network.Regions)), s.drawSpread()
	for _, otherIndex := range regionIndexes[1 : 2+s.random.IntN(2)] {
		cutDelay := s.drawDuration(spread)
		repairDelay := cutDelay + s.drawDuration(14*time.Second)
		s.logf("  regions %d and %d from %v to %v", regionIndexes[0], otherIndex, cutDelay, repairDelay)
		s.runDuringFaults(cutDelay, func() { s.setPathCut(regionIndexes[0], otherIndex, true) })
		s.runDuringFaults(repairDelay, func() { s.setPathCut(regionIndexes[0], otherIndex, false) })
	}
}

func (s *simulator) setPathCut(regionIndex, otherIndex int, isCut bool) {
	if s.cutPaths == nil {
		s.cutPaths = map[[2]int]bool{}
	}
	s.cutPaths[[2]int{regionIndex, otherIndex}], s.cutPaths[[2]int{otherIndex, regionIndex}] = isCut, isCut
}
