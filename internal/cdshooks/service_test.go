package cdshooks

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDiscoveryListsCallableServices(t *testing.T) {
	f := newFixture(t)
	var document struct{ Services []descriptor }
	require.NoError(t, json.Unmarshal(f.sendRequest(http.MethodGet, discoveryPath, f.signToken(discoveryPath, nil), nil).Body.Bytes(), &document))
	if len(document.Services) != 2 {
		t.Fatalf("got %+v, expected two services", document)
	}
	for _, item := range document.Services {
		prefetch := fhir.Object{}
		for key := range item.Prefetch {
			prefetch[key] = nil
		}
		if cards := f.getCards(discoveryPath+"/"+item.ID, newOrderSelect("osimertinib", lungCancer).With("hook", item.Hook).With("prefetch", prefetch)); len(cards) != 0 {
			t.Errorf("%s: got %+v for an empty chart", item.ID, cards)
		}
	}
}

func TestOpeningAChartSendsNothing(t *testing.T) {
	f := newFixture(t)
	cards := f.getCards(profilePath, newPatientView(lungCancer, lungFindings...))
	const expectedURL = "https://pool.example/#biomarker=EGFR%3AL858R&cancer_type=LUAD&stage=IV"
	if len(cards) != 1 || !strings.HasSuffix(cards[0].Summary, "LUAD, EGFR:L858R, stage IV") || cards[0].Links[0].URL != expectedURL {
		t.Errorf("got %+v, expected the profile and a link to %s", cards, expectedURL)
	}
	if requests := f.listRequests(); len(requests) != 0 {
		t.Errorf("the coordinator received %q", requests)
	}
}

func TestSelectingACancerDrugSendsOnlyTheProfile(t *testing.T) {
	f := newFixture(t)
	cards := f.getCards(outcomesPath, newOrderSelect("osimertinib 80 MG Oral Tablet", lungCancer, lungFindings...))
	if len(cards) != 1 || cards[0].Summary != "egfr_inhibitor ranks first, with a clear lead (LUAD). It was mostly given in combination." {
		t.Fatalf("got %+v, expected the headline with its caveat", cards)
	}
	for _, text := range []string{`| 1 | egfr\_inhibitor | 70% | 60\-80% |`, "| none | endocrine |", "It treats another cancer", "a warning", "Complete or partial response"} {
		if !strings.Contains(cards[0].Detail, text) {
			t.Errorf("the detail lacks %q: %s", text, cards[0].Detail)
		}
	}
	expected := regexp.MustCompile(`^{"query_id":"q-[a-z2-7]{26}",` +
		`"profile":{"cancer_type":"LUAD","biomarkers":\[{"gene":"EGFR","variant":"L858R"}\],"stage":"IV"}}$`)
	if requests := f.listRequests(); len(requests) == 0 || !expected.MatchString(requests[0]) {
		t.Errorf("the coordinator received %q, expected %s", requests, expected)
	}
}

func TestIrrelevantCallGivesNoCardAndNoQuery(t *testing.T) {
	f := newFixture(t)
	for name, call := range map[string]fhir.Object{
		"unmapped drug": newOrderSelect("amoxicillin", lungCancer),
		"ignored drug":  newOrderSelect("prednisone", lungCancer),
		"remission":     newOrderSelect("osimertinib", lungCancer.With("clinicalStatus", fhir.NewConcept("remission", ""))),
		"refuted":       newOrderSelect("osimertinib", lungCancer.With("verificationStatus", fhir.NewConcept("refuted", ""))),
		"no cancer":     newOrderSelect("osimertinib", fhir.NewCancer("38341003", "Hypertension").With("meta", nil)),
	} {
		if cards := f.getCards(outcomesPath, call); len(cards) != 0 || len(f.listRequests()) != 0 {
			t.Errorf("%s: got %+v and the requests %q", name, cards, f.listRequests())
		}
	}
}

