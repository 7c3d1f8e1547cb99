package entry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/wire"
)

// pathCount is the number of relays through which a site is asked at once.
const pathCount = 2

// typicalRegionSize is the initial capacity of a plan's lists of sites.
const typicalRegionSize = 24

// router knows which relays are reachable, and which of them have a stream of each site.
type router struct {
	detector
	// relays is sorted by name.
	relays []*RelayConn
	// routes is the last result of getRoutes. isStale is set once a relay has changed.
	routes  *routes
	isStale bool

	peerCount, reachableCount int
}

// plan is an immutable list of sites that one relay is to ask.
type plan struct {
	relay *RelayConn
	slot  wire.PlanSlot
	// siteIndexes follows targets.
	targets     []wire.Target
	siteIndexes []int
	// boundIndexes follows boundTargets, of which the relay reports only bounds.
	boundTargets []wire.Target
	boundIndexes []int
	// rosterSize is wire.Plan.RosterSize.
	rosterSize uint32
	// hasTokens is routes.yieldsTokens when the routes were built.
	hasTokens bool
}

func (p *plan) hasSameContent(other *plan) bool {
	return slices.Equal(p.targets, other.targets) && slices.Equal(p.boundTargets, other.boundTargets) && p.rosterSize == other.rosterSize
}

func newTarget(site *roster.Site) wire.Target {
	return wire.Target{Name: site.Name, Incarnation: site.Incarnation, CatalogDigest: site.CatalogDigest}
}

// path is a site's position in one of a list of plans, or of a query's requests.
type path struct{ planIndex, position int }

func haveSamePlans(a, b []path) bool {
	return slices.EqualFunc(a, b, func(a, b path) bool { return a.planIndex == b.planIndex })
}

// routes is an immutable set of plans that reaches each site of a roster on up to pathCount paths.
type routes struct {
	roster *roster.Roster
	plans  []*plan
	// paths, streams and hasPreviousPlans follow roster.Sites. The streams themselves do change.
	paths   [][]path
	streams []*siteTracker
	// hasPreviousPlans is set for a site that is in the same plans as the site before it.
	hasPreviousPlans []bool
	// minIncarnations holds each site's getMinIncarnation when the routes were built.
	minIncarnations []uint64
}

// areValidUnder reports whether current differs from the routes' roster only by restarts of sites whose former
// process has no stream, and so cannot reply. The return of many sites would otherwise restart every query.
func (r *routes) areValidUnder(current *roster.Roster) bool {
	return current == r.roster || current.IsRestartOf(r.roster, func(index int) bool {
		return min(r.minIncarnations[index], r.streams[index].getMinIncarnation()) >= current.Sites[index].Incarnation
	})
}

// changeRelay runs change, which may alter the relay's presence and reachability.
func (r *router) changeRelay(relay *RelayConn, now time.Duration, change func()) {
	wasReachable, previous := relay.isReachable(), relay.presence
	change()
	if wasReachable {
		r.reachableCount--
		r.removeStreams(relay, previous.Sites, now)
	}
	if relay.isReachable() {
		r.reachableCount++
		r.addStreams(relay, previous, !wasReachable, now)
	}
	hasSameStreams := wasReachable && relay.isReachable() && previous.HasSameStreams(relay.presence)
	r.isStale = r.isStale || !hasSameStreams || r.routes != nil && r.routes.hasOutdatedTokens(relay, now)
}

// findRelay returns the connection to the named coordinator, or nil.
func (r *router) findRelay(name string) *RelayConn {
	if index, isFound := slices.BinarySearchFunc(r.relays, name, compareRelayName); isFound {
		return r.relays[index]
	}
	return nil
}

func compareRelayName(relay *RelayConn, name string) int { return cmp.Compare(relay.Name, name) }

// checkSitesAttached returns an error if a site in the region of the named relay has streams, but none to that relay.
func (r *router) checkSitesAttached(sites *roster.Roster, relayName string, now time.Duration) error {
	for _, relay := range r.relays {
		for _, site := range sites.Sites {
			if relay.Name != relayName || site.Region != relay.Region {
				continue
			}
			if relays := r.getSite(site.Name, now).relays; len(relays) > 0 && !slices.Contains(relays, relay) {
				return fmt.Errorf("site %s has not connected to this process yet", site.Name)
			}
		}
	}
	return nil
}

// listHolders returns the reachable relays that hold the catalog of site, best first.
func (r *router) listHolders(site *roster.Site, now time.Duration) []*RelayConn {
	var holders []*RelayConn
	for _, relay := range r.relays {
		if relay.isReachable() && slices.Contains(relay.HeldRegions, site.Region) {
			holders = append(holders, relay)
		}
	}
	return sortRelays(holders, site, now)
}

// sortRelays puts responsive relays first, then those whose stream works, then those without a standing queue, then those of the site's region,
// and then sorts by name. Without a second path every entry thus uses the same relay, and a site gets one series of batches instead of two.
func sortRelays(relays []*RelayConn, site *roster.Site, now time.Duration) []*RelayConn {
	// An insertion sort computes each rank once, and a site has few relays.
	ranks := make([]int, 0, 8)
	for index, relay := range relays {
		rank := rankRelay(relay, site, now)
		for ranks = append(ranks, rank); index > 0 && (ranks[index-1] > rank || ranks[index-1] == rank && relays[index-1].Name > relay.Name); index-- {
			relays[index], ranks[index] = relays[index-1], ranks[index-1]
		}
		relays[index], ranks[index] = relay, rank
	}
	return relays
}

