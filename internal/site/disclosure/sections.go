package disclosure

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// PartKind says which counts of a packet a Part stands for.
type PartKind uint8

// The kinds of Part.
const (
	PartTotal PartKind = iota
	PartEarlier
	PartBlock
	PartRemainder
)

// PartNames holds the name of each PartKind in the audit log.
var PartNames = [...]string{"", "earlier", "block", "remainder"}

// Part is one of the releases that a packet discloses. The site charges and logs each of them.
type Part struct {
	Kind         PartKind
	ID           evidence.ReleaseID
	PatientCount int32
	// CancerType is set for PartBlock.
	CancerType string
	// HasLifeTable can be set for PartTotal.
	HasLifeTable bool
}

// AppendName appends the part's name in the audit log, which is empty for a total without a life table.
func (p *Part) AppendName(buffer []byte) []byte {
	if p.HasLifeTable {
		return append(buffer, LifeTablePartName...)
	}
	buffer = append(buffer, PartNames[p.Kind]...)
	if p.Kind == PartBlock {
		buffer = append(append(buffer, ' '), p.CancerType...)
	}
	return buffer
}

// sectionBuffers backs the arrays and sections of the last reply of a Scratch.
type sectionBuffers struct {
	parts          []Part
	layout         blockLayout
	blocks         []evidence.Block
	earlier        evidence.Packet
	retainedCounts []int32
	totalPartners  []evidence.Partner
	lifeTable      []evidence.LifeTableRow
	sixMonthRows   []cohort.Row
}

// ListParts returns the distinct releases of the last reply, in the order of their kinds.
func (s *Scratch) ListParts() []Part { return s.parts }

// HasSections reports whether the version sends the sections and the abstention reason of network version 4.
func (v *Version) HasSections() bool { return v.stored.Table.HasTraits() }

// retainCounts moves the arrays of t out of the buffer that the next tally overwrites.
func (s *Scratch) retainCounts(t tally) tally {
	s.retainedCounts = append(s.retainedCounts, t.counts...)
	t.counts = s.retainedCounts[len(s.retainedCounts)-len(t.counts):]
	return t
}

// addSections completes the packet of l, and appends the parts that follow its total.
func (v *Version) addSections(packet *evidence.Packet, l *lookup, scratch *Scratch) {
	if len(packet.Partners) > 0 {
		scratch.totalPartners = append(scratch.totalPartners[:0], packet.Partners...)
		packet.Partners = scratch.totalPartners
	}
	if int(l.query.GetEndpoint()) == profile.EndpointAlive.Index() {
		t := v.computeTally(l.query.WithEndpoint(profile.EndpointNoNextTreatment), scratch)
		if earlier, isReleased := v.newPacket(t, l.query, scratch); isReleased {
			scratch.earlier, packet.Earlier = earlier, &scratch.earlier
			scratch.parts = append(scratch.parts, Part{Kind: PartEarlier, ID: earlier.ReleaseID, PatientCount: earlier.PatientCount})
		}
	}
	v.addExclusions(packet, l.query, l.cancerType, &scratch.layout)
	if len(scratch.layout.blocks) > 0 && !l.query.IsRefined() {
		v.addBlocks(packet, l.query, scratch)
	}
}

// addExclusions also sets layout. A refined profile has the exclusions of its parent, which disclose nothing further.
func (v *Version) addExclusions(packet *evidence.Packet, query cohort.Query, cancerType uint16, layout *blockLayout) {
	record, _ := v.stored.sections.findRecord(hashSectionKey(query.WithoutRefinement(), cancerType))
	exclusions := parseSections(record, layout)
	packet.Excluded, packet.MostlyAltered = exclusions.Excluded, exclusions.MostlyAltered
}

// addBlocks adds the blocks of scratch.layout.
func (v *Version) addBlocks(packet *evidence.Packet, query cohort.Query, scratch *Scratch) {
	scratch.blocks = scratch.blocks[:0]
	remainderCount := packet.PatientCount
	for _, stored := range scratch.layout.blocks {
		var t tally
		if len(stored.tally) > 0 {
			t = scratch.retainCounts(parseTally(stored.tally, v.countTherapies(query.GetListID()), scratch))
		} else {
			t = v.computeTally(v.index.ResolveCancerType(query, stored.cancerType), scratch)
		}
		block := evidence.Block{CancerType: v.stored.Table.CancerTypes[stored.cancerType]}
		block.Packet, _ = v.newPacket(t, query, scratch) // A block reaches the floor, and has no noise.
		if t.patientCount < packet.PatientCount {
			scratch.parts = append(scratch.parts, Part{
				Kind: PartBlock, ID: block.Packet.ReleaseID, PatientCount: t.patientCount, CancerType: block.CancerType,
			})
		}
		block.Packet.ReleaseID, block.Packet.EvidenceVersion = evidence.ReleaseID{}, 0
		scratch.blocks, remainderCount = append(scratch.blocks, block), remainderCount-t.patientCount
	}
	packet.Blocks = scratch.blocks
	if remainderCount > 0 {
		id, _ := v.identifyRelease(scratch.layout.remainderHash, scratch.layout.remainderGeneration, scratch)
		scratch.parts = append(scratch.parts, Part{Kind: PartRemainder, ID: id, PatientCount: remainderCount})
	}
}

// computeTally returns the tally of the release of query, without partners. It is valid until the next reply.
func (v *Version) computeTally(query cohort.Query, scratch *Scratch) tally {
	t := v.findTally(query, scratch)
	t.partners = nil
	return scratch.retainCounts(t)
}

// findTally returns the tally of the release of query. It is valid until the next tally.
func (v *Version) findTally(query cohort.Query, scratch *Scratch) tally {
	if record, isPrecomputed := v.stored.Tallies.findRecord(query.GetHash()); isPrecomputed {
		return parseTally(record, v.countTherapies(query.GetListID()), scratch)
	}
	scratch.matched = v.index.Match(scratch.matched[:0], query)
	rows, generation := v.selectReleasedRows(scratch.matched, scratch)
	return v.newTally(rows, generation, scratch)
}
