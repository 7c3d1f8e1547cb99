package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// A life table is a further column of a release of alive_12m, so the guard's first rule already covers its patients.
// The second rule needs two more comparisons between releases with the same patients:
//
//   - Two life tables differ in the event times of none or at least minDistance patients.
//   - A life table determines the outcomes at 6 months. Those differ from a release of no_next_treatment_6m
//     in none or at least minDistance patients.
//
// The guard takes every release whose rows have event times as sent with its table. A release that is older than the
// event times was decided without these comparisons, so checkLifeTable makes them before it may send one.

var (
	sixMonthIndex = uint8(profile.EndpointNoNextTreatment.Index())
	aliveIndex    = uint8(profile.EndpointAlive.Index())
)

// tableMoments is like moments, for the courses with an event time. The fields are exported for encoding/gob.
// Those by row compare releases of one list, and those by course, like sketch.CourseMoments, releases of two.
type tableMoments struct {
	TimesByRow, TimesByCourse         [5]uint32
	SixMonthsByRow, SixMonthsByCourse [5]uint32
}

// tableDigest holds the first element of three fields of tableMoments, or 0 if that is not known.
// Releases with the same patients nearly always have the same courses, which it shows without their rows.
type tableDigest struct{ timesByCourse, sixMonthsByRow, sixMonthsByCourse uint32 }

func (m *tableMoments) getDigest() tableDigest {
	return tableDigest{m.TimesByCourse[0], m.SixMonthsByRow[0], m.SixMonthsByCourse[0]}
}

// computeTableMoments takes the rows of a release that generation made. It compares by person unless persons is nil.
func (v *Version) computeTableMoments(rows []cohort.Row, generation uint16, persons personMap) (m tableMoments) {
	if !v.HasLifeTables() {
		return m
	}
	// These have a bit for each course number that the current patient has had with an event time, or an outcome.
	var coursesByTime [cohort.EventTimeCount]uint32
	var coursesByOutcome [2]uint32
	for index := range rows {
		row := &rows[index]
		if index > 0 && row.Patient != rows[index-1].Patient {
			clear(coursesByTime[:])
			clear(coursesByOutcome[:])
		}
		eventTime := v.stored.Table.GetEventTime(row, generation)
		if eventTime == cohort.EventTimeUnknown {
			continue
		}
		patientHash := hashPatient(row.Patient)
		if persons != nil {
			patientHash = hashPatient(persons[row.Patient])
		}
		point := uint32(patientHash)
		projected := row.AtSixMonths(eventTime)
		rowHash := cohort.MixBits(patientHash + projected.GetResultCode())
		addPowers(&m.SixMonthsByRow, uint32(rowHash), point)
		addPowers(&m.TimesByRow, uint32(cohort.MixBits(rowHash+uint64(eventTime))), point)

		courseBit := uint32(1) << row.GetCourseNumber()
		outcomeCode := projected.GetOutcomeCode()
		if coursesByOutcome[outcomeCode&1]&courseBit == 0 {
			addPowers(&m.SixMonthsByCourse, getCourseWeight(outcomeCode, patientHash), point)
		}
		if coursesByTime[eventTime]&courseBit == 0 {
			code := uint64(outcomeCode)*uint64(cohort.EventTimeCount) + uint64(eventTime)
			addPowers(&m.TimesByCourse, uint32(cohort.MixBits(patientHash+code)), point)
		}
		coursesByOutcome[outcomeCode&1] |= courseBit
		coursesByTime[eventTime] |= courseBit
	}
	return m
}

// getTableMoments returns what a life table is compared with, for a release with the moments m and courseMoments.
func (k releaseKind) getTableMoments(m *moments, courseMoments *[5]uint32) tableMoments {
	if k.Endpoint != sixMonthIndex {
		return m.table
	}
	result := tableMoments{SixMonthsByCourse: *courseMoments}
	for power, moment := range m.results {
		result.SixMonthsByRow[power] = uint32(moment)
	}
	return result
}

