package definition

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// A broader query and a follow-up submit the canonical form again.
func TestCanonicalPriorTherapyWithAnAffixIsItsOwnCanonicalForm(t *testing.T) {
	definition, isChecked := DefaultDefinition(), map[string]bool{}
	checkNames := func(names ...string) {
		slices.Sort(names)
		canonical, err := definition.NormalizeProfile(profile.Profile{CancerType: "CUP", PriorTherapies: names, TherapyLevel: profile.LevelRegimen}, nil)
		if err != nil || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(canonical.PriorTherapies, name) }) {
			t.Errorf("%q gives %q, error %v", names, canonical.PriorTherapies, err)
		}
	}
	for _, d := range slices.DeleteFunc(drug.ListDrugs(), drug.Drug.IsSupportive) {
		checkNames(eligibility.AdjuvantPrefix + d.Name)
		if class := (drug.Drug{Name: d.Class, Class: d.Class}); !isChecked[d.Class] {
			isChecked[d.Class] = true
			if checkNames(eligibility.NeoadjuvantPrefix + d.Class); eligibility.HasOrderOfUse(class) {
				checkNames(d.Name, d.Class+eligibility.UnnamedDrugSuffix)
			}
		}
	}
}

func TestSettingDoesNotExtendToALaterTherapyOfTheSameText(t *testing.T) {
	const mixed, adjuvant = "adjuvant fluorouracil, adjuvant oxaliplatin, fluoropyrimidine, fluorouracil, irinotecan", "adjuvant fluorouracil, adjuvant oxaliplatin"
	for _, test := range []struct{ text, expectedNames string }{
		{"adjuvant FOLFOX; FOLFIRI", mixed},
		{"adjuvant FOLFOX\nFOLFIRI", mixed},
		{"FOLFOX (adjuvant), FOLFIRI", mixed},
		{"adjuvant FOLFOX, palliative FOLFIRI", mixed},
		{"adjuvant FOLFOX / first-line FOLFIRI", mixed},
		{"adjuvant FOLFOX and second line FOLFIRI", mixed},
		{"adjuvant and first-line FOLFOX", "fluoropyrimidine, fluorouracil, oxaliplatin, platinum"},
		{"FOLFOX, adjuvant", adjuvant},
		{"adjuvant FOLFOX, 12 cycles", adjuvant},
		{"adjuvant FOLFOX (oxaliplatin, 5-FU)", adjuvant},
		{"adjuvant fluorouracil 2,400 mg/m2 and oxaliplatin", adjuvant},
	} {
		names, err := DefaultDefinition().ParsePriorTherapy(test.text)
		slices.Sort(names)
		if err != nil || strings.Join(slices.Compact(names), ", ") != test.expectedNames {
			t.Errorf("%+v: the names are %q, error %v", test, names, err)
		}
	}
}

func TestCanonicalFormOfAPartlyNamedHistoryIsStable(t *testing.T) {
	definition := DefaultDefinition()
	for _, input := range []profile.Profile{
		{CancerType: "PRAD", After: "ADT"}, {CancerType: "LUAD", After: "EGFR TKI"}, {CancerType: "COAD", PriorTherapies: []string{"taxanes", "docetaxel"}},
	} {
		input.TherapyLevel = profile.LevelRegimen
		byRegimen := require.Value(definition.NormalizeProfile(input, nil))
		require.Equal(t, require.Value(definition.NormalizeProfile(byRegimen, nil)).Equal(byRegimen), true)
		byRegimen.TherapyLevel = ""
		byClass := require.Value(definition.NormalizeProfile(byRegimen, nil))
		require.Equal(t, CanBeRecordedAs(byRegimen, byClass) && require.Value(definition.NormalizeProfile(byClass, nil)).Equal(byClass), true)
	}
}

func TestAcronymAssumesNoTaxane(t *testing.T) {
	for text, expected := range map[string]string{
		"THP":                     "her2_therapy pertuzumab taxane trastuzumab",
		"weekly paclitaxel THP":   "her2_therapy paclitaxel pertuzumab taxane trastuzumab",
		"THP with nab-paclitaxel": "her2_therapy nab-paclitaxel pertuzumab taxane trastuzumab",
		"TCH":                     "carboplatin docetaxel her2_therapy platinum taxane trastuzumab",
		"weekly paclitaxel TCH":   "carboplatin her2_therapy paclitaxel platinum taxane trastuzumab",
		"TCH, paclitaxel":         "carboplatin docetaxel her2_therapy paclitaxel platinum taxane trastuzumab",
		"ddAC-T":                  "cyclophosphamide doxorubicin taxane",
	} {
		p := require.Value(DefaultDefinition().NormalizeProfile(newReport("IDC", "", 2, text), nil))
		if actual := strings.Join(p.PriorTherapies, " "); actual != expected {
			t.Errorf("%q gives %q, expected %q", text, actual, expected)
		}
	}
}

func TestUnnamedTrialDrugIsAPriorTherapy(t *testing.T) {
	d := DefaultDefinition()
	for text, expected := range map[string]string{
		"Clinical trial":                               "investigational drug",
		"investigational drug":                         "investigational drug",
		"capecitabine+investigational":                 "capecitabine, fluoropyrimidine, investigational drug",
		"eribulin and a study drug":                    "eribulin, investigational drug",
		"investigational + investigational + eribulin": "eribulin, investigational drug",
		"adjuvant tamoxifen, trial drug, eribulin":     "adjuvant tamoxifen, eribulin, investigational drug",
	} {
		p := require.Value(d.NormalizeProfile(newReport("IDC", "", 0, text), nil))
		require.Equal(t, strings.Join(p.PriorTherapies, ", "), expected)
	}
	_, err := d.NormalizeProfile(newReport("IDC", "", 0, "investigational + xyzzy"), nil)
	require.ErrorContains(t, err, "xyzzy")
}
