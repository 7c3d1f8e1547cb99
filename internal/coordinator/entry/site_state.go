package entry

import (
	"math"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// offlineDelay is how long a failed site is still awaited. It covers a restart, and a move to the backup region.
	offlineDelay = 3 * time.Second
	// stalePresenceTime is how long a relay that returns from a fault may need to find one of its streams unresponsive.
	// Until then, its unchanged presence does not show that an offline site is back.
	stalePresenceTime = gather.MaxDeadline
	// A hospital pauses by itself. Unresponsive sites are in an outage if they are at least minOutageSiteCount, and
	// most of a region or more than one in outageShareDivisor of the network.
	minOutageSiteCount, outageShareDivisor = 3, 20
)

// siteState is the entry's knowledge of one site, across queries.
type siteState uint8

const (
	// siteOnline: a responding relay has a working stream. Only that relay's status for a query can time the site out.
	siteOnline siteState = iota
	// siteUnknown: the network may hide a healthy site, which is behind an unreachable relay, has had no time to
	// attach, or waits for the store to do so. It counts as shed.
	siteUnknown
	// siteFailed: each relay that could serve the site is down, lacks its stream or reports it unresponsive.
	// Queries await it, and count it as late once they have observed that for gather.MinSiteTimeout.
	siteFailed
	// siteOffline: the site was failed for offlineDelay, without a stream or in an outage. No query awaits it. It stays
	// offline until it is online, or unknown for maxRecoveryTime, so a returning region is as available as a dead one.
	siteOffline
)

// siteTracker holds what the relays report about a site.
type siteTracker struct {
	name, region string
	// rosterNumber is detector.rosterCount of the last roster that listed the site.
	rosterNumber uint64
	// relays are reachable and have a stream. workingRelays are those among them that do not report it unresponsive.
	relays, workingRelays []*RelayConn
	// incarnation is at most that of each stream in relays.
	incarnation uint64
	// workedAt is the latest time at which a stream that is now closed, unresponsive or at a down relay still worked.
	workedAt time.Duration
	// isFailureObserved is set once a running relay has confirmed a failure, until the site has a working stream again.
	isFailureObserved bool
	// recoveredAt is the start of the latest query whose reply the entry saw in the state entryRecovering.
	recoveredAt time.Duration
	// offlineUntil is in the future while the state is siteOffline. Each new proof of the failure renews it. Afterwards it is when that state ended.
	offlineUntil time.Duration
	// The site's region was last unreachable after its response at hiddenSince. hiddenUntil is responseTimeout
	// after the end of that time, because a relay's current presence can follow the responses that the fault delayed.
	hiddenSince, hiddenUntil time.Duration
	// resumedAt is when a relay last reported a new or resumed stream.
	resumedAt time.Duration
	// backloggedAt is when a relay last replaced a report of the site's backlog, or 0. backlogObserver is that relay.
	backloggedAt    time.Duration
	backlogObserver *RelayConn
}

// getSite returns the tracker of the named site. A new site has offlineDelay to attach.
func (d *detector) getSite(name string, now time.Duration) *siteTracker {
	site := d.sitesByName[name]
	if site == nil {
		site = &siteTracker{name: name, workedAt: now}
		d.sitesByName[name] = site
	}
	return site
}

// restartJudgment gives the site offlineDelay to attach, as a new one has.
func (s *siteTracker) restartJudgment(now time.Duration) {
	s.workedAt, s.offlineUntil, s.isFailureObserved = now, 0, false
}

// trackRoster returns the trackers of sites, in a slice that is never modified. A site that rejoins is judged like a new one.
func (d *detector) trackRoster(sites *roster.Roster, now time.Duration) []*siteTracker {
	if sites != d.trackedRoster {
		d.trackedRoster, d.trackedSites = sites, make([]*siteTracker, len(sites.Sites))
		for index, site := range sites.Sites {
			tracker := d.getSite(site.Name, now)
			if tracker.rosterNumber != d.rosterCount {
				tracker.restartJudgment(now)
			}
			d.trackedSites[index], tracker.region, tracker.rosterNumber = tracker, site.Region, d.rosterCount+1
		}
		d.rosterCount++
	}
	return d.trackedSites
}

