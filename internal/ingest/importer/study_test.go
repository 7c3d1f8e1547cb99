package importer

import (
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	patientFile  = "data_clinical_patient.txt"
	sampleFile   = "data_clinical_sample.txt"
	mutationFile = "data_mutations.txt"
	studyMapping = "columns.outcome = 'BOR'\ndefaults.therapy = 'taxane'\n"
)

// newStudyFiles returns a small study with overrides applied. "|" stands for a tab.
func newStudyFiles(overrides map[string]string) map[string]string {
	files := map[string]string{
		patientFile: "#Patient|Response\nPATIENT_ID|BOR\nsecret1|PR\nsecret2|PD\nsecret3|NE\nsecret4|SD\n",
		sampleFile: "SAMPLE_ID|PATIENT_ID|CANCER_TYPE|ONCOTREE_CODE|SAMPLE_TYPE|MSI_TYPE\nn1|secret1|||Matched Normal\n" +
			"t1|secret1|Lung Cancer|NSCLC|Primary\nt1b|secret1|Lung Cancer|LUAD|Metastasis\nt2|secret2||COAD|Primary|Instable\nt3|secret3||COAD\n",
		mutationFile: "#version 2.4\nHugo_Symbol|Tumor_Sample_Barcode|HGVSp_Short|Variant_Classification|Mutation_Status\n" +
			"EGFR|t1|p.L858R|Missense_Mutation\nEGFR|t1b|p.T790M\nDNMT3A|n1|p.R882H\nKRAS|t2|p.G12G|Silent\nTERT|t2||5'Flank\nAPC|t2||Splice_Site\n" +
			"BRAF|t2|p.V600E||UNCALLED\nTP53|unlisted|p.R175H\n",
		"data_cna.txt": "Hugo_Symbol|Entrez_Gene_Id|t1|t2\nMET|4233|2|1\nPTEN|5728|NA|-2\n",
		"data_sv.txt":  "Sample_Id|Site1_Hugo_Symbol|Site2_Hugo_Symbol\nt1b|EML4|ALK\n",
	}
	maps.Copy(files, overrides)
	for name, content := range files {
		files[name] = strings.ReplaceAll(content, "|", "\t")
	}
	return files
}

func TestReadStudy(t *testing.T) {
	const secondCourse = "\nsecret2 COAD /0 taxane false [APC MSI:high PTEN:loss TERT:promoter]"
	result, err := readFiles(t, newStudyFiles(nil), "", studyMapping+"cbioportal.samples = 'all'")
	requireCourses(t, result, err, "secret1 LUAD /0 taxane true [ALK:EML4::ALK EGFR:L858R EGFR:T790M MET:amp]"+secondCourse)
	result, err = readFiles(t, newStudyFiles(nil), "", studyMapping+"cbioportal.samples = 'first'")
	requireCourses(t, result, err, "secret1 NSCLC /0 taxane true [EGFR:L858R MET:amp]"+secondCourse)
	require.NoError(t, result.CheckImportable())
	requireRemark(t, result.Dropped, patientFile+" row 5", "not evaluable")
	requireRemark(t, result.Dropped, patientFile+" row 6", "no tumor sample")
	for row, reason := range map[string]string{"5": "normal sample", "6": "synonymous", "8": "unspecified", "9": "as present", "10": "not in the clinical"} {
		requireRemark(t, result.Notes, mutationFile+" row "+row, reason)
	}
}

func TestStudyLineEndsDoNotChangeTheCourses(t *testing.T) {
	const mappingText = studyMapping + "cbioportal.samples = 'all'"
	expected, err := readFiles(t, newStudyFiles(nil), "", mappingText)
	require.NoError(t, err)
	for _, lineEnd := range []string{"\r", "\r\n"} {
		files := newStudyFiles(nil)
		for name, content := range files {
			files[name] = strings.ReplaceAll(content, "\n", lineEnd)
		}
		result, err := readFiles(t, files, "", mappingText)
		requireCourses(t, result, err, formatCourses(expected))
	}
}

