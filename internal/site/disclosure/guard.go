package disclosure

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	// maxProbeCount bounds the search for the fewest patients to omit. After it,
	// the search follows a single path, which always ends.
	maxProbeCount = 32
	// alternativeCount is the number of ways tried to move away from one conflict.
	alternativeCount = 4
	// maxOmittedCount is the most patients that a packet omits; beyond it the site abstains.
	maxOmittedCount = 1000
)

// guard is the differencing guard. It decides on every matched set of a new
// generation so that no two releases of any generations or endpoints differ in 1 or 2 patients.
// Which patients it omits does not depend on the key. It depends on outcomes only
// where two courses share a patient, therapy and line, as after a correction.
type guard struct {
	version, previousVersion *Version
	history                  *history
	generation               uint16
	// splitter and previousSplitter are those of version and previousVersion.
	splitter, previousSplitter *splitter
	// previous holds the exceptions of the previous or the reverted generation, if it had the same floor.
	previous packedTable
	// isPruned is set if the history lacks the unsent releases of the previous generation.
	isPruned             bool
	exceptions, sections packedBuilder
	tallies              *tallyLog
	// linkGuard is nil unless BuildInput.WalksLinks applies.
	linkGuard *linkGuard
	// releasesWithoutTable holds the hashCourses of the releases that failed checkLifeTable.
	releasesWithoutTable []uint64

	record                          []byte
	matched, rows, subset, released []cohort.Row
	matchedHash                     uint64
	conflicts                       []conflict
	queue                           [][]uint32
	// queuedPatients holds the elements of queue.
	queuedPatients []uint32
	// keys is a buffer of prefetchHistory.
	keys []uint64
	// prefetchSum keeps the compiler from removing the loads of prefetchHistory.
	prefetchSum uint64
}

// newGuard returns the guard of next, which input builds. earlier holds the releases of earlier generations.
func newGuard(next *Version, input *BuildInput, earlier *history, tallies *tallyLog) *guard {
	g := &guard{
		version: next, previousVersion: input.Previous, history: earlier, tallies: tallies, splitter: next.newSplitter(),
		generation: next.stored.Table.Generation, isPruned: input.IsUnsent != nil,
	}
	if input.Previous != nil {
		g.previousSplitter = input.Previous.newSplitter()
	}
	if previous := cmp.Or(input.Reverted, input.Previous); previous != nil && previous.stored.Policy.Floor == next.stored.Policy.Floor {
		g.previous = previous.stored.exceptions
	}
	return g
}

// prefetchHistory loads what the decisions on matches read first. The loads of one
// loop are independent, so the processor waits for many of them at once.
func (g *guard) prefetchHistory(matches []match) {
	g.keys = g.keys[:0]
	for index := range matches {
		g.prefetchSum += g.exceptions.prefetchRecord(matches[index].CourseHash)
		g.keys = append(g.keys, matches[index].CourseHash)
	}
	g.history.indexesOf.prefetchKeys(g.keys)
}

// getRows returns the rows of m, which are valid until the guard decides on another match.
func (g *guard) getRows(m *match) []cohort.Row {
	if m.rows != nil {
		return m.rows
	}
	if g.matchedHash != m.CourseHash {
		g.matched, g.matchedHash = g.version.index.Match(g.matched[:0], m.Query), m.CourseHash
	}
	return g.matched
}

// decideRelease decides what to release for m. Unless that is the default decision, it adds
// an exception and returns its record, which is valid until the next call.
func (g *guard) decideRelease(m *match) (exception []byte, isDefault bool) {
	if int(m.PatientCount) < g.version.getFloor(m.Query) {
		return nil, false
	}
	if record, isDecided := g.exceptions.findRecord(m.CourseHash); isDecided {
		return record, false
	}
	released, omitted, isReleased := g.selectRelease(m)
	d := decision{isAbstention: !isReleased, omitted: omitted}
	if isReleased {
		if released.Generation < g.version.stored.SectionsGeneration && !g.history.isCurrent(released.index) {
			g.checkPartners(&released, m, omitted)
			g.addCourseMoments(&released, m, omitted)
		}
		g.history.markCurrent(&released)
		d.generation = released.Generation
		isDefault = released.CourseHash == m.CourseHash &&
			d.generation == g.version.stored.getDefaultGeneration(m.MaxGeneration)
	}
	if !isDefault {
		g.record = d.appendRecord(g.record[:0])
		g.exceptions.addRecord(m.CourseHash, g.record)
		exception = g.record
	}
	if isReleased {
		g.checkLifeTable(&released, m, &d)
	}
	return exception, isDefault
}

