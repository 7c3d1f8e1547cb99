package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/coordinator/readlog"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSavedAnswerIsReturnedByteForByte(t *testing.T) {
	f := newFixture(t, config.Network{})
	submitted := f.expect(200, f.clinician, postQuery, formatQuery("q:1", "p.(Val600Glu)"), `"variant":"V600E"`, `"status":"suggestion"`)
	record := f.backend.records["q:1"]
	for index, body := range []*bytes.Buffer{
		submitted.Body,
		f.expect(200, f.colleague, postQuery, formatQuery("q:1", "v600e")).Body,
		f.expect(200, f.colleague, "GET /v1/queries/q:1", "").Body,
		f.expect(200, f.auditor, "GET /v1/queries/q%3A1", "").Body,
	} {
		if !bytes.Equal(body.Bytes(), record.AnswerJSON()) {
			t.Errorf("response %d is %s", index, body)
		}
	}
	if body := f.expect(200, f.auditor, "GET /v1/queries/q:1/packets", "").Body; !bytes.Equal(body.Bytes(), record.PacketsJSON()) {
		t.Errorf("packets are %s", body)
	}
	f.expect(200, f.auditor, "POST /v1/queries/q:1/verification", "", `"verified":true`)
	record.Inputs.Sites[5].Packet.ReleaseID[0]++
	f.expect(200, f.auditor, "POST /v1/queries/q:1/verification", "", `"verified":false`)
}

func TestDefaultsAndTimeoutReachBackend(t *testing.T) { synctest.Test(t, checkDefaultsAndTimeout) }

func checkDefaultsAndTimeout(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.gateway, postQuery, `{"profile": {"cancer_type": "luad", "stage": 4, "line": "2L"}}`)
	f.expect(200, f.gateway, postQuery, `{"timeout_ms": 1500, "profile": {"biomarkers": [{"gene": "cataloged1"}], "stage": null}}`)
	// A repeated member must not carry a value past validation.
	f.expect(200, f.gateway, postQuery, `{"query_id": "a/b", "query_id": null, "timeout_ms": 9999, "timeout_ms": null, "profile": {"cancer_type": "GB"}}`)
	var actual []string
	for _, query := range f.backend.scattered {
		actual = append(actual, fmt.Sprint(query.ID[:2], " ", query.Profile.Key(), " ", query.Timeout))
	}
	if expected := []string{"q- LUAD||IV|2 2.9s", "q- |CATALOGED1|| 1.45s", "q- GB||| 2.9s"}; !slices.Equal(actual, expected) {
		t.Errorf("queries are %q, expected %q", actual, expected)
	}
}

func TestAccessRules(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.clinician, postQuery, formatQuery("q", "V600E"))
	f.expect(409, f.clinician, postQuery, formatQuery("q", "V600K"), "different profile")
	f.expect(409, f.clinician, postQuery, strings.Replace(formatQuery("q", "V600E"), "]", `], "prior_therapies": ["taxane"]`, 1), "different profile")
	for _, variant := range []string{"V600E", "V600K"} { // the response must not tell whether the profile was guessed
		f.expect(409, f.outsider, postQuery, formatQuery("q", variant), "another hospital")
	}
	f.expect(403, f.outsider, "GET /v1/queries/q", "")
	f.expect(403, f.auditor, postQuery, formatQuery("other", "V600E"), "clinician role")
	f.expect(403, f.clinician, "GET /v1/queries/q/packets", "", "auditor role")
	f.expect(403, f.clinician, "POST /v1/queries/q/verification", "")
	f.expect(404, f.clinician, "GET /v1/queries/absent", "", "query_id")
	f.expect(404, f.clinician, "GET /v1/absent", "", "unknown path")
	f.expect(405, f.clinician, "DELETE /v1/queries/q", "")
	for _, route := range []string{
		postQuery, "GET /v1/queries/q", "GET /v1/queries/q/packets", "POST /v1/queries/q/verification",
		"GET /v1/status", "GET /v1/session", "POST /v1/interpretations", "GET /v1/vocabulary/genes",
	} {
		for _, token := range []string{"", "wrong", f.clinician + "A"} {
			if response := f.expect(401, token, route, "{", "Authorization"); response.Header().Get("WWW-Authenticate") == "" {
				t.Errorf("%s: WWW-Authenticate is absent", route)
			}
		}
	}
}

