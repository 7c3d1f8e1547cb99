package disclosure

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/platform/parallel"
	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	// broadCourseCount is the number of matched courses from which a profile's tally is precomputed.
	broadCourseCount = 32
	// namedBroadCourseCount replaces it for the profiles with a named dimension, which are several times as many.
	namedBroadCourseCount = 128
	// maxCopiedRowCount is the size above which a set conflicts so rarely that the guard matches it again.
	maxCopiedRowCount = 128
	// A batch ends with the pair that reaches one of these sizes.
	matchesPerBatch, rowsPerBatch = 64, 2048
	singlesPerTask                = 1024
)

// needsTally reports whether the version stores the tally of s.
func needsTally(s *cohort.Selection) bool {
	return s.RowCount >= namedBroadCourseCount || s.RowCount >= broadCourseCount && !s.Query.IsNamed()
}

// recentHashes is a direct-mapped cache of the sets of courses that a worker has seen.
type recentHashes [1 << 12]uint64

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
	sketch   sketch
	previous *previousDecision
	// rows is nil for some broad queries. Otherwise the guard does not wait for them on a conflict.
	rows []cohort.Row
	// tally is the record of the tally of all rows under the default decision, if the query is broad.
	tally []byte
}

// matchBatch holds consecutive matches, and the arrays that their slices share.
type matchBatch struct {
	matches []match
	// order lists matches in the order of the guard's decisions.
	order   []rankedMatch
	rows    []cohort.Row
	tallies []byte
}

type rankedMatch struct {
	rank  uint64
	index int
}

// batchPool holds empty batches.
var batchPool = sync.Pool{New: func() any {
	return &matchBatch{matches: make([]match, 0, 2*matchesPerBatch), rows: make([]cohort.Row, 0, 2*rowsPerBatch)}
}}

// matchTask is a worker's input: sorted queries with at most one biomarker, or the pairs of a part.
type matchTask struct {
	singles []cohort.Selection
	part    cohort.Part
}

// decideReleases passes every query of scopes through g in the order of priority, and adds the
// tallies of the broad ones to g.tallies. Only the decisions are sequential.
func (v *Version) decideReleases(ctx context.Context, g *guard, scopes cohort.Scope) error {
	var scratch Scratch
	var record []byte
	var tallyOffsets hashMap // keyed by the hashCourses of a matched set
	decideMatch := func(m *match) {
		if !needsTally(&m.Selection) {
			g.decideRelease(m)
			return
		}
		if offset, isKnown := tallyOffsets.getValue(m.CourseHash); isKnown {
			g.tallies.offsetOf.setValue(m.Query.GetHash(), offset)
			return
		}
		if exception, isDefault := g.decideRelease(m); !isDefault {
			d := parseDecision(exception, scratch.omitted[:0])
			scratch.rows, scratch.omitted = d.appendReleased(scratch.rows[:0], g.getRows(m)), d.omitted
			t := v.newTally(scratch.rows, d.generation, &scratch)
			record = t.appendRecord(record[:0])
			m.tally = record
		}
		tallyOffsets.setValue(m.CourseHash, g.tallies.addRecord(m.Query.GetHash(), m.tally))
	}
	for scope := cohort.ScopeClasses; scope&cohort.ScopeAll != 0; scope <<= 1 {
		if scope&scopes != 0 && ctx.Err() == nil {
			v.visitMatches(ctx, g, scope, decideMatch)
		}
	}
	return context.Cause(ctx)
}

// visitMatches calls decideMatch for the queries of scope, in the order of priority, until ctx is done.
func (v *Version) visitMatches(ctx context.Context, g *guard, scope cohort.Scope, decideMatch func(*match)) {
	tasks, broadSingles := v.listMatchTasks(g, scope)
	newWorker := func() func(matchTask) []*matchBatch { return v.newMatchWorker(g, scope, broadSingles).runTask }
	for batches := range parallel.MapInOrder(tasks, newWorker) {
		if ctx.Err() != nil {
			return
		}
		for _, batch := range batches {
			g.prefetchHistory(batch.matches)
			for _, entry := range batch.order {
				decideMatch(&batch.matches[entry.index])
			}
			*batch = matchBatch{batch.matches[:0], batch.order[:0], batch.rows[:0], batch.tallies[:0]}
			batchPool.Put(batch)
		}
	}
}

