package cdshooks

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newCall returns an order-select call whose prefetch has each of resources under the key of its type.
func newCall(drug string, resources ...fhir.Object) fhir.Object {
	keysByType := map[any]string{"Condition": "conditions", "MedicationAdministration": "medicationAdministrations", "MedicationRequest": "medicationRequests"}
	resourcesByKey, prefetch := map[string][]fhir.Object{"observations": nil}, fhir.Object{}
	for _, resource := range resources {
		key := cmp.Or(keysByType[resource["resourceType"]], "observations")
		resourcesByKey[key] = append(resourcesByKey[key], resource)
	}
	for key, items := range resourcesByKey {
		prefetch[key] = fhir.NewBundle(items...)
	}
	return newOrderSelect(drug, nil).With("prefetch", prefetch)
}

// submitCall returns the text of the cards, and the profile that the coordinator received, or nil.
func (f *fixture) submitCall(call fhir.Object) (text string, sent *profile.Profile) {
	f.t.Helper()
	requestCount := len(f.listRequests())
	for _, item := range f.getCards(outcomesPath, call) {
		text += item.Summary + item.Detail
	}
	var query struct{ Profile *profile.Profile }
	if requests := f.listRequests(); len(requests) > requestCount {
		require.NoError(f.t, json.Unmarshal([]byte(requests[len(requests)-1]), &query))
	}
	return text, query.Profile
}

func TestUnknownWordInARequestIsNamedOrChangesNothing(t *testing.T) {
	f := newFixture(t)
	text, original := f.submitCall(newCall("pemetrexed", fhir.ListOrdinaryResources()...))
	if original == nil || original.Key() != "LUAD|EGFR:L858R;MMR:deficient|IV|" || !slices.Contains(original.PriorTherapies, "osimertinib") || strings.Contains(text, "not understood") {
		t.Fatalf("the ordinary chart gives the profile %+v and the card %s", original, text)
	}
	originalFindings := slices.Concat(original.Biomarkers, original.Context)
	for seed := range uint64(2) {
		for _, mutation := range fhir.ListMutations(rand.New(rand.NewPCG(seed, 2))) {
			text, sent := f.submitCall(newCall("pemetrexed", mutation.Resources...))
			isUnchanged := sent != nil && sent.Equal(*original)
			if isNamed := strings.Contains(text, mutation.Word); isNamed != mutation.IsDecisive() || !isNamed && !isUnchanged {
				t.Errorf("%s = %q: got the profile %+v, and the card names the word: %t", mutation.Path, mutation.Text, sent, isNamed)
			}
			if sent == nil {
				continue
			}
			findings := slices.Concat(sent.Biomarkers, sent.Context)
			hasNewFinding := slices.ContainsFunc(findings, func(finding profile.Biomarker) bool { return !slices.Contains(originalFindings, finding) })
			if hasNewFinding || !slices.Equal(sent.Biomarkers, original.Biomarkers) || sent.Stage != "" && sent.Stage != original.Stage {
				t.Errorf("%s = %q: the network was asked for %+v", mutation.Path, mutation.Text, sent)
			}
		}
	}
}

func TestInvalidFieldThatCannotAffectTheCardIsIgnored(t *testing.T) {
	variant, hypertension, call := lungFindings[1], fhir.NewProblem("I10", "Hypertension"), newCall("osimertinib", lungCancer, lungFindings[1])
	context, order := call["context"].(fhir.Object), fhir.NewOrder("yesterday", "osimertinib").With("dosageInstruction", "daily")
	for name, call := range map[string]fhir.Object{
		"hookInstance":          call.With("hookInstance", 7),
		"draft orders":          call.With("context", context.With("draftOrders", fhir.NewBundle(order, fhir.Object{"resourceType": "Service Request"}))),
		"date of a comorbidity": newCall("osimertinib", lungCancer, variant, hypertension.With("onsetDateTime", "03/04/2019").With("clinicalStatus", "active")),
		"other Observation":     newCall("osimertinib", lungCancer, variant, fhir.NewObservation("2160-0", "", "", "normal").With("effectiveDateTime", 2020)),
		"unread elements":       newCall("osimertinib", lungCancer, variant.With("encounter", "visit-1").With("meta", fhir.Object{"versionId": 3})),
	} {
		if _, sent := newFixture(t).submitCall(call); sent == nil || sent.Key() != "LUAD|EGFR:L858R||" {
			t.Errorf("%s: got the profile %v", name, sent)
		}
	}
	view := newPatientView(lungCancer).With("context", fhir.Object{"patientId": fhir.PatientID, "userId": 7, "selections": "none"})
	if cards := newFixture(t).getCards(profilePath, view); len(cards) != 1 {
		t.Errorf("patient-view: got %+v, expected one card", cards)
	}
	// The mismatch in encounter precedes the one that matters.
	invalid := newCall("osimertinib", lungCancer, variant.With("encounter", "visit-1").With("status", false))
	if response := newFixture(t).postCall(outcomesPath, invalid.Encode()); response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), "status is a JSON bool") {
		t.Errorf("got %d %s, expected 400 for status", response.Code, response.Body)
	}
}

