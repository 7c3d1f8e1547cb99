package api

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func formatRequest(queryID, members string) string {
	return fmt.Sprintf(`{"query_id": %q, "profile": {%s}}`, queryID, members)
}

// emptyCatalogBackend has lost every gene from its catalogs.
type emptyCatalogBackend struct{ *fakeBackend }

func (emptyCatalogBackend) IsKnownGene(context.Context, string) (bool, error) { return false, nil }

// changeNetwork sets another default endpoint, retires taxane and empties the catalogs.
func (f *fixture) changeNetwork() {
	therapies := slices.DeleteFunc(eligibility.DefaultTherapies(), func(therapy eligibility.Therapy) bool { return therapy.Name == "taxane" })
	changed := definitions.NewSet(definition.NewDefinition(therapies, vocabulary.BuiltinVocabulary(), ""))
	for _, handler := range f.handlers {
		server := handler.(*Handler).server
		server.GetDefinitions, server.Backend = func() *definitions.Set { return changed }, emptyCatalogBackend{f.backend}
		server.network.Store(&config.Network{DefaultEndpoint: profile.Endpoints[2]})
	}
}

func TestIdenticalRequestReturnsItsAnswerAfterAChange(t *testing.T) {
	for _, route := range []string{postQuery, postConsultation} {
		for _, hasDigest := range []bool{true, false} {
			f := newFixture(t, config.Network{})
			responses := map[string]string{}
			for index, members := range []string{
				`"cancer_type": "luad", "stage": 4`, `"cancer_type": "LUAD", "prior_therapies": ["paclitaxel"]`,
				`"cancer_type": "LUAD", "prior_therapies": ["Taxane"]`, `"biomarkers": [{"gene": "cataloged1"}]`,
			} {
				request := formatRequest(fmt.Sprint("q", index), members)
				responses[request] = f.expect(200, f.gateway, route, request).Body.String()
			}
			if hasDigest { // Without one, only the canonical profile matches.
				f.changeNetwork()
			} else {
				for _, record := range f.backend.records {
					record.Inputs.RequestDigest = ""
				}
			}
			savedCount := len(f.backend.records)
			for request, expected := range responses {
				if actual := f.send(f.gateway, route, request).Body.String(); actual != expected {
					t.Errorf("%s %s with digest %t: response is %.300s", route, request, hasDigest, actual)
				}
			}
			f.expect(409, f.gateway, route, formatRequest("q0", `"cancer_type": "luad", "stage": 3`))
			f.expect(409, f.gateway, route, formatRequest("q0", `"cancer_type": "luad", "stage": 4, "endpoint": "alive_12m"`))
			f.expect(409, f.gateway, route, formatRequest("q1", `"cancer_type": "LUAD", "prior_therapies": ["carboplatin"]`))
			f.expect(422, f.gateway, route, formatRequest("q0", `"cancer_type": "luad", "stage": 4, "prior_therapies": ["unknown"]`))
			f.expect(map[bool]int{true: 422, false: 409}[hasDigest], f.outsider, route, formatRequest("q3", `"biomarkers": [{"gene": "cataloged1"}]`))
			if len(f.backend.records) != savedCount {
				t.Errorf("%s: the repeats saved %d answers", route, len(f.backend.records)-savedCount)
			}
		}
	}
}

func TestRequestDigestDecidesWhereTheCanonicalFormCannot(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.gateway, postQuery, formatRequest("q", `"cancer_type": "LUAD", "endpoint": "alive_12m"`))
	f.expect(409, f.gateway, postQuery, formatRequest("q", `"cancer_type": "LUAD"`))
	f.backend.records["q"].Inputs.Profile.CancerType = "NSCLC" // as another grammar has read it
	f.expect(200, f.gateway, postQuery, formatRequest("q", `"endpoint": "alive_12m", "cancer_type": "LUAD"`))
}

func TestRequestDigestIsFrozen(t *testing.T) {
	var input profileInput
	require.NoError(t, json.Unmarshal([]byte(`{"cancer_type": "a", "biomarkers": [{"gene": "b", "variant": "c"}], "stage": 4, "line": "2L",
		"endpoint": "d", "context": [{"gene": "e"}], "prior_therapies": ["f"]}`), &input))
	if digest := hex.EncodeToString([]byte(input.computeDigest())); digest != "fa39d5aa5c667d998b470e2faa8be6c2" {
		t.Errorf("the digest is %s, and saved records would no longer match", digest)
	}
}

func TestOtherProfileDoesNotMatchARecordWithoutRequestDigest(t *testing.T) {
	negative := func(gene string) profile.Biomarker { return profile.Biomarker{Gene: gene, Variant: "negative"} }
	for _, test := range []struct {
		saved          profile.Profile
		members        string
		expectedStatus int
	}{
		{
			profile.Profile{CancerType: "BREAST", Biomarkers: []profile.Biomarker{negative("ER"), negative("PR")}, Context: []profile.Biomarker{negative("ERBB2")}},
			`"cancer_type": "TNBC"`, 409,
		},
		{profile.Profile{CancerType: "LUAD", Stage: "II"}, `"cancer_type": "Stage IV LUAD", "stage": "II"`, 422},
		{profile.Profile{CancerType: "LUAD"}, `"cancer_type": "LUAD", "stage": "0"`, 422},
	} {
		f := newFixture(t, config.Network{})
		f.backend.records["old"] = buildRecord(backend.Query{ID: "old", Principal: auth.Principal{Hospital: "north"}, Profile: test.saved})
		for _, route := range []string{postQuery, postConsultation} {
			if status := f.send(f.gateway, route, formatRequest("old", test.members)).Code; status != test.expectedStatus {
				t.Errorf("%s %s: status is %d, expected %d", route, test.members, status, test.expectedStatus)
			}
		}
	}
}

