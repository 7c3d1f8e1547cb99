package simulation

import (
	"slices"
	"time"
)

// linkFaults affect the links of sites. Each leaves a site a working stream, and so excuses no missing one.
var linkFaults = []fault{
	{"site links", func(s *schedule) {
		regionIndex, workingIndex, directions := s.drawRegion(), s.random.IntN(coordinatorsPerRegion+1), drawChoice(s.simulator, toSite, fromSite, toSite|fromSite)
		s.logf("  region %d keeps route %d, directions %d", regionIndex, workingIndex, directions)
		hosts := s.cutSiteLinks(regionIndex, workingIndex, directions)
		s.applyTemporarily(hosts, func(*host) {}, func(h *host) { h.blockedTargets = nil })
	}},
	{"narrow uplink", func(s *schedule) {
		rate := drawChoice(s.simulator, 2000, 8000)
		s.applyTemporarily([]*host{s.drawSite().host}, func(h *host) { h.uplinkBytesPerSecond = rate }, func(h *host) { h.uplinkBytesPerSecond = 0 })
		for range 4 {
			s.runDuringFaults(s.drawDuration(2*time.Second), s.sendBurst)
		}
	}},
}

// linkDirections is a set of the directions of a link between a site and a coordinator.
type linkDirections int

const (
	toSite linkDirections = 1 << iota
	fromSite
)

// cutSiteLinks cuts every route of a region's sites but the one at workingIndex, and returns the hosts whose blockedTargets have grown.
func (c *cluster) cutSiteLinks(regionIndex, workingIndex int, directions linkDirections) (hosts []*host) {
	blockTarget := func(source, target *host) {
		source.blockedTargets = append(source.blockedTargets, target)
		if !slices.Contains(hosts, source) {
			hosts = append(hosts, source)
		}
	}
	for _, h := range c.hospitals {
		for index, route := range h.routes {
			if h.node.regionIndex != regionIndex || index == workingIndex {
				continue
			}
			h.cutRoutes = append(h.cutRoutes, route)
			if directions&toSite != 0 {
				blockTarget(route.host, h.node.host)
			}
			if directions&fromSite != 0 {
				blockTarget(h.node.host, route.host)
			}
		}
	}
	return hosts
}
