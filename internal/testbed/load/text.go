package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText prints the report. Its last line holds the headline figures.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d queries at %g/s for %gs with seed %d; the generator was at most %g ms late.\n",
		r.Overall.Count, r.Rate, r.DurationSeconds, r.Seed, r.MaxSendLagMillis)
	fmt.Fprintf(&text, "Tokens: %d. Shares: %g first seen, %g in bursts, %g of each site's time paused.\n\n", r.TokenCount, r.FirstSeenShare, r.BurstShare, r.PauseShare)
	r.writeLatencyTable(&text)
	writeBreakdowns(&text, r.Breakdowns)
	fmt.Fprintf(&text, "\n%d suggestions, %d escalations. Misses: %d errors, %d budget refusals, %d needless escalations.\n",
		r.SuggestionCount, r.EscalationCount, r.Misses[MissError], r.Misses[MissBudgetRefusal], r.Misses[MissNeedlessEscalation])
	if r.FirstError != "" {
		fmt.Fprintf(&text, "Errors by HTTP status: %v. The first: %s\n", r.Errors, r.FirstError)
	}
	for _, example := range r.NeedlessExamples {
		fmt.Fprintf(&text, "Needless: %s\n", example)
	}
	if len(r.DownNodes) > 0 {
		fmt.Fprintf(&text, "Down during the run: %s\n", strings.Join(r.DownNodes, " "))
	}
	if r.SiteAskCount > 0 {
		fmt.Fprintf(&text, "%.0f requests to sites, of which %.0f (%.2f%%) were repeats.\n", r.SiteAskCount, r.RepeatedAskCount, 100*r.RepeatedAskCount/r.SiteAskCount)
		fmt.Fprintf(&text, "%.0f queries asked again for a withheld packet.\n", r.SecondRoundCount)
	}
	r.Cost.writeText(&text, r.Check.HasCaseFiles)
	r.writeUsageTable(&text)
	fmt.Fprintf(&text, "\nChecked in %.1fs: %d answers re-read, %d recomputed from their packets", r.Check.Seconds, r.Check.RereadCount, r.Check.VerifiedCount)
	switch {
	case r.Check.IsOtherRelease:
		text.WriteString("; the packets of another release are not compared with the case files.\n")
	case r.Check.HasCaseFiles:
		fmt.Fprintf(&text, " and compared with the case files (the differencing guard omits %.2f%% of the matching patients).\n", 100*r.Check.OmittedShare)
	default:
		text.WriteString("; no case files were given to compare them with.\n")
	}
	for _, note := range r.Check.Notes {
		fmt.Fprintf(&text, "Note: %s.\n", note)
	}
	violationCount := 0
	for _, count := range r.Check.Violations.Counts {
		violationCount += count
	}
	fmt.Fprintf(&text, "p50_ms=%s p99_ms=%s max_ms=%.1f misses=%d violations=%d cpu_ms_per_query=%.2f answered_per_s=%.0f late_patient_percent=%.2f different=%d unflagged=%d waiting_percent=%.2f\n",
		r.Overall.formatP50(), r.Overall.FormatP99(), r.Overall.Max, r.Overall.MissCount, violationCount, r.CPUMillisPerQuery,
		r.AnsweredRate, 100*r.Cost.LatePatientShare, r.Cost.DifferentCount, r.Cost.UnflaggedCount, 100*r.WaitingShare)
	_, err := io.WriteString(output, text.String())
	return err
}

// describeUncheckedLatency counts only errors as misses, because the check finds the other kinds.
func (r *Run) describeUncheckedLatency() string {
	var group latencyGroup
	for _, query := range r.Queries {
		group.addQuery(query.getLatency(), query.Operation.Err != nil)
	}
	latency := group.summarize()
	return fmt.Sprintf("Before the check: %d queries, %d errors, p50 %s ms, p99 %s ms, max %.1f ms.",
		latency.Count, latency.MissCount, latency.formatP50(), latency.FormatP99(), latency.Max)
}

func newTable(text *strings.Builder) *tabwriter.Writer {
	return tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
}

func (r *Report) writeLatencyTable(text *strings.Builder) {
	table := newTable(text)
	fmt.Fprintln(table, "queries\tcount\tmisses\tp50 ms\tp99 ms\tmax ms\tsettled p99 ms")
	writeRow := func(name string, latency Latency, settledP99 string) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%.1f\t%s\n", name, latency.Count, latency.MissCount,
			latency.formatP50(), latency.FormatP99(), latency.Max, settledP99)
	}
	writeRow("all", r.Overall, "")
	writeRow("settled", r.Settled, "")
	writeRows := func(prefix string, latencies map[string]Latency) {
		for _, key := range slices.Sorted(maps.Keys(latencies)) {
			writeRow(prefix+key, latencies[key], "")
		}
	}
	writeRows("class ", r.ByClass)
	writeRows("closed by ", r.ByClosedBy)
	writeRows("home ", r.ByHome)
	for _, window := range r.Windows {
		writeRow(fmt.Sprintf("from %gs", window.StartSeconds), window.Overall, window.Settled.FormatP99())
		if window.SingledOut.Count > 0 {
			writeRow("  singled out", window.SingledOut, "")
		}
	}
	_ = table.Flush() // A strings.Builder does not fail.
}

func (r *Report) writeUsageTable(text *strings.Builder) {
	table := newTable(text)
	fmt.Fprintln(table, "\nrole\tprocesses\tCPU ms/query\tmean RSS MB\tmax RSS MB")
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		usage := r.Usage[role]
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.0f\t%.0f\n", role, usage.ProcessCount, usage.CPUMillisPerQuery, usage.MeanRSSMB, usage.MaxRSSMB)
	}
	_ = table.Flush() // A strings.Builder does not fail.
}

// FormatP99 returns P99 as a number, "miss", or "-" for an empty group.
func (l Latency) FormatP99() string { return l.formatPercentile(l.P99) }

func (l Latency) formatP50() string { return l.formatPercentile(l.P50) }

func (l Latency) formatPercentile(percentile *float64) string {
	switch {
	case l.Count == 0:
		return "-"
	case percentile == nil:
		return "miss"
	default:
		return fmt.Sprintf("%.1f", *percentile)
	}
}
