package disclosure

import "tolvera.example/oncopool/internal/site/cohort"

// moments tell whether two sets with the same patients and endpoint differ in the courses of 1 or 2 patients.
// Few sets are ever compared in that way, so the guard computes them on demand.
type moments struct {
	// results[k] is the sum of h·x^k over the courses, modulo 2^64, where x is a hash
	// of the patient, and h one of the patient and the course's therapy, line and
	// outcome. A correction that changes none of these hides no other change.
	results [5]uint64
	// strata and combinations are the same modulo 2^32, for the further inputs of a packet's
	// excess and overlap, and of its combination courses. They are separate so that changes of one kind
	// hide no change of another. Format 2 released neither, and its zeros are near to no set.
	strata, combinations [5]uint32
	// partners is the same for the partners, and zero before format 5.
	partners [5]uint32
	// table is set only by computeAllMoments. history.hasNearLifeTable compares it.
	table tableMoments
}

func (v *Version) computeMoments(rows []cohort.Row) (m moments) {
	for index := range rows {
		row := &rows[index]
		patientHash := hashPatient(row.Patient)
		addPowers(&m.results, cohort.MixBits(patientHash+row.GetResultCode()), patientHash)
		addPowers(&m.strata, uint32(cohort.MixBits(patientHash+v.index.GetStratumCode(row))), uint32(patientHash))
		addPowers(&m.combinations, uint32(cohort.MixBits(patientHash+row.GetCombinationCode())), uint32(patientHash))
		if v.HasSections() {
			addPowers(&m.partners, uint32(cohort.MixBits(patientHash+v.index.GetPartnerCode(row))), uint32(patientHash))
		}
	}
	return m
}

// computeAllMoments is computeMoments with the life table, for a release that generation made.
func (v *Version) computeAllMoments(rows []cohort.Row, generation uint16) moments {
	m := v.computeMoments(rows)
	m.table = v.computeTableMoments(rows, generation, nil)
	return m
}

// addPowers adds weight·x^k to moments[k].
func addPowers[T uint32 | uint64](moments *[5]T, weight, x T) {
	square := x * x
	moments[0] += weight
	moments[1] += weight * x
	moments[2] += weight * square
	moments[3] += weight * x * square
	moments[4] += weight * square * square
}

// isNear reports whether 1 or 2 patients differ in the results, strata, combinations or partners of their courses.
func (m *moments) isNear(other *moments) bool {
	return areMomentsNear(&m.results, &other.results) || areMomentsNear(&m.strata, &other.strata) ||
		areMomentsNear(&m.combinations, &other.combinations) || areMomentsNear(&m.partners, &other.partners)
}

// areMomentsNear reports whether 1 or 2 patients have other terms in a than in b. The differences of
// the moments are the power sums of one weighted point per such patient, and the 3×3 Hankel
// determinant of the power sums of at most two points is zero in any commutative ring.
func areMomentsNear[T uint32 | uint64](a, b *[5]T) bool {
	var m [5]T
	for power := range m {
		m[power] = a[power] - b[power]
	}
	return *a != *b && m[0]*(m[2]*m[4]-m[3]*m[3])-m[1]*(m[1]*m[4]-m[3]*m[2])+m[2]*(m[1]*m[3]-m[2]*m[2]) == 0
}
