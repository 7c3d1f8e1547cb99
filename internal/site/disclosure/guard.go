package disclosure

import (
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
// generation so that no two releases of any generations differ in 1 or 2 patients.
// Which patients it omits does not depend on the key. It depends on outcomes only
// where two courses share a patient, therapy and line, as after a correction.
type guard struct {
	history    *history
	generation uint16
	floor      int
	// previous holds the exceptions of the previous generation, if it had the same floor.
	previous   recordTable
	exceptions recordBuilder

	record       []byte
	rows, subset []cohort.Row
	conflicts    []conflict
	queue        [][]uint32
}

// newGuard returns the guard of next. previous is nil for the first generation.
func newGuard(next *storedVersion, previous *Version) (*guard, error) {
	g := &guard{history: newHistory(len(next.Table.Pseudonyms)), generation: next.Table.Generation, floor: next.Policy.Floor}
	if previous == nil {
		return g, nil
	}
	if previous.stored.Policy.Floor == g.floor {
		g.previous = previous.stored.Exceptions
	}
	return g, g.loadHistory(previous)
}

// loadHistory adds every release that previous or its predecessors could make.
// Those of previous itself are recomputed, which keeps them out of its file.
func (g *guard) loadHistory(previous *Version) error {
	retired, err := previous.loadRetired()
	if err != nil {
		return err
	}
	for index := range retired {
		g.history.addRelease(&retired[index])
	}
	for _, matched := range previous.index.ListMatches() {
		rows, generation := previous.selectReleasedRows(matched)
		if len(rows) > 0 && g.history.findRelease(hashCourses(rows)) == nil {
			s := newSketch(rows, generation)
			g.history.addRelease(&s)
		}
	}
	return nil
}

// decideRelease decides what to release for matched, and records it if it is an exception.
func (g *guard) decideRelease(matched []cohort.Row) decision {
	if cohort.CountPatients(matched) < g.floor {
		return decision{isAbstention: true}
	}
	courseHash := hashCourses(matched)
	if record, isDecided := g.exceptions.findRecord(courseHash); isDecided {
		return parseDecision(record)
	}
	released, omitted, isKept := g.keepPreviousDecision(matched)
	if !isKept {
		if released = g.history.findRelease(courseHash); released == nil {
			released, omitted = g.searchRelease(matched)
		}
	}
	d := decision{isAbstention: released == nil, omitted: omitted}
	if released != nil {
		released.isCurrent, d.generation = true, released.Generation
		if released.CourseHash == courseHash && d.generation == getDefaultDecision(matched).generation {
			return d
		}
	}
	g.record = d.appendRecord(g.record[:0])
	g.exceptions.addRecord(courseHash, g.record)
	return d
}

// keepPreviousDecision returns the previous generation's exception for matched if
// matched is unchanged, or has only grown and by fewer than minDistance patients
// since that release. A set that held a corrected or removed patient has another
// hash and finds no exception.
func (g *guard) keepPreviousDecision(matched []cohort.Row) (released *release, omitted []uint32, isKept bool) {
	if len(g.previous.Hashes) == 0 {
		return nil, nil, false
	}
	g.rows = (&decision{generation: g.generation - 1}).appendReleased(g.rows[:0], matched)
	isUnchanged := len(g.rows) == len(matched)
	record, isFound := g.previous.findRecord(hashCourses(g.rows))
	d := parseDecision(record)
	if d.isAbstention {
		return nil, nil, isFound && isUnchanged
	}
	g.rows = slices.DeleteFunc(append(g.rows[:0], matched...), func(row cohort.Row) bool { return row.Generation <= d.generation })
	if !isUnchanged && cohort.CountPatients(g.rows) >= minDistance {
		return nil, nil, false
	}
	g.rows = d.appendReleased(g.rows[:0], matched)
	return g.history.findRelease(hashCourses(g.rows)), d.omitted, true
}

// searchRelease returns an existing or new release that is matched without the
// omitted patients, or nil. It tries sets of omitted patients by ascending size.
func (g *guard) searchRelease(matched []cohort.Row) (*release, []uint32) {
	g.queue = append(g.queue[:0], nil)
	for probeIndex := 0; probeIndex < len(g.queue); probeIndex++ { //nolint:intrange // The queue grows.
		omitted, rows := g.queue[probeIndex], matched
		if len(omitted) > 0 {
			g.rows = (&decision{generation: g.generation, omitted: omitted}).appendReleased(g.rows[:0], matched)
			rows = g.rows
			if existing := g.history.findRelease(hashCourses(rows)); existing != nil {
				return existing, omitted
			}
		}
		s := newSketch(rows, g.generation)
		if g.conflicts = g.history.appendConflicts(g.conflicts[:0], &s); len(g.conflicts) == 0 {
			return g.history.addRelease(&s), omitted
		}
		for index := range g.conflicts {
			if c := &g.conflicts[index]; g.canReplay(rows, c) {
				return c.release, slices.Concat(omitted, c.getExtra())
			}
		}
		g.enqueueAlternatives(probeIndex, rows)
	}
	return nil, nil
}

// canReplay reports whether the conflicting release is rows without the extra
// patients, either exactly or before fewer than minDistance patients gained courses.
func (g *guard) canReplay(rows []cohort.Row, c *conflict) bool {
	if c.missingCount > 0 || int(c.release.PatientCount) < g.floor {
		return false
	}
	g.subset = (&decision{generation: c.release.Generation, omitted: c.getExtra()}).appendReleased(g.subset[:0], rows)
	if hashCourses(g.subset) != c.release.CourseHash {
		return false
	}
	replayedCount := len(g.subset)
	if g.subset = (&decision{generation: g.generation, omitted: c.getExtra()}).appendReleased(g.subset[:0], rows); len(g.subset) == replayedCount {
		return true
	}
	s := newSketch(g.subset, g.generation)
	return s.areCoursesNear(&c.release.sketch)
}

// enqueueAlternatives queues ways out of the conflicts of the probed rows.
func (g *guard) enqueueAlternatives(probeIndex int, rows []cohort.Row) {
	omitted := g.queue[probeIndex]
	spareCount := min(cohort.CountPatients(rows)-g.floor, maxOmittedCount-len(omitted))
	isExploring := probeIndex < maxProbeCount
	if !isExploring {
		g.queue = g.queue[:probeIndex+1]
	}
	enqueue := func(patients []uint32) {
		if len(patients) > spareCount {
			return
		}
		next := slices.Concat(omitted, patients)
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
		if c := &g.conflicts[index]; isExploring && c.missingCount == 0 && c.extraCount > 0 {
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
