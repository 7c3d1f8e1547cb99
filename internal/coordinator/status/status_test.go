package status

import (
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
		Stores:       []client.NodeStatus{{Name: "store-0", Region: "south", Reachable: true}, {Name: "store-1"}},
		Coordinators: []client.NodeStatus{{Name: "north-c0", Reachable: true}},
		Sites: []client.SiteStatus{
			{Name: "st-mary", Region: "north", EvidenceVersion: 4, ImportedAt: importedAt, Online: true, RoundTripMS: 20, HeardLastHour: new(0.995), Budget: client.BudgetLow},
			{Name: "st-paul", Region: "north", EvidenceVersion: 2, ImportedAt: importedAt, Online: true, Paused: true},
			{Name: "st-luke", Region: "north", EvidenceVersion: 1, ImportedAt: importedAt, HeardLastWeek: new(0.5), LastSeenAt: importedAt},
		},
	}
	AssessView(view)
	rows := AddReadiness(t.Context(), ListRows(view), []Node{
		{Name: "north-c0", Region: "north", AdminURL: server.URL + "/broken"},
		{Name: "st-luke", Region: "north", AdminURL: server.URL + "/ready"},
		{Name: "st-anne", Role: "site", Region: "south", AdminURL: server.URL + "/paused"},
	})
	var output strings.Builder
	if err := WriteTable(&output, rows, []client.LinkStatus{{From: "north-c0", To: "store-0", RoundTripMS: 310}}); err != nil {
		t.Fatal(err)
	}
	const expected = `NAME      ROLE         REGION  EVIDENCE VERSION  IMPORTED    ROUND TRIP  HEARD 1H  HEARD 7D  LAST SEEN             BUDGET  HEALTH
store-0   store        south   -                 -           -           -         -         -                     -       ok
store-1   store        -       -                 -           -           -         -         -                     -       unreachable
north-c0  coordinator  north   -                 -           -           -         -         -                     -       not responding
st-paul   site         north   2                 2026-03-04  -           -         -         now                   -       paused
st-luke   site         north   1                 2026-03-04  -           -         50.0%     2026-03-04T05:00:00Z  -       offline
st-mary   site         north   4                 2026-03-04  20 ms       99.5%     -         now                   low     budget low
st-anne   site         south   -                 -           -           -         -         -                     -       not ready: the site is paused

SLOW LINK FROM  TO       ROUND TRIP
north-c0        store-0  310 ms

Healthy: 1 of 2 store nodes, 0 of 1 coordinators, 1 of 4 sites
`
	if output.String() != expected || CountProblems(rows) != 5 {
		t.Errorf("%d problems in:\n%s", CountProblems(rows), output.String())
	}
}
