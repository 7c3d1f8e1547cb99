package entry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
)

// Progress is the result of Advance. Exactly one field is set.
type Progress struct {
	// WakeAt is when the owner must call Advance again, unless Notify comes first.
	WakeAt time.Duration
	// NeedsRoster asks the owner to call ConfirmRoster with a new read of the roster, and then Advance.
	NeedsRoster bool
	// ClosedBy is set if the query has an answer.
	ClosedBy string
	// Err says why no answer may be saved: a retry could give another.
	Err error
}

// survey summarizes the sites of a query that have not replied.
type survey struct {
	// firstRoundEndsAt is in the future while a site is awaited whether or not it matters.
	firstRoundEndsAt time.Duration
	// firstRoundCount counts the sites that are awaited until then.
	firstRoundCount int
	// unresolvedCount counts the sites that are not offline.
	unresolvedCount int
	// hasBacklog is set if a site lacks a status although its relay responds.
	hasBacklog bool
	// canChange is set if a site can still reply, and expectsStatus if a relay may still report a timeout.
	canChange, expectsStatus bool
	// shedSite is the name of a site that counts as shed, or empty.
	shedSite string
}

// Advance applies the closing rule to q, and sends the further requests that it needs.
// storeReturnedAt is the end of the last outage of the store, during which no site could attach.
func (m *Machine) Advance(q *Query, storeReturnedAt, now time.Duration) Progress {
	// The sites serve a definition for longer than a query lasts after the store last allowed it.
	if state := q.routes.roster.DefinitionState; !state.Allows(q.Definition.Key) {
		return Progress{Err: fmt.Errorf("the profile was read before the network switched to definition %s", state.Active.FormatHex())}
	}
	if overdueAt := q.getOverdueTime(); now < overdueAt && !q.hasOnlyStragglers(now) {
		return Progress{WakeAt: min(overdueAt, max(q.startedAt+MinFirstRound, now+gather.RetransmissionGrace))}
	}
	if q.isReceivingBacklog(now) {
		return Progress{WakeAt: min(q.nextReplyDueAt, q.getDeadline())}
	}
	if m.mergeReplies(q); len(q.unconfirmed) > 0 || q.needsStoreProbe(now) {
		q.rosterRequestedAt = now
		return Progress{NeedsRoster: true}
	}
	progress := m.tryClose(q, m.surveySites(q, storeReturnedAt, now), now)
	if progress.WakeAt == 0 {
		q.isClosed = true
		delete(m.queries, q.id)
	} else if q.getOverdueTime() <= now && now < q.getDeadline() {
		m.rerouteSites(q, now)
		m.probeRelays(q, now)
		progress.WakeAt = min(progress.WakeAt, q.getDeadline())
	}
	return progress
}