func TestInvalidRequestNamesField(t *testing.T) {
	f := newFixture(t, config.Network{})
	const valid = `"profile": {"cancer_type": "LUAD"}`
	for body, expected := range map[string]string{
		`{}`:                                   "profile",
		`{"profile": {}}`:                      `"field":"profile.cancer_type"`,
		`{"profile": {"cancer_type": "LAUD"}}`: `"suggestions":["LUAD"`,
		`{"profile": {"cancer_type": "<b>"}}`:  `"field":"profile.cancer_type"`,
		`{"profile": {"cancer_type": "LUAD", "age": 4}}`:       `"field":"profile.age"`,
		`{"profile": {"cancer_type": "LUAD", "line": 0}}`:      `"field":"profile.line"`,
		`{"profile": {"cancer_type": "LUAD", "line": -1}}`:     `"field":"profile.line"`,
		`{"profile": {"biomarkers": [{"gene": "EGRF"}]}}`:      `"field":"profile.biomarkers[0].gene"`,
		`{"profile": {"biomarkers": "EGFR"}}`:                  `"field":"profile.biomarkers"`,
		`{"query_id": "", ` + valid + `}`:                      `"field":"query_id"`,
		`{"query_id": "a/b", ` + valid + `}`:                   `"field":"query_id"`,
		`{"timeout_ms": 3001, ` + valid + `}`:                  `"field":"timeout_ms"`,
		`{"timeout_ms": 0, ` + valid + `}`:                     `"field":"timeout_ms"`,
		`{"timeout_ms": 1, "TIMEOUT_MS": 9999, ` + valid + `}`: `"field":"TIMEOUT_MS"`,
		formatQuery(strings.Repeat("a", 129), "V600E"):         `"field":"query_id"`,
	} {
		f.expect(422, f.clinician, postQuery, body, expected)
	}
	for _, body := range []string{"", "{", "{} {}", strings.Repeat("[", 20000)} {
		f.expect(400, f.clinician, postQuery, body, "body")
	}
	f.expect(413, f.clinician, postQuery, strings.Repeat(" ", maxBodyBytes+1), fmt.Sprint(maxBodyBytes))
	if len(f.backend.scattered) != 0 {
		t.Errorf("invalid queries reached the sites: %v", f.backend.scattered)
	}
}

func TestBackendFailureIsNeverNotFound(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.backend.failure = fmt.Errorf("%w: no quorum", backend.ErrUnavailable)
	for _, route := range []string{postQuery, "GET /v1/queries/q"} {
		if response := f.expect(503, f.clinician, route, formatQuery("q", "V600E"), "no quorum"); response.Header().Get("Retry-After") != "1" {
			t.Errorf("%s: Retry-After is %q", route, response.Header().Get("Retry-After"))
		}
	}
	f.backend.failure = errors.New("corrupt record")
	f.expect(500, f.clinician, "GET /v1/queries/q", "", "internal error")
}

func TestFullCoordinatorRefusesBeforeItReadsTheRequest(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.backend.capacityErr = fmt.Errorf("%w: window is full", backend.ErrOverloaded)
	if response := f.expect(503, f.clinician, postQuery, "not JSON", "window is full"); response.Header().Get("Retry-After") != "1" || response.Header().Get(client.OverloadHeader) == "" {
		t.Errorf("the headers are %v", response.Header())
	}
	f.expect(200, f.clinician, "GET /v1/status", "")
}

func TestEnumerationStopsAtRequesterLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{})
		enumerate := func(token, idPrefix string) (scatteredCount int) {
			f.backend.scattered = nil
			for codon := 1; codon <= 2*quota.DefaultProfilesPerDay; codon++ {
				f.send(token, postQuery, formatQuery(fmt.Sprint(idPrefix, codon), fmt.Sprintf("A%dV", codon)))
			}
			return len(f.backend.scattered)
		}
		if count := enumerate(f.clinician, "a"); count != quota.DefaultProfilesPerDay {
			t.Errorf("%d profiles reached the sites, expected %d", count, quota.DefaultProfilesPerDay)
		}
		if response := f.expect(429, f.clinician, postQuery, formatQuery("new", "V600E"), "150 distinct profiles"); response.Header().Get("Retry-After") != "86400" {
			t.Errorf("Retry-After is %q", response.Header().Get("Retry-After"))
		}
		f.expect(200, f.clinician, postQuery, formatQuery("respelled", "p.Ala1Val"))
		f.expect(200, f.colleague, postQuery, formatQuery("saved", "V600E"))
		f.expect(200, f.clinician, postQuery, formatQuery("saved", "V600E"))
		if count := enumerate(f.gateway, "g"); count != 2*quota.DefaultProfilesPerDay {
			t.Errorf("only %d profiles of an unlimited token reached the sites", count)
		}
		time.Sleep(24 * time.Hour)
		f.expect(200, f.clinician, postQuery, formatQuery("new", "V600E"))

		f.backend.scattered = nil
		f.store.SetFailure(errors.New("no quorum"))
		f.expect(503, f.colleague, postQuery, formatQuery("uncounted", "V600K"), "profile count")
		if len(f.backend.scattered) != 0 {
			t.Error("a profile that was not counted reached the sites")
		}
	})
}

func TestSignedInRequesterNeedsNoStoreAndEndpointsCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{RequesterLimits: config.RequesterLimits{ProfilesPerDay: 2}})
		synctest.Wait() // for the first read of the token registry
		for range f.handlers {
			f.expect(200, f.clinician, "GET /v1/session", "")
		}
		f.store.SetFailure(errors.New("no quorum"))
		for _, endpoint := range profile.Endpoints {
			f.expect(200, f.clinician, postQuery, fmt.Sprintf(`{"profile":{"cancer_type":"LUAD","endpoint":%q}}`, endpoint))
		}
		synctest.Wait()
		f.store.SetFailure(nil)
		f.expect(200, f.clinician, postQuery, formatQuery("second", "V600E"))
		f.expect(429, f.clinician, postQuery, formatQuery("third", "V600K"))
	})
}

// stalledStore answers no read of a register, as a store that has just lost its quorum.
type stalledStore struct{ kv.Client }

func (stalledStore) ReadRegister(ctx context.Context, _ string) (kv.Register, error) {
	<-ctx.Done()
	return kv.Register{}, ctx.Err()
}

func TestAuditorReadBehindStalledBatchTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{})
		f.expect(200, f.clinician, postQuery, formatQuery("q", "V600E"))
		handler := require.Value(NewHandler(t.Context(), Options{
			Name: "stalled", Backend: f.backend, GetDefinitions: getDefaultDefinitions, Store: stalledStore{f.store},
			Network: &config.Network{}, Logger: slog.New(slog.DiscardHandler),
		}))
		f.handlers = [2]http.Handler{handler, handler}
		go f.send(f.auditor, "GET /v1/queries/q", "")
		synctest.Wait()
		time.Sleep(time.Second)
		synctest.Wait()
		startedAt := time.Now()
		f.expect(503, f.auditor, "GET /v1/queries/q/packets", "", "log the auditor's read")
		if elapsed := time.Since(startedAt); elapsed > client.MaxTimeout {
			t.Errorf("the read took %v, expected at most %v", elapsed, client.MaxTimeout)
		}
		time.Sleep(time.Minute) // The second batch must end before the test does.
	})
}

func TestAuditorReadsNothingUnlogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{})
		f.expect(200, f.clinician, postQuery, formatQuery("q", "V600E"))
		f.expect(200, f.clinician, "GET /v1/queries/q", "")
		routes := []string{"GET /v1/queries/q", "GET /v1/queries/q/packets", "POST /v1/queries/q/verification"}
		for _, route := range routes {
			f.expect(200, f.auditor, route, "")
		}
		var actual []string
		err := readlog.Export(t.Context(), f.store, func(read readlog.Read) error {
			actual = append(actual, fmt.Sprintln(read.Auditor, read.QueryID, read.Document, read.Time.Equal(time.Now())))
			return nil
		})
		slices.Sort(actual)
		if expected := "west/c q answer true\nwest/c q packets true\nwest/c q verification true\n"; err != nil || strings.Join(actual, "") != expected {
			t.Errorf("log is %q, %v", actual, err)
		}
		f.store.SetFailure(errors.New("no quorum"))
		for _, route := range routes {
			f.expect(503, f.auditor, route, "", "log the auditor's read")
		}
	})
}

func FuzzSubmitQuery(fuzz *testing.F) {
	fuzz.Add(formatQuery("q", "V600E"))
	fuzz.Add(`{"timeout_ms": 5, "profile": {"stage": 4, "line": "2", "cancer_type": "GB", "context": [{"gene": "ER-"}], "prior_therapies": ["taxane"]}}`)
	fuzz.Add(`{"timeout_ms": 1, "profile": {"cancer_type": "metastatic lung adenocarcinoma", "prior_therapies": ["carboplatin + pemetrexed"]}}`)
	f := newFixture(fuzz, config.Network{})
	fuzz.Fuzz(func(t *testing.T, body string) {
		clear(f.backend.records)
		f.backend.scattered = nil
		if response := f.send(f.gateway, postQuery, body); response.Code >= http.StatusInternalServerError {
			t.Fatalf("response is %d %s", response.Code, response.Body)
		}
		for _, query := range f.backend.scattered {
			if query.ID == "" || len(query.ID) > 128 || strings.ContainsAny(query.ID, "/ \n") || query.Timeout <= 0 || query.Timeout > 3*time.Second {
				t.Fatalf("the backend received %+v", query)
			}
		}
	})
}

// BenchmarkSubmitQuery measures the handler alone: the backend returns a saved record.
func BenchmarkSubmitQuery(b *testing.B) {
	f := newFixture(b, config.Network{})
	body := formatQuery("q", "V600E")
	for b.Loop() {
		if response := f.send(f.clinician, postQuery, body); response.Code != http.StatusOK {
			b.Fatal(response.Body)
		}
	}
}

func TestDotIDsCanBeRead(t *testing.T) {
	f := newFixture(t, config.Network{})
	for _, queryID := range []string{".", ".."} {
		saved := f.expect(200, f.colleague, postQuery, formatQuery(queryID, "V600E")).Body.String()
		f.expect(200, f.colleague, "GET /v1/queries/"+queryID, "", saved)
		f.expect(200, f.auditor, "GET /v1/queries/"+queryID+"/packets", "")
	}
}

func TestIncompleteBodyIsBadRequest(t *testing.T) {
	f := newFixture(t, config.Network{})
	for _, cause := range []error{io.ErrUnexpectedEOF, os.ErrDeadlineExceeded} {
		request, response := httptest.NewRequest(http.MethodPost, "/v1/queries", iotest.ErrReader(cause)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+f.colleague)
		f.handlers[0].ServeHTTP(response, request)
		if response.Code != http.StatusBadRequest {
			t.Errorf("%v: response is %d %s; expected 400", cause, response.Code, response.Body)
		}
	}
}

func TestUnlistedGeneIsRetriedWhileCatalogsAreNotLoaded(t *testing.T) {
	f := newFixture(t, config.Network{})
	const body = `{"profile": {"biomarkers": [{"gene": "UNLISTED1"}]}}`
	f.expect(http.StatusUnprocessableEntity, f.clinician, postQuery, body)
	f.backend.failure = backend.ErrUnavailable
	f.expect(http.StatusServiceUnavailable, f.clinician, postQuery, body)
	f.expect(http.StatusServiceUnavailable, f.clinician, "POST /v1/interpretations", body)
	f.expect(http.StatusOK, f.clinician, "POST /v1/interpretations", `{"profile": {"biomarkers": [{"gene": "EGFR"}]}}`)
}
