package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// LifeTablePartName is the name in the audit log of a total that was sent with its life table.
const LifeTablePartName = "life_table"

// HasLifeTables reports whether the version's import has given event times.
func (v *Version) HasLifeTables() bool { return v.stored.Table.HasEventTimes }

// ComputeLifeTableReply is ComputeReply for a request with withholding.Demand.NeedsLifeTable.
//
// Its packet counts the profile's release of alive_12m, under the id of that release, and has the outcomes of the
// profile's endpoint. It has no blocks or earlier endpoint.
// Where the version has no such packet, the reply is that of ComputeReply.
func (v *Version) ComputeLifeTableReply(p profile.Profile, scratch *Scratch) evidence.Reply {
	v.StartReplies([]profile.Profile{p}, []bool{true}, scratch)
	return v.FinishReply(0, scratch)
}

// canSendLifeTable reports whether a packet for the endpoint with the given index can have a life table.
// Noise on each cell would hide less than noise on two counts, and leave nothing of a small row.
func (v *Version) canSendLifeTable(endpoint uint8) bool {
	return v.HasLifeTables() && v.noise == nil && (endpoint == sixMonthIndex || endpoint == aliveIndex)
}

// newLifeTablePacket returns the packet of query for rows, which are a release of alive_12m that generation first made.
// It returns false if the release has no life table, or if that counts fewer patients than the floor.
func (v *Version) newLifeTablePacket(
	query cohort.Query,
	rows []cohort.Row,
	generation uint16,
	scratch *Scratch,
) (evidence.Packet, bool) {
	courseHash := hashCourses(rows)
	if containsSorted(v.stored.ReleasesWithoutLifeTable, courseHash) {
		return evidence.Packet{}, false
	}
	therapyCount := v.countTherapies(query.GetListID())
	scratch.lifeTable = slices.Grow(scratch.lifeTable[:0], therapyCount)[:therapyCount]
	clear(scratch.lifeTable)
	scratch.sixMonthRows = scratch.sixMonthRows[:0]
	for index := range rows {
		row := &rows[index]
		if eventTime := v.stored.Table.GetEventTime(row, generation); eventTime != cohort.EventTimeUnknown {
			addCourse(&scratch.lifeTable[row.Attributes.GetTherapy()], eventTime)
			scratch.sixMonthRows = append(scratch.sixMonthRows, row.AtSixMonths(eventTime))
		}
	}
	if cohort.CountPatients(scratch.sixMonthRows) < v.getFloor(query) {
		return evidence.Packet{}, false
	}
	isAtSixMonths := query.GetEndpoint() == sixMonthIndex
	if isAtSixMonths {
		rows = scratch.sixMonthRows
	}
	t := v.countRows(rows, courseHash, int32(cohort.CountPatients(rows)), generation, scratch)
	if isAtSixMonths { // These would show outcomes by stratum that the guard has not compared.
		clear(t.getArray(excessArray))
		clear(t.getArray(overlapArray))
	}
	packet, _ := v.newPacket(t, query, scratch) // It reaches the floor, and has no noise.
	packet.LifeTable = scratch.lifeTable
	packet.EvidenceVersion = max(packet.EvidenceVersion, v.stored.Numbers[v.stored.LifeTableGeneration])
	return packet, true
}

// addCourse counts a course with the known eventTime in row.
func addCourse(row *evidence.LifeTableRow, eventTime cohort.EventTime) {
	intervalCount := evidence.IntervalCount
	switch {
	case eventTime <= cohort.EventByDay365:
		intervalCount = int(eventTime-cohort.EventByDay91) + 1
		row.Events[intervalCount-1]++
	case eventTime <= cohort.CensoredAfterDay182:
		intervalCount = int(eventTime-cohort.CensoredAfterDay91) + 1
	}
	for interval := range intervalCount {
		row.AtRisk[interval]++
	}
}

// finishLifeTableReply is FinishReply for a lookup with the rows of alive_12m.
// It returns false if there is no life table.
func (v *Version) finishLifeTableReply(l *lookup, scratch *Scratch) (evidence.Reply, bool) {
	rows, generation := v.selectReleasedRows(scratch.rows[l.rowStart:l.rowEnd:l.rowEnd], scratch)
	packet, hasTable := v.newLifeTablePacket(l.query, rows, generation, scratch)
	if !hasTable {
		return evidence.Reply{}, false
	}
	scratch.parts = append(scratch.parts, newLifeTablePart(&packet, rows))
	v.addExclusions(&packet, l.getMatchedQuery(), l.cancerType, &scratch.layout)
	return evidence.Reply{State: evidence.Included, Packet: packet}, true
}

// newLifeTablePart returns the release of packet, which has rows. Its cost does not depend on the profile's endpoint.
func newLifeTablePart(packet *evidence.Packet, rows []cohort.Row) Part {
	return Part{
		Kind:         PartTotal,
		ID:           packet.ReleaseID,
		PatientCount: int32(cohort.CountPatients(rows)),
		HasLifeTable: true,
	}
}

// ComputePaidLifeTableReply is ComputePaidReply for the packet of ComputeLifeTableReply.
// Without a paid life table, it returns the result of ComputePaidReply.
func (v *Version) ComputePaidLifeTableReply(
	p profile.Profile,
	isPaid func(evidence.ReleaseID) bool,
	scratch *Scratch,
) (evidence.Reply, bool) {
	query, _ := v.index.Resolve(p)
	if !v.canSendLifeTable(query.GetEndpoint()) {
		return v.ComputePaidReply(p, isPaid, scratch)
	}
	alive := p
	alive.Endpoint = profile.EndpointAlive
	paid := v.findPaidRelease(alive, isPaid, scratch)
	// The guard has checked the older releases only while they are current.
	// Up to a change of the noise, an id does not tell the generation of its release.
	isGuarded := paid.generation >= v.stored.LifeTableGeneration &&
		(v.stored.NoiseGeneration == 0 || paid.generation > v.stored.NoiseGeneration)
	if paid.rows == nil || paid.packet.UnsentBound > 0 && !isGuarded {
		return v.ComputePaidReply(p, isPaid, scratch)
	}
	packet, hasTable := v.newLifeTablePacket(query, paid.rows, paid.generation, scratch)
	if !hasTable {
		return v.ComputePaidReply(p, isPaid, scratch)
	}
	packet.UnsentBound = paid.packet.UnsentBound
	packet.EvidenceVersion = max(packet.EvidenceVersion, paid.packet.EvidenceVersion)
	packet.Excluded = paid.packet.Excluded
	packet.MostlyAltered = paid.packet.MostlyAltered
	scratch.parts = append(scratch.parts[:0], newLifeTablePart(&packet, paid.rows))
	return evidence.Reply{State: evidence.Included, Packet: packet}, true
}
