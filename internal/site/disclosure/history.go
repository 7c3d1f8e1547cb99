package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
)

// release is a set of courses that some generation made releasable.
type release struct {
	sketch
	// isCurrent is set once a profile of the generation being built maps to it.
	isCurrent bool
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
}

func newHistory(patientCount int) *history {
	return &history{candidates: make([][minDistance][]candidate, patientCount)}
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

func (h *history) addRelease(s *sketch) *release {
	index := h.releaseCount
	if index%releasesPerBlock == 0 {
		h.blocks = append(h.blocks, new([releasesPerBlock]release))
	}
	h.releaseCount++
	h.indexOf.setValue(s.CourseHash, index)
	for position, patient := range s.Prefix {
		list := &h.candidates[patient][position]
		*list = append(*list, candidate{s.Mask, s.PatientCount, index})
	}
	added := h.getRelease(index)
	added.sketch = *s
	return added
}

// addVersion adds the retired and the current releases of version, except those that isUnsent, which
// may be nil, selects. The current ones are recomputed, which keeps them out of its file.
func (h *history) addVersion(version *Version, retired []sketch, isUnsent func(evidence.ReleaseID, uint64) bool) {
	// A release that precedes a change of the noise variance may have been sent under an
	// earlier id, and a site of format 2 could not detect a lost ledger file.
	minGeneration := max(int(version.stored.NoiseGeneration), version.stored.Format2GenerationCount)
	canDrop := func(courseHash uint64, generation uint16, scratch *Scratch) bool {
		return isUnsent != nil && int(generation) >= minGeneration && isUnsent(version.identifyRelease(courseHash, generation, scratch))
	}
	var scratch Scratch
	for index := range retired {
		if s := &retired[index]; !canDrop(s.CourseHash, s.Generation, &scratch) {
			h.addRelease(s)
		}
	}
	for sketches := range collectFromReleases(version, func() releaseVisitor[sketch] {
		var scratch Scratch
		var recent recentHashes
		return func(sketches []sketch, _ *cohort.ProfileGroup, r *releaseSummary) []sketch {
			if !recent.addHash(r.courseHash) || canDrop(r.courseHash, r.generation, &scratch) {
				return sketches
			}
			return append(sketches, newSketch(version.loadReleasedRows(r, &scratch), r.matched.Query.GetEndpoint(), r.generation))
		}
	}) {
		for index := range sketches {
			if s := &sketches[index]; h.findRelease(s.CourseHash) == nil {
				h.addRelease(s)
			}
		}
	}
}

// appendConflicts appends, nearest first, the releases whose patients differ from
// those of s by 1 or 2, and those with the same patients of whom 1 or 2 have other
// courses. s must not itself be a release.
func (h *history) appendConflicts(conflicts []conflict, s *sketch) []conflict {
	for position, patient := range s.Prefix {
		for _, list := range h.candidates[patient][:minDistance-position] {
			for _, c := range list {
				if !areMasksNear(c.mask, s.Mask) || c.patientCount-s.PatientCount+(minDistance-1) > 2*(minDistance-1) {
					continue
				}
				other := h.getRelease(c.index)
				d, isNear := s.comparePatients(&other.sketch)
				if isNear && (d.getDistance() > 0 || s.areCoursesNear(&other.sketch)) && !slices.Contains(conflicts, conflict{d, other}) {
					conflicts = append(conflicts, conflict{d, other})
				}
			}
		}
	}
	slices.SortStableFunc(conflicts, func(a, b conflict) int { return a.getDistance() - b.getDistance() })
	return conflicts
}

// listRetired returns the releases that no current profile maps to.
func (h *history) listRetired() []sketch {
	var retired []sketch
	for index := range h.releaseCount {
		if r := h.getRelease(index); !r.isCurrent {
			retired = append(retired, r.sketch)
		}
	}
	return retired
}
