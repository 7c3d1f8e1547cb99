package load

import (
	"math"
	"slices"
	"time"
)

// Latency summarizes a group of queries, in milliseconds from the scheduled send time.
type Latency struct {
	Count     int `json:"count"`
	MissCount int `json:"miss_count"`
	// P50 and P99 rank every miss above every other query. They are nil when they fall on a miss.
	P50 *float64 `json:"p50_ms"`
	P99 *float64 `json:"p99_ms"`
	// Max is the longest wait for any result, a miss included.
	Max float64 `json:"max_ms"`
}

// latencyGroup accumulates a Latency.
type latencyGroup struct {
	hits      []time.Duration
	missCount int
	longest   time.Duration
}

func (g *latencyGroup) addQuery(wait time.Duration, isMiss bool) {
	g.longest = max(g.longest, wait)
	if isMiss {
		g.missCount++
	} else {
		g.hits = append(g.hits, wait)
	}
}

func (g *latencyGroup) summarize() Latency {
	slices.Sort(g.hits)
	count := len(g.hits) + g.missCount
	getPercentile := func(percent int) *float64 {
		rank := (count*percent + 99) / 100 // nearest rank, from 1
		if rank == 0 || rank > len(g.hits) {
			return nil
		}
		return new(toMilliseconds(g.hits[rank-1]))
	}
	return Latency{Count: count, MissCount: g.missCount, P50: getPercentile(50), P99: getPercentile(99), Max: toMilliseconds(g.longest)}
}

func toMilliseconds(duration time.Duration) float64 {
	return math.Round(duration.Seconds()*10_000) / 10
}
