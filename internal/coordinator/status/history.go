package status

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

const (
	// intervalCount intervals make a period, so the oldest twelfth of a period expires at once.
	intervalCount = 12
	day           = 24 * time.Hour
	week          = 7 * day

	// A site is late once it has missed minLateAnswerCount consecutive answers that span minLateDuration.
	minLateAnswerCount = 5
	minLateDuration    = 15 * time.Second
	// lateExpiry ends the report when no query shows whether the site has recovered.
	lateExpiry = time.Minute
)

// The indexes of periods.
const (
	periodHour = iota
	periodWeek
)

var periods = [...]time.Duration{periodHour: time.Hour, periodWeek: week}

// History counts, for each site, the answers of one entry that heard it. The zero value is ready for concurrent use.
//
// The heard share must not show which sites hold a profile. So it depends on no bound, and a packet, an abstention,
// and the replies that only a holder can give (over budget, unavailable) all count alike.
// The escalations do depend on bounds, so only auditors see them.
type History struct {
	mutex sync.Mutex
	// records only grows, so an index into it stays valid.
	records     []siteRecord
	indexByName map[string]int
	// answerIndexes holds the index of each site of the last answer, which saves the next one a lookup for each.
	answerIndexes []int
	// intervals follows periods.
	intervals [len(periods)]intervalTallies
}

// intervalTallies holds tallies by the Unix time at which their interval starts. Each slice follows a prefix of History.records.
type intervalTallies map[int64][]tally

type siteRecord struct {
	name       string
	lastSeenAt int64
	// pending is in no interval yet.
	pending       tally
	isUnavailable bool
	// The site was connected and missed the last missCount answers.
	missCount               int
	firstMissAt, lastMissAt time.Time
}

// getIndex adds a record for a new name.
func (h *History) getIndex(name string) int {
	index, isKnown := h.indexByName[name]
	if !isKnown {
		if h.indexByName == nil {
			h.indexByName = map[string]int{}
		}
		index, h.records = len(h.records), append(h.records, siteRecord{name: name})
		h.indexByName[name] = index
	}
	return index
}

// addTally adds to the interval of periodIndex that starts at the Unix time start.
func (h *History) addTally(periodIndex int, start int64, recordIndex int, added tally) {
	if h.intervals[periodIndex] == nil {
		h.intervals[periodIndex] = intervalTallies{}
	}
	tallies := h.intervals[periodIndex][start]
	if recordIndex >= len(tallies) {
		tallies = append(tallies, make([]tally, len(h.records)-len(tallies))...)
		h.intervals[periodIndex][start] = tallies
	}
	tallies[recordIndex].add(added)
}

// RecordAnswer takes the sites of a new answer. coverageReasons are its reasons that missing or refusing sites caused.
func (h *History) RecordAnswer(sites []evidence.SiteResult, coverageReasons []string, now time.Time) {
	lacksSites := slices.Contains(coverageReasons, answer.ReasonSiteCoverage)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.answerIndexes) != len(sites) {
		h.answerIndexes = make([]int, len(sites))
	}
	for index := range sites {
		site := &sites[index]
		if recordIndex := h.answerIndexes[index]; recordIndex >= len(h.records) || h.records[recordIndex].name != site.Name {
			h.answerIndexes[index] = h.getIndex(site.Name)
		}
		record := &h.records[h.answerIndexes[index]]
		record.countAnswer(site, now)
		if len(coverageReasons) > 0 && !site.IsHeard() && site.Reason != evidence.ReasonDuplicate && (lacksSites || site.Bound != 0) {
			record.pending.escalationCount++
		}
	}
}

func (r *siteRecord) countAnswer(site *evidence.SiteResult, now time.Time) {
	hasReplied := site.State != evidence.Missing || site.Reason.IsMissingReplyReason()
	r.pending.answerCount++
	if !hasReplied || r.isUnavailable || site.Reason == evidence.ReasonPaused {
		r.pending.unheardCount++
	}
	if hasReplied || site.Reason == evidence.ReasonOffline {
		r.missCount = 0
		return
	}
	if r.missCount == 0 {
		r.firstMissAt = now
	}
	r.missCount, r.lastMissAt = r.missCount+1, now
}

// RecordView takes the current state of the sites. The owner calls it every few seconds.
func (h *History) RecordView(sites []client.SiteStatus, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range sites {
		site := &sites[index]
		recordIndex := h.getIndex(site.Name)
		record := &h.records[recordIndex]
		record.isUnavailable = site.DiskFailing || site.NeedsImport || site.LacksDefinition
		if site.Online {
			record.lastSeenAt = now.Unix()
		}
	}
	h.advanceIntervals(now)
}

// advanceIntervals moves the pending tallies to the current intervals, and deletes those that start before their period.
func (h *History) advanceIntervals(now time.Time) {
	for periodIndex, period := range periods {
		start, oldestStart := now.Truncate(period/intervalCount).Unix(), now.Add(-period).Unix()
		for recordIndex := range h.records {
			if pending := h.records[recordIndex].pending; pending.answerCount > 0 {
				h.addTally(periodIndex, start, recordIndex, pending)
			}
		}
		maps.DeleteFunc(h.intervals[periodIndex], func(start int64, _ []tally) bool { return start < oldestStart })
	}
	for recordIndex := range h.records {
		h.records[recordIndex].pending = tally{}
	}
}

// MarkLateSites sets Late in the connected sites that the recent answers lack.
// Their relays may see every reply in time, so only the answers show it.
func (h *History) MarkLateSites(sites []client.SiteStatus, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range sites {
		recordIndex := h.getIndex(sites[index].Name)
		record := &h.records[recordIndex]
		if record.missCount >= minLateAnswerCount && record.lastMissAt.Sub(record.firstMissAt) >= minLateDuration && now.Sub(record.lastMissAt) < lateExpiry {
			sites[index].Late = true
		}
	}
}
