package load

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/testbed/history"
)

func TestBreakdownNamesThePhaseThatDelayedTheSlowestQueries(t *testing.T) {
	run := &Run{Options: Options{Timing: Timing{Duration: time.Second}}}
	for index := range 200 {
		phases := timing.Phases{timing.PhaseGather: 120 * time.Millisecond, timing.PhaseSave: 40500 * time.Microsecond}
		operation := &history.Operation{End: 161 * time.Millisecond, AttemptCount: 1}
		switch index {
		case 7:
			phases[timing.PhaseQuota], operation.End = 80*time.Millisecond, 241*time.Millisecond
		case 9:
			operation.AttemptCount, operation.End = 2, 261*time.Millisecond
		}
		operation.ServerTiming = "cdn;desc=x, " + phases.FormatHeader()
		run.Queries = append(run.Queries, Query{Operation: operation})
	}
	breakdowns := run.listBreakdowns(time.Second)
	unleased, slowest := breakdowns[1], breakdowns[2]
	actual := fmt.Sprint(unleased.Count, unleased.MeanMillis["quota"], slowest.Causes, slowest.RepeatedCount, slowest.MeanMillis["save"], slowest.MeanMillis["outside"])
	if expected := "1 80 map[outside:1 quota:1] 1 40.5 50.5"; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

func TestNeedlessEscalationNamesPausedSites(t *testing.T) {
	run := &Run{Options: Options{Timing: Timing{Duration: time.Hour, PauseShare: 0.01}}, DownNodes: []string{"down"}}
	pause := run.Options.listPauses("paused")[1]
	start := pause.Start + 100*time.Millisecond
	verdict := history.Verdict{Missing: []history.MissingSite{
		{AbsentSite: history.AbsentSite{Site: "paused", Reason: "timeout", MayHoldCases: true}, PatientCount: 9},
		{AbsentSite: history.AbsentSite{Site: "live", Reason: "offline", MayHoldCases: true}, PatientCount: 4},
		{AbsentSite: history.AbsentSite{Site: "down", MayHoldCases: true}},
	}}
	text := run.describeNeedlessEscalation(Query{Scheduled: start, Operation: &history.Operation{Start: start, End: start + time.Second}}, verdict)
	for _, expected := range []string{"1 down", "paused (timeout, 9 patients, paused from -100 to +", "live (offline, 4 patients, not paused)"} {
		if !strings.Contains(text, expected) {
			t.Errorf("%q lacks %q", text, expected)
		}
	}
}

func TestWaitingShareCountsOnlyQueriesWithTimings(t *testing.T) {
	run := &Run{Queries: []Query{{Operation: &history.Operation{}}}}
	for _, wait := range []time.Duration{0, 0, 0, 5 * time.Millisecond} {
		phases := timing.Phases{timing.PhaseGather: 70 * time.Millisecond, timing.PhaseWait: wait}
		run.Queries = append(run.Queries, Query{Operation: &history.Operation{ServerTiming: phases.FormatHeader()}})
	}
	if actual := run.computeWaitingShare(); actual != 0.25 {
		t.Errorf("computeWaitingShare() = %v, expected 0.25", actual)
	}
}
