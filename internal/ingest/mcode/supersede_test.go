package mcode

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// numberResources gives resources ids in their order, which is the order in which a chart reads them.
func numberResources(resources objects) (numbered objects) {
	for index, resource := range resources {
		numbered = append(numbered, resource.With("id", fmt.Sprint(index)))
	}
	return numbered
}

// checkFindingsInBothOrders is checkFindings with ascending and with descending ids.
func checkFindingsInBothOrders(t *testing.T, cases map[string]findingsCase) {
	t.Helper()
	for name, test := range cases {
		ascending := numberResources(test.resources)
		slices.Reverse(test.resources)
		checkFindings(t, map[string]findingsCase{name: {ascending, test.expected, test.note}, name + ", reversed": {numberResources(test.resources), test.expected, test.note}})
	}
}

func TestLastValidResultHolds(t *testing.T) {
	const receptor, stain, probe = "85337-4", "85319-2", "31150-6"
	newResult := func(code, text, status, issueTime string) fhir.Object {
		return fhir.NewObservation(code, "2020-01-01", "", text).With("status", status).With("issued", "2020-01-09T"+issueTime+":00Z")
	}
	positive := fhir.NewObservation(receptor, "2020-01-01", "", "Positive")
	percentage := positive.With("valueCodeableConcept", nil).With("valueQuantity", fhir.Object{"value": 0, "unit": "%"})
	variant := fhir.NewVariant("2020-01-01", "BRAF", "p.V600E")
	checkFindingsInBothOrders(t, map[string]findingsCase{
		"final after preliminary":      {objects{newResult(stain, "Positive", "preliminary", "09:00"), newResult(stain, "Negative", "final", "09:00")}, "[ERBB2:negative]", "replaces"},
		"corrected after final":        {objects{newResult(receptor, "Positive", "final", "09:00"), newResult("16112-5", "Negative", "corrected", "10:00")}, "[ER:negative]", "replaces"},
		"later issue":                  {objects{newResult(receptor, "Positive", "final", "09:00"), newResult(receptor, "Negative", "final", "10:00")}, "[ER:negative]", "replaces"},
		"corrected to equivocal":       {objects{newResult(stain, "Positive", "final", "09:00"), newResult(stain, "Equivocal", "amended", "10:00")}, "[]", "replaces"},
		"report without a sample date": {objects{newResult(stain, "Positive", "preliminary", "09:00").With("effectiveDateTime", nil), newResult(stain, "Negative", "final", "10:00")}, "[ERBB2:negative]", "replaces"},
		"later percentage in a panel": {objects{positive, fhir.NewObservation("panel", "2020-09-01", "", "").With("valueCodeableConcept", nil).
			With("component", objects{{"code": fhir.NewConcept(receptor, ""), "valueQuantity": fhir.Object{"value": 0}}})}, "[]", "no readable result"},
		"no order":                    {objects{positive, fhir.NewObservation(receptor, "2020-01-01", "", "Negative")}, "[]", "opposite"},
		"no order of months":          {objects{positive, fhir.NewObservation(receptor, "2020-01", "", "Negative")}, "[]", "year or month"},
		"another assay":               {objects{newResult(stain, "3+", "final", "09:00"), newResult(probe, "Negative", "final", "10:00")}, "[ERBB2:positive]", ""},
		"later percentage":            {objects{positive, percentage.With("effectiveDateTime", "2020-09-01")}, "[]", "no readable result"},
		"percentage of one day":       {objects{positive, percentage}, "[ER:positive]", "no readable result"},
		"later test without value":    {objects{positive, positive.With("valueCodeableConcept", nil).With("effectiveDateTime", "2020-09-01")}, "[ER:positive]", "no readable result"},
		"equivocal stain after probe": {objects{newResult(probe, "Amplified", "final", "09:00"), fhir.NewObservation(stain, "2020-01-05", "", "Equivocal")}, "[ERBB2:positive]", "uncertain"},
		"retracted variant":           {objects{variant, variant.With("status", "corrected").With("valueCodeableConcept", fhir.NewConcept("LA9634-2", ""))}, "[]", "replaces"},
		"status outside FHIR":         {objects{variant.With("status", "deleted")}, "[]", "not a code of FHIR"},
		"range flag":                  {objects{percentage.With("interpretation", objects{fhir.NewConcept("L", "Low")})}, "[]", "no readable result"},
	})
}