func TestInvalidCallNamesTheCause(t *testing.T) {
	f, call := newFixture(t), newPatientView(lungCancer)
	withObservations := func(value any) []byte {
		return call.With("prefetch", fhir.Object{"conditions": fhir.NewBundle(lungCancer), "observations": value}).Encode()
	}
	for _, test := range []struct {
		body   []byte
		status int
		detail string
	}{
		{call.With("prefetch", nil).Encode(), 412, "prefetch.conditions is missing"},
		{withObservations(fhir.Object{"resourceType": "OperationOutcome"}), 412, "prefetch.observations is not a Bundle"},
		{withObservations(fhir.NewBundle().With("link", []fhir.Object{{"relation": "next"}})), 412, "further pages"},
		{withObservations(fhir.NewBundle(lungFindings[1]).With("total", 2)), 412, "has 1 of 2 results"},
		{withObservations(fhir.NewBundle(fhir.Object{"resourceType": "OperationOutcome", "issue": []fhir.Object{{"severity": "warning", "code": "incomplete"}}})), 412, "partial search"},
		{withObservations(fhir.NewBundle(lungFindings[1].With("subject", fhir.Object{"reference": "Patient/other"}))), 412, "subject"},
		{withObservations(fhir.NewBundle(lungFindings[1].With("code", 5))), 400, "code is a JSON number"},
		{call.With("hook", orderSelectHook).Encode(), 400, "hook is"},
		{call.With("context", nil).Encode(), 400, "context.patientId"},
		{[]byte("{"), 400, "not a CDS Hooks request"},
		{bytes.Repeat([]byte(" "), maxRequestSize+1), 413, "limit of 16 MiB"},
	} {
		if response := f.postCall(profilePath, test.body); response.Code != test.status || !strings.Contains(response.Body.String(), test.detail) {
			t.Errorf("got %d %s, expected %d with %q", response.Code, response.Body, test.status, test.detail)
		}
	}
}

func TestEscalationAndFailureAreShown(t *testing.T) {
	for expected, configure := range map[string]func(*fixture){
		"insufficient evidence, escalate": func(f *fixture) {
			f.answer = client.Answer{Status: client.StatusInsufficientEvidence, Message: "insufficient evidence, escalate", Reasons: []string{"too_few_sites"}}
		},
		"The network gave no answer": func(f *fixture) { f.status, f.answer = http.StatusForbidden, client.Problem{Detail: "blocked"} },
	} {
		f := newFixture(t)
		configure(f)
		if cards := f.getCards(outcomesPath, newOrderSelect("osimertinib", lungCancer)); len(cards) != 1 || !strings.HasPrefix(cards[0].Summary, expected) {
			t.Errorf("got %+v, expected the summary %q", cards, expected)
		}
	}
}

func TestChartTextStaysText(t *testing.T) {
	f := newFixture(t)
	cards := f.getCards(outcomesPath, newOrderSelect("osimertinib", fhir.NewCancer("x", "<b>a</b> [b](https://c.example) *d*\n# e")))
	const expected = `\<b\>a\</b\> \[b\]\(https\://c\.example\) \*d\*`
	if len(cards) != 1 || !strings.Contains(cards[0].Detail, expected) || strings.Contains(cards[0].Detail, "\n#") || len(f.listRequests()) != 0 {
		t.Errorf("got %+v, expected the text %s and no query", cards, expected)
	}
}

func TestNewTumorSelectsFindings(t *testing.T) {
	var findings []profile.Biomarker
	for item := range strings.FieldsSeq("BRAF:V600E ER:negative KRAS:G12C MSI:high TP53:R273H") {
		findings = append(findings, profile.SplitBiomarker(item))
	}
	subject := newTumor(definition.DefaultDefinition(), profile.Profile{CancerType: "COAD"}, findings)
	actual := strings.Join(listBiomarkerNames(subject.profile.Context), " ") + " / " + strings.Join(listBiomarkerNames(subject.unsentBiomarkers), " ")
	if subject.profile.Key() != "COAD|BRAF:V600E;KRAS:G12C||" || actual != "ER:negative MSI:high / TP53:R273H" {
		t.Errorf("got %s with the context and unsent findings %s", subject.profile.Key(), actual)
	}
}

func readSharedObject(t *testing.T, name string) fhir.Object {
	data, err := os.ReadFile(filepath.Join("../../../shared/data", name))
	if err != nil {
		t.Skipf("the public examples are absent: %v", err)
	}
	var object fhir.Object
	require.NoError(t, json.Unmarshal(data, &object))
	return object
}

func TestSpecificationExamples(t *testing.T) {
	f := newFixture(t)
	if response := f.postCall(profilePath, readSharedObject(t, "cds-hooks/spec-01-request.json").Encode()); response.Code != http.StatusPreconditionFailed {
		t.Errorf("got status %d for a request without our prefetch, expected 412", response.Code)
	}
	for _, name := range []string{"order-select-00", "order-select-01", "order-select-02"} {
		call := newOrderSelect("", lungCancer).With("context", readSharedObject(t, "cds-hooks/"+name+"-context.json")["context"])
		if cards := f.getCards(outcomesPath, call); len(cards) != 0 || len(f.listRequests()) != 0 {
			t.Errorf("%s: got %+v for orders that are not anticancer drugs", name, cards)
		}
	}
}