// setTableDigest completes s, which summarizes rows of the version.
func (v *Version) setTableDigest(s *sketch, rows []cohort.Row) {
	switch s.Endpoint {
	case aliveIndex:
		m := v.computeTableMoments(rows, s.Generation, nil)
		s.tableDigest = m.getDigest()
	case sixMonthIndex:
		s.tableDigest = tableDigest{sixMonthsByCourse: s.CourseMoments[0]}
		for index := range rows {
			s.sixMonthsByRow += uint32(cohort.MixBits(hashPatient(rows[index].Patient) + rows[index].GetResultCode()))
		}
	}
}

// hasNearLifeTable reports whether s and the release of reference, which has the same patients,
// fail a comparison above. getMoments returns the moments of s and of that release.
func (h *history) hasNearLifeTable(
	s *sketch,
	reference releaseReference,
	getMoments func(*release) (_, _ moments),
) bool {
	isPair := func(a, b uint8) bool { return a == aliveIndex && (b == aliveIndex || b == sixMonthIndex) }
	if !h.hasLifeTables || !isPair(s.Endpoint, reference.Endpoint) && !isPair(reference.Endpoint, s.Endpoint) {
		return false
	}
	other := h.getRelease(reference.index)
	areBothTables := s.Endpoint == other.Endpoint
	isSameList := s.ListID == other.ListID
	isEqual := func(a, b uint32) bool { return a == b && a != 0 }
	switch {
	case s.CourseHash == other.CourseHash,
		areBothTables && !isSameList && isEqual(s.timesByCourse, other.timesByCourse),
		!areBothTables && isSameList && isEqual(s.sixMonthsByRow, other.sixMonthsByRow),
		!areBothTables && !isSameList && isEqual(s.sixMonthsByCourse, other.sixMonthsByCourse):
		return false
	}
	ownMoments, otherMoments := getMoments(&other)
	a := s.getTableMoments(&ownMoments, &s.CourseMoments)
	b := other.getTableMoments(&otherMoments, &other.CourseMoments)
	switch {
	case a == tableMoments{} || b == tableMoments{}:
		return false
	case areBothTables && isSameList:
		return areMomentsNear(&a.TimesByRow, &b.TimesByRow)
	case areBothTables:
		return areMomentsNear(&a.TimesByCourse, &b.TimesByCourse)
	case isSameList:
		return areMomentsNear(&a.SixMonthsByRow, &b.SixMonthsByRow)
	}
	// A release from before evidence format 5 has no moments by course, and so cannot be compared.
	isUnknown := a.SixMonthsByCourse == [5]uint32{} || b.SixMonthsByCourse == [5]uint32{}
	return isUnknown || areMomentsNear(&a.SixMonthsByCourse, &b.SixMonthsByCourse)
}

// checkLifeTable guards the life table of r, which d releases for m, if r is older than the version's event times.
// r sends none if it is near another release. The exception of m must be recorded.
func (g *guard) checkLifeTable(r *release, m *match, d *decision) {
	stored := g.version.stored
	if r.Endpoint != aliveIndex || r.Generation >= stored.LifeTableGeneration || r.isTableChecked ||
		!g.version.HasLifeTables() {
		return
	}
	g.subset = d.appendReleased(g.subset[:0], g.getRows(m))
	s := g.history.getSketch(r)
	g.version.setTableDigest(&s, g.subset)
	// From here on, the moments of r come from this version's rows, which have the event times.
	r.query = m.Query
	r.splitTypeEnd = 0
	r.hasCurrentQuery = true
	r.momentsEnd = 0
	r.tableDigest = s.tableDigest
	r.isTableChecked = true
	g.history.updateRelease(r)
	getRows := func() []cohort.Row { return g.subset }
	g.history.setRenumbered(g.renumberRows(&s, getRows))
	g.findConflicts(&s, getRows)
	if len(g.conflicts) > 0 {
		g.releasesWithoutTable = append(g.releasesWithoutTable, r.CourseHash)
	}
}

// listReleasesWithoutTable returns the sorted hashCourses of the releases that failed checkLifeTable.
func (g *guard) listReleasesWithoutTable() []uint64 {
	slices.Sort(g.releasesWithoutTable)
	return g.releasesWithoutTable
}
