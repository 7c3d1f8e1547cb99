package entry

import "time"

// A client hedges a query that is still open after 700 ms. Most clients make few calls, so only the entries can tell that
// so many queries are slow that their hedges would double the load. See journal/faults-at-2000-sites.md.

const (
	// slowQueryAge leaves a poll's interval for the report to reach the client before its hedge.
	slowQueryAge = 450 * time.Millisecond
	// maxSlowRequestCount is a number of requests to sites, for all entries together:
	// 200 queries a second to 400 sites and their hedges, each slow for 1.5 s.
	maxSlowRequestCount = 240_000
)

// hasManySlowQueries reports whether the slow queries exceed this entry's share of maxSlowRequestCount.
func (m *Machine) hasManySlowQueries(now time.Duration) bool {
	requestCount := 0
	for _, q := range m.queries {
		if now-q.submittedAt >= slowQueryAge {
			requestCount += len(q.sites)
		}
	}
	return float64(requestCount)*max(m.loadedEntryCount, 1) > maxSlowRequestCount
}