func TestStudySeparatorsAndTitlesDoNotChangeTheCourses(t *testing.T) {
	const mappingText = studyMapping + "cbioportal.samples = 'all'"
	expected, err := readFiles(t, newStudyFiles(nil), "", mappingText)
	require.NoError(t, err)
	for _, separator := range []string{"\t", ",", ";"} {
		for _, title := range []string{"", "Export of \"lung\", 2024\t\t\n\t\t\n\nIdentifiers\tResults\n"} {
			files := newStudyFiles(map[string]string{patientFile: "PATIENT_ID|COMMENT|BOR\nsecret1|\"a, b; c\"|PR\nsecret2||PD\n||\nsecret3||NE\nsecret4||SD\n\n"})
			for name, content := range files {
				files[name] = strings.ReplaceAll(title+content, "\t", separator)
			}
			files[sampleFile] = strings.Replace(files[sampleFile], "MSI_TYPE", `"MSI_TYPE"`, 1)
			result, err := readFiles(t, files, "", mappingText)
			requireCourses(t, result, err, formatCourses(expected))
		}
	}
}

func TestStudyTableErrorsNameTheRow(t *testing.T) {
	for content, expected := range map[string]string{
		"Title\nSUBJECT_CODE_X|BOR\nsecret1|PR\n":             patientFile + " row 2: the header lacks the column patient_id",
		"PATIENT_ID,COMMENT,BOR\nsecret1,a, b,\n":             patientFile + " row 2: 4 fields, but the header has 3",
		"PATIENT_ID,COMMENT,BOR\nsecret1,\"a\nb\",PR\n":       "a field cannot contain a line break",
		"Title\nPATIENT_ID|BOR|BOR\nsecret1|PR|PD\nsecret2\n": patientFile + " row 2: ",
	} {
		_, err := readFiles(t, newStudyFiles(map[string]string{patientFile: content}), "", studyMapping)
		requireError(t, err, expected)
	}
}

func TestReadStudyWithCourseFile(t *testing.T) {
	files := newStudyFiles(map[string]string{"courses.txt": "PATIENT_ID|AGENT|LINE|RESPONSE\nsecret3|Oxaliplatin|1|CR\nsecret3|taxane|2|PD\nsecret2|Newdrug|1|PD\n"})
	result, err := readFiles(t, files, "", "columns = {therapy = 'AGENT', outcome = 'RESPONSE'}\ndrugs.oxaliplatin = 'platinum'\n"+
		"cbioportal = {course_file = 'courses.txt', samples = 'first'}")
	requireCourses(t, result, err, "secret3 COAD /1 oxaliplatin true []\nsecret3 COAD /2 taxane false []")
	requireRemark(t, result.Dropped, patientFile+" row 3", "no row in the course file")
	requireError(t, result.CheckImportable(), `courses.txt row 4, column therapy: "Newdrug" is neither`)
}

func TestStudyTimelineTiesFindingsToCancerAndDate(t *testing.T) {
	result, err := readFiles(t, newStudyFiles(map[string]string{
		patientFile:                  "PATIENT_ID|OS_STATUS|OS_MONTHS\na|1:DECEASED|13\n",
		sampleFile:                   "SAMPLE_ID|PATIENT_ID|ONCOTREE_CODE\nt1|a|LUAD\nt1b|a|LUAD\nt2|a|SKCM\n",
		"data_sv.txt":                "Sample_Id|Site1_Hugo_Symbol|Site2_Hugo_Symbol\nt2|EML4|ALK\n",
		"data_timeline_specimen.txt": "PATIENT_ID|START_DATE|SAMPLE_ID\na|0|t1\na|140|t1b\na|0|t2\n",
		"data_timeline_treatment.txt": "PATIENT_ID|START_DATE|STOP_DATE|TREATMENT_TYPE|AGENT|ONCOTREE_CODE\na|10|10||Carboplatin|LUAD\na|31|31||Carboplatin|LUAD\n" +
			"a|12|31||Taxol|LUAD\na|60|70|Radiation Therapy|Radiation 1|LUAD\na|150|380||Osimertinib|LUAD\n",
	}), "", "")
	requireCourses(t, result, err, "a LUAD /1 carboplatin+paclitaxel false [EGFR:L858R MET:amp]\n"+
		"a LUAD /2 osimertinib false [EGFR:L858R EGFR:T790M MET:amp]")
	require.NoError(t, result.CheckImportable())
	if actual := formatOutcomes(result); actual != "-FS -SF" || !result.Courses[0].IsCombination || result.Courses[1].IsCombination {
		t.Errorf("got the outcomes %s of %v", actual, result.Courses)
	}
}

