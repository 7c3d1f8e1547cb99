package disclosure

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	// defaultResidentBytes is the memory for the releaseRecord of a history. A dense panel gives about 230 for each patient.
	defaultResidentBytes = 64 << 20
	// minorListDivisor gives the memory of each pagedList that the guard rarely reads.
	minorListDivisor = 8
)

// releaseRecord holds the fields of a release that only an exact match or an equal set of patients needs. Those with the names of sketch are copies.
type releaseRecord struct {
	CourseHash    uint64
	CourseMoments [5]uint32
	// query is one that releases the set: in the version being built if Generation is
	// that version's, and otherwise in the previous one. It is unset for a retired release.
	query        cohort.Query
	PatientCount uint32
	// setIndex is an index into history.patientSets. momentsEnd is 0, or an index into history.moments plus 1.
	setIndex, momentsEnd uint32
	Generation           uint16
	// splitTypeEnd is 0 if the set is the packet of query. For a block or remainder of
	// that packet, it is the index of the profile's cancer type plus 1.
	splitTypeEnd uint16
	releaseKind
	// hasCurrentQuery is set if query is of the version being built, whatever the Generation.
	hasCurrentQuery bool
	// isTableChecked is set by guard.checkLifeTable.
	isTableChecked bool
	tableDigest
}

// release is a copy of a set of courses that some generation made releasable. history.updateRelease stores a change.
type release struct {
	releaseRecord
	index uint32
}

// releaseReference names a release of a history, with what a search knows of it without its releaseRecord.
type releaseReference struct {
	index uint32
	releaseKind
}

func (r *release) getReference() releaseReference { return releaseReference{r.index, r.releaseKind} }

// releaseLink chains the releases with the same patients.
type releaseLink struct {
	// previousEnd is 0, or the index of the preceding one plus 1.
	previousEnd uint32
	releaseKind
}

// releaseFlags is the part of a release that stays in memory: the result of getHashBits, and currentFlag.
type releaseFlags uint8

// currentFlag is set once a profile of the generation being built maps to the release.
const currentFlag releaseFlags = 0x80

// getHashBits returns bits that select neither the bucket nor the tag of a hashIndex.
func getHashBits(courseHash uint64) releaseFlags { return releaseFlags(courseHash) &^ currentFlag }

// conflict is a release that is too near to a set of courses.
type conflict struct {
	difference
	releaseReference
	// rank is the result of sketch.rankDifference.
	rank int
}

// history holds every release of every generation and finds those near a set. A dense panel gives tens of millions,
// so only what a search needs stays in memory: about 18 bytes for each. Its methods can panic with a scratchError.
type history struct {
	// releases, links and flags are parallel, and in the order of addRelease.
	releases    *pagedList[releaseRecord]
	links       *pagedList[releaseLink]
	flags       blockList[releaseFlags]
	indexesOf   hashIndex // keyed by hashCourses
	patientSets patientSetIndex
	// moments holds those of the retired and the large earlier releases, and of those that have been compared.
	moments *pagedList[moments]
	// persons and renumbered are nil if the site has no links. renumbered holds the results of renumberRelease.
	persons    personMap
	renumbered *history
	// prefixLists is nil unless the guard has a linkGuard.
	prefixLists prefixLists
	// hasLifeTables is set if the version being built or an earlier one has event times.
	hasLifeTables bool
	// candidates is a buffer of findRelease.
	candidates []uint32
}

func newHistory(patientCount int, links []idLink, hasLifeTables bool, paging pagingOptions) *history {
	minorPaging := paging.divideMemory(minorListDivisor)
	h := &history{releases: newPagedList[releaseRecord](paging), links: newPagedList[releaseLink](paging.divideMemory(2)), moments: newPagedList[moments](minorPaging)}
	h.patientSets.sumsOf, h.patientSets.keysOf = newPagedList[indexSums](paging.divideMemory(2)), newPagedList[patientKeys](minorPaging)
	h.hasLifeTables = hasLifeTables
	if len(links) > 0 {
		h.persons = newPersonMap(links, patientCount)
		h.renumbered = newHistory(patientCount, nil, hasLifeTables, minorPaging)
	}
	return h
}

// freeResources ends the use of h. It can be repeated.
func (h *history) freeResources() {
	if h.releases == nil {
		return
	}
	h.releases.closeFile()
	h.links.closeFile()
	h.moments.closeFile()
	h.patientSets.keysOf.closeFile()
	h.patientSets.sumsOf.closeFile()
	if h.renumbered != nil {
		h.renumbered.freeResources()
	}
	*h = history{}
}

func (h *history) getRelease(index uint32) release {
	return release{*h.releases.getElement(index), index}
}

func (h *history) updateRelease(r *release) { h.releases.setElement(r.index, &r.releaseRecord) }

func (h *history) getPatientSums(r *release) patientSums {
	return h.patientSets.getSums(r.setIndex)
}

