package api

import (
	"testing"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
)

func TestRepeatMatchesAProfileThatAnEarlierReleaseArrangedOtherwise(t *testing.T) {
	f := newFixture(t, config.Network{})
	for members, saved := range map[string]profile.Profile{
		`"cancer_type": "LUAD", "prior_therapies": ["afatinib"]`: {CancerType: "LUAD", PriorTherapies: []string{"egfr_inhibitor"}},
		`"cancer_type": "HGSOC", "biomarkers": [{"gene": "BRCA wildtype"}, {"gene": "HRD positive"}]`: {
			CancerType: "HGSOC", Biomarkers: []profile.Biomarker{{Gene: "BRCA1", Variant: "wildtype"}, {Gene: "HRD", Variant: "positive"}},
			Context: []profile.Biomarker{{Gene: "BRCA2", Variant: "wildtype"}},
		},
	} {
		saved.Endpoint = profile.EndpointResponse
		f.backend.records["old"] = buildRecord(backend.Query{ID: "old", Principal: auth.Principal{Hospital: "north"}, Profile: saved})
		f.expect(200, f.clinician, postQuery, formatRequest("old", members))
	}
}

func TestRepeatCompletesAConsultationWhosePriorTherapyHasGainedAName(t *testing.T) {
	f := newFixture(t, config.Network{})
	written := profileInput{CancerType: "LUAD", PriorTherapies: []string{"afatinib"}}
	for index, queryID := range exactIDs {
		saved := profile.Profile{CancerType: "LUAD", PriorTherapies: []string{"egfr_inhibitor"}, Endpoint: profile.EndpointResponse}
		query := backend.Query{ID: queryID, Principal: auth.Principal{Hospital: "north"}, Profile: saved, RequestDigest: written.computeDigest()}
		if index > 0 {
			query.Profile.Endpoint, query.RequestDigest = profile.Endpoint(queryID[len("q:"):]), "another request"
		}
		inputs := buildRecord(query).Inputs
		inputs.MethodVersion = answer.MethodVersion4
		f.backend.records[queryID] = answer.NewRecord(inputs, answer.Decide(inputs), "complete")
	}
	f.expect(200, f.clinician, postConsultation, formatRequest("q", `"cancer_type": "LUAD", "prior_therapies": ["afatinib"]`), `"is_incomplete":false`)
}
