package site

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/ledger"
)

// substituteChunkBytes is the size in which addSubstitute allocates.
const substituteChunkBytes = 4 << 10

// replaceUnpaidPackets applies withholding.Demand.ChooseAction to each result whose total has a cost and is unpaid.
// The caller holds the mutex of cache. The ledger still decides the packets that remain, and returns those
// that concurrent charges have taken beyond the demand's share of the limit.
func (r *responder) replaceUnpaidPackets(cache *replyCache, results []result) {
	var status ledger.Status
	for index := range results {
		entry := results[index].entry
		if entry.getOutcome() != outcomeReleased || entry.getTotal().isReleased() {
			continue
		}
		if status.Epoch == 0 {
			var err error
			if status, err = r.ledger.GetStatus(); err != nil { // The ledger defers the charges, or reports them as unavailable.
				return
			}
		}
		results[index].entry = r.chooseEntry(cache, entry, results[index].getPart().Demand, &status)
	}
}

// chooseEntry returns entry, which holds an unpaid packet, or a substitute for it.
func (r *responder) chooseEntry(cache *replyCache, entry cacheEntry, demand withholding.Demand, status *ledger.Status) cacheEntry {
	var paidEntry cacheEntry
	patientCount := entry.getTotal().getPatientCount()
	action, reply := demand.ChooseAction(&withholding.Site{
		PatientCount: int32(patientCount), Cost: ledger.ComputeCost(patientCount), Spent: status.Spent, Limit: status.SitePoints,
		TotalBound: cache.version.GetTotalBound(), CoarseBound: entry.getCoarseBound(),
		HasPaidPacket: func() bool {
			paidEntry = r.findPaidEntry(cache, entry, demand.Sections)
			return paidEntry != nil
		},
	})
	// Only the ledger refuses at the limit itself, because it knows whether a commit in progress pays for the packet.
	isAtLimit := action == withholding.ActionRefuse && reply.Retry == evidence.RetryNever
	switch {
	case action == withholding.ActionSend, isAtLimit:
		return entry
	case action == withholding.ActionReplay:
		return paidEntry
	}
	return cache.addSubstitute(entry, &reply, nil)
}

// findPaidEntry returns a substitute with the last paid packet for the profile of entry, or nil. It marks the named sections of entry as unpaid.
func (r *responder) findPaidEntry(cache *replyCache, entry cacheEntry, named evidence.SectionSet) cacheEntry {
	scratch := &cache.scratch
	asked, err := profile.ParseKey(string(entry.getKey()))
	if err != nil || !cache.version.HasSections() { // Before network version 4 a site sends only its current packet.
		return nil
	}
	computePaidReply := cache.version.ComputePaidReply
	if entry.needsLifeTable() {
		computePaidReply = cache.version.ComputePaidLifeTableReply
	}
	isPaid := func(id evidence.ReleaseID) bool { return r.ledger.IsReleased(id) }
	reply, isFound := computePaidReply(asked, isPaid, &scratch.Scratch)
	if !isFound || reply.Packet.ReleaseID == entry.getTotal().getID() {
		return nil
	}
	if !reply.IsOutdated() { // It is the profile's current packet without a life table.
		cache.version.RenumberReply(&reply)
	}
	if named != 0 {
		current, err := evidence.ParseReply(entry.getReply(), evidence.PeekTherapyCount(entry.getReply()))
		if err != nil {
			return nil
		}
		reply.Packet.UnpaidSections = named & current.Packet.GetSections()
	}
	scratch.encodedParts = appendParts(scratch.encodedParts[:0], scratch.ListParts())
	paidEntry := cache.addSubstitute(entry, &reply, scratch.encodedParts)
	paidEntry.getTotal().markReleased()
	return paidEntry
}

// addSubstitute returns an entry that answers one request in place of original. Its memory is not reused, because a reply can wait to be sent.
func (c *replyCache) addSubstitute(original cacheEntry, reply *evidence.Reply, encodedParts []byte) cacheEntry {
	scratch := &c.scratch
	token, _ := wire.SplitToken(original.getMessage())
	scratch.message = evidence.AppendReply(append(scratch.message[:0], token[:]...), reply)
	if byteCount := entryHeaderBytes + len(original.getKey()) + len(scratch.message) + len(encodedParts); cap(scratch.substitutes) < byteCount {
		scratch.substitutes = make([]byte, 0, max(byteCount, substituteChunkBytes))
	}
	entry := appendEntry(scratch.substitutes, original.getKey(), scratch.message, encodedParts)
	scratch.substitutes = entry[len(entry):]
	return entry
}
