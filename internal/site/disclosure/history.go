package disclosure

import (
	"context"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
)

// release is a set of courses that some generation made releasable.
type release struct {
	sketch
	// query is one that releases the set: in the version being built if Generation is
	// that version's, and otherwise in the previous one. It is unset for a retired release.
	query cohort.Query
	// splitTypeEnd is 0 if the set is the packet of query. For a block or remainder of
	// that packet, it is the index of the profile's cancer type plus 1.
	splitTypeEnd uint16
	// hasCurrentQuery is set if query is of the version being built, whatever the Generation.
	hasCurrentQuery bool
	// isCurrent is set once a profile of the generation being built maps to it.
	isCurrent bool
	// isOverflowed is set once it is in history.overflow.
	isOverflowed bool
}

// retiredRelease is the stored form of a sketch and its moments. The fields are exported for encoding/gob.
type retiredRelease struct {
	CourseHash, Mask, IndexSquareSum   uint64
	Moments                            [5]uint64
	StratumMoments, CombinationMoments [5]uint32
	PartnerMoments                     [5]uint32
	IndexSum, PatientCount             uint32
	Prefix, ClassHashes                [minDistance]uint32
	NextPatients                       [minDistance - 1]uint32
	Generation                         uint16
	Endpoint, ListID                   uint8
	CourseMoments                      [5]uint32
}

// candidate is what a scan needs to reject a release without reading it.
type candidate struct {
	mask         uint64
	patientCount uint32
	index        uint32
}

// conflict is a release that is too near to a set of courses.
type conflict struct {
	difference
	release *release
}

// minEagerRowCount is the size from which an import so often retires a release that addVersion computes its moments
// while it has the rows. Matching them again for listRetired takes several times as long.
const minEagerRowCount = 48

// releasesPerBlock keeps pointers to releases stable and avoids copies on growth.
const releasesPerBlock = 1 << 10

// history holds every release of every generation and finds those near a set.
//
// If two sorted patient lists differ in fewer than minDistance patients, their
// first common patient is at positions i and j with i + j < minDistance. So each
// release is listed under its first minDistance patients, by position.
type history struct {
	blocks       []*[releasesPerBlock]release
	releaseCount uint32
	indexOf      hashMap // keyed by hashCourses
	candidates   [][minDistance][]candidate
	overflow     overflowIndex
	// isListFull is parallel to candidates, and marks the lists whose releases are in overflow instead.
	isListFull [][minDistance]bool
	// near and overflowed are buffers of appendConflicts.
	near, overflowed []uint32
	// momentsOf holds, by sketch.getMomentsKey, the moments of the retired and the large earlier releases, and of those that have been compared.
	momentsOf map[uint64]moments
	// firstRetiredGenerations holds, by patient count, the first generation of the releases that were retired before the previous version.
	firstRetiredGenerations map[uint32]uint16
}

func newHistory(patientCount int) *history {
	return &history{
		candidates: make([][minDistance][]candidate, patientCount), isListFull: make([][minDistance]bool, patientCount), momentsOf: map[uint64]moments{},
		firstRetiredGenerations: map[uint32]uint16{},
	}
}

func (h *history) getRelease(index uint32) *release {
	return &h.blocks[index/releasesPerBlock][index%releasesPerBlock]
}

// findRelease returns the release of exactly the given courses, or nil.
func (h *history) findRelease(courseHash uint64) *release {
	if index, isFound := h.indexOf.getValue(courseHash); isFound {
		return h.getRelease(index)
	}
	return nil
}

func (h *history) addRelease(s *sketch, query cohort.Query) *release {
	index := h.releaseCount
	if index%releasesPerBlock == 0 {
		h.blocks = append(h.blocks, new([releasesPerBlock]release))
	}
	h.releaseCount++
	h.indexOf.setValue(s.CourseHash, index)
	added := h.getRelease(index)
	added.sketch, added.query = *s, query
	for position, patient := range s.Prefix {
		if h.isListFull[patient][position] && h.moveToOverflow(index) {
			return added
		}
	}
	for position, patient := range s.Prefix {
		list := &h.candidates[patient][position]
		*list = append(*list, candidate{s.Mask, s.PatientCount, index})
		if len(*list) == maxCandidateCount {
			h.isListFull[patient][position] = true
			*list = slices.Clone(slices.DeleteFunc(*list, func(c candidate) bool { return h.moveToOverflow(c.index) }))
		}
	}
	return added
}

