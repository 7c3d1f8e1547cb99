package answer_test

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// getLeader returns the suggested therapy, or "" for an escalation.
func getLeader(inputs *answer.Inputs) string {
	if ranking := decideWithAnyVersion(inputs).Frozen.Ranking; len(ranking) > 0 {
		return ranking[0].Therapy
	}
	return ""
}

func TestRegimenOfTwoClassesLeadsWithoutStrata(t *testing.T) {
	newRegimenInputs := func(noiseVariance, patientCount int32) *answer.Inputs {
		sites := newIncluded(12, 14, 6, 14, 6, 0, 0, 2, 18)
		for index := range sites {
			packet := &sites[index].Packet
			packet.PatientCount, packet.NoiseVariance, packet.Excess, packet.Overlap, packet.CombinationCourses = patientCount, noiseVariance, nil, nil, nil
			if noiseVariance == 0 {
				packet.CombinationCourses = []int32{60 - patientCount, 60 - patientCount, 0, 0}
			}
		}
		return newInputs(profile.Profile{CancerType: "UCEC"}, sites)
	}
	runDecisionTests(t, []decisionTest{
		{"every platinum course is a taxane course", newRegimenInputs(0, 40), "[platinum =taxane anti_pd1 close case_mix]"},
		{"the same with noise", newRegimenInputs(1, 40), "[platinum =taxane anti_pd1 close case_mix]"},
		{"different patients", newRegimenInputs(0, 60), "[no_clear_benefit case_mix -platinum -taxane -anti_pd1]"},
		{"different patients with noise", newRegimenInputs(1, 60), "[no_clear_benefit case_mix -platinum -taxane -anti_pd1]"},
	})
}

// Necitumumab needs no EGFR alteration in squamous lung cancer. No rule names the use for an ERBB4 variant.
func TestOffTargetTherapyLeadsOnlyWhereAMajorityShowsItsUse(t *testing.T) {
	majority, minority := newIncluded(12, 1, 9, 4, 6, 28, 12), newIncluded(12, 3, 17, 8, 12, 14, 6, 2, 18)
	newProfile := func(cancerType string, biomarkers ...profile.Biomarker) profile.Profile {
		return profile.Profile{CancerType: cancerType, Biomarkers: biomarkers}
	}
	for _, test := range []struct {
		inputs   *answer.Inputs
		expected string
	}{
		{newInputs(newProfile("LUSC"), majority), "egfr_inhibitor"},
		{newInputs(newProfile("STAD", profile.Biomarker{Gene: "ERBB4", Variant: "E542K"}), majority), ""},
		{newInputs(newProfile("LUSC"), minority), ""},
		{newInputs(newProfile("STAD", profile.Biomarker{Gene: "ERBB4", Variant: "E542K"}), minority), ""},
		{newInputs(newProfile("NSCLC"), majority), ""},
		{newInputs(newProfile("LUAD", profile.Biomarker{Gene: "CD274", Variant: "high"}, profile.Biomarker{Gene: "TP53"}), majority), ""},
		{newInputs(newProfile("LUAD"), minority), ""},
		{newInputs(profile.Profile{CancerType: "LUAD", Context: []profile.Biomarker{{Gene: "EGFR", Variant: "wildtype"}}}, minority), "taxane"},
		{setVersion2(newInputs(newProfile("LUSC"), minority)), "egfr_inhibitor"},
	} {
		if actual := getLeader(test.inputs); actual != test.expected {
			t.Errorf("%+v with %d patients per site: leader = %q, expected %q", test.inputs.Profile, test.inputs.Sites[0].Packet.PatientCount, actual, test.expected)
		}
	}
}

func TestSmallSitesDoNotUnrankTheMostUsedTherapy(t *testing.T) {
	for _, test := range []struct {
		largeSiteCount, smallSiteCount int
		expected                       string
	}{{2, 38, "anti_pd1"}, {2, 39, "anti_pd1"}, {2, 300, "anti_pd1"}} {
		large := newIncluded(test.largeSiteCount, 4, 36, 14, 26, 0, 0, 90, 60)
		if actual := getLeader(newLungInputs(large, newIncluded(13, 0, 0, 1, 2), newIncluded(test.smallSiteCount-13, 0, 3))); actual != test.expected {
			t.Errorf("%+v: leader = %q", test, actual)
		}
	}
}

