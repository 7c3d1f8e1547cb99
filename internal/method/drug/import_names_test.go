package drug

import "testing"

func TestImportNamesAreInTheDictionaryAndUnambiguous(t *testing.T) {
	for key, name := range loadImportNames() {
		if drugs, unknownNames := ParseRegimen(name); len(drugs) == 0 || unknownNames != nil {
			t.Errorf("%s stands for %q, which the dictionary lacks", key, name)
		}
	}
	for text, expected := range map[string]string{
		"L01XA02": "carboplatin", "l01xc18": "pembrolizumab", "ATC L01FF02": "pembrolizumab",
		"FOLINSÄURE":  "leucovorin",
		"ATC A04AA01": SupportiveClass, "A04AA01": "", "ATC L01XX99": "", "ATC G03XY99": "", "ATC A04": "",
	} {
		if actual := FindImportName(text); actual != expected {
			t.Errorf("FindImportName(%q) is %q, expected %q", text, actual, expected)
		}
	}
}

func TestSynonymsAreToldFromRemarks(t *testing.T) {
	for text, expected := range map[string]string{
		"Carboplatin(Blastocarb,CBDCA,Paraplatin,Ribocarbo)": "carboplatin",
		"Carboplatin(Blastocarb,CBDCA,Parapl":                "carboplatin",
		"Enzalutamide(ASP9785, MDV3100, Xtandi)":             "enzalutamide",
		"Topotecan HCL(Hycamptamine,Hycamtin)":               "topotecan",
		"Carboplatin(Paraplatin,held)":                       "",
		"Carboplatin (Paraplatin, Not Given)":                "",
		"Carboplatin(Held,Refused)":                          "",
		"Carboplatin(CBDCA,Paraplatin,Taxol)":                "",
		"Carboplatin(CBDCA,Paraplatin) withheld":             "",
		"Pembrolizumab (MK9999)":                             "",
	} {
		if name, isCertain := RemoveSynonyms(text); isCertain != (expected != "") || isCertain && name != expected {
			t.Errorf("RemoveSynonyms(%q) is %q, %v, expected %q", text, name, isCertain, expected)
		}
	}
}
