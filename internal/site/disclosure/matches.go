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
	// maxRetainedRowCount bounds the rows that a match retains. The guard rarely needs
	// those of a larger one, and then runs its query again.
	maxRetainedRowCount = 256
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
	query  cohort.Query
	sketch sketch
	// rows is nil above maxRetainedRowCount.
	rows              []cohort.Row
	defaultGeneration uint16
	previous          previousDecision
	// tally is the record of the tally of all rows under the default decision, if the query is broad.
	tally []byte
}

// matchBatch holds the matches of one cohort.Part, and the arrays that their slices share.
type matchBatch struct {
	matches []match
	rows    []cohort.Row
	tallies []byte
}

// decideReleases passes every query through g in the order of priority, and returns the
// tallies of the broad ones. Only the decisions are sequential.
func (v *Version) decideReleases(g *guard) recordTable {
	var tallies recordBuilder
	var scratch Scratch
	var record []byte
	batches := sync.Pool{New: func() any { return &matchBatch{} }}
	newWorker := func() func(cohort.Part) *matchBatch { return v.newMatchWorker(g, &batches) }
	for batch := range parallel.MapInOrder(v.index.ListParts(), newWorker) {
		for index := range batch.matches {
			m := &batch.matches[index]
			d, isDefault := g.decideRelease(m)
			if m.tally == nil {
				continue
			}
			if !isDefault {
				scratch.rows = d.appendReleased(scratch.rows[:0], g.getRows(m))
				t := v.newTally(scratch.rows, d.generation, &scratch)
				record = t.appendRecord(record[:0])
				m.tally = record
			}
			tallies.addRecord(m.query.GetHash(), m.tally)
		}
		batches.Put(batch)
	}
	return tallies.buildTable()
}

// newMatchWorker returns a function that prepares the matches of a part. It reads only immutable fields of g.
func (v *Version) newMatchWorker(g *guard, batches *sync.Pool) func(cohort.Part) *matchBatch {
	enumerator := v.index.NewEnumerator()
	var recent recentHashes
	var scratch Scratch
	return func(part cohort.Part) *matchBatch {
		batch, _ := batches.Get().(*matchBatch)
		*batch = matchBatch{batch.matches[:0], batch.rows[:0], batch.tallies[:0]}
		enumerator.VisitMatches(part, func(query cohort.Query, rows []cohort.Row) {
			// A worker receives parts in order, so the guard decides on a repeated set at its first occurrence.
			isBroad := len(rows) >= broadCourseCount
			if !isBroad && !recent.addHash(hashCourses(rows)) {
				return
			}
			m := match{
				query: query, sketch: newSketch(rows, query.GetEndpoint(), g.generation),
				defaultGeneration: v.stored.getDefaultGeneration(rows), previous: g.findPreviousDecision(rows, &scratch),
			}
			if len(rows) <= maxRetainedRowCount {
				batch.rows = append(batch.rows, rows...)
				m.rows = batch.rows[len(batch.rows)-len(rows):]
			}
			if isBroad {
				t, start := v.newTally(rows, m.defaultGeneration, &scratch), len(batch.tallies)
				batch.tallies = t.appendRecord(batch.tallies)
				m.tally = batch.tallies[start:]
			}
			batch.matches = append(batch.matches, m)
		})
		return batch
	}
}

// collectFromReleases calls a visitor with the released rows of every group of profiles that
// has any, and yields what the visitors appended. newVisitor is called serially, once per goroutine.
func collectFromReleases[T any](v *Version, newVisitor func() releaseVisitor[T]) iter.Seq[[]T] {
	return parallel.MapInOrder(v.index.ListCriterionParts(), func() func(cohort.Part) []T {
		enumerator, visit := v.index.NewEnumerator(), newVisitor()
		var scratch Scratch
		return func(part cohort.Part) (results []T) {
			enumerator.VisitProfiles(part, func(group *cohort.ProfileGroup, matched []cohort.Row) {
				if rows, generation := v.selectReleasedRows(matched, &scratch); len(rows) > 0 {
					results = visit(results, group, rows, generation)
				}
			})
			return results
		}
	})
}

// releaseVisitor appends to results. generation is the one that first released rows.
type releaseVisitor[T any] func(results []T, group *cohort.ProfileGroup, rows []cohort.Row, generation uint16) []T
