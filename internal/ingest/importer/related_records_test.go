package importer

import (
	"fmt"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestResourceIsReadWithItsRelatedOnes(t *testing.T) {
	visit := fhir.Object{"resourceType": "Encounter", "subject": firstDose["subject"], "status": "finished", "period": fhir.Object{"start": "2021-06-01"}}
	request := fhir.Object{"reference": "MedicationRequest/order"}
	order, dose := fhir.NewOrder("2020-05-01", "docetaxel").With("status", "stopped"), fhir.NewAdministration("2020-05-02", "docetaxel")
	omitted := dose.With("status", "not-done")
	prescription := fhir.NewOrder("2020-05-01", "erlotinib")
	progression := fhir.NewDiseaseStatus("2020-04-01", "Progressive disease")
	plan := order.With("reasonCode", []fhir.Object{{"text": "adjuvant"}})
	withReason := func(reason fhir.Object) fhir.Object {
		return prescription.With("meta", nil).With("reasonCode", []fhir.Object{reason})
	}
	withCondition := func(code, name string) []fhir.Object {
		condition := fhir.NewProblem(code, name).With("id", "reason")
		if code == "" {
			condition["code"] = fhir.Object{"text": name}
		}
		return []fhir.Object{condition, prescription.With("reasonReference", fhir.NewReferences("Condition/reason"))}
	}
	withContainedReason := func(code, name string) fhir.Object {
		return dose.With("reasonReference", fhir.NewReferences("#"+code)).With("contained", []fhir.Object{fhir.NewProblem(code, name)})
	}
	const adjuvant = "LUAD /1 cisplatin ?FS []"
	const alone, followed = "LUAD /1 cisplatin ?SS []", "LUAD /1 cisplatin ?FS [];LUAD /2 "
	for name, test := range map[string]struct {
		resources []fhir.Object
		expected  string
	}{
		"dose not done":             {[]fhir.Object{order, omitted.With("request", request)}, alone},
		"dose not done, no request": {[]fhir.Object{order, omitted}, alone},
		"dose of zero":              {[]fhir.Object{order, dose.With("dosage", fhir.Object{"dose": fhir.Object{"value": 0}})}, alone},
		"never taken":               {[]fhir.Object{order, dose.With("resourceType", "MedicationStatement").With("status", "not-taken")}, alone},
		"delayed dose":              {[]fhir.Object{order, omitted.With("request", request), fhir.NewAdministration("2020-05-09", "docetaxel")}, followed + "docetaxel ?SS []"},
		"ward omits a home drug":    {[]fhir.Object{prescription, fhir.NewAdministration("2020-05-09", "erlotinib").With("status", "not-done")}, followed + "erlotinib ?SS []"},
		"late first dose":           {[]fhir.Object{order.With("authoredOn", "2020-01-10"), dose.With("request", request)}, followed + "docetaxel ?SS []"},
		"late dose after a hold":    {[]fhir.Object{order.With("authoredOn", "2020-01-10").With("status", "on-hold"), dose}, followed + "docetaxel ?SS []"},
		"intravesical dose":         {[]fhir.Object{dose.With("dosage", fhir.Object{"route": fhir.Object{"text": "Intravesical"}})}, alone},
		"aromatase inhibitor":       {[]fhir.Object{fhir.NewAdministration("2020-05-02", "anastrozole").With("meta", nil)}, "LUAD /1 cisplatin ??S []"},
		"reason of the order": {[]fhir.Object{
			fhir.NewProblem("M06.9", ""), order.With("reasonReference", fhir.NewReferences("Condition/M06.9")), dose.With("request", request),
		}, alone},
		"absent reason of the order": {[]fhir.Object{
			order.With("reasonReference", fhir.NewReferences("Condition/absent")), dose.With("request", request),
		}, followed + "docetaxel ?SS []"},
		"later cycle not done": {[]fhir.Object{
			order, order.With("id", "second").With("authoredOn", "2020-05-22"), omitted.With("effectiveDateTime", "2020-05-22"),
		}, followed + "docetaxel ?SS []"},
		"stop after the last dose": {[]fhir.Object{
			fhir.NewOrder("2020-01-10", "cisplatin").With("status", "stopped").With("statusReason", fhir.NewConcept("266721009", "")), response,
			fhir.NewAdministration("2020-03-10", "cisplatin"), fhir.NewAdministration("2020-05-10", "cisplatin"),
		}, "LUAD /1 cisplatin SSS []"},
		"setting of a plan":            {[]fhir.Object{plan.With("intent", "plan"), dose.With("request", request)}, adjuvant},
		"setting of a canceled order":  {[]fhir.Object{plan.With("status", "cancelled"), dose.With("request", request)}, adjuvant},
		"setting of a contained order": {[]fhir.Object{dose.With("request", fhir.Object{"reference": "#order"}).With("contained", []fhir.Object{plan})}, adjuvant},
		"setting of an order's plan": {[]fhir.Object{
			plan.With("id", "plan").With("intent", "plan"), order.With("basedOn", fhir.NewReferences("MedicationRequest/plan")), dose.With("request", request),
		}, adjuvant},
		"cycle of orders":        {[]fhir.Object{order.With("basedOn", fhir.NewReferences("MedicationRequest/order")), dose.With("request", request)}, followed + "docetaxel ?SS []"},
		"plan":                   {[]fhir.Object{prescription.With("intent", "plan")}, alone},
		"reported plan":          {[]fhir.Object{prescription.With("intent", "plan").With("reportedBoolean", true).With("dosageInstruction", []fhir.Object{{"timing": fhir.Object{"event": []string{"2020-05-01"}}}})}, adjuvant},
		"status code":            {[]fhir.Object{withReason(fhir.NewProblem("Z79.899", "Other long term (current) drug therapy")["code"].(fhir.Object))}, followed + "erlotinib ?SS []"},
		"neutral reason":         {[]fhir.Object{withReason(fhir.Object{"text": "Systemic therapy"})}, followed + "erlotinib ?SS []"},
		"status Condition":       {withCondition("Z15.89", "EGFR gene mutation"), followed + "erlotinib ?SS []"},
		"fertility treatment":    {withCondition("Z31.84", ""), alone},
		"contained disease":      {[]fhir.Object{withContainedReason("M06.9", "")}, alone},
		"contained other cancer": {[]fhir.Object{withContainedReason("C56.9", "Ovarian cancer")}, alone},
		"contained cancer":       {[]fhir.Object{withContainedReason("C34.90", "Lung cancer")}, followed + "docetaxel ?SS []"},
		"reason as a display":    {[]fhir.Object{dose.With("reasonReference", []fhir.Object{{"display": "Rheumatoid arthritis"}})}, alone},
		"contained order's reason": {[]fhir.Object{dose.With("request", fhir.Object{"reference": "#order"}).With("contained", []fhir.Object{
			order.With("reasonReference", fhir.NewReferences("#M06.9")), fhir.NewProblem("M06.9", ""),
		})}, alone},
		"status beside the order's reason": {[]fhir.Object{
			fhir.NewProblem("M06.9", ""), order.With("reasonReference", fhir.NewReferences("Condition/M06.9")),
			fhir.NewProblem("Z79.899", ""), dose.With("request", request).With("reasonReference", fhir.NewReferences("Condition/Z79.899")),
		}, alone},
		"complication":             {withCondition("J90", ""), followed + "erlotinib ?SS []"},
		"named complication":       {[]fhir.Object{withReason(fhir.Object{"text": "Pleural effusion"})}, followed + "erlotinib ?SS []"},
		"transplant status":        {withCondition("Z94.0", ""), alone},
		"unknown Condition":        {withCondition("", "EGFR positive"), "LUAD /1 cisplatin ??S []"},
		"corrected to progression": {[]fhir.Object{response.With("status", "preliminary"), progression.With("status", "corrected")}, "LUAD /1 cisplatin FSS []"},
		"corrected to response":    {[]fhir.Object{response.With("status", "amended"), progression.With("id", "1")}, "LUAD /1 cisplatin SSS []"},
		"contradictory scans":      {[]fhir.Object{response, progression}, alone},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := readResources(t, append(test.resources, firstDose, visit)...)
			requireRegimens(t, result, err, strings.Split(test.expected, ";")...)
		})
	}
}

