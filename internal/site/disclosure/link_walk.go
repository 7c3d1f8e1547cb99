package disclosure

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// Before the guard compared persons, it compared a new set under some of the indexes that its patients may have had before.
// A restored site needs the same decisions to repeat a rebuild of that time (BuildInput.WalksLinks), so this file must keep its results.

// maxLinkedCountDelta is the largest difference between the patient counts of a set and a retired release for which the guard
// follows the links. It allows for minDistance−1 other patients, and for as many merges.
const maxLinkedCountDelta = 2 * (minDistance - 1)

// maxAlternativeCount bounds the earlier indexes that are tried for one patient. Earlier releases inferred links, and stored several
// for one patient. A packet with that many successors of one patient has minDistance further patients.
const maxAlternativeCount = minDistance + 1

// linkGuard finds the conflicts of a guard under earlier indexes.
type linkGuard struct {
	*guard
	links       linkIndex
	walkResults map[[2]uint32]walkResult
	// firstRetiredGenerations holds, by patient count, the first generation of the releases that were retired before the previous version.
	firstRetiredGenerations      map[uint32]uint16
	unlinked, renumbered, lowest []cohort.Row
}

// newLinkGuard takes the retired releases of the previous version.
func newLinkGuard(g *guard, readRetired retiredReader) (*linkGuard, error) {
	generations := map[uint32]uint16{}
	err := readRetired(func(r *retiredRelease) {
		if first, isListed := generations[r.PatientCount]; !isListed || r.Generation < first {
			generations[r.PatientCount] = r.Generation
		}
	})
	stored := g.version.stored
	return &linkGuard{
		guard: g, links: newLinkIndex(stored.Links, len(stored.Table.Pseudonyms)),
		walkResults: map[[2]uint32]walkResult{}, firstRetiredGenerations: generations,
	}, err
}

// linkIndex holds the links to each patient index, the latest generation first.
type linkIndex [][]idLink

func newLinkIndex(links []idLink, patientCount int) linkIndex {
	index := make(linkIndex, patientCount)
	for _, link := range links {
		index[link.Successor] = append(index[link.Successor], link)
	}
	for _, list := range index {
		slices.SortStableFunc(list, func(a, b idLink) int { return cmp.Compare(b.Generation, a.Generation) })
	}
	return index
}

// linkWalk follows the links of the generations above after.
type linkWalk struct {
	links linkIndex
	after int
	// nextGeneration is the latest generation with a link that the walk has met and not followed, or 0.
	nextGeneration int
	// results holds each result of getEarlierIndexes by patient and after.
	results map[[2]uint32]walkResult
}

type walkResult struct {
	alternatives   [][]uint32
	nextGeneration int
}

// getEarlierIndexes is listEarlierIndexes over all links, with a cache.
func (w *linkWalk) getEarlierIndexes(patient uint32) [][]uint32 {
	key := [2]uint32{patient, uint32(w.after)}
	result, isKnown := w.results[key]
	if !isKnown {
		single := linkWalk{links: w.links, after: w.after}
		result.alternatives = single.listEarlierIndexes(patient, math.MaxInt)
		result.nextGeneration = single.nextGeneration
		w.results[key] = result
	}
	w.nextGeneration = max(w.nextGeneration, result.nextGeneration)
	return result.alternatives
}

// listEarlierIndexes returns up to maxAlternativeCount alternatives for the indexes that patient had in generation w.after. It ignores the links from generation before on.
func (w *linkWalk) listEarlierIndexes(patient uint32, before int) (alternatives [][]uint32) {
	links := w.links[patient]
	for len(links) > 0 && int(links[0].Generation) >= before {
		links = links[1:]
	}
	if len(links) == 0 {
		return [][]uint32{{patient}}
	}
	generation := int(links[0].Generation)
	if generation <= w.after {
		w.nextGeneration = max(w.nextGeneration, generation)
		return [][]uint32{{patient}}
	}
	var own [][]uint32
	if links[0].IsMerge {
		own = w.listEarlierIndexes(patient, generation)
	}
	for ; len(links) > 0 && int(links[0].Generation) == generation && len(alternatives) < maxAlternativeCount; links = links[1:] {
		earlier := w.listEarlierIndexes(links[0].Predecessor, generation)
		alternatives = append(alternatives, earlier...)
		if own != nil {
			alternatives = append(alternatives, slices.Concat(earlier[0], own[0]))
		}
	}
	alternatives = append(alternatives, own...)
	return alternatives[:min(len(alternatives), maxAlternativeCount)]
}

