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
	// minPreparedPostingCount is the length of a posting list from which matching one of its queries again takes longer than keeping the rows.
	minPreparedPostingCount = 256
	// A batch ends with the pair that reaches one of these sizes.
	matchesPerBatch, rowsPerBatch = 64, 512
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

// preparedMatch holds the indexes of a query's rows, or if those are over maxCopiedRowCount, its match.
type preparedMatch struct {
	courseHash uint64
	rowIndexes []uint32
	broad      *match
}

func (b *matchBatch) clearMatches() {
	*b = matchBatch{b.matches[:0], b.order[:0], b.rows[:0], b.tallies[:0]}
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
	index   int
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
			g.tallies.addEntry(m.Query.GetHash(), offset)
			return
		}
		if exception, isDefault := g.decideRelease(m); !isDefault {
			d := parseDecision(exception, scratch.omitted[:0])
			scratch.rows, scratch.omitted = d.appendReleased(scratch.rows[:0], g.getRows(m)), d.omitted
			t := v.newTally(scratch.rows, d.generation, &scratch)
			record = t.appendRecord(record[:0])
			m.tally = record
		}
		offset := g.tallies.addRecord(m.tally)
		g.tallies.addEntry(m.Query.GetHash(), offset)
		tallyOffsets.setValue(m.CourseHash, offset)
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
	var pairTasks []matchTask
	parts := v.index.ListParts(scope)
	for _, part := range parts {
		pairTasks = append(pairTasks, matchTask{part: part})
	}
	singleTasks, prepared := v.listSingleTasks(g, scope, parts)
	v.runMatchTasks(ctx, g, scope, singleTasks, prepared, decideMatch)
	v.runMatchTasks(ctx, g, scope, pairTasks, &preparedMatches{}, decideMatch) // The history grows into the memory of prepared.
}

func (v *Version) runMatchTasks(ctx context.Context, g *guard, scope cohort.Scope, tasks []matchTask, prepared *preparedMatches, decideMatch func(*match)) {
	for index := range tasks {
		tasks[index].index = index
	}
	limiter := newBatchLimiter()
	newWorker := func() func(matchTask) []*matchBatch {
		w := v.newMatchWorker(g, scope, prepared)
		return func(task matchTask) []*matchBatch { return w.runTask(task, limiter) }
	}
	for batches := range parallel.MapInOrder(tasks, newWorker) {
		decideBatches := func() bool {
			for index := 0; index < len(batches) && ctx.Err() == nil; index++ {
				batch := batches[index]
				g.prefetchHistory(batch.matches)
				for _, entry := range batch.order {
					decideMatch(&batch.matches[entry.index])
				}
				batch.clearMatches()
				batchPool.Put(batch)
			}
			return ctx.Err() == nil
		}
		if !limiter.consumeTask(len(batches), decideBatches) {
			return
		}
	}
}

// preparedMatches holds matches by their CourseHash.
type preparedMatches struct {
	indexOf hashMap
	matches []*preparedMatch
}

// listSingleTasks also returns the matches of the queries with at most one biomarker that are broad or have a long posting list.
// It prepares those while their rows are in the processor's cache, because their order of priority has no locality.
func (v *Version) listSingleTasks(g *guard, scope cohort.Scope, parts []cohort.Part) (tasks []matchTask, prepared *preparedMatches) {
	type partResult struct {
		singles []cohort.Selection
		matches []preparedMatch
	}
	var singles [][]cohort.Selection
	prepared = &preparedMatches{}
	for result := range parallel.MapInOrder(parts, func() func(cohort.Part) partResult {
		w := v.newMatchWorker(g, scope, nil)
		return func(part cohort.Part) partResult {
			partSingles := w.enumerator.ListSingles(part, func(selections []cohort.Selection, postingCount int) {
				for index := range selections {
					s := &selections[index]
					if isCostly := s.RowCount >= broadCourseCount || postingCount >= minPreparedPostingCount; isCostly && w.recent.addHash(s.CourseHash) {
						w.prepareMatch(s)
					}
				}
			})
			return partResult{partSingles, w.takePrepared()}
		}
	}) {
		singles = append(singles, result.singles)
		for index := range result.matches {
			prepared.indexOf.setValue(result.matches[index].courseHash, uint32(len(prepared.matches)))
			prepared.matches = append(prepared.matches, &result.matches[index])
		}
	}
	for chunk := range slices.Chunk(v.index.SortSingles(singles), singlesPerTask) {
		tasks = append(tasks, matchTask{singles: chunk})
	}
	return tasks, prepared
}

