package endtoend

import (
	"os"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/oracle"
	"tolvera.example/oncopool/internal/testbed/require"
)

const tcgaDirectory = "../../../../shared/data/tcga"

// tcgaReferences holds the responders and the treated patients at the sites with
// at least 3 matching patients, before the differencing guard.
var tcgaReferences = []struct {
	profile   profile.Profile
	siteCount int
	counts    map[string][2]int32
}{
	{profile.Profile{CancerType: "BLCA"}, 7, map[string][2]int32{"gemcitabine": {26, 44}, "cisplatin": {21, 36}, "carboplatin": {4, 13}}},
	{profile.Profile{CancerType: "STAD"}, 8, map[string][2]int32{"fluorouracil": {42, 66}, "capecitabine": {13, 18}, "etoposide": {12, 15}}},
	// 49 of these patients are coded DIFG, and 2 as its descendant GB.
	{profile.Profile{CancerType: "DIFG", Biomarkers: []profile.Biomarker{{Gene: "IDH1", Variant: "R132H"}}}, 8, map[string][2]int32{"temozolomide": {4, 51}}},
	{profile.Profile{CancerType: "PAAD", Biomarkers: []profile.Biomarker{{Gene: "KRAS"}}}, 6, map[string][2]int32{"gemcitabine": {11, 31}, "fluorouracil": {1, 6}}},
	{profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}}, 0, nil},
}

// The test ties the packets to the oracle, and the oracle to independently computed counts.
func TestTCGAPacketsMatchTheReferenceCounts(t *testing.T) {
	if _, err := os.Stat(tcgaDirectory); err != nil {
		t.Skipf("the TCGA case files are not available: %v", err)
	}
	options := localcluster.NewOptions()
	options.CasesDir, options.TherapiesFile, options.StoreCount = tcgaDirectory+"/cases", tcgaDirectory+"/therapies.txt", 3
	c := harness.StartCluster(t, options)
	check, err := (&load.Target{Manifest: c.Manifest}).NewCheckOptions()
	require.NoError(t, err)
	var sites []*oracle.Cases
	for _, paths := range check.CaseFiles {
		file, err := os.Open(paths[0])
		require.NoError(t, err)
		cases, err := oracle.ReadCases(file, check.Definition, nil)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		sites = append(sites, cases)
	}
	for _, reference := range tcgaReferences {
		var holders []oracle.Counts
		for _, cases := range sites {
			if counts := cases.Count(reference.profile, nil); counts.PatientCount >= 3 {
				holders = append(holders, counts)
			}
		}
		if len(holders) != reference.siteCount {
			t.Errorf("%s: the oracle finds %d sites, expected %d", reference.profile.Key(), len(holders), reference.siteCount)
		}
		for name, expected := range reference.counts {
			therapy := slices.IndexFunc(check.Definition.Therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == name })
			var sums [2]int32
			for _, counts := range holders {
				sums[0] += counts.Responders[therapy]
				sums[1] += counts.Responders[therapy] + counts.NonResponders[therapy]
			}
			if sums != expected {
				t.Errorf("%s, %s: the oracle counts %v, expected %v", reference.profile.Key(), name, sums, expected)
			}
		}
		answer := c.Submit(reference.profile)
		t.Logf("%s: %s %v from %d sites, %d missing", reference.profile.Key(), answer.Status, answer.Ranking, len(answer.Included), len(answer.Missing))
		if (len(answer.Included) == 0) != (reference.siteCount == 0) || reference.siteCount == 0 && answer.IsSuggestion() {
			t.Errorf("%s: %d holders, but the answer is %+v", reference.profile.Key(), reference.siteCount, answer)
		}
	}
	t.Logf("the differencing guard omits %.1f%% of the matching patients", 100*c.CheckHistory().OmittedShare)
}
