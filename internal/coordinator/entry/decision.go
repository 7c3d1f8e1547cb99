package entry

import (
	"errors"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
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
	// withheldBounds holds the bounds that the sites themselves have stated.
	withheldBounds map[partPosition]int32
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
	inputs := &answer.Inputs{
		QueryID: q.ID, Hospital: q.Principal.Hospital, Requester: q.Principal.Requester(), RequestDigest: q.RequestDigest,
		CreatedAt: q.CreatedAt, Profile: q.Profile, Sites: sites.EmptyResults, SiteTable: sites.SiteTable,
		MethodVersion: answer.MethodVersion, NetworkPatientBound: sites.PatientBound,
	}
	for _, stratum := range q.Strata {
		inputs.Strata = append(inputs.Strata, answer.Stratum{Stratum: stratum})
	}
	matched := inputs.ListStrata()[0].Profile
	inputs.Therapies = q.Definition.ListAssessedRows(matched)
	inputs.IsSingleStratum = q.Definition.Vocabulary.IsSingleStratum(matched)
	inputs.PatientBlock = q.Definition.Vocabulary.FindPatientBlock(matched)
	q.gather = q.decoder.packets.NewGather(inputs, q.getBound)
	q.gather.DuplicatesBySite, q.gather.AreExactCopies = sites.DuplicatesBySite, sites.AreExactCopies
}

// getBound returns the lowest bound of a site that the query knows for one part.
func (q *Query) getBound(partIndex, siteIndex int) int32 {
	site := q.routes.roster.Sites[siteIndex]
	if bound, isWithheld := q.withheldBounds[partPosition{partIndex, siteIndex}]; isWithheld {
		return site.AdjustBound(bound)
	}
	if q.sites[siteIndex].boundKind == wire.ItemNone {
		return site.GetMaxBound()
	}
	return site.AdjustBound(q.getBounds(siteIndex)[partIndex])
}

// mergeReply accepts only a registered evidence version. isRosterNewer says whether q.confirmed was read after the reply arrived.
func (q *Query) mergeReply(encoded encodedReply, isRosterNewer bool) {
	siteName := q.routes.roster.Sites[encoded.siteIndex].Name
	var buffer [profile.MaxStratumCount]*evidence.Reply
	parts := buffer[:q.getPartCount()]
	version, err := q.parseParts(encoded, parts)
	// An unreadable registration has no version to compare with.
	if known := q.routes.roster.EvidenceVersions[encoded.siteIndex]; err == nil && version > known && known != 0 {
		if !isRosterNewer {
			q.unconfirmed = append(q.unconfirmed, encoded)
			q.gather.MergeInvalid(encoded.siteIndex)
			return
		}
		if registered := q.confirmed.FindSite(siteName).EvidenceVersion; version > registered {
			err = fmt.Errorf("evidence version %d is above the registered version %d", version, registered)
		}
	}
	for index := 0; index < len(parts) && err == nil; index++ {
		err = q.acceptWithheld(partPosition{index, encoded.siteIndex}, parts[index])
	}
	if err != nil {
		q.decoder.onInvalidReply(siteName, err)
		q.gather.MergeInvalid(encoded.siteIndex)
		return
	}
	q.gather.Merge(encoded.siteIndex, parts...)
}

// parseParts decodes encoded into parts, and returns their highest evidence version.
func (q *Query) parseParts(encoded encodedReply, parts []*evidence.Reply) (version uint64, err error) {
	var encodedParts [profile.MaxStratumCount][]byte
	if err := wire.SplitParts(encoded.data, encodedParts[:len(parts)]); err != nil {
		return 0, err
	}
	hasFindingPacket := false
	for index := range parts {
		if parts[index], err = q.gather.ParseReply(index, encoded.siteIndex, encodedParts[index]); err != nil {
			return 0, err
		}
		version = max(version, parts[index].Packet.EvidenceVersion)
		if len(parts) == 1 || parts[index].State != evidence.Included || !q.Strata[index].Role.HasFindings() {
			continue
		}
		if hasFindingPacket && q.Strata[index].Role == profile.RoleAnyLine {
			return 0, errors.New("the site sent a packet for any line beside one for a line, so its patients would count twice")
		}
		hasFindingPacket = true
	}
	return version, nil
}