// matchWorker prepares matches. It reads only immutable fields of guard. It receives
// tasks in order, so the guard has decided on a repeated set at its first occurrence.
type matchWorker struct {
	version    *Version
	guard      *guard
	prepared   *preparedMatches
	enumerator *cohort.Enumerator
	recent     recentHashes
	scratch    Scratch
	rows       []cohort.Row
	batch      *matchBatch
	// pending and rowIndexes hold the results of prepareMatch.
	pending    []preparedMatch
	rowIndexes []uint32
	// prefetchSum keeps the compiler from removing the loads of the previous exceptions.
	prefetchSum uint64
}

func (v *Version) newMatchWorker(g *guard, scope cohort.Scope, prepared *preparedMatches) *matchWorker {
	return &matchWorker{version: v, guard: g, prepared: prepared, enumerator: v.index.NewEnumerator(scope), batch: &matchBatch{}}
}

func (w *matchWorker) runTask(task matchTask, limiter *batchLimiter) (batches []*matchBatch) {
	// finishGroup orders the matches since its last call, and ends the batch if it has minMatchCount.
	finishGroup := func(minMatchCount int) {
		batch, start := w.batch, len(w.batch.order)
		for index := start; index < len(batch.matches); index++ {
			batch.order = append(batch.order, rankedMatch{batch.matches[index].GetRank(), index})
		}
		slices.SortFunc(batch.order[start:], func(a, b rankedMatch) int { return cmp.Compare(a.rank, b.rank) })
		if len(batch.matches) >= minMatchCount || len(batch.rows) >= rowsPerBatch {
			batches = append(batches, batch)
			limiter.addBatch(task.index)
			w.batch, _ = batchPool.Get().(*matchBatch)
		}
	}
	for index := range task.singles {
		w.prefetchSum += w.prepared.indexOf.prefetchSlot(task.singles[index].CourseHash)
	}
	for index := range task.singles {
		if s := &task.singles[index]; w.recent.addHash(s.CourseHash) || needsTally(s) {
			w.addSingleMatch(s)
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

// prepareMatch adds s, which is being visited, to w.pending.
func (w *matchWorker) prepareMatch(s *cohort.Selection) {
	prepared, start := preparedMatch{courseHash: s.CourseHash}, len(w.rowIndexes)
	if s.RowCount <= maxCopiedRowCount {
		w.rowIndexes = w.enumerator.AppendRowIndexes(w.rowIndexes, s)
		prepared.rowIndexes = w.rowIndexes[start:]
	} else {
		prepared.broad = &match{Selection: *s}
		w.batch.tallies = w.summarizeRows(prepared.broad, w.enumerator.GetRows(s), w.batch.tallies[:0])
		prepared.broad.tally = slices.Clone(prepared.broad.tally)
	}
	w.pending = append(w.pending, prepared)
}

// takePrepared empties w.pending, and returns its matches in memory of their own.
func (w *matchWorker) takePrepared() []preparedMatch {
	matches, rowIndexes := slices.Clone(w.pending), slices.Clone(w.rowIndexes)
	for index := range matches {
		m := &matches[index]
		m.rowIndexes, rowIndexes = rowIndexes[:len(m.rowIndexes)], rowIndexes[len(m.rowIndexes):]
	}
	w.pending, w.rowIndexes = w.pending[:0], w.rowIndexes[:0]
	return matches
}

func (w *matchWorker) addSingleMatch(s *cohort.Selection) {
	switch index, isPrepared := w.prepared.indexOf.getValue(s.CourseHash); {
	case !isPrepared:
		w.rows = w.version.index.Match(w.rows[:0], s.Query)
	case w.prepared.matches[index].broad == nil:
		w.rows = w.version.index.AppendRows(w.rows[:0], s.Query.GetEndpoint(), w.prepared.matches[index].rowIndexes)
	default:
		w.batch.matches = append(w.batch.matches, *w.prepared.matches[index].broad)
		w.batch.matches[len(w.batch.matches)-1].Query = s.Query
		return
	}
	w.addMatch(s, w.rows)
}

func (w *matchWorker) addPairMatches(selections []cohort.Selection) {
	for index := range selections {
		w.prefetchSum += w.guard.previous.prefetchBucket(selections[index].CourseHash)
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
	if w.guard.history.hasLifeTables {
		w.version.setTableDigest(&m.sketch, rows)
	}
	m.previous = w.guard.findPreviousDecision(rows, &w.scratch)
	if needsTally(&m.Selection) {
		t, start := w.version.countRows(rows, m.CourseHash, m.PatientCount, w.version.stored.getDefaultGeneration(m.MaxGeneration), &w.scratch), len(tallies)
		tallies = t.appendRecord(tallies)
		m.tally = tallies[start:]
	}
	return tallies
}
