package api

import (
	"sync"
	"time"
)

// A majority counts from a lead of minLead queries. maxLead queries without the property end any.
const minLead, maxLead = 16, 64

// majorityTracker measures for how long most queries have had some property. It is safe for concurrent use.
type majorityTracker struct {
	mutex sync.Mutex
	// lead is by how many the queries with the property, from firstAt to lastAt, outnumber the others.
	lead            int
	firstAt, lastAt time.Time
}

// recordQuery returns the duration of the majority that a query belongs to, or 0. maxGap is the longest time between two queries of one majority.
func (m *majorityTracker) recordQuery(hasProperty bool, maxGap time.Duration, now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !hasProperty {
		m.lead = max(m.lead-1, 0)
		return 0
	}
	if m.lead == 0 || now.Sub(m.lastAt) > maxGap {
		m.lead, m.firstAt = 0, now
	}
	m.lead, m.lastAt = min(m.lead+1, maxLead), now
	if m.lead < minLead {
		return 0
	}
	return now.Sub(m.firstAt)
}