func TestQueryHasTheQualifiersOfTheDiagnosis(t *testing.T) {
	_, sent := newFixture(t).submitCall(newCall("pemetrexed", lungCancer, fhir.NewCancer("later", "Lung adenocarcinoma with brain metastases")))
	if sent == nil || !slices.Equal(sent.Qualifiers, []string{"brain metastases"}) {
		t.Errorf("got the profile %#v, expected the qualifier brain metastases", sent)
	}
}

func TestSexAndSideAreSentOnlyIfARuleNeedsThem(t *testing.T) {
	text, sent := newFixture(t).submitCall(newCall("docetaxel", fhir.NewProblem("C50.411", "Malignant neoplasm of upper-outer quadrant of right female breast")))
	if sent == nil || len(sent.Qualifiers) > 0 || !strings.Contains(text, "female, right, upper outer quadrant") {
		t.Errorf("got the profile %#v and the card %s, expected the qualifiers on the card alone", sent, text)
	}
	_, sent = newFixture(t).submitCall(newCall("cetuximab", fhir.NewCancer("colon", "Right-sided colon adenocarcinoma")))
	if sent == nil || len(sent.Qualifiers) != 1 {
		t.Errorf("got the profile %#v, expected the side as its qualifier", sent)
	}
}

func TestQueryHasThePriorDrugs(t *testing.T) {
	newDose := func(ageDayCount int, drug string) fhir.Object {
		return fhir.NewAdministration(time.Now().AddDate(0, 0, -ageDayCount).Format(time.DateOnly), drug)
	}
	chart := []fhir.Object{
		lungCancer, newDose(900, "vinorelbine").With("reasonCode", []fhir.Object{{"text": "Adjuvant"}}), newDose(400, "erlotinib"), newDose(300, "ondansetron"),
		newDose(63, "carboplatin"), newDose(63, "paclitaxel"), newDose(21, "carboplatin"), newDose(21, "paclitaxel"), newDose(1, "ramucirumab"),
		// With these findings the answer depends on which EGFR inhibitor has failed.
		lungFindings[1], fhir.NewVariant("2026-01-09", "EGFR", "p.T790M"),
	}
	for selected, expected := range map[string]string{"docetaxel": "carboplatin egfr_inhibitor erlotinib paclitaxel platinum taxane", "carboplatin": "egfr_inhibitor erlotinib"} {
		if _, sent := newFixture(t).submitCall(newCall(selected, chart...)); sent == nil || strings.Join(sent.PriorTherapies, " ") != expected {
			t.Errorf("%s: got the profile %#v, expected the prior therapies %q", selected, sent, expected)
		}
	}
	call := newCall("docetaxel", lungCancer)
	call["prefetch"].(fhir.Object)["medicationAdministrations"] = fhir.NewBundle(chart[2]).With("total", 9)
	if text, sent := newFixture(t).submitCall(call); sent == nil || len(sent.PriorTherapies) > 0 || !strings.Contains(text, "1 of 9 results") {
		t.Errorf("an incomplete history gives the profile %#v and the card %s", sent, text)
	}
}

func TestReviewLinkHasThePriorDrugsAndQualifiers(t *testing.T) {
	call := newCall("pemetrexed", fhir.NewCancer("lung", "Lung adenocarcinoma with brain metastases"), fhir.NewAdministration("2020-01-02", "cisplatin"),
		fhir.NewObservation("78205-2", "2020-01-01", "", "see attachment"))
	if link := newFixture(t).getCards(outcomesPath, call)[0].Links[0].URL; !strings.HasSuffix(link, "prior_therapy=platinum&qualifier=brain+metastases") {
		t.Errorf("got the link %s, expected the prior therapy and the qualifier", link)
	}
}
