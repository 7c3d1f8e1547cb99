package importer

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRemarkInRegimenCountsNoAbsentDrug(t *testing.T) {
	for regimen, expected := range map[string]string{
		"FOLFOX (5-FU only)": "(other)", "FOLFOX (-oxaliplatin)": "(other)", "FOLFOX, only 5-FU": "(other)",
		"platinum, i.e. carboplatin": "carboplatin", "platinum (i.e. carboplatin)": "carboplatin", "erlotinib 150 mg daily ac": "erlotinib",
		"FOLFOX (2 cycles only)": "fluorouracil+oxaliplatin", "ac": "doxorubicin+cyclophosphamide",
		"cisplatin + gemcitabine (cisplatin day 1 only)": "cisplatin+gemcitabine", "cisplatin + gemcitabine (cisplatin only on day 1)": "cisplatin+gemcitabine",
		"FOLFOX (oxaliplatin 2 cycles only)": "fluorouracil+oxaliplatin", "FOLFOX (5-FU only, 6 cycles)": "(other)", "FOLFOX (2 cycles only; 5-FU only)": "(other)",
		"CAPOX (capecitabine d1-14 monotherapy)": "(other)", "FOLFOX (5-FU every 2 weeks alone)": "(other)", "FOLFOX w/o oxaliplatin": "folfox without oxaliplatin",
		"cisplatin + gemcitabine (cisplatin only day 1)": "cisplatin+gemcitabine", "FOLFOX (oxaliplatin only for 6 cycles)": "fluorouracil+oxaliplatin",
		"FOLFOX (oxaliplatin x6 only)": "fluorouracil+oxaliplatin", "carboplatin + paclitaxel (carboplatin four cycles only)": "carboplatin+paclitaxel",
		"mFOLFOX6 w/o bolus": "fluorouracil+oxaliplatin", "FOLFOX without 5-FU bolus": "fluorouracil+oxaliplatin", "carboplatin + paclitaxel w/o bevacizumab": "carboplatin+paclitaxel",
		"cisplatin w/o RT": "cisplatin", "FOLFOX w/o leucovorin": "fluorouracil+oxaliplatin", "FOLFOX w/o platinum": "folfox without platinum",
		"CAPOX (capecitabine only for 8 cycles)": "(other)", "CAPOX (capecitabine x8 only)": "(other)", "FOLFOX (5-FU only for 6 cycles)": "(other)",
		"FOLFOX without leucovorin plus bevacizumab": "fluorouracil+oxaliplatin+bevacizumab", "FOLFOX w/o 5-FU bolus with cetuximab": "fluorouracil+oxaliplatin+cetuximab",
		"FOLFOX without bolus + bevacizumab":   "fluorouracil+oxaliplatin+bevacizumab",
		"FOLFOX without bolus and bevacizumab": "(other)", "FOLFOX without cetuximab and bevacizumab": "fluorouracil+oxaliplatin",
		"docetaxel without trastuzumab + pertuzumab": "(other)", "pembrolizumab (without pemetrexed + carboplatin)": "(other)", "pembrolizumab without chemotherapy with carboplatin": "(other)",
		"FOLFOX (without bevacizumab) + cetuximab":  "fluorouracil+oxaliplatin+cetuximab",
		"docetaxel without trastuzumab, pertuzumab": "(other)", "docetaxel (not trastuzumab, pertuzumab)": "(other)", "docetaxel; trastuzumab + pertuzumab planned": "(other)",
		"docetaxel; trastuzumab + pertuzumab declined by patient.": "(other)", "docetaxel; planned: trastuzumab + pertuzumab": "(other)",
		"docetaxel; trastuzumab + pertuzumab doses not given": "(other)", "docetaxel; trastuzumab + pertuzumab (Perjeta) planned": "(other)",
		"docetaxel; trastuzumab + pertuzumab (both not given)": "(other)", "carboplatin + pemetrexed (carboplatin not given)": "(other)",
		"FOLFOX; oxaliplatin omitted": "(other)", "FOLFOX, no oxaliplatin": "(other)", "FOLFOX, not given": "(other)", "carboplatin + pemetrexed (chemo declined)": "(other)",
		"carboplatin + paclitaxel; bevacizumab + olaparib (maintenance not started)": "(other)", "carboplatin/paclitaxel, pembrolizumab/pemetrexed (maintenance declined)": "(other)",
		"FOLFOX -oxaliplatin": "(other)", "FOLFOX - oxaliplatin + bevacizumab": "(other)", "carboplatin + pembrolizumab 0 mg": "(other)", "FOLFOX x12, declined": "(other)",
		"FOLFOX; oxaliplatin omitted due to neuropathy": "(other)", "FOLFOX; oxaliplatin was not given": "(other)", "FOLFOX; oxaliplatin never given": "(other)",
		"pembrolizumab IV 0 mg": "(other)", "pembrolizumab 0.0 mg": "(other)", "pembrolizumab (Keytruda) 0 mg": "(other)", "FOLFOX -oxaliplatin x6": "(other)",
		"FOLFOX; cancelled": "(other)", "FOLFOX, canceled": "(other)",
		"docetaxel, no trastuzumab": "docetaxel+no trastuzumab", "FOLFOX, surgery planned": "fluorouracil+oxaliplatin+surgery planned",
		"carboplatin + pemetrexed, then pemetrexed alone": "carboplatin+pemetrexed",
	} {
		t.Run(regimen, func(t *testing.T) {
			result, err := readCaseText(t, "patient_id,cancer_type,stage,line,biomarkers,regimen,outcome\na,COAD,IV,1,,\""+regimen+"\",PR\n", "")
			require.NoError(t, err)
			if len(result.Courses) != 1 {
				t.Fatalf("got %d courses, expected 1: %+v", len(result.Courses), result)
			}
			if actual := strings.Join(result.Courses[0].Drugs, "+"); actual != expected {
				t.Errorf("got the drugs %s, expected %s", actual, expected)
			}
			if expected == "(other)" {
				requireRemark(t, result.Notes, "row 2", "counts for no therapy")
			}
		})
	}
}

