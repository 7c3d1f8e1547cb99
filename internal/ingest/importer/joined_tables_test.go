package importer

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// readExampleMapping returns the entries of a file of docs/examples, for readFiles.
func readExampleMapping(t *testing.T, name string) string {
	t.Helper()
	text := string(require.Value(os.ReadFile("../../../docs/examples/" + name)))
	return "# It sets deaths_complete itself.\n" + strings.Replace(text, "version = 1\n", "", 1)
}

func TestSACTSubmissionsJoinTheRegister(t *testing.T) {
	const header = "NHS_Number,Primary_Diagnosis,Morphology_ICD_O,Adjunctive_Therapy,Regimen," +
		"Performance_Status_At_Start_Of_Regimen_Adult,Drug_Name,SACT_Administration_Route,Administration_Date\n"
	files := map[string]string{
		"2020-01.csv": header + `1,C341,81403,3,PEMCARBO,1,CARBOPLATIN,01,2020-01-10
1,C341,81403,3,PEMCARBO,1,PEMETREXED,01,2020-01-10
1,C341,81403,3,PEMCARBO,1,DEXAMETHASONE,02,2020-01-10
2,C341,81403,3,OSI,2,OSIMERTINIB,2,2020-01-10
3,C341,81403,1,CISVIN,0,CISPLATIN,01,2020-01-10
4,C341,81403,9,PEMBRO,9,PEMBROLIZUMAB,01,2020-01-10
5,C341,81403,3,PEMBRO,0,PEMBROLIZUMAB,01,2020-01-10
`,
		"2020-04.csv": header + `1,C341,81403,3,DOC,1,DOCETAXEL,01,2020-04-20
2,C341,81403,3,OSI,2,OSIMERTINIB,02,2020-04-20
4,C341,81403,3,MMC,0,MITOMYCIN,09,2020-04-20
`,
		"register.csv": "PATIENTID;VITALSTATUS;VITALSTATUSDATE\n1;D;2020-11-01\n2;A;2022-01-01\n3;D;2021-12-01\n4;A;2022-01-01\n",
		"README.txt":   "",
	}
	mappingText := strings.Replace(readExampleMapping(t, "sact-mapping.toml"), "[dates]",
		"[dates]\ncutoff = 2022-01-01", 1)
	result, err := readFiles(t, files, "", mappingText)
	require.NoError(t, getRefusal(result, err))
	// Tablets bridge 101 days (2), a drug for the bladder is no next treatment (4), and the register lacks patient 5.
	require.Equal(t, formatCoursesAndItems(result), `1 LUAD /1 carboplatin+pemetrexed -FF []0-1
2 LUAD /1 osimertinib -SS []2+
4 LUAD /1 pembrolizumab -SS
1 LUAD /2 docetaxel -SF []0-1
`)
	requireRemark(t, result.Dropped, "2020-01.csv row 6", "adjuvant")
	requireRemark(t, result.Dropped, "2020-04.csv row 4", "the route is local")
	requireRemark(t, result.Notes, "2020-01.csv row 8", "the status is unknown")
	requireRemark(t, result.Notes, "README.txt", "not read")
}

func TestGENIERegimensJoinTheirTumors(t *testing.T) {
	files := map[string]string{
		"patients.csv": "record_id,dob_lastalive_int,hybrid_death_int\nG-1,20400,20450\nG-2,21000,\n",
		"diagnoses.csv": `record_id,ca_seq,dob_ca_dx_days,ca_d_site,naaccr_histology_cd,naaccr_behavior_cd,stage_dx
G-1,0,20000,C34.1,8140,3,Stage III
G-2,1,15000,C50.9,8500,3,Stage I
G-2,2,20000,C34.1,80703,3,Stage IV
`,
		"regimens.csv": `record_id,ca_seq,drugs_inst,drugs_drug_1,drugs_drug_2,dx_drug_start_int_1,dx_drug_start_int_2,dx_drug_end_or_lastadm_int_1,dx_drug_end_or_lastadm_int_2
G-1,0,At the internal/native institution only,Carboplatin,Paclitaxel,30,37,120,120
G-1,0,At the internal/native institution only,Nivolumab,NA,200,NA,300,NA
G-2,1,At external institution only,Tamoxifen,,10,,1000,
G-2,2,At the internal/native institution only,Docetaxel,,10,,100,
`,
		"imaging.csv": "record_id,scan_number\nG-1,1\nG-1,2\n",
	}
	result, err := readFiles(t, files, "", readExampleMapping(t, "genie-bpc-mapping.toml"))
	require.NoError(t, getRefusal(result, err))
	require.Equal(t, formatCoursesAndItems(result), `G-1 LUAD III/1 carboplatin+paclitaxel -FS
G-1 LUAD /2 nivolumab -SF
G-2 LUSC IV/1 docetaxel -SS
`)
	requireRemark(t, result.Notes, "imaging.csv", "is not read")
}

