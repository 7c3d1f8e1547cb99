package site

import (
	"time"
	"unsafe"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// result is what becomes of one part of a request. outcomeReleased is subject to the ledger.
type result struct {
	request   *wire.Request
	partIndex int
	// entry is nil if the part has no valid profile key.
	entry   cacheEntry
	outcome requestOutcome
}

func (r *result) getPart() *wire.Part { return &r.request.Parts[r.partIndex] }

// getMessage returns the token and the encoded reply of a result whose outcome is not outcomeReleased.
func (r *result) getMessage() []byte {
	if r.outcome == outcomeUnanswered {
		return unavailableMessage
	}
	return r.entry.getMessage()
}

// appendResults appends an unanswered result for each part of each request.
func appendResults(results []result, requests []wire.Request) []result {
	for index := range requests {
		for partIndex := range requests[index].Parts {
			results = append(results, result{request: &requests[index], partIndex: partIndex})
		}
	}
	return results
}

// batchScratch holds the buffers that prepareResults reuses.
type batchScratch struct {
	disclosure.Scratch
	// profiles holds the parsed profile of the request at each of missIndexes.
	missIndexes           []int
	profiles              []profile.Profile
	needsLifeTable        []bool
	biomarkers            []profile.Biomarker
	message, encodedParts []byte
	// unmarked holds the parts that are not known to be released, and releaseIDs their ids.
	unmarked   []cachedPart
	releaseIDs [][16]byte
	// replays holds the audit record of each of replayedParts, whose request is at the same position of replayIndexes.
	replayedParts []cachedPart
	replayIndexes []int
	replays       []audit.Replay
	// pendingParts replaces replayedParts in responder.recordReplays.
	pendingParts []*pendingPart
	// substitutes backs the entries of addSubstitute.
	substitutes []byte
}

// prepareResults sets the entry and outcome of each result, and records the replays among them in the audit log.
func (r *responder) prepareResults(cache *replyCache, results []result, now time.Time) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.setCatalogKey(r.catalogKey.Load())
	if missCount := cache.findEntries(results); missCount > 0 {
		r.metrics.cacheMisses.Add(float64(missCount))
		cache.addMissingEntries(results)
	}
	cache.skipFallbackParts(results)
	r.markReleasedParts(&cache.scratch, results)
	r.replaceUnpaidPackets(cache, results)

	scratch := &cache.scratch
	scratch.replayIndexes, scratch.replayedParts, scratch.replays = scratch.replayIndexes[:0], scratch.replayedParts[:0], scratch.replays[:0]
	for index := range results {
		request, entry := results[index].request, results[index].entry
		results[index].outcome = entry.getOutcome()
		if results[index].outcome == outcomeRefused && !cache.isPaused {
			r.recordRefusal(request.QueryHash)
		}
		if results[index].outcome != outcomeReplayed {
			continue
		}
		for part := range entry.listParts() {
			scratch.replayIndexes, scratch.replayedParts = append(scratch.replayIndexes, index), append(scratch.replayedParts, part)
			scratch.replays = append(scratch.replays, audit.Replay{QueryHash: request.QueryHash, Requester: request.Requester, Reference: part.getAuditReference()})
		}
	}
	getRelease := func(index int) audit.Release {
		return cache.describePart(results[scratch.replayIndexes[index]].entry, scratch.replayedParts[index])
	}
	for _, index := range scratch.replayIndexes[r.auditLog.RecordReplays(now, scratch.replays, getRelease):] {
		results[index].outcome = outcomeUnanswered
	}
	clear(scratch.replays) // They would keep a replaced arena from being freed.
	clear(scratch.replayedParts)
}

func (e cacheEntry) getOutcome() requestOutcome {
	if e == nil {
		return outcomeUnanswered
	}
	switch state := evidence.PeekState(e.getReply()); {
	case evidence.PeekIsWithheld(e.getReply()):
		return outcomeWithheld
	case state == evidence.Abstained:
		return outcomeAbstained
	case state == evidence.Refused:
		return outcomeRefused
	case state == evidence.Missing:
		return outcomeUnanswered
	case e.isReleased():
		return outcomeReplayed
	}
	return outcomeReleased
}

