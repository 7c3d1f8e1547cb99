package site

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/ledger"
)

// maxPartCount counts the total, the earlier packet, the remainder and the blocks.
const maxPartCount = 3 + evidence.MaxBlockCount

// pendingRelease is a part of a request that waits for the ledger.
type pendingRelease struct {
	pendingRequest
	// waitCount counts the submitted charges that are undecided, plus 1 while more can follow.
	waitCount atomic.Int32
	// parts follows those of entry up to partCount, so the first is the total.
	parts [maxPartCount]pendingPart
}

type pendingRequest struct {
	responder *responder
	reply     *pendingReply
	// requestPartIndex is the index in the request's Parts.
	requestPartIndex int
	demand           withholding.Demand
	cache            *replyCache
	entry            cacheEntry
	partCount        int
	// areSectionsDue is set while the sections wait for a total that the ledger has blocked.
	areSectionsDue bool
}

type pendingPart struct {
	cached cachedPart
	charge ledger.Charge
	// outcome is ledger.Unavailable for a part that is neither released nor submitted.
	outcome ledger.Outcome
}

func (p *pendingPart) isAllowed() bool {
	return p.outcome == ledger.Released || p.outcome == ledger.Replayed
}

// releasePool holds *pendingRelease values that have only each charge.Done set.
var releasePool sync.Pool

func newPendingRelease() *pendingRelease {
	if p, isReused := releasePool.Get().(*pendingRelease); isReused {
		return p
	}
	p := &pendingRelease{}
	for index := range p.parts {
		p.parts[index].charge.Done = func(outcome ledger.Outcome) {
			p.parts[index].outcome = outcome
			p.endWait()
		}
	}
	return p
}

// chargeAndSend sends a packet of which a part is new, once the ledger allows its total. It leaves out the sections that the ledger does not allow.
func (r *responder) chargeAndSend(reply *pendingReply, charged *result, now time.Time) {
	request, cache, entry := &reply.request, reply.cache, charged.entry
	p := newPendingRelease()
	p.pendingRequest = pendingRequest{
		responder: r, reply: reply, requestPartIndex: charged.partIndex, demand: charged.getPart().Demand,
		cache: cache, entry: entry,
	}
	audited := audit.Request{Time: now, QueryHash: request.QueryHash, Requester: string(request.Requester)}
	cache.mutex.Lock()
	for cached := range entry.listParts() {
		part := &p.parts[p.partCount]
		part.cached, part.charge.Request, part.charge.IsLimited = cached, audited, !request.IsUnlimited
		part.charge.Release = cache.describePart(entry, cached)
		if cached.isReleased() {
			part.outcome = ledger.Replayed
		}
		p.partCount++
	}
	cache.mutex.Unlock()

	p.waitCount.Store(1)
	if total := &p.parts[0]; !total.isAllowed() {
		p.waitCount.Add(1)
		total.charge.LimitPercent = p.getLimitPercent()
		p.areSectionsDue = r.ledger.Submit(&total.charge)
	}
	if p.areSectionsDue || r.commitPacer.isCongested() {
		reply.sendDeferral()
	}
	if !p.areSectionsDue {
		p.submitSections()
	}
	p.endWait()
}

func sendDeferral(writer ReplyWriter, requestID uint64) {
	if stream, isStream := writer.(deferralWriter); isStream {
		stream.WriteDeferral(requestID)
	}
}

// submitSections charges the blocks together with their remainder, because fewer blocks would leave one on which the guard has not ruled.
func (p *pendingRelease) submitSections() {
	sections := p.parts[1:p.partCount]
	if len(sections) > 0 && sections[0].cached.getKind() == disclosure.PartEarlier {
		p.submitSection(evidence.SectionEarlier, sections[:1], p.demand.GetEarlierLimitPercent())
		sections = sections[1:]
	}
	p.submitSection(evidence.SectionBlocks, sections, withholding.BlocksLimitPercent)
}

func (p *pendingRelease) getLimitPercent() uint64 {
	return p.demand.GetLimitPercent(int32(p.parts[0].cached.getPatientCount()))
}

// submitSection applies optionalPercent unless the query needs section.
func (p *pendingRelease) submitSection(section evidence.SectionSet, parts []pendingPart, optionalPercent uint64) {
	charges := make([]*ledger.Charge, 0, maxPartCount)
	for index := range parts {
		if !parts[index].isAllowed() {
			charges = append(charges, &parts[index].charge)
		}
	}
	if len(charges) == 0 {
		return
	}
	p.waitCount.Add(int32(len(charges)))
	isNeeded, submit, limitPercent := p.demand.Sections&section != 0, p.responder.ledger.SubmitOptional, optionalPercent
	if isNeeded {
		submit, limitPercent = p.responder.ledger.SubmitNeeded, p.getLimitPercent()
	}
	switch isAdmitted, isBlocked := submit(p.parts[0].cached.getID(), charges, limitPercent); {
	case !isAdmitted:
		p.waitCount.Add(-int32(len(charges)))
	case isBlocked && isNeeded:
		p.reply.sendDeferral()
	case isBlocked:
		time.AfterFunc(ledger.OptionalTimeout, p.responder.ledger.RetryBlocked)
	}
}

