package entry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// Progress is the result of Advance. Exactly one field is set.
type Progress struct {
	// WakeAt is when the owner must call Advance again, unless Notify comes first.
	WakeAt time.Duration
	// NeedsRoster asks the owner to call ConfirmRoster with a new read of the roster, and then Advance.
	NeedsRoster bool
	// NeedsDecision asks the owner to call Query.PrepareDecision, and then Advance.
	NeedsDecision bool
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
	// expectsWitness is set if a report of the witnesses may still show that a site has failed.
	expectsWitness bool
	// shedSite is the name of a site that counts as shed, or empty.
	shedSite string
}

// getStatusGrace returns how long after its deadline a query with timeout awaits a verdict on its shed sites.
// The save keeps at least half of its quarter of the timeout.
func (s *survey) getStatusGrace(timeout time.Duration) time.Duration {
	switch {
	case s.expectsWitness:
		return timeout / 8
	case s.expectsStatus:
		return timeout / 16
	}
	return 0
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
	if q.isSurveyPremature(now) {
		return Progress{WakeAt: min(q.nextSurveyAt, q.getDeadline())}
	}
	m.mergeReplies(q)
	if len(q.unconfirmed) > 0 {
		return Progress{NeedsRoster: true}
	}
	progress := m.tryClose(q, m.surveySites(q, storeReturnedAt, now), now)
	q.isDecisionPrepared = progress.NeedsDecision
	if progress.NeedsDecision {
		return progress
	}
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
	isExpired, entryState := now >= q.getDeadline(), m.getEntryState(now)
	isEverySiteShed := entryState == entryIsolated || isExpired && !m.areTimeoutsValid(q, storeReturnedAt)
	var paths pathSummary
	for index, site := range q.routes.streams {
		received := &q.sites[index]
		if received.replyNumber != 0 {
			if entryState == entryRecovering {
				site.recoveredAt = max(site.recoveredAt, q.startedAt)
			}
			continue
		}
		if !q.hasPreviousRequests(index) {
			paths = q.summarizePaths(index, now)
		}
		state, hasStream := m.updateSite(site, now), len(site.relays) > 0
		// A site attaches only while the store is up.
		if state == siteOffline && now >= storeReturnedAt+offlineDelay {
			q.setMissing(index, evidence.ReasonOffline)
			continue
		}
		received.failure = m.updateFailure(q, index, state, now)
		reason := evidence.ReasonLate
		if isEverySiteShed || isExpired && m.mayIsolationHide(site, now) || !m.isSiteLate(q, index, state, paths, now) {
			reason, sites.shedSite = evidence.ReasonShed, cmp.Or(sites.shedSite, site.name)
			sites.expectsStatus = sites.expectsStatus || paths.isOpen
			sites.expectsWitness = sites.expectsWitness || state == siteUnknown
		}
		q.setMissing(index, reason)
		sites.unresolvedCount++
		sites.canChange = sites.canChange || paths.isOpen || reason == evidence.ReasonLate || !hasStream ||
			slices.ContainsFunc(site.relays, func(relay *RelayConn) bool { return !q.hasRequested(index, relay) })
		if hasStream && !paths.isSuspected {
			sites.firstRoundCount++
			sites.firstRoundEndsAt = max(sites.firstRoundEndsAt, q.startedAt+MinFirstRound)
		}
		if hasStream && !paths.isPending && !paths.hasTimedOut {
			sites.firstRoundEndsAt = max(sites.firstRoundEndsAt, paths.overdueAt)
			sites.hasBacklog = sites.hasBacklog || paths.isResponsive
		}
	}
	// A load balancer retries only a prompt refusal at another coordinator.
	sites.canChange = sites.canChange && !m.hasLostQuorum(now)
	q.expectedReplyCount = q.repliedCount + sites.unresolvedCount
	q.surveyedCount, q.nextSurveyAt = sites.unresolvedCount, now+q.getSurveyInterval(sites.unresolvedCount)
	return sites
}

// areTimeoutsValid reports whether q gave its sites enough time, and the entry was neither isolated nor overloaded
// meanwhile. The same fault or load may otherwise have silenced them.
func (m *Machine) areTimeoutsValid(q *Query, storeReturnedAt time.Duration) bool {
	lastFaultAt := max(m.isolatedAt, storeReturnedAt, m.overloadEndsAt)
	return q.hasTimeForLateSites() && q.submittedAt >= lastFaultAt
}

// minHomeObservation is how long a relay of a site's region must have missed the site, if that relay then fails too.
// The witnesses may need the rest of a hedged query's time to confirm the relay's failure.
const minHomeObservation = gather.MinSiteTimeout / 2

// siteFailure is a query's memory of a site that was siteFailed during it.
type siteFailure uint8