// listMatchTasks also returns the matches of the broad queries with at most one biomarker, by CourseHash.
// It prepares those while their rows are in the processor's cache, because their order of priority has no locality.
func (v *Version) listMatchTasks(g *guard, scope cohort.Scope) (tasks []matchTask, broadSingles map[uint64]*match) {
	type partResult struct {
		singles []cohort.Selection
		broad   []match
	}
	var singles [][]cohort.Selection
	parts, broadSingles := v.index.ListParts(scope), map[uint64]*match{}
	for result := range parallel.MapInOrder(parts, func() func(cohort.Part) partResult {
		w := v.newMatchWorker(g, scope, nil)
		var broad []match
		var record []byte
		return func(part cohort.Part) partResult {
			broad = broad[:0]
			partSingles := w.enumerator.ListSingles(part, func(selections []cohort.Selection) {
				for index := range selections {
					if s := &selections[index]; s.RowCount >= broadCourseCount && w.recent.addHash(s.CourseHash) {
						broad = append(broad, match{Selection: *s})
						m := &broad[len(broad)-1]
						record = w.summarizeRows(m, w.enumerator.GetRows(s), record[:0])
						m.tally = slices.Clone(record)
					}
				}
			})
			return partResult{partSingles, slices.Clone(broad)}
		}
	}) {
		singles = append(singles, result.singles)
		for index := range result.broad {
			broadSingles[result.broad[index].CourseHash] = &result.broad[index]
		}
	}
	for chunk := range slices.Chunk(v.index.SortSingles(singles), singlesPerTask) {
		tasks = append(tasks, matchTask{singles: chunk})
	}
	for _, part := range parts {
		tasks = append(tasks, matchTask{part: part})
	}
	return tasks, broadSingles
}

// matchWorker prepares matches. It reads only immutable fields of guard. It receives
// tasks in order, so the guard has decided on a repeated set at its first occurrence.
type matchWorker struct {
	version      *Version
	guard        *guard
	broadSingles map[uint64]*match
	enumerator   *cohort.Enumerator
	recent       recentHashes
	scratch      Scratch
	rows         []cohort.Row
	batch        *matchBatch
	// prefetchSum keeps the compiler from removing the loads of the previous exceptions.
	prefetchSum uint64
}

func (v *Version) newMatchWorker(g *guard, scope cohort.Scope, broadSingles map[uint64]*match) *matchWorker {
	return &matchWorker{version: v, guard: g, broadSingles: broadSingles, enumerator: v.index.NewEnumerator(scope), batch: &matchBatch{}}
}

func (w *matchWorker) runTask(task matchTask) (batches []*matchBatch) {
	// finishGroup orders the matches since its last call, and ends the batch if it has minMatchCount.
	finishGroup := func(minMatchCount int) {
		batch, start := w.batch, len(w.batch.order)
		for index := start; index < len(batch.matches); index++ {
			batch.order = append(batch.order, rankedMatch{batch.matches[index].GetRank(), index})
		}
		slices.SortFunc(batch.order[start:], func(a, b rankedMatch) int { return cmp.Compare(a.rank, b.rank) })
		if len(batch.matches) >= minMatchCount || len(batch.rows) >= rowsPerBatch {
			batches = append(batches, batch)
			w.batch, _ = batchPool.Get().(*matchBatch)
		}
	}
	for index := range task.singles {
		if s := &task.singles[index]; s.RowCount >= broadCourseCount {
			w.batch.matches = append(w.batch.matches, *w.broadSingles[s.CourseHash])
			w.batch.matches[len(w.batch.matches)-1].Query = s.Query
		} else if w.recent.addHash(s.CourseHash) {
			w.rows = w.version.index.Match(w.rows[:0], s.Query)
			w.addMatch(s, w.rows)
		}
		finishGroup(matchesPerBatch)
	}
	groupNumber := 0
	w.enumerator.VisitPairs(task.part, func(selections []cohort.Selection) {
		// Only within one group does the order of the ranks keep a repeated set after its first occurrence.
		if groupNumber != w.enumerator.GetGroupNumber() {
			groupNumber = w.enumerator.GetGroupNumber()
			finishGroup(matchesPerBatch)
		}
		w.addPairMatches(selections)
	})
	finishGroup(1)
	return batches
}

func (w *matchWorker) addPairMatches(selections []cohort.Selection) {
	for index := range selections {
		w.prefetchSum += w.guard.previous.offsetOf.prefetchSlot(selections[index].CourseHash)
	}
	for index := range selections {
		if s := &selections[index]; w.recent.addHash(s.CourseHash) {
			w.addMatch(s, w.enumerator.GetRows(s))
		} else if needsTally(s) {
			w.batch.matches = append(w.batch.matches, match{Selection: *s})
		}
	}
}

// addMatch appends the match of s, which counts rows, to the batch.
func (w *matchWorker) addMatch(s *cohort.Selection, rows []cohort.Row) {
	batch := w.batch
	batch.matches = append(batch.matches, match{Selection: *s})
	m := &batch.matches[len(batch.matches)-1]
	batch.tallies = w.summarizeRows(m, rows, batch.tallies)
	if len(rows) <= maxCopiedRowCount {
		batch.rows = append(batch.rows, rows...)
		m.rows = batch.rows[len(batch.rows)-len(rows):]
	}
}

// summarizeRows sets the sketch, previous decision and tally of m. It appends the tally to tallies.
func (w *matchWorker) summarizeRows(m *match, rows []cohort.Row, tallies []byte) []byte {
	m.sketch = newSketch(rows, m.Query.GetEndpoint(), w.guard.generation)
	m.previous = w.guard.findPreviousDecision(rows, &w.scratch)
	if needsTally(&m.Selection) {
		t, start := w.version.countRows(rows, m.CourseHash, m.PatientCount, w.version.stored.getDefaultGeneration(m.MaxGeneration), &w.scratch), len(tallies)
		tallies = t.appendRecord(tallies)
		m.tally = tallies[start:]
	}
	return tallies
}
