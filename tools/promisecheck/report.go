package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

const printedViolationCount = 8

func (v violations) print(output io.Writer) {
	for _, check := range slices.Sorted(maps.Keys(v)) {
		fmt.Fprintf(output, "VIOLATED %s, %d times\n", check, len(v[check]))
		for _, description := range v[check][:min(len(v[check]), printedViolationCount)] {
			fmt.Fprintln(output, "   ", description)
		}
	}
	if len(v) == 0 {
		fmt.Fprintln(output, "no violation")
	}
}

// printStatistics shows how much each check had to work with, and the calls' latency by fault.
func printStatistics(output io.Writer, in *checkInput) {
	statusCounts, lastSamples := map[string]int{}, map[string]*budgetSample{}
	for _, r := range in.requests {
		statusCounts[fmt.Sprint(r.Operation, "/", r.Status)]++
	}
	for _, sample := range in.budgets {
		if last := lastSamples[sample.Site]; last == nil || last.Start < sample.Start {
			lastSamples[sample.Site] = sample
		}
	}
	exhaustedCount := 0
	for _, sample := range lastSamples {
		if sample.Limit-sample.Spent < computeCost(patientFloor) {
			exhaustedCount++
		}
	}
	fmt.Fprintf(output, "%d requests: %v\n%d calls, %d answers, %d packets documents\n", len(in.requests), statusCounts, len(in.calls), len(in.answers), len(in.packets))
	fmt.Fprintf(output, "%d budget samples, %d releases read, %d traced, %d exhausted sites\n", len(in.budgets), len(in.releases), len(in.tracedReleases), exhaustedCount)
	scannedByteCount, probeCount, lostCount := 0, 0, 0
	for _, scan := range in.scans {
		scannedByteCount += scan.ByteCount
	}
	for _, history := range groupByQuery(in) {
		if history.isLost {
			lostCount++
		}
		if history.answer != nil && history.answer.Profile == probeProfileKey {
			probeCount++
		}
	}
	fmt.Fprintf(output, "%d bytes scanned in %d files and databases, %d probe answers, %d answers lost in rollbacks of a majority\n", scannedByteCount, len(in.scans), probeCount, lostCount)
	printLatencyByFault(output, in)
}

// printLatencyByFault assigns a submission to the first named fault in the file whose interval holds its start.
func printLatencyByFault(output io.Writer, in *checkInput) {
	lacksCoverage := map[string]bool{}
	for _, answer := range in.answers {
		lacksCoverage[answer.QueryID] = slices.Contains(answer.Reasons, "site_coverage") ||
			slices.Contains(answer.Reasons, "evidence_coverage") && !slices.Contains(answer.Reasons, "budget_exhausted")
	}
	groups := map[string][]*call{}
	for _, c := range in.calls {
		if c.Operation != operationSubmit {
			continue
		}
		name := ""
		if index := slices.IndexFunc(in.faults, func(f fault) bool { return f.Name != "" && f.Start <= c.Start && c.Start < f.End }); index >= 0 {
			name = in.faults[index].Name
		}
		groups[name] = append(groups[name], c)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tcalls\tfailed\tcoverage escalations\tp50 ms\tp99 ms\tmax ms")
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		var latencies []int64
		failedCount, escalationCount := 0, 0
		for _, c := range groups[name] {
			latencies = append(latencies, c.End-c.Start)
			if !c.isTimely() {
				failedCount++
			} else if lacksCoverage[c.QueryID] {
				escalationCount++
			}
		}
		slices.Sort(latencies)
		count := len(latencies)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", cmp.Or(name, "none"), count, failedCount, escalationCount, latencies[count/2], latencies[count*99/100], latencies[count-1])
	}
	_ = table.Flush() // The output is a terminal.
}
