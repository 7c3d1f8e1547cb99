package status

import (
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// storedHistory is the content of a coordinator's register.
type storedHistory struct {
	Version int
	// Format 1 takes 300 bytes a site, and has no escalations.
	Sites map[string]storedSite `cbor:",omitempty"`
	// Format 2 takes about 110. LastSeenAt and each result of encodeTallies follow Names, and Intervals follows periods.
	Names      []string                       `cbor:",omitempty"`
	LastSeenAt []int64                        `cbor:",omitempty"`
	Intervals  [len(periods)]map[int64][]byte `cbor:",omitzero"`
}

// storedSite holds the counts of answers and of those that heard the site, by the start of their interval.
type storedSite struct {
	Hour, Week map[int64][2]uint64
	LastSeenAt int64
}

// copyRecords holds the mutex, which every answer takes, only for copying memory. Each slice of tallies follows all of names.
func (h *History) copyRecords(now time.Time) (names []string, lastSeenAt []int64, intervals [len(periods)]intervalTallies) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.advanceIntervals(now)
	names, lastSeenAt = make([]string, len(h.records)), make([]int64, len(h.records))
	for index := range h.records {
		names[index], lastSeenAt[index] = h.records[index].name, h.records[index].lastSeenAt
	}
	for periodIndex := range periods {
		intervals[periodIndex] = intervalTallies{}
		for start, tallies := range h.intervals[periodIndex] {
			intervals[periodIndex][start] = slices.Concat(tallies, make([]tally, len(names)-len(tallies)))
		}
	}
	return names, lastSeenAt, intervals
}

// encodeRecords returns the history in format 2.
func (h *History) encodeRecords(now time.Time) []byte {
	names, lastSeenAt, intervals := h.copyRecords(now)
	stored := storedHistory{Version: 2, Names: names, LastSeenAt: lastSeenAt}
	for periodIndex := range periods {
		stored.Intervals[periodIndex] = map[int64][]byte{}
		for start, tallies := range intervals[periodIndex] {
			stored.Intervals[periodIndex][start] = encodeTallies(tallies)
		}
	}
	return wire.Marshal(stored)
}

// mergeRecords adds the result of an earlier process's encodeRecords.
func (h *History) mergeRecords(data []byte) error {
	var stored storedHistory
	if err := wire.Unmarshal(data, &stored); err != nil {
		return err
	}
	if stored.Version != 1 && stored.Version != 2 {
		return fmt.Errorf("the site history has version %d; this program reads versions 1 and 2", stored.Version)
	}
	if len(stored.LastSeenAt) != len(stored.Names) {
		return fmt.Errorf("the site history has %d names and %d times", len(stored.Names), len(stored.LastSeenAt))
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for name, site := range stored.Sites {
		recordIndex := h.mergeLastSeen(name, site.LastSeenAt)
		for periodIndex, intervals := range [...]map[int64][2]uint64{periodHour: site.Hour, periodWeek: site.Week} {
			for start, counts := range intervals {
				h.addTally(periodIndex, start, recordIndex, tally{answerCount: counts[0], unheardCount: counts[0] - min(counts[1], counts[0])})
			}
		}
	}
	recordIndexes := make([]int, len(stored.Names))
	for index, name := range stored.Names {
		recordIndexes[index] = h.mergeLastSeen(name, stored.LastSeenAt[index])
	}
	for periodIndex, intervals := range stored.Intervals {
		for start, encoded := range intervals {
			tallies, err := decodeTallies(encoded, len(recordIndexes))
			if err != nil {
				return err
			}
			for index, recordIndex := range recordIndexes {
				h.addTally(periodIndex, start, recordIndex, tallies[index])
			}
		}
	}
	return nil
}

func (h *History) mergeLastSeen(name string, seenAt int64) (recordIndex int) {
	recordIndex = h.getIndex(name)
	h.records[recordIndex].lastSeenAt = max(h.records[recordIndex].lastSeenAt, seenAt)
	return recordIndex
}
