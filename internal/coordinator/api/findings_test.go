package api

import (
	"testing"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
)

func TestParseFindingsAccountsForEveryItem(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.clinician, "POST /v1/interpretations/findings", `{"text": "ALK positive; EGFR Q787Q; egrf L858R; CATALOGED1 amp"}`,
		`{"gene":"ALK","variant":"fusion","rank":0}`, `"gene":"CATALOGED1"`, `{"text":"EGFR Q787Q","reason":"synonymous"}`, `"suggestions":["EGFR L858R"`)
}

func TestRepeatedQueryMatchesAProfileSavedByVersion1(t *testing.T) {
	f := newFixture(t, config.Network{})
	saved := profile.Profile{Biomarkers: []profile.Biomarker{{Gene: "APC", Variant: "Y628Tfs*3"}}}
	f.backend.records["old"] = buildRecord(backend.Query{ID: "old", Principal: auth.Principal{Hospital: "north"}, Profile: saved})
	const request = `{"query_id": "old", "profile": {"biomarkers": [{"gene": "APC", "variant": "p.Tyr628ThrfsTer3"}]`
	f.expect(200, f.clinician, postQuery, request+`}}`, "Y628Tfs*3")
	f.expect(200, f.clinician, postQuery, request+`, "endpoint": "response"}}`, "Y628Tfs*3")
	f.expect(409, f.clinician, postQuery, request+`, "endpoint": "alive_12m"}}`, "different profile")
}

func TestRepeatedQueryMatchesAProfileSavedWithoutImpliedFailures(t *testing.T) {
	f := newFixture(t, config.Network{})
	saved := profile.Profile{CancerType: "LUAD", Endpoint: profile.EndpointResponse, PriorTherapies: []string{"entrectinib"}}
	f.backend.records["old"] = buildRecord(backend.Query{ID: "old", Principal: auth.Principal{Hospital: "north"}, Profile: saved})
	const request = `", "profile": {"cancer_type": "LUAD", "prior_therapies": ["Rozlytrek"]}}`
	f.expect(200, f.clinician, postQuery, `{"query_id": "old`+request, `"prior_therapies":["entrectinib"]`)
	f.expect(200, f.clinician, postQuery, `{"query_id": "new`+request, `"prior_therapies":["entrectinib"]`)
}