func TestPerformanceScaleCountsOrIsAReviewItem(t *testing.T) {
	newScore := func(code, name string, score any) fhir.Object {
		return fhir.NewObservation(code, "2020-01-08", "", "").With("code", fhir.NewConcept(code, name)).With("valueCodeableConcept", nil).With("valueInteger", score)
	}
	karnofsky, grade := newScore("89243-0", "", 60), newScore("422894000", "", 0)
	delete(grade, "valueInteger")
	for _, test := range []struct {
		scores                    []fhir.Object
		mappingText, expectedECOG string
		expectedItemCount         int
	}{
		{[]fhir.Object{karnofsky}, "", "", 1},
		{[]fhir.Object{karnofsky}, "ecog = {'Karnofsky 60' = '2'}", profile.ECOGHigh, 0},
		{[]fhir.Object{karnofsky, newScore("local", "ECOG performance status", 1)}, "", profile.ECOGLow, 1},
		{[]fhir.Object{grade}, "", profile.ECOGHigh, 0},
		{[]fhir.Object{newScore("local", "ECOG trial arm", 1)}, "", "", 0},
	} {
		bundle := fhir.NewBundle(append(test.scores, lungCancer, firstDose, response)...)
		result := require.Value(readFiles(t, map[string]string{"a.json": string(bundle.Encode())}, "", test.mappingText))
		require.Equal(t, fmt.Sprint(result.Courses[0].ECOG, len(result.ReviewEntries)), fmt.Sprint(test.expectedECOG, test.expectedItemCount))
	}
}

