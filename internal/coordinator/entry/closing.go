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
	// NeedsDecision asks the owner to call Query.PrepareDecision, and then Advance.
	NeedsDecision bool
	// ClosedBy is set if the query has an answer.
	ClosedBy string
	// Err says why no answer may be saved: a retry could give another.
	Err error
}

// survey summarizes the sites of a query that have not replied.
type survey struct {
	// isExpired is set if surveyedAt is not before the deadline.
	surveyedAt time.Duration
	isExpired  bool
	// firstRoundEndsAt is in the future while a site is awaited whether or not it matters.
	firstRoundEndsAt time.Duration
	// firstRoundCount counts the sites that are awaited until then. With mayOmitStragglers, a decision could end the first round early.
	firstRoundCount   int
	mayOmitStragglers bool
	// unresolvedCount counts the sites that are not offline, and failedCount those of them in the state siteFailed.
	unresolvedCount, failedCount int
	// hasBacklog is set if a site lacks a status although its relay responds.
	hasBacklog bool
	// canChange is set if a site can still reply.
	canChange bool
	// expectsVerdict is set if a relay or the witnesses may still show that a shed site has failed.
	expectsVerdict bool
	// shedSite is the name of a site that counts as shed, or empty.
	shedSite string
}

func (s *survey) isFirstRound() bool { return !s.isExpired && s.surveyedAt < s.firstRoundEndsAt }

// statusGraceDivisor leaves the save at least half of its quarter of the timeout.
const statusGraceDivisor = 8

