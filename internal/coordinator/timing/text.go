package timing

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
)

// WriteExplanation prints explanation for an operator.
func WriteExplanation(output io.Writer, explanation *client.Explanation) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if explanation.AnsweredAt.IsZero() {
		fmt.Fprintf(table, "Query %s has no saved answer.\n", explanation.QueryID)
	} else {
		fmt.Fprintf(table, "Query %s has an answer of %s.\n", explanation.QueryID, explanation.AnsweredAt.Format(time.RFC3339))
	}
	if len(explanation.Attempts) == 0 {
		fmt.Fprintf(table, "It has no timings. None are saved for a query that takes under %v and has the required coverage.\n"+
			"Overload (oncopool_dropped_timings_total) or a crash of the entry can also lose them.\n", SlowQuery)
	}
	for index := range explanation.Attempts {
		writeAttempt(table, &explanation.Attempts[index])
	}
	return table.Flush()
}

func writeAttempt(table io.Writer, timing *client.Timing) {
	fmt.Fprintf(table, "\nEntry %s, %s: %s after %d ms\nCause: %s\n", timing.Entry, timing.ReceivedAt.Format(time.RFC3339), timing.Result, timing.TotalMS, timing.Cause)
	fmt.Fprintf(table, "\nPHASE\tTIME\nrequest\t%d ms\nadmission\t%d ms\nstore read\t%d ms\ngather\t%d ms\ncompute\t%d ms\nsave\t%d ms\n",
		timing.RequestMS, timing.AdmissionMS, timing.StoreReadMS, timing.GatherMS, timing.ComputeMS, timing.SaveMS)
	if timing.EntryStallMS > 0 {
		fmt.Fprintf(table, "The entry's process did not run for %d ms of these.\n", timing.EntryStallMS)
	}
	if len(timing.LateSites) > 0 {
		fmt.Fprintln(table, "\nLATE SITE\tHOP\tWAIT\tRELAY\tENTRY TO RELAY\tSITE ROUND TRIP")
	}
	for _, site := range timing.LateSites {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", site.Site, site.Hop, formatWait(site.WaitMS, site.Replied), cmp.Or(site.Relay, "-"),
			probe.FormatMilliseconds(site.TransitMS), probe.FormatMilliseconds(site.RoundTripMS))
	}
	if omittedCount := timing.LateSiteCount - len(timing.LateSites); omittedCount > 0 {
		fmt.Fprintf(table, "and %d more\n", omittedCount)
	}
	if len(timing.LateRelays) > 0 {
		fmt.Fprintln(table, "\nLATE RELAY\tWAIT\tSTALLED\tROUND TRIP")
	}
	for _, relay := range timing.LateRelays {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", relay.Relay, formatWait(relay.WaitMS, relay.Responded), probe.FormatMilliseconds(relay.StallMS), probe.FormatMilliseconds(relay.RoundTripMS))
	}
	fmt.Fprintln(table, "\nSTORE NODE\tROUND TRIP\tLONGEST FSYNC")
	for _, node := range timing.Stores {
		syncTime := probe.FormatMilliseconds(node.SyncMS)
		if !node.Reachable {
			syncTime = "no response"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", node.Name, probe.FormatMilliseconds(node.RoundTripMS), syncTime)
	}
}

func formatWait(waitMS int64, hasReplied bool) string {
	if hasReplied || waitMS == 0 {
		return probe.FormatMilliseconds(waitMS)
	}
	return fmt.Sprintf("no reply in %d ms", waitMS)
}