func TestTablesAreJoinedOnlyWhereTheirRowsAgree(t *testing.T) {
	const tumors = "patient_id,cancer_type,stage,biomarkers\n"
	doses, survivors := "patient_id,regimen,start_day,last_contact_day\n", "patient_id,death_day\n"
	allTumors := tumors
	for index := range 5 {
		doses += fmt.Sprintf("secret%d,carboplatin,0,300\n", index)
		allTumors += fmt.Sprintf("secret%d,LUAD,IV,\n", index)
		survivors += fmt.Sprintf("secret%d,\n", index)
	}
	for name, test := range map[string]struct{ tumors, patients, further, expected, refusal string }{
		"a list of deaths": {patients: "patient_id,death_day\nsecret0,320\n", expected: "-SF -SS -SS -SS -SS"},
		"one absent patient": {patients: strings.Replace(survivors, "secret0,\n", "", 1),
			expected: "-S- -SS -SS -SS -SS"},
		"a repeated row": {patients: survivors + "secret0,\n", expected: "-SS -SS -SS -SS -SS"},
		"two tumors": {tumors: allTumors + "secret0,COAD,IV,\n", patients: survivors,
			expected: "-SS -SS -SS -SS"},
		"other ids":           {patients: strings.ReplaceAll(survivors, "secret", "0"), refusal: "lacks 5 patients"},
		"two deaths":          {patients: survivors + "secret0,320\nsecret0,400\n", refusal: "has another death_day"},
		"no id":               {patients: "mrn,death_day\n1,2\n", refusal: "lacks the column patient_id"},
		"a truncated row":     {patients: survivors + "secret0\n", refusal: "patients.csv row 7: 1 field"},
		"a repeated column":   {patients: "patient_id,death_day,death_day\n", refusal: "appears twice"},
		"different treatment": {patients: survivors, further: "patient_id,therapy\n", refusal: "in different columns"},
	} {
		files := map[string]string{"doses.csv": doses, "tumors.csv": allTumors, "patients.csv": test.patients}
		if test.tumors != "" {
			files["tumors.csv"] = test.tumors
		}
		if test.further != "" {
			files["further.csv"] = test.further
		}
		result, err := readFiles(t, files, "", "")
		if test.refusal != "" {
			requireError(t, getRefusal(result, err), test.refusal)
		} else if err := getRefusal(result, err); err != nil || formatOutcomes(result) != test.expected {
			t.Errorf("%s: got %+v and the error %v, expected the outcomes %s", name, result, err, test.expected)
		}
	}
	_, err := readFiles(t, map[string]string{"doses.csv": doses, "patients.csv": survivors}, "", "")
	headerErr, isHeaderError := errors.AsType[*HeaderError](err)
	if !isHeaderError {
		t.Fatalf("got %v, expected a HeaderError", err)
	}
	requireReviewKeys(t, headerErr.ReviewEntries, "columns.cancer_type,columns.stage,columns.biomarkers")
}

func TestEveryDeathOfTheTablesReachesItsPatient(t *testing.T) {
	const mappingText = `columns = {stage = "", biomarkers = ""}
dates = {contacts = "treatments", deaths_complete = true, cutoff = 2022-01-01}`
	const deaths, statuses = "patient_id,death_date\n", "patient_id,vital_status,last_contact_date\n"
	const firstHasDied = "-SF -SS -SS -SS"
	doses := "patient_id,tumor_id,cancer_type,regimen,start_date,last_contact_date\n"
	for _, id := range []string{"01", "02", "03", "14"} {
		doses += id + ",1,LUAD,carboplatin,2020-01-01,2020-03-01\n"
	}
	const survivors = "02,alive,2021-12-01\n03,alive,2021-12-01\n14,alive,2021-12-01\n"
	for name, test := range map[string]struct{ first, second, expected, refusal string }{
		"a list of deaths": {first: deaths + "01,2020-10-01\n99,2020-10-01\n", expected: firstHasDied},
		"another tumor":    {first: "patient_id,tumor_id,death_date\n01,2,2020-10-01\n", expected: firstHasDied},
		"a later contact":  {first: statuses + "01,dead,2020-10-01\n" + survivors, expected: firstHasDied},
		"a later status": {
			first:  statuses + "01,alive,2020-04-01\n" + survivors,
			second: statuses + "01,dead,2020-10-01\n" + survivors, expected: firstHasDied,
		},
		"a history of statuses": {
			first: statuses + "01,dead,2020-10-01\n01,alive,2020-04-01\n" + survivors, expected: firstHasDied,
		},
		"one respelled id": {first: deaths + "1,2020-10-01\n14,2020-10-01\n", expected: "-SS -SS -SF"},
		"respelled ids": {
			first: deaths + "1,2020-10-01\n2,2020-10-01\n3.0,2020-10-01\n14,2020-10-01\n", refusal: "another spelling",
		},
		"unrelated ids":      {first: deaths + "R1,2020-10-01\n", refusal: "has no treated patient"},
		"an empty list":      {first: deaths, refusal: "has no treated patient"},
		"absent survivors":   {first: deaths + "01,9999-12-31\n", refusal: "lacks 3 patients"},
		"absent tumors":      {first: "patient_id,tumor_id,death_date\n01,1,\n", refusal: "lacks 3 patients"},
		"an unknown heading": {first: "patient_id,DOD\n01,2020-10-01\n", refusal: "no column has the deaths"},
	} {
		t.Run(name, func(t *testing.T) {
			files := map[string]string{"doses.csv": doses, "first.csv": test.first}
			if test.second != "" {
				files["second.csv"] = test.second
			}
			result, err := readFiles(t, files, "", mappingText)
			if test.refusal != "" {
				requireError(t, getRefusal(result, err), test.refusal)
				return
			}
			require.NoError(t, getRefusal(result, err))
			require.Equal(t, formatOutcomes(result), test.expected)
		})
	}
}