func (p *pendingRelease) endWait() {
	if p.waitCount.Add(-1) > 0 {
		return
	}
	if p.areSectionsDue && p.parts[0].isAllowed() {
		p.areSectionsDue = false
		p.waitCount.Store(1)
		p.submitSections()
		p.endWait()
		return
	}
	// Load is no reason to leave out a needed section.
	if p.demand.Sections&evidence.NeededSections != 0 && slices.ContainsFunc(p.parts[1:p.partCount], func(part pendingPart) bool { return part.outcome == ledger.Deferred }) {
		p.parts[0].outcome = ledger.Deferred
	}
	if p.parts[0].isAllowed() {
		p.responder.addPacket(p)
		return
	}
	p.completeWithoutPacket()
	p.recycle()
}

func (p *pendingRelease) recycle() {
	for index := range p.partCount {
		p.parts[index] = pendingPart{charge: ledger.Charge{Done: p.parts[index].charge.Done}}
	}
	p.pendingRequest = pendingRequest{}
	releasePool.Put(p)
}

// completeWithoutPacket acts on the outcome of a total that the ledger has not allowed.
func (p *pendingRelease) completeWithoutPacket() {
	switch p.parts[0].outcome {
	case ledger.Resumed:
		p.repeatRequest()
	case ledger.OverBudget:
		p.sendRefusal(evidence.ReasonBudgetExhausted)
	case ledger.OverShare:
		p.sendRefusal(evidence.ReasonRequesterLimit)
	case ledger.Deferred:
		p.reply.sendDeferral()
		p.complete(nil, outcomeUnanswered)
	case ledger.Unavailable:
		p.complete(unavailableMessage, outcomeUnanswered)
	}
}

// sectionSet has an element for each disclosure.PartKind.
type sectionSet [len(disclosure.PartNames)]bool

// sendPacket sends the total, and each section of which every part has an audit record for this request.
func (p *pendingRelease) sendPacket() {
	omitted, outcome := p.listOmittedSections(), outcomeReplayed
	if p.parts[0].outcome == ledger.Released {
		outcome = outcomeReleased
	}
	message, err := p.cache.removeSections(p.entry.getMessage(), omitted, p.demand.Sections)
	if omitted[disclosure.PartTotal] || err != nil {
		p.complete(unavailableMessage, outcomeUnanswered)
	} else {
		p.complete(message, outcome)
	}
}

func (p *pendingRelease) listOmittedSections() (omitted sectionSet) {
	for index := range p.partCount {
		if part := &p.parts[index]; !part.isAllowed() {
			omitted[part.cached.getKind()] = true
		}
	}
	areBlocksOmitted := omitted[disclosure.PartBlock] || omitted[disclosure.PartRemainder]
	omitted[disclosure.PartBlock], omitted[disclosure.PartRemainder] = areBlocksOmitted, areBlocksOmitted
	return omitted
}

// removeSections returns message, which holds a packet, without the omitted sections. It marks the named ones of those as unpaid.
func (c *replyCache) removeSections(message []byte, omitted sectionSet, named evidence.SectionSet) ([]byte, error) {
	if omitted == (sectionSet{}) {
		return message, nil
	}
	token, encoded := wire.SplitToken(message)
	reply, err := evidence.ParseReply(encoded, evidence.PeekTherapyCount(encoded))
	named &= reply.Packet.GetSections()
	if omitted[disclosure.PartEarlier] {
		reply.Packet.Earlier = nil
	}
	if omitted[disclosure.PartBlock] {
		reply.Packet.Blocks = nil
	}
	reply.Packet.UnpaidSections = named &^ reply.Packet.GetSections()
	return evidence.AppendReply(append(make([]byte, 0, len(message)), token[:]...), &reply), err
}

// repeatRequest has the whole request answered again, from the version that is then served.
func (p *pendingRelease) repeatRequest() {
	p.reply.needsRepeat.Store(true)
	p.reply.endWait()
}

// complete sets the message of the part. Nil leaves the request without a reply.
func (p *pendingRelease) complete(message []byte, outcome requestOutcome) {
	p.responder.metrics.countRequest(outcome)
	p.reply.messages[p.requestPartIndex] = message
	p.reply.endWait()
}

func (p *pendingRelease) sendRefusal(reason evidence.Reason) {
	p.responder.recordRefusal(p.parts[0].charge.QueryHash)
	refusal := evidence.Reply{State: evidence.Refused, Reason: reason}
	token, _ := wire.SplitToken(p.entry.getMessage())
	p.complete(evidence.AppendReply(token[:], &refusal), outcomeRefused)
}