// addMissingEntries computes the entry of each result that has none and a valid profile key.
func (c *replyCache) addMissingEntries(results []result) {
	scratch := &c.scratch
	scratch.missIndexes, scratch.profiles, scratch.biomarkers = scratch.missIndexes[:0], scratch.profiles[:0], scratch.biomarkers[:0]
	scratch.needsLifeTable = scratch.needsLifeTable[:0]
	for index := range results {
		if results[index].entry != nil {
			continue
		}
		start := len(scratch.biomarkers)
		scratch.biomarkers = append(scratch.biomarkers, make([]profile.Biomarker, profile.MaxBiomarkerCount)...)
		// The profile aliases the request, and is not read after this call.
		if asked, err := profile.ParseKeyInto(viewAsString(results[index].getPart().ProfileKey), scratch.biomarkers[start:start]); err == nil {
			scratch.missIndexes, scratch.profiles = append(scratch.missIndexes, index), append(scratch.profiles, asked)
			scratch.needsLifeTable = append(scratch.needsLifeTable, results[index].getPart().Demand.NeedsLifeTable)
		}
	}
	c.version.StartReplies(scratch.profiles, scratch.needsLifeTable, &scratch.Scratch)
	for profileIndex, index := range scratch.missIndexes {
		reply := evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonPaused}
		scratch.encodedParts = scratch.encodedParts[:0]
		part := results[index].getPart()
		if !c.isPaused {
			reply = c.version.FinishReply(profileIndex, &scratch.Scratch)
			releases := scratch.ListParts()
			if part.Demand.OmitsSections && reply.State == evidence.Included {
				reply.Packet.Earlier = nil
				reply.Packet.Blocks = nil
				releases = releases[:1]
			}
			scratch.encodedParts = appendParts(scratch.encodedParts, releases)
		}
		c.version.RenumberReply(&reply)
		token := c.tokenizer.ComputeToken(part.ProfileKey)
		scratch.message = evidence.AppendReply(append(scratch.message[:0], token[:]...), &reply)
		results[index].entry = c.add(part.ProfileKey, getVariant(&part.Demand), scratch.message, scratch.encodedParts)
		if reply.State == evidence.Included && reply.Packet.PatientCount <= evidence.MaxWithheldBound {
			results[index].entry.setCoarseBound(c.version.GetCoarseBound(scratch.profiles[profileIndex]))
		}
	}
}

// skipFallbackParts replaces by a plain abstention the packet of each part whose wire.Part.FallbackFor names a part
// with any other reply. It precedes every decision that depends on the budget.
func (c *replyCache) skipFallbackParts(results []result) {
	var plainAbstentions wire.PartMask
	for index := range results {
		current := &results[index]
		if current.partIndex == 0 {
			plainAbstentions = 0
		}
		if current.entry == nil {
			continue
		}
		isSkipped := current.getPart().FallbackFor&^plainAbstentions != 0
		if isSkipped && evidence.PeekState(current.entry.getReply()) == evidence.Included {
			current.entry = c.addSubstitute(current.entry, &evidence.Reply{State: evidence.Abstained}, nil)
		}
		if reply := current.entry.getReply(); len(reply) == 1 && evidence.PeekState(reply) == evidence.Abstained {
			plainAbstentions |= 1 << current.partIndex
		}
	}
}

// markReleasedParts marks each part that the ledger has already released, such as for another profile.
func (r *responder) markReleasedParts(scratch *batchScratch, results []result) {
	scratch.unmarked, scratch.releaseIDs = scratch.unmarked[:0], scratch.releaseIDs[:0]
	for index := range results {
		if entry := results[index].entry; entry.getOutcome() == outcomeReleased {
			for part := range entry.listParts() {
				scratch.unmarked, scratch.releaseIDs = append(scratch.unmarked, part), append(scratch.releaseIDs, part.getID())
			}
		}
	}
	if len(scratch.unmarked) > 0 {
		r.ledger.VisitReleased(scratch.releaseIDs, func(index int) { scratch.unmarked[index].markReleased() })
		clear(scratch.unmarked)
	}
}

// viewAsString does not copy data, which must not change while the result is in use.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