func TestEachStatedChangeAndOnlyThatIsAFinding(t *testing.T) {
	newVariant := func(changes ...string) objects {
		components := objects{fhir.NewComponent(geneCode, "", "EGFR")}
		for _, change := range changes {
			components = append(components, fhir.NewComponent(proteinChangeCode, "", change))
		}
		return objects{fhir.NewVariant("2020-01-01", "", "").With("component", components)}
	}
	newResult := func(code, name, text string) objects {
		return objects{fhir.NewObservation(code, "2020-01-01", "", text).With("code", fhir.NewConcept(code, name))}
	}
	const both = "[EGFR:L858R EGFR:T790M]"
	checkFindings(t, map[string]findingsCase{
		"list":              {newVariant("p.L858R, p.T790M"), both, ""},
		"list without p.":   {newVariant("L858R/T790M"), both, ""},
		"allele":            {newVariant("NP_1.1:p.[(Leu858Arg);(Thr790Met)]"), both, ""},
		"components":        {newVariant("p.Gln787=", "p.L858R", "p.T790M"), both, ""},
		"list as a value":   {newResult("21665-5", "", "L858R, T790M"), both, ""},
		"denied change":     {newVariant("p.L858R; T790M not detected"), "[EGFR:L858R]", "absent"},
		"denied list":       {newVariant("p.L858R; T790M and C797S not detected"), "[]", "not understood"},
		"leading denial":    {newVariant("p.L858R, negative for T790M, C797S"), "[]", "not understood"},
		"wild type":         {newVariant("p.L858R and T790M wild type"), "[]", "present and absent"},
		"confirmed change":  {newVariant("p.L858R; T790M detected"), "[]", "not understood"},
		"uncertain change":  {newVariant("p.L858R, A289V (VUS)"), "[]", "not understood"},
		"example in a name": {newResult("21665-5", "EGFR mutation analysis including T790M", "Positive"), "[]", "not understood"},
		"gene family":       {newResult("local", "NTRK1 gene family fusion", "Detected"), "[NTRK1:fusion]", ""},
		"tested variant":    {newResult("local", "BRAF gene mutations tested for in Tissue", "V600E"), "[]", "describes the test"},
		"internal control":  {newResult("local", "Estrogen receptor internal control", "Present"), "[]", "describes the test"},
		"named test":        {newResult("21702-6", "KRAS G12D", "Detected"), "[KRAS:G12D]", ""},
	})
}

func TestFindingsOfDiagnosesFollowTheirDates(t *testing.T) {
	newDiagnosis := func(date, name string) fhir.Object { return fhir.NewCancer("", name).With("onsetDateTime", date) }
	first, later := newDiagnosis("2018-01-02", "HER2-positive breast cancer"), newDiagnosis("2024-01-02", "Triple negative breast cancer")
	negative := fhir.NewObservation("85319-2", "2020-01-01", "", "Negative")
	for name, test := range map[string]findingsCase{
		"later diagnosis":     {objects{first, later}, "[ER:negative ERBB2:negative PR:negative]", ""},
		"one date":            {objects{first, later.With("onsetDateTime", "2018-01-02")}, "[ER:negative PR:negative]", ""},
		"repeated after test": {objects{first, negative, first.With("onsetDateTime", "2024-01-02")}, "[ERBB2:negative]", ""},
	} {
		for range 2 {
			slices.Reverse(test.resources)
			chart := readChart(t, fhir.NewBundle(numberResources(test.resources)...))
			if findings, _ := timeline.SelectFindings(chart.ListFindings(chart.Cancers[0]), Now); fmt.Sprint(findings) != test.expected {
				t.Errorf("%s: got %v, expected %s", name, findings, test.expected)
			}
		}
	}
}

