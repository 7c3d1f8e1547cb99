package cdshooks

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const unreadWarning = "an unread item can bar a therapy"

func formatDate(ageDayCount int) string {
	return time.Now().AddDate(0, 0, -ageDayCount).Format(time.DateOnly)
}

// searchResources returns the Bundle with which a FHIR server answers template.
func searchResources(t testing.TB, template string, resources []fhir.Object) fhir.Object {
	resourceType, query, _ := strings.Cut(template, "?")
	parameters := require.Value(url.ParseQuery(query))
	for name := range parameters {
		if !slices.Contains([]string{"patient", "code", "_include", "_sort", "_count"}, name) {
			t.Fatalf("template %s has the unsupported parameter %s", template, name)
		}
	}
	var found []fhir.Object
	for _, resource := range resources {
		var elements struct {
			Code                          struct{ Coding []struct{ Code string } }
			Specimen, MedicationReference struct{ Reference string }
		}
		require.NoError(t, json.Unmarshal(resource.Encode(), &elements))
		hasCode := slices.ContainsFunc(elements.Code.Coding, func(item struct{ Code string }) bool {
			return slices.Contains(strings.Split(parameters.Get("code"), ","), item.Code)
		})
		if resource["resourceType"] != resourceType || parameters.Has("code") && !hasCode {
			continue
		}
		found = append(found, resource)
		included := map[string]string{"Observation:specimen": elements.Specimen.Reference, resourceType + ":medication": elements.MedicationReference.Reference}[parameters.Get("_include")]
		for _, other := range resources {
			if other["resourceType"].(string)+"/"+other["id"].(string) == included {
				found = append(found, other)
			}
		}
	}
	return fhir.NewBundle(found...)
}

// newTemplateCall fills the prefetch of order-select from the discovery document, as a health record system does.
func (f *fixture) newTemplateCall(drug string, resources ...fhir.Object) fhir.Object {
	var document struct{ Services []descriptor }
	require.NoError(f.t, json.Unmarshal(f.sendRequest(http.MethodGet, discoveryPath, f.signToken(discoveryPath, nil), nil).Body.Bytes(), &document))
	prefetch := fhir.Object{}
	for key, template := range document.Services[1].Prefetch {
		prefetch[key] = searchResources(f.t, template, resources)
	}
	return newOrderSelect(drug, nil).With("prefetch", prefetch)
}

func newNamedResult(ageDayCount int, code, name, value string) fhir.Object {
	return fhir.NewObservation(code, formatDate(ageDayCount), "", value).With("code", fhir.NewConcept(code, name))
}

var (
	tumorALK  = newNamedResult(600, "78205-2", "ALK gene rearrangements", "Positive")
	plasmaALK = newNamedResult(20, "78205-2", "ALK gene rearrangements", "Negative").With("specimen", fhir.Object{"reference": "Specimen/plasma"})
)

func TestTemplatesSelectWhatTheChartReads(t *testing.T) {
	statement := fhir.NewAdministration(formatDate(300), "").With("resourceType", "MedicationStatement").With("medicationCodeableConcept", nil).
		With("medicationReference", fhir.Object{"reference": "Medication/tablet"})
	for expected, test := range map[string]struct {
		resources []fhir.Object
		// isCoded is true if the required searches suffice.
		isCoded bool
	}{
		"ecog 3+":       {[]fhir.Object{newNamedResult(3, "89247-1", "", "4")}, true},
		"reduced lvef":  {[]fhir.Object{newNamedResult(400, "10230-1", "", "60%"), newNamedResult(5, "79991-6", "", "30%")}, true},
		`"fusion"`:      {[]fhir.Object{tumorALK, plasmaALK, {"resourceType": "Specimen", "id": "plasma", "type": fhir.Object{"text": "Plasma"}}}, true},
		"T790M":         {[]fhir.Object{newNamedResult(5, "55769-4", "EGFR gene c.2369C>T [Presence] in Blood or Tissue by Molecular genetics method", "Detected")}, true},
		"ROS1":          {[]fhir.Object{newNamedResult(5, "local", "ROS1 FISH", "Positive")}, false},
		"ERBB2":         {[]fhir.Object{newNamedResult(5, "local", "HER2 IHC test kit", "3+")}, false},
		"ugt1a1 defici": {[]fhir.Object{newNamedResult(5, "local", "UGT1A1 genotype", "*28/*28")}, false},
		"egfr_inhibit":  {[]fhir.Object{statement, {"resourceType": "Medication", "id": "tablet", "code": fhir.Object{"text": "erlotinib"}}}, true},
	} {
		f := newFixture(t)
		call := f.newTemplateCall("pemetrexed", append(test.resources, lungCancer)...)
		if test.isCoded {
			delete(call["prefetch"].(fhir.Object), "otherObservations")
		}
		text, _ := f.submitCall(call)
		if !strings.Contains(strings.Join(f.listRequests(), ""), expected) || strings.Contains(text, "Searches without") != test.isCoded {
			t.Errorf("got the requests %q and the card %s, expected %s", f.listRequests(), text, expected)
		}
	}
}

