package cohort

import (
	"cmp"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// maxRarePatientCount is the largest patient count at which a variant has the highest priority.
	maxRarePatientCount = 4
	// partSize is the number of postings after which a Part ends.
	partSize = 2048
)

// Part is a unit of work for an Enumerator. Each list stands for the queries with
// its criterion alone, and for those with two biomarkers of which its own is the rarer.
type Part []criterionList

type criterionList struct {
	postingList
	criterion uint32
	level     uint8
}

// Scope selects queries by their level and by whether they have a refinement.
type Scope uint8

// The scopes, in the order in which the differencing guard decides on them. They can be combined.
const (
	ScopeClasses Scope = 1 << iota
	ScopeRegimens
	ScopeRefinedClasses
	ScopeRefinedRegimens

	// ScopeNamed holds the profiles for which FindNamedDimension finds one.
	ScopeNamed = ScopeRegimens | ScopeRefinedClasses | ScopeRefinedRegimens
	ScopeAll   = ScopeClasses | ScopeNamed
)

func (s Scope) hasUnrefined(level uint8) bool { return s&(ScopeClasses<<level) != 0 }

func (s Scope) hasRefined(level uint8) bool { return s&(ScopeRefinedClasses<<level) != 0 }

// ListParts divides the distinct posting lists of scope: by level, and then by ascending patient count of their criterion.
//
// The differencing guard first decides on the queries with at most one biomarker, in the order of SortSingles.
// Those with two follow in the order of the parts, of VisitPairs and of GetRank, so a subset generally precedes its supersets.
func (x *Index) ListParts(scope Scope) (parts []Part) {
	for level := range uint8(levelCount) {
		if scope.hasUnrefined(level) || scope.hasRefined(level) && len(x.Refinements) > 1 {
			parts = x.appendParts(parts, level)
		}
	}
	return parts
}

func (x *Index) appendParts(parts []Part, level uint8) []Part {
	var part Part
	postingCount := uint32(0)
	for criterion := range uint32(len(x.CriterionEnds)) {
		for _, list := range x.getDistinctLists(level, criterion) {
			if postingCount >= partSize {
				parts, part, postingCount = append(parts, part), nil, 0
			}
			part, postingCount = append(part, criterionList{list, criterion, level}), postingCount+list.end-list.start
		}
	}
	return append(parts, part)
}

// GetRank orders the selections of one cancer type and set of biomarkers: by patient count, by row
// count, and then by descending endpoint and stratum, so that "any" comes last.
func (s *Selection) GetRank() uint64 {
	const slotCount = profile.EndpointCount * stratumCount
	return (uint64(s.PatientCount)*maxRowCount+uint64(s.RowCount)+1)*slotCount - 1 - (uint64(s.Query.endpoint)*stratumCount + uint64(s.Query.stratum))
}

// ListSingles visits and returns the queries of part that have at most one biomarker. visit is a SelectionVisitor that
// also receives the number of postings of their cancer type and biomarker, which bounds the work of Index.Match.
func (e *Enumerator) ListSingles(part Part, visit func(selections []Selection, postingCount int)) []Selection {
	e.singles = e.singles[:0]
	for _, list := range part {
		e.visitQuery(e.getQuery(list, 0), e.getPostings(list.postingList), func(selections []Selection) {
			visit(selections, int(list.end-list.start))
			slices.SortFunc(selections, func(a, b Selection) int { return cmp.Compare(a.GetRank(), b.GetRank()) })
			e.singles = append(e.singles, selections...)
		})
	}
	return slices.Clone(e.singles)
}

// SortSingles merges the results of ListSingles for all parts: by getPriority, then by ascending patient
// count, and only then by endpoint. The counting sort is stable, so the rarer criterion is first among equals.
func (x *Index) SortSingles(singles [][]Selection) []Selection {
	getKey := func(s *Selection) uint64 {
		return (x.getPriority(s)*(MaxCourseCount+1)+uint64(s.PatientCount))*profile.EndpointCount + uint64(s.Query.endpoint)
	}
	var keys []uint32
	nextIndexes := map[uint32]int{}
	for _, selections := range singles {
		for index := range selections {
			keys = append(keys, uint32(getKey(&selections[index]))) // 20 priorities keep it below 2^31.
			nextIndexes[keys[len(keys)-1]]++
		}
	}
	start := 0
	for _, key := range slices.Sorted(maps.Keys(nextIndexes)) {
		nextIndexes[key], start = start, start+nextIndexes[key]
	}
	sorted := make([]Selection, len(keys))
	for _, selections := range singles {
		for index, s := range selections {
			sorted[nextIndexes[keys[index]]] = s
			nextIndexes[keys[index]]++
		}
		keys = keys[len(selections):]
	}
	return sorted
}

// getSelectableLists returns the lists of criterion that some query selects.
func (x *Index) getSelectableLists(level uint8, criterion uint32) []postingList {
	lists := x.getLists(level, criterion)
	if criterion == 0 && len(lists) > 0 && lists[0].cancerType == 0 {
		return lists[1:] // A profile has a cancer type or a biomarker.
	}
	return lists
}

// getDistinctLists returns the selectable lists of criterion, without those that share
// their postings, by ascending length.
func (x *Index) getDistinctLists(level uint8, criterion uint32) []postingList {
	lists := slices.Clone(x.getSelectableLists(level, criterion))
	slices.SortFunc(lists, func(a, b postingList) int {
		return cmp.Or(cmp.Compare(a.end-a.start, b.end-b.start), cmp.Compare(a.start, b.start))
	})
	return slices.CompactFunc(lists, func(a, b postingList) bool { return a.start == b.start })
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