func submitRepeatWithoutDigest(t *testing.T, defaultEndpoint profile.Endpoint, saved profile.Profile, members string) int {
	f := newFixture(t, config.Network{DefaultEndpoint: defaultEndpoint})
	f.backend.records["old"] = buildRecord(backend.Query{ID: "old", Principal: auth.Principal{Hospital: "north"}, Profile: saved})
	return f.send(f.gateway, postQuery, formatRequest("old", members)).Code
}

func TestOmittedEndpointMatchesOnlyADefault(t *testing.T) {
	for _, test := range []struct {
		defaultEndpoint, savedEndpoint profile.Endpoint
		expectedStatus                 int
	}{
		{"", profile.Endpoints[2], 409}, {profile.Endpoints[1], profile.Endpoints[2], 409},
		{"", profile.EndpointResponse, 200}, {profile.Endpoints[2], profile.Endpoints[2], 200}, {profile.Endpoints[2], "", 409}, {"", "", 200},
	} {
		saved := profile.Profile{CancerType: "LUAD", Endpoint: test.savedEndpoint, Biomarkers: []profile.Biomarker{{Gene: "EGFR"}}}
		if status := submitRepeatWithoutDigest(t, test.defaultEndpoint, saved, `"cancer_type": "LUAD", "biomarkers": [{"gene": "EGFR"}]`); status != test.expectedStatus {
			t.Errorf("%+v: status is %d", test, status)
		}
	}
}

// `query --file` submits the interpretation of each row, and not its text.
func TestRepeatOfAnInterpretedProfileReturnsItsAnswer(t *testing.T) {
	f := newFixture(t, config.Network{})
	listener := httptest.NewServer(f.handlers[0])
	defer listener.Close()
	apiClient := require.Value(client.New(client.Options{URLs: []string{listener.URL}, Token: f.gateway}))
	submitInterpretation := func(cancerType string) (*client.Response, error) {
		interpretation := require.Value(apiClient.InterpretProfile(t.Context(), client.Profile{CancerType: cancerType}))
		return apiClient.Submit(client.WithSource(t.Context(), []byte(cancerType)), client.Query{ID: "row", Profile: interpretation.Profile})
	}
	first := require.Value(submitInterpretation("LUAD"))
	f.changeNetwork()
	if repeated := require.Value(submitInterpretation("LUAD")); !bytes.Equal(repeated.Body, first.Body) {
		t.Errorf("the repeat returned %.300s", repeated.Body)
	}
	_, err := submitInterpretation("LUSC")
	require.ErrorContains(t, err, "different profile")
}

// abstainingBackend saves answers without a packet, so that a consultation takes every step.
type abstainingBackend struct{ *fakeBackend }

func buildRecordWithoutPackets(query backend.Query) *answer.Record {
	inputs := buildRecord(query).Inputs
	inputs.Sites = inputs.Sites[:1]
	return answer.NewRecord(inputs, answer.Decide(inputs), "complete")
}

func (b abstainingBackend) Submit(ctx context.Context, query backend.Query) (*answer.Record, error) {
	record := buildRecordWithoutPackets(query)
	b.mutex.Lock()
	if b.records[query.ID] == nil {
		b.records[query.ID] = record
	}
	b.mutex.Unlock()
	return b.Get(ctx, query.ID)
}

func TestConsultationKeepsItsStepsAfterAChangeOfOncoTree(t *testing.T) {
	f := newFixture(t, config.Network{})
	setParent := func(parent string) {
		tree := fmt.Sprintf(`{"TISSUE": {"name": "Tissue", "children": {"LUNG": {"name": "Lung", "children": {
			%q: {"name": "Parent", "children": {"LUAD": {"name": "Lung Adenocarcinoma"}}}}}}}}`, parent)
		changed := definitions.NewSet(definition.NewDefinition(eligibility.DefaultTherapies(), require.Value(vocabulary.LoadVocabulary(strings.NewReader(tree), nil)), ""))
		for _, handler := range f.handlers {
			server := handler.(*Handler).server
			server.GetDefinitions, server.Backend = func() *definitions.Set { return changed }, abstainingBackend{f.backend}
		}
	}
	request := formatRequest("q", `"cancer_type": "LUAD", "line": 2`)
	setParent("NSCLC")
	f.expect(200, f.gateway, postConsultation, request, `"query_id":"q:any_line"`)
	setParent("OTHER")
	expectedParts := []string{`"is_incomplete":false`, `"query_id":"q:any_line","relaxed":"NSCLC instead of LUAD, any line of therapy"`}
	f.expect(200, f.gateway, postConsultation, request, expectedParts...)
	f.expect(200, f.gateway, "GET /v1/queries/q/consultation", "", expectedParts...)
	f.expect(200, f.gateway, "GET /v1/queries/q:parent_type/consultation", "", `"origin":{"query_id":"q"`)
}
