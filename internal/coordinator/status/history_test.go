package status

import (
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// describeHistories fills sites as the coordinator of own does, when the others have the same roster.
func describeHistories(sites []client.SiteStatus, now time.Time, own *History, others ...*History) {
	var names []string
	for _, site := range sites {
		names = append(names, site.Name)
	}
	results := probe.Results{Coordinators: map[string]probe.Report{}}
	for index, other := range others {
		results.Coordinators[fmt.Sprint(index)] = probe.Report{Status: probe.StatusReport{History: other.NewReport(names, digestNames(names), now)}}
	}
	(&Monitor{History: own}).sumHistories(names, results, now).describeSites(sites, now)
}

func TestOnlyASiteThatMissesEveryAnswerIsLate(t *testing.T) {
	var history History
	now := time.Unix(1e9, 0)
	for index := range 30 {
		sites := []evidence.SiteResult{{Name: "late"}, {Name: "heard once"}}
		if index == 20 {
			sites[1].State = evidence.Abstained
		}
		now = now.Add(time.Second)
		history.RecordAnswer(sites, nil, now)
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
			history.RecordAnswer([]evidence.SiteResult{site}, nil, now)
		}
		history.MarkLateSites(view, now)
		describeHistories(view, now, &history)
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
	stopped.RecordAnswer(heard, nil, start)
	stopped.RecordView([]client.SiteStatus{{Name: "a", Online: true, DiskFailing: true}, {Name: "enrolled later"}}, start)
	stopped.RecordAnswer(heard, nil, start)
	stopped.RecordAnswer([]evidence.SiteResult{{Name: "a"}}, nil, start)
	restarted.RecordView([]client.SiteStatus{{Name: "enrolled later"}}, start)
	require.NoError(t, restarted.mergeRecords(stopped.encodeRecords(start)))
	other.RecordAnswer(heard, nil, start.Add(2*time.Hour))
	for _, expected := range []struct {
		delay                time.Duration
		hourShare, weekShare string
	}{{2 * time.Hour, "100.0%", "50.0%"}, {6 * day, "-", "50.0%"}, {8 * day, "-", "-"}} {
		view := []client.SiteStatus{{Name: "a"}}
		if expected.delay > week { // A coordinator without answers sends no history.
			describeHistories(view, start.Add(expected.delay), &restarted, &other)
		} else {
			describeHistories(view, start.Add(expected.delay), &other, &restarted)
		}
		hourShare, weekShare := formatPercent(view[0].HeardLastHour), formatPercent(view[0].HeardLastWeek)
		if hourShare != expected.hourShare || weekShare != expected.weekShare || !view[0].LastSeenAt.Equal(start) {
			t.Errorf("shares %s and %s, last seen %v; expected %+v and %v", hourShare, weekShare, view[0].LastSeenAt, expected, start)
		}
	}
}

func TestHistoryOfFormat1IsRead(t *testing.T) {
	// {"Version": 1, "Sites": {"a": {"Hour": {999999900: [4, 1]}, "Week": {999999900: [8, 6]}, "LastSeenAt": 1000000000}}}
	stored := require.Value(hex.DecodeString("a26756657273696f6e01655369746573a16161a364486f7572a11a3b9ac99c820401645765656ba11a3b9ac99c820806" +
		"6a4c6173745365656e41741a3b9aca00"))
	var history History
	require.NoError(t, history.mergeRecords(stored))
	now, view := time.Unix(1e9, 0), []client.SiteStatus{{Name: "a"}}
	describeHistories(view, now, &history)
	if *view[0].HeardLastHour != 0.25 || *view[0].HeardLastWeek != 0.75 || !view[0].LastSeenAt.Equal(now) {
		t.Errorf("got %+v", view[0])
	}
}

func TestReportOfAnotherRosterIsMatchedByName(t *testing.T) {
	var other History
	now, ownNames := time.Unix(1e9, 0), []string{"b", "c"}
	other.RecordAnswer([]evidence.SiteResult{{Name: "a"}, {Name: "b", Reply: evidence.Reply{State: evidence.Abstained}}}, nil, now)
	sum := newSummary(len(ownNames))
	require.NoError(t, sum.addReport(other.NewReport([]string{"a", "b"}, digestNames(ownNames), now), map[string]int{"b": 0, "c": 1}))
	if expected := []tally{{answerCount: 1}, {}}; !slices.Equal(sum.tallies[periodWeek], expected) {
		t.Errorf("got %+v, expected %+v", sum.tallies[periodWeek], expected)
	}
}

func TestEscalationsCountAgainstTheSitesThatCouldHaveAddedCoverage(t *testing.T) {
	var history History
	now := time.Unix(1e9, 0)
	sites := []evidence.SiteResult{
		{Name: "offline holder", Bound: 20}, {Name: "offline without matches"},
		{Name: "paused holder", Bound: 20, Reply: evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonPaused}},
		{Name: "duplicate", Bound: 20, Reply: evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonDuplicate}},
		{Name: "included", Bound: 20, Reply: evidence.Reply{State: evidence.Included}},
	}
	for _, reasons := range [][]string{nil, {answer.ReasonEvidenceCoverage}, {answer.ReasonSiteCoverage}} {
		history.RecordAnswer(sites, reasons, now)
	}
	for name, expectedCount := range map[string]uint64{"offline holder": 2, "offline without matches": 1, "paused holder": 2, "duplicate": 0, "included": 0} {
		view := []client.SiteStatus{{Name: name}}
		if describeHistories(view, now, &History{}, &history); *view[0].EscalationsLastWeek != expectedCount || *view[0].EscalationsLastHour != expectedCount {
			t.Errorf("%s: %d escalations, expected %d", name, *view[0].EscalationsLastWeek, expectedCount)
		}
	}
}

