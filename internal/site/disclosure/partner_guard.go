package disclosure

import "slices"

// checkPartners guards the partners of r, which is m without the omitted patients, and which precedes the first version with sections.
// An earlier guard could allow another release that differs from r only in the partners of 1 or 2 patients. r then sends none.
func (g *guard) checkPartners(r *release, m *match, omitted []uint32) {
	stored := g.version.stored
	r.query, r.splitTypeEnd, r.hasCurrentQuery = m.Query, 0, true
	g.history.updateRelease(r)
	if stored.omitsPartners(r.CourseHash) {
		return
	}
	isNear := false
	comparePartners := func(other release) bool {
		if other.CourseHash != r.CourseHash && !stored.omitsPartners(other.CourseHash) {
			own, others := g.version.computeMoments(g.getRemainingRows(m, omitted)), g.getMoments(&other)
			isNear = isNear || areMomentsNear(&own.partners, &others.partners)
		}
		return false
	}
	s := g.history.getSketch(r)
	g.conflicts = g.history.appendConflicts(g.conflicts[:0], &s, func(other releaseReference) bool { return g.history.hasNearCourses(&s, other, comparePartners) })
	r.momentsEnd = 0 // They can lack the partners.
	g.history.updateRelease(r)
	if isNear {
		position, _ := slices.BinarySearch(stored.ReleasesWithoutPartners, r.CourseHash)
		stored.ReleasesWithoutPartners = slices.Insert(slices.Clip(stored.ReleasesWithoutPartners), position, r.CourseHash)
	}
}

func (s *storedVersion) omitsPartners(courseHash uint64) bool {
	return containsSorted(s.ReleasesWithoutPartners, courseHash)
}
