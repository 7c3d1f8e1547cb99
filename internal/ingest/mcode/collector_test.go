package mcode

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/ingest/mapping"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/profile"
)

var lungCancer = fhir.NewCancer("lung", "Lung adenocarcinoma")

func newCollector() *Collector {
	return NewCollector(&mapping.Mapping{Definition: profile.DefaultDefinition()})
}

func readChart(t *testing.T, bundle fhir.Object) *Chart {
	t.Helper()
	collector := newCollector()
	if err := collector.AddDocument(bundle.Encode()); err != nil {
		t.Fatal(err)
	}
	chartSequence, orphanKeys := collector.TakeCharts()
	charts := slices.Collect(chartSequence)
	if len(charts) != 1 || len(orphanKeys) != 0 {
		t.Fatalf("got %d charts and the orphans %v, expected one chart", len(charts), orphanKeys)
	}
	return charts[0]
}

func TestListBiomarkers(t *testing.T) {
	variant := fhir.NewVariant("2020-01-01", "BRAF", "p.(Val600Glu)")
	withComponents := func(components ...fhir.Object) fhir.Object { return variant.With("component", components) }
	newGene := func(symbol string) fhir.Object { return fhir.NewComponent(geneCode, "HGNC:1", symbol) }
	newConsequence := func(code string) fhir.Object { return fhir.NewComponent("molecular-consequence", code, "") }
	for name, test := range map[string]struct {
		observations []fhir.Object
		expected     string
	}{
		"protein change":   {[]fhir.Object{variant}, "[BRAF:V600E]"},
		"absent":           {[]fhir.Object{variant.With("valueCodeableConcept", fhir.NewConcept("LA9634-2", "Absent"))}, "[]"},
		"entered in error": {[]fhir.Object{variant.With("status", "entered-in-error")}, "[]"},
		"after the date":   {[]fhir.Object{variant.With("effectiveDateTime", "2021-01-02T08:00:00Z")}, "[]"},
		"synonymous":       {[]fhir.Object{fhir.NewVariant("2020", "EGFR", "p.Gln787=")}, "[]"},
		"ClinVar name":     {[]fhir.Object{withComponents(newGene("KRAS"), fhir.NewComponent(discreteVariantCode, "1", "NM_1.5(KRAS):c.35G>A (p.Gly12Asp)"))}, "[KRAS:G12D]"},
		"fusion":           {[]fhir.Object{withComponents(newGene("EML4"), newGene("ALK"))}, "[ALK:fusion EML4:fusion]"},
		"loss of two":      {[]fhir.Object{withComponents(newGene("CDKN2A"), newGene("MTAP"), newConsequence("SO:0001743"))}, "[CDKN2A:loss MTAP:loss]"},
		"gain of two":      {[]fhir.Object{withComponents(newGene("CDK4"), newGene("MDM2"), newConsequence("SO:0001742"))}, "[CDK4 MDM2]"},
		"equivocal":        {[]fhir.Object{fhir.NewObservation("48676-1", "2020", "LA11885-3", "Equivocal")}, "[]"},
		"MSI":              {[]fhir.Object{fhir.NewObservation("81695-9", "2020", "LA14122-8", "Stable")}, "[MSI:stable]"},
		"repeated test": {[]fhir.Object{
			fhir.NewObservation("85337-4", "2020-06-01", "LA6577-6", ""), fhir.NewObservation("85337-4", "2019-01-01", "LA6576-8", ""),
		}, "[ER:negative]"},
	} {
		chart := readChart(t, fhir.NewBundle(append(test.observations, lungCancer)...))
		if actual := fmt.Sprint(chart.ListBiomarkers(chart.Cancers[0], "2021-01-01")); actual != test.expected {
			t.Errorf("%s: got %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestGetStage(t *testing.T) {
	chart := readChart(t, fhir.NewBundle(lungCancer, fhir.NewStageGroup("2019-01-01", "IIB"), fhir.NewMetastasis("2020-01-01"), fhir.NewStageGroup("2021-01-01", "IVA")))
	for date, expected := range map[string]string{"2018-01-01": "", "2019-06-01": "II", "2020-06-01": "", Latest: "IV"} {
		if actual := chart.GetStage(chart.Cancers[0], date); actual != expected {
			t.Errorf("%s: got stage %q, expected %q", date, actual, expected)
		}
	}
}

func TestReferenceFormsResolve(t *testing.T) {
	order := fhir.NewOrder("2020-01-01", "").With("medicationCodeableConcept", nil)
	medication := fhir.Object{"resourceType": "Medication", "id": "m", "code": fhir.Object{"text": "cisplatin"}}
	chart := readChart(t, fhir.Object{"resourceType": "Bundle", "entry": []fhir.Object{
		{"resource": lungCancer.With("subject", fhir.Object{"reference": "urn:uuid:1"})},
		{"resource": order.With("medicationReference", fhir.Object{"reference": "https://fhir.example/r4/Medication/m/_history/2"})},
		{"resource": order.With("id", "second").With("medicationReference", fhir.Object{"reference": "#m"}).With("contained", []fhir.Object{medication})},
		{"resource": medication},
		{"fullUrl": "urn:uuid:1", "resource": fhir.Object{"resourceType": "Patient", "id": fhir.PatientID}},
	}})
	if len(chart.Cancers) != 1 || len(chart.Doses) != 2 || chart.Doses[0].Drug.Names[0] != "cisplatin" || chart.Doses[1].Drug.Names[0] != "cisplatin" {
		t.Errorf("got %+v, expected one cancer and two doses of cisplatin", chart)
	}
}

func TestNewestCopyOfAResourceWins(t *testing.T) {
	retracted := lungCancer.With("verificationStatus", fhir.NewConcept("entered-in-error", "")).With("meta", fhir.Object{"lastUpdated": "2021-01-01T00:00:00Z"})
	if chart := readChart(t, fhir.NewBundle(retracted, lungCancer)); len(chart.Cancers) != 0 {
		t.Errorf("got %+v, expected the retraction to win", chart.Cancers[0])
	}
}

func TestAddDocumentNamesTheCause(t *testing.T) {
	nested := fhir.NewBundle()
	for range maxBundleDepth {
		nested = fhir.NewBundle(nested)
	}
	for document, expected := range map[string]string{
		"{}": "resourceType is missing", "[]": "JSON array", `{"a"`: "invalid JSON at byte 4", string(nested.Encode()): "nesting exceeds",
		string(lungCancer.With("onsetDateTime", "01/02/2020").Encode()): "not a FHIR date",
		string(fhir.NewBundle(lungCancer.With("code", "x")).Encode()):   "entry[0]: Condition: code is a JSON string",
	} {
		if err := newCollector().AddDocument([]byte(document)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40s: got %v, expected an error with %q", document, err, expected)
		}
	}
}
