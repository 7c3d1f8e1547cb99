package disclosure

import (
	"context"
	"iter"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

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
	TableMoments                       tableMoments
	// IsRenumbered marks a release of history.renumbered. It precedes its original, which the preceding release requires.
	IsRenumbered bool
}

// retiredReader passes the retired releases of a version to visit, which must not retain them. They can exceed the memory.
type retiredReader func(visit func(*retiredRelease)) error

// minEagerRowCount is the size from which an import so often retires a release that addVersion computes its moments
// while it has the rows. Matching them again for listRetired takes several times as long.
const minEagerRowCount = 48

// addVersion adds the retired and the current releases of input.Previous, except those that input.IsUnsent selects.
// The current ones are recomputed, which keeps them out of its file. It returns the result of renumberRetired, and ends early if ctx is done.
func (h *history) addVersion(ctx context.Context, input *BuildInput, readRetired retiredReader) (isRenumbered bool, err error) {
	defer catchScratchError(&err)
	version, isUnsent := input.Previous, input.IsUnsent
	// A release that precedes a change of the noise variance may have been sent under an
	// earlier id, and a site of format 2 could not detect a lost ledger file.
	minGeneration := max(int(version.stored.NoiseGeneration), version.stored.Format2GenerationCount)
	canDrop := func(courseHash uint64, generation uint16, scratch *Scratch) bool {
		return isUnsent != nil && int(generation) >= minGeneration && isUnsent(version.identifyRelease(courseHash, generation, scratch))
	}
	var scratch Scratch
	err = readRetired(func(r *retiredRelease) {
		if canDrop(r.CourseHash, r.Generation, &scratch) {
			return
		}
		target := h
		if r.IsRenumbered && h.renumbered != nil {
			target = h.renumbered
		}
		target.addRetired(&sketch{
			r.CourseHash, patientSums{r.Mask, indexSums{r.IndexSquareSum, r.IndexSum, r.PatientCount}}, patientKeys{r.Prefix, r.NextPatients, r.ClassHashes},
			r.CourseMoments, r.Generation, releaseKind{r.Endpoint, r.ListID}, r.TableMoments.getDigest(),
		}, &moments{r.Moments, r.StratumMoments, r.CombinationMoments, r.PartnerMoments, r.TableMoments})
	})
	if err != nil {
		return false, err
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
			if existing, isFound := h.findRelease(r.CourseHash); !isFound || !input.WalksLinks && h.getPatientSums(&existing) != r.patientSums {
				h.addRelease(&r.sketch, r.query, r.splitTypeEnd, r.moments)
			}
			h.setRenumbered(r.renumbered)
		}
	}
	return isRenumbered, nil
}

type rankedRelease struct {
	sketch
	query        cohort.Query
	splitTypeEnd uint16
	groupNumber  int
	rank         uint64
	renumbered   *renumberedRelease
	moments      *moments
}

// collectReleases yields the current releases of v that isExcluded does not select, with repeats. needsMoments adds the moments of the large ones.
func (v *Version) collectReleases(isExcluded func(courseHash uint64, generation uint16, scratch *Scratch) bool, persons personMap, needsMoments bool) iter.Seq[[]rankedRelease] {
	return collectFromReleases(v, cohort.ScopeAll, func() releaseVisitor[rankedRelease] {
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
				ranked := rankedRelease{newSketch(rows, query.GetEndpoint(), generation), query, splitTypeEnd, r.enumerator.GetGroupNumber(), rank, nil, nil}
				v.setTableDigest(&ranked.sketch, rows)
				ranked.renumbered = v.renumberRelease(&ranked.sketch, rows, persons)
				if needsMoments && len(rows) >= minEagerRowCount {
					ranked.moments = new(v.computeAllMoments(rows, generation))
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

// listRetired returns the releases that no current profile maps to. computeMoments serves those without stored moments.
func (h *history) listRetired(computeMoments func(*release) moments, paging pagingOptions) retiredReader {
	retired := newPagedList[retiredRelease](paging)
	addRetired := func(s sketch, m moments, isRenumbered bool) {
		retired.addElement(&retiredRelease{
			s.CourseHash, s.Mask, s.IndexSquareSum, m.results, m.strata, m.combinations, m.partners,
			s.IndexSum, s.PatientCount, s.Prefix, s.ClassHashes, s.NextPatients, s.Generation, s.Endpoint, s.ListID,
			s.CourseMoments, m.table, isRenumbered,
		})
	}
	for index := range h.releases.length {
		if h.isCurrent(index) {
			continue
		}
		r := h.getRelease(index)
		if h.renumbered != nil && h.isLatest(&r) {
			if byPerson, isFound := h.renumbered.findRelease(r.CourseHash); isFound {
				byPerson.Generation = r.Generation // An import then drops both or neither.
				addRetired(h.renumbered.getSketch(&byPerson), h.renumbered.getMoments(&byPerson), true)
			}
		}
		if r.momentsEnd > 0 {
			addRetired(h.getSketch(&r), h.getMoments(&r), false)
		} else {
			addRetired(h.getSketch(&r), computeMoments(&r), false)
		}
	}
	return func(visit func(*retiredRelease)) (err error) {
		defer catchScratchError(&err)
		for _, r := range retired.listElements() {
			visit(r)
		}
		return nil
	}
}

// isLatest reports whether no later release has the courses of r.
func (h *history) isLatest(r *release) bool {
	latest, _ := h.findRelease(r.CourseHash)
	return latest.index == r.index
}