func TestStudyCallsThatAreNoAlterationAreLeftOut(t *testing.T) {
	result, err := readFiles(t, newStudyFiles(map[string]string{
		patientFile:          "PATIENT_ID|BOR\nsecret2|PD\n",
		"meta_mutations.txt": "datatype: MAF\ndata_filename: calls.maf\n",
		"calls.maf": "Hugo_Symbol|Tumor_Sample_Barcode|HGVSp_Short|Validation_Status|cbp_driver|CLIN_SIG\nKRAS|t2|p.G12C|Invalid\n" +
			"BRCA2|t2|p.N372H||Putative_Passenger\nBRCA1|t2|p.P871L|||benign,likely_benign\nBRAF|t2|p.V600E||Putative_Driver|uncertain_significance\n",
		"data_sv.txt": "Sample_Id|Site1_Hugo_Symbol|Site2_Hugo_Symbol|Event_Info\nt2|ALK|TP53|Antisense fusion\nt2|EGFR|EGFR|EGFRvIII\nt2|RET|INTERGENIC\n",
	}), "", studyMapping)
	requireCourses(t, result, err, "secret2 COAD /0 taxane false [ALK BRAF:V600E EGFR:viii MSI:high PTEN:loss RET TP53]")
	requireRemark(t, result.Notes, mutationFile, "not read")
	for row, reason := range map[string]string{"2": "failed validation", "3": "passenger", "4": "benign"} {
		requireRemark(t, result.Notes, "calls.maf row "+row, reason)
	}
}

func TestSeveralTumorSamplesNeedAChoice(t *testing.T) {
	result, err := readFiles(t, newStudyFiles(nil), "", studyMapping)
	require.NoError(t, err)
	requireError(t, result.CheckImportable(), `[cbioportal] "samples"`)
}

func TestInvalidStudyNamesTheCause(t *testing.T) {
	for expected, overrides := range map[string]map[string]string{
		"row 3: the patient id repeats":   {patientFile: "PATIENT_ID|BOR\nsecret|PR\nsecret|PD\n"},
		"row 2: 3 fields":                 {patientFile: "PATIENT_ID|BOR\nsecret|x|PR\n"},
		"lacks the column patient_id":     {patientFile: "PATIENT_ID:BOR\nsecret:PR\n"},
		"no clinical file has":            {patientFile: "PATIENT_ID|BR\nsecret|PR\n"},
		"hold the same kind of data":      {"data_mutations_extended.txt": ""},
		"data_mutations.txt: file has no": {mutationFile: "Hugo_Symbol|Tumor_Sample_Barcode|HGVSp\n"},
		`".2" is not discrete`:            {"data_cna.txt": "Hugo_Symbol|t1\nMET|.2\n"},
		"not discrete":                    {"data_cna.txt": "Hugo_Symbol|t1\nMET|0.37\n"},
	} {
		requireError(t, getRefusal(readFiles(t, newStudyFiles(overrides), "", studyMapping)), expected)
	}
}

func TestSUMMITSample(t *testing.T) {
	var text strings.Builder
	NewReport(readSharedExport(t, "cbioportal/summit-biliary", "")).WriteText(&text)
	for _, expected := range []string{`"outcome" = "Best Overall Response (BOR)"`, `"therapy" = ""`, `"samples" = ""`, "would be refused"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the report without a mapping lacks %q:\n%s", expected, &text)
		}
	}
	report := NewReport(readSharedExport(t, "cbioportal/summit-biliary", "summit-mapping.toml"))
	if !report.CanImport || report.PatientCount != 19 || report.ResponderCount != 4 || len(report.Dropped) != 6 || len(report.Notes) != 0 {
		t.Errorf("got %+v, expected 19 evaluable patients of 25, with 4 responders", report)
	}
}

