package regimen

import (
	"strings"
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
		{"IDC", "Enhertu + pertuzumab", "trastuzumab deruxtecan + pertuzumab"},
		{"SKCM", "cyclophosphamide + fludarabine + lifileucel + aldesleukin", "lifileucel"},
		{"BLCA", "gemcitabine + cisplatin + nivolumab", "gemcitabine + cisplatin + PD-(L)1 inhibitor"},
		{"IDC", "zoledronic acid", "other"},
		{"", "pembrolizumab", "PD-(L)1 inhibitor"},
		{"THYM", "cisplatin + doxorubicin + cyclophosphamide", "CAP"},
	} {
		if actual := findRowName(t, LoadBuiltin(), c[0], c[1]); actual != c[2] {
			t.Errorf("%s, %s: row %q, expected %q", c[0], c[1], actual, c[2])
		}
	}
}

// Each combination of one drug per slot must reach its own row, so no row is hidden by an earlier one.
func TestEveryBuiltinRegimenIsReachable(t *testing.T) {
	var checkCourses func(list *List, index int, given []drug.Drug)
	checkCourses = func(list *List, index int, given []drug.Drug) {
		if slots := list.Rows[index].Slots; len(given) < len(slots) {
			for _, member := range slots[len(given)] {
				checkCourses(list, index, append(given, member))
			}
		} else if actual := list.FindRow(given); actual != index {
			t.Errorf("%s: %v is in %q, expected %q", list.Name, given, list.Rows[actual].Name, list.Rows[index].Name)
		}
	}
	for _, list := range LoadBuiltin().All {
		for index := range list.GetOtherIndex() {
			checkCourses(list, index, nil)
		}
	}
}

func TestOwnFileChangesOnlyItsLists(t *testing.T) {
	lists, err := Parse([]byte("\ufeff"+strings.ReplaceAll(`
[groups]
"My TKI" = ["Tagrisso", "lazertinib"]
[[list]]
name = "Pancreas"
regimens = ["Mono = GEMZAR + [erlotinib]"]
[[list]]
name = "adenocarcinoma"
cancer_types = ["luad"]
regimens = ["my tki", "platinum + pemetrexed"]`, "\n", "\r\n")), vocabulary.BuiltinVocabulary())
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range [][3]string{
		{"PAAD", "gemcitabine + erlotinib", "Mono"}, {"PAAD", "FOLFIRINOX", "other"},
		{"LUAD", "osimertinib", "my tki"}, {"LUSC", "osimertinib", "osimertinib"},
	} {
		if actual := findRowName(t, lists, c[0], c[1]); actual != c[2] {
			t.Errorf("%s, %s: row %q, expected %q", c[0], c[1], actual, c[2])
		}
	}
	if copied, err := Parse([]byte(BuiltinText), vocabulary.BuiltinVocabulary()); err != nil || copied.Digest != LoadBuiltin().Digest {
		t.Errorf("a copy of the built-in file gives other lists, or the error %v", err)
	}
}

func TestInvalidFileNamesItsCause(t *testing.T) {
	for body, expected := range map[string]string{
		`regimens = ["platinum + taxane", "cisplatin + paclitaxel"]`:            `both it and "platinum + taxane"`,
		`regimens = ["gemcitabine + [cisplatin]", "cisplatin + [gemcitabine]"]`: `both it and "gemcitabine"`,
		`regimens = ["A = cisplatin", "a = docetaxel"]`:                         "is repeated",
		`regimens = ["other = cisplatin"]`:                                      "is reserved",
		`regimens = ["cisplatinn"]`:                                             "neither one drug",
		`regimens = ["FOLFOX"]`:                                                 "neither one drug",
		`regimens = ["cisplatin + "]`:                                           "neither one drug",
		`regimens = ["fluorouracil + leucovorin"]`:                              "supportive",
		`regimens = ["[cisplatin]"]`:                                            "every drug is optional",
		`regimens = ["alk_inhibitor"]`:                                          "only a class",
		`regimens = ["platinum + cisplatin"]`:                                   "repeats a drug",
		`regimens = []`:                                                         "expected 1 to 63",
		`regimen = ["cisplatin"]`:                                               "regimen = ",
		"regimens = ['cisplatin']\ncancer_types = ['NOPE']":                     "NOPE",
	} {
		_, err := Parse([]byte("[[list]]\nname = 'pancreas'\n"+body), vocabulary.BuiltinVocabulary())
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", body, err, expected)
		}
	}
}

func TestBuiltinListsAreFrozen(t *testing.T) {
	if digest := LoadBuiltin().Digest[:16]; digest != "48cba3f46656ef67" {
		t.Errorf("lists.toml has the digest %s; nodes of two releases would disagree on the rows of a packet", digest)
	}
}