// addCourseMoments completes the sketch of r, which is m without the omitted patients, and which precedes evidence format 5.
func (g *guard) addCourseMoments(r *release, m *match, omitted []uint32) {
	g.subset = (&decision{generation: r.Generation, omitted: omitted}).appendReleased(g.subset[:0], g.getRows(m))
	r.CourseMoments = newSketch(g.subset, r.Endpoint, r.Generation).CourseMoments
	g.history.updateRelease(r)
	g.history.setRenumbered(g.renumberRows(new(g.history.getSketch(r)), func() []cohort.Row { return g.subset }))
}

// selectRelease returns an existing or new release that is m without the omitted patients, or false.
// omitted is valid until the next call. The release reaches the floor of m: the next build finds a current release only through a profile that sends it.
func (g *guard) selectRelease(m *match) (released release, omitted []uint32, isReleased bool) {
	switch previous := m.previous; {
	case previous == nil:
	case !previous.isAbstention:
		// An unsent release is absent, or has been added again under the new generation.
		kept, isFound := g.history.findRelease(previous.courseHash)
		if isFound && kept.Generation == previous.generation && g.reachesFloor(&kept, m) && g.canReuse(&kept) {
			return kept, previous.omitted, true
		}
	case !g.isPruned: // Otherwise the release that caused the abstention may be gone.
		return release{}, nil, false
	}
	return g.searchRelease(m)
}

func (g *guard) reachesFloor(r *release, m *match) bool {
	return int(r.PatientCount) >= g.version.getFloor(m.Query)
}

// previousDecision is an exception of the previous generation, with the hashCourses of its release.
type previousDecision struct {
	decision
	courseHash uint64
}

// findPreviousDecision returns the previous generation's exception for matched, or nil unless matched
// is unchanged, or has only grown and by fewer than minDistance patients since that release. A set that
// held a corrected or removed patient has another hash and finds no exception. The exception must pass isExact.
// It is safe for concurrent use.
func (g *guard) findPreviousDecision(matched []cohort.Row, scratch *Scratch) *previousDecision {
	if g.previous.recordCount == 0 {
		return nil
	}
	previousHash, isUnchanged := uint64(0), true
	for index := range matched {
		if row := &matched[index]; row.Generation < g.generation {
			previousHash += row.GetHash()
		} else {
			isUnchanged = false
		}
	}
	record, isFound := g.previous.findRecord(previousHash)
	d := parseDecision(record, nil)
	if !isFound || d.isAbstention && !isUnchanged {
		return nil
	} else if d.isAbstention {
		return &previousDecision{decision: d}
	}
	scratch.rows = slices.DeleteFunc(append(scratch.rows[:0], matched...), func(row cohort.Row) bool { return row.Generation <= d.generation })
	if !isUnchanged && cohort.CountPatients(scratch.rows) >= minDistance || !g.version.isExact(&d, matched) {
		return nil
	}
	scratch.rows = d.appendReleased(scratch.rows[:0], matched)
	return &previousDecision{d, hashCourses(scratch.rows)}
}

