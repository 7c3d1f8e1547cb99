package disclosure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// tableChecker audits by brute force the life tables of a series of versions, and the packets sent beside them.
// From the product it takes the packets, their claimed patients and the generation of their courses.
// A course counts for its stated therapy, or for its regimen.
type tableChecker struct {
	t       *testing.T
	version *Version
	// exports is indexed by generation.
	exports [][]cohort.Course
	// persons maps an id to one with which it has been merged.
	persons        map[string]string
	idsByPseudonym map[uint64]string
	sent           map[sentKey]*sentCounts
	// counts is keyed by the kind of packet.
	counts map[string]int
}

type sentKey struct {
	id       evidence.ReleaseID
	hasTable bool
}

// sentCounts holds the counted courses of a packet.
type sentCounts struct {
	profile      profile.Profile
	endpoint     profile.Endpoint // of the release
	hasTable     bool
	courses      []cohort.Course
	patientCount int
}

func newTableChecker(t *testing.T) *tableChecker {
	return &tableChecker{
		t: t, persons: map[string]string{}, idsByPseudonym: map[uint64]string{},
		sent: map[sentKey]*sentCounts{}, counts: map[string]int{},
	}
}

// addVersion gives each course of export the id under which version counts it, which after a merge can be either.
func (c *tableChecker) addVersion(version *Version, export []cohort.Course) {
	c.version = version
	export = slices.Clone(export)
	for index := range export {
		course := &export[index]
		pseudonym := GetPseudonym(testKey, course.PatientID)
		c.idsByPseudonym[pseudonym] = course.PatientID
		course.PatientID = cmp.Or(c.idsByPseudonym[version.stored.Aliases.Resolve(pseudonym)], course.PatientID)
	}
	c.exports = append(c.exports, export)
}

func getRowName(course *cohort.Course, p profile.Profile) string {
	if p.IsRegimenLevel() {
		return fmt.Sprint(course.Regimen)
	}
	return course.Therapy
}

// listCounted returns the courses that a release of p counts for patientIDs, which first had them in generation.
// They have the event times of the evidence version tableVersion, unless that is 0.
func (c *tableChecker) listCounted(
	p profile.Profile,
	patientIDs []string,
	generation uint16,
	tableVersion uint64,
) (counted []cohort.Course) {
	current := c.exports[len(c.exports)-1]
	for _, course := range c.exports[generation] {
		isAbsent := func(criterion profile.Biomarker) bool { return !slices.Contains(course.Biomarkers, criterion) }
		isMatch := slices.Contains(patientIDs, course.PatientID) &&
			course.Outcomes[p.Endpoint.Index()] != cohort.OutcomeUnknown &&
			cmp.Or(p.Line, course.Line) == course.Line &&
			cmp.Or(p.Stage, course.Stage) == course.Stage &&
			!slices.ContainsFunc(p.Biomarkers, isAbsent)
		if !isMatch {
			continue
		}
		course.EventTime = cohort.EventTimeUnknown
		if tableVersion > 0 {
			course.EventTime = findFirstEqual(c.exports[tableVersion-1], &course, p).EventTime
			row := referenceRows[course.EventTime]
			isFinal := row.AtRisk[2] > 0 || row.Events != [3]int32{}
			if isFinal && course.EventTime != findFirstEqual(current, &course, p).EventTime {
				c.t.Fatalf("%v: the life table has the corrected patient %s", p, course.PatientID)
			}
		}
		position := slices.IndexFunc(counted, func(other cohort.Course) bool {
			return other.PatientID == course.PatientID && getRowName(&other, p) == getRowName(&course, p)
		})
		if position < 0 {
			counted = append(counted, course)
		} else if course.Line < counted[position].Line {
			counted[position] = course
		}
	}
	return counted
}

// findFirstEqual returns the course of export that p counts for course. It can be another of its row and line.
func findFirstEqual(export []cohort.Course, course *cohort.Course, p profile.Profile) *cohort.Course {
	return &export[slices.IndexFunc(export, func(other cohort.Course) bool {
		isSameRow := other.PatientID == course.PatientID && getRowName(&other, p) == getRowName(course, p)
		return isSameRow && other.Line == course.Line && other.Stage == course.Stage &&
			slices.Equal(other.Biomarkers, course.Biomarkers) && other.Outcomes[aliveIndex] != cohort.OutcomeUnknown
	})]
}

