package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// A query may be saved without a site that matters only if the site is late: it was observed to fail for
// gather.MinSiteTimeout of that query. An observation lasts until the observer's last response, so the silence of
// a relay adds nothing to it unless the witnesses find the whole region down.

// siteFailure is a query's memory of a site that was observed as siteFailed for gather.MinSiteTimeout of it.
type siteFailure uint8

const (
	failureNone siteFailure = iota
	// failureUntilReturn: the site lacked a stream in a running region. If it attaches, a retry would reach it.
	failureUntilReturn
	// failureFinal: the site was unresponsive, or its region was down. Both return to each entry at another time.
	failureFinal
)

// getProofTime returns until when a failed site must be observed to count as late in q.
func (q *Query) getProofTime(site *siteTracker) time.Duration {
	return max(site.workedAt, q.startedAt) + gather.MinSiteTimeout
}

// updateFailure returns the next siteFailure of a site of q.
func (m *Machine) updateFailure(q *Query, siteIndex int, state siteState, now time.Duration) siteFailure {
	site, failure := q.routes.streams[siteIndex], q.sites[siteIndex].failure
	switch {
	case failure != failureFinal && (state == siteOnline || m.isAttachDelayed(site, now)):
		return failureNone
	case state < siteFailed, m.getObservationTime(site, now) < q.getProofTime(site):
		return failure
	case len(site.relays) == 0 && m.isRegionResponding(site.region, now):
		return max(failure, failureUntilReturn)
	}
	return failureFinal
}

// getObservationTime returns the latest time at which a site in the state siteFailed is known to have been so.
func (d *detector) getObservationTime(site *siteTracker, now time.Duration) time.Duration {
	if home := d.collectVerdicts(d.regions[site.region].home, site, now); home.hasFailure {
		return home.confirmedAt
	}
	return now // The region is down.
}

// collectReport returns the siteReport of a site of q, except for isEntryAtFault.
func (m *Machine) collectReport(
	q *Query, siteIndex int, state siteState, paths pathSummary, now time.Duration,
) siteReport {
	site := q.routes.streams[siteIndex]
	report := siteReport{
		isExpired: now >= q.getDeadline(), state: state, hasStream: len(site.relays) > 0,
		isPending: paths.isPending, isShed: paths.isShed,
		hasFailed: q.sites[siteIndex].failure != failureNone || q.hasObservedTimeout(siteIndex),
	}
	if paths.hasTimedOut {
		report.timeout = timeoutInconclusive
		if m.isTimeoutConclusive(q, siteIndex, state, now) {
			report.timeout = timeoutConclusive
		}
	}
	if report.isExpired {
		// A backlog that drains just before the deadline leaves no time for the requests that it held back,
		// and one large write is a silence.
		hadBacklog := report.hasStream && site.getBacklogProgressTime() > q.startedAt
		report.mayBeWorking = hadBacklog || site.hasBacklog(now) || len(q.listUntriedStreams(siteIndex, now)) > 0
		report.isAbsenceObserved = state >= siteFailed &&
			m.getObservationTime(site, now) >= q.submittedAt+gather.MinSiteTimeout
	}
	return report
}

// hasObservedTimeout reports whether a relay of the site's region has asked it for q, and found it unresponsive after
// gather.MinSiteTimeout of q. That relay's final status would be a timeout, but it may fail before the deadline.
func (q *Query) hasObservedTimeout(siteIndex int) bool {
	site := q.routes.streams[siteIndex]
	for sent, status := range q.listRequests(siteIndex) {
		isPending, relay := status == wire.ItemLate || status == wire.ItemSuspected, sent.relay
		hasObserved := relay.Region == site.region && relay.respondedAt >= q.startedAt+gather.MinSiteTimeout
		if isPending && hasObserved && slices.Contains(relay.presence.UnresponsiveSites, site.name) {
			return true
		}
	}
	return false
}

// isStillSilent reports whether an offline site has ignored the request of q from a relay of its region. The working stream in
// that relay's presence is then from before the outage.
func (q *Query) isStillSilent(siteIndex int, now time.Duration) bool {
	site := q.routes.streams[siteIndex]
	if now < site.hiddenUntil || now >= site.offlineUntil {
		return false
	}
	for sent, status := range q.listRequests(siteIndex) {
		if sent.relay.Region == site.region && (status == wire.ItemLate || status == wire.ItemSuspected) {
			return true
		}
	}
	return false
}

// isTimeoutConclusive reports whether a relay of the site's region has reported its timeout, or they are known to
// have no stream. The stream to the backup region crosses the path that may have delayed their reports.
func (m *Machine) isTimeoutConclusive(q *Query, siteIndex int, state siteState, now time.Duration) bool {
	site := q.routes.streams[siteIndex]
	for sent, status := range q.listRequests(siteIndex) {
		if sent.relay.Region == site.region && status == wire.ItemTimeout {
			return true
		}
	}
	home := m.collectVerdicts(m.regions[site.region].home, site, now)
	isRegionKnown := home.hasFailure || !home.hasDoubt
	return isRegionKnown && state != siteUnknown && !m.hasHomeStream(site, now)
}

// watchRelays follows the relays on which the verdict about a site that q waits for depends.
func (m *Machine) watchRelays(q *Query, now time.Duration) {
	if !q.isWaiting {
		return
	}
	for index, site := range q.routes.streams {
		received := &q.sites[index]
		if received.replyNumber != 0 || received.reason == evidence.ReasonOffline {
			continue
		}
		for _, relay := range site.workingRelays {
			m.probeRelay(q, relay, max(relay.respondedAt, q.startedAt)+responseTimeout, now)
		}
		if received.failure != failureNone {
			continue
		}
		for _, peer := range m.regions[site.region].home {
			peer.watchedUntil = now + responseTimeout
			if relay := peer.conn; relay != nil && relay.isReachable() {
				m.probeRelay(q, relay, q.getObserverProbeTime(relay, site), now)
			}
		}
	}
}

// getObserverProbeTime returns when to probe a relay of the region of site, so that a response arrives at the time that
// hasObservedTimeout requires, and at the proof time.
func (q *Query) getObserverProbeTime(relay *RelayConn, site *siteTracker) time.Duration {
	probeAt := max(relay.respondedAt, q.startedAt) + responseTimeout
	for _, proofAt := range [...]time.Duration{q.startedAt + gather.MinSiteTimeout, q.getProofTime(site)} {
		if relay.respondedAt < proofAt {
			return min(probeAt, max(proofAt-relay.minRoundTrip, relay.respondedAt+gather.RetransmissionGrace))
		}
	}
	return probeAt
}

// probeRelay sends an idle relay an empty request from probeAt on. Only an unanswered request shows that it has failed.
func (m *Machine) probeRelay(q *Query, relay *RelayConn, probeAt, now time.Duration) {
	if relay.unansweredSince == 0 && now >= probeAt {
		q.requests = append(q.requests, request{plan: &plan{relay: relay, slot: wire.SlotSingleUse}, mode: wire.ModeBounds})
		m.sendRequest(q, len(q.requests)-1, now)
	}
}