// searchRelease is selectRelease without the previous decision. It tries sets of omitted patients by ascending size.
func (g *guard) searchRelease(m *match) (release, []uint32, bool) {
	g.queue, g.queuedPatients = append(g.queue[:0], nil), g.queuedPatients[:0]
	for probeIndex := 0; probeIndex < len(g.queue); probeIndex++ { //nolint:intrange // The queue grows.
		omitted, s := g.queue[probeIndex], m.sketch
		if len(omitted) > 0 {
			s = s.omitPatients(g.getRows(m), omitted)
		}
		if existing, isFound := g.history.findRelease(s.CourseHash); !isFound {
			if len(omitted) > 0 && g.history.hasLifeTables {
				g.version.setTableDigest(&s, g.getRemainingRows(m, omitted))
			}
			renumbered := g.findConflicts(&s, func() []cohort.Row { return g.getRemainingRows(m, omitted) })
			if len(g.conflicts) == 0 {
				g.history.setRenumbered(renumbered)
				return g.history.addRelease(&s, m.Query, 0, nil), omitted, true
			}
		} else if g.canReuse(&existing) {
			return existing, omitted, true
		} else {
			g.conflicts = append(g.conflicts[:0], conflict{releaseReference: existing.getReference()})
		}
		rows := g.getRemainingRows(m, omitted)
		for index := range g.conflicts {
			c := &g.conflicts[index]
			if c.missingCount > 0 || c.releaseKind != s.releaseKind {
				continue
			}
			if other := g.history.getRelease(c.index); g.reachesFloor(&other, m) && g.canReplay(rows, &other, c.getExtra()) && g.canReuse(&other) {
				return other, slices.Concat(omitted, c.getExtra()), true
			}
		}
		g.enqueueAlternatives(probeIndex, rows, g.version.getFloor(m.Query))
	}
	return release{}, nil, false
}

// findConflicts sets g.conflicts to releases that are too near to s, which summarizes the result of getRows.
// If there are none, it returns the result of renumberRows.
func (g *guard) findConflicts(s *sketch, getRows func() []cohort.Row) *renumberedRelease {
	var ownMoments moments
	getMoments := func(other *release) (_, _ moments) {
		if ownMoments.results == [5]uint64{} {
			ownMoments = g.version.computeAllMoments(getRows(), s.Generation)
		}
		return ownMoments, g.getMoments(other)
	}
	areCoursesNear := func(other release) bool {
		if other.CourseHash == s.CourseHash {
			return false
		}
		own, others := getMoments(&other)
		return own.isNear(&others)
	}
	g.conflicts = g.history.appendConflicts(g.conflicts[:0], s, func(other releaseReference) bool {
		return g.history.hasNearCourses(s, other, areCoursesNear) || g.history.hasNearLifeTable(s, other, getMoments)
	})
	if len(g.conflicts) == 0 && g.linkGuard != nil {
		g.conflicts = g.linkGuard.appendLinkedConflicts(g.conflicts, s, getRows)
	}
	if len(g.conflicts) > 0 || g.history.persons == nil {
		return nil
	}
	renumbered := g.renumberRows(s, getRows)
	g.conflicts = append(g.conflicts, g.history.listPersonConflicts(s, renumbered)...)
	return renumbered
}

// canReplay reports whether other is rows without the extra
// patients, either exactly or before fewer than minDistance patients gained courses by an import.
func (g *guard) canReplay(rows []cohort.Row, other *release, extra []uint32) bool {
	replay := decision{generation: other.Generation, omitted: extra}
	g.subset = replay.appendReleased(g.subset[:0], rows)
	if hashCourses(g.subset) != other.CourseHash || !g.version.isExact(&replay, rows) {
		return false
	}
	replayedCount := len(g.subset)
	g.subset = (&decision{generation: g.generation, omitted: extra}).appendReleased(g.subset[:0], rows)
	if len(g.subset) == replayedCount {
		return true
	}
	return g.areCoursesNear(g.subset, other)
}

// isExact reports whether the packet of d counts every course in matched that its patients had in its evidence
// version. d drops the rows of later generations. That is exact for a course that was imported later, but
// the row of a redefined generation can be an old course whose therapy the preceding definition lacked.
func (v *Version) isExact(d *decision, matched []cohort.Row) bool {
	redefinedGenerations := v.stored.RedefinedGenerations
	if len(redefinedGenerations) == 0 || slices.Max(redefinedGenerations) <= d.generation {
		return true
	}
	var hasReleasedRow, hasRedefinedRow bool // of the current patient
	for index, row := range matched {
		if index > 0 && row.Patient != matched[index-1].Patient {
			hasReleasedRow, hasRedefinedRow = false, false
		}
		if row.Generation <= d.generation {
			hasReleasedRow = true
		} else if slices.Contains(redefinedGenerations, row.Generation) {
			hasRedefinedRow = true
		}
		if hasReleasedRow && hasRedefinedRow && !slices.Contains(d.omitted, row.Patient) {
			return false
		}
	}
	return true
}