func TestRowIsReadWithThePatientsOtherRows(t *testing.T) {
	const header = "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers,start_day,end_day,death_day,last_contact_day\n"
	for name, test := range map[string]struct{ rows, expected string }{
		"last contact of a line":  {"a,LUAD,,1,cisplatin,PR,,0,80,,110\na,LUAD,,2,docetaxel,PD,,120,,,700", "LUAD /1 cisplatin SFS [];LUAD /2 docetaxel FSS []"},
		"same stated line":        {"a,LUAD,,1,cisplatin,PR,,0,80,,700\na,LUAD,,1,nivolumab,PR,,110,,,700", "LUAD /1 cisplatin SSS [];LUAD /1 nivolumab SSS []"},
		"same line after PD":      {"a,LUAD,,1,cisplatin,PD,,0,80,,700\na,LUAD,,1,nivolumab,PR,,110,,,700", "LUAD /1 cisplatin FFS [];LUAD /1 nivolumab SSS []"},
		"recoded histology":       {"a,LUAD,,1,cisplatin,PD,,0,80,,700\na,SCLC,,2,docetaxel,PD,,120,,,700", "LUAD /1 cisplatin FFS [];SCLC /2 docetaxel FSS []"},
		"cancer of another organ": {"a,LUAD,,1,cisplatin,PD,,0,80,,700\na,PRAD,,2,docetaxel,PD,,120,,,700", "LUAD /1 cisplatin FSS [];PRAD /2 docetaxel FSS []"},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := readFiles(t, map[string]string{"a.csv": header + test.rows}, "a.csv", "")
			requireRegimens(t, result, err, strings.Split(test.expected, ";")...)
		})
	}
}

func TestEarlyStageOfASampleHoldsOnlyForTheFirstRegimen(t *testing.T) {
	result := require.Value(readFiles(t, map[string]string{
		"data_clinical_patient.txt":   "PATIENT_ID\tOS_STATUS\tOS_MONTHS\na\t0:LIVING\t30\n",
		"data_clinical_sample.txt":    "PATIENT_ID\tSAMPLE_ID\tONCOTREE_CODE\tSTAGE\na\ta1\tLUAD\tII\n",
		"data_timeline_treatment.txt": "PATIENT_ID\tSTART_DATE\tSTOP_DATE\tAGENT\na\t0\t80\tcisplatin\na\t500\t600\tdocetaxel\n",
	}, "", ""))
	require.Equal(t, result.Courses[0].Stage+"/"+result.Courses[1].Stage, "II/")
}

func TestRefusalNamesATermThatCountsTowardItsLimit(t *testing.T) {
	text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers\n"
	for index := range 40 {
		text += fmt.Sprintf("p%d,C34.11,IV,1,carboplatin%s,PR,\n", index, strings.Repeat("+XY-123", min(index/10, 1)))
	}
	requireError(t, getRefusal(readFiles(t, map[string]string{"a.csv": text}, "a.csv", "")), "XY-123")
}

func TestMistypedDeathIsNoPresumedSurvival(t *testing.T) {
	for death, expected := range map[string]string{"2200-09-15": "SS?", "9999-12-31": "SSS", "2099-12-31": "SSS"} {
		text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers,start_date,death_date,last_contact_date\na,LUAD,,1,cisplatin,PR,,2020-01-10," + death + ",2020-09-01"
		result, err := readFiles(t, map[string]string{"a.csv": text}, "a.csv", "")
		requireRegimens(t, result, err, "LUAD /1 cisplatin "+expected+" []")
		result, err = readResources(t, firstDose, response, fhir.NewDiseaseStatus("2020-09-01", "SD"), fhir.NewPatient(fhir.PatientID).With("deceasedDateTime", death))
		requireRegimens(t, result, err, "LUAD /1 cisplatin "+expected+" []")
	}
}

func TestImpossibleDeathOfSeveralPatientsIsAPlaceholder(t *testing.T) {
	const death, expected = "2079-06-06", "LUAD /1 cisplatin SSS []"
	text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers,start_date,death_date,last_contact_date\n"
	resources := []fhir.Object{firstDose, response, fhir.NewDiseaseStatus("2020-09-01", "SD")}
	for _, id := range []string{fhir.PatientID, "second", "third"} {
		text += id + ",LUAD,,1,cisplatin,PR,,2020-01-10," + death + ",2020-09-01\n"
		resources = append(resources, fhir.NewPatient(id).With("deceasedDateTime", death))
	}
	result, err := readFiles(t, map[string]string{"a.csv": text}, "a.csv", "")
	requireRegimens(t, result, err, expected, expected, expected)
	result, err = readResources(t, resources...)
	requireRegimens(t, result, err, expected)
}

