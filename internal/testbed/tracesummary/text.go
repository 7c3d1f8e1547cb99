package tracesummary

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const maxShareCount = 4

// WriteSummary prints the tables that docs/performance.md explains.
func (t *Trace) WriteSummary(output io.Writer) error {
	answers := t.listAnswers()
	if len(answers) == 0 {
		return errors.New("no answered call has an entry's record; pass the files of the load generator and of the nodes")
	}
	var latencies []time.Duration
	for _, traced := range t.calls {
		if !traced.HasFailed {
			latencies = append(latencies, traced.Latency)
		}
	}
	slices.Sort(latencies)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d calls, %d failed, %d untraced; answered: p50 %s, p99 %s ms\n", len(t.calls), len(t.calls)-len(latencies), len(latencies)-len(answers),
		formatMillis(getPercentile(latencies, 50)), formatMillis(getPercentile(latencies, 99)))
	typical, slowest := answers[len(answers)*2/5:len(answers)*3/5+1], answers[len(answers)*99/100:]
	writePhases(table, typical, slowest)
	t.writeSteps(table, typical, slowest)
	t.writeUsage(table)
	return table.Flush()
}

func writePhases(table io.Writer, groups ...[]answer) {
	var columns [][]time.Duration
	for _, group := range groups {
		var rows [][]time.Duration
		for _, a := range group {
			q := a.query
			// A share of the sites that was never heard counts until the close.
			getGatherTime := func(event time.Duration) time.Duration { return cmp.Or(event, q.ClosedAt) - q.AdmittedAt }
			rows = append(rows, append(a.splitPhases(), a.Latency,
				getGatherTime(q.HalfHeardAt), getGatherTime(q.MostHeardAt), getGatherTime(q.LastHeardAt), q.PreparedAt-q.AdmittedAt, q.ClosingTime))
		}
		columns = append(columns, computeMeans(rows))
	}
	names := slices.Concat(phaseNames, []string{"total", "heard_50%", "heard_90%", "heard_last", "store_prepare", "closing_rule"})
	writeTable(table, "ms\ttypical\tslowest", names, columns)
}

// stepSummary has one row of stepNames for each sampled query of a group.
type stepSummary struct {
	// first is the mean of the first 90% of the replies.
	first, last [][]time.Duration
	// percentiles holds the 50th, the 90th and the maximum of each step over a query's sites.
	percentiles [3][][]time.Duration
	// The maps count the queries by their last reply.
	largestDelays, siteHosts, relayHosts map[string]int
	replyCount, unmatchedCount           int
}

// summarizeSteps leaves out a query whose last reply lacks a record.
func (t *Trace) summarizeSteps(group []answer) stepSummary {
	s := stepSummary{largestDelays: map[string]int{}, siteHosts: map[string]int{}, relayHosts: map[string]int{}}
	for _, a := range group {
		replies := t.listReplies(a)
		var rows [][]time.Duration
		for _, heard := range replies {
			if heard.steps != nil {
				rows = append(rows, heard.steps)
			}
		}
		s.replyCount, s.unmatchedCount = s.replyCount+len(replies), s.unmatchedCount+len(replies)-len(rows)
		if len(replies) == 0 || replies[len(replies)-1].steps == nil {
			continue
		}
		last := replies[len(replies)-1]
		s.first, s.last = append(s.first, computeMeans(rows[:max(len(rows)*9/10, 1)])), append(s.last, last.steps)
		for index, percent := range []int{50, 90, 100} {
			s.percentiles[index] = append(s.percentiles[index], reduceColumns(rows, func(column []time.Duration) time.Duration {
				slices.Sort(column)
				return getPercentile(column, percent)
			}))
		}
		delays := last.steps[wireStepCount:]
		s.largestDelays[stepNames[wireStepCount+slices.Index(delays, slices.Max(delays))]]++
		s.siteHosts[t.hostsByNode[last.site]]++
		s.relayHosts[t.hostsByNode[last.relay]]++
	}
	return s
}