// moveToOverflow adds a release to h.overflow once. It returns false for one without keys: of format 3, or renumbered to one patient.
func (h *history) moveToOverflow(index uint32) bool {
	r := h.getRelease(index)
	if !r.isOverflowed && r.ClassHashes != [minDistance]uint32{} && r.PatientCount > 1 {
		r.isOverflowed = true
		h.overflow.addRelease(&r.sketch, index)
	}
	return r.isOverflowed
}

// addVersion adds the retired and the current releases of version, except those that isUnsent, which
// may be nil, selects. The current ones are recomputed, which keeps them out of its file.
//
// successors maps the index of a patient of version to another under which the next version has their courses. A current
// release with such a patient is also added under those indexes, so that a changed id does not count toward minDistance.
// It ends early if ctx is done.
func (h *history) addVersion(ctx context.Context, version *Version, retired []retiredRelease, isUnsent func(evidence.ReleaseID, uint64) bool, successors map[uint32]uint32) {
	// A release that precedes a change of the noise variance may have been sent under an
	// earlier id, and a site of format 2 could not detect a lost ledger file.
	minGeneration := max(int(version.stored.NoiseGeneration), version.stored.Format2GenerationCount)
	canDrop := func(courseHash uint64, generation uint16, scratch *Scratch) bool {
		return isUnsent != nil && int(generation) >= minGeneration && isUnsent(version.identifyRelease(courseHash, generation, scratch))
	}
	var scratch Scratch
	for index := range retired {
		if r := &retired[index]; !canDrop(r.CourseHash, r.Generation, &scratch) {
			h.addRetired(&sketch{
				r.CourseHash, r.Mask, r.IndexSquareSum, r.IndexSum, r.PatientCount, r.Prefix, r.NextPatients, r.ClassHashes,
				r.CourseMoments, r.Generation, r.Endpoint, r.ListID,
			}, moments{r.Moments, r.StratumMoments, r.CombinationMoments, r.PartnerMoments})
			if first, isListed := h.firstRetiredGenerations[r.PatientCount]; !isListed || r.Generation < first {
				h.firstRetiredGenerations[r.PatientCount] = r.Generation
			}
		}
	}
	type rankedRelease struct {
		release
		groupNumber int
		rank        uint64
		renumbered  *renumberedRelease
		moments     *moments
	}
	for releases := range collectFromReleases(version, cohort.ScopeAll, func() releaseVisitor[rankedRelease] {
		var scratch Scratch
		var recent, recentParts recentHashes
		splitter := version.newSplitter()
		isSkipped := func(courseHash uint64, generation uint16) bool {
			return !recentParts.addHash(courseHash) || canDrop(courseHash, generation, &scratch)
		}
		return func(releases []rankedRelease, r *releaseCursor, _ int) []rankedRelease {
			insertRelease := func(rows []cohort.Row, generation, splitTypeEnd uint16) {
				// The order of the history decides between equally near conflicts.
				query, rank, position := r.matched.Query, r.matched.GetRank(), len(releases)
				for position > 0 && releases[position-1].groupNumber == r.enumerator.GetGroupNumber() && releases[position-1].rank > rank {
					position--
				}
				added := release{sketch: newSketch(rows, query.GetEndpoint(), generation), query: query, splitTypeEnd: splitTypeEnd}
				ranked := rankedRelease{added, r.enumerator.GetGroupNumber(), rank, version.renumberRelease(&added.sketch, rows, successors), nil}
				if len(rows) >= minEagerRowCount {
					ranked.moments = new(version.computeMoments(rows))
				}
				releases = slices.Insert(releases, position, ranked)
			}
			if recent.addHash(r.matched.CourseHash) && !canDrop(r.getCourseHash(), r.generation, &scratch) {
				insertRelease(r.getRows(), r.generation, 0)
			}
			splitter.visitOwnReleases(r, isSkipped, insertRelease)
			return releases
		}
	}) {
		if ctx.Err() != nil {
			return
		}
		for index := range releases {
			if r := &releases[index]; h.findRelease(r.CourseHash) == nil {
				if r.renumbered != nil { // It has the same CourseHash, and findRelease returns the last one.
					h.addRetired(&r.renumbered.sketch, r.renumbered.moments)
				}
				h.addRelease(&r.sketch, r.query).splitTypeEnd = r.splitTypeEnd
				if r.moments != nil {
					h.momentsOf[r.getMomentsKey()] = *r.moments
				}
			}
		}
	}
}