func TestManualShowsTheTestedMapping(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/import.md")
	require.NoError(t, err)
	example, err := os.ReadFile("../../../docs/examples/summit-mapping.toml")
	require.NoError(t, err)
	if !strings.Contains(string(manual), string(example)) {
		t.Error("docs/import.md differs from docs/examples/summit-mapping.toml")
	}
}

func FuzzReadStudy(f *testing.F) {
	seed := newStudyFiles(nil)
	f.Add(seed[patientFile], seed[sampleFile], seed[mutationFile], seed["data_cna.txt"])
	f.Fuzz(func(t *testing.T, patients, samples, mutations, copyNumbers string) {
		files := map[string]string{patientFile: patients, sampleFile: samples, mutationFile: mutations, "data_cna.txt": copyNumbers}
		result, err := readFiles(t, files, "", studyMapping+"cbioportal.samples = 'all'")
		checkFuzzResult(t, result, err)
	})
}

func TestStudyFactOfOneCourseIsNotCopiedToOthers(t *testing.T) {
	result, err := readFiles(t, newStudyFiles(map[string]string{
		patientFile: "PATIENT_ID|OS_STATUS|OS_MONTHS|BEST_RESPONSE\na|0:LIVING|40|PR\nb|0:LIVING|40|PR\n",
		sampleFile:  "SAMPLE_ID|PATIENT_ID|ONCOTREE_CODE\nt1|a|LUAD\nt2|b|LUAD\n",
		"data_timeline_treatment.txt": "PATIENT_ID|START_DATE|AGENT|TREATMENT_SUBTYPE\na|-300|cisplatin|Adjuvant\na|0|carboplatin\na|100|Unknown\na|600|docetaxel\n" +
			"b|0|carboplatin\nb|7|paclitaxel\n",
	}), "", "")
	require.NoError(t, getRefusal(result, err))
	if actual, expected := formatTreatments(result), "1 carboplatin -FS, 3 docetaxel -SS, 1 carboplatin+paclitaxel SSS"; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
	requireRemark(t, result.Notes, patientFile+" row 2", "outcome: the patient has several courses")
}

func TestStudyCallPassesOnlyWithoutAFailedFilter(t *testing.T) {
	for filter, isKept := range map[string]bool{"PASS": true, ".": true, "": true, "base_qual": false, "LowEVS": false, "PASS;t_lod": false} {
		result, err := readFiles(t, newStudyFiles(map[string]string{mutationFile: "Hugo_Symbol|Tumor_Sample_Barcode|HGVSp_Short|FILTER\nKRAS|t2|p.G12C|" + filter}), "", studyMapping)
		require.NoError(t, err)
		if actual := formatCourses(result); strings.Contains(actual, "KRAS:G12C") != isKept {
			t.Errorf("FILTER %q: got %s, expected the call to be kept: %v", filter, actual, isKept)
		}
	}
}

func TestStudyPatientFactsFollowRegimensAndNotRows(t *testing.T) {
	for _, test := range []struct{ rows, setting, expected string }{
		{"0 carboplatin,21 carboplatin,42 carboplatin,63 carboplatin,70 ondansetron", "", "a LUAD II/1 carboplatin true []"},
		{"0 carboplatin,200 docetaxel", "", "a LUAD II/1 carboplatin false []\na LUAD /2 docetaxel false []"},
		{"0 carboplatin,200 docetaxel", "adjuvant", ""},
	} {
		treatments := "PATIENT_ID\tSTART_DATE\tAGENT\n"
		for row := range strings.SplitSeq(test.rows, ",") {
			treatments += "a\t" + strings.Replace(row, " ", "\t", 1) + "\n"
		}
		result, err := readFiles(t, map[string]string{
			"data_clinical_patient.txt":   "PATIENT_ID\tOS_STATUS\tOS_MONTHS\tBEST_RESPONSE\tSTAGE\tSETTING\na\t0:LIVING\t40\tPR\tII\t" + test.setting + "\n",
			"data_clinical_sample.txt":    "SAMPLE_ID\tPATIENT_ID\tONCOTREE_CODE\ns\ta\tLUAD\n",
			"data_timeline_treatment.txt": treatments,
		}, "", "")
		requireCourses(t, result, err, test.expected)
	}
}