func TestTemplatesGiveTheProfileOfTheWholeChart(t *testing.T) {
	f := newFixture(t)
	_, expected := f.submitCall(newCall("pemetrexed", fhir.ListOrdinaryResources()...))
	text, actual := f.submitCall(f.newTemplateCall("pemetrexed", fhir.ListOrdinaryResources()...))
	if actual == nil || !actual.Equal(*expected) || strings.Contains(text, unreadWarning) {
		t.Errorf("got the profile %+v and the card %s, expected %+v and no warning", actual, text, expected)
	}
}

func TestFirstPageOfOtherObservationsIsUsedAndNamed(t *testing.T) {
	f := newFixture(t)
	call := f.newTemplateCall("pemetrexed", lungCancer, newNamedResult(5, "local", "LVEF", "30%"))
	prefetch := call["prefetch"].(fhir.Object)
	prefetch["otherObservations"] = prefetch["otherObservations"].(fhir.Object).With("total", 9000)
	if text, sent := f.submitCall(call); sent == nil || !slices.Contains(sent.Qualifiers, "reduced lvef") || !strings.Contains(text, "1 of 9000 results") {
		t.Errorf("got the profile %+v and the card %s", sent, text)
	}
}

func TestServerWarningIsOnTheCard(t *testing.T) {
	for message, statesOmission := range map[string]bool{"resources were omitted": true, "the record can be longer": false} {
		outcome := fhir.Object{"resourceType": "OperationOutcome", "issue": []fhir.Object{{"severity": "warning", "code": "processing", "diagnostics": message}}}
		call := newCall("pemetrexed", lungCancer)
		call["prefetch"].(fhir.Object)["medicationAdministrations"] = fhir.NewBundle(outcome)
		if text, sent := newFixture(t).submitCall(call); sent == nil || !strings.Contains(text, message) || strings.Contains(text, unreadWarning) != statesOmission {
			t.Errorf("%s: got the profile %+v and the card %s", message, sent, text)
		}
	}
}

func TestAbsentSpecimenNeedsAReviewOnlyIfResultsDisagree(t *testing.T) {
	f := newFixture(t)
	if text, sent := f.submitCall(newCall("pemetrexed", lungCancer, tumorALK, plasmaALK)); sent != nil || !strings.Contains(text, "lacks the Specimen") {
		t.Errorf("opposite results: got the profile %+v and the card %s, expected a review", sent, text)
	}
	if text, sent := f.submitCall(newCall("pemetrexed", lungCancer, plasmaALK)); sent == nil || !strings.Contains(text, "lacks its Specimen") {
		t.Errorf("one result: got the profile %+v and the card %s, expected a note", sent, text)
	}
}

