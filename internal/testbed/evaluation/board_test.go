package evaluation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func drawLeadingSet(regime *regimenRegime, p profile.Profile) []string {
	return require.Value(regime.drawLeadingSets([]profile.Profile{p}, rand.New(rand.NewPCG(1, 1))))[0]
}

// Every course is a combination with the class endocrine, which has failed.
func TestClassIsSuggestedBesideContinuedAndrogenDeprivation(t *testing.T) {
	regime := &regimenRegime{cancerType: "PRAD", arms: []treatmentArm{
		{"enzalutamide", "docetaxel+leuprolide", 2, 0.45}, {"enzalutamide", "carboplatin+leuprolide", 1, 0.2},
		{"enzalutamide", "abiraterone+leuprolide", 2, 0.15}, {"enzalutamide", "leuprolide+radium-223", 1, 0.2},
	}}
	if actual := drawLeadingSet(regime, profile.Profile{CancerType: "PRAD", After: "enzalutamide"}); !slices.Equal(actual, []string{"taxane"}) {
		t.Errorf("the leading set is %q, expected taxane", actual)
	}
}

// The best arm was given for a BRCA2 alteration that the profile does not state.
func TestRegimenForAnUnstatedFindingDoesNotLead(t *testing.T) {
	regime := &regimenRegime{cancerType: "PAAD", arms: []treatmentArm{
		{"", "cisplatin+gemcitabine", 1, 0.65}, {"", "gemcitabine+nab-paclitaxel", 2, 0.35}, {"", "gemcitabine", 2, 0.1},
	}}
	actual := drawLeadingSet(regime, profile.Profile{CancerType: "PAAD", TherapyLevel: profile.LevelRegimen})
	if !slices.Equal(actual, []string{"gemcitabine + nab-paclitaxel"}) {
		t.Errorf("the leading set is %q, expected gemcitabine + nab-paclitaxel", actual)
	}
}

var ovarianMaintenance = &regimenRegime{cancerType: "HGSOC", arms: []treatmentArm{
	{"", "niraparib", 1, 0.8}, {"", "carboplatin", 2, 0.55}, {"", "paclitaxel", 1, 0.3},
}}

func TestMaintenanceClassDoesNotLead(t *testing.T) {
	for _, line := range []int{0, 1} {
		if actual := drawLeadingSet(ovarianMaintenance, profile.Profile{CancerType: "HGSOC", Line: line}); !slices.Equal(actual, []string{"platinum"}) {
			t.Errorf("line %d: the leading set is %q, expected platinum", line, actual)
		}
	}
}

// Interferon was given after a complete resection, so its patients had no tumor that could progress.
func TestAdjuvantRegimenDoesNotLead(t *testing.T) {
	regime := &regimenRegime{cancerType: "SKCM", arms: []treatmentArm{{"", "interferon alfa", 1, 0.85}, {"", "nivolumab", 1, 0.45}, {"", "dacarbazine", 1, 0.1}}}
	if actual := drawLeadingSet(regime, profile.Profile{CancerType: "SKCM", TherapyLevel: profile.LevelRegimen}); !slices.Equal(actual, []string{"nivolumab"}) {
		t.Errorf("the leading set is %q, expected nivolumab", actual)
	}
}

// The partner of bevacizumab is no default class, so no packet names it.
func TestAddOnDoesNotLeadOnAnUnlistedPartner(t *testing.T) {
	regime := &regimenRegime{cancerType: "LUAD", arms: []treatmentArm{{"", "bevacizumab+selpercatinib", 1, 0.9}, {"", "carboplatin", 1, 0.45}, {"", "docetaxel", 1, 0.1}}}
	if actual := drawLeadingSet(regime, profile.Profile{CancerType: "LUAD", Context: profile.SplitBiomarkers("RET:fusion")}); !slices.Equal(actual, []string{"platinum"}) {
		t.Errorf("the leading set is %q, expected platinum", actual)
	}
}
