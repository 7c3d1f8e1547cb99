package api

import (
	"testing"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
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
