package faultrun

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/load"
)

// answerTimeout is the promised wait for a saved answer, retries included.
const answerTimeout = 3 * time.Second

// FaultResult is one injected fault. Its times are on the recorder's clock.
type FaultResult struct {
	Fault
	// The fault lasts from Start until Undone. Every node is ready at Ready, and the cluster has settled at End.
	Start, Undone, Ready, End time.Duration
	// Report covers the steady queries that were scheduled from Start until End.
	Report *load.Report
}

// Result is a finished run.
type Result struct {
	// HistoryFile is the path of the recorded history, for tools/promisecheck.
	HistoryFile string
	Faults      []FaultResult
	// Overloads covers the additional queries of each overload.
	Overloads      []*load.Report
	OperationCount int
	// PacketCount is the number of distinct packets that the sites sent.
	PacketCount int
	Violations  *history.Violations
}

// checkAvailability reports each request that failed or took over answerTimeout,
// unless it overlaps a fault that is not tolerated.
func checkAvailability(operations []*history.Operation, faults []FaultResult, violations *history.Violations) {
	for _, operation := range operations {
		isFinal := slices.Contains([]int{http.StatusOK, http.StatusNotFound, http.StatusConflict}, operation.StatusCode)
		if isFinal && operation.End-operation.Start <= answerTimeout {
			continue
		}
		var names []string
		isExcused := false
		for _, fault := range faults {
			if operation.Start <= fault.End && fault.Start <= operation.End {
				names, isExcused = append(names, fault.Name), isExcused || !fault.IsTolerated
			}
		}
		// Even then the only valid failures are no response, 429 and 503.
		isValid := isFinal || slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable}, operation.StatusCode)
		if !isExcused || !isValid {
			violations.Addf(history.PromiseAvailable, operation.QueryID, "%v during %v: %v", operation, names, operation.Err)
		}
	}
}

func (r *Result) listReports(faultName string) (reports []*load.Report) {
	for _, fault := range r.Faults {
		if fault.Name == faultName {
			reports = append(reports, fault.Report)
		}
	}
	return reports
}

// String returns a table with one row per fault.
func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d requests, %d faults, %d distinct packets sent\n", r.OperationCount, len(r.Faults), r.PacketCount)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tstart s\tlength s\trecovery s\tqueries\terrors\trefusals\tneedless\tsettled p99 ms\tsettled max ms\tmax ms")
	writeRow := func(prefix string, report *load.Report) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%.0f\t%.0f\n", prefix, report.Overall.Count, report.Misses[load.MissError],
			report.Misses[load.MissBudgetRefusal], report.Misses[load.MissNeedlessEscalation], report.Settled.FormatP99(), report.Settled.Max, report.Overall.Max)
	}
	for _, fault := range r.Faults {
		writeRow(fmt.Sprintf("%s\t%.1f\t%.1f\t%.1f", fault.Name, fault.Start.Seconds(), (fault.Undone-fault.Start).Seconds(), (fault.Ready-fault.Undone).Seconds()), fault.Report)
	}
	for _, report := range r.Overloads {
		writeRow(fmt.Sprintf("overload's own queries\t\t%.1f\t", report.DurationSeconds), report)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	for _, report := range r.Overloads {
		fmt.Fprintf(&text, "Overload at %g/s: errors by status %v, usage %+v\n", report.Rate, report.Errors, report.Usage)
	}
	for _, report := range r.listReports(overloadName) {
		text.WriteString("Settled p99 ms of the steady queries, by second from the overload's start:")
		for _, window := range report.Windows {
			text.WriteString(" " + window.Settled.FormatP99())
		}
		text.WriteString("\n")
	}
	return text.String()
}