func TestOmittedBolusOrDayKeepsTheOtherDrugs(t *testing.T) {
	for regimen, expected := range map[string]string{
		"FOLFOX + bevacizumab, 5-FU bolus omitted": "bevacizumab", "FOLFOX, no bolus 5-FU, bevacizumab": "oxaliplatin",
		"carboplatin + pemetrexed (pembrolizumab not given)": "carboplatin", "carboplatin + pemetrexed (G-CSF not given)": "carboplatin",
		"carboplatin + pemetrexed (pemetrexed maintenance planned)": "carboplatin", "carboplatin + paclitaxel x6 cycles planned": "carboplatin",
		"carboplatin + gemcitabine day 8 doses omitted": "carboplatin", "FOLFOX, oxaliplatin doses omitted": "fluorouracil", "FOLFOX, 5-FU bolus (omitted)": "fluorouracil",
		"FOLFOX + G-CSF (not given)": "oxaliplatin", "capecitabine; CAPOX declined": "capecitabine", "dabrafenib; MEK inhibitor declined": "dabrafenib",
		"FOLFOX - bevacizumab": "oxaliplatin", "FOLFOX - oxaliplatin, 5-FU, leucovorin": "oxaliplatin", "carboplatin + pembrolizumab - Keytruda": "pembrolizumab",
		"FOLFOX; oxaliplatin omitted due to neuropathy after cycle 8": "oxaliplatin", "carboplatin, pemetrexed, pembrolizumab (maintenance planned)": "carboplatin",
		"carboplatin + gemcitabine day 8 cancelled": "carboplatin", "FOLFOX; surgery cancelled": "oxaliplatin", "FOLFOX; last cycle cancelled": "oxaliplatin",
		"trametinib PO 0.5 mg": "trametinib", "trametinib 2.0 mg": "trametinib", "FOLFOX - bevacizumab x6": "oxaliplatin",
		"FOLFOX; bevacizumab omitted": "oxaliplatin", "carboplatin + paclitaxel as planned": "carboplatin",
		"FOLFOX (without bevacizumab), cetuximab": "cetuximab", "carboplatin + gemcitabine (day 8 omitted)": "carboplatin",
	} {
		result, err := readCaseText(t, "patient_id,cancer_type,stage,line,biomarkers,regimen,outcome\na,COAD,IV,1,,\""+regimen+"\",PR\n", "")
		require.NoError(t, err)
		if len(result.Courses) != 1 || !slices.Contains(result.Courses[0].Drugs, expected) {
			t.Errorf("%s: got %+v, expected one course with %s", regimen, result.Courses, expected)
		}
	}
}