// appendLinkedConflicts appends the retired releases that are near to the set of s under its patients' earlier indexes.
// Those are not the indexes of getRows, so such a conflict names no extra patient.
func (g *linkGuard) appendLinkedConflicts(conflicts []conflict, s *sketch, getRows func() []cohort.Row) []conflict {
	firstGeneration, walk := g.findFirstRetiredGeneration(s.PatientCount), linkWalk{links: g.links, results: g.walkResults}
	if firstGeneration == math.MaxInt {
		return conflicts
	}
	var linked []cohort.Row
	unlinked := g.unlinked[:0]
	for _, row := range getRows() {
		if links := g.links[row.Patient]; links != nil && int(links[0].Generation) > firstGeneration {
			linked, walk.nextGeneration = append(linked, row), max(walk.nextGeneration, int(links[0].Generation))
		} else {
			unlinked = append(unlinked, row)
		}
	}
	g.unlinked = unlinked
	if linked == nil {
		return conflicts
	}
	unlinkedSketch, alternatives := newSketch(unlinked, s.Endpoint, s.Generation), make([][][]uint32, len(linked))
	for walk.nextGeneration > firstGeneration && len(conflicts) == 0 {
		walk.after, walk.nextGeneration = walk.nextGeneration-1, 0
		alternativeCount := 1
		for index, row := range linked {
			alternatives[index] = walk.getEarlierIndexes(row.Patient)
			alternativeCount = max(alternativeCount, len(alternatives[index]))
		}
		for alternative := range alternativeCount {
			g.renumbered = g.renumbered[:0]
			for index, row := range linked {
				for _, row.Patient = range alternatives[index][alternative%len(alternatives[index])] {
					g.renumbered = append(g.renumbered, row)
				}
			}
			conflicts = g.appendRenumberedConflicts(conflicts, unlinkedSketch, walk.after)
		}
	}
	return conflicts
}

// appendRenumberedConflicts appends the releases up to lastGeneration that are near to the union of g.unlinked, which s summarizes, and g.renumbered.
func (g *linkGuard) appendRenumberedConflicts(conflicts []conflict, s sketch, lastGeneration int) []conflict {
	slices.SortFunc(g.renumbered, comparePatientIndexes)
	s.addRows(g.renumbered, 1)
	g.lowest = appendLowestPatients(appendLowestPatients(g.lowest[:0], g.unlinked), g.renumbered)
	slices.SortFunc(g.lowest, comparePatientIndexes)
	s.setPrefix(g.lowest, nil)
	areCoursesNear := func(other release) bool { return g.areCoursesNear(slices.Concat(g.unlinked, g.renumbered), &other) }
	near := g.history.appendConflicts(nil, &s, func(other releaseReference) bool { return g.history.hasNearCourses(&s, other, areCoursesNear) })
	if s.PatientCount < minDistance {
		near = g.appendListedConflicts(near, &s)
	}
	for _, c := range near {
		if int(g.history.getRelease(c.index).Generation) <= lastGeneration {
			conflicts = append(conflicts, conflict{difference: difference{missingCount: c.getDistance()}, releaseReference: c.releaseReference})
		}
	}
	return conflicts
}

// maxListedCount is the length at which a list of prefixLists is full.
const maxListedCount = 128

// prefixLists lists the releases by patient and position in sketch.Prefix. A set that the links reduce to fewer than
// minDistance patients lacks the keys of its supersets, and the earlier guard found only those that were in such a list.
type prefixLists [][minDistance]struct {
	length int
	// smallReleases holds the indexes of the releases that can be near such a set. It is nil in a full list.
	smallReleases []uint32
}

func (l prefixLists) addRelease(s *sketch, index uint32) {
	for position, patient := range s.Prefix {
		if l[patient][position].length >= maxListedCount && s.hasKeys(s.PatientCount) {
			return
		}
	}
	for position, patient := range s.Prefix {
		list := &l[patient][position]
		if list.length++; list.length >= maxListedCount {
			list.smallReleases = nil
		} else if s.PatientCount <= 2*(minDistance-1) {
			list.smallReleases = append(list.smallReleases, index)
		}
	}
}

// appendListedConflicts adds the releases of prefixLists that differ from s in 1 or 2 patients, and keeps the nearest first.
func (g *linkGuard) appendListedConflicts(conflicts []conflict, s *sketch) []conflict {
	for position, patient := range s.Prefix {
		for _, list := range g.history.prefixLists[patient][:minDistance-position] {
			for _, index := range list.smallReleases {
				other := g.history.getRelease(index)
				if d, isNear := s.comparePatients(g.history.getPatientSums(&other)); isNear && d.getDistance() > 0 {
					conflicts = append(conflicts, conflict{difference: d, releaseReference: other.getReference()})
				}
			}
		}
	}
	sortByDistance(conflicts)
	return conflicts
}

func comparePatientIndexes(a, b cohort.Row) int { return cmp.Compare(a.Patient, b.Patient) }

// appendLowestPatients appends a row of each patient of rows, which are sorted, that sketch.setPrefix reads.
func appendLowestPatients(lowest, rows []cohort.Row) []cohort.Row {
	for index, end := 0, len(lowest)+2*minDistance-1; index < len(rows) && len(lowest) < end; index++ {
		if index == 0 || rows[index].Patient != rows[index-1].Patient {
			lowest = append(lowest, rows[index])
		}
	}
	return lowest
}

// findFirstRetiredGeneration returns the first generation of a retired release within maxLinkedCountDelta of patientCount, or math.MaxInt.
func (g *linkGuard) findFirstRetiredGeneration(patientCount uint32) int {
	first := math.MaxInt
	for count := patientCount - min(patientCount, maxLinkedCountDelta); count <= patientCount+maxLinkedCountDelta; count++ {
		if generation, isListed := g.firstRetiredGenerations[count]; isListed {
			first = min(first, int(generation))
		}
	}
	return first
}