// describeRows returns the sorted non-empty rows of packet.
func describeRows(packet *evidence.Packet) (rows []string) {
	for therapy, responders := range packet.Responders {
		var table evidence.LifeTableRow
		if len(packet.LifeTable) > 0 {
			table = packet.LifeTable[therapy]
		}
		if responders+packet.NonResponders[therapy] > 0 {
			rows = append(rows, fmt.Sprint(responders, packet.NonResponders[therapy], table))
		}
	}
	return slices.Sorted(slices.Values(rows))
}

// referenceRows maps an event time to the life table of one course.
var referenceRows = map[cohort.EventTime]evidence.LifeTableRow{
	cohort.EventByDay91:        {AtRisk: [...]int32{1, 0, 0}, Events: [...]int32{1, 0, 0}},
	cohort.EventByDay182:       {AtRisk: [...]int32{1, 1, 0}, Events: [...]int32{0, 1, 0}},
	cohort.EventByDay365:       {AtRisk: [...]int32{1, 1, 1}, Events: [...]int32{0, 0, 1}},
	cohort.CensoredAfterDay91:  {AtRisk: [...]int32{1, 0, 0}},
	cohort.CensoredAfterDay182: {AtRisk: [...]int32{1, 1, 0}},
	cohort.EventFree:           {AtRisk: [...]int32{1, 1, 1}},
}

// getSixMonthOutcome returns the outcome at 6 months that s shows for course.
func (s *sentCounts) getSixMonthOutcome(course *cohort.Course) cohort.Outcome {
	row, isInTable := referenceRows[course.EventTime]
	switch {
	case !s.hasTable:
		return course.Outcomes[sixMonthIndex]
	case !isInTable:
		return cohort.OutcomeUnknown
	}
	return cohort.NewOutcome(row.Events[0]+row.Events[1] == 0)
}

// countRows returns the packet of s, with its rows in any order.
func (s *sentCounts) countRows() *evidence.Packet {
	packet := &evidence.Packet{}
	var names []string
	for _, course := range s.courses {
		if !slices.Contains(names, getRowName(&course, s.profile)) {
			names = append(names, getRowName(&course, s.profile))
			packet.Responders = append(packet.Responders, 0)
			packet.NonResponders = append(packet.NonResponders, 0)
			packet.LifeTable = append(packet.LifeTable, evidence.LifeTableRow{})
		}
		index := slices.Index(names, getRowName(&course, s.profile))
		outcome := course.Outcomes[s.profile.Endpoint.Index()]
		if s.profile.Endpoint == profile.EndpointNoNextTreatment {
			outcome = s.getSixMonthOutcome(&course)
		}
		packet.Responders[index] += countIf(outcome == cohort.OutcomeSuccess)
		packet.NonResponders[index] += countIf(outcome == cohort.OutcomeFailure)
		for interval := 0; interval < evidence.IntervalCount && s.hasTable; interval++ {
			packet.LifeTable[index].AtRisk[interval] += referenceRows[course.EventTime].AtRisk[interval]
			packet.LifeTable[index].Events[interval] += referenceRows[course.EventTime].Events[interval]
		}
	}
	return packet
}