func TestOneRowPerDrugCountsForARegimenTherapy(t *testing.T) {
	result, err := readFiles(t, map[string]string{
		"data_clinical_patient.txt":   "PATIENT_ID\tOS_STATUS\tOS_MONTHS\tBEST_RESPONSE\na\t0:LIVING\t40\tPR\n",
		"data_clinical_sample.txt":    "SAMPLE_ID\tPATIENT_ID\tONCOTREE_CODE\ns\ta\tCOAD\n",
		"data_timeline_treatment.txt": "PATIENT_ID\tSTART_DATE\tSTOP_DATE\tAGENT\na\t10\t180\tcapecitabine\na\t10\t180\toxaliplatin\n",
	}, "", "")
	requireCourses(t, result, err, "a COAD /1 capecitabine+oxaliplatin true []")
	course := result.Courses[0]
	if mask := cohort.ResolveTherapies(&definition.Definition{Therapies: []eligibility.Therapy{{Name: "capox"}}}, course.Therapy, course.Drugs); mask != 1 {
		t.Errorf("the therapy mask is %b, expected 1", mask)
	}
}

func TestAdjuvantCourseOfAStudyIsDroppedUnderAnyHeading(t *testing.T) {
	for columns, expected := range map[[2]string]string{
		{"THERAPY_TYPE", "Adjuvant"}: "0 0", {"TREATMENT_SUBTYPE|SUBTYPE", "Chemotherapy|Adjuvant"}: "0 0", {"ADJUVANT", "Yes"}: "0 0",
		{"NOTES", "relapse after adjuvant therapy"}: "0 1", {"ADJUVANT|NOTES|EVENT_TYPE", "No|well tolerated|TREATMENT"}: "1 0", {"EVENT_TYPE", "Planned treatment"}: "0 1",
	} {
		result := require.Value(readFiles(t, newStudyFiles(map[string]string{
			patientFile: "PATIENT_ID|OS_STATUS|OS_MONTHS\na|0:LIVING|30\n", sampleFile: "SAMPLE_ID|PATIENT_ID|ONCOTREE_CODE\nt1|a|LUAD\n",
			"data_timeline_treatment.txt": "PATIENT_ID|START_DATE|STOP_DATE|AGENT|" + columns[0] + "\na|10|100|carboplatin|" + columns[1] + "\n",
		}), "", ""))
		if actual := fmt.Sprint(len(result.Courses), len(result.ReviewEntries)); actual != expected {
			t.Errorf("%q: got the counts %s of courses and review entries, expected %s", columns, actual, expected)
		}
	}
}

func TestStatusInThePatientFileBelongsToTheOnlySample(t *testing.T) {
	result, err := readFiles(t, map[string]string{
		patientFile:                   "PATIENT_ID\tBEST_RESPONSE\tER_STATUS\na\tPR\tPositive\nb\tPR\tPositive\nc\tPR\tPositive\n",
		sampleFile:                    "SAMPLE_ID\tPATIENT_ID\tONCOTREE_CODE\tER_STATUS\na1\ta\tIDC\nb1\tb\tIDC\tNegative\nc1\tc\tIDC\nc2\tc\tIDC\n",
		"data_timeline_treatment.txt": "PATIENT_ID\tSTART_DATE\tAGENT\na\t0\tdocetaxel\nb\t0\tdocetaxel\n",
	}, "", "")
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(result.Courses[0].Biomarkers, result.Courses[1].Biomarkers), "[ER:positive] [ER:negative]")
	requireRemark(t, result.Notes, patientFile+" row 4", "several tumor samples")
}