func TestExcludingRecordIsSentOrGivesAWarning(t *testing.T) {
	newPercentage := func(value float64) fhir.Object { return fhir.Object{"value": value, "unit": "%"} }
	normal, latest := newNamedResult(400, "10230-1", "", "60%"), newNamedResult(5, "10230-1", "", "").With("valueCodeableConcept", nil)
	deficient := newNamedResult(100, "79719-1", "", "Poor metabolizer")
	newPanel := func(namesAndValues ...string) []fhir.Object {
		var components []fhir.Object
		for pair := range slices.Chunk(namesAndValues, 2) {
			components = append(components, fhir.Object{"code": fhir.Object{"text": pair[0]}, "valueString": pair[1]})
		}
		return []fhir.Object{newNamedResult(5, "local", "DPYD genotyping", "").With("component", components)}
	}
	newCodedPanel := func(code string) []fhir.Object {
		return []fhir.Object{newPanel()[0].With("component", []fhir.Object{
			{"code": fhir.Object{"text": "DPYD*13"}, "valueString": "Not detected"}, {"code": fhir.Object{"text": "DPYD*2A"}, "valueCodeableConcept": fhir.NewConcept(code, "")},
		})}
	}
	newScores := func(name string, namesAndValues ...string) []fhir.Object {
		return []fhir.Object{newPanel(namesAndValues...)[0].With("code", fhir.Object{"text": name})}
	}
	for name, test := range map[string]struct {
		resources     []fhir.Object
		expectedTerms string
		hasWarning    bool
	}{
		"range":                {[]fhir.Object{normal, latest.With("valueRange", fhir.Object{"low": newPercentage(30), "high": newPercentage(35)})}, "reduced lvef", false},
		"range as text":        {[]fhir.Object{normal, latest.With("valueString", "30 - 35 %")}, "reduced lvef", false},
		"integer":              {[]fhir.Object{normal, latest.With("valueInteger", 35)}, "reduced lvef", false},
		"fraction":             {[]fhir.Object{normal, latest.With("valueQuantity", fhir.Object{"value": 0.35, "code": "1"})}, "reduced lvef", false},
		"upper bound":          {[]fhir.Object{normal, latest.With("valueString", "<40%")}, "reduced lvef", false},
		"panel":                {[]fhir.Object{normal, newNamedResult(5, "echo", "Echocardiogram", "").With("component", []fhir.Object{latest.With("valueInteger", 35)})}, "reduced lvef", false},
		"open range":           {[]fhir.Object{normal, latest.With("valueString", "45-55%")}, "", true},
		"no value":             {[]fhir.Object{normal, latest}, "", true},
		"later failure":        {[]fhir.Object{normal.With("valueCodeableConcept", fhir.Object{"text": "30%"}), latest.With("valueString", "poor windows")}, "reduced lvef", true},
		"earlier failure":      {[]fhir.Object{normal, newNamedResult(500, "10230-1", "", "poor windows")}, "", false},
		"right ventricle":      {[]fhir.Object{newNamedResult(5, "local", "Right ventricular ejection fraction", "40%")}, "", false},
		"gene in value":        {[]fhir.Object{newNamedResult(5, "84413-4", "Genotype display name", "DPYD *1/*2A")}, "dpd deficiency", false},
		"failed retest":        {[]fhir.Object{deficient, newNamedResult(5, "79719-1", "", "Test not performed")}, "dpd deficiency", true},
		"normal genotype":      {[]fhir.Object{newNamedResult(5, "79719-1", "", "Normal metabolizer")}, "", false},
		"diagnosis code":       {[]fhir.Object{fhir.NewProblem("Z94.0", ""), fhir.NewProblem("M06.9", "")}, "autoimmune disease,organ transplant", false},
		"diagnosis name":       {[]fhir.Object{fhir.NewProblem("", "Idiopathic pulmonary fibrosis")}, "interstitial lung disease", false},
		"short LVEF name":      {[]fhir.Object{newNamedResult(5, "local", "Echo EF Estimated", "30%"), newNamedResult(1, "local", "EF slope", "80")}, "reduced lvef", false},
		"DPD phenotype":        {[]fhir.Object{newNamedResult(5, "local", "DPD phenotype", "Poor metabolizer")}, "dpd deficiency", false},
		"ECOG with range":      {[]fhir.Object{newNamedResult(5, "local", "ECOG Performance Status (0-5)", "4")}, "ecog 3+", false},
		"ECOG in full":         {[]fhir.Object{newNamedResult(5, "local", "Eastern Cooperative Oncology Group performance status", "4")}, "ecog 3+", false},
		"unread ECOG":          {[]fhir.Object{newNamedResult(5, "89247-1", "", "4 - Completely disabled")}, "", true},
		"outdated ECOG":        {[]fhir.Object{newNamedResult(9, "89247-1", "", "bedbound"), newNamedResult(5, "89247-1", "", "1")}, "", false},
		"opposite ECOGs":       {[]fhir.Object{newNamedResult(5, "89262-0", "", "4"), newNamedResult(5, "89247-1", "", "1")}, "", true},
		"test kit":             {[]fhir.Object{newNamedResult(5, "local", "Pregnancy test kit", "Negative"), newNamedResult(4, "local", "Kit lot #", "AB123")}, "", false},
		"system review":        {[]fhir.Object{newNamedResult(5, "local", "ROS Respiratory", "Negative")}, "", false},
		"carrier in a panel":   {newPanel("c.1905+1G>A", "Heterozygous", "DPYD*13", "*1/*1"), "", true},
		"other normal gene":    {newPanel("DPYD*2A", "Heterozygous", "UGT1A1 phenotype", "Normal metabolizer"), "", true},
		"normal panel":         {newPanel("c.1905+1G>A", "Not detected", "DPYD*13", "Wild type"), "", false},
		"normal phenotype":     {newPanel("Phenotype", "Normal metabolizer", "Activity score", "2"), "", false},
		"diagnosis suffix":     {[]fhir.Object{fhir.NewProblem("", "DPD deficiency (CMS/HCC)")}, "dpd deficiency", false},
		"mention of a gene":    {[]fhir.Object{fhir.NewProblem("", "Carrier of a DPYD allele")}, "", true},
		"mention of a term":    {[]fhir.Object{fhir.NewProblem("", "Probably cisplatin ineligible")}, "", true},
		"UGT1A1 variant":       {[]fhir.Object{fhir.NewVariant(formatDate(5), "UGT1A1", "p.G71R")}, "", true},
		"absent variant":       {[]fhir.Object{fhir.NewVariant(formatDate(5), "UGT1A1", "p.G71R").With("valueCodeableConcept", fhir.NewConcept("LA9634-2", ""))}, "", false},
		"EF with a method":     {[]fhir.Object{normal, newNamedResult(5, "local", "EF (MOD-bp)", "30%")}, "reduced lvef", false},
		"pediatric LVEF":       {[]fhir.Object{normal, newNamedResult(5, "local", "LVEF, pediatric echo", "30%")}, "reduced lvef", false},
		"unknown EF name":      {[]fhir.Object{normal, newNamedResult(5, "local", "Stress_EF", "30%")}, "", true},
		"EF in a narrative":    {[]fhir.Object{normal, newNamedResult(5, "local", "Conclusion", "Dilated ventricle, EF 30%")}, "", true},
		"ECOG with a rater":    {[]fhir.Object{newNamedResult(5, "local", "ECOG PS (physician)", "4")}, "ecog 3+", false},
		"unknown scale":        {[]fhir.Object{newNamedResult(5, "local", "Performance status", "4")}, "", true},
		"good unknown scale":   {[]fhir.Object{newNamedResult(5, "local", "Performance status", "90"), newNamedResult(4, "local", "ECOG at triage", "1")}, "", false},
		"coded metastasis":     {[]fhir.Object{fhir.NewProblem("C79.31", "")}, "brain metastases", false},
		"named metastasis":     {[]fhir.Object{fhir.NewProblem("", "Cerebellar and liver metastases")}, "brain metastases,liver metastases", false},
		"site of a metastasis": {[]fhir.Object{fhir.NewMetastasis(formatDate(5)).With("bodySite", []fhir.Object{{"text": "Liver structure"}})}, "liver metastases", false},
		"doubtful metastasis":  {[]fhir.Object{fhir.NewProblem("", "Brain metastases versus abscess")}, "", true},
		"denied metastasis":    {[]fhir.Object{fhir.NewProblem("", "No brain metastases")}, "", false},
		"cyst":                 {[]fhir.Object{fhir.NewProblem("C79.51", "Bone metastases and liver cyst")}, "bone metastases", false},
		"further lesion":       {[]fhir.Object{fhir.NewProblem("", "Bone metastases with brain lesion")}, "bone metastases", true},
		"metastatic lesion":    {[]fhir.Object{fhir.NewProblem("", "Metastatic brain lesion")}, "brain metastases", false},
		"denied organ":         {[]fhir.Object{fhir.NewProblem("C79.51", "Bone metastases, no brain involvement")}, "bone metastases", true},
		"organ of the primary": {[]fhir.Object{fhir.NewProblem("C79.51", "Bone metastases, lung primary")}, "bone metastases", false},
		"organ of nodes":       {[]fhir.Object{fhir.NewProblem("", "Metastasis to hilar lymph nodes of the lung")}, "", false},
		"text beside a score":  {[]fhir.Object{newNamedResult(5, "89247-1", "", "4"), newNamedResult(5, "local", "ECOG description", "bedbound")}, "ecog 3+", false},
		"text after a score":   {[]fhir.Object{newNamedResult(9, "89247-1", "", "1"), newNamedResult(5, "local", "ECOG description", "bedbound")}, "", true},
		"opposite scale":       {[]fhir.Object{newNamedResult(5, "89247-1", "", "1"), newNamedResult(5, "local", "Performance status", "4")}, "", true},
		"rater of a score":     {[]fhir.Object{newNamedResult(9, "89247-1", "", "4"), newNamedResult(5, "local", "ECOG assessed by", "A nurse")}, "ecog 3+", false},
		"trial group":          {[]fhir.Object{newNamedResult(5, "local", "ECOG-ACRIN enrollment", "Yes")}, "", false},
		"ECOG component":       {[]fhir.Object{newNamedResult(5, "local", "Assessment", "").With("component", []fhir.Object{newNamedResult(5, "local", "ECOG", "4")})}, "ecog 3+", false},
		"Karnofsky acronym":    {[]fhir.Object{newNamedResult(5, "local", "KPS", "30")}, "ecog 3+", false},
		"legacy variant name":  {newPanel("DPYD IVS14+1G>A", "Heterozygous", "DPYD D949V", "*1/*1"), "", true},
		"normal pharmacogene":  {newPanel("DPYD*2A", "Detected", "CYP2D6 phenotype", "Normal metabolizer"), "", true},
		"poor pharmacogene":    {newPanel("DPYD*2A", "Not detected", "TPMT phenotype", "Poor metabolizer"), "", false},
		"specimen component":   {newPanel("DPYD*2A", "Wild type", "Specimen type", "Blood"), "", false},
		"named panel":          {newScores("Performance status", "ECOG", "4", "Pain score", "3"), "ecog 3+", false},
		"ECOG panel":           {newScores("ECOG", "ECOG score", "4", "KPS", "30", "ECOG description", "bedbound"), "ecog 3+", false},
		"good panel":           {newScores("Karnofsky / ECOG", "KPS", "90", "ECOG", "1", "ECOG description", "ambulatory"), "", false},
		"second component":     {newScores("Assessment", "ECOG before illness", "0", "ECOG today", "4"), "", true},
		"opposite components":  {newScores("Assessment", "ECOG", "1", "Zubrod", "4"), "", true},
		"publisher of a scale": {[]fhir.Object{newNamedResult(5, "local", "ECOG-ACRIN Performance Status", "4 - Completely disabled")}, "", true},
		"ECOG as a grade":      {[]fhir.Object{newNamedResult(5, "89247-1", "", "Grade 4")}, "ecog 3+", false},
		"WHO PS":               {[]fhir.Object{newNamedResult(5, "local", "WHO PS", "4")}, "ecog 3+", false},
		"unlisted gene":        {newPanel("DPYD*2A", "Detected", "NAT2 phenotype", "Normal metabolizer"), "", true},
		"three-letter variant": {newPanel("DPYD*2A", "Detected", "DPYD Asp949Val", "*1/*1"), "", true},
		"metastatic disease":   {[]fhir.Object{fhir.NewProblem("", "Metastatic liver disease")}, "liver metastases", false},
		"other liver disease":  {[]fhir.Object{fhir.NewProblem("", "Bone metastases and liver disease")}, "bone metastases", false},
		"organ before a slash": {[]fhir.Object{fhir.NewProblem("", "Liver/lymph node metastases")}, "liver metastases", false},
		"denial after and":     {[]fhir.Object{fhir.NewProblem("", "Brain metastases and no liver metastases")}, "brain metastases", false},
		"organ before primary": {[]fhir.Object{fhir.NewProblem("", "Metastasis to brain primary lung")}, "brain metastases", false},
		"unknown primary":      {[]fhir.Object{fhir.NewProblem("", "Unknown primary liver metastases")}, "liver metastases", false},
		"limit of an LVEF":     {[]fhir.Object{newNamedResult(40, "local", "LVEF", "30%"), newNamedResult(5, "local", "LVEF lower limit of normal", "55%")}, "reduced lvef", false},
		"change of an LVEF":    {[]fhir.Object{newNamedResult(5, "local", "LVEF change from baseline", "5%")}, "", true},
		"baseline LVEF":        {[]fhir.Object{newNamedResult(40, "local", "LVEF", "60%"), newNamedResult(5, "local", "Baseline LVEF", "30%")}, "reduced lvef", false},
		"LVEF and reference":   {[]fhir.Object{newNamedResult(5, "local", "LVEF (reference 55-70%)", "30%")}, "reduced lvef", false},
		"normal baseline":      {[]fhir.Object{newNamedResult(40, "local", "LVEF", "30%"), newNamedResult(5, "local", "Baseline LVEF", "60%")}, "reduced lvef", false},
		"future LVEF":          {[]fhir.Object{newNamedResult(40, "local", "LVEF", "30%"), newNamedResult(-4000, "local", "LVEF", "60%")}, "reduced lvef", false},
		"coded carrier":        {newCodedPanel("LA6706-1"), "", true},
		"coded absence":        {newCodedPanel("LA9634-2"), "", false},
		"described Karnofsky":  {[]fhir.Object{newNamedResult(5, "local", "Karnofsky", "30 - Severely disabled")}, "ecog 3+", false},
		"ECOG beside a marker": {newScores("Oncology assessment", "ECOG", "4", "PD-L1 TPS", "60%"), "ecog 3+", false},
		"beside *1/*1":         {newPanel("DPYD genotype", "*1/*1", "DPYD c.2846A>T", "Heterozygous"), "", true},
		"benign variant":       {newPanel("DPYD phenotype", "Normal metabolizer", "DPYD c.85T>C", "Heterozygous"), "", false},
		"DPD test":             {[]fhir.Object{newNamedResult(5, "local", "DPD test", "Reduced to a half")}, "", true},
		"Karnofsky in words":   {[]fhir.Object{newNamedResult(5, "89243-0", "", "Severely disabled")}, "", true},
		"ECOG beside a status": {[]fhir.Object{fhir.NewDiseaseStatus(formatDate(5), "Stable disease").With("component", []fhir.Object{newNamedResult(5, "89247-1", "", "4")})}, "ecog 3+", false},
		"hormone resistance":   {[]fhir.Object{fhir.NewProblem("Z19.2", "")}, "", false},
		"mention":              {[]fhir.Object{fhir.NewProblem("", "Awaiting kidney transplant")}, "", true},
	} {
		text, sent := newFixture(t).submitCall(newCall("pemetrexed", append(test.resources, lungCancer)...))
		if sent == nil || strings.Join(sent.Qualifiers, ",") != test.expectedTerms || strings.Contains(text, unreadWarning) != test.hasWarning || test.hasWarning && strings.Contains(text, "normal lvef") {
			t.Errorf("%s: got the profile %#v and the card %s", name, sent, text)
		}
	}
}

