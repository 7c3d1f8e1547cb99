package entry

import (
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// The machine neither decodes a reply nor decides. It freezes a query after a survey, and the query's owner does both beside
// the machine's calls. The items of further responses are deferred meanwhile, so the next Advance applies the closing rule to
// the state and the time of that survey. See journal/entry-cost.md.

// decider is the part of a scatter that PrepareDecision uses.
type decider struct {
	// gather is nil until the first round may be over, so that
	// the replies are decoded, pooled and rendered while they are in the processor's cache.
	gather *gather.Gather
	// mergedCount of inbox.replies are in the gather.
	mergedCount int
	// unconfirmed holds the packets whose evidence version is newer than the roster's.
	unconfirmed []encodedReply
	// changedReasonIndexes lists the sites whose siteInbox.reason the gather lacks.
	changedReasonIndexes []int32
	// verdict is the result of the last PrepareDecision.
	verdict verdict
	// frozenSurvey is set from Progress.NeedsDecision until the next Advance, and deferred holds the responses of that time.
	frozenSurvey *survey
	deferred     []arrival
	// hasDiscardedVerdict is set once deferred replies have prevented a close.
	hasDiscardedVerdict bool
}

// verdict is the result of gather.Gather.TryClose.
type verdict struct {
	decision *answer.Decision
	closedBy string
	// isExpired is the argument of TryClose. canOmitStragglers is the result of gather.Gather.CanOmitStragglers.
	isExpired, canOmitStragglers bool
	// isSkipped is set if TryClose was not called, because the first round could not have ended with any decision.
	isSkipped bool
}

// appliesTo reports whether the verdict answers what tryClose asks after the survey of sites.
func (v *verdict) appliesTo(sites *survey) bool {
	return v.isExpired == sites.isExpired && (!v.isSkipped || sites.isFirstRound())
}

// arrival is a response, with its own copy of the items.
type arrival struct {
	wire.Response
	arrivedAt time.Duration
	// isFirst is set if no earlier response to the request had a scatter id.
	isFirst bool
}

// decoder is what the queries of a machine share in PrepareDecision. It is safe for concurrent use.
type decoder struct {
	packets        gather.PacketCache
	onInvalidReply func(siteName string, cause error)
}

// PrepareDecision decodes the new replies, and decides. It may run beside the machine's calls.
func (q *Query) PrepareDecision() {
	if q.gather == nil {
		q.startGather()
	}
	for ; q.mergedCount < len(q.replies); q.mergedCount++ {
		q.mergeReply(q.replies[q.mergedCount], false)
	}
	for _, index := range q.changedReasonIndexes {
		if site := &q.sites[index]; site.replyNumber == 0 {
			q.gather.SetMissing(int(index), site.reason)
		}
	}
	q.changedReasonIndexes = q.changedReasonIndexes[:0]
	if len(q.unconfirmed) > 0 {
		return
	}
	q.verdict, q.isDecided = verdict{isExpired: q.frozenSurvey.isExpired, isSkipped: q.frozenSurvey.isFirstRound() && q.gather.NeedsStragglers()}, true
	if v := &q.verdict; !v.isSkipped {
		v.decision, v.closedBy = q.gather.TryClose(v.isExpired)
		v.canOmitStragglers = q.gather.CanOmitStragglers(v.decision, v.closedBy)
	}
}

// unfreezeQuery applies the closing rule to the frozen survey, and then adds the deferred responses.
func (m *Machine) unfreezeQuery(q *Query, now time.Duration) Progress {
	progress := Progress{NeedsRoster: true}
	if len(q.unconfirmed) == 0 {
		progress = m.tryClose(q, q.frozenSurvey, now)
	}
	deferred, previousCount := q.deferred, q.repliedCount
	q.frozenSurvey, q.deferred = nil, nil
	for index := range deferred {
		if err := q.addItems(&deferred[index]); err != nil {
			q.requests[deferred[index].RequestIndex].relay.sender.Close(err)
		}
	}
	addedCount := q.repliedCount - previousCount
	mayOmitAdded := addedCount == 0 || q.verdict.canOmitStragglers && gather.AreFewStragglers(addedCount, len(q.sites))
	switch {
	case progress.Err != nil && len(deferred) > 0:
		return Progress{WakeAt: now}
	// The answer may lack the new replies as it would if they had arrived just after the close. One further decision is worth its time unless they are stragglers.
	case progress.ClosedBy != "" && !mayOmitAdded && !q.hasDiscardedVerdict:
		q.hasDiscardedVerdict = true
		return Progress{WakeAt: now}
	}
	return progress
}

func (q *Query) startGather() {
	sites := q.routes.roster
	q.gather = q.decoder.packets.NewGather(&answer.Inputs{
		QueryID: q.ID, Hospital: q.Principal.Hospital, Requester: q.Principal.Requester(), RequestDigest: q.RequestDigest, CreatedAt: q.CreatedAt,
		Profile: q.Profile, Therapies: q.Definition.ListAssessedRows(q.Profile), Sites: sites.EmptyResults, SiteTable: sites.SiteTable,
		IsSingleStratum: q.Definition.Vocabulary.IsSingleStratum(q.Profile), PatientBlock: q.Definition.Vocabulary.FindPatientBlock(q.Profile),
		MethodVersion: q.MethodVersion, NetworkPatientBound: sites.PatientBound,
	}, q.getBound)
	q.gather.DuplicatesBySite, q.gather.AreExactCopies = sites.DuplicatesBySite, sites.AreExactCopies
}

// getBound returns the lowest bound of a site that the query knows.
func (q *Query) getBound(siteIndex int) int32 {
	site, received := q.routes.roster.Sites[siteIndex], &q.sites[siteIndex]
	if received.boundKind == wire.ItemNone {
		return site.GetMaxBound()
	}
	return site.AdjustBound(received.bound)
}

// mergeReply accepts only a registered evidence version. isRosterNewer says whether q.confirmed was read after the reply arrived.
func (q *Query) mergeReply(encoded encodedReply, isRosterNewer bool) {
	site := q.routes.roster.Sites[encoded.siteIndex]
	reply, err := q.gather.ParseReply(encoded.siteIndex, encoded.data)
	// An unreadable registration has no version to compare with.
	if known := q.routes.roster.EvidenceVersions[encoded.siteIndex]; err == nil && reply.Packet.EvidenceVersion > known && known != 0 {
		version := reply.Packet.EvidenceVersion
		if !isRosterNewer {
			q.unconfirmed = append(q.unconfirmed, encoded)
			q.gather.MergeInvalid(encoded.siteIndex)
			return
		}
		if registered := q.confirmed.FindSite(site.Name).EvidenceVersion; version > registered {
			err = fmt.Errorf("evidence version %d is above the registered version %d", version, registered)
		}
	}
	if err == nil {
		err = q.acceptWithheld(encoded.siteIndex, reply)
	}
	if err != nil {
		q.decoder.onInvalidReply(site.Name, err)
		q.gather.MergeInvalid(encoded.siteIndex)
		return
	}
	q.gather.Merge(encoded.siteIndex, reply)
}
