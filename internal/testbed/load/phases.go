package load

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/coordinator/timing"
)

// The parts of a latency that lie outside the coordinator that answered.
const (
	// phaseLag is the time by which the generator was late.
	phaseLag = "lag"
	// phaseOutside covers the connection, the coordinator's socket queue, and earlier attempts.
	phaseOutside = "outside"
)

// minUnleasedQuotaTime separates a query that waited for the store to count its profile from one that spent a lease.
const minUnleasedQuotaTime = 5 * time.Millisecond

var phaseNames = slices.Concat([]string{phaseLag, phaseOutside}, timing.PhaseNames[:])

// Breakdown says where a group of answered queries spent its time.
type Breakdown struct {
	Group string `json:"group"`
	Count int    `json:"count"`
	// RepeatedCount of the queries had a retry or a hedge.
	RepeatedCount int                `json:"repeated_count"`
	MeanMillis    map[string]float64 `json:"mean_ms"`
	// Causes counts the queries by the phase that most exceeds its median over the run.
	Causes map[string]int `json:"causes"`
}

// tracedQuery holds the durations of a query, in the order of phaseNames.
type tracedQuery struct {
	*Query
	durations             []time.Duration
	isUnleased, hasWaited bool
}

func (q *Query) getLatency() time.Duration { return q.Operation.End - q.Scheduled }

// listTracedQueries returns the queries whose response had timings, fastest first.
func (r *Run) listTracedQueries() (queries []tracedQuery) {
	for index := range r.Queries {
		query := &r.Queries[index]
		if query.Operation.ServerTiming == "" {
			continue
		}
		phases, outside := timing.ParseHeader(query.Operation.ServerTiming), query.Operation.End-query.Operation.Start
		for _, duration := range phases {
			outside -= duration
		}
		durations := append([]time.Duration{query.Operation.Start - query.Scheduled, outside}, phases[:]...)
		isUnleased := phases[timing.PhaseQuota] >= minUnleasedQuotaTime
		queries = append(queries, tracedQuery{query, durations, isUnleased, phases[timing.PhaseWait] > 0})
	}
	slices.SortFunc(queries, func(a, b tracedQuery) int { return cmp.Compare(a.getLatency(), b.getLatency()) })
	return queries
}

func (r *Run) computeWaitingShare() float64 {
	queries, waitingCount := r.listTracedQueries(), 0
	for _, query := range queries {
		if query.hasWaited {
			waitingCount++
		}
	}
	return float64(waitingCount) / float64(max(len(queries), 1))
}

// listBreakdowns covers all queries, those without a quota lease, and the slowest 1% of the run and of each window.
func (r *Run) listBreakdowns(windowLength time.Duration) (breakdowns []Breakdown) {
	queries := r.listTracedQueries()
	if len(queries) == 0 {
		return nil
	}
	medians, column := make([]time.Duration, len(phaseNames)), make([]time.Duration, len(queries))
	for phase := range medians {
		for index, query := range queries {
			column[index] = query.durations[phase]
		}
		slices.Sort(column)
		medians[phase] = column[len(column)/2]
	}
	addGroup := func(name string, members []tracedQuery) {
		if len(members) > 0 {
			breakdowns = append(breakdowns, newBreakdown(name, members, medians))
		}
	}
	selectSlowest := func(members []tracedQuery) []tracedQuery { return members[len(members)*99/100:] }
	var unleased []tracedQuery
	windows := map[time.Duration][]tracedQuery{}
	for _, query := range queries {
		start := (query.Scheduled - r.Start).Truncate(windowLength)
		windows[start] = append(windows[start], query)
		if query.isUnleased {
			unleased = append(unleased, query)
		}
	}
	addGroup("all", queries)
	addGroup("without a quota lease", unleased)
	addGroup("slowest 1%", selectSlowest(queries))
	for start := time.Duration(0); start < r.Options.Duration && len(windows) > 1; start += windowLength {
		addGroup(fmt.Sprintf("slowest 1%% from %gs", start.Seconds()), selectSlowest(windows[start]))
	}
	return breakdowns
}

func newBreakdown(group string, queries []tracedQuery, medians []time.Duration) Breakdown {
	breakdown := Breakdown{Group: group, Count: len(queries), MeanMillis: map[string]float64{}, Causes: map[string]int{}}
	sums := make([]time.Duration, len(phaseNames))
	for _, query := range queries {
		cause := 0
		for phase, duration := range query.durations {
			sums[phase] += duration
			if duration-medians[phase] > query.durations[cause]-medians[cause] {
				cause = phase
			}
		}
		breakdown.Causes[phaseNames[cause]]++
		if query.Operation.AttemptCount > 1 {
			breakdown.RepeatedCount++
		}
	}
	for phase, sum := range sums {
		breakdown.MeanMillis[phaseNames[phase]] = toMilliseconds(sum / time.Duration(len(queries)))
	}
	return breakdown
}

func writeBreakdowns(text *strings.Builder, breakdowns []Breakdown) {
	if len(breakdowns) == 0 {
		return
	}
	table := newTable(text)
	fmt.Fprintf(table, "\nmean ms\tcount\trepeated\t%s\tlargest excess\n", strings.Join(phaseNames, "\t"))
	for index, breakdown := range breakdowns {
		fmt.Fprintf(table, "%s\t%d\t%d", breakdown.Group, breakdown.Count, breakdown.RepeatedCount)
		var causes []string
		for _, name := range phaseNames {
			fmt.Fprintf(table, "\t%.1f", breakdown.MeanMillis[name])
			if count := breakdown.Causes[name]; count > 0 && index > 0 {
				causes = append(causes, fmt.Sprintf("%s %d", name, count))
			}
		}
		fmt.Fprintf(table, "\t%s\n", strings.Join(causes, ", "))
	}
	_ = table.Flush() // A strings.Builder does not fail.
}