// addStreams records the presence of a reachable relay. previous is its last one on this connection, or nil.
// hasReturned is set if the relay was unreachable until now.
func (d *detector) addStreams(relay *RelayConn, previous *wire.Presence, hasReturned bool, now time.Duration) {
	for index, name := range relay.presence.Sites {
		site := d.getSite(name, now)
		site.incarnation = min(site.getMinIncarnation(), relay.presence.GetIncarnation(index))
		site.relays = append(site.relays, relay)
		if !relay.presence.HasWorkingStream(name) {
			continue
		}
		site.workingRelays, site.isFailureObserved = append(site.workingRelays, relay), false
		isNewStream := relay.presence.IsRecovering
		if previous != nil {
			isNewStream = !previous.HasWorkingStream(name)
		}
		if isNewStream {
			site.offlineUntil, site.resumedAt = min(site.offlineUntil, now), now
		} else if hasReturned && now < site.offlineUntil {
			site.offlineUntil = now + stalePresenceTime
		}
	}
}

// removeStreams undoes addStreams for the sites of the relay's previous presence. The relay has its new state.
func (d *detector) removeStreams(relay *RelayConn, siteNames []string, now time.Duration) {
	isRelay := func(other *RelayConn) bool { return other == relay }
	for _, name := range siteNames {
		site := d.sitesByName[name]
		if slices.Contains(site.workingRelays, relay) {
			site.workedAt = max(site.workedAt, relay.getFailureTime(name, now))
		}
		if relay.isReachable() && !slices.Contains(relay.presence.Sites, name) {
			relay.closeTimesBySite[site] = now
		}
		site.relays, site.workingRelays = slices.DeleteFunc(site.relays, isRelay), slices.DeleteFunc(site.workingRelays, isRelay)
	}
}

// getFailureTime returns when the relay's stream of the named site stopped working, or 0 if it still works.
func (r *RelayConn) getFailureTime(siteName string, now time.Duration) time.Duration {
	switch {
	case r.isOverdue(responseTimeout+r.getRoundTrip(), now):
		return r.unansweredSince
	case !r.isReachable() || !slices.Contains(r.presence.Sites, siteName):
		return now
	case slices.Contains(r.presence.UnresponsiveSites, siteName):
		return now - gather.MinSiteTimeout
	}
	return 0
}

// getMinIncarnation returns the oldest incarnation that may have a stream, or the largest number without any.
func (s *siteTracker) getMinIncarnation() uint64 {
	if len(s.relays) == 0 {
		return math.MaxUint64
	}
	return s.incarnation
}

// hasWorkingStream reports whether the state is siteOnline.
func (s *siteTracker) hasWorkingStream(now time.Duration) bool {
	return slices.ContainsFunc(s.workingRelays, func(relay *RelayConn) bool { return relay.isResponding(now) })
}

// wasUnresponsiveSince reports whether one of the site's streams is unresponsive, or has started to work after since.
func (s *siteTracker) wasUnresponsiveSince(since time.Duration) bool {
	return len(s.workingRelays) < len(s.relays) || s.resumedAt > since
}

// hasBacklog reports whether a relay hears the site work through a queue. All its streams share that queue.
func (s *siteTracker) hasBacklog(now time.Duration) bool {
	return slices.ContainsFunc(s.relays, func(relay *RelayConn) bool {
		return slices.Contains(relay.presence.BackloggedSites, s.name) && relay.isResponsive(now)
	})
}

// recordBacklogs notes that the backlogs of the relay's presence, which is about to be replaced, lasted until now.
func (d *detector) recordBacklogs(relay *RelayConn, now time.Duration) {
	if relay.presence == nil {
		return
	}
	for _, name := range relay.presence.BackloggedSites {
		site := d.getSite(name, now)
		site.backloggedAt, site.backlogObserver = now, relay
	}
}

// getBacklogProgressTime returns the latest time at which a relay may have heard the site's queue advance.
// The report outlasts the last reply by gather.MinSiteTimeout if the site has been silent since.
func (s *siteTracker) getBacklogProgressTime() time.Duration {
	if slices.Contains(s.relays, s.backlogObserver) && !slices.Contains(s.workingRelays, s.backlogObserver) {
		return s.backloggedAt - gather.MinSiteTimeout
	}
	return s.backloggedAt
}