func TestLaterRelapseStatusNeedsAReviewOfAnEarlyStage(t *testing.T) {
	for status, expected := range map[string]bool{"Recurrence": true, "No evidence of recurrence": false} {
		f := newFixture(t)
		_, sent := f.submitCall(f.newTemplateCall("pemetrexed", lungCancer, fhir.NewStageGroup(formatDate(600), "II"), fhir.NewDiseaseStatus(formatDate(10), status)))
		if (sent == nil) != expected {
			t.Errorf("%s: got the profile %+v, expected isReviewed %t", status, sent, expected)
		}
	}
}

func TestSelectedOrderGivesItsSettingOrAnUnknownDrugCard(t *testing.T) {
	call := newCall("cisplatin", lungCancer)
	order := fhir.NewOrder(formatDate(0), "cisplatin").With("status", "draft").With("reasonCode", []fhir.Object{{"text": "Adjuvant"}})
	call["context"].(fhir.Object)["draftOrders"] = fhir.NewBundle(order)
	if _, sent := newFixture(t).submitCall(call); sent == nil || !slices.Equal(sent.Qualifiers, []string{"adjuvant"}) {
		t.Errorf("got the profile %#v, expected the qualifier adjuvant", sent)
	}
	if text, _ := newFixture(t).submitCall(newCall("OSIMERT 80MG TAB", lungCancer)); !strings.HasPrefix(text, "The selected drug is not known") {
		t.Errorf("got the card %q for an abbreviated drug", text)
	}
}