func (t *Trace) writeSteps(table io.Writer, typicalAnswers, slowestAnswers []answer) {
	typical, slowest := t.summarizeSteps(typicalAnswers), t.summarizeSteps(slowestAnswers)
	var columns [][]time.Duration
	for _, rows := range slices.Concat(typical.percentiles[:], [][][]time.Duration{typical.first, typical.last, slowest.first, slowest.last}) {
		columns = append(columns, computeMeans(rows))
	}
	writeTable(table, "ms\tp50\tp90\tmax\tfirst\tlast\tslow_first\tslow_last", stepNames, columns)
	fmt.Fprintf(table, "sampled: %d typical, %d slowest; %d of %d replies lack a record\n", len(typical.last), len(slowest.last),
		typical.unmatchedCount+slowest.unmatchedCount, typical.replyCount+slowest.replyCount)
	fmt.Fprintf(table, "last site's largest delay: %s; slowest: %s\n", formatShares(typical.largestDelays), formatShares(slowest.largestDelays))
	if hosts := slices.Compact(slices.Sorted(maps.Values(t.hostsByNode))); len(hosts) > 1 {
		fmt.Fprintf(table, "last site's host: %s; its relay's: %s\n", formatShares(typical.siteHosts), formatShares(typical.relayHosts))
	}
}

func (t *Trace) writeUsage(table io.Writer) {
	for _, host := range slices.Sorted(maps.Keys(t.usagesByHost)) {
		for _, usage := range t.usagesByHost[host] {
			seconds := usage.Duration.Seconds()
			formatCores := func(secondsByName map[string]float64) string {
				var parts []string
				for _, name := range slices.Sorted(maps.Keys(secondsByName)) {
					parts = append(parts, fmt.Sprintf("%s %.1f", name, secondsByName[name]/seconds))
				}
				return strings.Join(parts, ", ")
			}
			fmt.Fprintf(table, "\n%s cores: %s\nrunning: %s; runnable: %s\nsent: %.0f packets/s, %.1f MB/s\n", host, formatCores(usage.CoreSeconds),
				formatCores(usage.RunSeconds), formatCores(usage.RunQueueSeconds), float64(usage.SentPacketCount)/seconds, float64(usage.SentByteCount)/seconds/1e6)
		}
	}
}

// writeTable prints a dash for each cell of a nil column.
func writeTable(table io.Writer, header string, rowNames []string, columns [][]time.Duration) {
	fmt.Fprintf(table, "\n%s\n", header)
	for index, name := range rowNames {
		cells := []string{name}
		for _, column := range columns {
			if column == nil {
				cells = append(cells, "-")
			} else {
				cells = append(cells, formatMillis(column[index]))
			}
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
}

func formatMillis(duration time.Duration) string {
	return strings.TrimSuffix(fmt.Sprintf("%.1f", duration.Seconds()*1000), ".0")
}

// formatShares lists the names with the largest counts.
func formatShares(countsByName map[string]int) string {
	names, total := slices.Sorted(maps.Keys(countsByName)), 0
	for _, count := range countsByName {
		total += count
	}
	slices.SortStableFunc(names, func(a, b string) int { return countsByName[b] - countsByName[a] })
	var parts []string
	for _, name := range names[:min(len(names), maxShareCount)] {
		parts = append(parts, fmt.Sprintf("%s %.0f%%", name, 100*float64(countsByName[name])/float64(total)))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)*percent+99)/100-1]
}

// reduceColumns returns nil if rows is empty. reduce may reorder its column.
func reduceColumns(rows [][]time.Duration, reduce func(column []time.Duration) time.Duration) (results []time.Duration) {
	if len(rows) == 0 {
		return nil
	}
	column := make([]time.Duration, len(rows))
	for columnIndex := range rows[0] {
		for rowIndex, row := range rows {
			column[rowIndex] = row[columnIndex]
		}
		results = append(results, reduce(column))
	}
	return results
}

func computeMeans(rows [][]time.Duration) []time.Duration {
	return reduceColumns(rows, func(column []time.Duration) time.Duration {
		var sum int64
		for _, value := range column {
			sum += int64(value)
		}
		return time.Duration(sum / int64(len(column)))
	})
}
