package disclosure

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// The guard compares two sets of courses by patient index, and again by person (personMap). A set in which each patient is
// their own person has one sketch for both. history.renumbered holds the second sketch of every other release.

// renumberedRelease summarizes a set of courses by person. It can have fewer than minDistance persons.
type renumberedRelease struct {
	sketch  sketch
	moments moments
}

// renumberRelease returns rows, which original summarizes, by person, or nil if that changes no index. persons can be nil.
func (v *Version) renumberRelease(original *sketch, rows []cohort.Row, persons personMap) *renumberedRelease {
	if persons == nil || !slices.ContainsFunc(rows, func(row cohort.Row) bool { return persons[row.Patient] != row.Patient }) {
		return nil
	}
	// Course numbers are distinct only within one patient index, so the course moments move one index at a time.
	renumbered, courses := slices.Clone(rows), sketch{CourseMoments: original.CourseMoments}
	for start, end := 0, 0; start < len(rows); start = end {
		patient := rows[start].Patient
		for ; end < len(rows) && rows[end].Patient == patient; end++ {
			renumbered[end].Patient = persons[patient]
		}
		if persons[patient] != patient {
			courses.addRows(rows[start:end], -1)
			courses.addRows(renumbered[start:end], 1)
		}
	}
	slices.SortFunc(renumbered, func(a, b cohort.Row) int { return cmp.Compare(a.Patient, b.Patient) })
	result := &renumberedRelease{newSketch(renumbered, original.Endpoint, original.Generation), v.computeMoments(renumbered)}
	result.sketch.CourseMoments = courses.CourseMoments
	result.moments.table = v.computeTableMoments(rows, original.Generation, persons)
	result.sketch.tableDigest = result.moments.table.getDigest()
	return result
}

// setRenumbered adds r, which can be nil. It supersedes a sketch of the same courses under fewer links.
func (h *history) setRenumbered(r *renumberedRelease) {
	if r == nil {
		return
	}
	if existing, isFound := h.renumbered.findRelease(r.sketch.CourseHash); !isFound || h.renumbered.getSketch(&existing) != r.sketch {
		h.renumbered.addRetired(&r.sketch, &r.moments)
	}
}

// renumberRetired applies h.persons to the retired releases that can hold a patient index of at least firstChangedPatient. A sketch does not
// list its patients, so it recomputes those releases from the versions that made them, newest first. It skips a version for which
// openEarlier returns nil, and then returns false. Patient indexes follow the order of first import, so a recent id needs few versions.
func (h *history) renumberRetired(ctx context.Context, previous *Version, firstChangedPatient int, openEarlier func(uint64) (*Version, error)) (isComplete bool, _ error) {
	numbers, patientCount, isComplete := previous.stored.Numbers, len(previous.stored.Table.Pseudonyms), true
	if patientCount <= firstChangedPatient {
		return true, nil
	}
	pendingCounts, isPending := make([]int, len(numbers)), map[uint64]bool{}
	for index := range h.releases.length {
		if r := h.getRelease(index); h.isLatest(&r) {
			pendingCounts[r.Generation]++
			isPending[r.CourseHash] = true
			// The version that made the release lacks the event times of its life table.
			if first := previous.stored.LifeTableGeneration; r.Generation < first && r.tableDigest != (tableDigest{}) {
				pendingCounts[first]++
			}
		}
	}
	for generation, number := range slices.Backward(numbers) {
		patientCount = cmp.Or(previous.stored.IndexCounts[number], patientCount)
		if pendingCounts[generation] == 0 || patientCount <= firstChangedPatient || ctx.Err() != nil {
			continue
		}
		version, err := openEarlier(number)
		if err != nil {
			return false, fmt.Errorf("the guard needs evidence version %d to apply a merge of patient ids: %w", number, err)
		} else if version == nil {
			isComplete = false
			continue
		}
		if patientCount = len(version.stored.Table.Pseudonyms); patientCount <= firstChangedPatient {
			continue
		}
		isSkipped := func(courseHash uint64, _ uint16, _ *Scratch) bool { return !isPending[courseHash] }
		recomputed := map[uint64]bool{} // The workers read isPending.
		for releases := range version.collectReleases(isSkipped, h.persons, false) {
			for _, r := range releases {
				if !recomputed[r.CourseHash] {
					recomputed[r.CourseHash] = true
					retired, _ := h.findRelease(r.CourseHash)
					pendingCounts[retired.Generation]--
					h.setRenumbered(r.renumbered)
				}
			}
		}
		for courseHash := range recomputed {
			delete(isPending, courseHash)
		}
	}
	return isComplete, nil
}

