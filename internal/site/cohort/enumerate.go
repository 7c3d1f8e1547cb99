package cohort

import (
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// Enumerator visits the queries of a Part. It is not safe for concurrent use.
type Enumerator struct {
	*Index
	rows []Row
	// partnerPostings is indexed by the second criterion of a pair.
	partnerPostings [][]posting
	partners        []uint32
	// strata is indexed by endpoint times stratumCount, plus the stratum.
	strata [profile.EndpointCount * stratumCount][]Row
}

// NewEnumerator returns an Enumerator for the parts of x.
func (x *Index) NewEnumerator() *Enumerator {
	return &Enumerator{Index: x, partnerPostings: make([][]posting, len(x.CriterionEnds))}
}

// VisitMatches calls visit, in order, for each query of an element of ListParts with
// the result of Match. visit may overwrite the rows and must not retain them.
func (e *Enumerator) VisitMatches(part Part, visit func(Query, []Row)) {
	for _, ranked := range part.queries {
		e.rows = e.Match(e.rows[:0], ranked.query)
		visit(ranked.query, e.rows)
	}
	for _, list := range part.lists {
		e.visitPartners(list, func(partner uint32, postings []posting) {
			isImplied := len(postings) == int(list.end-list.start) && e.namedTherapies[partner]&^e.namedTherapies[list.criterion] == 0
			if !isImplied {
				e.visitStrata(list.getQuery(partner), postings, visit)
			}
		})
	}
}

// ProfileGroup is a set of canonical profiles that differ only in cancer type and count the same rows.
type ProfileGroup struct {
	CancerTypes []string
	// Profile has no cancer type.
	Profile profile.Profile
}

// VisitProfiles calls visit for the profiles of an element of ListCriterionParts that count at least
// MinPatientCount patients, with the result of Match. Over all parts it skips no canonical profile.
// visit may overwrite the rows and must not retain its arguments.
func (e *Enumerator) VisitProfiles(part Part, visit func(*ProfileGroup, []Row)) {
	var group ProfileGroup
	p := &group.Profile
	visitQuery := func(query Query, rows []Row) {
		p.Stage, p.Line, p.Endpoint = stages[query.stratum>>stageShift], int(query.stratum&lineMask), profile.Endpoints[query.endpoint]
		visit(&group, rows)
	}
	for _, list := range part.lists {
		group.CancerTypes = group.CancerTypes[:0]
		for _, other := range e.getSelectableLists(list.criterion) {
			if other.start == list.start {
				group.CancerTypes = append(group.CancerTypes, e.CancerTypes[other.cancerType])
			}
		}
		first := e.getCriterion(list.criterion)
		if p.Biomarkers = p.Biomarkers[:0]; list.criterion != 0 {
			p.Biomarkers = append(p.Biomarkers, first)
		}
		e.visitStrata(list.getQuery(0), e.getPostings(list.postingList), visitQuery)
		e.visitPartners(list, func(partner uint32, postings []posting) {
			second := e.getCriterion(partner)
			// A canonical profile has no biomarker that its other one implies.
			if len(postings) < int(list.end-list.start) || !first.Matches(second) && !second.Matches(first) {
				p.Biomarkers = append(p.Biomarkers[:0], first, second)
				slices.SortFunc(p.Biomarkers, profile.CompareBiomarkers)
				e.visitStrata(list.getQuery(partner), postings, visitQuery)
			}
		})
	}
}

func (l *criterionList) getQuery(partner uint32) Query {
	return Query{cancerType: l.ownerType, criteria: [2]uint32{l.criterion, partner}}
}

// visitPartners calls visit, by ascending length, with the postings of list that also meet each higher criterion.
func (e *Enumerator) visitPartners(list criterionList, visit func(partner uint32, postings []posting)) {
	if list.criterion == 0 {
		return
	}
	e.partners = e.partners[:0]
	for _, entry := range e.getPostings(list.postingList) {
		criteria := e.getRowCriteria(entry >> stratumBitCount)
		for position := len(criteria) - 1; criteria[position] > list.criterion; position-- {
			partner := criteria[position]
			if len(e.partnerPostings[partner]) == 0 {
				e.partners = append(e.partners, partner)
			}
			e.partnerPostings[partner] = append(e.partnerPostings[partner], entry)
		}
	}
	e.partners = slices.DeleteFunc(e.partners, func(partner uint32) bool {
		if e.hasMinPatients(e.partnerPostings[partner]) {
			return false
		}
		e.partnerPostings[partner] = e.partnerPostings[partner][:0]
		return true
	})
	slices.SortFunc(e.partners, func(a, b uint32) int {
		if difference := len(e.partnerPostings[a]) - len(e.partnerPostings[b]); difference != 0 {
			return difference
		}
		return int(a) - int(b)
	})
	for _, partner := range e.partners {
		visit(partner, e.partnerPostings[partner])
		e.partnerPostings[partner] = e.partnerPostings[partner][:0]
	}
}

// hasMinPatients reports whether postings are of at least MinPatientCount patients.
func (x *Index) hasMinPatients(postings []posting) bool {
	patientCount := 1
	for index := 1; index < len(postings) && patientCount < MinPatientCount; index++ {
		if x.RowPatients[postings[index]>>stratumBitCount] != x.RowPatients[postings[index-1]>>stratumBitCount] {
			patientCount++
		}
	}
	return patientCount == MinPatientCount
}

// visitStrata visits query for each endpoint, with and without each stage and line, the fewest patients first.
func (e *Enumerator) visitStrata(query Query, postings []posting, visit func(Query, []Row)) {
	const slotCount = uint64(len(e.strata))
	namedTherapies := e.getNamedTherapies(query)
	// A sort key is the patient count, the row count, and then the inverted slot so that "any" sorts last.
	keys := make([]uint64, 0, slotCount)
	for endpoint, rows := range &e.EndpointRows {
		if len(rows) == 0 {
			continue
		}
		strata := (*[stratumCount][]Row)(e.strata[endpoint*stratumCount:])
		for used := distributeRows(strata, rows, postings, namedTherapies); used != 0; used &= used - 1 {
			stratum := bits.TrailingZeros32(used)
			counted := strata[stratum]
			if patientCount := CountPatients(counted); patientCount >= MinPatientCount {
				size := uint64(patientCount)*maxRowCount + uint64(len(counted))
				keys = append(keys, (size+1)*slotCount-1-uint64(endpoint*stratumCount+stratum))
			} else {
				strata[stratum] = counted[:0]
			}
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		slot := slotCount - 1 - key%slotCount
		query.endpoint, query.stratum = uint8(slot/stratumCount), uint8(slot%stratumCount)
		visit(query, e.strata[slot])
		e.strata[slot] = e.strata[slot][:0]
	}
}

// distributeRows appends each posted row to the strata that count it, and returns the bit mask of those strata.
func distributeRows(strata *[stratumCount][]Row, rows []Row, postings []posting, namedTherapies uint64) (used uint32) {
	for _, entry := range postings {
		row := &rows[entry>>stratumBitCount]
		if !row.canMatch(namedTherapies) {
			continue
		}
		// With an unknown stage or line some of these coincide, and appendCounted drops the repeat.
		for _, stratum := range [...]uint32{entry % stratumCount, entry & stageMask, entry & lineMask, 0} {
			strata[stratum] = appendCounted(strata[stratum], row)
			used |= 1 << stratum
		}
	}
	return used
}
