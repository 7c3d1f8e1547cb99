package disclosure

import (
	"iter"

	"tolvera.example/oncopool/internal/platform/parallel"
	"tolvera.example/oncopool/internal/site/cohort"
)

// releaseCursor describes what a version releases for the query being visited.
type releaseCursor struct {
	decision
	group      cohort.ProfileGroup
	matched    *cohort.Selection
	enumerator *cohort.Enumerator
	// prefetchSum keeps the compiler from removing the loads that prefetch the exceptions.
	prefetchSum uint64
}

// getRows returns the released rows, which are valid until the next call of a method.
func (r *releaseCursor) getRows() []cohort.Row {
	rows := r.enumerator.GetRows(r.matched)
	if r.isComplete() {
		return rows
	}
	return r.appendReleased(rows[:0], rows)
}

func (r *releaseCursor) isComplete() bool {
	return len(r.omitted) == 0 && r.generation >= r.matched.MaxGeneration
}

func (r *releaseCursor) getCourseHash() uint64 {
	if r.isComplete() {
		return r.matched.CourseHash
	}
	return hashCourses(r.getRows())
}

// countPatients relies on omitted holding distinct patients of the matched set.
func (r *releaseCursor) countPatients() int {
	if r.generation >= r.matched.MaxGeneration {
		return int(r.matched.PatientCount) - len(r.omitted)
	}
	return cohort.CountPatients(r.getRows())
}

// releaseVisitor appends to results, and must not retain r. patientCount is that of the release, without noise.
type releaseVisitor[T any] func(results []T, r *releaseCursor, patientCount int) []T

// collectFromReleases passes the release of every group of profiles in scope that has one to a visitor, and
// yields what the visitors appended. newVisitor is called serially, once per goroutine.
func collectFromReleases[T any](v *Version, scope cohort.Scope, newVisitor func() releaseVisitor[T]) iter.Seq[[]T] {
	exceptions := &v.stored.exceptions
	return parallel.MapInOrder(v.index.ListParts(scope), func() func(cohort.Part) []T {
		r, visit := &releaseCursor{enumerator: v.index.NewEnumerator(scope)}, newVisitor()
		return func(part cohort.Part) (results []T) {
			r.enumerator.VisitProfiles(part, &r.group, func(selections []cohort.Selection) {
				for index := range selections {
					r.prefetchSum += exceptions.prefetchBucket(selections[index].CourseHash)
				}
				for index := range selections {
					r.matched = &selections[index]
					if record, isException := exceptions.findRecord(r.matched.CourseHash); !isException {
						r.decision = decision{generation: v.stored.getDefaultGeneration(r.matched.MaxGeneration), omitted: r.omitted[:0]}
					} else if r.decision = parseDecision(record, r.omitted[:0]); r.isAbstention {
						continue
					}
					if patientCount := r.countPatients(); patientCount >= v.getFloor(r.matched.Query) {
						results = visit(results, r, patientCount)
					}
				}
			})
			return results
		}
	})
}