func rankRelay(relay *RelayConn, site *roster.Site, now time.Duration) (rank int) {
	if !relay.isResponsive(now) {
		rank += 8
	}
	if slices.Contains(relay.presence.UnresponsiveSites, site.Name) {
		rank += 4
	}
	if relay.isAvoided {
		rank += 2
	}
	if relay.Region != site.Region {
		rank++
	}
	return rank
}

func (r *router) getRoutes(sites *roster.Roster, now time.Duration) *routes {
	for _, relay := range r.relays {
		if isResponsive := relay.isResponsive(now); isResponsive != relay.wasResponsive {
			relay.wasResponsive, r.isStale = isResponsive, true
		}
	}
	if r.isStale || r.routes == nil || r.routes.roster != sites {
		r.routes, r.isStale = r.buildRoutes(sites, now), false
	}
	return r.routes
}

func (r *router) buildRoutes(sites *roster.Roster, now time.Duration) *routes {
	built := &routes{roster: sites, paths: make([][]path, len(sites.Sites)), hasPreviousPlans: make([]bool, len(sites.Sites))}
	built.streams = r.trackRoster(sites, now)
	built.minIncarnations = make([]uint64, len(sites.Sites))
	paths := make([]path, pathCount*len(sites.Sites))
	var relays []*RelayConn
	for index, site := range sites.Sites {
		built.minIncarnations[index] = built.streams[index].getMinIncarnation()
		relays = r.listPlannedRelays(relays[:0], site, built.streams[index], now)
		built.paths[index] = paths[pathCount*index:][:min(len(relays), pathCount):pathCount]
		for slot := range built.paths[index] {
			built.plans, built.paths[index][slot] = addSiteIndex(built.plans, relays[slot], wire.PlanSlot(slot), index)
		}
		built.hasPreviousPlans[index] = index > 0 && haveSamePlans(built.paths[index], built.paths[index-1])
	}
	built.planBounds(now)
	built.setTargets(r.routes)
	return built
}

// listPlannedRelays appends the relays to ask for site, best first. One without a working stream is planned at its region too:
// the response has its bound and shows that it is not back, and the relay asks it if it attaches.
func (r *router) listPlannedRelays(relays []*RelayConn, site *roster.Site, streams *siteTracker, now time.Duration) []*RelayConn {
	relays = append(relays, streams.relays...)
	if len(relays) == 0 {
		return r.listHolders(site, now)
	}
	isHome := func(relay *RelayConn) bool { return relay.Region == site.Region }
	if len(streams.workingRelays) == 0 && !slices.ContainsFunc(relays, isHome) {
		if holders := r.listHolders(site, now); len(holders) > 0 && isHome(holders[0]) {
			relays = append(relays, holders[0])
		}
	}
	return sortRelays(relays, site, now)
}

// setTargets gives each plan the targets of its indexes. Most changes of the routes move
// one site, so the other plans share theirs with those of previous, which may be nil.
func (r *routes) setTargets(previous *routes) {
	type planKey struct {
		relay *RelayConn
		slot  wire.PlanSlot
	}
	previousPlans := make(map[planKey]*plan, len(r.plans))
	if previous != nil && previous.roster == r.roster {
		for _, old := range previous.plans {
			previousPlans[planKey{old.relay, old.slot}] = old
		}
	}
	for _, built := range r.plans {
		built.rosterSize = uint32(len(r.roster.Sites))
		if old := previousPlans[planKey{built.relay, built.slot}]; old != nil && slices.Equal(old.siteIndexes, built.siteIndexes) && slices.Equal(old.boundIndexes, built.boundIndexes) {
			built.targets, built.boundTargets = old.targets, old.boundTargets
		} else {
			built.targets, built.boundTargets = r.listTargets(built.siteIndexes), r.listTargets(built.boundIndexes)
		}
	}
}

func (r *routes) listTargets(siteIndexes []int) []wire.Target {
	targets := make([]wire.Target, len(siteIndexes))
	for position, index := range siteIndexes {
		targets[position] = newTarget(r.roster.Sites[index])
	}
	return targets
}

// addToPlans is addSiteIndex that also adds the target.
func addToPlans(plans []*plan, relay *RelayConn, slot wire.PlanSlot, siteIndex int, site *roster.Site) ([]*plan, path) {
	plans, added := addSiteIndex(plans, relay, slot, siteIndex)
	plans[added.planIndex].targets = append(plans[added.planIndex].targets, newTarget(site))
	return plans, added
}

// addSiteIndex adds a site to the plan of relay and slot, which it appends if there is none.
func addSiteIndex(plans []*plan, relay *RelayConn, slot wire.PlanSlot, siteIndex int) ([]*plan, path) {
	// The sites of a region tend to be adjacent, so the search starts at the end.
	planIndex := len(plans) - 1
	for planIndex >= 0 && (plans[planIndex].relay != relay || plans[planIndex].slot != slot) {
		planIndex--
	}
	if planIndex < 0 {
		planIndex, plans = len(plans), append(plans, &plan{relay: relay, slot: slot, siteIndexes: make([]int, 0, typicalRegionSize)})
	}
	plans[planIndex].siteIndexes = append(plans[planIndex].siteIndexes, siteIndex)
	return plans, path{planIndex, len(plans[planIndex].siteIndexes) - 1}
}
