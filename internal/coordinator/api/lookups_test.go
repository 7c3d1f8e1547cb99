package api

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
)

func TestLookupsAskNoSiteAndEndWithTheRevocationDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{})
		synctest.Wait()
		f.store.SetFailure(errors.New("no quorum"))
		time.Sleep(auth.MaxRevocationDelay)
		f.expect(200, f.clinician, "POST /v1/interpretations",
			`{"profile": {"cancer_type": "luad", "biomarkers": [{"gene": "RET", "variant": "rearrangement"}], "stage": "IVB"}}`,
			`"description":"LUAD, RET:fusion, stage IV"`, "Lung Adenocarcinoma", "no_targeted_therapy", `"description":"NSCLC, RET:fusion, stage IV"`)
		f.expect(422, f.clinician, "POST /v1/interpretations", `{"profile": {"cancer_type": "LAUD"}}`, `"suggestions":["LUAD"`)
		f.expect(200, f.clinician, "GET /v1/vocabulary/genes?q=her2&limit=1", "", `{"terms":[{"value":"ERBB2","label":"HER2"}]}`)
		f.expect(200, f.clinician, "GET /v1/vocabulary/cancer_types?q=zzz", "", `{"terms":[]}`)
		f.expect(200, f.clinician, "GET /v1/vocabulary/variants?gene=EGFR&q=exon", "", "exon19del")
		f.expect(200, f.clinician, "GET /v1/vocabulary/therapies", "", "platinum")
		f.expect(422, f.clinician, "GET /v1/vocabulary/other", "", `"field":"kind"`)
		f.expect(200, f.auditor, "GET /v1/session", "", `"subject":"c","hospital":"west","role":"auditor"`)
		f.expect(200, f.clinician, "GET /v1/status", "", `"name":"s00"`)
		time.Sleep(time.Millisecond)
		for _, route := range []string{
			"GET /v1/queries/q", "GET /v1/status", "GET /v1/session", "GET /v1/failover", "GET /v1/vocabulary/genes",
			"POST /v1/interpretations", "POST /v1/interpretations/findings", "POST /v1/interpretations/rows",
		} {
			f.expect(503, f.clinician, route, "{}", "token registry")
		}
		if len(f.backend.scattered) != 0 {
			t.Errorf("a lookup reached the sites: %v", f.backend.scattered)
		}
	})
}

// The documents are rendered apart from the types that describe them, so this test keeps the two in step.
func TestDocumentsMatchOpenAPISchemas(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, "", "GET /openapi.json", "", `"submitQuery"`, `"#/components/schemas/Answer"`, `"tied_with_leader"`, `"application/problem+json"`)
	const body = `{"query_id": "q", "profile": {"cancer_type": "LUAD", "biomarkers": [{"gene": "RET"}], "stage": "I", "line": 1,
		"context": [{"gene": "ALK", "variant": "fusion"}], "prior_therapies": ["taxane"]}}`
	checkSchema[client.Answer](t, f.expect(200, f.clinician, postQuery, body, "unranked").Body.Bytes())
	checkSchema[client.Packets](t, f.expect(200, f.auditor, "GET /v1/queries/q/packets", "").Body.Bytes())
}

func checkSchema[T any](t *testing.T, document []byte) {
	t.Helper()
	var parsed any
	if err := json.Unmarshal(document, &parsed); err != nil {
		t.Fatal(err)
	}
	for _, err := range huma.NewModelValidator().Validate(reflect.TypeFor[T](), parsed) {
		t.Errorf("%T: %.200s", *new(T), err.Error())
	}
}

func TestOnlyAuditorsSeeTheEscalationsOfASite(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.auditor, "GET /v1/status", "", `"escalations_last_week":7`)
	if view := f.expect(200, f.clinician, "GET /v1/status", "").Body.String(); strings.Contains(view, "escalations") {
		t.Errorf("a clinician got %s", view)
	}
}