func TestStageFollowsItsDates(t *testing.T) {
	const name = "Lung adenocarcinoma"
	newCondition := func(date, stage string) fhir.Object {
		return fhir.NewProblem("C34.90", name).With("onsetDateTime", date).With("stage", objects{{"summary": fhir.Object{"text": stage}}})
	}
	early, later := newCondition("2018-01-01", "IIA"), newCondition("2022-01-01", "")
	bothCodes := fhir.Object{"text": "Lung cancer with a bone lesion", "coding": objects{{"system": "icd-10", "code": "C34.90"}, {"system": "icd-10", "code": "C79.51"}}}
	relapse, clinical := fhir.NewConcept("recurrence", ""), fhir.NewStageGroup("2018-02-01", "IV")
	newNamed := func(text string) fhir.Object { return early.With("code", fhir.NewProblem("C34.90", text)["code"]) }
	ovary := newCondition("2018-01-01", "III").With("code", fhir.NewProblem("C56.9", "High-Grade Serous Ovarian Cancer")["code"])
	for description, test := range map[string]struct {
		resources objects
		expected  string // in 2019, in 2023 and now
	}{
		"later Condition":             {objects{early, newCondition("2022-01-01", "IV")}, "II,IV,IV"},
		"only a later Condition":      {objects{newCondition("2018-01-01", ""), newCondition("2022-01-01", "IV")}, ",IV,IV"},
		"Condition after a group":     {objects{newCondition("2018-01-01", ""), fhir.NewStageGroup("2018-02-01", "IB"), newCondition("2022-01-01", "IV")}, "I,IV,IV"},
		"updated Condition":           {objects{fhir.NewStageGroup("2018-02-01", "IB"), newCondition("2018-01-01", "IV").With("recordedDate", "2022-01-01")}, "I,IV,IV"},
		"metastasis before stage III": {objects{newCondition("2018-01-01", "III"), fhir.NewMetastasis("2018-01-01")}, ",,"},
		"ovary and peritoneum":        {objects{ovary, fhir.NewProblem("C78.6", "").With("onsetDateTime", "2018-01-01")}, "III,III,III"},
		"ovary and liver":             {objects{ovary, fhir.NewProblem("C78.7", "").With("onsetDateTime", "2018-01-01")}, ",,"},
		"liver and nodes":             {objects{newNamed("Lung cancer metastasized to liver and lymph nodes")}, ",,"},
		"only nodes":                  {objects{newNamed("Lung cancer metastatic to hilar lymph nodes")}, "II,II,II"},
		"relapse in the name":         {objects{newNamed("Recurrent lung cancer")}, ",,"},
		"denied metastasis":           {objects{newNamed("Lung cancer, no evidence of metastasis")}, "II,II,II"},
		"corrected stage IV":          {objects{newCondition("2018-01-01", ""), clinical, fhir.NewStageGroup("2018-02-01", "II").With("status", "corrected")}, "II,II,II"},
		"no pathologic stage":         {objects{newCondition("2018-01-01", ""), clinical, fhir.NewObservation("21902-2", "2018-02-01", "", "Not applicable")}, "IV,IV,IV"},
		"both codes":                  {objects{early, later.With("code", bothCodes)}, "II,,"},
		"stage repeated by visits":    {objects{newCondition("2018-01-01", "III"), fhir.NewMetastasis("2021-01-01"), newCondition("2022-01-01", "III")}, "III,,"},
		"early stage after IV":        {objects{newCondition("2018-01-01", "IV"), newCondition("2022-01-01", "II")}, "IV,,"},
		"later relapse":               {objects{early, later.With("clinicalStatus", relapse)}, "II,,"},
		"undated relapse":             {objects{early.With("clinicalStatus", relapse)}, "II,II,"},
		"two stages of one date":      {objects{early, newCondition("2018-01-01", "III")}, ",,"},
		"stage against the name":      {objects{early.With("code", fhir.Object{"text": "Stage IV lung adenocarcinoma"})}, ",,"},
		"number without a type":       {objects{newCondition("2018-01-01", "2")}, ",,"},
		"grade":                       {objects{early.With("stage", objects{{"summary": fhir.Object{"text": "IIIA"}}, {"summary": fhir.Object{"text": "II"}, "type": fhir.Object{"text": "Grade"}}})}, "III,III,III"},
	} {
		for range 2 {
			slices.Reverse(test.resources)
			chart := readChart(t, fhir.NewBundle(numberResources(test.resources)...))
			var stages []string
			for _, day := range []timeline.Date{toRange("2019-01-01"), toRange("2023-01-01"), Now} {
				stages = append(stages, chart.GetStage(chart.Cancers[0], day))
			}
			if actual := strings.Join(stages, ","); actual != test.expected || len(chart.Cancers) != 1 {
				t.Errorf("%s: got the stages %s and %d cancers, expected %s and 1", description, actual, len(chart.Cancers), test.expected)
			}
		}
	}
}

