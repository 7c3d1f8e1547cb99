package load

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// A closed loop would never get a response from this server, which waits for all requests.
func TestSendDoesNotWaitForResponses(t *testing.T) {
	const queryCount = 20
	var arrivals sync.WaitGroup
	arrivals.Add(queryCount)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	}))
	defer server.Close()
	recorder, err := (&Target{URLs: []string{server.URL}}).NewRecorder()
	if err != nil {
		t.Fatal(err)
	}
	run, err := Send(t.Context(), recorder, Options{Rate: 10 * queryCount, Timing: Timing{Duration: time.Second / 10}})
	if err != nil || len(run.Queries) != queryCount {
		t.Fatalf("Send returned %+v, %v", run, err)
	}
	for _, query := range run.Queries {
		if query.Operation.Err != nil || query.Operation.Start < query.Scheduled {
			t.Errorf("the query scheduled for %v gave %v: %v", query.Scheduled, query.Operation, query.Operation.Err)
		}
	}
}

func TestSendRefusesAnEmptyOrOversizedSchedule(t *testing.T) {
	for _, options := range []Options{{Rate: 0, Timing: Timing{Duration: time.Second}}, {Rate: -1, Timing: Timing{Duration: -time.Second}}, {Rate: 1e6, Timing: Timing{Duration: time.Hour}}} {
		if _, err := Send(t.Context(), nil, options); err == nil {
			t.Errorf("Send accepted %+v", options)
		}
	}
}

func TestReportMeasuresFromTheScheduleAndRanksMissesLast(t *testing.T) {
	run := &Run{Options: Options{Timing: Timing{Duration: 2 * time.Second}}}
	result := &history.Result{Verdicts: map[string]history.Verdict{}, Violations: history.NewViolations()}
	addQuery := func(scheduled, wait time.Duration, statusCode int, verdict history.Verdict) {
		id := strings.Repeat("q", len(run.Queries)+1)
		operation := &history.Operation{QueryID: id, Start: scheduled + wait/2, End: scheduled + wait, StatusCode: statusCode}
		run.Queries = append(run.Queries, Query{Class: synth.ClassCommon, Scheduled: scheduled, Operation: operation})
		result.Verdicts[id] = verdict
	}
	for index := range 99 {
		addQuery(0, time.Duration(index+1)*time.Millisecond, http.StatusOK, history.Verdict{IsSuggestion: true, IsSettled: true})
	}
	addQuery(0, 2*time.Second, http.StatusOK, history.Verdict{ClosedBy: "deadline"})
	addQuery(time.Second, time.Millisecond, http.StatusServiceUnavailable, history.Verdict{})
	addQuery(time.Second, time.Millisecond, http.StatusOK, history.Verdict{IsRefused: true, IsSettled: true})
	addQuery(time.Second, time.Millisecond, http.StatusOK, history.Verdict{IsNeedless: true})

	report := NewReport(run, result, time.Second)
	first := report.Windows[0]
	if *first.Overall.P50 != 50 || *first.Overall.P99 != 99 || first.Overall.Max != 2000 || first.Settled.Max != 99 {
		t.Errorf("the first window has p50 %v, p99 %v, max %v and settled max %v", *first.Overall.P50, *first.Overall.P99, first.Overall.Max, first.Settled.Max)
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"1 errors, 1 budget refusals, 1 needless escalations", "p50_ms=52.0 p99_ms=miss max_ms=2000.0 misses=3"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, text.String())
		}
	}
}
