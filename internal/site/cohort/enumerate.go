package cohort

import (
	"cmp"
	"iter"
	"slices"
)

// ListMatches yields every query that counts at least MinPatientCount patients, with
// the result of Match. It skips some queries whose result it has yielded
// before, and can yield a result twice. The yielded slice is reused.
//
// The order is the priority of the differencing guard. First come the profiles
// without stage or line that have one variant, then one gene, then only a cancer
// type, each by ascending patient count. The rest follow, a subset generally
// before its supersets.
func (x *Index) ListMatches() iter.Seq2[Query, []Row] {
	return func(yield func(Query, []Row) bool) {
		e := &enumerator{Index: x, yield: yield, partnerRows: make([][]Row, len(x.CriterionEnds))}
		if !e.visitPriorityLists() {
			return
		}
		// Criteria are numbered by ascending patient count, and criterion 0 is the broadest.
		for position := range uint32(len(x.CriterionEnds)) {
			criterion := (position + 1) % uint32(len(x.CriterionEnds))
			for _, list := range x.getDistinctLists(criterion) {
				if !e.visitPairs(criterion, list) || !e.visitStrata(list.getQuery(criterion, 0), e.loadRows(list)) {
					return
				}
			}
		}
	}
}

// enumerator holds the scratch space of ListMatches. Its visit methods return
// false once the consumer has stopped.
type enumerator struct {
	*Index
	yield func(Query, []Row) bool
	rows  []Row
	// partnerRows is indexed by the second criterion of a pair.
	partnerRows [][]Row
	partners    []uint32
	strata      [stratumCount][]Row
}

// getDistinctLists returns the lists of criterion that some query selects, without
// those that share their postings, by ascending length.
func (x *Index) getDistinctLists(criterion uint32) []postingList {
	lists := slices.Clone(x.getLists(criterion))
	if criterion == 0 && len(lists) > 0 {
		lists = lists[1:] // A profile has a cancer type or a biomarker.
	}
	slices.SortFunc(lists, func(a, b postingList) int {
		return cmp.Or(cmp.Compare(a.end-a.start, b.end-b.start), cmp.Compare(a.start, b.start))
	})
	return slices.CompactFunc(lists, func(a, b postingList) bool { return a.start == b.start })
}

func (l postingList) getQuery(criterion, partner uint32) Query {
	return Query{cancerType: l.ownerType, criteria: [2]uint32{criterion, partner}}
}

func (e *enumerator) loadRows(list postingList) []Row {
	e.rows = e.rows[:0]
	for _, entry := range e.getPostings(list) {
		e.rows = append(e.rows, e.Rows[entry>>stratumBitCount])
	}
	return e.rows
}

func (e *enumerator) visitPriorityLists() bool {
	type priorityList struct {
		postingList
		tier      int
		criterion uint32
	}
	var lists []priorityList
	for criterion := range uint32(len(e.CriterionEnds)) {
		tier := 0
		if criterion == 0 {
			tier = 2
		} else if e.getCriterion(criterion).Variant == "" {
			tier = 1
		}
		for _, list := range e.getDistinctLists(criterion) {
			lists = append(lists, priorityList{list, tier, criterion})
		}
	}
	// The sort is stable, so the rarer criterion comes first among equals.
	slices.SortStableFunc(lists, func(a, b priorityList) int {
		return cmp.Or(a.tier-b.tier, cmp.Compare(a.patientCount, b.patientCount))
	})
	var counted []Row
	for _, list := range lists {
		counted = counted[:0]
		for _, row := range e.loadRows(list.postingList) {
			if row.passesTargetRule(e.namedTherapies[list.criterion]) {
				counted = appendCounted(counted, row)
			}
		}
		if CountPatients(counted) >= MinPatientCount && !e.yield(list.getQuery(list.criterion, 0), counted) {
			return false
		}
	}
	return true
}

// visitPairs visits the rows of list that also meet a criterion above criterion.
func (e *enumerator) visitPairs(criterion uint32, list postingList) bool {
	if criterion == 0 {
		return true
	}
	e.partners = e.partners[:0]
	for _, entry := range e.getPostings(list) {
		row, criteria := e.Rows[entry>>stratumBitCount], e.getRowCriteria(entry>>stratumBitCount)
		for position := len(criteria) - 1; criteria[position] > criterion; position-- {
			partner := criteria[position]
			if len(e.partnerRows[partner]) == 0 {
				e.partners = append(e.partners, partner)
			}
			e.partnerRows[partner] = append(e.partnerRows[partner], row)
		}
	}
	e.partners = slices.DeleteFunc(e.partners, func(partner uint32) bool {
		rows := e.partnerRows[partner]
		isImplied := len(rows) == len(e.getPostings(list)) && e.namedTherapies[partner]&^e.namedTherapies[criterion] == 0
		if len(rows) >= MinPatientCount && !isImplied {
			return false
		}
		e.partnerRows[partner] = rows[:0]
		return true
	})
	slices.SortFunc(e.partners, func(a, b uint32) int {
		return cmp.Or(len(e.partnerRows[a])-len(e.partnerRows[b]), cmp.Compare(a, b))
	})
	for _, partner := range e.partners {
		if !e.visitStrata(list.getQuery(criterion, partner), e.partnerRows[partner]) {
			return false
		}
		e.partnerRows[partner] = e.partnerRows[partner][:0]
	}
	return true
}

// visitStrata visits the rows of query with and without each stage and line, narrowest first.
func (e *enumerator) visitStrata(query Query, rows []Row) bool {
	namedTherapies := e.getNamedTherapies(query)
	for _, row := range rows {
		if !row.passesTargetRule(namedTherapies) {
			continue
		}
		// With an unknown stage or line some of these coincide, and appendCounted drops the repeat.
		stratum := row.Attributes.getStratum()
		for _, selected := range [...]uint32{stratum, stratum & stageMask, stratum & lineMask, 0} {
			e.strata[selected] = appendCounted(e.strata[selected], row)
		}
	}
	// A sort key is the row count, and then the inverted stratum so that "any" sorts last.
	keys := make([]uint32, 0, stratumCount)
	for stratum, counted := range &e.strata {
		if len(counted) >= MinPatientCount {
			keys = append(keys, uint32(len(counted)<<stratumBitCount|(stratumCount-1-stratum)))
		} else {
			e.strata[stratum] = counted[:0]
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		query.stratum = uint16(stratumCount - 1 - key%stratumCount)
		counted := e.strata[query.stratum]
		if CountPatients(counted) >= MinPatientCount && !e.yield(query, counted) {
			return false
		}
		e.strata[query.stratum] = counted[:0]
	}
	return true
}
