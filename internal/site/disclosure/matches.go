package disclosure

import (
	"iter"
	"sync"

	"tolvera.example/oncopool/internal/platform/parallel"
	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	// broadCourseCount is the number of matched courses from which a profile's tally is precomputed.
	broadCourseCount = 32
	matchesPerBatch  = 256
)

// recentHashes is a direct-mapped cache of the sets of courses that a worker has seen.
type recentHashes [1 << 14]uint64

// addHash returns false only if courseHash has been added before.
func (r *recentHashes) addHash(courseHash uint64) (isNew bool) {
	slot := &r[courseHash%uint64(len(r))]
	isNew, *slot = *slot != courseHash, courseHash
	return isNew
}

// match is what can be computed about a query's rows without the guard's earlier decisions.
type match struct {
	cohort.Selection
	// The remaining fields can be unset for a broad query with the rows of an earlier match.
	defaultGeneration uint16
	sketch            sketch
	previous          previousDecision
	// rows is set unless the query is broad, so that the guard does not wait for them on a conflict.
	rows []cohort.Row
	// tally is the record of the tally of all rows under the default decision, if the query is broad.
	tally []byte
}

// matchBatch holds up to matchesPerBatch consecutive matches, and the arrays that their slices share.
type matchBatch struct {
	matches []match
	rows    []cohort.Row
	tallies []byte
}

// batchPool holds empty batches.
var batchPool = sync.Pool{New: func() any { return &matchBatch{matches: make([]match, 0, matchesPerBatch)} }}

// decideReleases passes every query through g in the order of priority, and returns the
// tallies of the broad ones. Only the decisions are sequential.
func (v *Version) decideReleases(g *guard) recordTable {
	var tallies recordBuilder
	var scratch Scratch
	var record []byte
	var tallyOffsets hashMap // keyed by the hashCourses of a matched set
	decideMatch := func(m *match) {
		if m.RowCount < broadCourseCount {
			g.decideRelease(m)
			return
		}
		if offset, isKnown := tallyOffsets.getValue(m.CourseHash); isKnown {
			tallies.offsetOf.setValue(m.Query.GetHash(), offset)
			return
		}
		if d, isDefault := g.decideRelease(m); !isDefault {
			scratch.rows = d.appendReleased(scratch.rows[:0], g.getRows(m))
			t := v.newTally(scratch.rows, d.generation, &scratch)
			record = t.appendRecord(record[:0])
			m.tally = record
		}
		tallyOffsets.setValue(m.CourseHash, tallies.addRecord(m.Query.GetHash(), m.tally))
	}
	for batches := range parallel.MapInOrder(v.index.ListParts(), func() func(cohort.Part) []*matchBatch { return v.newMatchWorker(g) }) {
		for _, batch := range batches {
			g.prefetchHistory(batch.matches)
			for index := range batch.matches {
				decideMatch(&batch.matches[index])
			}
			clear(batch.matches) // The pool must not retain the index.
			*batch = matchBatch{batch.matches[:0], batch.rows[:0], batch.tallies[:0]}
			batchPool.Put(batch)
		}
	}
	return tallies.buildTable()
}

// newMatchWorker returns a function that prepares the matches of a part. It reads only immutable fields of g.
// A worker receives parts in order, so the guard has decided on a repeated set at its first occurrence.
func (v *Version) newMatchWorker(g *guard) func(cohort.Part) []*matchBatch {
	enumerator := v.index.NewEnumerator()
	var recent recentHashes
	var scratch Scratch
	var rows []cohort.Row
	return func(part cohort.Part) (batches []*matchBatch) {
		var batch *matchBatch
		enumerator.VisitMatches(part, func(s *cohort.Selection) {
			isNew, isBroad := recent.addHash(s.CourseHash), s.RowCount >= broadCourseCount
			if !isNew && !isBroad {
				return
			}
			if batch == nil || len(batch.matches) == matchesPerBatch {
				batch, _ = batchPool.Get().(*matchBatch)
				batches = append(batches, batch)
			}
			if batch.matches = append(batch.matches, match{Selection: *s}); !isNew {
				return
			}
			m := &batch.matches[len(batch.matches)-1]
			rows = v.index.AppendRows(rows[:0], s)
			m.sketch = newSketch(rows, s.Query.GetEndpoint(), g.generation)
			m.defaultGeneration, m.previous = v.stored.getDefaultGeneration(s.MaxGeneration), g.findPreviousDecision(rows, &scratch)
			if isBroad {
				t, start := v.newTally(rows, m.defaultGeneration, &scratch), len(batch.tallies)
				batch.tallies = t.appendRecord(batch.tallies)
				m.tally = batch.tallies[start:]
			} else {
				batch.rows = append(batch.rows, rows...)
				m.rows = batch.rows[len(batch.rows)-len(rows):]
			}
		})
		return batches
	}
}

// releaseSummary describes what a version releases of a matched set.
type releaseSummary struct {
	decision
	matched      *cohort.Selection
	courseHash   uint64
	patientCount int
}

// loadReleasedRows returns the rows of r, which are valid until the next use of scratch.
func (v *Version) loadReleasedRows(r *releaseSummary, scratch *Scratch) []cohort.Row {
	scratch.rows = v.index.AppendRows(scratch.rows[:0], r.matched)
	return r.appendReleased(scratch.rows[:0], scratch.rows)
}

// releaseVisitor appends to results, and must not retain its other arguments.
type releaseVisitor[T any] func(results []T, group *cohort.ProfileGroup, r *releaseSummary) []T

// collectFromReleases passes the release of every group of profiles that has one to a visitor, and
// yields what the visitors appended. newVisitor is called serially, once per goroutine.
func collectFromReleases[T any](v *Version, newVisitor func() releaseVisitor[T]) iter.Seq[[]T] {
	return parallel.MapInOrder(v.index.ListCriterionParts(), func() func(cohort.Part) []T {
		enumerator, visit := v.index.NewEnumerator(), newVisitor()
		var scratch Scratch
		var r releaseSummary
		return func(part cohort.Part) (results []T) {
			enumerator.VisitProfiles(part, func(group *cohort.ProfileGroup, s *cohort.Selection) {
				r = releaseSummary{decision{generation: v.stored.getDefaultGeneration(s.MaxGeneration), omitted: r.omitted[:0]}, s, s.CourseHash, int(s.PatientCount)}
				if record, isException := v.stored.Exceptions.findRecord(s.CourseHash); isException {
					if r.decision = parseDecision(record, r.omitted); r.isAbstention {
						return
					}
					rows := v.loadReleasedRows(&r, &scratch)
					r.courseHash, r.patientCount = hashCourses(rows), cohort.CountPatients(rows)
				}
				if r.patientCount >= v.stored.Policy.Floor {
					results = visit(results, group, &r)
				}
			})
			return results
		}
	})
}