func TestAmplificationDoesNotUnrankTheTherapyOfAnInsertion(t *testing.T) {
	p := profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "amp"}, {Gene: "EGFR", Variant: "exon20ins"}}}
	if actual := getLeader(newInputs(p, newIncluded(12, 2, 18, 7, 13, 14, 6))); actual != "egfr_inhibitor" {
		t.Errorf("leader = %q, expected egfr_inhibitor", actual)
	}
}

// The answer must not depend on the outcomes at that site, which it would disclose.
func TestWidelyUsedTherapyOfOneSitePreventsASuggestion(t *testing.T) {
	for _, responderCount := range []int32{90, 0} {
		inputs := newLungInputs(newIncluded(1, 4, 36, 14, 26, 0, 0, responderCount, 150-responderCount), newIncluded(13, 0, 0, 1, 2), newIncluded(26, 0, 3))
		record := answer.NewRecord(inputs, answer.Decide(inputs), "complete")
		saved := require.Value(answer.DecodeRecord(record.Encode()))
		if leader := getLeader(inputs); leader != "" || !strings.Contains(string(saved.AnswerJSON()), "a therapy that only one site gave") {
			t.Errorf("responderCount = %d: leader = %q, answer = %s", responderCount, leader, saved.AnswerJSON())
		}
	}
}

// The holder has 2 failures of platinum and 2 responses to taxane. Its comparison weighs much beside the few of the other sites.
func TestMissingSiteThatMovesTwoTherapiesIsFlagged(t *testing.T) {
	var heard []evidence.SiteResult
	for text := range strings.FieldsSeq("101001 001110 200100 000112 110002 111101 301100 111000 001013 011002 002002 000104 000201 002101") {
		var counts [6]int32
		for index := range counts {
			counts[index] = int32(text[index] - '0')
		}
		heard = append(heard, newIncluded(1, counts[0], counts[1], counts[2], counts[3], 0, 0, counts[4], counts[5])...)
	}
	p := profile.Profile{CancerType: "HGSOC", Stage: "IV", Line: 1}
	complete, partial := newInputs(p, heard, newIncluded(1, 0, 2, 2, 0)), newInputs(p, heard, newUnheard(1, evidence.ReasonOffline, 4))
	complete.IsSingleStratum, partial.IsSingleStratum = true, true
	if getLeader(partial) != "platinum" || getLeader(complete) != "taxane" || !answer.Decide(partial).MissingCouldChangeTop {
		t.Errorf("decision = %s, and %s with all sites; expected platinum with the flag, and taxane", summarize(answer.Decide(partial)), summarize(answer.Decide(complete)))
	}
}

// One of 14 sites is offline, with 2 failures of platinum and 2 responses to taxane. Only 3 heard sites compare the two.
func TestMissingSiteThatOutweighsFewComparisonsIsFlagged(t *testing.T) {
	var heard []evidence.SiteResult
	for _, counts := range [][]int32{
		{0, 0, 1, 3}, {2, 1}, {3, 1}, {2, 1}, {2, 1, 1, 0}, {2, 1, 0, 1}, {3, 0}, {4, 0}, {4, 0}, {3, 1}, {4, 0}, {3, 1}, {1, 2, 0, 1},
	} {
		heard = append(heard, newIncluded(1, counts...)...)
	}
	p := profile.Profile{CancerType: "ACC", Stage: "IV", Line: 1}
	complete, partial := newInputs(p, heard, newIncluded(1, 0, 2, 2, 0)), newInputs(p, heard, newUnheard(1, evidence.ReasonOffline, 4))
	complete.IsSingleStratum, partial.IsSingleStratum = true, true
	if getLeader(partial) != "platinum" || getLeader(complete) == "platinum" {
		t.Fatalf("decision = %s, and %s with all sites; expected platinum, and another result", summarize(answer.Decide(partial)), summarize(answer.Decide(complete)))
	}
	if decision := answer.Decide(partial); !decision.MissingCouldChangeTop {
		t.Errorf("decision = %s, expected the flag", summarize(decision))
	}
}