func TestCodeOrBodySiteGivesAQualifier(t *testing.T) {
	for expected, conditions := range map[string][]fhir.Object{
		"ascending":            {fhir.NewProblem("C18.2", "Colon adenocarcinoma")},
		"cecum":                {fhir.NewCancer("colon", "Colon adenocarcinoma").With("bodySite", []fhir.Object{{"text": "Cecum structure"}})},
		"hepatic flexure":      {fhir.NewProblem("C18.3", "Colon adenocarcinoma")},
		"castration resistant": {fhir.NewProblem("C61", "Prostate adenocarcinoma"), fhir.NewProblem("Z19.2", "")},
	} {
		if text, sent := newFixture(t).submitCall(newCall("docetaxel", conditions...)); sent == nil || !slices.Contains(sent.Qualifiers, expected) {
			t.Errorf("got the profile %#v and the card %s, expected the qualifier %s", sent, text, expected)
		}
	}
}

func TestSideOfAnotherOrganIsNoPartOfTheColon(t *testing.T) {
	for site, expected := range map[string]string{"Right colon": "right", "Right lateral wall of rectum": "", "Right lobe of liver": ""} {
		text, sent := newFixture(t).submitCall(newCall("docetaxel", fhir.NewCancer("colon", "Colorectal adenocarcinoma").With("bodySite", []fhir.Object{{"text": site}})))
		if sent == nil || strings.Join(sent.Qualifiers, ",") != expected {
			t.Errorf("%s: got the profile %#v and the card %s, expected the qualifiers %q", site, sent, text, expected)
		}
	}
}