func TestMCODEExample(t *testing.T) {
	f := newFixture(t)
	// The example patient is in remission, which gives no card.
	bundle := json.RawMessage(bytes.ReplaceAll(readSharedObject(t, "mcode/bundles/Bundle-mcode-patient-bundle-jenny-m.json").Encode(), []byte(`"remission"`), []byte(`"active"`)))
	cards := f.getCards(profilePath, newPatientView(lungCancer).With("context", fhir.Object{"patientId": "cancer-patient-jenny-m"}).
		With("prefetch", fhir.Object{"conditions": bundle, "observations": bundle}))
	if len(cards) != 1 || !strings.HasSuffix(cards[0].Summary, "BRCA, ER:positive, PALB2:Y1183*, stage II") || !strings.Contains(cards[0].Detail, `PALB2\:Y1183\*`) {
		t.Errorf("got %+v, expected an ER-positive stage II breast cancer", cards)
	}
}

func FuzzCall(f *testing.F) {
	service := newFixture(f)
	f.Add(newPatientView(lungCancer, lungFindings...).Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		service.t = t
		if response := service.postCall(profilePath, body); response.Code >= http.StatusInternalServerError || len(service.listRequests()) != 0 {
			t.Fatalf("got %d %s and the requests %q", response.Code, response.Body, service.listRequests())
		}
	})
}

func TestFindingThatOnlyARuleNamesIsSent(t *testing.T) {
	findings := profile.SplitBiomarkers("CD274:negative DPYD:truncating TP53:R175H")
	subject := newTumor(definition.DefaultDefinition(), profile.Profile{CancerType: "STAD"}, findings)
	if !slices.Equal(subject.profile.Context, findings[:2]) || !slices.Equal(subject.unsentBiomarkers, findings[2:]) {
		t.Errorf("the context is %v, and the unsent findings are %v; error %v", subject.profile.Context, subject.unsentBiomarkers, subject.err)
	}
}

func TestPatientConditionsOfTheChartAreSent(t *testing.T) {
	newResult := func(date, name, value string) fhir.Object {
		return fhir.NewObservation("", date, "", value).With("id", "result-"+date).With("code", fhir.Object{"text": name})
	}
	newLVEF := func(date string, percent float64) fhir.Object {
		return fhir.NewObservation("10230-1", date, "", "").With("id", "lvef-"+date).With("valueQuantity", fhir.Object{"value": percent, "unit": "%"})
	}
	fibrosis := fhir.NewProblem("51615001", "Pulmonary fibrosis (disorder)").With("id", "fibrosis")
	for name, test := range map[string]struct {
		resources []fhir.Object
		// expectedTerm is the one qualifier that is sent, or "".
		expectedTerm, expectedDetail string
	}{
		"genotype":          {[]fhir.Object{newResult("2024-01-01", "DPYD genotype", "*2A/*2A poor metabolizer")}, "dpd deficiency", "dpd deficiency"},
		"coded phenotype":   {[]fhir.Object{fhir.NewObservation("79719-1", "2024-01-01", "LA10317-8", "Intermediate metabolizer")}, "dpd deficiency", "dpd deficiency"},
		"unknown genotype":  {[]fhir.Object{newResult("2024-01-01", "DPYD genotype", "HapB3 carrier")}, "", "HapB3 carrier"},
		"reduced LVEF":      {[]fhir.Object{newLVEF("2023-01-01", 60), newLVEF("2024-01-01", 42.5)}, "reduced lvef", "reduced lvef"},
		"recovered LVEF":    {[]fhir.Object{newLVEF("2023-01-01", 40), newLVEF("2024-01-01", 60)}, "", "normal lvef"},
		"active diagnosis":  {[]fhir.Object{fibrosis}, "interstitial lung disease", "interstitial lung disease"},
		"refuted diagnosis": {[]fhir.Object{fibrosis.With("verificationStatus", fhir.NewConcept("refuted", ""))}, "", ""},
	} {
		f := newFixture(t)
		call := newOrderSelect("osimertinib", lungCancer)
		call["prefetch"] = fhir.Object{"conditions": fhir.NewBundle(lungCancer), "observations": fhir.NewBundle(test.resources...)}
		cards := f.getCards(outcomesPath, call)
		request := strings.Join(f.listRequests(), "")
		isSent := strings.Contains(request, `"qualifiers":["`+test.expectedTerm+`"]`)
		if request == "" || !isSent && (test.expectedTerm != "" || strings.Contains(request, "qualifiers")) || !strings.Contains(cards[0].Detail, test.expectedDetail) {
			t.Errorf("%s: the request is %s, and the card is %s", name, request, cards[0].Detail)
		}
	}
}
