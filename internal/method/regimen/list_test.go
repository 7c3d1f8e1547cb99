package regimen

import (
	"testing"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

func findRowName(t *testing.T, lists *Lists, cancerType, text string) string {
	t.Helper()
	drugs, unknownNames := drug.ParseRegimen(text)
	if unknownNames != nil {
		t.Fatalf("%q has the unknown names %q", text, unknownNames)
	}
	list := lists.FindList(vocabulary.BuiltinVocabulary().Lineage(cancerType))
	return list.Rows[list.FindRow(drugs)].Name
}

func TestCourseMatchesOneRow(t *testing.T) {
	for _, c := range [][3]string{
		{"PAAD", "fluorouracil + leucovorin + irinotecan + oxaliplatin + pegfilgrastim", "FOLFIRINOX"},
		{"PAAD", "FOLFOX", "FOLFOX"},
		{"PAAD", "Abraxane + gemcitabine + megestrol", "gemcitabine + nab-paclitaxel"},
		{"PAAD", "PACLITAXEL PROTEIN-BOUND + GEMCITABINE", "gemcitabine + nab-paclitaxel"},
		{"PAAD", "IRINOTECAN LIPOSOMAL + FLUOROURACIL + LEUCOVORIN", "fluorouracil + liposomal irinotecan"},
		{"COAD", "FOLFIRI + bevacizumab-awwb", "FOLFIRI + bevacizumab"},
		{"COAD", "FOLFOX + osimertinib", "other"},
		{"LUAD", "cisplatin + carboplatin + pemetrexed + denosumab", "platinum + pemetrexed"},
		{"LUAD", "platinum + pemetrexed", "platinum + pemetrexed"},
		{"SCLC", "carboplatin + etoposide + atezolizumab", "platinum + etoposide + atezolizumab"},
		{"PRAD", "leuprolide + bicalutamide", "ADT"},
		{"PRAD", "ADT + abiraterone + prednisone + zoledronic acid", "abiraterone"},
		{"IDC", "goserelin + letrozole + ribociclib", "ribociclib + aromatase inhibitor"},
		{"IDC", "docetaxel + Phesgo", "taxane + trastuzumab + pertuzumab"},
		{"IDC", "zoledronic acid", "other"},
		{"", "pembrolizumab", "PD-(L)1 inhibitor"},
		{"THYM", "cisplatin + doxorubicin + cyclophosphamide", "CAP"},
	} {
		if actual := findRowName(t, LoadBuiltin(), c[0], c[1]); actual != c[2] {
			t.Errorf("%s, %s: row %q, expected %q", c[0], c[1], actual, c[2])
		}
	}
}