// getStatusGrace returns how long after its deadline a query with timeout awaits a verdict on its shed sites.
func (s *survey) getStatusGrace(timeout time.Duration) time.Duration {
	if s.expectsVerdict {
		return timeout / statusGraceDivisor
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
	m.wakeUpDelay.recordWakeUp(q.wakeAt, now)
	m.returnCreditOfLongTail(q, now)
	progress := m.stepQuery(q, storeReturnedAt, now)
	q.wakeAt = progress.WakeAt
	return progress
}

func (m *Machine) stepQuery(q *Query, storeReturnedAt, now time.Duration) (progress Progress) {
	if q.frozenSurvey != nil {
		progress = m.unfreezeQuery(q, now)
	} else if surveyAt := q.getSurveyTime(now); surveyAt > now {
		return Progress{WakeAt: surveyAt}
	} else if progress = m.tryClose(q, m.surveySites(q, storeReturnedAt, now), now); progress.NeedsDecision && q.isReceivingBacklog(now) {
		q.frozenSurvey = nil // Only the survey has shown how many replies are outstanding.
		return Progress{WakeAt: min(q.nextReplyDueAt, q.getDeadline())}
	}
	if progress.NeedsDecision || progress.NeedsRoster {
		return progress
	}
	if progress.WakeAt == 0 {
		q.isClosed = true
		delete(m.queries, q.id)
	} else if q.getOverdueTime() <= now && now < q.getDeadline() {
		m.rerouteSites(q, now)
		m.watchRelays(q, now)
		progress.WakeAt = min(progress.WakeAt, q.getDeadline())
	}
	return progress
}

// getSurveyTime returns now, or until when a survey would be useless without a further response.
func (q *Query) getSurveyTime(now time.Duration) time.Duration {
	switch overdueAt := q.getOverdueTime(); {
	case now < overdueAt && !q.hasOnlyStragglers(now):
		return min(overdueAt, max(q.startedAt+MinFirstRound, now+gather.RetransmissionGrace))
	case q.isReceivingBacklog(now):
		return min(q.nextReplyDueAt, q.getDeadline())
	case q.isSurveyPremature(now):
		return min(q.nextSurveyAt, q.getDeadline())
	}
	return now
}

// notifyIfDue follows a response. It wakes the owner only if Advance could then survey q before the owner's timer.
func (q *Query) notifyIfDue(now time.Duration) {
	switch {
	case q.isReceivingBacklog(now), q.isSurveyPremature(now) && q.wakeAt != 0 && q.wakeAt <= q.nextSurveyAt:
	case q.unreportedCount == 0 || q.isOverdue || q.hasOnlyStragglers(now):
		q.Notify()
	}
}

// surveySites sets the reason of each site that has not replied.
func (m *Machine) surveySites(q *Query, storeReturnedAt, now time.Duration) *survey {
	isExpired, entryState := now >= q.getDeadline(), m.getEntryState(now)
	sites := &survey{surveyedAt: now, isExpired: isExpired, firstRoundEndsAt: q.getOverdueTime()}
	q.isOverdue = now >= sites.firstRoundEndsAt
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
		// A site attaches only while the store is up. One that returns during q is asked, but q neither awaits nor sheds it.
		switch wasOffline := q.startedAt < site.offlineUntil && received.firstRequestIndex == 0; {
		case !wasOffline:
		case m.mayHideReturn(site, q.startedAt, now):
			state = siteUnknown
		case site.mayHaveReturnedBefore(q.startedAt, now) && !q.isStillSilent(index, now):
			state = m.observeSite(site, now)
		case now >= storeReturnedAt+offlineDelay:
			q.setMissing(index, evidence.ReasonOffline)
			continue
		}
		received.failure = m.updateFailure(q, index, state, now)
		report := m.collectReport(q, index, state, paths, now)
		report.isEntryAtFault = isEverySiteShed || isExpired && m.mayIsolationHide(site, now)
		reason := classifySite(report)
		if reason == evidence.ReasonShed {
			sites.shedSite = cmp.Or(sites.shedSite, site.name)
			sites.expectsVerdict = sites.expectsVerdict || paths.isOpen || state != siteOnline
		}
		q.setMissing(index, reason)
		sites.unresolvedCount++
		if state >= siteFailed {
			sites.failedCount++
		}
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
	sites.mayOmitStragglers = !q.hasSecondRequests && gather.AreFewStragglers(sites.firstRoundCount, len(q.sites)) && q.hasOnlyStragglers(now)
	q.expectedReplyCount = q.repliedCount + sites.unresolvedCount
	q.surveyedCount, q.nextSurveyAt = sites.unresolvedCount, now+q.getSurveyInterval(sites.unresolvedCount)
	return sites
}

// areTimeoutsValid reports whether q gave its sites enough time, and the entry was not isolated and refused no query
// meanwhile. The same fault or load may otherwise have silenced them.
func (m *Machine) areTimeoutsValid(q *Query, storeReturnedAt time.Duration) bool {
	lastFaultAt := max(m.isolatedAt, storeReturnedAt, m.getLastRefusalTime())
	return q.hasTimeForLateSites() && q.submittedAt >= lastFaultAt
}

func (q *Query) setMissing(siteIndex int, reason evidence.Reason) {
	if site := &q.sites[siteIndex]; site.reason != reason {
		site.reason, q.changedReasonIndexes, q.isDecided = reason, append(q.changedReasonIndexes, int32(siteIndex)), false
	}
}

func (m *Machine) explainFailure(q *Query, sites *survey, now time.Duration) error {
	switch {
	case m.isolationCause != nil:
		return fmt.Errorf("sites are missing, and %w", m.isolationCause)
	case m.getEntryState(now) == entryRecovering, q.submittedAt < m.isolatedAt:
		return fmt.Errorf("sites are missing, and this coordinator was cut off from the store or most coordinators within the last %v", maxRecoveryTime)
	case !q.hasTimeForLateSites():
		return fmt.Errorf("timeout_ms left only %d ms to wait for late sites", gather.GetDeadline(q.Timeout).Milliseconds())
	case sites.shedSite != "" && q.submittedAt < m.getLastRefusalTime():
		return fmt.Errorf("sites that could change the answer, such as %s, were shed under load: this coordinator refused other queries meanwhile", sites.shedSite)
	case sites.shedSite != "":
		return fmt.Errorf("sites that could change the answer, such as %s, were shed under load, or their relays did not respond in time", sites.shedSite)
	}
	return fmt.Errorf("no coordinator that holds the catalogs of the missing sites gave their bounds within %v", now-q.startedAt)
}