// newBusyHistory returns a week of 1,000 answers a second, of which each site has missed 1%.
func newBusyHistory(siteCount int, now time.Time) (history *History, names []string) {
	history = &History{}
	for index := range siteCount {
		names = append(names, fmt.Sprintf("university-hospital-%05d", index))
		history.mergeLastSeen(names[index], now.Unix())
	}
	for periodIndex, period := range periods {
		length := period / intervalCount
		for age := time.Duration(0); age < period; age += length {
			answerCount := uint64(length.Milliseconds())
			for index := range siteCount {
				history.addTally(periodIndex, now.Add(-age).Unix(), index, tally{answerCount, answerCount / 100, uint64(index % 10)})
			}
		}
	}
	return history, names
}

func TestHistoryOfTenThousandSitesFitsItsRegister(t *testing.T) {
	now := time.Unix(1e9, 0)
	history, names := newBusyHistory(10_000, now)
	if size := len(history.encodeRecords(now)); size > protocol.MaxRegisterBytes*3/4 {
		t.Errorf("the history takes %d of the register's %d bytes", size, protocol.MaxRegisterBytes)
	}
	if size := len(wire.Marshal(history.NewReport(names, digestNames(names), now))); size > 12*len(names) {
		t.Errorf("a report takes %d bytes for %d sites", size, len(names))
	}
}

func BenchmarkHistory(b *testing.B) {
	now := time.Unix(1e9, 0)
	for _, siteCount := range []int{2000, 7000} {
		history, names := newBusyHistory(siteCount, now)
		stored, report := history.encodeRecords(now), wire.Marshal(history.NewReport(names, digestNames(names), now))
		sum := newSummary(siteCount)
		for name, step := range map[string]func(){
			"copy":   func() { history.copyRecords(now) },
			"encode": func() { history.encodeRecords(now) },
			"report": func() { wire.Marshal(history.NewReport(names, digestNames(names), now)) },
			"sum": func() {
				var decoded probe.HistoryReport
				require.NoError(b, errors.Join(wire.Unmarshal(report, &decoded), sum.addReport(&decoded, nil)))
			},
		} {
			b.Run(fmt.Sprintf("%s/sites=%d", name, siteCount), func(b *testing.B) {
				for b.Loop() {
					step()
				}
				b.ReportMetric(float64(len(stored)), "register-bytes")
				b.ReportMetric(float64(len(report)), "report-bytes")
			})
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
		history.RecordAnswer(sites, nil, time.Now())
	}
}

func TestSiteThatNeedsAnImportIsNotHeard(t *testing.T) {
	var history History
	now, view := time.Unix(1e9, 0), []client.SiteStatus{{Name: "a", Online: true, NeedsImport: true}}
	history.RecordView(view, now)
	history.RecordAnswer([]evidence.SiteResult{{Name: "a", Reply: evidence.Reply{Reason: evidence.ReasonUnavailable}}}, nil, now)
	if pending := history.records[0].pending; pending != (tally{answerCount: 1, unheardCount: 1}) || describeSiteProblem(view[0]) != "needs import" {
		t.Errorf("got %+v and the problem %q, expected one answer without the site, which needs an import", pending, describeSiteProblem(view[0]))
	}
}
