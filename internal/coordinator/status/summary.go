package status

import (
	"cmp"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
)

// summary is the history of a list of sites, summed over the intervals of each period. Its slices follow that list.
type summary struct {
	// tallies follows periods.
	tallies    [len(periods)][]tally
	lastSeenAt []int64
}

func newSummary(siteCount int) *summary {
	created := &summary{lastSeenAt: make([]int64, siteCount)}
	for periodIndex := range periods {
		created.tallies[periodIndex] = make([]tally, siteCount)
	}
	return created
}

func (h *History) hasAnswers(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.advanceIntervals(now)
	return len(h.intervals[periodWeek]) > 0
}

// summarizeSites returns the history of the named sites.
func (h *History) summarizeSites(names []string, now time.Time) *summary {
	result := newSummary(len(names))
	recordIndexes := make([]int, len(names))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.advanceIntervals(now)
	for index, name := range names {
		recordIndexes[index] = h.getIndex(name)
		result.lastSeenAt[index] = h.records[recordIndexes[index]].lastSeenAt
	}
	for periodIndex, intervals := range h.intervals {
		for _, tallies := range intervals {
			for index, recordIndex := range recordIndexes {
				if recordIndex < len(tallies) {
					result.tallies[periodIndex][index].add(tallies[recordIndex])
				}
			}
		}
	}
	return result
}

// digestNames identifies a list of site names, so that two coordinators with the same roster exchange none.
func digestNames(names []string) uint64 {
	digest := xxhash.New()
	for _, name := range names {
		_, _ = digest.WriteString(name)
		_, _ = digest.WriteString(" ")
	}
	return digest.Sum64()
}

// NewReport returns the history of the named sites for a coordinator whose own names have namesDigest.
// It is nil if this coordinator has saved no answer within a week, so only entries add to the size of a status.
func (h *History) NewReport(names []string, namesDigest uint64, now time.Time) *probe.HistoryReport {
	if !h.hasAnswers(now) {
		return nil
	}
	own := h.summarizeSites(names, now)
	report := &probe.HistoryReport{Hour: encodeTallies(own.tallies[periodHour]), Week: encodeTallies(own.tallies[periodWeek]), LastSeenAt: map[int]int64{}}
	if digestNames(names) != namesDigest {
		report.Names = names
	}
	for index, seenAt := range own.lastSeenAt {
		// The requester sees for itself which sites are online.
		if seenAt != 0 && now.Sub(time.Unix(seenAt, 0)) > 2*viewInterval {
			report.LastSeenAt[index] = seenAt
		}
	}
	return report
}

// addReport adds another coordinator's history. indexByName locates the sites of s.
func (s *summary) addReport(report *probe.HistoryReport, indexByName map[string]int) error {
	siteCount := cmp.Or(len(report.Names), len(s.lastSeenAt))
	hour, hourError := decodeTallies(report.Hour, siteCount)
	week, weekError := decodeTallies(report.Week, siteCount)
	if err := errors.Join(hourError, weekError); err != nil {
		return err
	}
	for reportIndex := range siteCount {
		index, isListed := reportIndex, true
		if report.Names != nil {
			index, isListed = indexByName[report.Names[reportIndex]]
		}
		if isListed {
			s.tallies[periodHour][index].add(hour[reportIndex])
			s.tallies[periodWeek][index].add(week[reportIndex])
			s.lastSeenAt[index] = max(s.lastSeenAt[index], report.LastSeenAt[reportIndex])
		}
	}
	return nil
}

// describeSite copies the history at index into site.
func (s *summary) describeSite(index int, site *client.SiteStatus, now time.Time) {
	hour, week := s.tallies[periodHour][index], s.tallies[periodWeek][index]
	site.HeardLastHour, site.HeardLastWeek = hour.computeHeardShare(), week.computeHeardShare()
	site.EscalationsLastHour, site.EscalationsLastWeek = new(hour.escalationCount), new(week.escalationCount)
	if site.Online {
		site.LastSeenAt = time.Unix(now.Unix(), 0).UTC()
	} else {
		site.LastSeenAt = convertUnixTime(s.lastSeenAt[index])
	}
}

// convertUnixTime returns the zero time for 0 seconds.
func convertUnixTime(seconds int64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}