func TestIDAsAnIntegerAndADecimalIsRefused(t *testing.T) {
	text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers\n1000,LUAD,,1,cisplatin,PR,\n1000.0,LUAD,,2,docetaxel,PR,\n"
	requireError(t, getRefusal(readFiles(t, map[string]string{"a.csv": text}, "a.csv", "")), "without .0")
}

func TestUnknownRadioligandEndsACourse(t *testing.T) {
	for agent, expected := range map[string]cohort.Outcome{"177Lu-XY617": cohort.OutcomeFailure, "IMRT": cohort.OutcomeSuccess} {
		result := require.Value(readFiles(t, map[string]string{
			"data_clinical_patient.txt":   "PATIENT_ID\tOS_STATUS\tOS_MONTHS\na\t0:LIVING\t30\n",
			"data_clinical_sample.txt":    "PATIENT_ID\tSAMPLE_ID\tONCOTREE_CODE\na\ta1\tPRAD\n",
			"data_timeline_treatment.txt": "PATIENT_ID\tSTART_DATE\tSTOP_DATE\tTREATMENT_TYPE\tAGENT\na\t0\t80\tMedical Therapy\tdocetaxel\na\t120\t130\tRadiation Therapy\t" + agent + "\n",
		}, "", ""))
		require.Equal(t, result.Courses[0].Outcomes[noNextTreatmentIndex], expected)
	}
}

func TestEntryForPunctuationDoesNotApplyToAnEmptyCell(t *testing.T) {
	text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers\na,LUAD,,1,cisplatin,-,\nb,LUAD,,1,docetaxel,,\n"
	result, err := readFiles(t, map[string]string{"a.csv": text}, "a.csv", "outcomes = {'-' = 'PD'}")
	requireRegimens(t, result, err, "LUAD /1 cisplatin F?? []")
}

func TestStopWithoutAnEndFollowsTheRecordedResponse(t *testing.T) {
	stopped := fhir.NewOrder("2020-01-10", "erlotinib").With("status", "stopped").With("statusReason", fhir.NewConcept("266721009", ""))
	result, err := readResources(t, stopped, response)
	require.NoError(t, err)
	require.Equal(t, result.Courses[0].IsResponder(), true)
	// The response belongs to the next treatment, and the stop is still a failure.
	result, err = readResources(t, stopped, fhir.NewAdministration("2020-03-01", "docetaxel"), response)
	requireRegimens(t, result, err, "LUAD /1 erlotinib FF? []", "LUAD /2 docetaxel S?? []")
}

func TestMissedVisitIsNoContact(t *testing.T) {
	visit := fhir.Object{"resourceType": "Encounter", "subject": firstDose["subject"], "status": "finished", "period": fhir.Object{"start": "2021-06-01"}}
	for name, expected := range map[string]string{"Office Visit": "SSS", "No Show": "S??"} {
		result, err := readResources(t, firstDose, response, visit.With("type", []fhir.Object{{"text": name}}))
		requireRegimens(t, result, err, "LUAD /1 cisplatin "+expected+" []")
	}
}

func TestOralOrderWithoutASupplyBridgesItsRenewal(t *testing.T) {
	for _, test := range []struct {
		drug, renewalDate string
		courseCount       int
	}{{"erlotinib", "2020-04-11", 1}, {"etoposide oral capsule", "2020-05-10", 1}, {"erlotinib", "2020-08-01", 2}, {"docetaxel", "2020-04-11", 2}} {
		order := fhir.NewOrder("2020-01-10", test.drug).With("status", "completed")
		visit := fhir.Object{"resourceType": "Encounter", "subject": firstDose["subject"], "status": "finished", "period": fhir.Object{"start": "2022-06-01"}}
		result := require.Value(readResources(t, order, order.With("id", "renewal").With("authoredOn", test.renewalDate), visit))
		if len(result.Courses) != test.courseCount {
			t.Errorf("%v: got %d courses", test, len(result.Courses))
		}
	}
}

func TestManyRowsThatOmitTheIDAboveAreRefused(t *testing.T) {
	for interval, id := range map[int]string{2: "", 3: "NA", 25: ""} {
		text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers\n"
		for index := range 100 {
			text += fmt.Sprintf("p%d,LUAD,IV,1,carboplatin,PD,\n", index)
			if index%interval == 0 {
				text += id + ",,IV,2,docetaxel,PD,\n"
			}
		}
		err := getRefusal(readFiles(t, map[string]string{"a.csv": text}, "a.csv", ""))
		if interval < 20 {
			requireError(t, err, "row 3: patient_id is empty or a placeholder in this row")
		} else {
			require.NoError(t, err)
		}
	}
}
