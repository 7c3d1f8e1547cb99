package roster

import (
	"slices"

	"tolvera.example/oncopool/internal/method/duplicates"
)

// listDuplicates returns the DuplicatesBySite of sites, without comparing again those that have no duplicate in r.
// A site that has not confirmed its evidence since a restore keeps its sketches, because it can return with the same records at any time.
func (r *Roster) listDuplicates(sites []*Site) [][]int {
	sketches, isSettled := make([]duplicates.Sketches, len(sites)), make([]bool, len(sites))
	for index, site := range sites {
		previousIndex, wasEnrolled := r.FindIndex(site.Name)
		sketches[index] = site.GetSketch()
		isSettled[index] = wasEnrolled && (r.DuplicatesBySite == nil || r.DuplicatesBySite[previousIndex] == nil) &&
			r.Sites[previousIndex].GetSketch().Equal(sketches[index])
	}
	return duplicates.ListDuplicates(sketches, isSettled)
}

// AreExactCopies reports whether the newest evidence of the sites at two indexes has the same records.
func (r *Roster) AreExactCopies(firstIndex, secondIndex int) bool {
	first, second := r.Sites[firstIndex], r.Sites[secondIndex]
	areRegistered := first.IsCatalogCurrent && second.IsCatalogCurrent && first.BoundExcess+second.BoundExcess == 0
	return areRegistered && duplicates.AreExactCopies(first.GetSketch().Full, second.GetSketch().Full)
}

// AddDuplicates returns duplicatesBySite, which is nil or follows r.Sites, with the pairs that newer has among those sites. It modifies neither.
func (r *Roster) AddDuplicates(duplicatesBySite [][]int, newer *Roster) [][]int {
	if newer.DuplicatesBySite == nil {
		return duplicatesBySite
	}
	merged := make([][]int, len(r.Sites))
	copy(merged, duplicatesBySite)
	for newerIndex, others := range newer.DuplicatesBySite {
		for _, other := range others {
			index, isEnrolled := r.FindIndex(newer.Names[newerIndex])
			otherIndex, isOtherEnrolled := r.FindIndex(newer.Names[other])
			if isEnrolled && isOtherEnrolled && !slices.Contains(merged[index], otherIndex) {
				merged[index] = append(slices.Clip(merged[index]), otherIndex)
			}
		}
	}
	return merged
}