// addReply checks the counts of a reply for p, and its distance to every earlier one.
func (c *tableChecker) addReply(p profile.Profile, reply *evidence.Reply, part Part) {
	packet := &reply.Packet
	require.NoError(c.t, packet.Validate())
	s := &sentCounts{profile: p, endpoint: p.Endpoint, hasTable: len(packet.LifeTable) > 0}
	if s.hasTable {
		s.endpoint = profile.EndpointAlive
	}
	var generation uint16
	var patientIDs []string
	for _, row := range c.version.ListReleaseRows(p, string(part.AppendName(nil)), part.ID) {
		generation = max(generation, row.Generation)
		patientIDs = append(patientIDs, c.idsByPseudonym[c.version.stored.Table.Pseudonyms[row.Patient]])
	}
	counted := p
	counted.Endpoint = s.endpoint
	var tableVersion uint64
	if s.hasTable {
		// An outdated packet states a later evidence version.
		paid := c.version.findPaidRelease(counted, func(id evidence.ReleaseID) bool { return id == part.ID }, &Scratch{})
		tableVersion = 1 + uint64(max(paid.generation, c.version.stored.LifeTableGeneration))
	}
	s.courses = c.listCounted(counted, patientIDs, generation, tableVersion)
	s.patientCount = len(slices.Compact(patientIDs))
	if actual, expected := describeRows(
		packet,
	), describeRows(
		s.countRows(),
	); !slices.Equal(actual, expected) ||
		s.hasTable != part.HasLifeTable {
		c.t.Fatalf("version %d, %v, %+v: the rows are %v, expected %v", c.version.Number(), p, part, actual, expected)
	}
	c.counts[fmt.Sprintf("table=%t outdated=%t", s.hasTable, reply.IsOutdated())]++

	key := sentKey{part.ID, s.hasTable}
	if earlier := c.sent[key]; earlier != nil {
		if s.hasTable && s.countChangedPatients(earlier, nil, describeEventTime) > 0 {
			c.t.Fatalf("%v and %v share a release id, but not their event times", earlier.profile, p)
		}
		return
	}
	for _, other := range c.sent {
		if s.isNear(other, nil) || len(c.persons) > 0 && !reply.IsOutdated() && s.isNear(other, c.persons) {
			c.t.Fatalf(
				"version %d: %v (table: %t) is near %v (table: %t)",
				c.version.Number(),
				p,
				s.hasTable,
				other.profile,
				other.hasTable,
			)
		}
	}
	c.sent[key] = s
}

func describeEventTime(_ *sentCounts, course *cohort.Course) int { return int(course.EventTime) }

func describeSixMonths(s *sentCounts, course *cohort.Course) int {
	return int(s.getSixMonthOutcome(course))
}

// countChangedPatients returns the patients whose courses differ between s and other, which have the same patients.
// describeOutcome returns 0 for a course that a packet does not show.
func (s *sentCounts) countChangedPatients(
	other *sentCounts,
	persons map[string]string,
	describeOutcome func(*sentCounts, *cohort.Course) int,
) int {
	type term struct {
		person, row   string
		line, outcome int
	}
	differences := map[term]int{}
	for index, side := range [...]*sentCounts{s, other} {
		for _, course := range side.courses {
			key := term{
				person:  resolveID(persons, course.PatientID),
				line:    course.Line,
				outcome: describeOutcome(side, &course),
			}
			if s.profile.TherapyLevel == other.profile.TherapyLevel {
				key.row = getRowName(&course, s.profile)
			}
			if key.outcome != 0 {
				differences[key] += 1 - 2*index
			}
		}
	}
	changed := map[string]bool{}
	for key, difference := range differences {
		if difference != 0 {
			changed[key.person] = true
		}
	}
	return len(changed)
}

// isNear applies both rules of the guard to a pair of packets of which one has a life table.
func (s *sentCounts) isNear(other *sentCounts, persons map[string]string) bool {
	sizeDifference := s.patientCount - other.patientCount
	if !s.hasTable && !other.hasTable || max(sizeDifference, -sizeDifference) > minDistance+len(persons) {
		return false
	}
	sides := map[string]int{}
	for index, side := range [...]*sentCounts{s, other} {
		for _, course := range side.courses {
			sides[resolveID(persons, course.PatientID)] |= 1 << index
		}
	}
	maps.DeleteFunc(sides, func(_ string, mask int) bool { return mask == 0b11 })
	distance := len(sides)
	switch {
	case distance > 0:
	case s.hasTable && other.hasTable:
		distance = s.countChangedPatients(other, persons, describeEventTime)
	case s.endpoint == profile.EndpointNoNextTreatment || other.endpoint == profile.EndpointNoNextTreatment:
		distance = s.countChangedPatients(other, persons, describeSixMonths)
	}
	return distance == 1 || distance == 2
}

// isSent reports whether a reply with the release id has been added.
func (c *tableChecker) isSent(id evidence.ReleaseID) bool {
	return c.sent[sentKey{id, false}] != nil || c.sent[sentKey{id, true}] != nil
}