// observeSite returns the state that the current reports show, which is never siteOffline.
func (d *detector) observeSite(site *siteTracker, now time.Duration) siteState {
	if site.hasWorkingStream(now) {
		return siteOnline
	}
	if d.isAttachDelayed(site, now) {
		site.restartJudgment(now)
		return siteUnknown
	}
	for _, relay := range site.workingRelays {
		if d.getRelayState(relay, now) != peerDown {
			return siteUnknown
		}
		site.workedAt = max(site.workedAt, relay.unansweredSince)
	}
	region := d.regions[site.region]
	home := d.collectVerdicts(region.home, site, now)
	switch {
	case home.hasFailure:
		site.isFailureObserved = true
		return siteFailed
	case home.hasDoubt:
		// The stream to the backup region may cross the path that separates the entry from the site's region.
		return siteUnknown
	}
	// The region is down. Until then it may have served the site to other entries.
	for _, peer := range region.home {
		site.workedAt = max(site.workedAt, peer.aliveAt)
	}
	// A site has one stream to its backup region, and dials every coordinator there once its other streams have closed.
	backup := d.collectVerdicts(region.backup, site, now)
	if isAnyVerdictEnough := !home.hasConn; !backup.hasDoubt || backup.hasFailure && isAnyVerdictEnough {
		site.isFailureObserved = site.isFailureObserved || backup.hasFailure
		return siteFailed
	}
	return siteUnknown
}

// regionVerdicts is what the coordinators of one region show about a site without a working stream.
type regionVerdicts struct {
	// hasFailure is set if one of them confirms the failure, and hasDoubt if one that is not down cannot.
	hasFailure, hasDoubt bool
	// hasConn is set if the connection to one of them is still open.
	hasConn bool
	// confirmedAt is the time of the last response of those that confirm the failure.
	confirmedAt time.Duration
}

func (v *regionVerdicts) addFailure(observer *RelayConn) {
	v.hasFailure, v.confirmedAt = true, max(v.confirmedAt, observer.respondedAt)
}

func (d *detector) collectVerdicts(peers []*peerTracker, site *siteTracker, now time.Duration) (verdicts regionVerdicts) {
	for _, peer := range peers {
		verdicts.hasConn = verdicts.hasConn || peer.conn != nil
		switch state := d.getPeerState(peer, now); {
		case state == peerDown:
		case slices.Contains(site.relays, peer.conn): // Its last presence lists the site as unresponsive.
			verdicts.addFailure(peer.conn)
		case state == peerUnreachable, peer.conn.isAwaitingSite(site):
			verdicts.hasDoubt = true
		default:
			verdicts.addFailure(peer.conn)
		}
	}
	return verdicts
}

// isAwaitingSite reports whether site, which has no stream to the relay, has had no time to attach. Either the relay
// is recovering, or the site's streams all worked until their relays went down, and are still open.
// The end of a process closes all its streams, so they count as open only if one has outlasted the site's last stream to this relay.
// A relay's recovery does not explain a failure that a running relay has observed, or the silence of every stream to other relays.
func (r *RelayConn) isAwaitingSite(site *siteTracker) bool {
	closedAt, hasClosed := r.closeTimesBySite[site]
	hasOutlasted := func(other *RelayConn) bool {
		return !hasClosed || max(other.respondedAt, other.presenceAt) > closedAt+responseTimeout
	}
	isMoving := len(site.workingRelays) == len(site.relays) && slices.ContainsFunc(site.relays, hasOutlasted)
	hasFailed := site.isFailureObserved || len(site.relays) > 0 && len(site.workingRelays) == 0
	return isMoving || r.presence.IsRecovering && !hasFailed && !slices.Contains(r.presence.LostSites, site.name)
}

// updateSite returns the state of site, and makes it offline if it has lacked a stream for offlineDelay.
func (d *detector) updateSite(site *siteTracker, now time.Duration) siteState {
	state := d.observeSite(site, now)
	if state == siteUnknown && !d.isRegionResponding(site.region, now) && d.mayRegionBeUp(site.region, now) {
		if now >= site.hiddenUntil {
			site.hiddenSince = d.getRegionResponseTime(site.region)
		}
		site.hiddenUntil = now + responseTimeout
	}
	switch {
	case state == siteOnline:
		site.offlineUntil = min(site.offlineUntil, now+stalePresenceTime)
	case d.getEntryState(now) == entryIsolated:
		site.isFailureObserved = false
	case state == siteUnknown:
		// A recovering relay cannot show that a site has failed, but it does show that the site is not back.
		if now < site.offlineUntil && len(site.workingRelays) == 0 && d.isRegionResponding(site.region, now) {
			site.offlineUntil = now + maxRecoveryTime
		}
	case now < site.offlineUntil, d.isFailureConfirmed(site, now) && !d.hasHomeStream(site, now):
		site.offlineUntil = now + maxRecoveryTime
	}
	if now < site.offlineUntil {
		return siteOffline
	}
	return state
}