// listPersonConflicts returns the other releases that are near to s by person. renumbered is the result of renumberRelease for s.
// The persons are not the indexes of the set's rows, so such a conflict names no extra patient.
func (h *history) listPersonConflicts(s *sketch, renumbered *renumberedRelease) (conflicts []conflict) {
	probe := s
	if renumbered != nil {
		probe = &renumbered.sketch
	}
	if probe.PatientCount < minDistance { // The set is near to the empty one.
		return append(conflicts, conflict{difference: difference{missingCount: int(probe.PatientCount)}})
	}
	// Equal persons under other ids can differ by one true patient, because the links include undone merges.
	isNearWithSamePersons := func(other releaseReference) bool {
		original, _ := h.findRelease(h.renumbered.getRelease(other.index).CourseHash)
		d, isNear := s.comparePatients(h.getPatientSums(&original))
		if renumbered == nil || !isNear || d.getDistance() > 0 {
			return true
		}
		getMoments := func(other *release) (_, _ moments) { return renumbered.moments, h.renumbered.getMoments(other) }
		areNear := func(other release) bool { return renumbered.moments.isNear(new(h.renumbered.getMoments(&other))) }
		return h.renumbered.hasNearCourses(probe, other, areNear) ||
			h.renumbered.hasNearLifeTable(probe, other, getMoments)
	}
	// addConflicts keeps the candidates of source that stand for their courses by person.
	addConflicts := func(source *history, isNearWithSamePatients func(releaseReference) bool) {
		for _, c := range source.appendConflicts(nil, probe, isNearWithSamePatients) {
			courseHash := source.getRelease(c.index).CourseHash
			original, _ := h.findRelease(courseHash)
			byPerson, isRenumbered := h.renumbered.findRelease(courseHash)
			if !isRenumbered {
				byPerson = original
			}
			if isRenumbered == (source == h.renumbered) && byPerson.index == c.index && courseHash != s.CourseHash {
				conflicts = append(conflicts, conflict{difference: difference{missingCount: c.getDistance()}, releaseReference: original.getReference()})
			}
		}
	}
	addConflicts(h.renumbered, isNearWithSamePersons)
	if renumbered != nil {
		addConflicts(h, func(releaseReference) bool { return true })
	}
	sortByDistance(conflicts)
	return conflicts
}

// canReuse reports whether the version being built may send r. Links that followed r can have brought it near to another release.
// The guard does not know which of the two was sent, so it sends neither.
func (g *guard) canReuse(r *release) bool {
	h := g.history
	if h.persons == nil || h.isCurrent(r.index) || r.Generation == g.generation {
		return true
	}
	var renumbered *renumberedRelease
	if byPerson, isFound := h.renumbered.findRelease(r.CourseHash); isFound {
		renumbered = &renumberedRelease{h.renumbered.getSketch(&byPerson), h.renumbered.getMoments(&byPerson)}
	}
	return len(h.listPersonConflicts(new(h.getSketch(r)), renumbered)) == 0
}

// renumberRows is renumberRelease for the version being built. It calls getRows only if the site has links.
func (g *guard) renumberRows(s *sketch, getRows func() []cohort.Row) *renumberedRelease {
	if g.history.persons == nil {
		return nil
	}
	return g.version.renumberRelease(s, getRows(), g.history.persons)
}