// getRemainingRows returns the rows of m without the omitted patients. They are valid until the next call.
func (g *guard) getRemainingRows(m *match, omitted []uint32) []cohort.Row {
	if len(omitted) == 0 {
		return g.getRows(m)
	}
	g.rows = (&decision{generation: g.generation, omitted: omitted}).appendReleased(g.rows[:0], g.getRows(m))
	return g.rows
}

// areCoursesNear reports whether 1 or 2 patients have other courses in rows than in other.
func (g *guard) areCoursesNear(rows []cohort.Row, other *release) bool {
	rowMoments, otherMoments := g.version.computeMoments(rows), g.getMoments(other)
	return rowMoments.isNear(&otherMoments)
}

func (g *guard) getMoments(r *release) moments {
	if r.momentsEnd == 0 {
		r.momentsEnd = g.history.moments.addElement(new(g.computeReleaseMoments(r))) + 1
		g.history.updateRelease(r)
	}
	return g.history.getMoments(r)
}

// computeReleaseMoments matches the query of r again.
func (g *guard) computeReleaseMoments(r *release) moments {
	version, splitter, findException, findSections := g.version, g.splitter, g.exceptions.findRecord, g.sections.findRecord
	if r.Generation != g.generation && !r.hasCurrentQuery {
		version, splitter = g.previousVersion, g.previousSplitter
		findException, findSections = version.stored.exceptions.findRecord, version.stored.sections.findRecord
	}
	if r.splitTypeEnd != 0 {
		var layout blockLayout
		record, _ := findSections(hashSectionKey(r.query, r.splitTypeEnd-1))
		parseSections(record, &layout)
		g.released = splitter.findPartRows(r.query, r.splitTypeEnd-1, &layout, r.CourseHash)
	} else {
		g.released = version.index.Match(g.released[:0], r.query)
		if record, isException := findException(hashCourses(g.released)); isException {
			d := parseDecision(record, nil)
			g.released = d.appendReleased(g.released[:0], g.released)
		}
	}
	return version.computeAllMoments(g.released, r.Generation)
}

// enqueueAlternatives queues ways out of the conflicts of the probed rows.
func (g *guard) enqueueAlternatives(probeIndex int, rows []cohort.Row, floor int) {
	omitted := g.queue[probeIndex]
	spareCount := min(cohort.CountPatients(rows)-floor, maxOmittedCount-len(omitted))
	isExploring := probeIndex < maxProbeCount
	if !isExploring {
		g.queue = g.queue[:probeIndex+1]
	}
	enqueue := func(patients []uint32) {
		if len(patients) > spareCount {
			return
		}
		g.queuedPatients = append(append(g.queuedPatients, omitted...), patients...)
		next := slices.Clip(g.queuedPatients[len(g.queuedPatients)-len(omitted)-len(patients):])
		slices.Sort(next)
		if !slices.ContainsFunc(g.queue, func(queued []uint32) bool { return slices.Equal(queued, next) }) {
			position := len(g.queue)
			for position > probeIndex+1 && len(g.queue[position-1]) > len(next) {
				position--
			}
			g.queue = slices.Insert(g.queue, position, next)
		}
	}
	// Equal patient sets do not conflict if the courses of enough patients differ.
	for index := range g.conflicts {
		if c := &g.conflicts[index]; isExploring && c.missingCount == 0 && c.extraCount > 0 && (index == 0 || c.difference != g.conflicts[index-1].difference) {
			enqueue(c.getExtra())
		}
	}
	// Omitting a patient that the nearest conflict also has adds 1 to the distance.
	// The highest indexes are the newest patients, or those with the most biomarkers.
	nearest := &g.conflicts[0]
	neededCount := minDistance - nearest.getDistance()
	shared := make([]uint32, 0, minDistance+alternativeCount)
	for index := len(rows) - 1; index >= 0 && len(shared) < neededCount+alternativeCount-1; index-- {
		if patient := rows[index].Patient; !slices.Contains(shared, patient) && !slices.Contains(nearest.getExtra(), patient) {
			shared = append(shared, patient)
		}
	}
	for ; len(shared) >= neededCount; shared = shared[1:] {
		enqueue(shared[:neededCount])
	}
}