// surveySites gives the gather the reason of each site that has not replied.
func (m *Machine) surveySites(q *Query, storeReturnedAt, now time.Duration) (sites survey) {
	q.markUnansweredRequests()
	m.detectInterruption(q, now)
	m.detectEvenSplit(q, storeReturnedAt, now)
	m.recordRunningRegions(q, now)
	isExpired, isIsolated := now >= q.getDeadline(), m.isIsolated(q.routes.roster, now)
	// A site that had less time does not time out, also if it was silent before the query.
	// Nor does any if the entry could not reach the store: the same partition may have cut off the site.
	// Nor does any in an overload: the same load may have silenced it.
	hasHadTime := q.hasTimeForLateSites() && !q.wasInterrupted && !q.wasStoreSlow && q.submittedAt >= storeReturnedAt && q.submittedAt >= m.overloadEndsAt
	var paths pathSummary
	for index, site := range q.routes.roster.Sites {
		if q.sites[index].replyNumber != 0 {
			continue
		}
		if !q.hasPreviousRequests(index) {
			paths = q.summarizePaths(index, now)
		}
		streams := q.routes.streams[index]
		hasStream := len(streams.relays) > 0
		reason, isAttaching := evidence.ReasonLate, !hasStream && m.mayBeAttaching(site)
		isCutOff := isIsolated || m.isPathBroken(q, site.Region, now)
		// A region returns to each entry at another time, so a retry elsewhere would not reach its sites either.
		wasAbsent := &q.sites[index].wasAbsent
		*wasAbsent = *wasAbsent || !hasStream && !isCutOff && !isAttaching && now >= q.startedAt+gather.MinSiteTimeout && !m.isRegionHeard(site.Region, now)
		isAttaching = isAttaching && !*wasAbsent
		hasTimedOut := (paths.hasTimedOut || *wasAbsent) && !q.lacksRegionalTimeout(index)
		switch {
		// A site attaches after it registers, and only while the store is up.
		case !hasStream && !isCutOff && !isAttaching && now >= max(streams.offlineAt, max(storeReturnedAt, q.convertTime(site.LoadedAt))+offlineDelay):
			q.setMissing(index, evidence.ReasonOffline)
			continue
		case isCutOff, isAttaching, isExpired && !hasHadTime, hasStream && !hasTimedOut && (isExpired || !paths.isPending):
			reason, sites.shedSite = evidence.ReasonShed, cmp.Or(sites.shedSite, site.Name)
			sites.expectsStatus = sites.expectsStatus || paths.isOpen
		}
		q.setMissing(index, reason)
		sites.unresolvedCount++
		sites.canChange = sites.canChange || paths.isOpen || reason == evidence.ReasonLate || !hasStream ||
			slices.ContainsFunc(streams.relays, func(relay *RelayConn) bool { return !q.hasRequested(index, relay) })
		if hasStream && !paths.isSuspected {
			sites.firstRoundCount++
			sites.firstRoundEndsAt = max(sites.firstRoundEndsAt, q.startedAt+MinFirstRound)
		}
		if hasStream && !paths.isPending && !paths.hasTimedOut {
			sites.firstRoundEndsAt = max(sites.firstRoundEndsAt, paths.overdueAt)
			sites.hasBacklog = sites.hasBacklog || paths.isResponsive
		}
	}
	// A load balancer retries only a prompt refusal at another coordinator. A new process is still connecting.
	sites.canChange = sites.canChange && (now < offlineDelay || !m.isCutOffFromSites(q.routes.roster))
	q.expectedReplyCount = q.repliedCount + sites.unresolvedCount
	return sites
}

// setMissing touches the gather's large site entry only if the reason has changed.
func (q *Query) setMissing(siteIndex int, reason evidence.Reason) {
	if site := &q.sites[siteIndex]; site.reason != reason {
		site.reason = reason
		q.gather.SetMissing(siteIndex, reason)
	}
}

// convertTime returns the machine's time at the wall time instant.
func (q *Query) convertTime(instant time.Time) time.Duration {
	return q.submittedAt + instant.Sub(q.CreatedAt)
}

func (m *Machine) explainFailure(q *Query, sites survey, now time.Duration) error {
	switch {
	case m.isInMinority():
		return fmt.Errorf("this coordinator reaches only %d of %d coordinators", m.reachableCount, m.peerCount)
	case m.isIsolated(q.routes.roster, now):
		return fmt.Errorf("sites are missing, and this coordinator reached at most half of the %d coordinators within the last %v", m.peerCount, isolationRecoveryTime)
	case !q.hasTimeForLateSites():
		return fmt.Errorf("timeout_ms left only %d ms to wait for late sites", gather.GetDeadline(q.Timeout).Milliseconds())
	case q.wasStoreSlow:
		return fmt.Errorf("sites are missing, and the store did not respond to this coordinator for over %v meanwhile", maxStoreDelay)
	case sites.shedSite != "":
		return fmt.Errorf("sites that could change the answer, such as %s, were shed under load, or their relays did not respond in time", sites.shedSite)
	}
	return fmt.Errorf("no coordinator that holds the catalogs of the missing sites gave their bounds within %v", now-q.startedAt)
}
