package mcode

import (
	"slices"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
)

type resultsCase struct {
	resources objects
	expected  string
}

// checkResultsInBothOrders compares describeResults with expected, for ascending and descending ids.
func checkResultsInBothOrders(t *testing.T, cases map[string]resultsCase) {
	t.Helper()
	for name, test := range cases {
		for range 2 {
			slices.Reverse(test.resources)
			// Notes without a gene follow the order of the ids.
			if actual := strings.ReplaceAll(describeResults(t, numberResources(test.resources)...), " note[]", ""); actual != test.expected {
				t.Errorf("%s: got %s, expected %s", name, actual, test.expected)
			}
		}
	}
}

func TestVersionsNeedOneSampleAndMethod(t *testing.T) {
	const date, laterDate = "2020-01-02", "2020-10-01"
	addSpecimen := func(result fhir.Object, id, text, date, accession string) fhir.Object {
		return result.With("specimen", fhir.Object{"reference": "#" + id}).With("contained", objects{{
			"resourceType": "Specimen", "id": id, "type": fhir.Object{"text": text}, "collection": fhir.Object{"collectedDateTime": date}, "accessionIdentifier": fhir.Object{"value": accession},
		}})
	}
	addIdentifier := func(result fhir.Object, system, value string) fhir.Object {
		return result.With("specimen", fhir.Object{"identifier": fhir.Object{"system": system, "value": value}})
	}
	addText := func(result fhir.Object, element, text string) fhir.Object {
		return result.With(element, fhir.Object{"text": text})
	}
	newResult := func(name, value, issueDay string) fhir.Object {
		return newNamedTest(date, name, value).With("issued", "2020-10-"+issueDay+"T09:00:00Z")
	}
	variant, unread, absent := newResult("EGFR mutation", "L858R", "05"), newResult("EGFR mutation", "Positive, see scanned report for details", "05"), newResult("EGFR mutation", "Not detected", "10")
	positive, negative := newResult("HER2 IHC", "3+", "05"), newResult("HER2 IHC", "0", "10")
	retraction, correction := absent.With("status", "amended"), negative.With("status", "corrected")
	laterPreliminary := newResult("EGFR mutation", "L858R", "20").With("status", "preliminary")
	absentCopyNumber := fhir.NewObservation(variantCode, date, "", "Absent").With("status", "amended").
		With("component", objects{fhir.NewComponent(geneCode, "", "EGFR"), fhir.NewComponent(changeTypeCode, "", "copy number variation")})
	checkResultsInBothOrders(t, map[string]resultsCase{
		"one local id, plasma":      {objects{addSpecimen(variant, "s", "Lung tissue", date, ""), addSpecimen(absent, "s", "Plasma", laterDate, "")}, "[EGFR:L858R]"},
		"one local id, two dates":   {objects{addSpecimen(correction, "s", "Biopsy", date, ""), addSpecimen(positive, "s", "Biopsy", laterDate, "")}, "[ERBB2:positive]"},
		"one local id, unread":      {objects{addSpecimen(retraction, "s", "Plasma", date, ""), addSpecimen(unread, "s", "Lung tissue", laterDate, "")}, "[] note[EGFR]"},
		"two local ids":             {objects{addSpecimen(positive, "a", "Biopsy", date, ""), addSpecimen(correction, "b", "Biopsy", date, "")}, "[ERBB2:negative]"},
		"two accessions":            {objects{addSpecimen(positive, "s", "Biopsy", date, "1A"), addSpecimen(correction, "s", "Biopsy", date, "1B")}, "[ERBB2:positive]"},
		"one accession, two dates":  {objects{addSpecimen(variant, "s", "Biopsy", date, "1A"), addSpecimen(retraction, "s", "Biopsy", laterDate, "1A")}, "[] note[EGFR EGFR]"},
		"two local ids, one status": {objects{addSpecimen(positive, "1A", "Biopsy", date, ""), addSpecimen(negative, "1B", "Biopsy", date, "")}, "[] note[ERBB2] note[ERBB2]"},
		"two identifiers":           {objects{addIdentifier(positive, "urn:a", "1A"), addIdentifier(negative, "urn:a", "1B")}, "[ERBB2:positive]"},
		"one identifier":            {objects{addIdentifier(positive, "urn:a", "1A"), addIdentifier(negative, "urn:a", "1A")}, "[ERBB2:negative]"},
		"two systems":               {objects{addIdentifier(variant, "urn:a", "1A"), addIdentifier(retraction, "urn:b", "7")}, "[] note[EGFR EGFR]"},
		"two sites":                 {objects{addText(variant, "bodySite", "Lung"), addText(absent, "bodySite", "Liver")}, "[EGFR:L858R]"},
		"two sites, amended":        {objects{addText(variant, "bodySite", "Lung"), addText(retraction, "bodySite", "Left lung")}, "[] note[EGFR EGFR]"},
		"two sites, unread":         {objects{addText(unread, "bodySite", "Lung"), addText(retraction, "bodySite", "Liver")}, "[] note[EGFR]"},
		"two sites, marker":         {objects{addText(positive, "bodySite", "Lung"), addText(negative, "bodySite", "Liver")}, "[] note[ERBB2] note[ERBB2]"},
		"two methods":               {objects{addText(laterPreliminary, "method", "NGS"), addText(absent, "method", "PCR")}, "[EGFR:L858R]"},
		"only one method":           {objects{variant, addText(absent, "method", "PCR")}, "[] note[EGFR EGFR]"},
		"correction adds a method":  {objects{variant, addText(retraction, "method", "PCR")}, "[]"},
		"preliminary after final":   {objects{laterPreliminary, absent}, "[] note[EGFR EGFR]"},
		"copy number and mutation":  {objects{fhir.NewVariant(date, "EGFR", "p.L858R"), absentCopyNumber}, "[EGFR:L858R]"},
		"copy number retracted":     {objects{fhir.NewVariant(date, "EGFR", "amplification"), absentCopyNumber}, "[]"},
	})
}

