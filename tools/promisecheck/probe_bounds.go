package main

import (
	"math/bits"
	"slices"
)

// An answer that reaches no holder of a site's catalog bounds that site by its rounded total of patients.
// That total is the same for every profile, so it is the only positive bound that does not show the probe variant.

// listUnreachedBounds returns, by site index, the positive bounds in the regions whose sites are all missing.
func (d *packetsDocument) listUnreachedBounds(sites []string) map[int]int {
	isReached := map[string]bool{}
	for _, site := range d.Sites {
		isReached[site.Region] = isReached[site.Region] || site.State != "missing"
	}
	bounds := map[int]int{}
	for _, site := range d.Sites {
		index, isKnown := slices.BinarySearch(sites, site.Site)
		if isKnown && !isReached[site.Region] && site.CatalogBound > 0 {
			bounds[index] = site.CatalogBound
		}
	}
	return bounds
}

// readTotalBounds sets in.totalBounds for each site in any UnreachedBounds, from the case files in directory.
func (in *checkInput) readTotalBounds(directory string) error {
	in.totalBounds = map[int][]int{}
	for _, packets := range in.packets {
		for index := range packets.UnreachedBounds {
			if in.totalBounds[index] != nil {
				continue
			}
			states, err := readEvidenceStates(directory, in.sites[index], in.changes)
			if err != nil {
				return err
			}
			for _, state := range states {
				in.totalBounds[index] = append(in.totalBounds[index], state.listTotalBounds()...)
			}
		}
	}
	return nil
}

// listTotalBounds returns the least and the greatest rounded total of s. The total counts the patients
// with an outcome for any endpoint, and a caseFile has the outcomes of one endpoint only.
func (s *evidenceState) listTotalBounds() []int {
	hasCourse := map[string]bool{}
	for _, row := range s.file.courses {
		if !s.isWithdrawn[row.patientID] {
			hasCourse[row.patientID] = true
		}
	}
	return []int{roundUpToPowerOfTwo(len(hasCourse)), roundUpToPowerOfTwo(s.file.patientCount)}
}

func roundUpToPowerOfTwo(count int) int { return 1 << bits.Len(uint(max(count, 1)-1)) }

// sumProfileBounds returns the sum of the bounds in packets, without those that are the total of an unreached site.
func (in *checkInput) sumProfileBounds(packets *packetsSummary) int {
	sum := packets.HeardBound + packets.UnheardBound
	for index, bound := range packets.UnreachedBounds {
		if slices.Contains(in.totalBounds[index], bound) {
			sum -= bound
		}
	}
	return sum
}
