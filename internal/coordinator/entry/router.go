package entry

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// offlineDelay is how long a site without a stream is still waited for. It covers
	// a restart of the site, and its move to the backup region.
	offlineDelay = 3 * time.Second
	// maxRoutesAge bounds how long routes miss a change that only time brings about:
	// a site becoming offline, or a relay becoming unresponsive.
	maxRoutesAge = 200 * time.Millisecond
)

// router knows which relays have a stream of each site.
type router struct {
	mutex  sync.Mutex
	relays map[*relayConn]struct{}
	// lastSeenAt is when each site last had a stream.
	lastSeenAt map[string]time.Duration
	current    *routes
	isolation  isolation
}

// routes is an immutable plan for reaching the sites of one roster. Slices follow roster.Sites.
type routes struct {
	roster  *roster.Roster
	builtAt time.Duration
	// candidates holds the relays that have a stream of each site, best first.
	candidates [][]*relayConn
	isOffline  []bool
	// isSilent is the report of each site's best relay.
	isSilent []bool
	// requests asks every site that has a stream through its best relay.
	requests []request
	// reachableCount is the number of sites in requests.
	reachableCount int
	// roundTrip and replyLatency are the longest among the relays of requests.
	roundTrip    time.Duration
	replyLatency time.Duration
	// responsiveCount is the number of connected relays that are not unresponsive.
	responsiveCount int
}

// request is the encoded list of sites that one relay is to ask.
type request struct {
	relay   *relayConn
	targets []byte
}

func newRouter(peerCount int) *router {
	return &router{relays: map[*relayConn]struct{}{}, lastSeenAt: map[string]time.Duration{}, isolation: isolation{peerCount: peerCount}}
}

func (r *router) setPresence(relay *relayConn, presence wire.Presence, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.markSitesSeen(relay, now)
	r.updateIsolation(now)
	relay.presence, r.relays[relay] = presence, struct{}{}
	r.updateIsolation(now)
}

func (r *router) removeRelay(relay *relayConn, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.markSitesSeen(relay, now)
	delete(r.relays, relay)
}

// markSitesSeen runs before the sites of relay change, and invalidates the routes.
func (r *router) markSitesSeen(relay *relayConn, now time.Duration) {
	for _, name := range relay.presence.Sites {
		r.lastSeenAt[name] = now
	}
	r.current = nil
}

func (r *router) countRelays() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.relays)
}

func (r *router) getRoutes(sites *roster.Roster, now time.Duration) *routes {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil || r.current.roster != sites || now-r.current.builtAt > maxRoutesAge {
		r.current = r.buildRoutes(sites, now)
	}
	return r.current
}

func (r *router) buildRoutes(sites *roster.Roster, now time.Duration) *routes {
	built := &routes{
		roster: sites, builtAt: now,
		candidates: make([][]*relayConn, len(sites.Sites)), isOffline: make([]bool, len(sites.Sites)), isSilent: make([]bool, len(sites.Sites)),
	}
	var relays []*relayConn
	relays, built.responsiveCount = r.sortRelays(now)
	for _, tier := range [][]*relayConn{relays[:built.responsiveCount], relays[built.responsiveCount:]} {
		// Within a tier, a site's own region comes before its standby stream to the backup region.
		for _, isOwnRegion := range []bool{true, false} {
			for _, relay := range tier {
				for _, name := range relay.presence.Sites {
					if index, isEnrolled := sites.FindIndex(name); isEnrolled && (sites.Sites[index].Region == relay.peer.Region) == isOwnRegion {
						built.candidates[index] = append(built.candidates[index], relay)
					}
				}
			}
		}
	}
	for index, site := range sites.Sites {
		if len(built.candidates[index]) > 0 {
			built.requests = addTarget(built.requests, built.candidates[index][0], index, site)
			built.reachableCount++
			built.isSilent[index] = slices.Contains(built.candidates[index][0].presence.SilentSites, site.Name)
			continue
		}
		// A site attaches after it registers, so a new registration restarts the delay.
		built.isOffline[index] = min(now-r.lastSeenAt[site.Name], time.Since(site.LoadedAt)) >= offlineDelay
	}
	for _, relay := range relays {
		if !hasRequestTo(built.requests, relay) {
			// A spare relay is asked only during faults, so its last report would delay the hedges of the next one.
			relay.replyLatency.Store(0)
			continue
		}
		built.roundTrip = max(built.roundTrip, relay.conn.RoundTrip())
		built.replyLatency = max(built.replyLatency, relay.getReplyLatency())
	}
	return built
}

// sortRelays returns the responsive relays first, and then sorts by name. Every entry thus prefers
// the same relay in a region, and a site receives its asks in one stream of batches instead of two.
func (r *router) sortRelays(now time.Duration) (relays []*relayConn, responsiveCount int) {
	var unresponsive []*relayConn
	for _, relay := range slices.SortedFunc(maps.Keys(r.relays), func(a, b *relayConn) int { return cmp.Compare(a.peer.Name, b.peer.Name) }) {
		if relay.isUnresponsive(now) {
			unresponsive = append(unresponsive, relay)
		} else {
			relays = append(relays, relay)
		}
	}
	return append(relays, unresponsive...), len(relays)
}

func hasRequestTo(requests []request, relay *relayConn) bool {
	return slices.ContainsFunc(requests, func(candidate request) bool { return candidate.relay == relay })
}

// addTarget adds site to the request of relay.
func addTarget(requests []request, relay *relayConn, siteIndex int, site *roster.Site) []request {
	index := len(requests) - 1
	for index >= 0 && requests[index].relay != relay {
		index--
	}
	if index < 0 {
		index, requests = len(requests), append(requests, request{relay: relay})
	}
	target := wire.Target{Index: uint64(siteIndex), Incarnation: site.Incarnation, Name: []byte(site.Name)}
	requests[index].targets = wire.AppendTarget(requests[index].targets, target)
	return requests
}
