package main

import (
	"slices"
	"strings"
)

// guardDistance is the number of patients by which two packets of a site differ, unless they have the same ones.
const guardDistance = 3

// A patientSet holds the sorted patients of a packet, and one query that received it.
type patientSet struct {
	queryID    string
	patientIDs []string
}

// listPatientSets returns the distinct sets that the case files determine, in ascending order of size. A packet holds
// only matching patients, so one that has their number holds them all. A query that overlaps a change determines none.
func listPatientSets(siteIndex int, queries []*caseQuery, candidatesByQuery [][]expectedPacket) (sets []patientSet) {
	isListed := map[string]bool{}
	for index, query := range queries {
		candidates := candidatesByQuery[index]
		isDetermined := len(candidates) == 1 && int(query.packets[0].SitePatientCounts[siteIndex]) == candidates[0].patientCount
		if query.answer.States[siteIndex] != stateIncluded || !isDetermined {
			continue
		}
		if key := strings.Join(candidates[0].patientIDs, "\n"); !isListed[key] {
			isListed[key], sets = true, append(sets, patientSet{query.answer.QueryID, candidates[0].patientIDs})
		}
	}
	slices.SortFunc(sets, func(a, b patientSet) int { return len(a.patientIDs) - len(b.patientIDs) })
	return sets
}

// findNearPairs returns the pairs of sets that differ by fewer than guardDistance patients. sets is from listPatientSets.
func findNearPairs(sets []patientSet) (pairs [][2]patientSet) {
	for index, smaller := range sets {
		for _, larger := range sets[index+1:] {
			if len(larger.patientIDs)-len(smaller.patientIDs) >= guardDistance {
				break
			}
			if areNear(smaller.patientIDs, larger.patientIDs) {
				pairs = append(pairs, [2]patientSet{smaller, larger})
			}
		}
	}
	return pairs
}

// areNear reports whether fewer than guardDistance ids are in only one of the sorted lists a and b.
func areNear(a, b []string) bool {
	distance := 0
	for len(a) > 0 && len(b) > 0 && distance < guardDistance {
		switch {
		case a[0] == b[0]:
			a, b = a[1:], b[1:]
		case a[0] < b[0]:
			a, distance = a[1:], distance+1
		default:
			b, distance = b[1:], distance+1
		}
	}
	return distance+len(a)+len(b) < guardDistance
}
