package api

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/recent"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

const getRecent = "GET /v1/recent-answers"

func TestRecentTellsFurtherQueriesFromSimilarIDs(t *testing.T) {
	checkFurtherQueries(t, config.Network{}, 5*time.Second)
}

// No background writer runs, as after a crash, and another coordinator lists.
func TestSingleQueryIsListedByItsOwnWrite(t *testing.T) {
	checkFurtherQueries(t, config.Network{NetworkVersion: 3}, 0)
}

func checkFurtherQueries(t *testing.T, network config.Network, listingDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, network)
		synctest.Wait()
		f.expect(http.StatusOK, f.gateway, postQuery, formatQuery("q", "V600E"))
		f.expect(http.StatusOK, f.gateway, postQuery, strings.Replace(formatQuery("q:alive_12m", "V600E"), `"cancer_type"`, `"endpoint": "alive_12m", "cancer_type"`, 1))
		f.expect(http.StatusOK, f.gateway, postQuery, formatQuery("q:response", "V600K"))
		f.expect(http.StatusOK, f.gateway, postQuery, formatQuery("case-7:any_line", "V600K"))
		time.Sleep(listingDelay)
		if body := f.expect(http.StatusOK, f.gateway, getRecent, "", `"q"`, `"q:response"`, `"case-7:any_line"`).Body.String(); strings.Contains(body, "q:alive_12m") {
			t.Errorf("the list is %s, expected no further query of q", body)
		}
	})
}

// The clock of the bubble does not advance, so no background writer runs, and the other coordinator sees only the store.
func TestConsultationIsListedBeforeItsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{})
		synctest.Wait()
		f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E"))
		if body := f.expect(http.StatusOK, f.gateway, getRecent, "", `"q"`).Body.String(); strings.Count(body, `"query_id"`) != 1 {
			t.Errorf("the list is %s, expected only the exact query", body)
		}
	})
}

func TestSingleQueryDoesNotWaitForItsRecentEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{})
		synctest.Wait()
		f.expect(http.StatusOK, f.gateway, postQuery, formatQuery("q", "V600E"))
		if keys := require.Value(f.store.ListRegisters(t.Context(), "recent/")); len(keys) > 0 {
			t.Errorf("the registers %q were written before the response, expected none", keys)
		}
		time.Sleep(2 * time.Second)
		f.expect(http.StatusOK, f.gateway, getRecent, "", `"q"`)
	})
}

func TestRecentAfterRacingSubmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{NetworkVersion: 3})
		synctest.Wait()
		f.expect(http.StatusOK, f.clinician, postQuery, formatQuery("first", "V600E"))
		f.expect(http.StatusOK, f.colleague, postQuery, formatQuery("raced", "V600E"))
		f.backend.records["crashed"] = buildRecord(backend.Query{ID: "crashed", Principal: f.backend.scattered[0].Principal, Profile: f.backend.scattered[0].Profile})
		// Each submission that sends an accept leaves an index entry, also one that loses.
		for number, queryID := range append([]string{"crashed", "raced"}, slices.Repeat([]string{"first"}, recent.MaxEntryCount-1)...) {
			write := f.store.Begin(t.Context(), strconv.Itoa(number))
			write.SetIndexNames(recent.FormatIndexName("north/a", queryID, time.Now().Add(time.Duration(number)*time.Second)))
			require.Value(write.Commit(t.Context(), kv.Value{}))
		}
		if body := f.expect(http.StatusOK, f.clinician, getRecent, "").Body.String(); strings.Contains(body, `"raced"`) || !strings.Contains(body, `"crashed"`) {
			t.Errorf("the list is %s, expected first and crashed", body)
		}
	})
}

func TestRecentListsTheLevelThatTheConsultationShows(t *testing.T) {
	for name, test := range map[string]struct {
		classHospital, expected string
	}{
		"the consultation's answer by class": {"north", `"therapies":["platinum"`},
		"another hospital's query":           {"south", `"therapies":[]`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, config.Network{})
			query := backend.Query{ID: "q:c", Principal: auth.Principal{Subject: "d", Hospital: test.classHospital}, Profile: client.Profile{CancerType: "LUAD"}}
			f.backend.records["q:c"] = buildRecord(query)
			query.ID, query.Principal.Hospital, query.Profile.TherapyLevel = "q", "north", client.LevelRegimen
			inputs := &answer.Inputs{
				QueryID: query.ID, Hospital: "north", Requester: query.Principal.Requester(), Profile: query.Profile,
				Therapies: definition.DefaultDefinition().ListRows(query.Profile),
				Sites:     []evidence.SiteResult{{Name: "s00", Region: "r", Reply: evidence.Reply{State: evidence.Abstained}}},
			}
			f.backend.records["q"] = answer.NewRecord(inputs, answer.Decide(inputs), "complete")
			for _, handler := range f.handlers {
				handler.(*Handler).server.recent.AddQuery(query.Principal.Requester(), "q")
			}
			f.expect(http.StatusOK, f.gateway, getRecent, "", `"query_id":"q"`, test.expected)
		})
	}
}