func (h *history) getSketch(r *release) sketch {
	return sketch{
		r.CourseHash, h.getPatientSums(r), *h.patientSets.keysOf.getElement(r.setIndex),
		r.CourseMoments, r.Generation, r.releaseKind, r.tableDigest,
	}
}

func (h *history) isCurrent(index uint32) bool { return *h.flags.getElement(index)&currentFlag != 0 }

func (h *history) markCurrent(r *release) { *h.flags.getElement(r.index) |= currentFlag }

// findRelease returns the latest release of exactly the given courses.
func (h *history) findRelease(courseHash uint64) (r release, isFound bool) {
	h.candidates = h.indexesOf.appendValues(h.candidates[:0], courseHash)
	for _, index := range h.candidates {
		if *h.flags.getElement(index)&^currentFlag != getHashBits(courseHash) || isFound && index <= r.index {
			continue
		}
		if record := h.releases.getElement(index); record.CourseHash == courseHash {
			r, isFound = release{*record, index}, true
		}
	}
	return r, isFound
}

// addRelease takes the moments of s, or nil if they are unknown.
func (h *history) addRelease(s *sketch, query cohort.Query, splitTypeEnd uint16, m *moments) release {
	record := releaseRecord{
		CourseHash: s.CourseHash, CourseMoments: s.CourseMoments, query: query, PatientCount: s.PatientCount,
		setIndex: h.patientSets.addSet(s), Generation: s.Generation, splitTypeEnd: splitTypeEnd, releaseKind: s.releaseKind,
		tableDigest: s.tableDigest,
	}
	if m != nil {
		record.momentsEnd = h.moments.addElement(m) + 1
	}
	set := h.patientSets.sets.getElement(record.setIndex)
	flags, index := h.flags.addElement()
	h.links.addElement(&releaseLink{set.lastReleaseEnd, s.releaseKind})
	*flags, set.lastReleaseEnd = getHashBits(s.CourseHash), index+1
	h.releases.addElement(&record)
	h.indexesOf.addEntries([]uint64{s.CourseHash}, index, h.listCourseHashes)
	if h.prefixLists != nil {
		h.prefixLists.addRelease(s, index)
	}
	return release{record, index}
}

func (h *history) listCourseHashes(yield func(courseHash uint64, index uint32) bool) {
	for index, record := range h.releases.listElements() {
		if !yield(record.CourseHash, index) {
			return
		}
	}
}

func (h *history) addRetired(s *sketch, m *moments) { h.addRelease(s, cohort.Query{}, 0, m) }

// getMoments requires r.momentsEnd to be set, as it is for a retired release.
func (h *history) getMoments(r *release) moments { return *h.moments.getElement(r.momentsEnd - 1) }

// appendConflicts appends, nearest first, the releases whose patients differ from those of s by 1 or 2, and
// those with the same patients that isNearWithSamePatients selects. conflicts must be empty.
func (h *history) appendConflicts(conflicts []conflict, s *sketch, isNearWithSamePatients func(releaseReference) bool) []conflict {
	for _, setIndex := range h.patientSets.listCandidates(s) {
		d, isNear := s.comparePatients(h.patientSets.getSums(setIndex))
		if !isNear {
			continue
		}
		rank, start := s.rankDifference(&d), len(conflicts)
		for end := h.patientSets.sets.getElement(setIndex).lastReleaseEnd; end > 0; {
			link := *h.links.getElement(end - 1)
			if other := (releaseReference{end - 1, link.releaseKind}); d.getDistance() > 0 || isNearWithSamePatients(other) {
				conflicts = append(conflicts, conflict{d, other, rank})
			}
			end = link.previousEnd
		}
		slices.Reverse(conflicts[start:]) // The sort then has little to move.
	}
	slices.SortFunc(conflicts, func(a, b conflict) int { return cmp.Or(a.rank-b.rank, int(a.index)-int(b.index)) })
	return conflicts
}

// sortByDistance keeps the order of equally near conflicts.
func sortByDistance(conflicts []conflict) {
	slices.SortStableFunc(conflicts, func(a, b conflict) int { return a.getDistance() - b.getDistance() })
}

// hasNearCourses reports whether 1 or 2 patients have other courses in s than in the release of reference, which has the same patients. Packets of two
// endpoints count different outcomes, so their difference isolates none. areCoursesNear compares therapies too, so it applies only within one list.
// Two lists that group the same courses differently reveal no more than one list with a row for every set of drugs.
func (h *history) hasNearCourses(s *sketch, reference releaseReference, areCoursesNear func(release) bool) bool {
	if s.Endpoint != reference.Endpoint {
		return false
	}
	other := h.getRelease(reference.index)
	if s.ListID == 0 && other.ListID == 0 {
		return areCoursesNear(other)
	}
	if other.CourseMoments == [5]uint32{} || areMomentsNear(&s.CourseMoments, &other.CourseMoments) {
		return true
	}
	return s.ListID == other.ListID && areCoursesNear(other)
}
