package cohort

import (
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// Selection summarizes the rows that a query counts, without a copy of them.
type Selection struct {
	// postings include those of the rows, and meet the query's cancer type and biomarkers.
	postings []posting
	// CourseHash is the sum of Row.GetHash.
	CourseHash             uint64
	Query                  Query
	PatientCount, RowCount int32
	MaxGeneration          uint16
}

// AppendRows appends the result of Match for the query of s.
func (x *Index) AppendRows(rows []Row, s *Selection) []Row {
	return x.appendMatching(slices.Grow(rows, int(s.RowCount)), s.Query, s.postings, nil)
}

// Enumerator visits the queries of a Part. It is not safe for concurrent use.
type Enumerator struct {
	*Index
	// partnerPostings is indexed by the second criterion of a pair.
	partnerPostings [][]posting
	partners        []uint32
	gathered        [gatherSize]Row
	// selections is indexed by endpoint times stratumCount, plus the stratum.
	selections [profile.EndpointCount * stratumCount]Selection
}

// NewEnumerator returns an Enumerator for the parts of x.
func (x *Index) NewEnumerator() *Enumerator {
	return &Enumerator{Index: x, partnerPostings: make([][]posting, len(x.CriterionEnds))}
}

// VisitMatches calls visit, in order, for each query of an element of ListParts. visit may copy its argument.
func (e *Enumerator) VisitMatches(part Part, visit func(*Selection)) {
	for index := range part.selections {
		visit(&part.selections[index])
	}
	for _, list := range part.lists {
		e.visitPartners(list, func(partner uint32, postings []posting) {
			if !e.isImplied(list, partner, postings) {
				e.visitStrata(list.getQuery(partner), slices.Clone(postings), visit)
			}
		})
	}
}

// ProfileGroup is a set of profiles that differ only in cancer type and count the same rows.
type ProfileGroup struct {
	CancerTypes []string
	// Profile has no cancer type.
	Profile     profile.Profile
	IsCanonical bool
}

// VisitProfiles calls visit for the profiles of an element of ListCriterionParts that count at least
// MinPatientCount patients. Over all parts it skips no canonical profile and no set of rows.
// visit must not retain its arguments.
func (e *Enumerator) VisitProfiles(part Part, visit func(*ProfileGroup, *Selection)) {
	var group ProfileGroup
	p := &group.Profile
	visitQuery := func(s *Selection) {
		query := s.Query
		p.Stage, p.Line, p.Endpoint = stages[query.stratum>>stageShift], int(query.stratum&lineMask), profile.Endpoints[query.endpoint]
		visit(&group, s)
	}
	for _, list := range part.lists {
		group.CancerTypes, group.IsCanonical = group.CancerTypes[:0], true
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
			group.IsCanonical = len(postings) < int(list.end-list.start) || !first.Matches(second) && !second.Matches(first)
			if group.IsCanonical || !e.isImplied(list, partner, postings) {
				p.Biomarkers = append(p.Biomarkers[:0], first, second)
				slices.SortFunc(p.Biomarkers, profile.CompareBiomarkers)
				e.visitStrata(list.getQuery(partner), postings, visitQuery)
			}
		})
	}
}

// isImplied reports whether adding partner, which postings of list meet, to a query changes none of its rows.
func (x *Index) isImplied(list criterionList, partner uint32, postings []posting) bool {
	return len(postings) == int(list.end-list.start) && x.NamedTherapies[partner]&^x.NamedTherapies[list.criterion] == 0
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
func (e *Enumerator) visitStrata(query Query, postings []posting, visit func(*Selection)) {
	const slotLimit = 128 // a power of two above len(e.selections)
	namedTherapies := e.getNamedTherapies(query)
	// A sort key is the patient count, the row count, and then the inverted slot so that "any" sorts last.
	keys := make([]uint64, 0, len(e.selections))
	for endpoint, rows := range &e.EndpointRows {
		if len(rows) == 0 {
			continue
		}
		var sums [stratumCount]rowSums
		for used := e.sumStrata(&sums, rows, postings, namedTherapies); used != 0; used &= used - 1 {
			stratum := bits.TrailingZeros32(used)
			if s, slot := &sums[stratum], endpoint*stratumCount+stratum; s.patientCount >= MinPatientCount {
				query.endpoint, query.stratum = uint8(endpoint), uint8(stratum)
				e.selections[slot] = Selection{postings, s.courseHash, query, int32(s.patientCount), int32(s.rowCount), s.maxGeneration}
				keys = append(keys, (uint64(s.patientCount)*maxRowCount+uint64(s.rowCount)+1)*slotLimit-1-uint64(slot))
			}
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		visit(&e.selections[slotLimit-1-key%slotLimit])
	}
}

// rowSums accumulates the fields of a Selection.
type rowSums struct {
	courseHash             uint64
	patientCount, rowCount uint32
	// patientEnd is the patient of the last counted row plus 1, and therapyID that row's therapy.
	patientEnd               uint32
	therapyID, maxGeneration uint16
}

// addRow adds row unless its patient and therapy are already counted.
func (s *rowSums) addRow(row *Row, hash uint64) {
	patientStep := row.Patient + 1 - s.patientEnd
	if patientStep|uint32(row.therapyID^s.therapyID) != 0 {
		s.courseHash += hash
		s.patientCount += min(patientStep, 1)
		s.rowCount++
		s.patientEnd, s.therapyID, s.maxGeneration = row.Patient+1, row.therapyID, max(s.maxGeneration, row.Generation)
	}
}

// sumStrata adds each posted row to the strata that count it, and returns the bit mask of those strata.
func (e *Enumerator) sumStrata(sums *[stratumCount]rowSums, rows []Row, postings []posting, namedTherapies uint64) (used uint32) {
	for chunk := range slices.Chunk(postings, gatherSize) {
		gathered := gatherRows(e.gathered[:], rows, chunk)
		for index, entry := range chunk {
			row := &gathered[index]
			if !row.canMatch(namedTherapies) {
				continue
			}
			// With an unknown stage or line some of these coincide, and addRow drops the repeat.
			hash, stratum, stage, line := row.GetHash(), entry%stratumCount, entry&stageMask, entry&lineMask
			sums[stratum].addRow(row, hash)
			sums[stage].addRow(row, hash)
			sums[line].addRow(row, hash)
			sums[0].addRow(row, hash)
			used |= 1<<stratum | 1<<stage | 1<<line | 1
		}
	}
	return used
}