func TestEachSearchAsksForALargePage(t *testing.T) {
	for key, template := range buildTemplates(orderSelectHook) {
		if !strings.HasSuffix(template, "&_count=2000") {
			t.Errorf("the template %s of %s has no _count", template, key)
		}
	}
}

func TestCardSendsWhatARuleReadsOfAResult(t *testing.T) {
	newTest := func(ageDayCount int, name, value string) fhir.Object {
		return newNamedResult(ageDayCount, "local", name, value).With("id", fmt.Sprint(name[:2], ageDayCount))
	}
	breast, erlotinib := fhir.NewCancer("cancer", "Breast invasive ductal carcinoma"), newPastOrder(100, "erlotinib", "completed")
	for name, test := range map[string]struct {
		resources []fhir.Object
		expected  string
	}{
		"triple-negative":   {[]fhir.Object{breast, newTest(9, "ER", "Negative"), newTest(9, "PR", "Negative"), newTest(9, "HER2 IHC", "0")}, "[ER:negative ERBB2:negative] [her2 ihc 0]"},
		"low CPS":           {[]fhir.Object{breast, newTest(9, "PD-L1 CPS", "2")}, "[] [cps under 10]"},
		"later CPS":         {[]fhir.Object{breast, newTest(90, "PD-L1 CPS", "2"), newTest(9, "PD-L1 CPS", "20")}, "[] []"},
		"absent resistance": {[]fhir.Object{lungCancer, erlotinib, newTest(9, "EGFR T790M", "Not detected")}, "[] [absence of t790m]"},
		"before treatment":  {[]fhir.Object{lungCancer, erlotinib, newTest(120, "EGFR T790M", "Not detected")}, "[] []"},
		"found as well":     {[]fhir.Object{lungCancer, erlotinib, newTest(20, "EGFR T790M", "Not detected"), newTest(9, "EGFR T790M", "Detected")}, "[EGFR:T790M] []"},
		"name of a marker":  {[]fhir.Object{lungCancer, newTest(9, "dMMR", "Detected"), newTest(9, "Heart rate", "Positive")}, "[MMR:deficient] []"},
	} {
		text, sent := newFixture(t).submitCall(newCall("docetaxel", test.resources...))
		if sent == nil || fmt.Sprint(sent.Biomarkers, sent.Qualifiers) != test.expected {
			t.Errorf("%s: got the profile %#v and the card %s, expected %s", name, sent, text, test.expected)
		}
	}
}