func TestSpecimenDecidesWhetherAResultReplacesAnEarlierOne(t *testing.T) {
	for expected, descriptions := range map[string][]string{
		"[ER:positive]": {"Benign breast tissue", "Ductal carcinoma, in situ", "DCIS"},
		"[ER:negative]": {"IMC with DCIS", "Breast tumor excision", "FFPE block", "Left axillary lymph node, core biopsy (S20-1234 B2)"},
		"[] note[ER]": {
			"Breast biopsy, no invasion of stroma", "Breast cancer, DCIS present", "Lumpectomy, margins negative for carcinoma", "Breast biopsy, no DCIS", "Tumor bed, left breast: no invasive carcinoma",
			"Mastectomy: margins negative for carcinoma", "Tumor bed, no residual DCIS", "Breast Ca, DCIS present", "Fibroadenoma", "Left breast, fibrocystic change",
			"Chest wall: no invasive carcinoma", "DCIS, invasive carcinoma not identified", "DCIS; invasion: absent", "Breast Ca with DCIS", "Tumor bed", "Lung cancer, no invasion of pleura",
			"Pleura negative for invasive carcinoma", "Re-excision margins negative for invasive carcinoma", "DCIS, no evidence of invasive carcinoma",
			"Benign breast tissue, negative for carcinoma", "DCIS, no residual invasive carcinoma", "Sentinel lymph node, negative for carcinoma",
			"DCIS, nodes negative for metastasis", "DCIS, no definite stromal invasion", "Breast cancer, no DCIS",
			"Invasive carcinoma and fibroadenoma", "Ductal carcinoma, in situ and invasive", "DCIS, no microinvasion",
			"Biopsy, negative for invasion",
		},
	} {
		for _, description := range descriptions {
			later := newNamedTest("2020-09-01", "Estrogen receptor", "Negative").With("specimen", fhir.Object{"display": description})
			checkResultsInBothOrders(t, map[string]resultsCase{description: {objects{newNamedTest("2020-01-02", "Estrogen receptor", "Positive"), later}, expected}})
		}
	}
}

func TestResultWithControlsIsReadOrMarkedUnread(t *testing.T) {
	for _, test := range []struct{ name, value, expected string }{
		{"EGFR mutation PCR with internal control for exons 18-21", "L858R", "[EGFR:L858R]"},
		{"HER2 IHC WITH CONTROLS FFPE", "3+", "[ERBB2:positive]"},
		{"ALK IHC with controls D5F3", "Positive", "[ALK:fusion]"},
		{"EGFR mutation PCR with control DNA", "L858R", "[] note[EGFR]"},
		{"HER2 IHC with positive and negative controls", "3+", "[] note[ERBB2]"},
	} {
		checkResultsInBothOrders(t, map[string]resultsCase{test.name: {objects{newNamedTest("2020-01-02", test.name, test.value)}, test.expected}})
	}
	checkResultsInBothOrders(t, map[string]resultsCase{"earlier result": {
		objects{newNamedTest("2020-01-02", "HER2 IHC", "0"), newNamedTest("2020-01-20", "HER2 IHC with positive and negative controls", "3+")}, "[] note[ERBB2]",
	}})
}

func TestVariantWithoutASymbolBeforeTheOnsetIsUnread(t *testing.T) {
	chart := readChart(t, fhir.NewBundle(lungCancer.With("onsetDateTime", "2020-01-01"), fhir.NewVariant("2017-01-02", "", "p.L858R")))
	if len(chart.Notes) != 1 || !chart.Notes[0].IsUnnamedVariant || !slices.Contains(chart.Notes[0].UnreadGenes, AnyGene) {
		t.Errorf("got the notes %+v, expected one of an unnamed variant", chart.Notes)
	}
}