func (h *history) addRetired(s *sketch, m moments) {
	h.addRelease(s, cohort.Query{})
	h.momentsOf[s.getMomentsKey()] = m
}

// renumberedRelease is a release with some patients under other indexes. After a merge it can have fewer than minDistance patients.
type renumberedRelease struct {
	sketch  sketch
	moments moments
}

// renumberRelease returns rows, which original summarizes, under the indexes of successors, or nil if none applies.
func (v *Version) renumberRelease(original *sketch, rows []cohort.Row, successors map[uint32]uint32) *renumberedRelease {
	hasSuccessor := func(row cohort.Row) bool { _, isListed := successors[row.Patient]; return isListed }
	if len(successors) == 0 || !slices.ContainsFunc(rows, hasSuccessor) {
		return nil
	}
	renumbered := slices.Clone(rows)
	for index, row := range rows {
		if hasSuccessor(row) {
			renumbered[index].Patient = successors[row.Patient]
		}
	}
	slices.SortFunc(renumbered, comparePatientIndexes)
	return &renumberedRelease{newSketch(renumbered, original.Endpoint, original.Generation), v.computeMoments(renumbered)}
}

// appendConflicts appends, nearest first, the releases whose patients differ from those of s by 1 or 2, and
// those with the same patients and endpoint that sketch.hasNearCourses selects. Packets of two endpoints count
// different outcomes, so their difference does not isolate a course's outcome. s must not itself be a release.
func (h *history) appendConflicts(conflicts []conflict, s *sketch, areCoursesNear func(*release) bool) []conflict {
	h.overflowed = h.overflow.appendCandidates(h.overflowed[:0], s)
	for position, patient := range s.Prefix {
		for otherPosition, list := range h.candidates[patient][:minDistance-position] {
			// The order of the conflicts does not depend on which releases have overflowed.
			h.near = h.near[:0]
			for _, c := range list {
				if areMasksNear(c.mask, s.Mask) && c.patientCount-s.PatientCount+(minDistance-1) <= 2*(minDistance-1) {
					h.near = append(h.near, c.index)
				}
			}
			for _, index := range h.overflowed {
				if h.getRelease(index).Prefix[otherPosition] == patient {
					h.near = append(h.near, index)
				}
			}
			slices.Sort(h.near)
			for _, index := range slices.Compact(h.near) {
				other := h.getRelease(index)
				d, isNear := s.comparePatients(&other.sketch)
				if isNear && d.getDistance() == 0 { // Equal patients have equal prefixes, so the first position finds them.
					isNear = position == 0 && other.Endpoint == s.Endpoint && s.hasNearCourses(other, areCoursesNear)
				}
				if isNear && !slices.Contains(conflicts, conflict{d, other}) {
					conflicts = append(conflicts, conflict{d, other})
				}
			}
		}
	}
	slices.SortStableFunc(conflicts, func(a, b conflict) int { return a.getDistance() - b.getDistance() })
	return conflicts
}

// listRetired returns the releases that no current profile maps to.
func (h *history) listRetired(getMoments func(*release) moments) (retired []retiredRelease) {
	for index := range h.releaseCount {
		if r := h.getRelease(index); !r.isCurrent {
			m := getMoments(r)
			retired = append(retired, retiredRelease{
				r.CourseHash, r.Mask, r.IndexSquareSum, m.results, m.strata, m.combinations, m.partners,
				r.IndexSum, r.PatientCount, r.Prefix, r.ClassHashes, r.NextPatients, r.Generation, r.Endpoint, r.ListID, r.CourseMoments,
			})
		}
	}
	return retired
}