func TestOnlyAVersionOfTheSameTestReplacesAResult(t *testing.T) {
	newResult := func(code, name, text, status, issueTime string) fhir.Object {
		return fhir.NewObservation(code, "2020-01-01", "", text).With("code", fhir.NewConcept(code, name)).With("status", status).With("issued", "2020-01-09T"+issueTime+":00Z")
	}
	const overall, stain, kras = "48676-1", "85319-2", "21702-6"
	firstCall, variant := newResult(kras, "", "G12C", "final", "09:00"), fhir.NewVariant("2020-01-01", "KRAS", "p.G12C")
	newVariant := func(change, status string) fhir.Object {
		return fhir.NewVariant("2020-01-01", "KRAS", change).With("status", status)
	}
	number := newResult("local", "Estrogen receptor", "", "final", "09:00").With("valueCodeableConcept", nil).With("valueQuantity", fhir.Object{"value": 90, "unit": "%"})
	checkFindingsInBothOrders(t, map[string]findingsCase{
		"two scores":            {objects{newResult("local", "PD-L1", "TPS 80%", "final", "09:00"), newResult("local", "PD-L1", "CPS 90", "corrected", "11:00")}, "[CD274:high CD274:positive]", ""},
		"status after a stain":  {objects{newResult(stain, "", "1+", "final", "09:00"), newResult(overall, "", "Negative", "corrected", "11:00")}, "[ERBB2:low]", ""},
		"two foci":              {objects{newResult(stain, "", "Positive", "final", "09:00"), newResult(stain, "", "Negative", "final", "09:01")}, "[]", "opposite"},
		"corrected call":        {objects{firstCall, newResult(kras, "", "Q61H", "corrected", "11:00")}, "[KRAS:Q61H]", "replaces"},
		"indeterminate call":    {objects{firstCall, newResult(kras, "", "Indeterminate", "corrected", "11:00")}, "[]", "replaces"},
		"two calls":             {objects{firstCall, newResult(kras, "", "Q61H", "final", "11:00")}, "[KRAS:G12C KRAS:Q61H]", ""},
		"preliminary variant":   {objects{newVariant("p.Q61H", "preliminary"), variant}, "[KRAS:G12C]", "replaces"},
		"corrected codon":       {objects{variant, newVariant("p.G12D", "corrected")}, "[KRAS:G12D]", "replaces"},
		"another codon":         {objects{variant, newVariant("p.Q61H", "amended")}, "[KRAS:G12C KRAS:Q61H]", "both are kept"},
		"indeterminate variant": {objects{variant, variant.With("status", "corrected").With("valueCodeableConcept", fhir.NewConcept("", "Indeterminate"))}, "[]", "replaces"},
		"absent gene": {objects{variant, variant.With("status", "corrected").With("valueCodeableConcept", fhir.NewConcept("LA9634-2", "")).
			With("component", objects{fhir.NewComponent(geneCode, "", "KRAS")})}, "[]", "replaces"},
		"later number under a local code": {objects{newResult("85337-4", "", "Negative", "final", "09:00"), number.With("effectiveDateTime", "2020-09-01")}, "[]", "no readable result"},
		"ratio after a probe": {objects{newResult("31150-6", "", "Positive", "final", "09:00"),
			number.With("code", fhir.NewConcept("49683-6", "")).With("effectiveDateTime", "2020-01-02")}, "[ERBB2:positive]", "no readable result"},
		"high expression": {objects{number.With("code", fhir.NewConcept("83052-1", "")).With("interpretation", objects{fhir.NewConcept("H", "High")})}, "[CD274:high]", ""},
	})
}