// getRegionResponseTime returns the time of the last response or presence of the region's relays, or 0.
func (d *detector) getRegionResponseTime(region string) (respondedAt time.Duration) {
	for _, peer := range d.regions[region].home {
		respondedAt = max(respondedAt, peer.getResponseTime())
	}
	return respondedAt
}

// mayRegionBeUp reports whether one of the region's relays has not been down since its last response, or has been alive for the witnesses since then.
func (d *detector) mayRegionBeUp(region string, now time.Duration) bool {
	return slices.ContainsFunc(d.regions[region].home, func(peer *peerTracker) bool {
		return (peer.downAt == 0 || peer.aliveAt > peer.downAt) && d.getPeerState(peer, now) != peerDown
	})
}

// mayHideReturn reports whether an offline site may have attached to its region unnoticed: the region may be up, and no relay there has responded after since.
func (d *detector) mayHideReturn(site *siteTracker, since, now time.Duration) bool {
	return d.getRegionResponseTime(site.region) < since && d.mayRegionBeUp(site.region, now)
}

// mayHaveReturnedBefore reports whether the site was behind an unreachable region at startedAt, and works now or may be about to be reported.
func (s *siteTracker) mayHaveReturnedBefore(startedAt, now time.Duration) bool {
	return s.hiddenSince < startedAt && startedAt < s.hiddenUntil && (now < s.hiddenUntil || s.hasWorkingStream(now))
}

// isFailureConfirmed reports whether a failed site has been so for offlineDelay, in the view of a connected entry.
func (d *detector) isFailureConfirmed(site *siteTracker, now time.Duration) bool {
	return now-site.workedAt >= offlineDelay && !d.mayIsolationHide(site, now)
}

// hasHomeStream reports whether a relay of the site's region that is not down has a stream of it, so that the site may
// only be paused. A stream to the backup region alone is unresponsive because the site's region has failed.
func (d *detector) hasHomeStream(site *siteTracker, now time.Duration) bool {
	return slices.ContainsFunc(site.relays, func(relay *RelayConn) bool {
		return relay.Region == site.region && d.getRelayState(relay, now) != peerDown
	})
}

// updateSites updates every site, and makes those offline that are unresponsive together.
func (m *Machine) updateSites(now time.Duration) {
	m.probeSuspectRegions(now)
	var unresponsive []*siteTracker
	for _, site := range m.trackedSites {
		// A site with a working stream can still be offline for stalePresenceTime, which an outage must not renew.
		// The sites of a failed region become offline by themselves, and say nothing about one that is silent elsewhere.
		state := m.updateSite(site, now)
		if state >= siteFailed && m.hasHomeStream(site, now) && !site.hasWorkingStream(now) {
			unresponsive = append(unresponsive, site)
		}
	}
	if now >= m.overloadEndsAt {
		m.unloadedAt = now
	}
	if len(unresponsive) < minOutageSiteCount {
		return
	}
	surplusByRegion := map[string]int{}
	for _, site := range m.trackedSites {
		surplusByRegion[site.region]--
	}
	for _, site := range unresponsive {
		surplusByRegion[site.region] += 2
	}
	isWidespread := outageShareDivisor*len(unresponsive) > len(m.trackedSites)
	for _, site := range unresponsive {
		isInOutage := isWidespread || surplusByRegion[site.region] > 0
		// An overload silences many sites too, and shows within MaxAdmissionWait. A later one comes from the wait for them.
		precedesOverload := site.workedAt+MaxAdmissionWait <= m.unloadedAt
		if isInOutage && precedesOverload && m.isFailureConfirmed(site, now) {
			site.offlineUntil = now + maxRecoveryTime
		}
	}
}
