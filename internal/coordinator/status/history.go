package status

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	historyFormatVersion = 1
	// bucketCount buckets make a period, so the oldest twelfth of a period expires at once.
	bucketCount = 12
	week        = 7 * 24 * time.Hour

	// A site is late once it has missed minLateAnswerCount consecutive answers that span minLateDuration.
	minLateAnswerCount = 5
	minLateDuration    = 15 * time.Second
	// lateExpiry ends the report when no query shows whether the site has recovered.
	lateExpiry = time.Minute
)

// History counts, for each site, the answers of one entry that heard it. The zero value is ready for concurrent use.
//
// It must not show which sites hold a profile. So it reads no bound, and a packet, an abstention,
// and the replies that only a holder can give (over budget, unavailable) all count alike.
type History struct {
	mutex sync.Mutex
	sites map[string]*siteRecord
	// ordered follows the sites of the last answer, which saves the next one a lookup for each.
	ordered []*siteRecord
}

// siteRecord is stored without its unexported fields.
type siteRecord struct {
	Hour, Week buckets
	LastSeenAt int64

	name string
	// pending is not in the buckets yet.
	pending       probe.Tally
	isUnavailable bool
	// The site was connected and missed the last missCount answers.
	missCount               int
	firstMissAt, lastMissAt time.Time
}

// buckets holds tallies by the Unix time at which their interval starts.
type buckets map[int64]probe.Tally

func (b buckets) addTally(start int64, added probe.Tally) {
	added.Add(b[start])
	b[start] = added
}

// sumPeriod also deletes the buckets that start before the period.
func (b buckets) sumPeriod(period time.Duration, now time.Time) (sum probe.Tally) {
	limit := now.Add(-period).Unix()
	maps.DeleteFunc(b, func(start int64, _ probe.Tally) bool { return start < limit })
	for _, tally := range b {
		sum.Add(tally)
	}
	return sum
}

func (h *History) getRecord(name string) *siteRecord {
	if h.sites == nil {
		h.sites = map[string]*siteRecord{}
	}
	if h.sites[name] == nil {
		h.sites[name] = &siteRecord{name: name, Hour: buckets{}, Week: buckets{}}
	}
	return h.sites[name]
}

// RecordAnswer takes the sites of a new answer.
func (h *History) RecordAnswer(sites []evidence.SiteResult, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.ordered) != len(sites) {
		h.ordered = make([]*siteRecord, len(sites))
	}
	for index := range sites {
		site, record := &sites[index], h.ordered[index]
		if record == nil || record.name != site.Name {
			record = h.getRecord(site.Name)
			h.ordered[index] = record
		}
		hasReplied := site.State != evidence.Missing || site.Reason == evidence.ReasonUnavailable
		if record.pending.AnswerCount++; hasReplied && !record.isUnavailable && site.Reason != evidence.ReasonPaused {
			record.pending.HeardCount++
		}
		if hasReplied || site.Reason == evidence.ReasonOffline {
			record.missCount = 0
			continue
		}
		if record.missCount == 0 {
			record.firstMissAt = now
		}
		record.missCount, record.lastMissAt = record.missCount+1, now
	}
}

// RecordView takes the current state of the sites. The owner calls it every few seconds.
func (h *History) RecordView(sites []client.SiteStatus, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, site := range sites {
		record := h.getRecord(site.Name)
		if record.isUnavailable = site.DiskFailing || site.NeedsImport; site.Online {
			record.LastSeenAt = now.Unix()
		}
		record.flushPending(now)
	}
}

func (r *siteRecord) flushPending(now time.Time) {
	if r.pending.AnswerCount > 0 {
		r.Hour.addTally(now.Truncate(time.Hour/bucketCount).Unix(), r.pending)
		r.Week.addTally(now.Truncate(week/bucketCount).Unix(), r.pending)
		r.pending = probe.Tally{}
	}
}

// Summarize returns the history of each site, by name.
func (h *History) Summarize(now time.Time) map[string]probe.SiteHistory {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	summary := make(map[string]probe.SiteHistory, len(h.sites))
	for name, record := range h.sites {
		record.flushPending(now)
		summary[name] = probe.SiteHistory{Hour: record.Hour.sumPeriod(time.Hour, now), Week: record.Week.sumPeriod(week, now), LastSeenAt: record.LastSeenAt}
	}
	return summary
}

// MarkLateSites sets Late in the connected sites that the recent answers lack.
// Their relays may see every reply in time, so only the answers show it.
func (h *History) MarkLateSites(sites []client.SiteStatus, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range sites {
		record := h.getRecord(sites[index].Name)
		if record.missCount >= minLateAnswerCount && record.lastMissAt.Sub(record.firstMissAt) >= minLateDuration && now.Sub(record.lastMissAt) < lateExpiry {
			sites[index].Late = true
		}
	}
}

type storedHistory struct {
	Version int
	Sites   map[string]siteRecord
}

func (h *History) encodeRecords(now time.Time) []byte {
	h.Summarize(now) // flushes and expires
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stored := storedHistory{historyFormatVersion, make(map[string]siteRecord, len(h.sites))}
	for name, record := range h.sites {
		stored.Sites[name] = *record
	}
	return wire.Marshal(stored)
}

// mergeRecords adds the result of an earlier process's encodeRecords.
func (h *History) mergeRecords(data []byte) error {
	var stored storedHistory
	if err := wire.Unmarshal(data, &stored); err != nil {
		return err
	}
	if stored.Version != historyFormatVersion {
		return fmt.Errorf("the site history has version %d; this program reads version %d", stored.Version, historyFormatVersion)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for name, earlier := range stored.Sites {
		record := h.getRecord(name)
		record.LastSeenAt = max(record.LastSeenAt, earlier.LastSeenAt)
		for start, tally := range earlier.Hour {
			record.Hour.addTally(start, tally)
		}
		for start, tally := range earlier.Week {
			record.Week.addTally(start, tally)
		}
	}
	return nil
}
