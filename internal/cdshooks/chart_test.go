package cdshooks

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
)

func withConditions(call fhir.Object, conditions ...fhir.Object) fhir.Object {
	return call.With("prefetch", call["prefetch"].(fhir.Object).With("conditions", fhir.NewBundle(conditions...)))
}

func TestVisitsOfOneCancerGiveOneQuery(t *testing.T) {
	f, conditions := newFixture(t), []fhir.Object{lungCancer}
	for _, date := range []string{"2026-01-01", "2026-02-01", "2026-03-01", "2026-04-01", "2026-05-01"} {
		conditions = append(conditions, fhir.NewVisitDiagnosis(date, "C34.90", "Non-Small Cell Lung Cancer"))
	}
	call := newOrderSelect("osimertinib (TAGRISSO) tablet 80 mg", nil, lungFindings[1].With("focus", fhir.NewReferences("Condition/254626006")))
	if cards := f.getCards(outcomesPath, withConditions(call, conditions...)); len(cards) != 1 || !strings.Contains(strings.Join(f.listRequests(), ""), "L858R") {
		t.Errorf("got %+v and the requests %q, expected one card for EGFR:L858R", cards, f.listRequests())
	}
}

func TestUncertainInputGivesACardAndNoQuery(t *testing.T) {
	f := newFixture(t)
	for expected, call := range map[string]fhir.Object{
		"no readable result":      newOrderSelect("osimertinib", lungCancer, fhir.NewObservation("78205-2", "2026-01-01", "", "see attachment")),
		"several primary cancers": withConditions(newOrderSelect("osimertinib", nil, lungFindings[1]), lungCancer, fhir.NewCancer("skin", "Melanoma")),
		`\[drugs\]`:               newOrderSelect("examplertinib 10 mg", lungCancer),
	} {
		if cards := f.getCards(outcomesPath, call); len(cards) == 0 || !strings.Contains(cards[0].Detail, expected) || len(f.listRequests()) != 0 {
			t.Errorf("got %+v and the requests %q, expected %q and no request", cards, f.listRequests(), expected)
		}
	}
}

func TestUnusedResultIsNamedBesideTheAnswer(t *testing.T) {
	f := newFixture(t)
	benign := fhir.NewVariant("2026-01-09", "BRCA2", "p.Asn372His").With("interpretation", []fhir.Object{{"text": "Benign"}})
	cards := f.getCards(outcomesPath, newOrderSelect("osimertinib", lungCancer, lungFindings[1], benign))
	if requests := f.listRequests(); len(requests) == 0 || strings.Contains(requests[0], "BRCA2") || !strings.Contains(cards[0].Detail, `BRCA2 \(the variant is reported as benign\)`) {
		t.Errorf("got %+v and the requests %q, expected a note and a query without BRCA2", cards, requests)
	}
}

func TestDriverWithoutANetworkTherapyIsMatched(t *testing.T) {
	result := fhir.NewObservation("local", "2026-01-01", "", "Positive").With("code", fhir.Object{"text": "ROS1 FISH"})
	if cards := newFixture(t).getCards(profilePath, newPatientView(lungCancer, result)); !strings.HasSuffix(cards[0].Summary, "LUAD, ROS1:fusion") {
		t.Errorf("got %+v, expected a profile with ROS1:fusion", cards)
	}
}

func TestConfiguredEndpointIsSubmittedAndLinked(t *testing.T) {
	f := newFixture(t, func(options *Options) { options.Endpoint = client.EndpointAlive })
	f.getCards(outcomesPath, newOrderSelect("osimertinib", lungCancer))
	link := f.getCards(profilePath, newPatientView(lungCancer))[0].Links[0].URL
	if !strings.Contains(f.listRequests()[0], `"endpoint":"alive_12m"`) || !strings.Contains(link, "endpoint=alive_12m") {
		t.Errorf("got the requests %q and the link %s, expected alive_12m in both", f.listRequests(), link)
	}
}
