package status

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
)

func TestTableCombinesTheCoordinatorsViewWithReadiness(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/paused/readyz":
			http.Error(response, "the site is paused", http.StatusServiceUnavailable)
		case "/broken/readyz":
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	importedAt := time.Date(2026, time.March, 4, 5, 0, 0, 0, time.UTC)
	view := &client.NetworkStatus{
		Stores:       []client.NodeStatus{{Name: "store-0", Region: "south", Reachable: true, DiskFreeMiB: 9000}, {Name: "store-1"}},
		Coordinators: []client.NodeStatus{{Name: "north-c0", Reachable: true}},
		Sites: []client.SiteStatus{
			{Name: "st-mary", Region: "north", EvidenceVersion: 4, ImportedAt: importedAt, Online: true, RoundTripMS: 20, HeardLastHour: new(0.995), Budget: client.BudgetLow,
				Release: "v1.2", LastBackupAt: importedAt.Add(11 * day)},
			{Name: "st-paul", Region: "north", EvidenceVersion: 2, ImportedAt: importedAt, Online: true, Paused: true, Release: "v1.1"},
			{Name: "st-luke", Region: "north", EvidenceVersion: 1, ImportedAt: importedAt, HeardLastWeek: new(0.5), LastSeenAt: importedAt, EscalationsLastWeek: new(uint64(31))},
		},
	}
	now := importedAt.Add(12 * day)
	AssessView(view, now)
	rows := AddReadiness(t.Context(), ListRows(view), []Node{
		{Name: "north-c0", Region: "north", AdminURL: server.URL + "/broken"},
		{Name: "st-luke", Region: "north", AdminURL: server.URL + "/ready"},
		{Name: "st-anne", Role: "site", Region: "south", AdminURL: server.URL + "/paused"},
	})
	var output strings.Builder
	if err := WriteTable(&output, rows, []client.LinkStatus{{From: "north-c0", To: "store-0", RoundTripMS: 310}}, now); err != nil {
		t.Fatal(err)
	}
	const expected = `NAME      ROLE         REGION  EVIDENCE VERSION  IMPORTED    ROUND TRIP  HEARD 1H  HEARD 7D  LAST SEEN             BUDGET  ESCALATIONS 7D  EVIDENCE AGE  BACKUP AGE  RELEASE  HEALTH
store-0   store        south   -                 -           -           -         -         -                     -       -               -             never       -        ok
store-1   store        -       -                 -           -           -         -         -                     -       -               -             -           -        unreachable
north-c0  coordinator  north   -                 -           -           -         -         -                     -       -               -             -           -        not responding
st-paul   site         north   2                 2026-03-04  -           -         -         now                   -       -               12d           never       v1.1     paused; backup old
st-luke   site         north   1                 2026-03-04  -           -         50.0%     2026-03-04T05:00:00Z  -       31              12d           -           -        offline
st-mary   site         north   4                 2026-03-04  20 ms       99.5%     -         now                   low     -               12d           24h         v1.2     budget low
st-anne   site         south   -                 -           -           -         -         -                     -       -               -             -           -        not ready: the site is paused

SLOW LINK FROM  TO       ROUND TRIP
north-c0        store-0  310 ms

Healthy: 1 of 2 store nodes, 0 of 1 coordinators, 1 of 4 sites
`
	if output.String() != expected || CountProblems(rows) != 5 {
		t.Errorf("%d problems in:\n%s", CountProblems(rows), output.String())
	}
}

func TestUpkeepWarnings(t *testing.T) {
	now := time.Unix(1e9, 0)
	subtractDays := func(dayCount int) time.Time { return now.Add(-time.Duration(dayCount) * day) }
	for name, test := range map[string]struct {
		site            client.SiteStatus
		expectedWarning string
	}{
		"current":                 {client.SiteStatus{Release: "v1", ImportedAt: subtractDays(40), LastBackupAt: subtractDays(40)}, ""},
		"just imported":           {client.SiteStatus{Release: "v1", ImportedAt: now.Add(-time.Hour)}, ""},
		"without a report":        {client.SiteStatus{ImportedAt: subtractDays(2)}, ""},
		"never backed up":         {client.SiteStatus{Release: "v1", ImportedAt: subtractDays(2)}, "backup old"},
		"backed up before import": {client.SiteStatus{Release: "v1", ImportedAt: subtractDays(2), LastBackupAt: subtractDays(3)}, "backup old"},
		"not refreshed":           {client.SiteStatus{ImportedAt: subtractDays(46), LastBackupAt: now}, "evidence old"},
		"failed refresh":          {client.SiteStatus{ImportedAt: subtractDays(46), RefreshFailed: true}, "refresh failed"},
	} {
		test.site.Online, test.site.EvidenceVersion = true, 1
		if warning := cmp.Or(listSiteWarnings(test.site, nil, now)...); warning != test.expectedWarning {
			t.Errorf("%s: the warning is %q, expected %q", name, warning, test.expectedWarning)
		}
	}
	for dayCount, expectedWarning := range map[int]string{1: "", 2: "backup old"} {
		if _, warnings := listNodeConditions(client.NodeStatus{Reachable: true, LastBackupAt: subtractDays(dayCount)}, now); cmp.Or(warnings...) != expectedWarning {
			t.Errorf("a store backup of %d days has the warning %q, expected %q", dayCount, warnings, expectedWarning)
		}
	}
}