const (
	failureNone siteFailure = iota
	// failureUntilReturn: the site lacked a stream in a running region. If it attaches, a retry would reach it.
	failureUntilReturn
	// failureFinal: the site was unresponsive, or its region was down. Both return to each entry at another time.
	failureFinal
)

// updateFailure returns the next siteFailure of a site of q.
func (m *Machine) updateFailure(q *Query, siteIndex int, state siteState, now time.Duration) siteFailure {
	site, failure := q.routes.streams[siteIndex], q.sites[siteIndex].failure
	failedDuration := now - max(site.workedAt, q.startedAt)
	switch {
	case state == siteOnline && failure != failureFinal:
		return failureNone
	case state < siteFailed, failedDuration < minHomeObservation:
		return failure
	case len(site.relays) == 0 && m.isRegionResponding(site.region, now):
		return max(failure, failureUntilReturn)
	case failedDuration < gather.MinSiteTimeout:
		return failure
	}
	return failureFinal
}

// isSiteLate reports whether the site itself is the reason that q lacks its reply.
func (m *Machine) isSiteLate(q *Query, siteIndex int, state siteState, paths pathSummary, now time.Duration) bool {
	site := q.routes.streams[siteIndex]
	switch {
	case state >= siteFailed && len(site.relays) == 0, q.sites[siteIndex].failure != failureNone && !paths.isShed:
		return true
	case paths.hasTimedOut:
		return m.isTimeoutConclusive(q, siteIndex, state, now)
	}
	return paths.isPending && state != siteUnknown && now < q.getDeadline()
}

// isTimeoutConclusive reports whether a relay of the site's region has reported its timeout or missed it until the
// relay's own silence, or they are known to have no stream. The stream to the backup region crosses the path that may have delayed their reports.
func (m *Machine) isTimeoutConclusive(q *Query, siteIndex int, state siteState, now time.Duration) bool {
	site := q.routes.streams[siteIndex]
	for sent, status := range q.listRequests(siteIndex) {
		if sent.relay.Region == site.region && (status == wire.ItemTimeout || sent.wasLateUntilSilence(status, now)) {
			return true
		}
	}
	home := m.collectVerdicts(m.regions[site.region].home, site, now)
	isRegionKnown := home.hasFailure || !home.hasDoubt
	return isRegionKnown && state != siteUnknown && !m.hasHomeStream(site, now)
}

// wasLateUntilSilence reports whether the relay lacked the reply of a site with status for minHomeObservation, and then stopped responding.
func (r *request) wasLateUntilSilence(status wire.ItemKind, now time.Duration) bool {
	isLate := status == wire.ItemLate || status == wire.ItemSuspected
	return isLate && r.relay.respondedAt-r.sentAt >= minHomeObservation && !r.relay.isResponding(now)
}

// probeRelays sends an empty request to each idle relay of the sites that q waits for. Only an unanswered request
// shows that a relay has failed since its last response.
func (m *Machine) probeRelays(q *Query, now time.Duration) {
	if !q.isWaiting {
		return
	}
	for index, site := range q.routes.streams {
		if q.sites[index].replyNumber != 0 || q.sites[index].reason == evidence.ReasonOffline {
			continue
		}
		for _, relay := range site.workingRelays {
			if relay.unansweredSince == 0 && now-max(relay.respondedAt, q.startedAt) >= responseTimeout {
				q.requests = append(q.requests, request{plan: &plan{relay: relay, slot: wire.SlotSingleUse}, mode: wire.ModeBounds})
				m.sendRequest(q, len(q.requests)-1, now)
			}
		}
	}
}

// setMissing touches the gather's large site entry only if the reason has changed.
func (q *Query) setMissing(siteIndex int, reason evidence.Reason) {
	if site := &q.sites[siteIndex]; site.reason != reason {
		site.reason = reason
		q.gather.SetMissing(siteIndex, reason)
	}
}

func (m *Machine) explainFailure(q *Query, sites survey, now time.Duration) error {
	switch {
	case m.isolationCause != nil:
		return fmt.Errorf("sites are missing, and %w", m.isolationCause)
	case m.getEntryState(now) == entryRecovering, q.submittedAt < m.isolatedAt:
		return fmt.Errorf("sites are missing, and this coordinator was cut off from the store or most coordinators within the last %v", maxRecoveryTime)
	case !q.hasTimeForLateSites():
		return fmt.Errorf("timeout_ms left only %d ms to wait for late sites", gather.GetDeadline(q.Timeout).Milliseconds())
	case sites.shedSite != "":
		return fmt.Errorf("sites that could change the answer, such as %s, were shed under load, or their relays did not respond in time", sites.shedSite)
	}
	return fmt.Errorf("no coordinator that holds the catalogs of the missing sites gave their bounds within %v", now-q.startedAt)
}
