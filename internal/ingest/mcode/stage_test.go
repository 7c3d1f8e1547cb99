package mcode

import (
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
)

func TestLaterSpreadOutdatesAnEarlyStage(t *testing.T) {
	const date = "2022-01-02"
	early := fhir.NewProblem("C50.911", "Breast invasive ductal carcinoma").With("onsetDateTime", "2018-01-02").With("stage", objects{{"summary": fhir.Object{"text": "IIA"}}})
	newCategory := func(text string) fhir.Object { return fhir.NewObservation("21907-1", date, "", text) }
	newProblem := func(code, name string) fhir.Object {
		return fhir.NewProblem(code, name).With("id", "later").With("onsetDateTime", date)
	}
	for expected, resources := range map[string]objects{
		"": {
			newCategory("cM1b"), newCategory("American Joint Committee on Cancer pM1 (qualifier value)"), newCategory("T2N1M1"), newProblem("J91.0", ""),
			newProblem("", "Malignant pleural effusion"), newProblem("", "Malignant ascites"), newProblem("", "Leptomeningeal disease"), newProblem("", "Chest wall recurrence"),
			newProblem("", "Metastatic bone disease"), newProblem("", "Cord compression due to metastatic cancer"), newProblem("", "Liver metastases, possible progression"),
			newProblem("", "Bone metastases, fracture risk"), newProblem("", "Metastatic cancer"), newProblem("", "Cancer metastatic to bone"), newProblem("", "Recurrent cancer"),
		},
		"II": {
			newCategory("cM0"), newCategory("cM0(i+)"), newCategory("MX"), newCategory("M1").With("status", "entered-in-error"), newProblem("J90", "Pleural effusion"),
			newProblem("", "Suspected malignant pleural effusion"), newProblem("", "Non-malignant ascites"), newProblem("", "Recurrent pneumonia"), newProblem("", "Crohn disease relapse"),
			newProblem("", "Liver metastases, suspected"), newProblem("", "Brain metastasis screening"), newProblem("", "Metastatic pulmonary calcification"),
			newProblem("", "Family history of metastatic cancer"), newProblem("", "No evidence of metastatic disease"), newProblem("", "Metastatic workup"),
		},
	} {
		for _, later := range resources {
			chart := readChart(t, fhir.NewBundle(early, later))
			if before, actual := chart.GetStage(chart.Cancers[0], toRange("2020-01-01")), chart.GetStage(chart.Cancers[0], Now); before != "II" || actual != expected {
				t.Errorf("%s: got the stages %q and %q, expected II and %q", later.Encode(), before, actual, expected)
			}
		}
	}
}
