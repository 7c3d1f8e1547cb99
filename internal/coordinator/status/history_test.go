package status

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyASiteThatMissesEveryAnswerIsLate(t *testing.T) {
	var history History
	now := time.Unix(1e9, 0)
	for index := range 30 {
		sites := []evidence.SiteResult{{Name: "late"}, {Name: "heard once"}}
		if index == 20 {
			sites[1].State = evidence.Abstained
		}
		now = now.Add(time.Second)
		history.RecordAnswer(sites, now)
	}
	for delay, expectedName := range map[time.Duration]string{0: "late", lateExpiry: ""} {
		view := client.NetworkStatus{Sites: []client.SiteStatus{{Name: "late"}, {Name: "heard once"}}}
		history.MarkLateSites(view.Sites, now.Add(delay))
		for _, site := range view.Sites {
			if site.Late != (site.Name == expectedName) {
				t.Errorf("%v after the last answer, Late of %q is %t", delay, site.Name, site.Late)
			}
		}
	}
}

func TestHistoryDoesNotDependOnWhoHoldsTheProfile(t *testing.T) {
	observe := func(site evidence.SiteResult) []client.SiteStatus {
		var history History
		now, view := time.Unix(1e9, 0), []client.SiteStatus{{}}
		for range 30 {
			now = now.Add(time.Second)
			history.RecordAnswer([]evidence.SiteResult{site}, now)
		}
		history.MarkLateSites(view, now)
		addSiteMeasurements(view, map[string]probe.Report{"c0": {History: history.Summarize(now)}}, now)
		return view
	}
	abstention := evidence.SiteResult{Reply: evidence.Reply{State: evidence.Abstained}}
	for name, holderAndOther := range map[string][2]evidence.SiteResult{
		"packet":      {{Reply: evidence.Reply{State: evidence.Included}}, abstention},
		"over budget": {{Reply: evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted}, Bound: 8}, abstention},
		"unavailable": {{Reply: evidence.Reply{Reason: evidence.ReasonUnavailable}, Bound: 8}, abstention},
		"late":        {{Reply: evidence.Reply{Reason: evidence.ReasonLate}, Bound: 8}, {Reply: evidence.Reply{Reason: evidence.ReasonLate}}},
	} {
		if holder, other := observe(holderAndOther[0]), observe(holderAndOther[1]); !reflect.DeepEqual(holder, other) {
			t.Errorf("%s: a holder has the status %+v, and another site %+v", name, holder, other)
		}
	}
}

func TestSharesSpanCoordinatorsAndRestartsAndExpire(t *testing.T) {
	var stopped, restarted, other History
	start := time.Unix(1e9, 0)
	heard := []evidence.SiteResult{{Name: "a", Reply: evidence.Reply{State: evidence.Abstained}}}
	stopped.RecordAnswer(heard, start)
	stopped.RecordView([]client.SiteStatus{{Name: "a", Online: true, DiskFailing: true}}, start)
	stopped.RecordAnswer(heard, start)
	stopped.RecordAnswer([]evidence.SiteResult{{Name: "a"}}, start)
	require.NoError(t, restarted.mergeRecords(stopped.encodeRecords(start)))
	other.RecordAnswer(heard, start.Add(2*time.Hour))
	for _, expected := range []struct {
		delay                time.Duration
		hourShare, weekShare string
	}{{2 * time.Hour, "100.0%", "50.0%"}, {6 * 24 * time.Hour, "-", "50.0%"}, {8 * 24 * time.Hour, "-", "-"}} {
		now, view := start.Add(expected.delay), []client.SiteStatus{{Name: "a"}}
		addSiteMeasurements(view, map[string]probe.Report{"c0": {History: restarted.Summarize(now)}, "c1": {History: other.Summarize(now)}}, now)
		hourShare, weekShare := formatPercent(view[0].HeardLastHour), formatPercent(view[0].HeardLastWeek)
		if hourShare != expected.hourShare || weekShare != expected.weekShare || !view[0].LastSeenAt.Equal(start) {
			t.Errorf("shares %s and %s, last seen %v; expected %+v and %v", hourShare, weekShare, view[0].LastSeenAt, expected, start)
		}
	}
}

func BenchmarkRecordAnswer(b *testing.B) {
	var history History
	sites := make([]evidence.SiteResult, 400)
	for index := range sites {
		sites[index] = evidence.SiteResult{Name: fmt.Sprint("site-", index), Reply: evidence.Reply{State: evidence.Abstained}}
	}
	for b.Loop() {
		history.RecordAnswer(sites, time.Now())
	}
}

func TestSiteThatNeedsAnImportIsNotHeard(t *testing.T) {
	var history History
	now, view := time.Unix(1e9, 0), []client.SiteStatus{{Name: "a", Online: true, NeedsImport: true}}
	history.RecordView(view, now)
	history.RecordAnswer([]evidence.SiteResult{{Name: "a", Reply: evidence.Reply{Reason: evidence.ReasonUnavailable}}}, now)
	if tally := history.getRecord("a").pending; tally.AnswerCount != 1 || tally.HeardCount != 0 || describeSiteProblem(view[0]) != "needs import" {
		t.Errorf("got %+v and the problem %q, expected one answer without the site, which needs an import", tally, describeSiteProblem(view[0]))
	}
}
