package disclosure

import (
	"context"
	"iter"
	"slices"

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
	// IsRenumbered marks a release of history.renumbered. It precedes its original, which the preceding release requires.
	IsRenumbered bool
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

// history holds every release of every generation and finds those near a set.
//
// If two sorted patient lists differ in fewer than minDistance patients, their
// first common patient is at positions i and j with i + j < minDistance. So each
// release is listed under its first minDistance patients, by position.
type history struct {
	releases   blockList[release]
	indexOf    hashMap // keyed by hashCourses
	candidates [][minDistance][]candidate
	overflow   overflowIndex
	// isListFull is parallel to candidates, and marks the lists whose releases are in overflow instead.
	isListFull [][minDistance]bool
	// near and overflowed are buffers of appendConflicts.
	near, overflowed []uint32
	// momentsOf holds, by sketch.getMomentsKey, the moments of the retired and the large earlier releases, and of those that have been compared.
	momentsOf map[uint64]moments
	// persons and renumbered are nil if the site has no links. renumbered holds the results of renumberRelease.
	persons    personMap
	renumbered *history
}

func newHistory(patientCount int, links []idLink) *history {
	h := &history{candidates: make([][minDistance][]candidate, patientCount), isListFull: make([][minDistance]bool, patientCount), momentsOf: map[uint64]moments{}}
	if len(links) > 0 {
		h.persons, h.renumbered = newPersonMap(links, patientCount), newHistory(patientCount, nil)
	}
	return h
}

func (h *history) getRelease(index uint32) *release {
	return h.releases.getElement(index)
}

// findRelease returns the release of exactly the given courses, or nil.
func (h *history) findRelease(courseHash uint64) *release {
	if index, isFound := h.indexOf.getValue(courseHash); isFound {
		return h.getRelease(index)
	}
	return nil
}

func (h *history) addRelease(s *sketch, query cohort.Query) *release {
	added, index := h.releases.addElement()
	h.indexOf.setValue(s.CourseHash, index)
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

// addVersion adds the retired and the current releases of input.Previous, except those that input.IsUnsent selects.
// The current ones are recomputed, which keeps them out of its file. It returns the result of renumberRetired, and ends early if ctx is done.
func (h *history) addVersion(ctx context.Context, input *BuildInput, retired []retiredRelease) (isRenumbered bool, err error) {
	version, isUnsent := input.Previous, input.IsUnsent
	// A release that precedes a change of the noise variance may have been sent under an
	// earlier id, and a site of format 2 could not detect a lost ledger file.
	minGeneration := max(int(version.stored.NoiseGeneration), version.stored.Format2GenerationCount)
	canDrop := func(courseHash uint64, generation uint16, scratch *Scratch) bool {
		return isUnsent != nil && int(generation) >= minGeneration && isUnsent(version.identifyRelease(courseHash, generation, scratch))
	}
	var scratch Scratch
	for index := range retired {
		if r := &retired[index]; !canDrop(r.CourseHash, r.Generation, &scratch) {
			target := h
			if r.IsRenumbered && h.renumbered != nil {
				target = h.renumbered
			}
			target.addRetired(&sketch{
				r.CourseHash, r.Mask, r.IndexSquareSum, r.IndexSum, r.PatientCount, r.Prefix, r.NextPatients, r.ClassHashes,
				r.CourseMoments, r.Generation, r.Endpoint, r.ListID,
			}, moments{r.Moments, r.StratumMoments, r.CombinationMoments, r.PartnerMoments})
		}
	}
	if h.persons != nil {
		firstChangedPatient := h.persons.findFirstDifference(newPersonMap(version.stored.Links[:version.stored.AppliedLinkCount], len(h.persons)))
		if isRenumbered, err = h.renumberRetired(ctx, version, firstChangedPatient, input.OpenEarlier); err != nil {
			return false, err
		}
	}
	for releases := range version.collectReleases(canDrop, h.persons, true) {
		if ctx.Err() != nil {
			break
		}
		for index := range releases {
			// An earlier release has retired a renumbered sketch without a mark, also beside a current original.
			r := &releases[index]
			if existing := h.findRelease(r.CourseHash); existing == nil || !input.WalksLinks && existing.getMomentsKey() != r.getMomentsKey() {
				h.addRelease(&r.sketch, r.query).splitTypeEnd = r.splitTypeEnd
				if r.moments != nil {
					h.momentsOf[r.getMomentsKey()] = *r.moments
				}
			}
			h.setRenumbered(r.renumbered)
		}
	}
	return isRenumbered, nil
}

type rankedRelease struct {
	release
	groupNumber int
	rank        uint64
	renumbered  *renumberedRelease
	moments     *moments
}

// collectReleases yields the current releases of v that isExcluded does not select, with repeats. needsMoments adds the moments of the large ones.
func (v *Version) collectReleases(isExcluded func(courseHash uint64, generation uint16, scratch *Scratch) bool, persons personMap, needsMoments bool) iter.Seq[[]rankedRelease] {
	return collectFromReleases(v, v.stored.Exceptions.newBuilder(), cohort.ScopeAll, func() releaseVisitor[rankedRelease] {
		var scratch Scratch
		var recent, recentParts recentHashes
		splitter := v.newSplitter()
		isSkipped := func(courseHash uint64, generation uint16) bool {
			return !recentParts.addHash(courseHash) || isExcluded(courseHash, generation, &scratch)
		}
		return func(releases []rankedRelease, r *releaseCursor, _ int) []rankedRelease {
			insertRelease := func(rows []cohort.Row, generation, splitTypeEnd uint16) {
				// The order of the history decides between equally near conflicts.
				query, rank, position := r.matched.Query, r.matched.GetRank(), len(releases)
				for position > 0 && releases[position-1].groupNumber == r.enumerator.GetGroupNumber() && releases[position-1].rank > rank {
					position--
				}
				added := release{sketch: newSketch(rows, query.GetEndpoint(), generation), query: query, splitTypeEnd: splitTypeEnd}
				ranked := rankedRelease{added, r.enumerator.GetGroupNumber(), rank, v.renumberRelease(&added.sketch, rows, persons), nil}
				if needsMoments && len(rows) >= minEagerRowCount {
					ranked.moments = new(v.computeMoments(rows))
				}
				releases = slices.Insert(releases, position, ranked)
			}
			if recent.addHash(r.matched.CourseHash) && !isExcluded(r.getCourseHash(), r.generation, &scratch) {
				insertRelease(r.getRows(), r.generation, 0)
			}
			splitter.visitOwnReleases(r, isSkipped, insertRelease)
			return releases
		}
	})
}

func (h *history) addRetired(s *sketch, m moments) {
	h.addRelease(s, cohort.Query{})
	h.momentsOf[s.getMomentsKey()] = m
}

// appendConflicts appends, nearest first, the releases whose patients differ from those of s by 1 or 2, and
// those with the same patients that isNearWithSamePatients selects.
func (h *history) appendConflicts(conflicts []conflict, s *sketch, isNearWithSamePatients func(*release) bool) []conflict {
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
					isNear = position == 0 && isNearWithSamePatients(other)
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
	appendRetired := func(r *release, m moments, isRenumbered bool) {
		retired = append(retired, retiredRelease{
			r.CourseHash, r.Mask, r.IndexSquareSum, m.results, m.strata, m.combinations, m.partners,
			r.IndexSum, r.PatientCount, r.Prefix, r.ClassHashes, r.NextPatients, r.Generation, r.Endpoint, r.ListID, r.CourseMoments, isRenumbered,
		})
	}
	for index := range h.releases.length {
		r := h.getRelease(index)
		if r.isCurrent {
			continue
		}
		if h.renumbered != nil && h.findRelease(r.CourseHash) == r {
			if byPerson := h.renumbered.findRelease(r.CourseHash); byPerson != nil {
				byPerson.Generation = r.Generation // An import then drops both or neither.
				appendRetired(byPerson, h.renumbered.momentsOf[byPerson.getMomentsKey()], true)
			}
		}
		appendRetired(r, getMoments(r), false)
	}
	return retired
}
