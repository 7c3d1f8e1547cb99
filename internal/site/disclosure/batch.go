package disclosure

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// lookup is the state of one profile of a batch. With neither a tally nor rows, the site abstains.
type lookup struct {
	query           cohort.Query
	maxPatientCount int
	// cancerType is the index of the profile's type, whereas query can have another one with the same rows.
	cancerType uint16
	// emptyState and emptyReason are the results of getEmptyReply.
	emptyState  evidence.State
	emptyReason evidence.Reason
	// tallyRecord is nil unless the tally is precomputed.
	tallyRecord []byte
	// The matched rows are Scratch.rows[rowStart:rowEnd].
	rowStart, rowEnd int
	// triesLifeTable is set if the request needs a life table, and the version may have one for query.
	triesLifeTable bool
}

// getMatchedQuery returns the query of the matched rows.
func (l *lookup) getMatchedQuery() cohort.Query {
	if l.triesLifeTable {
		return l.query.WithEndpoint(profile.EndpointAlive)
	}
	return l.query
}

// ComputeReply returns the result of Release as a reply. The
// packet's counts are valid until the next use of scratch.
func (v *Version) ComputeReply(p profile.Profile, scratch *Scratch) evidence.Reply {
	v.StartReplies([]profile.Profile{p}, nil, scratch)
	return v.FinishReply(0, scratch)
}

// StartReplies begins ComputeReply for each of profiles. One reply needs about a dozen dependent loads from
// cold memory, so each step is done for all profiles before the next. See journal/site-query-cost.md.
// needsLifeTable is nil, or marks the profiles that get ComputeLifeTableReply instead.
func (v *Version) StartReplies(profiles []profile.Profile, needsLifeTable []bool, scratch *Scratch) {
	scratch.lookups, scratch.rows = scratch.lookups[:0], scratch.rows[:0]
	scratch.indexPrefetcher.PrefetchLists(v.index, profiles)
	for index := range profiles {
		query, maxPatientCount := v.index.Resolve(profiles[index])
		if maxPatientCount < v.getFloor(query) {
			maxPatientCount = 0
		}
		l := lookup{query: query, maxPatientCount: maxPatientCount}
		l.emptyState, l.emptyReason = v.getEmptyReply(&profiles[index])
		if maxPatientCount > 0 {
			l.triesLifeTable = needsLifeTable != nil && needsLifeTable[index] && v.canSendLifeTable(query.GetEndpoint())
			l.cancerType = v.index.GetCancerTypeIndex(profiles[index].CancerType)
		}
		scratch.lookups = append(scratch.lookups, l)
		if l.mayHaveTally() {
			scratch.recordPrefetcher.addHash(query.GetHash())
		}
	}
	scratch.recordPrefetcher.prefetchRecords(&v.stored.Tallies)
	for index := range scratch.lookups {
		l := &scratch.lookups[index]
		if l.mayHaveTally() {
			l.tallyRecord, _ = v.stored.Tallies.findRecord(l.query.GetHash())
		}
		if l.needsMatch() {
			scratch.indexPrefetcher.AddQuery(v.index, l.getMatchedQuery())
		}
	}
	scratch.indexPrefetcher.PrefetchPostings()
	for index := range scratch.lookups {
		if l := &scratch.lookups[index]; l.needsMatch() {
			// Match compares each row with the one before it, which must not be another profile's.
			scratch.matched = v.index.Match(scratch.matched[:0], l.getMatchedQuery())
			l.rowStart, l.rowEnd = len(scratch.rows), len(scratch.rows)+len(scratch.matched)
			scratch.rows = append(scratch.rows, scratch.matched...)
			if len(scratch.matched) >= v.stored.Policy.Floor {
				scratch.recordPrefetcher.addHash(hashCourses(scratch.matched))
			}
		}
	}
	scratch.recordPrefetcher.prefetchBuckets(&v.stored.exceptions)
}

// mayHaveTally is false for a life table, which is never precomputed. A query over few patients rarely
// has a precomputed tally, and matching it gives the same one.
func (l *lookup) mayHaveTally() bool {
	return l.maxPatientCount >= broadCourseCount && !l.triesLifeTable
}

func (l *lookup) needsMatch() bool { return l.maxPatientCount > 0 && l.tallyRecord == nil }

// FinishReply returns the reply for the profile at index in the last StartReplies. It must be called
// at most once for each index. The packet's counts are valid until the next use of scratch.
func (v *Version) FinishReply(index int, scratch *Scratch) evidence.Reply {
	var t tally
	l := &scratch.lookups[index]
	scratch.parts, scratch.retainedCounts = scratch.parts[:0], scratch.retainedCounts[:0]
	if l.triesLifeTable {
		if reply, hasTable := v.finishLifeTableReply(l, scratch); hasTable {
			return reply
		}
		t = v.findTally(l.query, scratch)
	} else if l.tallyRecord != nil {
		t = parseTally(l.tallyRecord, v.countTherapies(l.query.GetListID()), scratch)
	} else if rows, generation := v.selectReleasedRows(scratch.rows[l.rowStart:l.rowEnd:l.rowEnd], scratch); len(rows) > 0 {
		t = v.newTally(rows, generation, scratch)
	}
	packet, isReleased := v.newPacket(scratch.retainCounts(t), l.query, scratch)
	if !isReleased {
		return evidence.Reply{State: l.emptyState, Reason: l.emptyReason}
	}
	scratch.parts = append(scratch.parts, Part{Kind: PartTotal, ID: packet.ReleaseID, PatientCount: packet.PatientCount})
	if v.HasSections() {
		v.addSections(&packet, l, scratch)
	}
	return evidence.Reply{State: evidence.Included, Packet: packet}
}

// recordPrefetcher loads what findRecord will read for a batch of hashes.
type recordPrefetcher struct {
	hashes    []uint64
	positions []int
	// sum keeps the compiler from removing the loads.
	sum uint64
}

func (p *recordPrefetcher) addHash(hash uint64) { p.hashes = append(p.hashes, hash) }

// prefetchBuckets consumes the added hashes.
func (p *recordPrefetcher) prefetchBuckets(table *packedTable) {
	for _, hash := range p.hashes {
		p.sum += table.prefetchBucket(hash)
	}
	p.hashes = p.hashes[:0]
}

// prefetchRecords consumes the added hashes.
func (p *recordPrefetcher) prefetchRecords(table *recordTable) {
	const hashesPerCacheLine, cacheLineBytes = 8, 64
	hashes, last := p.hashes, len(table.Hashes)-1
	p.hashes, p.positions = hashes[:0], p.positions[:0]
	if len(hashes) < 2 || last < 0 {
		return
	}
	for _, hash := range hashes {
		p.positions = append(p.positions, table.estimatePosition(hash))
	}
	for _, position := range p.positions {
		p.sum += table.Hashes[max(position-hashesPerCacheLine, 0)] + table.Hashes[position] + table.Hashes[min(position+hashesPerCacheLine, last)]
	}
	p.positions = p.positions[:0]
	for _, hash := range hashes {
		if position, isFound := table.findPosition(hash); isFound {
			p.positions = append(p.positions, position)
		}
	}
	for _, position := range p.positions {
		record := table.Records[table.Offsets[position]:]
		p.sum += uint64(record[0] + record[min(cacheLineBytes, len(record)-1)])
	}
}
