package definition_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestNamedDimensionsAreNormalized(t *testing.T) {
	for _, test := range []struct {
		input    profile.Profile
		expected string // the key and the unmatched statements, or the field of the error
	}{
		{profile.Profile{Line: 2, TherapyLevel: "Class"}, "LUAD|||2"},
		{profile.Profile{ECOG: "ECOG 3", TherapyLevel: "regimens"}, "LUAD||||response|ecog=2+|level=regimen; ecog 3+"},
		{profile.Profile{After: "Tagrisso", Endpoint: "alive_12m"}, "LUAD||||alive_12m|after=osimertinib"},
		{profile.Profile{After: "EGFR TKI", Line: 2}, "LUAD||||response|after=egfr_inhibitor; line 2"},
		{profile.Profile{After: "osimertinib", PriorTherapies: []string{"osimertinib", "taxane"}}, "LUAD||||response|after=osimertinib; prior therapy: taxane"},
		{profile.Profile{After: "FOLFOX"}, "after"},
		{profile.Profile{After: "denosumab"}, "after"},
		{profile.Profile{After: "x|level=regimen"}, "after"},
		{profile.Profile{After: "osimertinib", Line: 1}, "line"},
		{profile.Profile{After: "osimertinib", ECOG: "1"}, "ecog"},
		{profile.Profile{ECOG: "-1"}, "ecog"},
		{profile.Profile{ECOG: "5"}, "ecog"},
		{profile.Profile{TherapyLevel: "drug"}, "therapy_level"},
	} {
		test.input.CancerType = "LUAD"
		canonical, err := definition.DefaultDefinition().NormalizeProfile(test.input, nil)
		actual := strings.Join(append([]string{canonical.Key()}, canonical.ListNotMatched()...), "; ")
		if invalid, isInvalid := errors.AsType[*profile.FieldError](err); isInvalid {
			actual = invalid.Field
		} else if parsed := require.Value(profile.ParseKey(canonical.Key())); parsed.Key() != canonical.Key() {
			t.Errorf("the key %s is parsed as %+v", canonical.Key(), parsed)
		}
		if actual != test.expected {
			t.Errorf("%+v gives %q, expected %q", test.input, actual, test.expected)
		}
	}
}

func TestEachProfileHasOneKey(t *testing.T) {
	for _, fields := range []string{
		"||response", "||response|", "||response|after=", "||response|level=class", "||response|ecog=1", "||level=regimen",
		"||response|level=regimen|after=taxane", "||response|after=taxane|after=platinum", "||response|level=regimen|",
		"||response|after=taxane|ecog=2+", "|2|response|after=taxane", "||response|age=70",
	} {
		if parsed, err := profile.ParseKey("LUAD||" + fields); err == nil {
			t.Errorf("%s is parsed as %+v", fields, parsed)
		}
	}
}

func TestEveryValueOfAfterIsCanonical(t *testing.T) {
	network := definition.DefaultDefinition()
	var values []string
	for _, listed := range drug.ListDrugs() {
		values = listed.AppendAfterValues(values)
	}
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		if actual, err := network.NormalizeAfter(value); actual != value {
			t.Errorf("%q is normalized to %q, with the error %v", value, actual, err)
		}
	}
}

func TestAnyHistoryMatchesTheLineAgain(t *testing.T) {
	network := definition.DefaultDefinition()
	exact := require.Value(network.NormalizeProfile(profile.Profile{CancerType: "PAAD", Line: 2, After: "oxaliplatin", TherapyLevel: "regimen"}, nil))
	step := network.ListRelaxations(exact)[0]
	expected := profile.Profile{CancerType: "PAAD", Line: 2, TherapyLevel: "regimen", PriorTherapies: []string{"oxaliplatin", "platinum"}}
	if step.Name != "any_history" || !step.Profile.Equal(expected) {
		t.Errorf("the first step is %s, with %#v", step.Name, step.Profile)
	}
}

func TestOnlyChangedListsChangeTheDigest(t *testing.T) {
	builtin := definition.DefaultDefinition().Digest()
	for text, isEqual := range map[string]bool{"# no change\n": true, "[[list]]\nname = 'pancreas'\nregimens = ['gemcitabine']\n": false} {
		parsed := require.Value(definition.Parse(definition.Files{definition.RegimensIndex: []byte(text)}, definition.Paths{}, ""))
		if (parsed.Digest() == builtin) != isEqual {
			t.Errorf("%q gives the digest %s, and the built-in one is %s", text, parsed.Digest(), builtin)
		}
	}
}

func TestOwnRegimenListDecidesWhichClassesCanBeSuggested(t *testing.T) {
	const taxaneIndex = 1
	for text, hasObjection := range map[string]bool{"# no change\n": true, "[[list]]\nname = 'mesothelioma'\nregimens = ['docetaxel']\n": false} {
		parsed := require.Value(definition.Parse(definition.Files{definition.RegimensIndex: []byte(text)}, definition.Paths{}, ""))
		require.Equal(t, eligibility.AssessTherapies(profile.Profile{CancerType: "PLMESO"}, parsed.Therapies)[taxaneIndex].Objection != "", hasObjection)
	}
}

func TestECOGAmongTheBiomarkersNamesItsField(t *testing.T) {
	_, err := definition.DefaultDefinition().NormalizeProfile(profile.Profile{Biomarkers: []profile.Biomarker{{Gene: "KRAS G12D, ECOG 1"}}}, nil)
	if expected := `biomarkers[0].gene: "ECOG 1" is no finding; give it as ecog`; err == nil || err.Error() != expected {
		t.Errorf("the error is %v, expected %s", err, expected)
	}
}
