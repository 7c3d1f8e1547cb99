package answer_test

import (
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// getLeader returns the suggested therapy, or "" for an escalation.
func getLeader(inputs *answer.Inputs) string {
	if ranking := answer.Decide(inputs).Ranking; len(ranking) > 0 {
		return ranking[0].Therapy
	}
	return ""
}

// Every platinum course is also a taxane course.
func TestKnownIssueCombinationWithoutStrataEscalates(t *testing.T) {
	sites := newIncluded(12, 14, 6, 14, 6, 0, 0, 2, 18)
	for index := range sites {
		packet := &sites[index].Packet
		packet.PatientCount, packet.CombinationCourses = 40, []int32{20, 20, 0, 0}
	}
	p := profile.Profile{CancerType: "UCEC"}
	if leader := getLeader(newInputs(p, sites)); leader != "platinum" {
		t.Fatalf("leader with stage and line = %q, expected platinum", leader)
	}
	for index := range sites {
		clear(sites[index].Packet.Excess)
		clear(sites[index].Packet.Overlap)
	}
	require.KnownIssue(t, getLeader(newInputs(p, sites)), "platinum", "")
}

// Necitumumab needs no EGFR alteration in squamous lung cancer.
func TestKnownIssueStandardTherapyIsOffTarget(t *testing.T) {
	inputs := newInputs(profile.Profile{CancerType: "LUSC"}, newIncluded(12, 1, 9, 4, 6, 28, 12))
	require.KnownIssue(t, getLeader(inputs), "egfr_inhibitor", "")
}

func TestKnownIssueWorseTherapyReplacesAnOffTargetOne(t *testing.T) {
	inputs := newInputs(profile.Profile{CancerType: "LUSC"}, newIncluded(12, 3, 17, 8, 12, 14, 6, 2, 18))
	require.KnownIssue(t, getLeader(inputs) == "taxane", false, true)
}

func TestKnownIssueSmallSitesUnrankTheMostUsedTherapy(t *testing.T) {
	findLeader := func(smallSiteCount int) string {
		return getLeader(newLungInputs(newIncluded(2, 4, 36, 14, 26, 0, 0, 90, 60), newIncluded(13, 0, 0, 1, 2), newIncluded(smallSiteCount-13, 0, 3)))
	}
	if leader := findLeader(38); leader != "anti_pd1" {
		t.Fatalf("leader with 38 small sites = %q, expected anti_pd1", leader)
	}
	require.KnownIssue(t, findLeader(39), "anti_pd1", "taxane")
}

func TestKnownIssueAmplificationUnranksInsertionTherapy(t *testing.T) {
	p := profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "amp"}, {Gene: "EGFR", Variant: "exon20ins"}}}
	require.KnownIssue(t, getLeader(newInputs(p, newIncluded(12, 2, 18, 7, 13, 14, 6))), "egfr_inhibitor", "taxane")
}
