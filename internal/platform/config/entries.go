package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxDirectCoordinatorCount is the size up to which every coordinator is an entry by default.
	// With 60 coordinators, a tier halves the idle CPU but lowers the capacity; see journal/small-entry-tier.md.
	maxDirectCoordinatorCount = 64
	defaultEntryCount         = 10
	// backupRankNetworkVersion is the first network version that ranks the backup regions of the store nodes.
	// All coordinators must compute the same ranking, so it follows the network file and not the release.
	backupRankNetworkVersion = 6
)

// RankEntries returns the enrolled coordinators in the order in which they become entries, and the number of entries.
// It returns no names if every coordinator is an entry.
//
// Entries come first. The regions of the store nodes follow, because the operator has spread those over the network and
// a save is shortest there. Their backup regions are next, which are spread as evenly, and then the other regions by
// hash, which keeps the order when some are added. A region's further coordinators come last.
func (n *Network) RankEntries() (names []string, entryCount int) {
	if len(n.Entries) == 0 && !n.exceedsDirectLimit() {
		return nil, 0
	}
	distances := n.mapStoreDistances()
	getDistance := func(region Region) int { return cmp.Or(distances[region.Name], otherRegionDistance) }
	regions := slices.SortedFunc(slices.Values(n.Regions), func(a, b Region) int {
		return cmp.Or(getDistance(a)-getDistance(b), compareRegionHashes(a, b))
	})
	var preferred, others []string
	for _, region := range regions {
		coordinators := region.ListEnrolled()
		for index, coordinator := range coordinators {
			switch {
			case slices.Contains(n.Entries, coordinator.Name):
			// Under high load a region's first coordinator relays alone, so its second has CPU to spare.
			case index == min(len(coordinators)-1, 1):
				preferred = append(preferred, coordinator.Name)
			default:
				others = append(others, coordinator.Name)
			}
		}
	}
	return slices.Concat(n.Entries, preferred, others), cmp.Or(len(n.Entries), min(defaultEntryCount, len(preferred)))
}

func (n *Network) exceedsDirectLimit() bool {
	coordinatorCount := 0
	for _, region := range n.Regions {
		coordinatorCount += len(region.ListEnrolled())
	}
	return coordinatorCount > cmp.Or(n.MaxDirectCoordinators, maxDirectCoordinatorCount)
}

// The distances of the regions from the store, by which they rank.
const (
	storeRegionDistance = iota + 1
	backupRegionDistance
	otherRegionDistance
)

// mapStoreDistances omits the regions at otherRegionDistance.
func (n *Network) mapStoreDistances() map[string]int {
	distances := map[string]int{}
	for _, store := range n.Stores {
		distances[store.Region] = storeRegionDistance
	}
	for _, region := range n.Regions {
		isStoreRegion := distances[region.Name] == storeRegionDistance
		if isStoreRegion && distances[region.BackupRegion] == 0 && n.NetworkVersion >= backupRankNetworkVersion {
			distances[region.BackupRegion] = backupRegionDistance
		}
	}
	return distances
}

func compareRegionHashes(a, b Region) int {
	return cmp.Compare(xxhash.Sum64String(a.Name), xxhash.Sum64String(b.Name))
}

// RemoveEntry removes name from Entries. If too few would remain, the default applies.
func (n *Network) RemoveEntry(name string) {
	n.Entries = slices.DeleteFunc(n.Entries, func(other string) bool { return other == name })
	if n.validateEntryNames(n.Entries) != nil {
		n.Entries = nil
	}
}

func (n *Network) validateEntries() error {
	if n.MaxDirectCoordinators < 0 {
		return errors.New("max_direct_coordinators must not be negative")
	}
	return n.validateEntryNames(n.Entries)
}

func (n *Network) validateEntryNames(names []string) error {
	regionIndexes := map[int]bool{}
	for index, name := range names {
		regionIndex := slices.IndexFunc(n.Regions, func(region Region) bool {
			return slices.ContainsFunc(region.Coordinators, func(peer CoordinatorPeer) bool { return peer.Name == name })
		})
		if regionIndex < 0 || slices.Index(names, name) != index {
			return fmt.Errorf("entries: %q is not a coordinator, or is listed twice", name)
		}
		regionIndexes[regionIndex] = true
	}
	if len(regionIndexes) == 1 {
		return errors.New("entries must be in at least two regions")
	}
	return nil
}
