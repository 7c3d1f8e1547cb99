package cohort

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/parallel"
)

const (
	// maxRarePatientCount is the largest patient count at which a variant has the highest priority.
	maxRarePatientCount = 4
	// partSize is the number of patients or postings after which a Part ends.
	partSize = 2048
)

// Part is a unit of work for an Enumerator: queries with at most one biomarker, or
// lists that stand for the queries with two biomarkers of which theirs is the rarer.
type Part struct {
	selections []Selection
	lists      []criterionList
}

type criterionList struct {
	postingList
	criterion uint32
}

// ListParts divides the queries that count at least MinPatientCount patients. It skips
// some queries whose rows are those of an earlier one.
//
// The order is the priority of the differencing guard. First come the queries with at most
// one biomarker, by getPriority, then by ascending patient count, and only then by endpoint.
// Those with two biomarkers follow, a subset generally before its supersets.
func (x *Index) ListParts() []Part {
	pairParts := x.ListCriterionParts()
	unranked := slices.Concat(slices.Collect(parallel.MapInOrder(pairParts, func() func(Part) []Selection { return x.NewEnumerator().listSingles }))...)
	keys := make([]uint64, len(unranked))
	for index := range unranked {
		// The index comes last, so the rarer criterion is first among equals.
		s := &unranked[index]
		keys[index] = ((x.getPriority(s)*(MaxCourseCount+1)+uint64(s.PatientCount))*profile.EndpointCount+uint64(s.Query.endpoint))<<32 | uint64(index)
	}
	slices.Sort(keys)
	ranked := make([]Selection, len(keys))
	for rank, key := range keys {
		ranked[rank] = unranked[uint32(key)]
	}
	var parts []Part
	for _, selections := range splitBySize(ranked, func(s Selection) int { return int(s.PatientCount) }) {
		parts = append(parts, Part{selections: selections})
	}
	return append(parts, pairParts...)
}

// ListCriterionParts divides the distinct posting lists, by ascending patient count of their criterion.
func (x *Index) ListCriterionParts() []Part {
	var lists []criterionList
	for criterion := range uint32(len(x.CriterionEnds)) {
		for _, list := range x.getDistinctLists(criterion) {
			lists = append(lists, criterionList{list, criterion})
		}
	}
	var parts []Part
	for _, group := range splitBySize(lists, func(list criterionList) int { return int(list.end - list.start) }) {
		parts = append(parts, Part{lists: group})
	}
	return parts
}

func splitBySize[T any](items []T, getSize func(T) int) (groups [][]T) {
	start, size := 0, 0
	for index, item := range items {
		if size += getSize(item); size >= partSize || index == len(items)-1 {
			groups, start, size = append(groups, items[start:index+1]), index+1, 0
		}
	}
	return groups
}

// getSelectableLists returns the lists of criterion that some query selects.
func (x *Index) getSelectableLists(criterion uint32) []postingList {
	lists := x.getLists(criterion)
	if criterion == 0 && len(lists) > 0 {
		return lists[1:] // A profile has a cancer type or a biomarker.
	}
	return lists
}

// getDistinctLists returns the selectable lists of criterion, without those that share
// their postings, by ascending length.
func (x *Index) getDistinctLists(criterion uint32) []postingList {
	lists := slices.Clone(x.getSelectableLists(criterion))
	slices.SortFunc(lists, func(a, b postingList) int {
		return cmp.Or(cmp.Compare(a.end-a.start, b.end-b.start), cmp.Compare(a.start, b.start))
	})
	return slices.CompactFunc(lists, func(a, b postingList) bool { return a.start == b.start })
}

// listSingles returns the selections of the lists of part that have at most one biomarker.
func (e *Enumerator) listSingles(part Part) (selections []Selection) {
	for _, list := range part.lists {
		e.visitStrata(list.getQuery(0), e.getPostings(list.postingList), func(s *Selection) { selections = append(selections, *s) })
	}
	return selections
}

// getPriority ranks a query with at most one biomarker; a lower value comes first. It is 0 for a rare
// variant without stage or line. Then come variants, genes and their regions, cancer types alone and normal
// results such as wildtype, each by the number of unspecified fields among cancer type, stage and line.
func (x *Index) getPriority(s *Selection) uint64 {
	query := s.Query
	var tier uint64
	switch biomarker := x.getCriterion(query.criteria[0]); {
	case !biomarker.IsAlteration():
		tier = 4
	case biomarker.Gene == "":
		tier = 3
	case biomarker.Variant == "" || biomarker.IsRegion():
		tier = 2
	case query.stratum != 0 || s.PatientCount > maxRarePatientCount:
		tier = 1
	default:
		return 0
	}
	fields := [...]uint16{query.cancerType, uint16(query.stratum & stageMask), uint16(query.stratum & lineMask)}
	priority := tier * uint64(len(fields)+1)
	for _, field := range fields {
		if field == 0 {
			priority++
		}
	}
	return priority
}
