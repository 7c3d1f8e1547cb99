package history

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/oracle"
)

// This file extends the truth to the life tables that a consultation asks for.

// An element of Packet.Details has the therapy and three further columns, and then a row of the life table.
const lifeTableColumn = 4

// getLifeTable returns nil for a packet without one.
func (p *Packet) getLifeTable() (table []oracle.LifeTableRow) {
	for _, details := range p.Details {
		if len(details) != lifeTableColumn+len(oracle.LifeTableRow{}) || uint(details[0]) >= uint(len(p.Responders)) {
			continue
		}
		if table == nil {
			table = make([]oracle.LifeTableRow, len(p.Responders))
		}
		table[details[0]] = oracle.LifeTableRow(details[lifeTableColumn:])
	}
	return table
}

func (p *Packet) hasCounts(expected *oracle.Counts) bool {
	return p.Counts.hasCounts(expected) && slices.Equal(p.getLifeTable(), expected.LifeTable)
}

// getProfileTruth returns what the sites send for matched, as a stratum of a consultation or else as a query.
func (t *Truth) getProfileTruth(matched profile.Profile, isStratum bool) *profileTruth {
	expected := t.profiles[matched.Key()]
	if isStratum && expected != nil && expected.asStratum != nil {
		return expected.asStratum
	}
	return expected
}

// countLifeTable returns the packet with the life table of query, or nil if the site's code has none for it.
// The error reports a breach of the guard.
func (v *versionCounter) countLifeTable(query profile.Profile) (*expectedPacket, error) {
	if v.version == nil {
		return nil, nil
	}
	reply := v.version.ComputeLifeTableReply(query, &disclosure.Scratch{})
	if len(reply.Packet.LifeTable) == 0 {
		return nil, nil
	}
	alive := query
	alive.Endpoint = profile.EndpointAlive
	included := v.membership.ListIncluded(alive)
	packet := &expectedPacket{
		current:      v.getLatest().CountLifeTable(query, included),
		firstVersion: reply.Packet.EvidenceVersion, lastChangeVersion: v.version.GetLastChangeNumber(),
		exclusions: v.addExclusions(alive, v.membership.ListOmitted(alive)),
		encoded:    evidence.AppendReply(nil, &reply),
	}
	for _, earlier := range v.exports[:len(v.exports)-1] {
		packet.replayed = append(packet.replayed, earlier.CountLifeTable(query, included))
	}
	return packet, v.guard.addPacket("the life table of "+query.Key(), v.getLatest().FindPatients(included))
}
